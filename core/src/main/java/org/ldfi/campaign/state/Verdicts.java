package org.ldfi.campaign.state;

import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CoverageMessage;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.model.Judgement;
import org.ldfi.solver.DeterminismCheck;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.proto.TaskResultMessage;

/** The rules for a campaign's verdict: which one an end gives, how it is retracted, and which ends are final. */
final class Verdicts {
    private Verdicts() {}

    /** Sets the verdict of a campaign that ends for {@code reason}. The summary holds its final finding count. */
    static void setVerdict(CampaignSummary.Builder summary, StopReason reason, String message) {
        Verdict answer = summary.getConfirmedFindingCount() > 0 ? Verdict.VERDICT_BUGS_FOUND : Verdict.VERDICT_NO_BUG;
        summary.setVerdict(reason == StopReason.STOP_REASON_COMPLETE ? answer : Verdict.VERDICT_INCOMPLETE)
                .setStopReason(reason)
                .setStopMessage(message);
    }

    /** Withdraws the complete sizes of a {@code status} with an open gap, and returns the stop reason that replaces {@code reason}. */
    static StopReason applyGaps(CampaignStatus.Builder status, StopReason reason) {
        if (status.getCoverage().getOpenGapsCount() == 0 || status.getSummary().getCompleteUpTo() == 0) {
            return reason;
        }
        status.getSummaryBuilder().setCompleteUpTo(0);
        return reason == StopReason.STOP_REASON_COMPLETE ? StopReason.STOP_REASON_UNTESTED : reason;
    }

    /** Retracts the verdict of an ended campaign and returns true if {@code copy} disagrees with the counted result. */
    static boolean retractOnConflict(CampaignRecord.Builder record, TaskResultMessage counted, TaskReport copy) {
        Judgement first = SolverCodec.decodeJudgement(counted.getRan().getJudgement());
        Judgement second = SolverCodec.decodeJudgement(copy.getResult().getRan().getJudgement());
        // A probe has no outcome, and a worker with a later plan cannot run it.
        if (first.agreesWith(second) || TaskReports.decodeRun(copy).experiment().isProbe()) {
            return false;
        }
        retractVerdict(
                record,
                DeterminismCheck.describeConflict(TaskReports.decodeRun(copy).experiment(), first, second));
        return true;
    }

    /** Returns whether an ended campaign has changed, by a {@code restartReason} that is not empty or by a new gap in {@code coverage}. */
    static boolean applyLateDiscoveries(CampaignRecord.Builder record, String restartReason, CoverageMessage coverage) {
        if (!restartReason.isEmpty()) {
            retractCoverage(record, restartReason);
            return true;
        }
        if (record.getStatusBuilder().getCoverage().getOpenGapsList().containsAll(coverage.getOpenGapsList())) {
            return false;
        }
        CoverageMessage.Builder stated = record.getStatusBuilder().getCoverageBuilder();
        stated.addAllOpenGaps(coverage.getOpenGapsList().stream()
                .filter(gap -> !stated.getOpenGapsList().contains(gap))
                .toList());
        CampaignSummary.Builder summary = record.getStatusBuilder().getSummaryBuilder();
        StopReason reason = applyGaps(record.getStatusBuilder(), summary.getStopReason());
        if (reason != summary.getStopReason()) {
            setVerdict(summary.setRetractedVerdict(summary.getVerdict()), reason, "");
        }
        return true;
    }

    /** Withdraws what an ended campaign claims to have covered. One that can be resumed stays so, and then searches again. */
    private static void retractCoverage(CampaignRecord.Builder record, String reason) {
        CampaignSummary.Builder summary =
                record.getStatusBuilder().getSummaryBuilder().clearCompleteUpTo();
        if (hasSearchEnded(summary.getStopReason())) {
            retractVerdict(record, reason);
        }
    }

    private static void retractVerdict(CampaignRecord.Builder record, String conflict) {
        CampaignSummary.Builder summary = record.getStatusBuilder().getSummaryBuilder();
        if (summary.getStopReason() == StopReason.STOP_REASON_NONDETERMINISTIC) {
            return;
        }
        if (summary.getVerdict() != Verdict.VERDICT_INCOMPLETE) {
            summary.setRetractedVerdict(summary.getVerdict());
        }
        setVerdict(summary.clearCompleteUpTo(), StopReason.STOP_REASON_NONDETERMINISTIC, conflict);
        record.getStatusBuilder().addNotices(conflict);
    }

    /** Returns whether the logged facts of the running {@code campaign} allow a stop for {@code reason}. */
    static boolean allowsStop(Campaign campaign, StopReason reason, Step step) {
        return switch (reason) {
            case STOP_REASON_CANCELLED, STOP_REASON_INTERNAL_ERROR, STOP_REASON_LIMIT_EXCEEDED -> true;
            case STOP_REASON_MAX_EXPERIMENTS, STOP_REASON_MAX_DURATION, STOP_REASON_FLAKY, STOP_REASON_UNTESTED ->
                step.hasCurrentSearch() ? reason == campaign.findSpentBudget(step.timeMs()) : !step.hasEndRecords();
            default -> false;
        };
    }

    /** Returns whether the search ran to its end, and was not stopped. */
    static boolean hasSearchEnded(StopReason reason) {
        return reason == StopReason.STOP_REASON_COMPLETE
                || reason == StopReason.STOP_REASON_FLAKY
                || reason == StopReason.STOP_REASON_UNTESTED;
    }

    /** Returns whether no resume continues a campaign that has ended for {@code reason}. */
    static boolean isFinal(StopReason reason) {
        return hasSearchEnded(reason) || reason == StopReason.STOP_REASON_NONDETERMINISTIC;
    }

    /** Returns whether the campaign has no final answer, and can make progress under the budgets of {@code definition}. */
    static boolean canResume(CampaignRecord.Builder record, CampaignDefinition definition) {
        CampaignSummary.Builder summary = record.getStatusBuilder().getSummaryBuilder();
        return switch (summary.getStopReason()) {
            case STOP_REASON_MAX_EXPERIMENTS ->
                CampaignData.toLimit(definition.getMaxExperiments()) > record.getMaxExperiments();
            case STOP_REASON_MAX_DURATION ->
                CampaignData.toLimit(definition.getMaxDurationMs()) > summary.getElapsedMs();
            default -> !isFinal(summary.getStopReason());
        };
    }
}
