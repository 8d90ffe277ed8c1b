package org.ldfi.campaign.scheduler;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerRecord;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.proto.WorkerStatus;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.Membership;
import org.ldfi.solver.Task;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks which workers are live, and keeps the logged membership in step with that. */
final class SessionTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SessionTable.class);
    private static final int MAX_LISTED_WORKER_COUNT = 5;
    /** High enough that workers which die for other reasons do not reach it. */
    private static final int MAX_DEATHS_PER_JOB = 10;

    private final Term term;
    private final Proposer proposer;
    private final Map<WorkerIdentity, Session> sessions = new LinkedHashMap<>();
    /** The session of each worker that polled last. */
    private final Map<String, Session> sessionsById = new HashMap<>();

    private final Set<String> changingWorkerIds = new HashSet<>();
    /** What was last known of each worker whose session has expired, until its eviction is logged. */
    private final Map<String, Silence> silencesById = new HashMap<>();
    /** No worker is evicted for silence before this time, when the leader itself was not listening. */
    private long listeningSinceMs;

    private final long startMs;

    private record Silence(long lastPollMs, String cause) {}

    SessionTable(Term term, Proposer proposer) {
        this.term = term;
        this.proposer = proposer;
        this.startMs = term.getTimeMs();
        this.listeningSinceMs = startMs;
    }

    Collection<Session> getSessions() {
        return sessions.values();
    }

    @Nullable
    Session findSession(WorkerIdentity identity) {
        return sessions.get(identity);
    }

    /** Returns the session of a worker that polls, and proposes that the worker joins if it is not a member. */
    Session openSession(WorkerIdentity identity) {
        Session session = sessions.computeIfAbsent(identity, Session::new);
        Session previous = sessionsById.put(identity.getWorkerId(), session);
        if (previous != null && !session.live && !previous.identity.equals(identity)) {
            // The worker has restarted. If the earlier process is in fact running, its next poll restores its leases.
            suspendSession(previous);
        }
        if (!term.state.getMembership().hasJoined(identity)) {
            proposeChange(identity, WorkerState.WORKER_STATE_LIVE);
        }
        return session;
    }

    /** Takes back all the leases of a worker that is silent or gone. */
    void suspendSession(Session session) {
        if (session.live) {
            session.abandonedJobs = session.getLeases().stream()
                    .map(Session.HeldLease::entry)
                    .filter(entry -> entry.task instanceof Task.Solve)
                    .toList();
        }
        session.live = false;
        session.releaseLeases(entry -> true);
        if (session.reply != null) {
            session.reply.completeExceptionally(new UnavailableException("the worker's session has ended"));
            session.reply = null;
        }
    }

    void onLeaderPause() {
        listeningSinceMs = term.getTimeMs();
    }

    /** Suspends the sessions that have gone silent, and proposes the eviction of members that have stayed so. */
    void expireSessions() {
        long nowMs = term.getTimeMs();
        for (Session session : sessions.values()) {
            if (session.live && !session.isWaiting() && isSilent(session, nowMs)) {
                session.silenceCause = describeSilence(session);
                LOGGER.info("worker {} is silent: {}", session.getWorkerId(), session.silenceCause);
                suspendSession(session);
            }
        }
        long evictionTimeoutMs = term.options.evictionTimeoutMs();
        Predicate<Session> isExpired = session -> !session.live && getSilenceMs(session, nowMs) > evictionTimeoutMs;
        sessions.values().stream().filter(isExpired).forEach(this::recordMidRunCrash);
        sessions.values().removeIf(isExpired);
        sessionsById.values().stream()
                .filter(isExpired)
                .filter(session ->
                        term.state.getMembership().getState(session.getWorkerId()) == WorkerState.WORKER_STATE_LIVE)
                .forEach(session -> recordSilence(session, session.silenceCause));
        sessionsById.values().removeIf(isExpired);
        if (nowMs - listeningSinceMs > evictionTimeoutMs) {
            streamMembers()
                    .filter(member -> !sessionsById.containsKey(member.getWorkerId()))
                    .toList()
                    .forEach(member -> proposeChange(member, WorkerState.WORKER_STATE_EVICTED));
        }
    }

    /**
     * Evicts the silent members before the eviction timeout, if a verdict waits for nothing else. Their sessions stay, and
     * with them the leases of long solver jobs.
     */
    void evictSilentMembersForVerdict() {
        long nowMs = term.getTimeMs();
        Collection<Campaign> campaigns = term.state.getRunningCampaigns();
        if (nowMs - listeningSinceMs <= term.options.silenceTimeoutMs()
                || campaigns.stream().allMatch(campaign -> campaign.getUnpublishedSize() < 0)) {
            return;
        }
        Map<Boolean, List<WorkerIdentity>> membersBySilence = streamMembers()
                .collect(Collectors.partitioningBy(
                        member -> isPollOverdue(sessionsById.get(member.getWorkerId()), nowMs)));
        List<WorkerIdentity> liveMembers = membersBySilence.getOrDefault(false, List.of());
        if (liveMembers.size() < term.state.getMembership().getMinWorkers()
                || !term.log.getBlockers().isEmpty()) {
            return;
        }
        for (WorkerIdentity member : membersBySilence.getOrDefault(true, List.of())) {
            if (changingWorkerIds.contains(member.getWorkerId())
                    || campaigns.stream().anyMatch(campaign -> needsMember(campaign, member, liveMembers))) {
                continue;
            }
            Session session = sessionsById.get(member.getWorkerId());
            if (session != null) {
                recordSilence(session, "a verdict waits");
            }
            proposeChange(member, WorkerState.WORKER_STATE_EVICTED);
        }
    }

    private void recordSilence(Session session, String detail) {
        String cause = "it has not polled for " + (term.getTimeMs() - session.lastActivityMs) + " ms; " + detail;
        silencesById.put(session.getWorkerId(), new Silence(session.lastPollMs, cause));
    }

    /** Returns whether {@code member} may have to confirm a failure, or may hold the turn of its machine. */
    private boolean needsMember(Campaign campaign, WorkerIdentity member, List<WorkerIdentity> liveMembers) {
        Session session = sessionsById.get(member.getWorkerId());
        return campaign.needsTargetChecks()
                && (!campaign.getWitnesses().isRedundant(member, liveMembers)
                        || (campaign.getDiscoveries().needsOneMachine()
                                && (session == null || !session.activeTargetNames.isEmpty())));
    }

    Stream<Session> streamLiveSessions() {
        return sessions.values().stream().filter(session -> session.live);
    }

    int countLiveSlots() {
        return streamLiveSessions().mapToInt(Session::getSlotCount).sum();
    }

    Stream<WorkerIdentity> streamMembers() {
        return term.state.getMembership().streamMembers();
    }

    List<String> findSilentMembers() {
        return streamMembers()
                .map(WorkerIdentity::getWorkerId)
                .filter(id -> !isLive(id))
                .toList();
    }

    /** Returns why the cluster is degraded; empty if it is healthy. */
    List<Blocker> findBlockers() {
        List<Blocker> blockers = new ArrayList<>(term.log.getBlockers());
        List<String> silentIds = findSilentMembers();
        if (!silentIds.isEmpty()) {
            blockers.add(Blocker.newBuilder()
                    .setReason("silent workers have not been evicted yet (" + silentIds.size() + "): "
                            + joinWorkerIds(silentIds))
                    .setRemedy("wait until they answer or are evicted, after at most "
                            + term.options.evictionTimeoutMs() / 1000 + " s of silence")
                    .build());
        }
        Membership membership = term.state.getMembership();
        int liveCount = membership.getMemberCount() - silentIds.size();
        if (liveCount < membership.getMinWorkers()) {
            blockers.add(Blocker.newBuilder()
                    .setReason("the number of live workers is " + liveCount + ", and min_workers is "
                            + membership.getMinWorkers())
                    .setRemedy(
                            "restart or add workers, remove the missing ones with 'ldfi cluster retire', or run 'ldfi cluster set-min-workers'")
                    .build());
        }
        return blockers;
    }

    static String joinWorkerIds(List<String> workerIds) {
        return String.join(", ", workerIds.subList(0, Math.min(workerIds.size(), MAX_LISTED_WORKER_COUNT)))
                + (workerIds.size() > MAX_LISTED_WORKER_COUNT ? ", ..." : "");
    }

    ClusterStatus describeCluster() {
        Membership membership = term.state.getMembership();
        ClusterStatus.Builder status = ClusterStatus.newBuilder()
                .addAllBlockers(findBlockers())
                .setTerm(term.number)
                .setMinWorkers(membership.getMinWorkers())
                .setLiveWorkerCount(countLiveMembers())
                .setLiveSlotCount(countLiveSlots())
                .setRunningCampaignCount(term.state.getRunningCampaigns().size());
        for (WorkerRecord record : membership.getRecords()) {
            String id = record.getWorker().getWorkerId();
            boolean isSilent = record.getState() == WorkerState.WORKER_STATE_LIVE && !isLive(id);
            WorkerStatus.Builder worker = WorkerStatus.newBuilder()
                    .setWorkerId(id)
                    .setState(isSilent ? WorkerState.WORKER_STATE_SILENT : record.getState());
            Session session = sessionsById.get(id);
            if (session != null) {
                worker.setSlotCount(session.getSlotCount())
                        .setLeasedTaskCount(session.getLeaseCount())
                        .putAllLabels(session.poll.getLabelsMap());
            }
            status.addWorkers(worker);
        }
        return status.build();
    }

    int countLiveMembers() {
        return term.state.getMembership().getMemberCount() - findSilentMembers().size();
    }

    boolean isLiveWorker(WorkerIdentity worker) {
        return isLive(worker.getWorkerId());
    }

    /** A job that kills its process cannot report a failure, and would otherwise kill every worker in turn. */
    private void recordMidRunCrash(Session session) {
        for (TaskEntry job : session.abandonedJobs) {
            int lostCount = job.addLostWorker(session.getWorkerId());
            if (lostCount >= MAX_DEATHS_PER_JOB && !job.closed && job.queue.isCurrent()) {
                StopProposal.Builder stop = StopProposal.newBuilder()
                        .setCampaignId(job.queue.campaign.getId())
                        .setReason(StopReason.STOP_REASON_INTERNAL_ERROR)
                        .setMessage(lostCount + " workers died while running solver job " + job.task.id() + ", last "
                                + session.getWorkerId() + "; they may need more memory");
                term.executeAfter(proposer.proposeCommand(Command.newBuilder().setStop(stop)), failure -> {});
            }
        }
    }

    private static String describeSilence(Session session) {
        long jobCount = session.getLeases().stream()
                .filter(lease -> lease.entry().task instanceof Task.Solve)
                .count();
        return "no poll followed a reply of " + session.lastReplyBytes + " bytes, when it held " + jobCount
                + " solver jobs and " + (session.getLeaseCount() - jobCount) + " experiments in a heap of "
                + session.poll.getMaxHeapMib() + " MiB"
                + (session.poll.getIsShortOfMemory() ? " that was nearly full" : "");
    }

    private boolean isLive(String workerId) {
        Session session = sessionsById.get(workerId);
        return session != null && session.live;
    }

    /** The heap of a solver job grows with its age, and so do the collector's pauses and the cost of starting again. */
    private boolean isSilent(Session session, long nowMs) {
        long silenceMs = getSilenceMs(session, nowMs);
        return silenceMs > term.options.silenceTimeoutMs()
                && silenceMs > Math.min(term.options.evictionTimeoutMs(), session.getJobAgeMs() / 2);
    }

    private boolean isPollOverdue(@Nullable Session session, long nowMs) {
        return session == null
                || (!session.isWaiting() && getSilenceMs(session, nowMs) > term.options.silenceTimeoutMs());
    }

    private long getSilenceMs(Session session, long nowMs) {
        return nowMs - Math.max(session.lastActivityMs, listeningSinceMs);
    }

    private void proposeChange(WorkerIdentity worker, WorkerState state) {
        if (changingWorkerIds.add(worker.getWorkerId())) {
            WorkerRecord.Builder change =
                    WorkerRecord.newBuilder().setWorker(worker).setState(state);
            if (state == WorkerState.WORKER_STATE_EVICTED) {
                Silence silence = Objects.requireNonNullElse(
                        silencesById.remove(worker.getWorkerId()),
                        // An earlier leader would have evicted a worker that had been silent for longer.
                        new Silence(startMs - term.options.evictionTimeoutMs(), "it has not polled this leader"));
                LOGGER.warn("evicting worker {}: {}", worker.getWorkerId(), silence.cause());
                change.setLastPollTimeMs(silence.lastPollMs());
            }
            Command.Builder command = Command.newBuilder().setWorkerChange(change);
            term.executeAfter(
                    proposer.proposeCommand(command), failure -> changingWorkerIds.remove(worker.getWorkerId()));
        }
    }
}
