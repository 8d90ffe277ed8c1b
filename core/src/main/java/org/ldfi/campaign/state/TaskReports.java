package org.ldfi.campaign.state;

import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.OutcomeCode;
import org.ldfi.solver.proto.TaskMessage;
import org.ldfi.solver.proto.TaskResultMessage;

/** What a report with a result means to every search version. */
final class TaskReports {
    private TaskReports() {}

    static boolean hasOtherTargetVersion(TaskReport report, String pinnedVersion) {
        JudgementMessage judgement = report.getResult().getRan().getJudgement();
        return judgement.hasTargetVersion()
                && !pinnedVersion.isEmpty()
                && !pinnedVersion.equals(judgement.getTargetVersion());
    }

    /** Another search version may have numbered the campaigns differently, because it saw some of them end. */
    static boolean isRunOfCampaign(TaskReport report, String submissionKey) {
        return report.getResult().hasRan() && report.getSubmissionKeyHash() == submissionKey.hashCode();
    }

    /** Returns whether {@code report} is a result that every search version accepts, whatever the other workers did. */
    static boolean hasNoFailedControl(TaskReport report) {
        return !report.hasControl() || TargetChecks.isPass(report.getControl());
    }

    /** Returns the target's own report of nondeterminism in a control run, which no search sees; or null. */
    static @Nullable String findControlNondeterminism(TaskReport report) {
        JudgementMessage control = report.hasControl() || report.getTaskId() != TargetChecks.CONTROL_TASK_ID
                ? report.getControl()
                : report.getResult().getRan().getJudgement();
        return control.hasNondeterminism() ? control.getNondeterminism() : null;
    }

    static TaskMessage.Run parseRun(TaskReport report) {
        return SolverCodec.parseMessage(TaskMessage.Run.parser(), report.getRun());
    }

    /** Returns the result of an experiment whose target has repeatedly given no answer, as in {@code lastFailure}. */
    static TaskReport toMissingEvidence(TaskReport lastFailure) {
        TaskResult result = SearchWorker.reduceTargetFailure(
                lastFailure.getTaskId(), lastFailure.getFailure().getMessage(), lastFailure.getElapsedUs() / 1000);
        return lastFailure.toBuilder()
                .setResult(SolverCodec.encodeResult(result))
                .build();
    }

    static boolean isUnanswered(TaskResultMessage result) {
        JudgementMessage judgement = result.getRan().getJudgement();
        return judgement.getOutcome() == OutcomeCode.OUTCOME_MISSING_EVIDENCE
                && ExitCauses.isUnanswered(SolverCodec.decodeJudgement(judgement));
    }

    /** Returns the key of the experiment of a result without an answer, since no digest tells those apart; or else 0. */
    static long computeUnansweredKey(TaskReport report) {
        return isUnanswered(report.getResult()) && !report.getRun().isEmpty()
                ? FailureWitnesses.computeKey(
                        SolverCodec.decodeExperiment(parseRun(report).getExperiment()))
                : 0;
    }

    /** A report does not hold its round. A new search repeats inherited experiments in its first. */
    static CountedExperiment decodeRun(TaskReport report) {
        TaskMessage.Run run = parseRun(report);
        return SolverCodec.decodeCountedExperiment(CountedExperimentMessage.newBuilder()
                .setExperiment(run.getExperiment())
                .setPurpose(run.getPurpose())
                .setJudgement(report.getResult().getRan().getJudgement())
                .setRound(1)
                .build());
    }

    static void fillTotals(CampaignRecord.Builder record, CampaignSummary.Builder summary) {
        summary.setExperimentTimeMs(record.getExperimentTimeUs() / 1000)
                .setSolverTimeMs(record.getSolverTimeUs() / 1000);
    }

    /** Adds a counted result to the totals of {@code record}, and pins the first target version. */
    static void addToTotals(TaskReport report, CampaignRecord.Builder record) {
        CampaignSummary.Builder summary = record.getStatusBuilder().getSummaryBuilder();
        if (report.getResult().hasRan()) {
            record.setExperimentTimeUs(record.getExperimentTimeUs() + report.getElapsedUs());
            if (summary.getTargetVersion().isEmpty()) {
                summary.setTargetVersion(
                        report.getResult().getRan().getJudgement().getTargetVersion());
            }
        } else {
            record.setSolverTimeUs(record.getSolverTimeUs() + report.getElapsedUs());
            summary.setSolverJobCount(summary.getSolverJobCount() + 1);
        }
    }
}
