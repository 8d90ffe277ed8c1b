package org.ldfi.campaign.state;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.CampaignRecord.SearchLoss;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.EndPart;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.Tenant;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.campaign.transfer.CampaignBlobs;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchVersion;
import org.ldfi.solver.SolverCodec;

/**
 * The logged facts of one campaign. While it runs, it has a {@link Search}; when it ends, the search's results move to
 * the archive and only the status stays on the heap.
 *
 * <p>Only the {@link SearchVersion} that wrote a history can replay it. Another version adopts the campaign's end record,
 * and otherwise follows the entries with a {@link ForeignReplay}. A campaign that still runs keeps its counted
 * experiments and their lineage, and starts its search again with the first entry of a new version.
 */
public final class Campaign {
    public static final List<ExportSection> EXPORT_SECTIONS = SearchViews.SECTIONS;

    private final CampaignRecord.Builder record;
    private final CampaignSummary.Builder summary;
    private final CampaignData data;
    private final BitSet countedTaskIds;
    private final FailedAttempts failedAttempts = new FailedAttempts();
    private final TargetChecks targetChecks;
    private final FailureWitnesses witnesses;
    private final Discoveries discoveries;
    private final Verifications verifications;
    /** The results of the current entry, which the export does not have yet. */
    private final List<TaskReport> unexportedReports = new ArrayList<>();

    private @Nullable Running running;
    /** The replay of an ended campaign that is about to be resumed. It is a cache, which no snapshot holds. */
    private @Nullable HistoryReplay replay;

    private record Running(CampaignDefinition definition, Search search, CampaignBlobs blobs) {}

    Campaign(CampaignRecord initialRecord, CampaignData data) {
        this(initialRecord, data, null);
    }

    /** @param preparedSearch one of the {@link PreparedSearches}, or null */
    Campaign(CampaignRecord initialRecord, CampaignData data, @Nullable Search preparedSearch) {
        this.record = initialRecord.toBuilder()
                .clearCountedTaskIds()
                .clearFailedAttempts()
                .clearTargetChecks()
                .clearFailureWitnesses()
                .clearDiscoveries()
                .clearChunkCounts();
        this.summary = record.getStatusBuilder().getSummaryBuilder();
        this.data = data;
        this.discoveries = new Discoveries(initialRecord.getDiscoveries());
        this.verifications = new Verifications(this, record);
        this.targetChecks = new TargetChecks(initialRecord.getTargetChecks(), summary);
        this.witnesses = new FailureWitnesses(initialRecord.getFailureWitnessesList(), targetChecks);
        this.countedTaskIds = SolverCodec.decodeBitSet(initialRecord.getCountedTaskIds());
        initialRecord
                .getFailedAttemptsList()
                .forEach(report -> failedAttempts.addFailure(report.getTaskId(), report.getFailure()));
        this.replay = preparedSearch == null ? null : data.startReplay(preparedSearch);
        if (summary.getStopReason() == StopReason.STOP_REASON_NONE) {
            loadSearch();
        }
    }

    public long getId() {
        return summary.getCampaignId();
    }

    public Tenant getTenant() {
        return summary.getTenant();
    }

    public boolean isRunning() {
        return running != null;
    }

    /** Returns whether the campaign has ended, and the log does not hold its end record yet. */
    public boolean isEndPending() {
        return record.getIsEndPending();
    }

    /** Returns whether the {@link HeapGuard} has discarded the search. A leader then schedules no task of this campaign. */
    public boolean hasLostSearch() {
        return record.getSearchLoss() != SearchLoss.SEARCH_LOSS_NONE;
    }

    /** Returns whether a leader must log a stop that discards the search, because other coordinators may still have it. */
    public boolean hasUnloggedLoss() {
        return record.getSearchLoss() == SearchLoss.SEARCH_LOSS_LOCAL;
    }

    /** Returns the log index of the last event that outdates an end record in progress. */
    public long getChangeIndex() {
        return record.getChangeIndex();
    }

