package org.ldfi.campaign.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.TargetChecks;
import org.ldfi.campaign.state.Verifications;
import org.ldfi.solver.Task;

/**
 * Chooses which worker gets which task, in the {@link CampaignOrder}. Idle slots are filled first, one task or one batch
 * of cheap experiments for each worker in turn. Workers that hold lineage go first, so that few have to fetch it. Then
 * solver jobs and experiments that only wait are paired in one slot.
 *
 * <p>A JVM runs the solver several times faster once it has compiled it. So the workers that have run solver jobs get
 * jobs first and experiments last (journal/scaling.md). A slow worker gets a task only if no other is idle.
 */
final class Dispatcher {
    private static final Comparator<Session> JOB_TIME_ORDER = Comparator.comparingLong(session -> session.jobTimeUs);

    final CommitWindow commitWindow = new CommitWindow();

    private final Term term;
    private final SessionTable sessions;
    private final RetryPolicy retries;
    private final MachineTurns turns;
    private final Consumer<TaskEntry> delayListener;
    private final Map<Long, CampaignQueue> queuesById = new LinkedHashMap<>();
    /** The sessions whose poll is outstanding and that may have room for a task, longest waiting first. */
    private final Set<Session> candidates = new LinkedHashSet<>();

    private final CampaignOrder order = new CampaignOrder(queuesById.values());

    /** The campaigns whose search is complete, and whose verdict needs a control run on each unchecked worker. */
    private List<CampaignQueue> completeQueues = List.of();

    private int liveSlotCount;
    /** The ready and leased tasks of all campaigns with cheap experiments. */
    private long cheapTaskCount;

    private long nowMs;
    /** Whether the commit window allows no further batch. */
    private boolean throttled;

    /** {@code delayListener} receives each experiment that a lost worker has delayed, when it is leased, and each that takes unusually long. */
    Dispatcher(Term term, SessionTable sessions, RetryPolicy retries, Consumer<TaskEntry> delayListener) {
        this.delayListener = delayListener;
        this.retries = retries;
        this.term = term;
        this.sessions = sessions;
        this.turns = new MachineTurns(queuesById.values(), sessions, retries);
        for (Campaign campaign : term.state.getRunningCampaigns()) {
            addQueue(campaign, true);
        }
    }

    Collection<CampaignQueue> getQueues() {
        return queuesById.values();
    }

    @Nullable
    CampaignQueue findQueue(long campaignId) {
        return queuesById.get(campaignId);
    }

    /** Follows the campaigns that the log has started or ended, and returns whether there were any. */
    boolean syncCampaigns() {
        boolean hasChanged = queuesById.values().removeIf(queue -> {
            boolean hasEnded = !queue.isCurrent();
            if (hasEnded) {
                for (Session session : sessions.getSessions()) {
                    session.releaseCampaign(queue, term.getTimeMs());
                    offerSession(session);
                }
            }
            return hasEnded;
        });
        for (Campaign campaign : term.state.getRunningCampaigns()) {
            if (!queuesById.containsKey(campaign.getId())) {
                addQueue(campaign, false);
                hasChanged = true;
            }
        }
        return hasChanged;
    }

    /** Signals that {@code session} has polled or has lost a lease. */
    void offerSession(Session session) {
        if (canAccept(session)) {
            candidates.add(session);
        }
    }

    void onTick(long queueDelayMs) {
        commitWindow.adjustLimit(countBatchedLeases(), queueDelayMs);
        nowMs = term.getTimeMs();
        liveSlotCount = sessions.countLiveSlots();
        candidates.removeIf(session -> !canAccept(session));
        for (CampaignQueue queue : queuesById.values()) {
            queue.takeLateEntries(nowMs).forEach(delayListener);
            queue.updateOverdueEntries(nowMs, liveSlotCount);
            queue.updatePeakDemand(nowMs);
            queue.waitTimer.updateWaits(queue.hasWork() && queue.leaseCount == 0, nowMs);
            if (!queue.share.tenant.equals(queue.campaign.getTenant())) {
                order.addQueue(queue);
            }
        }
    }

