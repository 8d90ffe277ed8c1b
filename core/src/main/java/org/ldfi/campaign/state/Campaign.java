package org.ldfi.campaign.state;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.ldfi.campaign.proto.AttemptFailure;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.transfer.CampaignBlobs;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.proto.OutcomeCode;
import org.ldfi.solver.proto.TaskResultMessage;

/**
 * The logged facts of one campaign. While it runs, it has a {@link Search}; when it ends, the search's results move to
 * the archive and only the status stays on the heap.
 *
 * <p>Only the {@link SearchVersion} that wrote a history can replay it. An ended campaign needs no replay. One that runs
 * keeps its counted experiments, and starts its search again with the first entry of the current version.
 */
public final class Campaign {
    private final CampaignRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final CampaignData data;
    private final BitSet countedTaskIds;
    private final FailedAttempts failedAttempts = new FailedAttempts();
    private final TargetChecks targetChecks;
    private final FailureWitnesses witnesses;
    private @Nullable Running running;
    /** The replay of an ended campaign that is about to be resumed. It is a cache, which no snapshot holds. */
    private @Nullable HistoryReplay replay;

    private record Running(CampaignDefinition definition, Search search, CampaignBlobs blobs) {}

    Campaign(CampaignRecord initialRecord, CampaignData data) {
        this.record = initialRecord.toBuilder()
                .clearCountedTaskIds()
                .clearFailedAttempts()
                .clearTargetChecks()
                .clearFailureWitnesses()
                .clearChunkCounts();
        this.summary = record.getStatusBuilder().getSummaryBuilder();
        this.data = data;
        this.targetChecks = new TargetChecks(initialRecord.getTargetChecks(), summary);
        this.witnesses = new FailureWitnesses(initialRecord.getFailureWitnessesList(), targetChecks);
        this.countedTaskIds = SolverCodec.decodeBitSet(initialRecord.getCountedTaskIds());
        initialRecord
                .getFailedAttemptsList()
                .forEach(report -> failedAttempts.addFailure(report.getTaskId(), report.getFailure()));
        if (summary.getStopReason() == StopReason.STOP_REASON_NONE) {
            loadSearch();
        }
    }

    public long getId() {
        return summary.getCampaignId();
    }

    public boolean isRunning() {
        return running != null;
    }

    /** Returns the search of a running campaign. Callers may set its task listener, and otherwise only read it. */
    public Search getSearch() {
        return Objects.requireNonNull(running).search();
    }

    /** Returns the blobs of a running campaign. */
    public CampaignBlobs getBlobs() {
        return Objects.requireNonNull(running).blobs();
    }

    public CampaignDefinition getDefinition() {
        return running != null ? running.definition() : data.readDefinition();
    }

    public TargetChecks getTargetChecks() {
        return targetChecks;
    }

    /** Returns whether the campaign runs, on a target that may differ between the workers' machines. */
    public boolean needsTargetChecks() {
        return running != null && !running.definition().getTarget().getIsSelfContained();
    }

    /** Returns the members whose target must be checked before a verdict that is complete up to {@code size}. */
    public List<String> findUncheckedMembers(int size, Membership membership) {
        return needsTargetChecks() && size == summary.getMaxFaults()
                ? targetChecks.findUncheckedMembers(membership)
                : List.of();
    }

    public FailureWitnesses getWitnesses() {
        return witnesses;
    }

    /** Returns the time for which the counted tasks have held their workers. */
    public long getWorkerTimeUs() {
        return record.getExperimentTimeUs() + record.getSolverTimeUs();
    }

    /** Returns the size of the definition, the history and the export. */
    public long getStoredBytes() {
        return data.getLists().stream().mapToLong(ItemList::getByteCount).sum();
    }

    public FailedAttempts getFailedAttempts() {
        return failedAttempts;
    }

    /** Returns the size up to which a running campaign's search is complete, if no verdict says so yet; or else -1. */
    public int getUnpublishedSize() {
        return CompleteSizes.getUnpublishedSize(record);
    }

    /** Returns the spent budget, flaky sets or untested handlers that keep a running campaign from going on, if any. */
    public StopReason findSpentBudget(long timeMs) {
        boolean isOverTime = getElapsedMs(timeMs) >= CampaignData.toLimit(record.getMaxDurationMs());
        return switch (getSearch().getStatus()) {
            case BUDGET_EXHAUSTED -> StopReason.STOP_REASON_MAX_EXPERIMENTS;
            case FLAKY -> StopReason.STOP_REASON_FLAKY;

            default -> isOverTime ? StopReason.STOP_REASON_MAX_DURATION : StopReason.STOP_REASON_NONE;
        };
    }

