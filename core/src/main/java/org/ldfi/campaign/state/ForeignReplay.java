package org.ldfi.campaign.state;

import java.util.BitSet;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.proto.TaskResultMessage;

/**
 * Applies the entries of another search version to a running campaign. Their solver jobs mean nothing here, so
 * {@code search} only counts their experiments. The history keeps the observations only if the next search can read them.
 */
record ForeignReplay(
        CampaignRecord.Builder record,
        CampaignData data,
        Search search,
        BitSet countedTaskIds,
        FailedAttempts failedAttempts) {
    Disposition inheritResult(TaskReport report, Step step) {
        TaskResultMessage result = report.getResult();
        if (!result.hasRan()) {
            // A plan of the inferred search holds the causes of its findings.
            data.addResult(result, report.getIsCompressed());
            TaskReports.addToTotals(report, record);
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (!TaskReports.isRunOfCampaign(report, getSummary().getSubmissionKey())) {
            record.setHasUnknownResult(true);
            return Disposition.DISPOSITION_DISCARDED;
        }
        search.inheritResult(TaskReports.decodeRun(report), record.getInheritedExperimentCount());
        if (countedTaskIds.get((int) result.getTaskId())) {
            return Disposition.DISPOSITION_DUPLICATE;
        }
        long experimentKey = TaskReports.computeUnansweredKey(report);
        if (SearchVersion.hasCurrentEvidence(step.searchVersion())) {
            data.addResult(result, report.getIsCompressed(), experimentKey);
        } else {
            TaskResultMessage.Builder stored = result.toBuilder();
            stored.getRanBuilder().clearObservation();
            data.addResult(stored.build(), false, experimentKey);
        }
        countedTaskIds.set((int) result.getTaskId());
        failedAttempts.removeTask(result.getTaskId());
        record.setLastResultIndex(step.index());
        TaskReports.addToTotals(report, record);
        return Disposition.DISPOSITION_COUNTED;
    }

    void inheritFailure(TaskReport report) {
        FailureKind kind = report.getFailure().getKind();
        if (kind == FailureKind.FAILURE_KIND_TARGET) {
            failedAttempts.addFailure(report.getTaskId(), report.getFailure());
        } else if (kind == FailureKind.FAILURE_KIND_INTERNAL || kind == FailureKind.FAILURE_KIND_LIMIT_EXCEEDED) {
            record.setMayHaveEnded(true);
        }
    }

    /** Returns whether {@code proposal} ended the campaign, with a verdict that its experiments bear out. */
    boolean inheritVerdict(VerdictProposal proposal) {
        int size = proposal.getCompleteUpTo();
        boolean isFinal = size == getSummary().getMaxFaults();
        record.setMayHaveEnded(isFinal);
        if (isFinal && (record.getLastResultIndex() > proposal.getBarrierIndex() || !allowsVerdict(size))) {
            return false;
        }
        getSummary().setCompleteUpTo(size);
        return isFinal;
    }

    /**
     * Returns whether a logged stop ends the campaign. If that would drop a finding, the campaign is searched again,
     * unless the user cancelled it before any other end.
     */
    boolean inheritStop(StopReason reason) {
        boolean isCancelled = reason == StopReason.STOP_REASON_CANCELLED && !record.getMayHaveEnded();
        record.setMayHaveEnded(true);
        return isCancelled || canRestoreFindings();
    }

    /** Adds what earlier search versions have left to the {@code status} of a campaign with {@code search}. */
    static void fillStatus(CampaignStatus.Builder status, CampaignRecord.Builder record, Search search) {
        // Otherwise archiveResult adds them, to the reconstructed findings.
        if (record.getSearchVersion() == SearchVersion.CURRENT) {
            InheritedFindings.fillStatus(status, record, search.getCompleteSize());
        }
        if (record.getDiscardedExperimentCount() > 0) {
            status.addNotices(
                    "another version of ldfi ran " + record.getDiscardedExperimentCount()
                            + " experiments; they are no longer counted, because it may inject a fault into real services differently");
        }
    }

    /** Keeps the findings of a campaign whose search is about to start again. */
    void inheritFindings() {
        InheritedFindings.addFindings(record, deriveResult().getFindings());
        if (hasUnknownResult()) {
            record.setMayLackInheritedFindings(true);
        }
    }

    /** Adds the findings to the status and the export of a campaign that is ending. */
    void archiveResult() {
        // The failed attempts are deleted at the end, but the log may hold a resume and a verdict.
        record.setHasUnknownResult(hasUnknownResult());
        CampaignSummary.Builder summary = getSummary();
        if (summary.getStopReason() == StopReason.STOP_REASON_NONDETERMINISTIC
                || !allowsVerdict(summary.getCompleteUpTo())) {
            summary.clearCompleteUpTo();
        }
        ReconstructedResult result = deriveResult();
        result.fillStatus(
                record.getStatusBuilder(), record.getSearchLoss() != CampaignRecord.SearchLoss.SEARCH_LOSS_NONE);
        InheritedFindings.fillStatus(
                record.getStatusBuilder(), record, summary.hasCompleteUpTo() ? summary.getCompleteUpTo() : -1);
        if (!canRestoreFindings()) {
            record.getStatusBuilder()
                    .addNotices("findings may be missing, or have other ids, until the campaign is resumed");
        }
        data.archiveWithoutLineage(search, result.getFailingSets(), result.listDeltas(), record.getProgressList());
    }

    /** Before format 7 a failed attempt does not name its experiment, and the plans of the inferred search may have had another meaning. */
    private boolean canRestoreFindings() {
        boolean mayBeInferred = !record.getHasTracedCauses()
                && search.streamExperiments(0).anyMatch(run -> run.experiment().isProbe())
                && !data.hasStructuredEvidence();
        return !hasUnknownResult() && !(mayBeInferred && deriveResult().hasFindings());
    }

    private boolean hasUnknownResult() {
        return record.getHasUnknownResult() || failedAttempts.hasRepeatedTargetFailure();
    }

    private boolean allowsVerdict(int size) {
        return canRestoreFindings()
                && search.getExperimentCount() > 0
                && deriveResult().allowsVerdict(size);
    }

    private ReconstructedResult deriveResult() {
        return new ReconstructedResult(search, data, record, failedAttempts.countRepeatedTargetFailures());
    }

    private CampaignSummary.Builder getSummary() {
        return record.getStatusBuilder().getSummaryBuilder();
    }
}
