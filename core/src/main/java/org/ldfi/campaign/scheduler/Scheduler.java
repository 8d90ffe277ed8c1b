package org.ldfi.campaign.scheduler;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignWait;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.DelayedTask;
import org.ldfi.campaign.proto.HeldCampaign;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.LogPosition;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerRecord;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.Membership;
import org.ldfi.model.InputException;

/** Serves the workers during one term: polls, leases and reports. */
final class Scheduler {
    static final long TICK_INTERVAL_MS = 50;

    /** A gap between two ticks that is longer than this means that the leader itself was paused. */
    private static final long PAUSE_THRESHOLD_MS = 1_000;
    /** Replies that only announce deltas are limited to about this many for each second, over all workers. */
    private static final int PREFETCH_REPLIES_PER_SECOND = 1_000;

    /** A revocation is repeated at this interval while its job keeps running. */
    private static final long REVOCATION_INTERVAL_MS = 200;

    final SessionTable sessions;
    final VerdictGate gate;

    private final Term term;
    private final Proposer proposer;
    private final RetryPolicy retries;
    private final Dispatcher dispatcher;
    private final PollReplies replies;
    /** Until this time, tasks of earlier terms wait for the workers that may still hold them. */
    private long adoptionDeadlineMs;

    private boolean adopting = true;
    private boolean dispatchScheduled;
    private long lastTickMs;

    Scheduler(Term term, Proposer proposer) {
        this.term = term;
        this.proposer = proposer;
        this.sessions = new SessionTable(term, proposer);
        this.retries = new RetryPolicy(term, proposer, sessions);
        this.dispatcher = new Dispatcher(term, sessions, retries, this::proposeDelay);
        this.replies = new PollReplies(dispatcher, term.options.maxInlineBytes());
        this.gate = new VerdictGate(term, proposer, sessions, this::findStall, () -> answerPolls(session -> true));
        this.lastTickMs = term.getTimeMs();
        this.adoptionDeadlineMs = lastTickMs + term.options.silenceTimeoutMs();
    }

    CompletableFuture<PollReply> acceptPoll(PollRequest request) {
        WorkerIdentity worker = request.getWorker();
        if (worker.getWorkerId().isEmpty() || request.getSlotCount() < 1) {
            throw new InputException("a worker needs an id and a slot_count of at least 1");
        }
        Membership membership = term.state.getMembership();
        if (membership.getState(worker.getWorkerId()) == WorkerState.WORKER_STATE_RETIRED) {
            return CompletableFuture.completedFuture(
                    PollReply.newBuilder().setRetired(true).build());
        }
        Session known = sessions.findSession(worker);
        if (membership.hasLeft(worker) || (known != null && request.getSequence() <= known.poll.getSequence())) {
            throw new UnavailableException("poll " + request.getSequence() + " is out of date");
        }
        Session session = sessions.openSession(worker);
        if (session.reply != null) {
            session.reply.completeExceptionally(new UnavailableException("a later poll has replaced this one"));
        }
        CompletableFuture<PollReply> reply = new CompletableFuture<>();
        session.reply = reply;
        session.poll = request;
        session.activeTargetNames.clear();
        session.activeTargetNames.addAll(request.getActiveTargetNamesList());
        session.lastPollMs = term.getTimeMs();
        session.lastActivityMs = session.lastPollMs;
        boolean isNew = !session.live;
        reconcileLeases(session);
        if (isNew) {
            finishAdoption();
        }
        // The first reply tells the worker at once that it has found the leader.
        if (gate.acceptPoll(request) || request.getPosition().getLeaderNonce() != term.nonce) {
            answerPoll(session);
        }
        dispatcher.offerSession(session);
        scheduleDispatch();
        return reply;
    }

