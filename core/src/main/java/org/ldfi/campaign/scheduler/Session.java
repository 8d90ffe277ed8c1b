package org.ldfi.campaign.scheduler;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.OutcomeCode;

/** What the leader knows about one start of one worker: its outstanding poll and its leases. */
final class Session {
    /** A worker gets batches of up to this much work for each slot, and more when half of it is left. */
    private static final long BATCH_WINDOW_US = 400_000;

    private static final long MIN_BACKOFF_MS = 100;
    private static final long MAX_BACKOFF_MS = 5_000;

    final WorkerIdentity identity;
    /** The leases that the next reply grants. */
    final List<TaskEntry> grantedEntries = new ArrayList<>();
    /** The deployed targets that the worker may be running: those that its last poll names, and those of later leases. */
    final Set<String> activeTargetNames = new HashSet<>();

    PollRequest poll = PollRequest.getDefaultInstance();

    @Nullable
    CompletableFuture<PollReply> reply;
    /** When the last poll arrived or was answered. */
    long lastActivityMs;
    /** When the last poll arrived. */
    long lastPollMs;

    int lastReplyBytes;
    /** What the leader knew of the worker when it last went silent. */
    String silenceCause = "its session was ended";
    /** False before the first poll and after a silence; the next poll's leases are then adopted. */
    boolean live;
    /** The total time of the solver jobs that this process has reported in this term, since it last was slow. */
    long jobTimeUs;
    /** Whether the worker took too long for its last task. */
    boolean slow;
    /** The report requests of this worker that are being committed. */
    int pendingRequestCount;
    /** The solver jobs that the worker held when it last went silent. */
    List<TaskEntry> abandonedJobs = List.of();

    private final Map<LeaseKey, HeldLease> leases = new LinkedHashMap<>();
    private final Map<CampaignQueue, TargetFailures> targetFailuresByQueue = new HashMap<>();
    private int slotLeaseCount;
    private int jobLeaseCount;
    private int waitingLeaseCount;
    private long batchCostUs;

    private record LeaseKey(long campaignId, long taskId) {}

    record HeldLease(TaskEntry entry, long startMs, long costUs, boolean isBatched, boolean isWaiting) {}

    /** Consecutive failures to start or reach a campaign's target. */
    record TargetFailures(int failureCount, long retryAtMs, String message) {}

    Session(WorkerIdentity identity) {
        this.identity = identity;
    }

    String getWorkerId() {
        return identity.getWorkerId();
    }

    int getSlotCount() {
        return poll.getSlotCount();
    }

    int getLeaseCount() {
        return leases.size();
    }

    Collection<HeldLease> getLeases() {
        return leases.values();
    }

    boolean isWaiting() {
        return reply != null && !reply.isDone();
    }

    boolean hasFreeSlot() {
        return leases.size() < getSlotCount();
    }

    /** Returns whether a slot is free, or holds only an experiment that waits. */
    boolean hasSlotForJob() {
        return hasSlotBeside(waitingLeaseCount);
    }

    /** Returns whether a slot is free, or holds only a solver job. */
    boolean hasSlotForWaitingExperiment() {
        return hasSlotBeside(jobLeaseCount);
    }

    /** Returns whether the worker can start {@code entry} at once, alone in a slot or beside another task. */
    boolean hasSlotFor(TaskEntry entry) {
        if (entry.task instanceof Task.Solve) {
            return hasSlotForJob();
        }
        return entry.queue.isWaiting(entry.task) ? hasSlotForWaitingExperiment() : hasFreeSlot();
    }

    /** Returns whether the worker has fetched lineage of some campaign. */
    boolean holdsLineage() {
        return poll.getCampaignsList().stream().anyMatch(held -> held.getLineageVersion() > 0);
    }

    private boolean hasSlotBeside(int sharingLeaseCount) {
        return leases.size() - (poll.getIsShortOfMemory() ? 0 : sharingLeaseCount) < getSlotCount();
    }

    /** Returns whether a task could be queued behind at most 1/{@code divisor} of a batch window. */
    boolean hasBatchRoom(int divisor) {
        return batchCostUs * divisor < BATCH_WINDOW_US * (getSlotCount() - slotLeaseCount);
    }

    boolean holdsLease(TaskEntry entry) {
        return leases.containsKey(toKey(entry));
    }

    /** Returns whether the worker has loaded the campaign of {@code queue}, or has been leased a task of it. */
    boolean holdsCampaign(CampaignQueue queue) {
        return holdsLease(entry -> entry.queue.equals(queue))
                || poll.getCampaignsList().stream().anyMatch(held -> held.getCampaignId() == queue.campaign.getId());
    }

    /** Returns whether nothing that the worker has reported, or is about to, will check its target. */
    boolean needsControlRun(CampaignQueue queue) {
        return (pendingRequestCount == 0 || queue.isComplete())
                && !queue.campaign.getTargetChecks().isChecked(identity)
                && !isBackingOff(queue, lastActivityMs)
                && !holdsExperiment(queue);
    }

    boolean holdsExperiment(CampaignQueue queue) {
        return holdsLease(entry -> entry.queue.equals(queue) && entry.task instanceof Task.Run);
    }

    /**
     * Returns whether tasks that are far overdue, and older than {@code minTimeoutMs}, keep the worker from checking the target
     * of {@code queue}. That is so if all of its experiments of that campaign are, or else all the tasks that fill its slots.
     */
    boolean isCheckOverdue(CampaignQueue queue, long nowMs, long minTimeoutMs) {
        boolean isRunningCheck = holdsExperiment(queue);
        return (isRunningCheck || !hasFreeSlot())
                && leases.values().stream()
                        .filter(lease -> !isRunningCheck || lease.entry().queue.equals(queue))
                        .allMatch(lease -> nowMs - lease.startMs()
                                > Math.max(minTimeoutMs, lease.entry().queue.getCheckTimeoutMs(lease.entry().task)));
    }

