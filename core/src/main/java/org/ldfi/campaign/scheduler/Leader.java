package org.ldfi.campaign.scheduler;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.proto.DriverHeartbeatReply;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.LeaderStart;
import org.ldfi.campaign.proto.LeaveReply;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.StopExtent;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Submission;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.campaign.state.Submissions;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;

/** A coordinator in the leader role. It takes calls once its first entry has been applied. */
final class Leader {
    /** While campaigns run, the cluster time is logged at least this often, so that their duration survives a crash. */
    private static final long TIME_ENTRY_INTERVAL_MS = 1_000;

    /** A request to resume is answered after this much replay, so that its client can tell progress from an outage. */
    private static final long MAX_REPLAY_TIME_MS = 5_000;

    private static final long START_RETRY_DELAY_MS = 100;
    private static final long MAX_STATUS_WAIT_MS = 60_000;

    final Term term;
    private final Executor validationExecutor;
    private final Proposer proposer;
    private final Scheduler scheduler;
    private final SizeLimit sizeLimit;
    private final EndRecorder endRecorder;
    private final DriverLeases driverLeases = new DriverLeases();
    private final CompletableFuture<Void> started = new CompletableFuture<>();
    private final List<StatusWait> statusWaits = new ArrayList<>();
    private final List<DeferredRead> deferredReads = new ArrayList<>();
    private long lastTimeEntryMs;

    /** A read that waits for the end records of the campaigns that {@code isRead} accepts. */
    private record DeferredRead(LongPredicate isRead, CompletableFuture<Void> future) {}

    private record StatusWait(List<Campaign> campaigns, long deadlineMs, CompletableFuture<Void> future) {}

    /** {@code validationExecutor} runs without the lock. */
    Leader(Term term, Executor validationExecutor) {
        this.validationExecutor = validationExecutor;
        this.term = term;
        RunningSizes sizes = new RunningSizes(term);
        this.proposer = new Proposer(term, sizes);
        this.scheduler = new Scheduler(term, proposer);
        this.sizeLimit = new SizeLimit(term, proposer, sizes);
        this.endRecorder = new EndRecorder(term, proposer, this::finishDeferredReads);
        term.execute(this::proposeStart);
    }

    /** Completes under the lock. */
    CompletableFuture<Void> getStart() {
        return started;
    }

    void onEntryApplied(LogEntry entry, List<Message> outcomes) {
        if (scheduler.onEntryApplied()) {
            finishStatusWaits();
            term.execute(endRecorder::recordEnds);
        }
        if (entry.getLeaderNonce() == term.nonce) {
            proposer.onEntryApplied(entry.getSequence(), outcomes);
        }
    }

    /** Drops the queues of the searches that no campaign has any more. */
    void releaseSearches() {
        scheduler.onEntryApplied();
    }

    void stopLeading() {
        term.endTerm();
        scheduler.detachSearches();
    }

    CompletableFuture<PollReply> acceptPoll(PollRequest request) {
        checkSearchVersion(request.getWorker());
        if (request.hasPosition() && !term.state.containsPosition(request.getPosition())) {
            // A deposed leader does not know the positions of its successor, so it must not reset anybody.
            return readState(() -> PollReply.newBuilder().setReset(true).build());
        }
        return scheduler.acceptPoll(request);
    }

    CompletableFuture<ReportReply> acceptReports(ReportRequest request) {
        checkSearchVersion(request.getWorker());
        if (!term.state.containsPosition(request.getPosition())) {
            throw new NotLeaderException();
        }
        return scheduler.acceptReports(request);
    }

    CompletableFuture<LeaveReply> acceptLeave(LeaveRequest request) {
        return scheduler.acceptLeave(request);
    }

    CompletableFuture<SubmitReply> submitCampaign(SubmitRequest request) {
        proposer.checkBacklog();
        return sizeLimit.admitSubmission(request, () -> {
            Submission.Builder submission =
                    Submission.newBuilder().setRequest(request).setEpochMs(term.getEpochMs());
            CompletableFuture<SubmitReply> reply = new CompletableFuture<>();
            term.executeAfter(
                    CompletableFuture.runAsync(() -> Submissions.validateRequest(request), validationExecutor),
                    failure -> proposeAfter(failure, submission.build(), term.getTimeMs() + MAX_REPLAY_TIME_MS, reply));
            return reply;
        });
    }

