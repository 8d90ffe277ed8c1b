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
import org.ldfi.campaign.state.Campaign;
import org.ldfi.solver.Search;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskListener;

/** The open tasks of one running campaign, their measured cost, and the campaign's use of the workers. */
final class CampaignQueue implements TaskListener {
    /** Experiments that cost less than this are leased in batches. */
    private static final long BATCH_COST_LIMIT_US = 50_000;
    /** The cost that is assumed until the first measurement. */
    private static final long INITIAL_COST_US = 100_000;

    private static final long MIN_COST_US = 100;
    private static final long MIN_OVERDUE_EXPERIMENT_MS = 1_000;
    private static final long MIN_OVERDUE_JOB_MS = 5_000;
    private static final long DEMAND_WINDOW_MS = 30_000;
    private static final Comparator<TaskEntry> ORDER = Comparator.comparing(entry -> entry.task, Task.DISPATCH_ORDER);

    final Campaign campaign;
    final Search search;
    /** The worker time that this campaign has been charged, in fair-queueing virtual time. */
    long virtualTimeUs;

    int leaseCount;
    /** The leases that are not part of a batch, each of which occupies a slot. */
    int slotLeaseCount;

    private final Long2ObjectMap<TaskEntry> entriesByTaskId = new Long2ObjectOpenHashMap<>();
    private final NavigableSet<TaskEntry> readyEntries = new TreeSet<>(ORDER);
    private final Set<TaskEntry> leasedEntries = new LinkedHashSet<>();
    /** Tasks that were open before this term, which workers may still hold. */
    private final Set<TaskEntry> inheritedEntries = new LinkedHashSet<>();

    private final List<TaskEntry> overdueEntries = new ArrayList<>();
    private final CostEstimate experimentCost;
    private final CostEstimate jobCost = new CostEstimate(INITIAL_COST_US);
    /** A new campaign has one task and then many, so until it has been observed it is assumed to need its share. */
    private int peakDemand = Integer.MAX_VALUE;

    private long peakDemandMs;

    CampaignQueue(Campaign campaign, boolean isInherited, long nowMs) {
        this.peakDemandMs = nowMs;
        this.campaign = campaign;
        this.search = campaign.getSearch();
        this.experimentCost = new CostEstimate(
                Math.max(INITIAL_COST_US, campaign.getDefinition().getExperimentDelayMs() * 1000));
        search.setTaskListener(this);
        if (isInherited) {
            inheritedEntries.addAll(readyEntries);
            readyEntries.clear();
        }
    }

    @Override
    public void onTaskOpened(Task task) {
        TaskEntry entry = new TaskEntry(this, task);
        entriesByTaskId.put(task.id(), entry);
        readyEntries.add(entry);
    }

    @Override
    public void onTaskClosed(Task task) {
        TaskEntry entry = entriesByTaskId.remove(task.id());
        entry.closed = true;
        updateEntry(entry);
    }

    @Nullable
    TaskEntry findEntry(long taskId) {
        return entriesByTaskId.get(taskId);
    }

    /** Moves {@code entry} to the collection that its counters call for. */
    void updateEntry(TaskEntry entry) {
        inheritedEntries.remove(entry);
        boolean isPending = !entry.closed && entry.pendingReportCount == 0;
        if (isPending && entry.holderCount == 0) {
            readyEntries.add(entry);
        } else {
            readyEntries.remove(entry);
        }
        if (isPending && entry.holderCount > 0) {
            leasedEntries.add(entry);
        } else {
            leasedEntries.remove(entry);
        }
    }

    void releaseInheritedTasks() {
        readyEntries.addAll(inheritedEntries);
        inheritedEntries.clear();
    }

    /** Returns false once the campaign has ended, even if it has been resumed since. */
    boolean isCurrent() {
        return campaign.isRunning() && search.equals(campaign.getSearch());
    }

    boolean hasWork() {
        return (!readyEntries.isEmpty() || !overdueEntries.isEmpty()) && search.getStatus() == Search.Status.RUNNING;
    }

    /** Returns whether the most urgent ready task is a solver job. */
    boolean startsWithJob() {
        return !readyEntries.isEmpty() && readyEntries.first().task instanceof Task.Solve && hasWork();
    }

    int getReadyCount() {
        return readyEntries.size();
    }

    /** Returns the most urgent task that {@code isEligible}; without one, an overdue task if {@code allowsCopy}. */
    @Nullable
    TaskEntry findNextEntry(Predicate<TaskEntry> isEligible, boolean allowsCopy, long nowMs) {
        for (TaskEntry entry : readyEntries) {
            if (isEligible.test(entry)) {
                return entry;
            }
        }
        if (!allowsCopy) {
            return null;
        }
        overdueEntries.removeIf(entry -> !leasedEntries.contains(entry) || !isOverdue(entry, nowMs));
        return overdueEntries.stream().filter(isEligible).findFirst().orElse(null);
    }

    /** Finds the leases that have taken much longer than expected, so that an idle worker runs a copy. */
    void updateOverdueEntries(long nowMs) {
        overdueEntries.clear();
        if (readyEntries.isEmpty()) {
            leasedEntries.stream().filter(entry -> isOverdue(entry, nowMs)).forEach(overdueEntries::add);
            overdueEntries.sort(ORDER);
        }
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
        return task instanceof Task.Run run && !run.freshTarget() && experimentCost.getMeanUs() < BATCH_COST_LIMIT_US;
    }

    void recordCost(Task task, long elapsedUs) {
        getCostEstimate(task).addSample(elapsedUs);
    }

    private CostEstimate getCostEstimate(Task task) {
        return task instanceof Task.Run ? experimentCost : jobCost;
    }

    /** Each copy doubles the wait for the next, so a task that is slow everywhere occupies few workers. */
    private boolean isOverdue(TaskEntry entry, long nowMs) {
        long timeoutMs = entry.task instanceof Task.Run
                ? MIN_OVERDUE_EXPERIMENT_MS + experimentCost.getMeanUs() * 3 / 2 / 1000
                : Math.max(MIN_OVERDUE_JOB_MS, jobCost.getMaxUs() * 3 / 1000);
        return (nowMs - entry.lastLeaseMs) >> Math.min(entry.holderCount - 1, 62) > timeoutMs;
    }
}
