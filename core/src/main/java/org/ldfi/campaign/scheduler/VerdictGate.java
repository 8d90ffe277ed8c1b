package org.ldfi.campaign.scheduler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.BarrierToken;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.Campaign;

/**
 * Proposes verdicts, and the end of campaigns whose budget is spent.
 *
 * <p>A verdict needs a barrier that starts after the search has reached its conclusion: every coordinator confirms that
 * it has the log up to that point on disk, and every member worker answers. The verdict is appended only if all that
 * took less than the barrier timeout and the cluster is still healthy.
 */
final class VerdictGate {
    private static final long RETRY_DELAY_MS = 100;

    private final Term term;
    private final Proposer proposer;
    private final SessionTable sessions;
    private final Function<Campaign, Optional<Blocker>> stallFinder;
    private final Runnable answerAllPolls;
    /** Campaigns with a verdict or a stop that is being committed. */
    private final Set<Long> proposingCampaignIds = new HashSet<>();

    private @Nullable Barrier barrier;
    private long lastSequence;
    private long retryAtMs;
    private boolean hasLastBarrierFailed;

    private static final class Barrier {
        final List<VerdictProposal> proposals;
        final Set<String> unansweredWorkerIds;
        final long expiresAtMs;
        boolean coordinatorsConfirmed;

        Barrier(List<VerdictProposal> proposals, Set<String> unansweredWorkerIds, long expiresAtMs) {
            this.proposals = proposals;
            this.unansweredWorkerIds = unansweredWorkerIds;
            this.expiresAtMs = expiresAtMs;
        }
    }

    VerdictGate(
            Term term,
            Proposer proposer,
            SessionTable sessions,
            Function<Campaign, Optional<Blocker>> stallFinder,
            Runnable answerAllPolls) {
        this.stallFinder = stallFinder;
        this.term = term;
        this.proposer = proposer;
        this.sessions = sessions;
        this.answerAllPolls = answerAllPolls;
    }

    /** Returns what workers must echo. */
    BarrierToken getToken() {
        return BarrierToken.newBuilder()
                .setLeaderNonce(term.nonce)
                .setSequence(lastSequence)
                .build();
    }

    /** Records a worker's answer, and returns whether the worker has yet to be sent the current barrier. */
    boolean acceptPoll(PollRequest poll) {
        if (barrier == null) {
            return false;
        }
        if (!poll.getBarrier().equals(getToken())) {
            return true;
        }
        // The log must know of a restart before the verdict, since the checks of the earlier start no longer count.
        if (!term.state.getMembership().hasJoined(poll.getWorker())) {
            return barrier.unansweredWorkerIds.contains(poll.getWorker().getWorkerId());
        }
        barrier.unansweredWorkerIds.remove(poll.getWorker().getWorkerId());
        finishBarrier(barrier);
        return false;
    }

    /** Returns why a verdict would be withheld now. */
    List<Blocker> findBlockers(Campaign campaign) {
        List<Blocker> blockers = sessions.findBlockers();
        List<String> uncheckedIds = findUncheckedMembers(campaign);
        if (blockers.isEmpty() && !uncheckedIds.isEmpty()) {
            return List.of(Blocker.newBuilder()
                    .setReason("workers have not yet shown which version of the target they have ("
                            + uncheckedIds.size() + "): " + SessionTable.joinWorkerIds(uncheckedIds))
                    .setRemedy("wait for their control runs, which take as long as an experiment")
                    .build());
        }
        if (blockers.isEmpty() && hasLastBarrierFailed && campaign.getUnpublishedSize() >= 0) {
            return List.of(Blocker.newBuilder()
                    .setReason("not every coordinator and worker answered the barrier within "
                            + term.options.barrierTimeoutMs() + " ms")
                    .setRemedy("wait; the barrier is repeated until all of them answer in time")
                    .build());
        }
        return blockers;
    }

