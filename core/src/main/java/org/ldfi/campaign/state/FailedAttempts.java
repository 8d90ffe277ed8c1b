package org.ldfi.campaign.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.solver.Task;

/** The logged failures of a campaign's open tasks, and the rules for when they have repeated often enough. */
public final class FailedAttempts {
    static final int REQUIRED_FAILURE_COUNT = 3;
    /** Failures on fewer workers suffice at this count, because the other workers may be unable to run the target. */
    private static final int MAX_FAILURE_COUNT = 10;

    private final Long2ObjectMap<List<AttemptFailure>> failuresByTaskId = new Long2ObjectLinkedOpenHashMap<>();

    public List<AttemptFailure> getFailures(long taskId) {
        return failuresByTaskId.getOrDefault(taskId, List.of());
    }

    /** Returns whether {@code failure} counts towards a missing-evidence result or the end of the campaign. */
    public static boolean isCounted(AttemptFailure failure) {
        return failure.getKind() == FailureKind.FAILURE_KIND_INTERNAL
                || failure.getKind() == FailureKind.FAILURE_KIND_MEMORY
                || (failure.getKind() == FailureKind.FAILURE_KIND_TARGET && failure.getFreshTarget());
    }

    /** Returns the worker of the task's first counted failure of the target, or null. */
    @Nullable
    WorkerIdentity findWitness(long taskId) {
        for (AttemptFailure failure : getFailures(taskId)) {
            if (failure.getKind() == FailureKind.FAILURE_KIND_TARGET && isCounted(failure)) {
                return failure.getWorker();
            }
        }
        return null;
    }

    /** Records a failure, unless the same attempt has been recorded. */
    void addFailure(long taskId, AttemptFailure failure) {
        if (!getFailures(taskId).contains(failure)) {
            failuresByTaskId.computeIfAbsent(taskId, id -> new ArrayList<>()).add(failure);
        }
    }

    /**
     * Records a failure that may be the task's own, and returns whether the task has now failed often enough in this
     * way, on different workers where there are any. Only the leader knows whether some worker has a larger heap, so it
     * decides about tasks that exhaust the memory.
     */
    boolean addAndCheckExhausted(long taskId, AttemptFailure failure, int memberCount) {
        FailureKind kind = failure.getKind();
        if (kind == FailureKind.FAILURE_KIND_INFRASTRUCTURE || kind == FailureKind.FAILURE_KIND_WORKER) {
            return false;
        }
        addFailure(taskId, failure);
        return kind != FailureKind.FAILURE_KIND_MEMORY && isExhausted(taskId, kind, memberCount);
    }

    /** Returns the largest heap that the task has exhausted by itself, or 0. */
    public long getExhaustedHeapMib(long taskId) {
        return getFailures(taskId).stream()
                .filter(failure -> failure.getKind() == FailureKind.FAILURE_KIND_MEMORY)
                .mapToLong(AttemptFailure::getMaxHeapMib)
                .max()
                .orElse(0);
    }

    /** Describes the failures of a task that has at least one. */
    public String describeFailures(Task task) {
        List<AttemptFailure> failures = getFailures(task.id());
        AttemptFailure last = failures.get(failures.size() - 1);
        return (task instanceof Task.Run ? "experiment task " : "solver job ") + task.id() + " failed "
                + failures.size() + " times, last on " + last.getWorker().getWorkerId() + ": " + last.getMessage();
    }

    /** Returns whether the task has failed often enough in this way, on different workers where there are any. */
    public boolean isExhausted(long taskId, FailureKind kind, int memberCount) {
        List<String> workerIds = getFailures(taskId).stream()
                .filter(failure -> failure.getKind() == kind && isCounted(failure))
                .map(failure -> failure.getWorker().getWorkerId())
                .toList();
        return workerIds.size() >= MAX_FAILURE_COUNT
                || (workerIds.size() >= REQUIRED_FAILURE_COUNT
                        && Set.copyOf(workerIds).size() >= Math.min(REQUIRED_FAILURE_COUNT, memberCount));
    }

    /** Returns whether the target has failed on some task often enough for a missing-evidence result. */
    boolean hasRepeatedTargetFailure() {
        return countRepeatedTargetFailures() > 0;
    }

    int countRepeatedTargetFailures() {
        return (int) failuresByTaskId
                .keySet()
                .longStream()
                .filter(id -> id >= 0 && isExhausted(id, FailureKind.FAILURE_KIND_TARGET, 1))
                .count();
    }

    void removeTask(long taskId) {
        failuresByTaskId.remove(taskId);
    }

    void removeAllTasks() {
        failuresByTaskId.clear();
    }

    List<TaskReport> toReports() {
        return failuresByTaskId.long2ObjectEntrySet().stream()
                .flatMap(entry -> entry.getValue().stream()
                        .map(failure -> TaskReport.newBuilder()
                                .setTaskId(entry.getLongKey())
                                .setFailure(failure)
                                .build()))
                .toList();
    }
}
