package org.ldfi.campaign.worker;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.model.Experiment;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the tasks of one campaign on the worker's threads, which share its lineage. It is thread-safe. */
final class TaskRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskRunner.class);

    private final CampaignDefinition definition;
    private final TargetPool targets;
    private final Queue<ByteString> unmergedDeltas;
    private final ExperimentRunner experiments;
    private volatile @Nullable SearchWorker searchWorker;
    private volatile @Nullable Throwable mergeFailure;

    /** @param unmergedDeltas a thread-safe queue, to which the caller adds each delta once, in order */
    TaskRunner(
            CampaignDefinition definition,
            TargetPool targets,
            Queue<ByteString> unmergedDeltas,
            EventLoop clock,
            StallMeter stalls) {
        this.definition = definition;
        this.targets = targets;
        this.unmergedDeltas = unmergedDeltas;
        this.experiments = new ExperimentRunner(definition, targets, clock, stalls);
    }

    long getExperimentDelayMs() {
        return definition.getExperimentDelayMs();
    }

    /** Returns whether a merge has failed, which leaves the lineage in an unknown state. */
    boolean isBroken() {
        return mergeFailure != null;
    }

    /** Does ahead of time what the next task would have to do. That task reports any failure. */
    void prepareTasks(boolean loadsTarget) {
        try {
            if (loadsTarget) {
                targets.loadFactory();
            }
        } catch (TargetException | RuntimeException | Error exception) {
            LOGGER.debug("cannot load the target ahead of its first experiment", exception);
        }
        try {
            mergeDeltas();
        } catch (IllegalStateException exception) {
            LOGGER.debug("cannot merge lineage ahead of its first task", exception);
        }
    }

    /** Returns a report with a result or a failure. The caller adds the identities and the elapsed time. */
    TaskReport.Builder runTask(
            Task task,
            @Nullable ByteString script,
            boolean needsFreshTarget,
            @Nullable Experiment control,
            BooleanSupplier isCancelled) {
        int discoveryCount = targets.discoveries.getLoggedCount();
        return executeTask(task, script, needsFreshTarget, control, isCancelled)
                .setDiscoveryCount(discoveryCount)
                .addAllDiscoveries(targets.discoveries.listPendingDiscoveries());
    }

    private TaskReport.Builder executeTask(
            Task task,
            @Nullable ByteString script,
            boolean needsFreshTarget,
            @Nullable Experiment control,
            BooleanSupplier isCancelled) {
        try {
            SearchWorker search = searchWorker;
            if (search == null || search.getLineageVersion() < task.lineageVersion() || isBroken()) {
                search = mergeDeltas();
            }
            if (script != null) {
                search.mergeScript(task, script);
            }
            TaskReport.Builder report = task instanceof Task.Run run
                    ? experiments.runExperiment(search, run, needsFreshTarget || run.freshTarget(), control)
                    : ResultPayloads.encodeReport(search.solveJob((Task.Solve) task));
            // A merge that failed meanwhile may have exposed half of a delta to this task.
            checkMerges();
            return report;
        } catch (LimitExceededException exception) {
            return Reports.ofFailure(FailureKind.FAILURE_KIND_LIMIT_EXCEEDED, exception.getMessage(), false);
        } catch (RuntimeException | Error exception) {
            if (Futures.isOutOfMemory(exception)) {
                return Reports.ofFailure(FailureKind.FAILURE_KIND_MEMORY, Futures.describeFailure(exception), false);
            }
            if (isCancelled.getAsBoolean()) {
                return Reports.ofFailure(FailureKind.FAILURE_KIND_WORKER, Futures.describeFailure(exception), false);
            }
            LOGGER.warn("task {} failed", task.id(), exception);
            return Reports.ofFailure(FailureKind.FAILURE_KIND_INTERNAL, Futures.describeFailure(exception), false);
        }
    }

    /** Records that the running experiments are about to be interrupted, and that the next search uses their targets. */
    void abandonExperiments() {
        experiments.isAbandoned = true;
    }

    private synchronized SearchWorker mergeDeltas() {
        checkMerges();
        try {
            SearchWorker search = searchWorker;
            if (search == null) {
                search = new SearchWorker(SolverCodec.decodeOptions(definition.getSearchOptions()));
                searchWorker = search;
            }
            List<ByteString> deltas = new ArrayList<>();
            for (ByteString delta = unmergedDeltas.poll(); delta != null; delta = unmergedDeltas.poll()) {
                deltas.add(delta);
            }
            long startCpuUs = Timeline.getCpuTimeUs();
            search.mergeDeltas(search.getLineageVersion(), deltas);
            Timeline.recordEvent("merged", () -> "cpu_us=" + (Timeline.getCpuTimeUs() - startCpuUs));
            return search;
        } catch (RuntimeException | Error exception) {
            mergeFailure = exception;
            throw toMergeException(exception);
        }
    }

    private void checkMerges() {
        Throwable failure = mergeFailure;
        if (failure != null) {
            throw toMergeException(failure);
        }
    }

    private static IllegalStateException toMergeException(Throwable cause) {
        return new IllegalStateException("cannot merge lineage: " + Futures.describeFailure(cause), cause);
    }
}