    /** Before a campaign is resumed, its history is replayed in entries of their own, so that none takes long. */
    private void proposeSubmission(Submission submission, long deadlineMs, CompletableFuture<SubmitReply> reply) {
        Optional<Campaign> unreplayed = term.state.findCampaignToReplay(submission.getRequest());
        if (unreplayed.isEmpty()) {
            Futures.forwardOutcome(
                    proposer.proposeCommand(Command.newBuilder().setSubmission(submission))
                            .thenApply(SubmitReply.class::cast),
                    reply);
            return;
        }
        if (term.getTimeMs() >= deadlineMs) {
            reply.complete(SubmitReply.newBuilder().setIsReplaying(true).build());
            return;
        }
        term.executeAfter(
                proposer.proposeCommand(Command.newBuilder()
                        .setReplayCampaignId(unreplayed.get().getId())),
                failure -> proposeAfter(failure, submission, deadlineMs, reply));
    }

    private void proposeAfter(
            @Nullable Throwable failure, Submission submission, long deadlineMs, CompletableFuture<SubmitReply> reply) {
        if (failure == null) {
            proposeSubmission(submission, deadlineMs, reply);
        } else {
            reply.completeExceptionally(failure);
        }
    }

    CompletableFuture<CampaignStatus> getStatus(StatusRequest request) {
        long campaignId = request.getCampaignId();
        if (request.getWaitMs() <= 0) {
            return readCampaign(campaignId, () -> buildStatus(campaignId));
        }
        return awaitAnyEnd(List.of(campaignId), request.getWaitMs())
                .thenCompose(ignored -> readCampaign(campaignId, () -> buildStatus(campaignId)));
    }

    CompletableFuture<CampaignDefinition> getDefinition(DefinitionRequest request) {
        return readState(() -> term.state.getCampaign(request.getCampaignId()).getDefinition());
    }

    CompletableFuture<CampaignStatus> cancelCampaign(CancelRequest request) {
        StopProposal.Builder stop = StopProposal.newBuilder()
                .setCampaignId(request.getCampaignId())
                .setReason(StopReason.STOP_REASON_CANCELLED)
                .setExtent(request.getExtent());
        if (request.getExtent() == StopExtent.STOP_EXTENT_WITHDRAWAL) {
            stop.setMessage("the cluster refused another part of the campaign; repeat the submission");
        }
        return proposer.proposeCommand(Command.newBuilder().setStop(stop))
                .thenCompose(outcome -> awaitEndRecords(id -> id == request.getCampaignId()))
                .thenApply(ignored -> buildStatus(request.getCampaignId()));
    }

    CompletableFuture<ListReply> listCampaigns(ListRequest request) {
        CompletableFuture<Void> wait = request.getAwaitedCampaignIdsCount() == 0
                ? CompletableFuture.completedFuture(null)
                : awaitAnyEnd(request.getAwaitedCampaignIdsList(), request.getWaitMs());
        GroupSelection selection = new GroupSelection(term.state, request);
        return wait.thenCompose(ignored ->
                readCampaigns(selection::containsCampaign, () -> selection.buildReply(driverLeases, term.getTimeMs())));
    }

    CompletableFuture<DriverHeartbeatReply> acceptHeartbeat(DriverHeartbeat heartbeat) {
        driverLeases.acceptHeartbeat(heartbeat, term.getTimeMs());
        return CompletableFuture.completedFuture(DriverHeartbeatReply.getDefaultInstance());
    }

    CompletableFuture<ExportReply> exportPage(ExportRequest request) {
        return readCampaign(
                request.getCampaignId(),
                () -> term.state
                        .getCampaign(request.getCampaignId())
                        .readPage(request.getSection(), request.getOffset()));
    }

    CompletableFuture<ClusterStatus> getClusterStatus() {
        return readState(() -> scheduler.sessions.describeCluster().toBuilder()
                .addAllWaits(scheduler.listWaits())
                .setFormatVersion(CampaignStateMachine.FORMAT_VERSION)
                .build());
    }

    CompletableFuture<ClusterStatus> changeMembership(MembershipRequest request) {
        return proposer.proposeCommand(Command.newBuilder().setMembershipChange(request))
                .thenApply(outcome -> {
                    scheduler.suspendWorker(session -> session.getWorkerId().equals(request.getRetireWorkerId()));
                    return scheduler.sessions.describeCluster();
                });
    }

    private static void checkSearchVersion(WorkerIdentity worker) {
        if (worker.getSearchVersion() != SearchVersion.CURRENT) {
            throw new InputException(
                    "worker %s has search version %016x, but the coordinators have %016x; restart it with their version of ldfi"
                            .formatted(worker.getWorkerId(), worker.getSearchVersion(), SearchVersion.CURRENT));
        }
    }

