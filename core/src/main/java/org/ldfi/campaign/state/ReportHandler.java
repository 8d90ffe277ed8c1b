package org.ldfi.campaign.state;

import java.util.BitSet;
import java.util.Objects;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.model.Experiment;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.OutcomeCode;
import org.ldfi.solver.proto.TaskResultMessage;

/** Applies the workers' reports to one {@link Campaign}. */
final class ReportHandler {
    private final Campaign campaign;
    private final CampaignRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final CampaignData data;
    private final BitSet countedTaskIds;
    private final FailedAttempts failedAttempts;
    private final TargetChecks targetChecks;
    private final FailureWitnesses witnesses;

    ReportHandler(Campaign campaign, CampaignRecord.Builder record, BitSet countedTaskIds) {
        this.campaign = campaign;
        this.record = record;
        this.summary = record.getStatusBuilder().getSummaryBuilder();
        this.data = campaign.getData();
        this.countedTaskIds = countedTaskIds;
        this.failedAttempts = campaign.getFailedAttempts();
        this.targetChecks = campaign.getTargetChecks();
        this.witnesses = campaign.getWitnesses();
    }

    Disposition applyReport(TaskReport report, WorkerIdentity worker, Membership membership, Step step) {
        String workerId = worker.getWorkerId();
        // The releases without end records counted a retired worker's results until the campaign ended.
        if (membership.getState(workerId) == WorkerState.WORKER_STATE_RETIRED
                && (!campaign.isRunning() || step.hasEndRecords())) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (campaign.needsTargetChecks()) {
            String mixedBuilds = targetChecks.findMixedBuilds(report, workerId);
            if (mixedBuilds != null) {
                endWithMixedVersions(mixedBuilds, step);
                return Disposition.DISPOSITION_WRONG_VERSION;
            }
            Disposition refusal = targetChecks.checkReport(report, worker, membership);
            if (refusal == Disposition.DISPOSITION_WRONG_VERSION && !targetChecks.isVersionChosen()) {
                endWithMixedVersions(targetChecks.describeMixedVersions(workerId), step);
            }
            String nondeterminism = TaskReports.findControlNondeterminism(report);
            if (nondeterminism != null && refusal != Disposition.DISPOSITION_WRONG_VERSION && step.hasCurrentSearch()) {
                summary.clearCompleteUpTo();
                campaign.endCampaign(
                        StopReason.STOP_REASON_NONDETERMINISTIC,
                        "the target is not deterministic on worker " + workerId + ": " + nondeterminism,
                        step);
                return Disposition.DISPOSITION_CONTROL_FAILED;
            }
            if (refusal != null) {
                return refusal;
            }
            if ((step.hasCurrentSearch() || step.isSearchLost())
                    && isFirstFailureOfTask(report)
                    && !witnesses.acceptFailure(
                            TaskReports.decodeRun(report).experiment(), worker, membership, step.timeMs())) {
                return Disposition.DISPOSITION_DISCARDED;
            }
        } else if (!TaskReports.hasNoFailedControl(report)) {
            return Disposition.DISPOSITION_CONTROL_FAILED;
        } else if (!campaign.isRunning() && targetChecks.hasOtherBuild(report, workerId)) {
            return Disposition.DISPOSITION_WRONG_VERSION;
        }
        if (report.hasFailure()) {
            applyFailure(report, worker, membership, step);
            return Disposition.DISPOSITION_FAILED_ATTEMPT;
        }
        return report.getResult().getKindCase() == TaskResultMessage.KindCase.KIND_NOT_SET
                ? Disposition.DISPOSITION_DISCARDED
                : applyResult(report, step);
    }

    /** Release 0.1.0 continued such a campaign, so the later results of another search version must stay counted. */
    private void endWithMixedVersions(String message, Step step) {
        if (step.hasCurrentSearch()) {
            campaign.endCampaign(StopReason.STOP_REASON_MIXED_VERSIONS, message, step);
        } else {
            record.setMayHaveEnded(true);
        }
    }

    /** The result of a task that the search has withdrawn is counted too, so it needs a witness as well. */
    private boolean isFirstFailureOfTask(TaskReport report) {
        return report.getResult().hasRan()
                && report.getResult().getRan().getJudgement().getOutcome() != OutcomeCode.OUTCOME_PASS
                && report.getTaskId() >= 0
                && report.getTaskId() < Integer.MAX_VALUE
                && !countedTaskIds.get((int) report.getTaskId());
    }

    private Disposition applyResult(TaskReport report, Step step) {
        TaskResultMessage result = report.getResult();
        if (result.getTaskId() < 0 || result.getTaskId() >= Integer.MAX_VALUE) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (TaskReports.hasOtherTargetVersion(report, summary.getTargetVersion())) {
            return Disposition.DISPOSITION_WRONG_VERSION;
        }
        if (!campaign.isRunning()) {
            return checkLateResult(report, step);
        }
        Search search = campaign.getSearch();
        if (!step.hasCurrentSearch()) {
            return inheritResult(report, step);
        }
        if (result.hasRan()) {
            campaign.getUnexportedReports().add(report);
        }
        Search.Effect effect = search.applyResult(ResultPayloads.decodeResult(result, report.getIsCompressed()));
        boolean isFirst = !countedTaskIds.get((int) result.getTaskId());
        if (effect == Search.Effect.IGNORED) {
            return isFirst ? Disposition.DISPOSITION_DISCARDED : classifyCopy(report);
        }
        data.addResult(result, report.getIsCompressed(), TaskReports.computeUnansweredKey(report));
        countedTaskIds.set((int) result.getTaskId());
        RetriedPasses.countResult(record, result, failedAttempts.getFailures(result.getTaskId()));
        failedAttempts.removeTask(result.getTaskId());
        countResult(report, step);
        if (search.getStatus() == Search.Status.NONDETERMINISTIC) {
            campaign.endCampaign(
                    StopReason.STOP_REASON_NONDETERMINISTIC, Objects.toString(search.getNondeterminism()), step);
        } else if (ProgressSampler.isDue(record, campaign.getElapsedMs(step.timeMs()))) {
            ProgressSampler.addSample(record, search, campaign.getElapsedMs(step.timeMs()));
        }
        return isFirst ? Disposition.DISPOSITION_COUNTED : Disposition.DISPOSITION_CONFLICT;
    }

