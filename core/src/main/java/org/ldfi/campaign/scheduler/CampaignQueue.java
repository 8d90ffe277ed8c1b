package org.ldfi.campaign.scheduler;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.SubmissionKeys;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.FailureWitnesses;
import org.ldfi.model.Experiment;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskListener;
import org.ldfi.solver.proto.ExperimentMessage;

/** The open tasks of one running campaign, their measured cost, and the campaign's use of the workers. */
final class CampaignQueue implements TaskListener {
    /** Experiments that cost less than this are leased in batches. */
    private static final long BATCH_COST_LIMIT_US = 50_000;
    /** The cost that is assumed until the first measurement. */
    private static final long INITIAL_COST_US = 100_000;

    private static final long MIN_COST_US = 100;
    private static final long EXPERIMENT_MARGIN_US = 1_000_000;
    private static final long CHECK_MARGIN_US = 10_000_000;
    /** Applies until this leader has measured an experiment. The first one on real services can take over 10 minutes. */
    private static final long UNMEASURED_CHECK_TIMEOUT_MS = 1_800_000;

    private static final long JOB_MARGIN_US = 500_000;
    /** Copies of tasks that are slow everywhere take CPU time from the originals if workers share a machine. */
    private static final int SLOTS_PER_COPIED_TASK = 20;

    private static final long DEMAND_WINDOW_MS = 30_000;
    /** An experiment that takes this long is waiting for its target: reducing a trace takes tens of milliseconds. */
    private static final long MIN_WAITING_COST_US = 1_000_000;
    /** A campaign is short until it has had 20 minutes of one worker, which at 36 s buys its first two rounds. */
    private static final long MAX_SHORT_TIME_US = 1_200_000_000;

    /** Stands for the time at which an earlier leader opened a task. */
    private static final long INHERITED_OPENING_MS = Long.MIN_VALUE / 2;

    private static final Comparator<TaskEntry> ORDER =
            (left, right) -> Task.DISPATCH_ORDER.compare(left.task, right.task);

    final Campaign campaign;
    final Search search;
    final WaitTimer waitTimer;
    /** The submission key of the campaign of which this is a part, or else its own. */
    final String wholeKey;
    /** {@link CampaignOrder} replaces it with the share of all campaigns that have the same tenant. */
    TenantShare share;

    /** The worker time that this campaign has been charged, in fair-queueing virtual time. */
    long virtualTimeUs;
    /** The worker time that this campaign has had or is expected to need for its leases, in all and before its turn. */
    long usedTimeUs;

    long usedTimeBeforeTurnUs;
    /** The position of the campaign's turn. Among campaigns that are not short, the lowest goes first. */
    long turnNumber;
    /** True until a result has shown that the target has its own clock, so that a busy processor changes no answer. */
    boolean runsInRealTime;

    int leaseCount;
    /** The leases that are not part of a batch, each of which occupies a slot. */
    int slotLeaseCount;

    private final Long2ObjectMap<TaskEntry> entriesByTaskId = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<TaskEntry> entriesByExperimentKey = new Long2ObjectOpenHashMap<>();
    private final NavigableSet<TaskEntry> readyEntries = new TreeSet<>(ORDER);
    private final Set<TaskEntry> leasedEntries = new LinkedHashSet<>();
    /** Tasks that were open before this term, which workers may still hold. */
    private final Set<TaskEntry> inheritedEntries = new LinkedHashSet<>();

    private final List<TaskEntry> overdueEntries = new ArrayList<>();
    private final RoundDurations roundDurations = new RoundDurations();
    private final CostEstimate experimentCost;
    private final CostEstimate jobCost = new CostEstimate(INITIAL_COST_US);
    /** A new campaign has one task and then many, so until it has been observed it is assumed to need its share. */
    private int peakDemand = Integer.MAX_VALUE;

    private long lastTickMs;
    private long peakDemandMs;
    private int readyJobCount;
    /** The time of the first experiment, which includes the start of a target; 0 before there is one. */
    private long firstExperimentUs;