    /** Frees the worker's slots at once, and answers when the reports are committed. */
    CompletableFuture<ReportReply> acceptReports(ReportRequest request) {
        proposer.checkBacklog();
        Session session = sessions.findSession(request.getWorker());
        List<TaskEntry> entries = new ArrayList<>();
        for (TaskReport report : request.getReportsList()) {
            CampaignQueue queue = dispatcher.findQueue(report.getCampaignId());
            TaskEntry entry = queue == null ? null : queue.findEntry(report.getTaskId());
            if (entry != null) {
                entry.pendingReportCount++;
                entry.queue.updateEntry(entry);
                entries.add(entry);
            }
            if (session != null) {
                session.settleLease(report);
            }
        }
        dispatcher.commitWindow.addPendingReports(entries.size());
        if (session != null) {
            session.pendingRequestCount++;
            dispatcher.offerSession(session);
            scheduleDispatch();
        }
        Command.Builder command =
                Command.newBuilder().setReports(request.toBuilder().clearPosition());
        return proposer.proposeCommand(command)
                .thenApply(ReportReply.class::cast)
                .whenComplete((reply, failure) -> {
                    if (session != null) {
                        session.pendingRequestCount--;
                        if (reply != null) {
                            trackReports(session, request, reply);
                        }
                    }
                    dispatcher.commitWindow.addPendingReports(-entries.size());
                    for (TaskEntry entry : entries) {
                        entry.pendingReportCount--;
                        if (!entry.closed) {
                            entry.queue.updateEntry(entry);
                        }
                    }
                });
    }

    CompletableFuture<LeaveReply> acceptLeave(LeaveRequest request) {
        WorkerIdentity worker = request.getWorker();
        if (worker.getWorkerId().isEmpty()) {
            throw new InputException("a worker that leaves needs an id");
        }
        Command.Builder command = Command.newBuilder()
                .setWorkerChange(WorkerRecord.newBuilder()
                        .setWorker(worker)
                        .setState(WorkerState.WORKER_STATE_LEFT)
                        .setIsDeparture(request.getIsDeparture() && term.options.isElastic()));
        return proposer.proposeCommand(command).thenApply(outcome -> {
            suspendWorker(session -> session.identity.equals(worker));
            Session departed = sessions.findSession(worker);
            if (departed != null && request.getIsDeparture()) {
                // A signal has stopped the worker, and not its solver job.
                departed.abandonedJobs = List.of();
            }
            return LeaveReply.getDefaultInstance();
        });
    }

    void suspendWorker(Predicate<Session> predicate) {
        sessions.getSessions().stream().filter(predicate).forEach(sessions::suspendSession);
        scheduleDispatch();
    }

    /** Returns whether a campaign has started or ended. */
    boolean onEntryApplied() {
        boolean hasChanged = dispatcher.syncCampaigns();
        if (hasChanged) {
            term.execute(() -> {
                dispatchTasks();
                answerPolls(replies::hasCampaignChange);
            });
        } else {
            scheduleDispatch();
        }
        return hasChanged;
    }

    void onTick() {
        long nowMs = term.getTimeMs();
        if (nowMs - lastTickMs > PAUSE_THRESHOLD_MS) {
            sessions.onLeaderPause();
            adoptionDeadlineMs = nowMs + term.options.silenceTimeoutMs();
        }
        lastTickMs = nowMs;
        sessions.expireSessions();
        finishAdoption();
        sessions.evictSilentMembersForVerdict();
        dispatcher.onTick(proposer.getQueueDelayMs());
        dispatchTasks();
        dispatcher.assignIdleSlots().forEach(this::answerPoll);
        dispatcher.getQueues().forEach(retries::expireChecks);
        long prefetchIntervalMs = sessions.getSessions().size() * 1000L / PREFETCH_REPLIES_PER_SECOND;
        answerPolls(session -> {
            long waitMs = nowMs - session.lastActivityMs;
            return waitMs >= term.options.heartbeatIntervalMs()
                    || replies.hasCampaignChange(session)
                    || (waitMs >= REVOCATION_INTERVAL_MS && session.holdsClosedJob())
                    || (waitMs >= prefetchIntervalMs && replies.hasNewDeltas(session));
        });
    }

    /** Adds the soft state to the status of a running campaign. */
    void fillStatus(CampaignStatus.Builder status, Campaign campaign) {
        status.setLiveWorkerCount(sessions.countLiveMembers()).setLiveSlotCount(sessions.countLiveSlots());
        CampaignQueue queue = dispatcher.findQueue(campaign.getId());
        if (queue == null) {
            return;
        }
        status.setLeasedTaskCount(queue.leaseCount).addAllVerdictBlockers(gate.findBlockers(campaign));
        retries.findStall(queue).ifPresent(status::setStall);
    }