    /** Leases tasks, and returns the sessions whose {@link Session#grantedEntries} must be sent. */
    Set<Session> assignTasks() {
        nowMs = term.getTimeMs();
        Set<Session> served = new LinkedHashSet<>();
        updateThrottle();
        // A verdict may wait for these control runs, so they precede the tasks of other campaigns.
        completeQueues = queuesById.values().stream()
                .filter(queue -> queue.campaign.needsTargetChecks() && queue.isComplete())
                .toList();
        assignControlRuns(completeQueues::contains, served);
        assignVerifications(served);
        if (!hasWork()) {
            return served;
        }
        cheapTaskCount = queuesById.values().stream()
                .filter(CampaignQueue::hasCheapExperiments)
                .mapToLong(queue -> queue.getReadyCount() + queue.leaseCount)
                .sum();
        List<Session> idle = new ArrayList<>();
        List<Session> busy = new ArrayList<>();
        List<Session> cold = new ArrayList<>();
        List<Session> solvers = new ArrayList<>();
        List<Session> slow = new ArrayList<>();
        assignJobs(served);
        for (Iterator<Session> iterator = candidates.iterator(); iterator.hasNext() && hasWork(); ) {
            Session session = iterator.next();
            if (!canAccept(session)) {
                iterator.remove();
            } else if (!session.hasFreeSlot()) {
                busy.add(session);
            } else if (session.slow) {
                slow.add(session);
            } else if (session.jobTimeUs > 0) {
                solvers.add(session);
            } else if (!session.holdsLineage()) {
                cold.add(session);
            } else if (serveSession(session)) {
                served.add(session);
                idle.add(session);
            }
        }
        solvers.sort(JOB_TIME_ORDER);
        fillSessions(Stream.of(cold, solvers, idle).flatMap(List::stream).toList(), Session::hasFreeSlot, served);
        fillSessions(slow, Session::hasFreeSlot, served);
        fillSessions(busy, session -> session.hasBatchRoom(1), served);
        assignSharedSlots(served);
        candidates.removeAll(served);
        return served;
    }

    /** Gives control runs to the slots that no task needs, and returns the sessions that got one. */
    Set<Session> assignIdleSlots() {
        Set<Session> served = new LinkedHashSet<>();
        assignControlRuns(queue -> true, served);
        return served;
    }

    private void assignControlRuns(Predicate<CampaignQueue> isDue, Set<Session> served) {
        for (CampaignQueue queue : queuesById.values()) {
            if (queue.campaign.needsTargetChecks() && isDue.test(queue)) {
                for (Session session : candidates) {
                    if (session.isWaiting()
                            && session.hasFreeSlot()
                            && session.needsControlRun(queue)
                            && !turns.awaitsOtherMachine(session, queue)) {
                        TaskEntry entry = queue.createControlEntry(TargetChecks.CONTROL_TASK_ID);
                        session.addLease(entry, nowMs);
                        session.grantedEntries.add(entry);
                        served.add(session);
                    }
                }
            }
        }
    }

    /** A verification needs no free slot, because its worker abandons the campaign's other tasks. */
    private void assignVerifications(Set<Session> served) {
        for (CampaignQueue queue : queuesById.values()) {
            Verifications verifications = queue.campaign.getVerifications();
            if (!verifications.isDue(nowMs)) {
                continue;
            }
            for (Session session : sessions.getSessions()) {
                TaskEntry entry = queue.createControlEntry(Verifications.TASK_ID);
                if (session.isWaiting()
                        && session.pendingRequestCount == 0
                        && verifications.needsVerification(session.identity)
                        && !session.holdsLease(entry)
                        && !session.isBackingOff(queue, nowMs)
                        && !turns.awaitsOtherMachine(session, queue)) {
                    session.addLease(entry, nowMs);
                    session.grantedEntries.add(entry);
                    served.add(session);
                }
            }
        }
    }