    CampaignQueue(Campaign campaign, boolean isInherited, long nowMs) {
        this.peakDemandMs = nowMs;
        this.campaign = campaign;
        this.search = campaign.getSearch();
        String key = campaign.getDefinition().getSubmissionKey();
        this.wholeKey = SubmissionKeys.parsePartKey(key)
                .map(SubmissionKeys.PartKey::groupKey)
                .orElse(key);
        this.waitTimer = new WaitTimer(campaign, nowMs);
        this.share = new TenantShare(campaign.getTenant());
        this.experimentCost = new CostEstimate(
                Math.max(INITIAL_COST_US, campaign.getDefinition().getExperimentDelayMs() * 1000));
        this.usedTimeUs = campaign.getWorkerTimeUs();
        this.usedTimeBeforeTurnUs = usedTimeUs;
        this.runsInRealTime = campaign.needsTargetChecks();
        this.lastTickMs = isInherited ? INHERITED_OPENING_MS : nowMs;
        search.setTaskListener(this);
        this.lastTickMs = nowMs;
        if (isInherited) {
            inheritedEntries.addAll(readyEntries);
            inheritedEntries.forEach(entry -> setReady(entry, false));
        }
    }

    @Override
    public void onTaskOpened(Task task) {
        Timeline.recordStep("opened", campaign.getId(), task.id(), () -> Timeline.describeTask(search, task));
        TaskEntry entry = new TaskEntry(this, task);
        entry.openedAtMs = lastTickMs;
        entriesByTaskId.put(task.id(), entry);
        if (task instanceof Task.Run) {
            roundDurations.recordOpening(search.getRound(task.id()));
        }
        if (task instanceof Task.Run run && campaign.needsTargetChecks()) {
            entry.experimentKey = FailureWitnesses.computeKey(run.experiment());
            TaskEntry twin = entriesByExperimentKey.put(entry.experimentKey, entry);
            if (twin != null) {
                entry.twin = twin;
                twin.twin = entry;
            }
        }
        setReady(entry, true);
    }

    @Override
    public void onTaskClosed(Task task) {
        Timeline.recordStep("closed", campaign.getId(), task.id());
        TaskEntry entry = entriesByTaskId.remove(task.id());
        entriesByExperimentKey.remove(entry.experimentKey, entry);
        entry.closed = true;
        if (task instanceof Task.Run) {
            roundDurations.recordClosing(search.getRound(task.id()), entry.firstResultUs);
        }
        updateEntry(entry);
    }

    @Nullable
    TaskEntry findEntry(long taskId) {
        return entriesByTaskId.get(taskId);
    }

    ExperimentMessage getControlExperiment() {
        return campaign.getTargetChecks()
                .getControlExperiment(campaign.getSearch().getOptions());
    }

    TaskEntry createControlEntry(long taskId) {
        Experiment experiment = SolverCodec.decodeExperiment(getControlExperiment());
        return new TaskEntry(this, new Task.Run(taskId, 0, 0, experiment, Purpose.AUDIT, true));
    }

    /** Moves {@code entry} to the collection that its counters call for. */
    void updateEntry(TaskEntry entry) {
        if (entry.isControl()) {
            return;
        }
        inheritedEntries.remove(entry);
        boolean isPending = !entry.closed && entry.pendingReportCount == 0;
        setReady(entry, isPending && entry.holderCount == 0);
        if (isPending && entry.holderCount > 0) {
            leasedEntries.add(entry);
        } else {
            leasedEntries.remove(entry);
        }
    }

    void releaseInheritedTasks() {
        inheritedEntries.forEach(entry -> setReady(entry, true));
        inheritedEntries.clear();
    }

    /** Returns false once the campaign has ended, even if it has been resumed since. */
    boolean isCurrent() {
        return campaign.isRunning() && search.equals(campaign.getSearch());
    }

    boolean isRunning() {
        return search.getStatus() == Search.Status.RUNNING;
    }

    boolean isComplete() {
        return search.getStatus() == Search.Status.COMPLETE;
    }

    /** Returns how long a verdict waits for a worker that runs {@code task}, which may have to start a target first. */
    long getCheckTimeoutMs(Task task) {
        return task instanceof Task.Run && firstExperimentUs == 0
                ? UNMEASURED_CHECK_TIMEOUT_MS
                : (getTimeoutUs(task) + 2 * firstExperimentUs + CHECK_MARGIN_US) / 1000;
    }