    List<CampaignWait> listWaits() {
        return dispatcher.getQueues().stream()
                .map(queue -> queue.waitTimer.describeWaits())
                .toList();
    }

    void detachSearches() {
        dispatcher.getQueues().forEach(queue -> queue.search.setTaskListener(null));
    }

    /** Releases the leases that the worker does not list. A worker that was not live may list leases to adopt. */
    private void reconcileLeases(Session session) {
        Long2ObjectMap<LongSet> heldIds = new Long2ObjectOpenHashMap<>();
        for (HeldCampaign held : session.poll.getCampaignsList()) {
            heldIds.put(held.getCampaignId(), new LongOpenHashSet(held.getTaskIdsList()));
            CampaignQueue queue = dispatcher.findQueue(held.getCampaignId());
            // On a live session, a task without a lease is one whose report has overtaken this poll.
            if (queue != null && !session.live) {
                for (long taskId : held.getTaskIdsList()) {
                    TaskEntry entry = queue.findEntry(taskId);
                    if (entry != null && entry.pendingReportCount == 0 && !session.holdsLease(entry)) {
                        session.addLease(entry, session.lastActivityMs);
                        entry.removeLostWorker(session.getWorkerId());
                    }
                }
            }
        }
        session.live = true;
        session.abandonedJobs = List.of();
        session.releaseLeases(entry -> !heldIds.getOrDefault(entry.queue.campaign.getId(), LongSet.of())
                .contains(entry.task.id()));
    }

    private void finishAdoption() {
        if (adopting
                && (term.getTimeMs() >= adoptionDeadlineMs
                        || sessions.streamMembers().allMatch(sessions::isLiveWorker))) {
            adopting = false;
            dispatcher.getQueues().forEach(CampaignQueue::releaseInheritedTasks);
        }
    }

    private void trackReports(Session session, ReportRequest request, ReportReply reply) {
        for (int index = 0; index < request.getReportsCount(); index++) {
            TaskReport report = request.getReports(index);
            CampaignQueue queue = dispatcher.findQueue(report.getCampaignId());
            if (queue != null) {
                retries.trackReport(session, queue, report, reply.getDispositions(index));
            }
        }
    }

    /** If the command is lost, the round only waits for the experiment. */
    private void proposeDelay(TaskEntry entry) {
        DelayedTask.Builder task = DelayedTask.newBuilder()
                .setCampaignId(entry.queue.campaign.getId())
                .setTaskId(entry.task.id());
        term.executeAfter(proposer.proposeCommand(Command.newBuilder().setDelayedTask(task)), failure -> {});
    }

    private Optional<Blocker> findStall(Campaign campaign) {
        return Optional.ofNullable(dispatcher.findQueue(campaign.getId())).flatMap(retries::findStall);
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled) {
            dispatchScheduled = true;
            term.execute(this::dispatchTasks);
        }
    }

    private void dispatchTasks() {
        dispatchScheduled = false;
        dispatcher.assignTasks().forEach(this::answerPoll);
        gate.reviewCampaigns();
    }

    private void answerPolls(Predicate<Session> predicate) {
        for (Session session : sessions.getSessions()) {
            if (session.isWaiting() && predicate.test(session)) {
                answerPoll(session);
            }
        }
    }

    private void answerPoll(Session session) {
        CompletableFuture<PollReply> reply = session.reply;
        if (reply == null) {
            return;
        }
        session.reply = null;
        session.lastActivityMs = term.getTimeMs();
        PollReply answer = PollReply.newBuilder()
                .addAllCampaigns(replies.buildUpdates(session))
                .setBarrier(gate.getToken())
                .setPosition(LogPosition.newBuilder().setLeaderNonce(term.nonce).setIndex(term.state.getAppliedIndex()))
                .build();
        session.lastReplyBytes = answer.getSerializedSize();
        reply.complete(answer);
    }
}