    /** Returns the logged part of the status at the cluster time {@code timeMs}. */
    public CampaignStatus.Builder getStatus(long timeMs) {
        CampaignStatus.Builder status = record.getStatus().toBuilder();
        if (running != null) {
            fillStatus(status, running.search(), timeMs);
        }
        return status;
    }

    public ExportReply readPage(ExportSection section, long offset) {
        return SearchViews.readPage(data, running == null ? null : running.search(), record, section, offset);
    }

    /** Prepares a running campaign for the commands of the search version of {@code step}. */
    void followSearchVersion(Step step) {
        if (step.hasCurrentSearch() == hasCurrentSearch()) {
            return;
        }
        discardSearch();
        if (step.hasCurrentSearch()) {
            // The new search gets the whole duration, as it has to confirm every finding again.
            record.setSearchVersion(step.searchVersion())
                    .setOriginMs(step.timeMs())
                    .clearProgress();
        }
        running = replayHistory();
    }

    /** Tells a running search its share of the workers, so that it speculates only on workers that would be idle. */
    void updateWorkerShare(int runningCampaignCount) {
        int share = Math.max(1, getSearch().getOptions().workerCount() / runningCampaignCount);
        if (hasCurrentSearch() && share != record.getWorkerShare()) {
            record.setWorkerShare(share);
            data.addWorkerShare(share);
            getSearch().setWorkerShare(share);
        }
    }

    /** Exports what the results of an entry have added to a running campaign, which costs less once than for each. */
    void finishEntry() {
        data.extendAppendOnlySections(getSearch());
    }

    Disposition applyReport(TaskReport report, WorkerIdentity worker, Membership membership, Step step) {
        String workerId = worker.getWorkerId();
        if (needsTargetChecks() && step.hasCurrentSearch()) {
            String mixedBuilds = targetChecks.findMixedBuilds(report, workerId);
            if (mixedBuilds != null) {
                endCampaign(StopReason.STOP_REASON_MIXED_VERSIONS, mixedBuilds, step);
                return Disposition.DISPOSITION_WRONG_VERSION;
            }
            Disposition refusal = targetChecks.checkReport(report, workerId, membership);
            if (refusal == Disposition.DISPOSITION_WRONG_VERSION && !targetChecks.isVersionChosen()) {
                endCampaign(StopReason.STOP_REASON_MIXED_VERSIONS, targetChecks.describeMixedVersions(workerId), step);
            }
            if (refusal != null) {
                return refusal;
            }
            if (isFirstFailureOfTask(report)
                    && !witnesses.acceptFailure(TaskReports.decodeRun(report).experiment(), worker, membership)) {
                return Disposition.DISPOSITION_DISCARDED;
            }
        } else if (!TaskReports.hasNoFailedControl(report)) {
            return Disposition.DISPOSITION_CONTROL_FAILED;
        }
        if (report.hasFailure()) {
            applyFailure(report, membership.getMemberCount(), step);
            return Disposition.DISPOSITION_FAILED_ATTEMPT;
        }
        return report.getResult().getKindCase() == TaskResultMessage.KindCase.KIND_NOT_SET
                ? Disposition.DISPOSITION_DISCARDED
                : applyResult(report, step);
    }

    private boolean isFirstFailureOfTask(TaskReport report) {
        return report.getResult().hasRan()
                && report.getResult().getRan().getJudgement().getOutcome() != OutcomeCode.OUTCOME_PASS
                && getSearch().findOpenTask(report.getTaskId()) != null;
    }

    private Disposition applyResult(TaskReport report, Step step) {
        TaskResultMessage result = report.getResult();
        if (result.getTaskId() < 0 || result.getTaskId() >= Integer.MAX_VALUE) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (TaskReports.hasOtherTargetVersion(report, summary.getTargetVersion())) {
            return Disposition.DISPOSITION_WRONG_VERSION;
        }
        if (running == null) {
            return checkLateResult(report, step);
        }
        Search search = running.search();
        if (!step.hasCurrentSearch()) {
            return inheritResult(report, step);
        }
        Search.Effect effect;
        try {
            effect = search.applyResult(ResultPayloads.decodeResult(result, report.getIsCompressed()));
        } catch (RuntimeException exception) {
            // Every coordinator would throw here on every start. The history excludes this result, so it replays.
            running = replayHistory();
            endCampaign(
                    StopReason.STOP_REASON_INTERNAL_ERROR,
                    "the search failed on the result of task " + result.getTaskId() + ": "
                            + Futures.describeFailure(exception),
                    step);
            return Disposition.DISPOSITION_DISCARDED;
        }
        boolean isFirst = !countedTaskIds.get((int) result.getTaskId());
        if (effect == Search.Effect.IGNORED) {
            return isFirst ? Disposition.DISPOSITION_DISCARDED : countDuplicate();
        }
        data.addResult(result, report.getIsCompressed());
        countedTaskIds.set((int) result.getTaskId());
        failedAttempts.removeTask(result.getTaskId());
        countResult(report, step);
        if (search.getStatus() == Search.Status.NONDETERMINISTIC) {
            endCampaign(StopReason.STOP_REASON_NONDETERMINISTIC, Objects.toString(search.getNondeterminism()), step);
            return isFirst ? Disposition.DISPOSITION_COUNTED : Disposition.DISPOSITION_CONFLICT;
        }
        if (ProgressSampler.isDue(record, getElapsedMs(step.timeMs()))) {
            ProgressSampler.addSample(record, search, getElapsedMs(step.timeMs()));
        }
        return Disposition.DISPOSITION_COUNTED;
    }

