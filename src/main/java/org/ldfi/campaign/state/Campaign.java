package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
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
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.model.InputException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.proto.JudgementMessage;
import org.ldfi.solver.proto.TaskResultMessage;

/**
 * The logged facts of one campaign. While it runs, it has a {@link Search}; when it ends, the search's results move to
 * the archive and only the status stays on the heap.
 */
public final class Campaign {
    private final CampaignRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final CampaignData data;
    private final BitSet countedTaskIds;
    private final FailedAttempts failedAttempts = new FailedAttempts();
    private @Nullable Running running;

    private record Running(CampaignDefinition definition, Search search) {}

    Campaign(CampaignRecord initialRecord, CampaignData data) {
        this.record = initialRecord.toBuilder()
                .clearCountedTaskIds()
                .clearFailedAttempts()
                .clearChunkCounts();
        this.summary = record.getStatusBuilder().getSummaryBuilder();
        this.data = data;
        this.countedTaskIds = SolverCodec.decodeBitSet(initialRecord.getCountedTaskIds());
        initialRecord
                .getFailedAttemptsList()
                .forEach(report -> failedAttempts.addFailure(report.getTaskId(), report.getFailure()));
        if (summary.getStopReason() == StopReason.STOP_REASON_NONE) {
            running = replayHistory();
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

    public CampaignDefinition getDefinition() {
        return running != null ? running.definition() : data.readDefinition();
    }

    public String getTargetVersion() {
        return summary.getTargetVersion();
    }

    public FailedAttempts getFailedAttempts() {
        return failedAttempts;
    }

    /** Returns the size up to which a running campaign's search is complete, if no verdict says so yet; or else -1. */
    public int getUnpublishedSize() {
        int completeSize = record.getCompleteSizeIndexesCount() - 1;
        return summary.hasCompleteUpTo() && summary.getCompleteUpTo() >= completeSize ? -1 : completeSize;
    }

    /** Returns the budget that a running campaign has spent, or {@code STOP_REASON_NONE}. */
    public StopReason findSpentBudget(long timeMs) {
        if (getSearch().getStatus() == Search.Status.BUDGET_EXHAUSTED) {
            return StopReason.STOP_REASON_MAX_EXPERIMENTS;
        }
        return getElapsedMs(timeMs) >= CampaignData.toLimit(record.getMaxDurationMs())
                ? StopReason.STOP_REASON_MAX_DURATION
                : StopReason.STOP_REASON_NONE;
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
        if (!SearchViews.SECTIONS.contains(section) || offset < 0) {
            throw new InputException("cannot export section " + section + " from offset " + offset);
        }
        if (SearchViews.isAppendOnly(section)) {
            return data.readPage(section, offset).build();
        }
        if (running == null) {
            return data.readPage(section, offset)
                    .setRevision(record.getEndCount())
                    .build();
        }
        // The items may change before the next request, so they all go in one reply.
        Stream<ByteString> items = SearchViews.streamSection(running.search(), record.getProgressList(), section, 0);
        return ExportReply.newBuilder()
                .addAllItems(items.skip(offset).toList())
                .setLast(true)
                .build();
    }

    Disposition applyResult(TaskResultMessage result, long elapsedUs, Step step) {
        if (result.getTaskId() < 0 || result.getTaskId() >= Integer.MAX_VALUE) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        JudgementMessage judgement = result.getRan().getJudgement();
        if (judgement.hasTargetVersion()
                && !summary.getTargetVersion().isEmpty()
                && !summary.getTargetVersion().equals(judgement.getTargetVersion())) {
            return Disposition.DISPOSITION_WRONG_VERSION;
        }
        if (running == null) {
            return checkLateResult(result);
        }
        Search search = running.search();
        Task task = search.findOpenTask(result.getTaskId());
        if (task != null && result.hasTaskChecksum() && result.getTaskChecksum() != SolverCodec.computeChecksum(task)) {
            // Replay rebuilds the tasks, so changed code would count this result for another fault set.
            endCampaign(
                    StopReason.STOP_REASON_INTERNAL_ERROR,
                    "the result of task " + result.getTaskId() + " belongs to another task: a version of ldfi with"
                            + " a different search wrote the log; use that version, or start a new campaign",
                    step);
            return Disposition.DISPOSITION_DISCARDED;
        }
        Search.Effect effect;
        try {
            effect = search.applyResult(SolverCodec.decodeResult(result));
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
        if (effect == Search.Effect.IGNORED) {
            return countedTaskIds.get((int) result.getTaskId()) ? countDuplicate() : Disposition.DISPOSITION_DISCARDED;
        }
        boolean isFirst = !countedTaskIds.get((int) result.getTaskId());
        countResult(result, elapsedUs, step);
        if (search.getStatus() == Search.Status.NONDETERMINISTIC) {
            endCampaign(StopReason.STOP_REASON_NONDETERMINISTIC, Objects.toString(search.getNondeterminism()), step);
            return isFirst ? Disposition.DISPOSITION_COUNTED : Disposition.DISPOSITION_CONFLICT;
        }
        if (ProgressSampler.isDue(record, getElapsedMs(step.timeMs()))) {
            ProgressSampler.addSample(record, search, getElapsedMs(step.timeMs()));
        }
        return Disposition.DISPOSITION_COUNTED;
    }

    void applyFailure(TaskReport report, int memberCount, Step step) {
        AttemptFailure failure = report.getFailure();
        long taskId = report.getTaskId();
        Task task = running == null ? null : running.search().findOpenTask(taskId);
        if (task == null || failure.getKind() == FailureKind.FAILURE_KIND_INFRASTRUCTURE) {
            return;
        }
        if (failure.getKind() == FailureKind.FAILURE_KIND_LIMIT_EXCEEDED) {
            endCampaign(StopReason.STOP_REASON_LIMIT_EXCEEDED, failure.getMessage(), step);
            return;
        }
        failedAttempts.addFailure(taskId, failure);
        if (!failedAttempts.isExhausted(taskId, failure.getKind(), memberCount)) {
            return;
        }
        if (failure.getKind() == FailureKind.FAILURE_KIND_TARGET && task instanceof Task.Run) {
            TaskResult result =
                    SearchWorker.reduceTargetFailure(taskId, failure.getMessage(), report.getElapsedUs() / 1000);
            applyResult(SolverCodec.encodeResult(result), report.getElapsedUs(), step);
        } else {
            String subject = task instanceof Task.Run ? "experiment task " : "solver job ";
            endCampaign(
                    StopReason.STOP_REASON_INTERNAL_ERROR,
                    subject + taskId + " failed "
                            + failedAttempts.getFailures(taskId).size() + " times, last on "
                            + failure.getWorker().getWorkerId() + ": " + failure.getMessage(),
                    step);
        }
    }

    /** Publishes a verdict if the search was already complete up to its size at the barrier, and has stayed so. */
    void applyVerdict(VerdictProposal proposal, Step step) {
        int size = proposal.getCompleteUpTo();
        if (running == null
                || size < 0
                || size > getUnpublishedSize()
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
                    case STOP_REASON_CANCELLED, STOP_REASON_INTERNAL_ERROR -> true;
                    case STOP_REASON_MAX_EXPERIMENTS, STOP_REASON_MAX_DURATION ->
                        stop.getReason() == findSpentBudget(step.timeMs());
                    default -> false;
                };
        if (isAllowed) {
            endCampaign(stop.getReason(), stop.getMessage(), step);
        }
    }

    /** Replaces the budgets, and continues the campaign if it ended without an answer and can now make progress. */
    void resumeCampaign(CampaignDefinition definition, Step step) {
        boolean canContinue = switch (summary.getStopReason()) {
            case STOP_REASON_COMPLETE, STOP_REASON_NONDETERMINISTIC -> false;
            case STOP_REASON_MAX_EXPERIMENTS ->
                CampaignData.toLimit(definition.getMaxExperiments()) > record.getMaxExperiments();
            case STOP_REASON_MAX_DURATION ->
                CampaignData.toLimit(definition.getMaxDurationMs()) > summary.getElapsedMs();
            default -> true;
        };
        if (!canContinue) {
            return;
        }
        if (running == null) {
            running = replayHistory();
            record.addAllProgress(data.reopenSections()).setOriginMs(step.timeMs() - summary.getElapsedMs());
            summary.clearVerdict().clearStopReason().clearStopMessage();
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
                .addAllFailedAttempts(failedAttempts.toReports());
    }

    private Running replayHistory() {
        CampaignDefinition definition = data.readDefinition();
        return new Running(definition, data.replaySearch(definition));
    }

    private void countResult(TaskResultMessage result, long elapsedUs, Step step) {
        data.addResult(result, getSearch());
        countedTaskIds.set((int) result.getTaskId());
        failedAttempts.removeTask(result.getTaskId());
        record.setLastResultIndex(step.index());
        if (result.hasRan()) {
            record.setExperimentTimeUs(record.getExperimentTimeUs() + elapsedUs);
            if (summary.getTargetVersion().isEmpty()) {
                summary.setTargetVersion(result.getRan().getJudgement().getTargetVersion());
            }
        } else {
            record.setSolverTimeUs(record.getSolverTimeUs() + elapsedUs);
            summary.setSolverJobCount(summary.getSolverJobCount() + 1);
        }
        trackCompleteSize(step);
    }

    private Disposition countDuplicate() {
        summary.setDuplicateResultCount(summary.getDuplicateResultCount() + 1);
        return Disposition.DISPOSITION_DUPLICATE;
    }

    /** Records since when each size has been complete, and withdraws a published size that no longer is. */
    private void trackCompleteSize(Step step) {
        int completeSize = getSearch().getCompleteSize();
        if (completeSize + 1 < record.getCompleteSizeIndexesCount()) {
            List<Long> indexes = List.copyOf(record.getCompleteSizeIndexesList().subList(0, completeSize + 1));
            record.clearCompleteSizeIndexes().addAllCompleteSizeIndexes(indexes);
            if (completeSize < 0) {
                summary.clearCompleteUpTo();
            } else if (summary.getCompleteUpTo() > completeSize) {
                summary.setCompleteUpTo(completeSize);
            }
        }
        while (record.getCompleteSizeIndexesCount() <= completeSize) {
            record.addCompleteSizeIndexes(step.index());
        }
    }

    /** An ended campaign counts nothing more, but a copy that disagrees still retracts its verdict. */
    private Disposition checkLateResult(TaskResultMessage result) {
        if (!countedTaskIds.get((int) result.getTaskId())) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if (!result.hasRan()) {
            return countDuplicate();
        }
        JudgementMessage first = data.findResult(result.getTaskId()).getRan().getJudgement();
        JudgementMessage copy = result.getRan().getJudgement();
        if (SolverCodec.decodeJudgement(first).agreesWith(SolverCodec.decodeJudgement(copy))) {
            return countDuplicate();
        }
        if (summary.getStopReason() != StopReason.STOP_REASON_NONDETERMINISTIC) {
            // The search words the disagreement, and names the experiment.
            Search search = replayHistory().search();
            search.applyResult(SolverCodec.decodeResult(result));
            String message = Objects.toString(search.getNondeterminism());
            if (summary.getVerdict() != Verdict.VERDICT_INCOMPLETE) {
                summary.setRetractedVerdict(summary.getVerdict());
            }
            summary.setVerdict(Verdict.VERDICT_INCOMPLETE)
                    .setStopReason(StopReason.STOP_REASON_NONDETERMINISTIC)
                    .setStopMessage(message)
                    .clearCompleteUpTo();
            record.getStatusBuilder().addNotices(message);
        }
        return Disposition.DISPOSITION_CONFLICT;
    }

    private void endCampaign(StopReason reason, String message, Step step) {
        Search search = getSearch();
        fillStatus(record.getStatusBuilder(), search, step.timeMs());
        Verdict answer = summary.getConfirmedFindingCount() > 0 ? Verdict.VERDICT_BUGS_FOUND : Verdict.VERDICT_NO_BUG;
        summary.setVerdict(reason == StopReason.STOP_REASON_COMPLETE ? answer : Verdict.VERDICT_INCOMPLETE)
                .setStopReason(reason)
                .setStopMessage(message);
        ProgressSampler.addSample(record, search, summary.getElapsedMs());
        data.archiveSections(search, record.getProgressList());
        record.clearProgress().setEndedAtMs(step.timeMs()).setEndCount(record.getEndCount() + 1);
        failedAttempts.removeAllTasks();
        running = null;
    }

    private void fillStatus(CampaignStatus.Builder status, Search search, long timeMs) {
        SearchViews.fillStatus(status, search);
        status.getSummaryBuilder()
                .setElapsedMs(getElapsedMs(timeMs))
                .setExperimentTimeMs(record.getExperimentTimeUs() / 1000)
                .setSolverTimeMs(record.getSolverTimeUs() / 1000);
    }

    private long getElapsedMs(long timeMs) {
        return timeMs - record.getOriginMs();
    }
}