    /** Returns the facts of an ended campaign that have a meaning in every search version. */
    public CampaignRecord toEndRecord() {
        return getEndRecords().createRecord();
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
                ? targetChecks.findUncheckedMembers(membership, record.getLastExperimentStartMs())
                : List.of();
    }

    public Discoveries getDiscoveries() {
        return discoveries;
    }

    public Verifications getVerifications() {
        return verifications;
    }

    public FailureWitnesses getWitnesses() {
        return witnesses;
    }

    /** Returns the worker on which an experiment first failed or, without such a result, on which its task first got no answer. */
    public @Nullable WorkerIdentity findWitness(long taskId, long experimentKey) {
        WorkerIdentity witness = witnesses.findWitness(experimentKey);
        return witness != null ? witness : failedAttempts.findWitness(taskId);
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

    /** Returns the spent budget or flaky sets that keep a running campaign from going on, if any. */
    public StopReason findSpentBudget(long timeMs) {
        return switch (getSearch().getStatus()) {
            case BUDGET_EXHAUSTED -> StopReason.STOP_REASON_MAX_EXPERIMENTS;
            case FLAKY -> StopReason.STOP_REASON_FLAKY;
            default -> isOverTime(timeMs) ? StopReason.STOP_REASON_MAX_DURATION : StopReason.STOP_REASON_NONE;
        };
    }

    /** Returns the logged part of the status at the cluster time {@code timeMs}. */
    public CampaignStatus.Builder getStatus(long timeMs) {
        CampaignStatus.Builder status = record.getStatus().toBuilder();
        if (running != null) {
            fillStatus(status, running.search(), timeMs);
        }
        return status.setRevision(2 * record.getEndCount() + (running == null ? 0 : 1));
    }

    public ExportReply readPage(ExportSection section, long offset) {
        return SearchViews.readPage(data, running == null ? null : running.search(), record, section, offset);
    }

    /** Prepares a running campaign for the commands of the search version of {@code step}. */
    void followSearchVersion(Step step) {
        if (step.searchVersion() != getHistoryVersion() && !hasCurrentSearch()) {
            getForeignReplay().inheritFindings();
        }
        switchSearchVersion(step);
    }

    private void switchSearchVersion(Step step) {
        record.setHasTracedCauses(step.formatVersion() == 1);
        if (step.searchVersion() == getHistoryVersion()) {
            return;
        }
        try {
            restartSearch(step, SearchVersion.hasCurrentEvidence(getHistoryVersion()));
        } catch (UncheckedIOException exception) {
            // The other coordinators keep the lineage.
            throw exception;
        } catch (RuntimeException exception) {
            // The earlier version may have failed on the same result. Every coordinator would throw here on every
            // start.
            restartSearch(step, false);
        }
    }

    private void restartSearch(Step step, boolean keepsRuns) {
        record.setDiscardedExperimentCount(record.getDiscardedExperimentCount() + discardSearch(keepsRuns));
        if (record.getDiscardedSearchVersion() == step.searchVersion()) {
            discoveries.invalidateTasks();
        } else {
            discoveries.clearDiscoveries(data.getExperimentCount() > 0);
        }
        record.clearDiscardedSearchVersion();
        // The new search gets the whole duration, as it has to confirm every finding again.
        record.clearForeignSearchVersion().setSearchVersion(step.searchVersion());
        record.setOriginMs(step.timeMs()).clearProgress();
        loadSearch();
    }

    /** Tells a running search its share of the workers, so that it speculates only on workers that would be idle. */
    void updateWorkerShare(WorkerShares shares) {
        int share = shares.computeShare(
                getTenant().getPriority(), getSearch().getOptions().workerCount());
        if (hasCurrentSearch() && share != record.getWorkerShare()) {
            getSearch().setWorkerShare(share);
            record.setWorkerShare(share);
            data.addWorkerShare(share);
        }
    }

    void applyDelay(long taskId, Step step) {
        if (running != null && hasCurrentSearch()) {
            getSearch().markDelayed(taskId);
            data.addDelayedTask(taskId);
            trackCompleteSize(step);
        }
    }

    /** Exports what the results of an entry have added to a running campaign, which costs less once than for each. */
    void finishEntry() {
        if (hasCurrentSearch()) {
            data.extendAppendOnlySections(getSearch());
        } else {
            data.extendExperiments(getSearch());
        }
        unexportedReports.clear();
    }

    List<TaskReport> getUnexportedReports() {
        return unexportedReports;
    }

    Disposition applyReport(TaskReport report, WorkerIdentity worker, Membership membership, Step step) {
        if (getEndRecords().hasLoggedLoss()) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        if ((step.hasCurrentSearch() || step.isSearchLost() || (running != null && step.hasEndRecords()))
                && report.getDiscoveriesCount() > 0
                && membership.getState(worker.getWorkerId()) != WorkerState.WORKER_STATE_RETIRED) {
            if (running != null) {
                // A failure may contradict a pass of the same log entry.
                finishEntry();
            }
            String reason = discoveries.applyReport(report, worker, this, membership);
            if (running == null
                    && Verdicts.applyLateDiscoveries(
                            record, reason, discoveries.getCoverage().build())) {
                record.setEndCount(record.getEndCount() + 1);
                getEndRecords().requireRecord(step);
            }
            restartSearchIfDue();
        }
        if (report.getTaskId() == Discoveries.TASK_ID || discoveries.isOutdated(report)) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        Disposition disposition =
                new ReportHandler(this, record, countedTaskIds).applyReport(report, worker, membership, step);
        verifications.applyReport(report, worker, disposition);
        return disposition;
    }

    /** Discards the results that a discovery has invalidated. Their time still counts toward the budget. */
    private void restartSearchIfDue() {
        if (running != null && discoveries.isRestartPending()) {
            discoveries.recordRestart(discardSearch(false));
            record.clearProgress().setEndCount(record.getEndCount() + 1);
            loadSearch();
        }
    }

    void applyVerdict(VerdictProposal proposal, Membership membership, Step step) {
        new VerdictHandler(this, record).applyVerdict(proposal, membership, step);
    }

    void applyStop(StopProposal stop, Step step) {
        boolean isAllowed = running != null && Verdicts.allowsStop(this, stop.getReason(), step);
        if (isAllowed
                && (step.hasCurrentSearch()
                        || step.hasEndRecords()
                        || getForeignReplay().inheritStop(stop.getReason()))) {
            endCampaign(stop.getReason(), stop.getMessage(), step);
        }
    }

    /** Returns this campaign or, after the last part of another search version's end record, the one that it describes. */
    Campaign applyEndPart(EndPart part, Step step) {
        CampaignRecord adopted = getEndRecords().applyPart(part, step);
        if (adopted == null) {
            return this;
        }
        running = null;
        return new Campaign(adopted, data);
    }

    /** A reconstructed result is not final, because only another search restores its failing sets. */
    boolean canResume(CampaignDefinition definition, Step step) {
        if (getEndRecords().hasLoggedLoss()) {
            return false;
        }
        return Verdicts.canResume(record, definition)
                || (step.hasEndRecords()
                        && record.getStatusBuilder().getIsReconstructed()
                        && Verdicts.hasSearchEnded(summary.getStopReason()));
    }

    /** Returns whether {@code definition} would resume this campaign, and so replay more than one part of its history. */
    boolean needsReplay(CampaignDefinition definition) {
        return running == null
                && hasCurrentSearch()
                && Verdicts.canResume(record, definition)
                && data.getHistoryBytes() > HistoryReplay.PART_BYTES
                && (replay == null || !replay.isFinished());
    }

    /** Returns the definition of an ended campaign whose replay can start from one of the {@link PreparedSearches}, and has not yet. */
    Optional<CampaignDefinition> findUnpreparedDefinition() {
        return running == null && replay == null && hasCurrentSearch() && record.getInheritedExperimentCount() == 0
                ? Optional.of(data.readDefinition())
                : Optional.empty();
    }

    void adoptSearch(PreparedSearches searches) {
        if (!searches.isEmpty()) {
            findUnpreparedDefinition().map(searches::takeSearch).ifPresent(search -> replay = data.startReplay(search));
        }
    }

    void replayPart(PreparedSearches searches) {
        adoptSearch(searches);
        if (running == null && hasCurrentSearch()) {
            getReplay().applyPart();
        }
    }

    void discardReplay() {
        replay = null;
    }

    /** Replaces the budgets and the tenant, and continues the campaign if it ended without an answer and can now make progress. */
    void resumeCampaign(CampaignDefinition definition, Step step) {
        getEndRecords().setChangeIndex(step.index());
        checkVersion(definition);
        if (getEndRecords().isOpen(step)) {
            // The worker shares follow from it, also on a coordinator that has not seen the campaign end.
            summary.setTenant(definition.getTenant());
        }
        if (canResume(definition, step)) {
            SearchGuard.runGuarded(this, step, () -> continueCampaign(definition, step));
        }
    }

    private void continueCampaign(CampaignDefinition definition, Step step) {
        record.clearIsEndPending()
                .clearRecordedBytes()
                .clearMayHaveEnded()
                .getStatusBuilder()
                .clearIsReconstructed();
        summary.setTenant(definition.getTenant());
        targetChecks.setVersionChosen(!definition.getTarget().getVersion().isEmpty());
        targetChecks.resetChecks(step);
        // The verdict awaits the check of every worker that has joined by now.
        record.setLastExperimentStartMs(step.timeMs());
        if (running == null) {
            if (!hasCurrentSearch()) {
                InheritedFindings.inheritFromStatus(record);
            }
            loadSearch();
            record.addAllProgress(data.reopenSections()).setOriginMs(step.timeMs() - summary.getElapsedMs());
            summary.clearVerdict().clearStopReason().clearStopMessage();
            // Only the verdict on the largest size ends a campaign, so it must be issued again.
            CompleteSizes.withdrawSizes(record, summary.getMaxFaults() - 1);
            if (hasLostSearch()) {
                summary.clearCompleteUpTo();
            }
            switchSearchVersion(step);
            restartSearchIfDue();
        }
        if (definition.getMaxExperiments() != record.getMaxExperiments()) {
            getSearch().setMaxExperiments(CampaignData.toLimit(definition.getMaxExperiments()));
            data.addBudgetChange(definition.getMaxExperiments());
        }
        record.setMaxExperiments(definition.getMaxExperiments())
                .setMaxDurationMs(definition.getMaxDurationMs())
                .setVerificationTimeMs(definition.getVerificationTimeMs());
        if (hasCurrentSearch()) {
            trackCompleteSize(step);
        }
    }

    /** Refuses a definition that expects another target version than the results have. */
    void checkVersion(CampaignDefinition definition) {
        Submissions.checkVersion(definition, summary);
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
                .setDiscoveries(discoveries.toRecord())
                .addAllFailureWitnesses(witnesses.toRecords())
                .addAllFailedAttempts(failedAttempts.toReports());
    }

    private boolean hasCurrentSearch() {
        return record.getSearchVersion() == SearchVersion.CURRENT && !hasLostSearch();
    }

    long getHistoryVersion() {
        return record.getSearchVersion() != 0 ? record.getSearchVersion() : record.getForeignSearchVersion();
    }

    /** Replaces a search that has failed: by a replay of its history or, without {@code replays}, by one that only counts its experiments. */
    void reloadSearch(boolean replays) {
        discardReplay();
        data.reopenSections();
        if (!replays) {
            record.clearSearchVersion().clearForeignSearchVersion().setDiscardedSearchVersion(SearchVersion.CURRENT);
        }
        loadSearch();
        data.extendExperiments(getSearch());
    }

    /** Replaces a search that has exhausted the heap by one that only counts experiments. {@code releaseSearch} runs in between. */
    void abandonSearch(Runnable releaseSearch, Step step) {
        boolean wasRunning = isRunning();
        running = null;
        discardReplay();
        releaseSearch.run();
        record.setSearchLoss(SearchLoss.SEARCH_LOSS_LOCAL);
        if (wasRunning) {
            summary.clearStopReason().clearCompleteUpTo();
            data.reopenSections();
            loadSearch();
            unexportedReports.forEach(report -> getForeignReplay().inheritResult(report, step));
            finishEntry();
        }
    }

    private void loadSearch() {
        Search search;
        if (hasCurrentSearch()) {
            search = getReplay().finishReplay();
            replay = null;
        } else {
            record.setForeignSearchVersion(getHistoryVersion()).clearSearchVersion();
            search = data.createSearch(data.getExperimentCount(), Stream.empty());
        }
        running = new Running(data.readDefinition(), search, new CampaignBlobs(data.readEncodedDefinition(), search));
    }

    ForeignReplay getForeignReplay() {
        return new ForeignReplay(record, data, getSearch(), countedTaskIds, failedAttempts);
    }

    /** Keeps only the experiments and, with {@code keepsRuns}, their observations. Returns the number of discarded experiments. */
    private int discardSearch(boolean keepsRuns) {
        int discardedCount = data.discardServiceExperiments();
        data.discardHistory(keepsRuns && discardedCount == 0);
        witnesses.clearWitnesses();
        unexportedReports.clear();
        data.addBudgetChange(record.getMaxExperiments());
        countedTaskIds.clear();
        failedAttempts.removeAllTasks();
        CompleteSizes.withdrawSizes(record, -1);
        summary.clearCompleteUpTo();
        record.clearMayHaveEnded()
                .clearHasUnknownResult()
                .clearWorkerShare()
                .clearUnverifiedWorkers()
                .clearRetriedPasses()
                .setInheritedExperimentCount(data.getExperimentCount());
        return discardedCount;
    }

    private HistoryReplay getReplay() {
        if (replay == null) {
            replay = data.startReplay(record.getInheritedExperimentCount());
        }
        return replay;
    }

    void trackCompleteSize(Step step) {
        CompleteSizes.updateSizes(record, getSearch().getCompleteSize(), step.index());
    }

    void endCampaign(StopReason reason, String message, Step step) {
        Search search = getSearch();
        summary.setStopReason(reason);
        fillStatus(record.getStatusBuilder(), search, step.timeMs());
        verifications.fillStatus(record.getStatusBuilder());
        witnesses.fillStatus(record.getStatusBuilder());
        record.getStatusBuilder().addAllUnansweredFailures(discoveries.listUnansweredFailures(search));
        ProgressSampler.addSample(record, search, summary.getElapsedMs());
        if (hasCurrentSearch()) {
            data.archiveSections(search, record.getProgressList());
        } else {
            getForeignReplay().archiveResult();
        }
        Verdicts.setVerdict(summary, Verdicts.applyGaps(record.getStatusBuilder(), reason), message);
        record.clearProgress().setEndedAtMs(step.timeMs()).setEndCount(record.getEndCount() + 1);
        failedAttempts.removeAllTasks();
        unexportedReports.clear();
        running = null;
        getEndRecords().requireRecord(step);
    }

    EndRecords getEndRecords() {
        return new EndRecords(this, record);
    }

    private void fillStatus(CampaignStatus.Builder status, Search search, long timeMs) {
        SearchViews.fillStatus(status.clearUnansweredFailures(), search);
        TaskReports.fillTotals(record, status.getSummaryBuilder().setElapsedMs(getElapsedMs(timeMs)));
        status.addAllNotices(targetChecks.listNotices())
                .addAllNotices(discoveries.listNotices())
                .addAllNotices(RetriedPasses.listNotices(record, targetChecks))
                .setCoverage(discoveries.getCoverage());
        search.listGaps().forEach(gap -> status.getCoverageBuilder().addOpenGaps(CoverageCodec.encodeGap(gap)));
        ForeignReplay.fillStatus(status, record, search);
    }

    boolean isOverTime(long timeMs) {
        return getElapsedMs(timeMs) >= CampaignData.toLimit(record.getMaxDurationMs());
    }

    long getElapsedMs(long timeMs) {
        return timeMs - record.getOriginMs();
    }
}