    /** Starts a barrier or proposes a stop, if a campaign needs one. */
    void reviewCampaigns() {
        long nowMs = term.getTimeMs();
        if (barrier != null && nowMs >= barrier.expiresAtMs) {
            failBarrier();
        }
        // The failure says nothing about a later conclusion.
        hasLastBarrierFailed = hasLastBarrierFailed
                && term.state.getRunningCampaigns().stream().anyMatch(campaign -> campaign.getUnpublishedSize() >= 0);
        List<Campaign> concluded = new ArrayList<>();
        for (Campaign campaign : term.state.getRunningCampaigns()) {
            if (proposingCampaignIds.contains(campaign.getId())
                    || campaign.getVerifications().isPending(term.state.getMembership(), nowMs)) {
                continue;
            }
            boolean hasConclusion = campaign.getUnpublishedSize() >= 0;
            StopReason spentBudget = campaign.findSpentBudget(nowMs);
            // A healthy cluster first publishes what the budget has paid for.
            if (spentBudget != StopReason.STOP_REASON_NONE
                    && (!hasConclusion || !findBlockers(campaign).isEmpty())) {
                StopProposal.Builder stop = StopProposal.newBuilder()
                        .setCampaignId(campaign.getId())
                        .setReason(spentBudget)
                        .setMessage(describeDegradation(campaign));
                proposeConclusion(campaign.getId(), Command.newBuilder().setStop(stop));
            } else if (hasConclusion && findUncheckedMembers(campaign).isEmpty()) {
                concluded.add(campaign);
            }
        }
        if (!concluded.isEmpty() && barrier == null && nowMs >= retryAtMs) {
            if (sessions.findBlockers().isEmpty()) {
                startBarrier(concluded, nowMs);
            } else {
                retryAtMs = nowMs + RETRY_DELAY_MS;
            }
        }
    }

    private List<String> findUncheckedMembers(Campaign campaign) {
        return campaign.findUncheckedMembers(campaign.getUnpublishedSize(), term.state.getMembership());
    }

    /** Returns what prevents a verdict now, besides the spent budget, with the remedies; empty if nothing does. */
    private String describeDegradation(Campaign campaign) {
        String causes = Stream.concat(findBlockers(campaign).stream(), stallFinder.apply(campaign).stream())
                .map(blocker -> blocker.getReason() + " (remedy: " + blocker.getRemedy() + ")")
                .collect(Collectors.joining("; "));
        return causes.isEmpty() ? "" : "the verdict was withheld because the cluster was degraded: " + causes;
    }

    private void startBarrier(List<Campaign> campaigns, long nowMs) {
        long index = term.state.getAppliedIndex();
        Barrier started = new Barrier(
                campaigns.stream()
                        .map(campaign -> VerdictProposal.newBuilder()
                                .setCampaignId(campaign.getId())
                                .setCompleteUpTo(campaign.getUnpublishedSize())
                                .setBarrierIndex(index)
                                .setMembershipVersion(term.state.getMembership().getVersion())
                                .build())
                        .toList(),
                sessions.streamMembers()
                        .map(WorkerIdentity::getWorkerId)
                        .collect(Collectors.toCollection(HashSet::new)),
                nowMs + term.options.barrierTimeoutMs());
        barrier = started;
        lastSequence++;
        term.executeAfter(term.log.awaitBarrier(term.number, index), failure -> {
            if (!started.equals(barrier)) {
                return;
            }
            if (failure == null) {
                started.coordinatorsConfirmed = true;
                finishBarrier(started);
            } else {
                failBarrier();
            }
        });
        answerAllPolls.run();
    }

    private void finishBarrier(Barrier current) {
        if (!current.coordinatorsConfirmed || !current.unansweredWorkerIds.isEmpty()) {
            return;
        }
        if (!sessions.findBlockers().isEmpty() || term.getTimeMs() >= current.expiresAtMs) {
            failBarrier();
            return;
        }
        barrier = null;
        hasLastBarrierFailed = false;
        for (VerdictProposal proposal : current.proposals) {
            proposeConclusion(proposal.getCampaignId(), Command.newBuilder().setVerdict(proposal));
        }
    }

    private void failBarrier() {
        barrier = null;
        hasLastBarrierFailed = true;
        retryAtMs = term.getTimeMs() + RETRY_DELAY_MS;
    }

    private void proposeConclusion(long campaignId, Command.Builder command) {
        proposingCampaignIds.add(campaignId);
        term.executeAfter(proposer.proposeNow(command), failure -> {
            proposingCampaignIds.remove(campaignId);
            if (failure == null) {
                reviewCampaigns();
            }
        });
    }
}