    /**
     * While the next task is a solver job, or the free slots suffice for the tasks before it, gives the job to the worker with an idle
     * processor that has run jobs for longest.
     */
    private void assignJobs(Set<Session> served) {
        int spareSlotCount = liveSlotCount;
        for (CampaignQueue queue : queuesById.values()) {
            spareSlotCount -= queue.slotLeaseCount + queue.getReadyCount();
        }
        Predicate<CampaignQueue> hasDueJob = spareSlotCount >= 0 ? CampaignQueue::hasJob : CampaignQueue::startsWithJob;
        if (queuesById.values().stream().noneMatch(hasDueJob)) {
            return;
        }
        Predicate<CampaignQueue> mayShare = findSharingQueues();
        List<Session> solvers = sessions.getSessions().stream()
                .filter(session -> session.jobTimeUs > 0 && session.isWaiting() && session.hasSlotForJob())
                .sorted(JOB_TIME_ORDER.reversed())
                .toList();
        for (Session session : solvers) {
            TaskEntry entry = chooseTask(session, mayShare.and(hasDueJob), next -> next.task instanceof Task.Solve);
            if (entry != null) {
                grantTask(session, entry);
                served.add(session);
            }
        }
    }

    /** Gives a solver job to each slot whose experiment only waits, and such an experiment to each slot with a job. */
    private void assignSharedSlots(Set<Session> served) {
        if (queuesById.values().stream().noneMatch(CampaignQueue::hasSharingTask)) {
            return;
        }
        Predicate<CampaignQueue> mayShare = findSharingQueues();
        for (Session session : sessions.getSessions()) {
            while (session.isWaiting() && !session.slow && !session.hasFreeSlot()) {
                TaskEntry entry = chooseTask(
                        session, mayShare.and(queue -> queue.hasSharingTaskFor(session)), session::hasSlotFor);
                if (entry == null) {
                    break;
                }
                grantTask(session, entry);
                served.add(session);
            }
        }
    }

    /** Two tasks that take turns would never leave their slot empty for an earlier campaign that needs a whole one. */
    private Predicate<CampaignQueue> findSharingQueues() {
        List<CampaignQueue> exclusiveQueues = queuesById.values().stream()
                .filter(queue -> hasWork(queue) && !queue.hasSharingTask())
                .toList();
        return queue -> exclusiveQueues.stream().noneMatch(other -> CampaignOrder.precedes(other, queue));
    }

    private void fillSessions(List<Session> order, Predicate<Session> hasRoom, Set<Session> served) {
        Queue<Session> rotation = new ArrayDeque<>(order);
        while (!rotation.isEmpty() && hasWork()) {
            Session session = rotation.remove();
            if (hasRoom.test(session) && serveSession(session)) {
                served.add(session);
                rotation.add(session);
            }
        }
    }

    /** Grants one task or one whole batch, because a reply costs the leader as much as ten results. */
    private boolean serveSession(Session session) {
        TaskEntry entry = chooseTask(session);
        if (entry == null) {
            return false;
        }
        do {
            grantTask(session, entry);
            entry = entry.queue.isBatchable(entry.task) && session.hasBatchRoom(1) ? chooseTask(session) : null;
        } while (entry != null && entry.queue.isBatchable(entry.task) && isWithinShare(session));
        updateThrottle();
        return true;
    }

    private @Nullable TaskEntry chooseTask(Session session) {
        return chooseTask(session, queue -> true, entry -> true);
    }