    boolean hasWork() {
        return (!readyEntries.isEmpty() || !overdueEntries.isEmpty()) && isRunning();
    }

    /** Returns whether the most urgent task that is ready or overdue is a solver job. */
    boolean startsWithJob() {
        return hasWork()
                && (readyEntries.isEmpty() ? overdueEntries.get(0) : readyEntries.first()).task instanceof Task.Solve;
    }

    boolean isShort() {
        return usedTimeUs < MAX_SHORT_TIME_US;
    }

    /**
     * Returns whether {@code task} is an experiment that leaves its processor idle, and that a solver job cannot disturb. One
     * that has failed may have timed out beside a job, so it is repeated alone.
     */
    boolean isWaiting(Task task) {
        return task instanceof Task.Run
                && hasWaitingExperiments()
                && campaign.getFailedAttempts().getFailures(task.id()).isEmpty();
    }

    /** Returns whether a task is ready that may share a slot. */
    boolean hasSharingTask() {
        return hasJob() || (hasWork() && hasWaitingExperiments());
    }

    boolean hasSharingTaskFor(Session session) {
        return (session.hasSlotForJob() && hasJob())
                || (session.hasSlotForWaitingExperiment() && hasWaitingExperiments());
    }

    boolean hasWaitingExperiments() {
        return !runsInRealTime && experimentCost.getMeanUs() >= MIN_WAITING_COST_US;
    }

    boolean startsWithBatch() {
        return !readyEntries.isEmpty() && isBatchable(readyEntries.first().task);
    }

    int getReadyCount() {
        return readyEntries.size();
    }

    /** Returns the ready tasks that must confirm the failure of another worker. */
    List<TaskEntry> listConfirmations() {
        return readyEntries.stream()
                .filter(entry -> entry.findWitness() != null)
                .toList();
    }

    /** Returns the most urgent task that {@code isEligible}; without one, an overdue task that {@code allowsCopy}. */
    @Nullable
    TaskEntry findNextEntry(Predicate<TaskEntry> isEligible, Predicate<TaskEntry> allowsCopy, long nowMs) {
        for (TaskEntry entry : readyEntries) {
            if (isEligible.test(entry)) {
                return entry;
            }
        }

        overdueEntries.removeIf(entry -> !leasedEntries.contains(entry) || !isOverdue(entry, nowMs));
        return overdueEntries.stream()
                .filter(allowsCopy.and(isEligible))
                .findFirst()
                .orElse(null);
    }

    /** Finds the leases that have taken much longer than expected, so that an idle worker runs a copy. */
    void updateOverdueEntries(long nowMs, int liveSlotCount) {
        lastTickMs = nowMs;
        overdueEntries.clear();
        if (!readyEntries.isEmpty()) {
            return;
        }
        long copiedCount =
                leasedEntries.stream().filter(entry -> entry.holderCount > 1).count();
        long maxCopiedCount = Math.max(1, liveSlotCount / SLOTS_PER_COPIED_TASK);
        for (TaskEntry entry : leasedEntries) {
            if (isOverdue(entry, nowMs)
                    && (entry.holderCount > 1 || isBatchable(entry.task) || copiedCount++ < maxCopiedCount)) {
                overdueEntries.add(entry);
            }
        }
        overdueEntries.sort(ORDER);
    }

    /**
     * Returns whether {@code entry}, which is about to be leased, is a slow experiment that starts long after the others of
     * its round because it has lost its worker, or because the fleet has fewer slots than the round was planned for.
     */
    boolean isDelayedByLoss(TaskEntry entry, long nowMs, int liveSlotCount) {
        long costUs = experimentCost.getMeanUs();
        return entry.task instanceof Task.Run
                && entry.holderCount == 0
                && costUs >= MIN_WAITING_COST_US
                && nowMs - entry.openedAtMs > costUs / 4 / 1000
                && (entry.lastHolder != null
                        || entry.openedAtMs == INHERITED_OPENING_MS
                        || (liveSlotCount < search.getOptions().workerCount()
                                && getReadyCount() <= search.getOptions().workerCount() - liveSlotCount));
    }