    private boolean holdsLease(Predicate<TaskEntry> predicate) {
        return leases.values().stream().map(HeldLease::entry).anyMatch(predicate);
    }

    /** Returns how long the oldest solver job had been leased at the last poll or reply; 0 without one. */
    long getJobAgeMs() {
        return leases.values().stream()
                .filter(lease -> lease.entry().task instanceof Task.Solve)
                .mapToLong(lease -> lastActivityMs - lease.startMs())
                .max()
                .orElse(0);
    }

    boolean holdsClosedJob() {
        return slotLeaseCount > 0
                && leases.values().stream()
                        .anyMatch(lease -> lease.entry().closed && lease.entry().task instanceof Task.Solve);
    }

    void addLease(TaskEntry entry, long nowMs) {
        CampaignQueue queue = entry.queue;
        HeldLease lease = new HeldLease(
                entry,
                nowMs,
                queue.estimateCostUs(entry.task),
                queue.isBatchable(entry.task),
                queue.isWaiting(entry.task));
        leases.put(toKey(entry), lease);
        if (queue.campaign.needsTargetChecks()) {
            activeTargetNames.add(queue.campaign.getDefinition().getTarget().getName());
        }
        entry.originalLeaseMs = entry.holderCount == 0 ? nowMs : entry.originalLeaseMs;
        entry.lastLeaseMs = nowMs;
        entry.lastHolder = identity;
        queue.chargeTime(lease.costUs());
        countLease(lease, 1);
    }

    /** Ends the lease that {@code report} belongs to, if there is one, and accounts for its time. */
    void settleLease(TaskReport report) {
        HeldLease lease = leases.remove(new LeaseKey(report.getCampaignId(), report.getTaskId()));
        if (lease == null) {
            return;
        }
        countLease(lease, -1);
        TaskEntry entry = lease.entry();
        long elapsedUs = report.getElapsedUs();
        entry.queue.chargeTime(elapsedUs - lease.costUs());
        JudgementMessage judgement = report.getResult().getRan().getJudgement();
        if (report.getResult().hasRan() && judgement.getOutcome() == OutcomeCode.OUTCOME_PASS && !entry.isProbe()) {
            entry.queue.runsInRealTime = judgement.hasNotes();
        }
        if (entry.isControl()) {
            return;
        }
        slow = entry.queue.isSlowAttempt(entry, elapsedUs);
        if (slow) {
            jobTimeUs = 0;
        } else if (entry.task instanceof Task.Solve) {
            jobTimeUs += elapsedUs;
        }
        if (report.hasResult()) {
            entry.queue.recordCost(entry, elapsedUs);
        }
    }

    /** Takes back the leases that match {@code predicate}, and refunds their campaigns. */
    void releaseLeases(Predicate<TaskEntry> predicate) {
        leases.values().removeIf(lease -> {
            boolean matches = predicate.test(lease.entry());
            if (matches) {
                lease.entry().queue.chargeTime(-lease.costUs());
                countLease(lease, -1);
            }
            return matches;
        });
    }

    /** Forgets a campaign that has ended. Its tasks will not be reported, so their age must show a slow worker. */
    void releaseCampaign(CampaignQueue queue, long nowMs) {
        for (HeldLease lease : leases.values()) {
            if (lease.entry().queue.equals(queue)
                    && !lease.entry().isControl()
                    && queue.isSlowAttempt(lease.entry(), (nowMs - lease.startMs()) * 1000)) {
                slow = true;
                jobTimeUs = 0;
            }
        }
        releaseLeases(entry -> entry.queue.equals(queue));
        clearTargetFailures(queue);
    }

    @Nullable
    TargetFailures findTargetFailures(CampaignQueue queue) {
        return targetFailuresByQueue.get(queue);
    }

    boolean isBackingOff(CampaignQueue queue, long nowMs) {
        TargetFailures failures = targetFailuresByQueue.get(queue);
        return failures != null && nowMs < failures.retryAtMs();
    }

    /** Counts one failure for each backoff period, however many tasks failed in it. */
    void recordTargetFailure(CampaignQueue queue, String message, long nowMs) {
        if (!isBackingOff(queue, nowMs)) {
            TargetFailures previous = targetFailuresByQueue.get(queue);
            int count = previous == null ? 0 : previous.failureCount();
            long backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS << Math.min(count, 10));
            targetFailuresByQueue.put(queue, new TargetFailures(count + 1, nowMs + backoffMs, message));
        }
    }

    void clearTargetFailures(CampaignQueue queue) {
        targetFailuresByQueue.remove(queue);
    }

    private void countLease(HeldLease lease, int delta) {
        TaskEntry entry = lease.entry();
        entry.holderCount += delta;
        jobLeaseCount += entry.task instanceof Task.Solve ? delta : 0;
        waitingLeaseCount += lease.isWaiting() ? delta : 0;
        entry.queue.leaseCount += delta;
        if (lease.isBatched()) {
            batchCostUs += delta * lease.costUs();
        } else {
            slotLeaseCount += delta;
            entry.queue.slotLeaseCount += delta;
        }
        entry.queue.updateEntry(entry);
    }

    private static LeaseKey toKey(TaskEntry entry) {
        return new LeaseKey(entry.queue.campaign.getId(), entry.task.id());
    }
}
