package org.ldfi.campaign.scheduler;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.FailureWitnesses;
import org.ldfi.solver.Task;

/** The scheduling state of a task that is open, or that was closed while a worker still holds it. */
final class TaskEntry {
    final CampaignQueue queue;
    final Task task;
    /** The workers that hold a lease. */
    int holderCount;
    /** The reports that are being committed. */
    int pendingReportCount;

    /** The time of the last tick before the task was opened. */
    long openedAtMs;

    /** The time of the last lease that was no copy, and that of the last lease. */
    long originalLeaseMs;

    long lastLeaseMs;
    /** The worker of the last lease. */
    @Nullable
    WorkerIdentity lastHolder;
    /** The {@link FailureWitnesses#computeKey} of an experiment on a target that is deployed on the workers' machines. */
    long experimentKey;
    /** Another task of the same experiment that was open together with this one. */
    @Nullable
    TaskEntry twin;
    /** How long the first reported result took; negative before there is one. */
    long firstResultUs = -1;

    boolean closed;
    /** Whether the search has been told that the experiment takes much longer than the others of its round. */
    boolean isLate;
    /** Whether the entry is among the ready ones of its queue, which costs more to look up there. */
    boolean ready;
    /** The workers that were evicted while they held this solver job, and have not come back with it. */
    private Set<String> lostWorkerIds = Set.of();

    TaskEntry(CampaignQueue queue, Task task) {
        this.queue = queue;
        this.task = task;
    }

    /** Returns whether this is one worker's control run or verification, which is not a task of the search. */
    boolean isControl() {
        return task.id() < 0;
    }

    boolean isProbe() {
        return task instanceof Task.Run run && run.experiment().isProbe();
    }

    /** Returns the worker on which this experiment has failed or, while it has no result, is running as another task. */
    @Nullable
    WorkerIdentity findWitness() {
        if (!(task instanceof Task.Run) || !queue.campaign.needsTargetChecks()) {
            return null;
        }
        WorkerIdentity witness = queue.campaign.findWitness(task.id(), experimentKey);
        return witness == null && twin != null && !twin.closed && !twin.ready ? twin.lastHolder : witness;
    }

    /** Returns how many workers this task has lost. */
    int addLostWorker(String workerId) {
        lostWorkerIds = new HashSet<>(lostWorkerIds);
        lostWorkerIds.add(workerId);
        return lostWorkerIds.size();
    }

    void removeLostWorker(String workerId) {
        if (!lostWorkerIds.isEmpty()) {
            lostWorkerIds.remove(workerId);
        }
    }
}