    private void applyFailure(TaskReport report, int memberCount, Step step) {
        AttemptFailure failure = report.getFailure();
        long taskId = report.getTaskId();
        Task task = running == null || !step.hasCurrentSearch()
                ? null
                : running.search().findOpenTask(taskId);
        if (task != null && failure.getKind() == FailureKind.FAILURE_KIND_LIMIT_EXCEEDED) {
            endCampaign(StopReason.STOP_REASON_LIMIT_EXCEEDED, failure.getMessage(), step);
        } else if (task != null && failedAttempts.addAndCheckExhausted(taskId, failure, memberCount)) {
            if (failure.getKind() == FailureKind.FAILURE_KIND_TARGET && task instanceof Task.Run) {
                applyResult(TaskReports.toMissingEvidence(report), step);
            } else {
                endCampaign(StopReason.STOP_REASON_INTERNAL_ERROR, failedAttempts.describeFailures(task), step);
            }
        }
    }

    /** Publishes a verdict if the search was already complete up to its size at the barrier, and has stayed so. */
    void applyVerdict(VerdictProposal proposal, Membership membership, Step step) {
        int size = proposal.getCompleteUpTo();
        if (running == null
                || !step.hasCurrentSearch()
                || size < 0
                || size > getUnpublishedSize()
                || !findUncheckedMembers(size, membership).isEmpty()
                || (summary.hasCompleteUpTo() && size <= summary.getCompleteUpTo())
                || record.getCompleteSizeIndexes(size) > proposal.getBarrierIndex()) {
            return;
        }
        if (size < summary.getMaxFaults()) {
            summary.setCompleteUpTo(size);
            ProgressSampler.addSample(record, running.search(), getElapsedMs(step.timeMs()));
        } else if (record.getLastResultIndex() <= proposal.getBarrierIndex()) {
            summary.setCompleteUpTo(size);
            endCampaign(StopReason.STOP_REASON_COMPLETE, "", step);
        }
    }

    void applyStop(StopProposal stop, Step step) {
        boolean isAllowed = running != null
                && switch (stop.getReason()) {
                    case STOP_REASON_CANCELLED, STOP_REASON_INTERNAL_ERROR, STOP_REASON_LIMIT_EXCEEDED -> true;
                    case STOP_REASON_MAX_EXPERIMENTS,
                            STOP_REASON_MAX_DURATION,
                            STOP_REASON_FLAKY,
                            STOP_REASON_UNTESTED ->
                        step.hasCurrentSearch() && stop.getReason() == findSpentBudget(step.timeMs());
                    default -> false;
                };
        if (isAllowed) {
            endCampaign(stop.getReason(), stop.getMessage(), step);
        }
    }

    /** Returns whether {@code definition} would resume this campaign, and so replay more than one part of its history. */
    boolean needsReplay(CampaignDefinition definition) {
        return running == null
                && hasCurrentSearch()
                && Verdicts.canResume(record, definition)
                && data.getHistoryBytes() > HistoryReplay.PART_BYTES
                && (replay == null || !replay.isFinished());
    }

    void replayPart() {
        if (running == null && hasCurrentSearch()) {
            getReplay().applyPart();
        }
    }

    void discardReplay() {
        replay = null;
    }

    /** Replaces the budgets, and continues the campaign if it ended without an answer and can now make progress. */
    void resumeCampaign(CampaignDefinition definition, Step step) {
        Submissions.checkVersion(definition, summary);
        if (!Verdicts.canResume(record, definition)) {
            return;
        }
        targetChecks.setVersionChosen(!definition.getTarget().getVersion().isEmpty());
        if (running == null) {
            targetChecks.resetChecks();
            loadSearch();
            record.addAllProgress(data.reopenSections()).setOriginMs(step.timeMs() - summary.getElapsedMs());
            summary.clearVerdict().clearStopReason().clearStopMessage();
            followSearchVersion(step);
        }
        if (definition.getMaxExperiments() != record.getMaxExperiments()) {
            data.addBudgetChange(definition.getMaxExperiments());
            getSearch().setMaxExperiments(CampaignData.toLimit(definition.getMaxExperiments()));
        }
        record.setMaxExperiments(definition.getMaxExperiments()).setMaxDurationMs(definition.getMaxDurationMs());
        trackCompleteSize(step);
    }