    private void proposeStart() {
        LeaderStart.Builder start = LeaderStart.newBuilder()
                .setInitialMinWorkers(Math.max(1, term.options.minWorkers()))
                .setRestoreId(term.options.restore().id())
                .setMayBeOwnBackup(term.options.restore().mayBeOwnBackup())
                .addAllConfiguredWorkerIds(term.options.restore().configuredWorkerIds())
                .setRetention(term.options.retention());
        term.executeAfter(proposer.proposeCommand(Command.newBuilder().setLeaderStart(start)), failure -> {
            if (failure == null) {
                driverLeases.grantInitialLeases(term.state, term.getTimeMs());
                started.complete(null);
                runTick();
            } else if (failure instanceof UnavailableException) {
                term.schedule(START_RETRY_DELAY_MS, this::proposeStart);
            } else {
                started.completeExceptionally(failure);
            }
        });
    }

    private void runTick() {
        term.schedule(Scheduler.TICK_INTERVAL_MS, this::runTick);
        scheduler.onTick();
        sizeLimit.checkCampaigns();
        endRecorder.recordEnds();
        finishDeferredReads();
        finishStatusWaits();
        long nowMs = term.getTimeMs();
        if (!term.state.getRunningCampaigns().isEmpty()
                && nowMs - Math.max(lastTimeEntryMs, term.state.getTimeMs()) >= TIME_ENTRY_INTERVAL_MS) {
            lastTimeEntryMs = nowMs;
            term.executeAfter(proposer.proposeCommand(Command.newBuilder()), failure -> {});
        }
    }

    private CampaignStatus buildStatus(long campaignId) {
        Campaign campaign = term.state.getCampaign(campaignId);
        CampaignStatus.Builder status = campaign.getStatus(term.getTimeMs());
        scheduler.fillStatus(status, campaign);
        status.addAllGivenFaults(term.state.getGroups().getGroup(campaignId).listGivenFaults(campaignId));
        return status.build();
    }

    private CompletableFuture<Void> awaitAnyEnd(List<Long> campaignIds, long waitMs) {
        return readState(() -> campaignIds.stream().map(term.state::getCampaign).toList())
                .thenCompose(campaigns -> {
                    CompletableFuture<Void> future = new CompletableFuture<>();
                    statusWaits.add(
                            new StatusWait(campaigns, term.getTimeMs() + Math.min(waitMs, MAX_STATUS_WAIT_MS), future));
                    finishStatusWaits();
                    return future;
                });
    }

    private void finishStatusWaits() {
        long nowMs = term.getTimeMs();
        statusWaits.removeIf(
                wait -> (!wait.campaigns().stream().allMatch(Campaign::isRunning) || nowMs >= wait.deadlineMs())
                        && wait.future().complete(null));
    }

    private <T> CompletableFuture<T> readCampaign(long campaignId, Supplier<T> reader) {
        return readCampaigns(id -> id == campaignId, reader);
    }

    /** As {@link #readState}, but {@code reader} sees no end of its campaigns that another release could not replay. */
    private <T> CompletableFuture<T> readCampaigns(LongPredicate isRead, Supplier<T> reader) {
        return readState(() -> isRead).thenCompose(this::awaitEndRecords).thenApply(ignored -> reader.get());
    }

    /** Completes under the lock. */
    private CompletableFuture<Void> awaitEndRecords(LongPredicate isRead) {
        CompletableFuture<Void> future = new CompletableFuture<>();
        deferredReads.add(new DeferredRead(isRead, future));
        finishDeferredReads();
        return future;
    }

    private void finishDeferredReads() {
        deferredReads.removeIf(read -> term.state.getCampaigns().stream()
                        .noneMatch(campaign -> (campaign.isEndPending() || campaign.hasUnloggedLoss())
                                && read.isRead().test(campaign.getId()))
                && read.future().complete(null));
    }

    /** Runs {@code reader} under the lock, on a state that holds everything committed before this call. */
    private <T> CompletableFuture<T> readState(Supplier<T> reader) {
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        term.executeAfter(term.log.awaitReadIndex(), failure -> {
            if (failure == null) {
                confirmed.complete(null);
            } else {
                confirmed.completeExceptionally(failure);
            }
        });
        return confirmed.thenApply(ignored -> reader.get());
    }
}
