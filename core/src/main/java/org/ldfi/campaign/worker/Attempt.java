package org.ldfi.campaign.worker;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.Lease;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.model.Experiment;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.TaskMessage;

/** One execution of a leased task, which another thread can interrupt. */
final class Attempt {
    final LoadedCampaign campaign;
    final TaskRunner runner;
    final Task task;
    /** Whether the experiment mostly waits, so that a solver job may share its slot. */
    final boolean isWaiting;

    /** Whether the worker ran another task at any time during this attempt. Only the event loop uses it. */
    boolean hasSharedHeap;
    /** Whether the worker interrupted this attempt to save memory. Only the event loop uses it. */
    boolean isShed;
    /** Whether the worker interrupted this attempt because its search is over. Only the event loop uses it. */
    boolean isAbandoned;

    private final @Nullable Experiment control;
    private final @Nullable ByteString script;
    private final boolean needsFreshTarget;
    private final int resumeCount;
    private @Nullable Thread thread;
    private volatile boolean interrupted;

    Attempt(LoadedCampaign campaign, TaskRunner runner, Lease lease, @Nullable ByteString attachment) {
        this.campaign = campaign;
        this.runner = runner;
        TaskMessage message = lease.getTask();
        this.task = SolverCodec.decodeTask(
                message.hasJob() && attachment != null
                        ? message.toBuilder().setJob(attachment).build()
                        : message);
        this.script = message.hasJob() ? null : attachment;
        this.isWaiting = lease.getIsWaiting();
        this.control = campaign.controlExperiment;
        this.needsFreshTarget = lease.getFreshTarget();
        this.resumeCount = needsFreshTarget || message.getRun().getFreshTarget()
                ? lease.getResumeCount()
                : campaign.firstResumeCount;
    }

    TaskReport.Builder run() {
        Timeline.recordStep("started", campaign.id, task.id());
        long startCpuUs = Timeline.getCpuTimeUs();
        setThread(Thread.currentThread());
        try {
            return interrupted
                    ? Reports.ofFailure(FailureKind.FAILURE_KIND_WORKER, "the task was interrupted", false)
                    : runner.runTask(task, script, needsFreshTarget, control, () -> interrupted)
                            .setResumeCount(resumeCount);
        } finally {
            setThread(null);
            // The next task on this thread must not see the interrupt.
            Thread.interrupted();
            Timeline.recordStep(
                    "computed", campaign.id, task.id(), () -> "cpu_us=" + (Timeline.getCpuTimeUs() - startCpuUs));
        }
    }

    /** Asks a task whose result is no longer needed to stop. It may run to its end all the same. */
    synchronized void interrupt() {
        boolean isFirstCall = !interrupted;
        interrupted = true;
        if (thread != null && isFirstCall) {
            thread.interrupt();
        }
    }

    private synchronized void setThread(@Nullable Thread current) {
        thread = current;
    }
}
