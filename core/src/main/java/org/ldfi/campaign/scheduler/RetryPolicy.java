package org.ldfi.campaign.scheduler;

import java.util.List;
import java.util.Optional;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.ReportRequest;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.FailedAttempts;
import org.ldfi.campaign.state.Membership;
import org.ldfi.campaign.state.TargetChecks;

/** Decides where a failed task runs next, which workers back off, and when no worker can make progress. */
final class RetryPolicy {
    private static final int STALL_FAILURE_COUNT = 3;
    /** Without a chosen version, a worker that is not awaited may hide a second build. So only a hang may pass this timeout, and no stall. */
    private static final long MIN_VERSION_CHECK_TIMEOUT_MS = 300_000;

    private final Term term;
    private final Proposer proposer;
    private final SessionTable sessions;

    RetryPolicy(Term term, Proposer proposer, SessionTable sessions) {
        this.term = term;
        this.proposer = proposer;
        this.sessions = sessions;
    }

    /** A task that has failed on a worker goes to another one, while there is another that could run it. */
    boolean isEligible(Session session, TaskEntry entry) {
        if ((entry.holderCount > 0 && session.holdsLease(entry)) || !mayConfirm(session, entry)) {
            return false;
        }
        List<AttemptFailure> failures = entry.queue.campaign.getFailedAttempts().getFailures(entry.task.id());
        if (failures.isEmpty()) {
            return true;
        }
        if (existsLargerHeap(entry)) {
            return hasLargerHeap(session, entry);
        }
        return !hasFailed(session, failures)
                || sessions.streamLiveSessions()
                        .allMatch(other -> hasFailed(other, failures)
                                || other.findTargetFailures(entry.queue) != null
                                || !mayConfirm(other, entry));
    }

    /** Learns from a committed report whether the worker can run the target, and whether any can run the task. */
    void trackReport(Session session, CampaignQueue queue, TaskReport report, Disposition disposition) {
        FailureKind kind = report.getFailure().getKind();
        if (disposition == Disposition.DISPOSITION_WRONG_VERSION
                || disposition == Disposition.DISPOSITION_CONTROL_FAILED) {
            String problem = queue.campaign.getTargetChecks().getProblem(session.getWorkerId());
            session.recordTargetFailure(queue, problem, term.getTimeMs());
        } else if (TargetChecks.isFailureOfWorkersTarget(report)) {
            session.recordTargetFailure(queue, report.getFailure().getMessage(), term.getTimeMs());
        } else if (report.getResult().hasRan() || report.hasControl()) {
            session.clearTargetFailures(queue);
        } else if (kind == FailureKind.FAILURE_KIND_MEMORY) {
            Optional.ofNullable(queue.findEntry(report.getTaskId())).ifPresent(this::stopIfNoHeapSuffices);
        }
    }

    /** Returns the cause if every live worker has repeatedly failed to run the campaign's target. */
    Optional<Blocker> findStall(CampaignQueue queue) {
        String message = null;
        for (Session session : sessions.streamLiveSessions().toList()) {
            Session.TargetFailures failures = session.findTargetFailures(queue);
            if (failures == null || failures.failureCount() < STALL_FAILURE_COUNT) {
                return Optional.empty();
            }
            message = failures.message();
        }
        return Optional.ofNullable(message)
                .map(reason -> Blocker.newBuilder()
                        .setReason(reason)
                        .setRemedy("no worker can run the target; correct that, or cancel the campaign")
                        .build());
    }

    /**
     * Keeps a worker that hangs from withholding the verdict: once most members are checked, it logs that the worker's
     * target is unknown, which the result then says.
     */
    void expireChecks(CampaignQueue queue) {
        Membership membership = term.state.getMembership();
        List<String> uncheckedIds =
                queue.campaign.findUncheckedMembers(queue.campaign.getUnpublishedSize(), membership);
        if (uncheckedIds.isEmpty() || 2 * uncheckedIds.size() >= membership.getMemberCount()) {
            return;
        }
        long minTimeoutMs = queue.campaign.getTargetChecks().isVersionChosen() ? 0 : MIN_VERSION_CHECK_TIMEOUT_MS;
        sessions.streamLiveSessions()
                .filter(session -> uncheckedIds.contains(session.getWorkerId())
                        && session.pendingRequestCount == 0
                        && session.isCheckOverdue(queue, term.getTimeMs(), minTimeoutMs))
                .forEach(session -> {
                    ReportRequest.Builder request = ReportRequest.newBuilder().setWorker(session.identity);
                    request.addReportsBuilder()
                            .setCampaignId(queue.campaign.getId())
                            .setTaskId(TargetChecks.CONTROL_TASK_ID)
                            .getFailureBuilder()
                            .setKind(FailureKind.FAILURE_KIND_INFRASTRUCTURE)
                            .setIsOverdue(true)
                            .setMessage("it finished no experiment in time, so the version of its target is unknown");
                    session.pendingRequestCount++;
                    term.executeAfter(
                            proposer.proposeCommand(Command.newBuilder().setReports(request)),
                            failure -> session.pendingRequestCount--);
                });
    }

    /** The log refuses a failure that its own witness repeats, so such a lease would be wasted. */
    private boolean mayConfirm(Session session, TaskEntry entry) {
        WorkerIdentity witness = entry.findWitness();
        return witness == null
                || entry.queue
                        .campaign
                        .getWitnesses()
                        .mayConfirm(session.identity, witness, term.state.getMembership(), term.getTimeMs());
    }

    private void stopIfNoHeapSuffices(TaskEntry entry) {
        FailedAttempts attempts = entry.queue.campaign.getFailedAttempts();
        int memberCount = term.state.getMembership().getMemberCount();
        if (attempts.isExhausted(entry.task.id(), FailureKind.FAILURE_KIND_MEMORY, memberCount)
                && !existsLargerHeap(entry)) {
            StopProposal.Builder stop = StopProposal.newBuilder()
                    .setCampaignId(entry.queue.campaign.getId())
                    .setReason(StopReason.STOP_REASON_INTERNAL_ERROR)
                    .setMessage(attempts.describeFailures(entry.task) + "; no live worker has a heap of more than "
                            + attempts.getExhaustedHeapMib(entry.task.id())
                            + " MiB; give one more memory, and resume the campaign");
            term.executeAfter(proposer.proposeCommand(Command.newBuilder().setStop(stop)), failure -> {});
        }
    }

    private boolean existsLargerHeap(TaskEntry entry) {
        return sessions.streamLiveSessions()
                .anyMatch(session -> hasLargerHeap(session, entry) && session.findTargetFailures(entry.queue) == null);
    }

    /** Returns whether the task has exhausted a heap, and the worker's is larger. */
    private static boolean hasLargerHeap(Session session, TaskEntry entry) {
        long exhaustedMib = entry.queue.campaign.getFailedAttempts().getExhaustedHeapMib(entry.task.id());
        return exhaustedMib > 0 && session.poll.getMaxHeapMib() > exhaustedMib;
    }

    private static boolean hasFailed(Session session, List<AttemptFailure> failures) {
        return failures.stream()
                .anyMatch(failure -> FailedAttempts.isCounted(failure)
                        && failure.getWorker().getWorkerId().equals(session.getWorkerId()));
    }
}