    private void applyFailure(TaskReport report, WorkerIdentity worker, Membership membership, Step step) {
        AttemptFailure failure = report.getFailure();
        long taskId = report.getTaskId();
        if (campaign.isRunning() && !step.hasCurrentSearch()) {
            if (!step.hasFullReports() || report.getRun().isEmpty()) {
                campaign.getForeignReplay().inheritFailure(report);
            } else if (taskId >= 0 && taskId < Integer.MAX_VALUE && !countedTaskIds.get((int) taskId)) {
                Experiment experiment = SolverCodec.decodeExperiment(
                        TaskReports.parseRun(report).getExperiment());
                applyTargetFailure(report, experiment, worker, membership, step);
            }
            return;
        }
        Task task = !campaign.isRunning() ? null : campaign.getSearch().findOpenTask(taskId);
        if (task != null && failure.getKind() == FailureKind.FAILURE_KIND_LIMIT_EXCEEDED) {
            campaign.endCampaign(StopReason.STOP_REASON_LIMIT_EXCEEDED, failure.getMessage(), step);
        } else if (task instanceof Task.Run run && failure.getKind() == FailureKind.FAILURE_KIND_TARGET) {
            applyTargetFailure(report, run.experiment(), worker, membership, step);
        } else if (task != null && failedAttempts.addAndCheckExhausted(taskId, failure, membership.getMemberCount())) {
            campaign.endCampaign(StopReason.STOP_REASON_INTERNAL_ERROR, failedAttempts.describeFailures(task), step);
        }
    }

    /** A target that gives no answer may be one machine's broken copy, so only attempts that confirm the first one count. */
    private void applyTargetFailure(
            TaskReport report, Experiment experiment, WorkerIdentity worker, Membership membership, Step step) {
        WorkerIdentity witness = campaign.needsTargetChecks()
                ? campaign.findWitness(report.getTaskId(), FailureWitnesses.computeKey(experiment))
                : null;
        if (witness != null && !witnesses.mayConfirm(worker, witness, membership, step.timeMs())) {
            return;
        }
        int memberCount = witness == null
                ? membership.getMemberCount()
                : witnesses.countConfirmingMembers(witness, membership, step.timeMs());
        if (failedAttempts.addAndCheckExhausted(report.getTaskId(), report.getFailure(), memberCount)) {
            if (witness != null) {
                witnesses.recordConfirmation(FailureWitnesses.computeKey(experiment), worker, witness);
            }
            applyResult(TaskReports.toMissingEvidence(report), step);
        }
    }

    private Disposition inheritResult(TaskReport report, Step step) {
        Disposition disposition = campaign.getForeignReplay().inheritResult(report, step);
        String nondeterminism = campaign.getSearch().getNondeterminism();
        if (nondeterminism != null) {
            campaign.endCampaign(StopReason.STOP_REASON_NONDETERMINISTIC, nondeterminism, step);
        }
        return disposition;
    }

    private void countResult(TaskReport report, Step step) {
        record.setLastResultIndex(step.index());
        TaskReports.addToTotals(report, record);
        if (report.getResult().hasRan()) {
            record.setLastExperimentStartMs(
                    Math.max(record.getLastExperimentStartMs(), step.timeMs() - report.getElapsedUs() / 1000));
        }
        campaign.trackCompleteSize(step);
    }

    /** A worker with a later plan cannot run a probe. Its answer is no conflict, and no copy of the saved result either. */
    private Disposition classifyCopy(TaskReport report) {
        if (report.getResult().hasRan()
                && TaskReports.parseRun(report).getExperiment().getProbeId() != 0
                && report.getResult().getRan().getJudgement().getOutcome()
                        != data.findResult(report.getResult().getTaskId())
                                .getRan()
                                .getJudgement()
                                .getOutcome()) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        summary.setDuplicateResultCount(summary.getDuplicateResultCount() + 1);
        return Disposition.DISPOSITION_DUPLICATE;
    }

    /** An ended campaign counts nothing more, but a copy that disagrees still retracts its verdict. */
    private Disposition checkLateResult(TaskReport report, Step step) {
        TaskResultMessage result = report.getResult();
        if (step.searchVersion() != campaign.getHistoryVersion() || !countedTaskIds.get((int) result.getTaskId())) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (!result.hasRan() || !Verdicts.retractOnConflict(record, data.findResult(result.getTaskId()), report)) {
            return classifyCopy(report);
        }
        record.setEndCount(record.getEndCount() + 1);
        campaign.getEndRecords().requireRecord(step);
        return Disposition.DISPOSITION_CONFLICT;
    }
}