    /** A worker that is short of memory loads another campaign only if it would be idle otherwise. */
    private @Nullable TaskEntry chooseTask(
            Session session, Predicate<CampaignQueue> isAllowed, Predicate<TaskEntry> fitsSlot) {
        // Batches and shared slots are refilled before they are empty, which would never leave a slot for a control
        // run.
        if (!completeQueues.isEmpty() && completeQueues.stream().anyMatch(session::needsControlRun)) {
            return null;
        }
        if (session.poll.getIsShortOfMemory()) {
            TaskEntry entry = findFirstTask(session, isAllowed.and(session::holdsCampaign), fitsSlot);
            if (entry != null || session.getLeaseCount() > 0) {
                return entry;
            }
        }
        return findFirstTask(session, isAllowed, fitsSlot);
    }

    private @Nullable TaskEntry findFirstTask(
            Session session, Predicate<CampaignQueue> isAllowed, Predicate<TaskEntry> fitsSlot) {
        TaskEntry chosen = null;
        for (CampaignQueue queue : queuesById.values()) {
            if (!isAllowed.test(queue)
                    || !hasWork(queue)
                    || session.isBackingOff(queue, nowMs)
                    || turns.awaitsOtherMachine(session, queue)) {
                continue;
            }
            order.updateVirtualTime(queue);
            if (chosen == null || CampaignOrder.precedes(queue, chosen.queue)) {
                TaskEntry entry = queue.findNextEntry(
                        fitsSlot.and(turns.createTaskFilter(session, queue))
                                .and(next -> retries.isEligible(session, next)),
                        session::hasSlotFor,
                        nowMs);
                if (entry != null && fitsWorker(session, entry) && !needsReservedSlot(session, entry)) {
                    chosen = entry;
                }
            }
        }
        return chosen;
    }

    private void grantTask(Session session, TaskEntry entry) {
        if (entry.queue.isDelayedByLoss(entry, nowMs, liveSlotCount)) {
            delayListener.accept(entry);
        }
        order.recordGrant(entry.queue, liveSlotCount);
        session.addLease(entry, nowMs);
        session.grantedEntries.add(entry);
    }

    private void addQueue(Campaign campaign, boolean isInherited) {
        CampaignQueue queue = new CampaignQueue(campaign, isInherited, term.getTimeMs());
        queuesById.put(campaign.getId(), queue);
        order.addQueue(queue);
    }

    private boolean fitsWorker(Session session, TaskEntry entry) {
        return session.hasFreeSlot() || !entry.queue.isBatchable(entry.task) || isWithinShare(session);
    }

    /**
     * Keeps the last cheap tasks for the workers that become idle first, rather than in one worker's batch. The result is equal for all
     * campaigns, so that only the {@link CampaignOrder} chooses among them.
     */
    private boolean isWithinShare(Session session) {
        return (long) session.getLeaseCount() * Math.max(1, liveSlotCount) < session.getSlotCount() * cheapTaskCount;
    }

    /** A solver job takes no slot from an experiment that only waits. */
    private boolean needsReservedSlot(Session session, TaskEntry entry) {
        boolean sharesSlot =
                entry.task instanceof Task.Solve && (entry.queue.hasWaitingExperiments() || !session.hasFreeSlot());
        return !sharesSlot && order.needsReservedSlot(entry, liveSlotCount, nowMs);
    }

    private boolean hasWork() {
        for (CampaignQueue queue : queuesById.values()) {
            if (hasWork(queue)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasWork(CampaignQueue queue) {
        return queue.hasWork()
                && !(throttled && queue.startsWithBatch())
                && !queue.campaign.getVerifications().isDue(nowMs);
    }

    private void updateThrottle() {
        throttled = commitWindow.isFull(countBatchedLeases());
    }

    private int countBatchedLeases() {
        int count = 0;
        for (CampaignQueue queue : queuesById.values()) {
            count += queue.leaseCount - queue.slotLeaseCount;
        }
        return count;
    }

    private static boolean canAccept(Session session) {
        return session.isWaiting() && (session.hasFreeSlot() || session.hasBatchRoom(2));
    }
}