    /** Returns the slow experiments that have newly taken much longer than most others of their round. */
    List<TaskEntry> takeLateEntries(long nowMs) {
        if (experimentCost.getMeanUs() < MIN_WAITING_COST_US) {
            return List.of();
        }
        List<TaskEntry> lateEntries = leasedEntries.stream()
                .filter(entry -> entry.task instanceof Task.Run
                        && !entry.isLate
                        && roundDurations.isLate(
                                search.getRound(entry.task.id()), 1000 * (nowMs - entry.originalLeaseMs)))
                .toList();
        lateEntries.forEach(entry -> entry.isLate = true);
        return lateEntries;
    }

    /** Returns the most slots that the campaign could recently have used. */
    int updatePeakDemand(long nowMs) {
        int demand = Math.max(1, entriesByTaskId.size());
        if (demand >= peakDemand || nowMs - peakDemandMs > DEMAND_WINDOW_MS + 3 * experimentCost.getMeanUs() / 1000) {
            peakDemand = demand;
            peakDemandMs = nowMs;
        }
        return peakDemand;
    }

    long estimateCostUs(Task task) {
        return Math.max(MIN_COST_US, getCostEstimate(task).getMeanUs());
    }

    boolean isBatchable(Task task) {
        return task instanceof Task.Run run && !run.freshTarget() && hasCheapExperiments();
    }

    boolean hasCheapExperiments() {
        return experimentCost.getMeanUs() < BATCH_COST_LIMIT_US;
    }

    /** Charges the campaign for worker time, or refunds it. */
    void chargeTime(long timeUs) {
        virtualTimeUs += timeUs;
        usedTimeUs += timeUs;
        share.chargeTime(timeUs);
    }

    /** Counts only the first result of a task, so that a slow worker does not raise what is expected of the others. */
    void recordCost(TaskEntry entry, long elapsedUs) {
        if (entry.firstResultUs < 0) {
            entry.firstResultUs = elapsedUs;
            if (firstExperimentUs == 0 && entry.task instanceof Task.Run) {
                firstExperimentUs = elapsedUs;
            }
            getCostEstimate(entry.task).addSample(elapsedUs);
        }
    }

    /** Jobs differ widely in size, so only a copy of the same job shows that a worker is slow. */
    boolean isSlowAttempt(TaskEntry entry, long elapsedUs) {
        return entry.task instanceof Task.Run
                ? elapsedUs > getTimeoutUs(entry.task)
                : entry.firstResultUs >= 0 && elapsedUs > getJobTimeoutUs(entry.firstResultUs);
    }

    boolean hasJob() {
        return hasWork() && (readyJobCount > 0 || startsWithJob());
    }

    private void setReady(TaskEntry entry, boolean isReady) {
        if (isReady && !entry.ready) {
            readyEntries.add(entry);
        } else if (!isReady && entry.ready) {
            readyEntries.remove(entry);
        }
        if (entry.task instanceof Task.Solve && isReady != entry.ready) {
            readyJobCount += isReady ? 1 : -1;
        }
        entry.ready = isReady;
    }

    private CostEstimate getCostEstimate(Task task) {
        return task instanceof Task.Run ? experimentCost : jobCost;
    }

    /** Each copy quadruples the wait for the next, so a task that is slow everywhere occupies few workers. */
    private boolean isOverdue(TaskEntry entry, long nowMs) {
        return (nowMs - entry.lastLeaseMs) >> Math.min(2 * (entry.holderCount - 1), 62)
                > getTimeoutUs(entry.task) / 1000;
    }

    private long getTimeoutUs(Task task) {
        return task instanceof Task.Run
                ? experimentCost.getMeanUs() + 4 * experimentCost.getDeviationUs() + EXPERIMENT_MARGIN_US
                : getJobTimeoutUs(jobCost.getMeanUs());
    }

    private static long getJobTimeoutUs(long expectedUs) {
        return expectedUs * 3 / 2 + JOB_MARGIN_US;
    }
}