    String getSubmissionKey() {
        return summary.getSubmissionKey();
    }

    long getEndedAtMs() {
        return record.getEndedAtMs();
    }

    CampaignData getData() {
        return data;
    }

    CampaignRecord.Builder toRecord() {
        return record.build().toBuilder()
                .setCountedTaskIds(SolverCodec.encodeBitSet(countedTaskIds))
                .setTargetChecks(targetChecks.toRecord())
                .addAllFailureWitnesses(witnesses.toRecords())
                .addAllFailedAttempts(failedAttempts.toReports());
    }

    private boolean hasCurrentSearch() {
        return record.getSearchVersion() == SearchVersion.CURRENT;
    }

    private void loadSearch() {
        if (!hasCurrentSearch()) {
            discardSearch();
        }
        running = replayHistory();
    }

    /** Keeps only what has a meaning in every search version. */
    private void discardSearch() {
        data.discardHistory();
        record.setDiscardedExperimentCount(record.getDiscardedExperimentCount() + data.discardServiceExperiments());
        witnesses.clearWitnesses();
        data.addBudgetChange(record.getMaxExperiments());
        countedTaskIds.clear();
        failedAttempts.removeAllTasks();
        CompleteSizes.withdrawSizes(record, -1);
        record.clearSearchVersion().clearWorkerShare().setInheritedExperimentCount(data.getExperimentCount());
    }

    private Running replayHistory() {
        Search search = getReplay().finishReplay();
        replay = null;
        return new Running(data.readDefinition(), search, new CampaignBlobs(data.readEncodedDefinition(), search));
    }

    private HistoryReplay getReplay() {
        if (replay == null) {
            replay = data.startReplay(record.getInheritedExperimentCount());
        }
        return replay;
    }

    private Disposition inheritResult(TaskReport report, Step step) {
        if (!TaskReports.isRunOfCampaign(report, getSubmissionKey())) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        Search search = getSearch();
        if (search.inheritResult(TaskReports.decodeRun(report)) == Search.Effect.IGNORED) {
            return Disposition.DISPOSITION_DUPLICATE;
        }
        countResult(report, step);
        if (search.getStatus() == Search.Status.NONDETERMINISTIC) {
            endCampaign(StopReason.STOP_REASON_NONDETERMINISTIC, Objects.toString(search.getNondeterminism()), step);
        }
        return Disposition.DISPOSITION_COUNTED;
    }

    private void countResult(TaskReport report, Step step) {
        record.setLastResultIndex(step.index());
        TaskReports.addToTotals(report, record);
        trackCompleteSize(step);
    }

    private Disposition countDuplicate() {
        summary.setDuplicateResultCount(summary.getDuplicateResultCount() + 1);
        return Disposition.DISPOSITION_DUPLICATE;
    }

    private void trackCompleteSize(Step step) {
        CompleteSizes.updateSizes(record, getSearch().getCompleteSize(), step.index());
    }

    /** An ended campaign counts nothing more, but a copy that disagrees still retracts its verdict. */
    private Disposition checkLateResult(TaskReport report, Step step) {
        TaskResultMessage result = report.getResult();
        if (step.searchVersion() != record.getSearchVersion() || !countedTaskIds.get((int) result.getTaskId())) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        return result.hasRan() && Verdicts.retractOnConflict(record, data.findResult(result.getTaskId()), report)
                ? Disposition.DISPOSITION_CONFLICT
                : countDuplicate();
    }

    private void endCampaign(StopReason reason, String message, Step step) {
        Search search = getSearch();
        summary.setStopReason(reason);
        fillStatus(record.getStatusBuilder(), search, step.timeMs());
        Verdicts.setVerdict(summary, reason, message);
        ProgressSampler.addSample(record, search, summary.getElapsedMs());
        data.archiveSections(search, record.getProgressList());
        record.clearProgress().setEndedAtMs(step.timeMs()).setEndCount(record.getEndCount() + 1);
        failedAttempts.removeAllTasks();
        running = null;
    }

    private void fillStatus(CampaignStatus.Builder status, Search search, long timeMs) {
        SearchViews.fillStatus(status, search);
        TaskReports.fillTotals(record, status.getSummaryBuilder().setElapsedMs(getElapsedMs(timeMs)));
        status.addAllNotices(targetChecks.listNotices());
        if (record.getDiscardedExperimentCount() > 0) {
            status.addNotices(
                    "another version of ldfi ran " + record.getDiscardedExperimentCount()
                            + " experiments; they are no longer counted, because it may inject a fault into real services differently");
        }
    }

    private long getElapsedMs(long timeMs) {
        return timeMs - record.getOriginMs();
    }
}
