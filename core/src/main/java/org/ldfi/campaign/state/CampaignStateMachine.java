package org.ldfi.campaign.state;

import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.Disposition;
import org.ldfi.campaign.proto.LeaderStart;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.LogPosition;
import org.ldfi.campaign.proto.MembershipRecord;
import org.ldfi.campaign.proto.Rejection;
import org.ldfi.campaign.proto.ReportReply;
import org.ldfi.campaign.proto.Retention;
import org.ldfi.campaign.proto.StateHeader;
import org.ldfi.campaign.proto.StopExtent;
import org.ldfi.campaign.proto.StopProposal;
import org.ldfi.campaign.proto.Submission;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.VerdictProposal;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;

/** Applies log entries. Every command is idempotent, and is checked against logged facts alone. */
public final class CampaignStateMachine {
    public static final int FORMAT_VERSION = 7;

    /** The fields of each version are a subset of the next one's. Releases 0.1.0 and 0.2.0 both wrote version 1. */
    private static final List<Integer> READABLE_FORMAT_VERSIONS = List.of(1, 3, 4, 5, 6, FORMAT_VERSION);

    /** Campaign ids depend on this value, so a later release must apply it unchanged to the entries of these formats. */
    private static final int MAX_RUNNING_CAMPAIGN_COUNT = 100;
    /** A worker that has heard nothing for this many leaderships discards its state. */
    private static final int MAX_LEADER_COUNT = 1000;

    private final BlobPool pool;
    private final HeapGuard heapGuard;
    private final EntryAssembler assembler = new EntryAssembler();
    private final Map<Long, Campaign> campaignsById = new TreeMap<>();
    private final Map<Long, Campaign> runningCampaignsById = new TreeMap<>();
    private final CampaignGroups groups = new CampaignGroups();
    private final List<LogPosition> leaders = new ArrayList<>();
    private Membership membership = new Membership(MembershipRecord.getDefaultInstance());
    private Retention retention = Retention.getDefaultInstance();
    private long appliedIndex;
    private long timeMs;
    private long lastCampaignId;

    public CampaignStateMachine(ArchiveStore store) {
        this(store, null);
    }

    /** @param releaseSearches as for a {@link HeapGuard}, which needs a log with end records */
    public CampaignStateMachine(ArchiveStore store, @Nullable Runnable releaseSearches) {
        pool = new BlobPool(store);
        heapGuard = new HeapGuard(releaseSearches);
    }

    /**
     * Applies an entry that was appended in {@code term}.
     *
     * @return one outcome for each command, or null for an entry of another term or a chunk that completes no entry
     */
    public @Nullable List<Message> applyEntry(long index, long term, LogEntry entry) {
        return applyEntry(index, term, entry, PreparedSearches.NONE);
    }

    /** As {@link #applyEntry(long, long, LogEntry)}, with the {@code searches} of its {@link #listNewDefinitions}. */
    public @Nullable List<Message> applyEntry(long index, long term, LogEntry entry, PreparedSearches searches) {
        checkFormatVersion(entry.getFormatVersion());
        appliedIndex = index;
        LogEntry whole = entry.getTerm() == term ? assembler.acceptEntry(entry) : null;
        if (whole == null) {
            return null;
        }
        timeMs = Math.max(timeMs, whole.getTimeMs());
        Step step = new Step(index, timeMs, whole.getSearchVersion(), whole.getFormatVersion());
        runningCampaignsById.values().forEach(campaign -> runIfRunning(campaign, step, campaign::followSearchVersion));
        long freeHeapBytes = CampaignData.toLimit(whole.getFreeHeapBytes());
        getRunningCampaigns().forEach(campaign -> campaign.getSearch().limitHeapGrowth(freeHeapBytes));
        if (step.hasGroups()) {
            groups.adoptCampaigns(campaignsById.values());
        }
        List<Message> outcomes = new ArrayList<>(whole.getCommandsCount());
        for (Command command : whole.getCommandsList()) {
            try {
                outcomes.add(applyCommand(command, whole.getLeaderNonce(), step, searches));
            } catch (InputException exception) {
                outcomes.add(Rejection.newBuilder()
                        .setMessage(Objects.toString(exception.getMessage()))
                        .setIsRetryable(exception instanceof CapacityException)
                        .build());
            }
            boolean hasEnded = runningCampaignsById.values().removeIf(campaign -> !campaign.isRunning());
            // Every search version sees an end record at the same index, so all delete the same campaigns.
            if (step.hasEndRecords() ? command.getEndPart().getIsLast() : hasEnded) {
                enforceRetention(step);
            }
        }
        WorkerShares shares = new WorkerShares(campaignsById.values().stream()
                .filter(campaign ->
                        campaign.isRunning() || campaign.getEndRecords().isOpen(step))
                .toList());
        for (Campaign campaign : runningCampaignsById.values()) {
            runIfRunning(campaign, step, ownStep -> {
                campaign.updateWorkerShare(shares);
                campaign.finishEntry();
            });
        }
        runningCampaignsById.values().removeIf(campaign -> !campaign.isRunning());
        return outcomes;
    }

    /** Returns the definitions for which the next entry, if it is {@code entry}, starts a search of this version. */
    public List<CampaignDefinition> listNewDefinitions(long term, LogEntry entry) {
        LogEntry whole = entry.getTerm() == term && entry.getSearchVersion() == SearchVersion.CURRENT
                ? assembler.peekEntry(entry)
                : null;
        return whole == null
                ? List.of()
                : whole.getCommandsList().stream()
                        .flatMap(command -> findDefinitionToPrepare(command).stream())
                        .toList();
    }

    private Optional<CampaignDefinition> findDefinitionToPrepare(Command command) {
        if (!command.hasSubmission()) {
            return Optional.ofNullable(campaignsById.get(command.getReplayCampaignId()))
                    .flatMap(Campaign::findUnpreparedDefinition);
        }
        SubmitRequest request = command.getSubmission().getRequest();
        Campaign campaign = findCampaign(request.getDefinition()).orElse(null);
        if (campaign == null) {
            return Optional.of(Submissions.upgradeDefinition(request.getDefinition()));
        }
        Step step = new Step(appliedIndex + 1, timeMs, SearchVersion.CURRENT, FORMAT_VERSION);
        return groups.requestsResume(request, campaign) && campaign.canResume(request.getDefinition(), step)
                ? campaign.findUnpreparedDefinition()
                : Optional.empty();
    }

    public long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns the cluster time of the last entry. */
    public long getTimeMs() {
        return timeMs;
    }

    public Membership getMembership() {
        return membership;
    }

    /** Returns the retained campaigns, in order of submission. */
    public Collection<Campaign> getCampaigns() {
        return Collections.unmodifiableCollection(campaignsById.values());
    }

    /** Every campaign has its group once an entry of the current format has been applied, as on any leader. */
    public CampaignGroups getGroups() {
        return groups;
    }

    /** Returns the running campaigns whose search this coordinator has not lost. */
    public Collection<Campaign> getRunningCampaigns() {
        return runningCampaignsById.values().stream()
                .filter(campaign -> campaign.isRunning() && !campaign.hasLostSearch())
                .toList();
    }

    public Optional<Campaign> findRunningCampaign(long campaignId) {
        return Optional.ofNullable(runningCampaignsById.get(campaignId));
    }

    /** Returns the campaign that {@code request} would resume, if much of its history remains to be replayed. */
    public Optional<Campaign> findCampaignToReplay(SubmitRequest request) {
        return findCampaign(request.getDefinition())
                .filter(campaign ->
                        groups.requestsResume(request, campaign) && campaign.needsReplay(request.getDefinition()));
    }

    /**
     * Returns whether {@code request} would create a campaign, or continue one that has ended.
     *
     * @throws InputException if its key belongs to another group
     */
    public boolean startsSearch(SubmitRequest request) {
        Step step = new Step(appliedIndex + 1, timeMs, SearchVersion.CURRENT, FORMAT_VERSION);
        Optional<Campaign> existing = findCampaign(request.getDefinition());
        if (groups.resolveGroup(request, existing.orElse(null))
                .filter(group -> CampaignGroups.isBlocked(request, group))
                .isPresent()) {
            return false;
        }
        return existing.map(campaign -> groups.requestsResume(request, campaign)
                        && !campaign.isRunning()
                        && campaign.canResume(request.getDefinition(), step))
                .orElse(true);
    }

    /** Returns a retained campaign, or throws {@link InputException}. */
    public Campaign getCampaign(long campaignId) {
        Campaign campaign = campaignsById.get(campaignId);
        if (campaign == null) {
            throw new InputException(
                    campaignId >= 1 && campaignId <= lastCampaignId
                            ? "campaign " + campaignId + " is no longer retained"
                            : "unknown campaign " + campaignId);
        }
        return campaign;
    }

    /** Returns whether the state that a leader had at {@code position} is a predecessor of this state. */
    public boolean containsPosition(LogPosition position) {
        long endIndex = appliedIndex + 1;
        for (int index = leaders.size() - 1; index >= 0; index--) {
            if (leaders.get(index).getLeaderNonce() == position.getLeaderNonce()) {
                return position.getIndex() < endIndex;
            }
            endIndex = leaders.get(index).getIndex();
        }
        return false;
    }

    public LogStateMachine.Snapshot takeSnapshot() {
        StateHeader header = StateHeader.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setAppliedIndex(appliedIndex)
                .setTimeMs(timeMs)
                .setLastCampaignId(lastCampaignId)
                .setCampaignCount(campaignsById.size())
                .setRetention(retention)
                .setMembership(membership.toRecord())
                .addAllLeaders(leaders)
                .addAllGroups(
                        groups.getGroups().stream().map(CampaignGroup::toRecord).toList())
                .addAllPendingChunks(assembler.getPendingChunks())
                .build();
        return new StateSnapshot(pool, header, campaignsById.values());
    }

    /** Replaces the state. After a failure, only another call of this method is allowed. */
    public void restoreSnapshot(InputStream input) throws IOException {
        StateHeader header = StateSnapshot.readMessage(StateHeader.parser(), input);
        checkFormatVersion(header.getFormatVersion());
        List.copyOf(campaignsById.values()).forEach(this::deleteCampaign);
        appliedIndex = header.getAppliedIndex();
        timeMs = header.getTimeMs();
        lastCampaignId = header.getLastCampaignId();
        retention = header.getRetention();
        membership = new Membership(header.getMembership());
        leaders.clear();
        leaders.addAll(header.getLeadersList());
        assembler.getPendingChunks().clear();
        assembler.getPendingChunks().addAll(header.getPendingChunksList());
        for (int index = 0; index < header.getCampaignCount(); index++) {
            putCampaign(StateSnapshot.readCampaign(pool, input, header.getFormatVersion()));
        }
        header.getGroupsList().forEach(group -> groups.putGroup(new CampaignGroup(group)));
    }

    private Message applyCommand(Command command, long leaderNonce, Step step, PreparedSearches searches) {
        switch (command.getKindCase()) {
            case REPORTS -> {
                ReportReply.Builder reply = ReportReply.newBuilder();
                WorkerIdentity worker = command.getReports().getWorker();
                command.getReports()
                        .getReportsList()
                        .forEach(report -> reply.addDispositions(applyReport(report, worker, step)));
                return reply.build();
            }
            case SUBMISSION -> {
                return applySubmission(command.getSubmission(), step, searches);
            }
            case LEADER_START -> applyLeaderStart(command.getLeaderStart(), leaderNonce, step);
            case VERDICT -> applyVerdict(command.getVerdict(), step);
            case STOP -> applyStop(command.getStop(), step);
            case WORKER_CHANGE -> membership.applyWorkerChange(command.getWorkerChange(), step.timeMs());
            case MEMBERSHIP_CHANGE -> membership.applyRequest(command.getMembershipChange());
            case REPLAY_CAMPAIGN_ID -> {
                Campaign campaign = getCampaign(command.getReplayCampaignId());
                heapGuard.runGuarded(campaign, step, ownStep -> campaign.replayPart(searches));
            }
            case END_PART ->
                putCampaign(getCampaign(command.getEndPart().getCampaignId()).applyEndPart(command.getEndPart(), step));
            case DELAYED_TASK -> {
                Campaign campaign = getCampaign(command.getDelayedTask().getCampaignId());
                runIfRunning(
                        campaign,
                        step,
                        ownStep -> campaign.applyDelay(command.getDelayedTask().getTaskId(), ownStep));
            }
            case KIND_NOT_SET -> {}
        }
        return Empty.getDefaultInstance();
    }

    private Disposition applyReport(TaskReport report, WorkerIdentity worker, Step step) {
        Campaign campaign = campaignsById.get(report.getCampaignId());
        if (campaign == null) {
            return Disposition.DISPOSITION_DISCARDED;
        }
        return heapGuard.callGuarded(campaign, step, ownStep -> {
            Supplier<Disposition> action = () -> campaign.applyReport(report, worker, membership, ownStep);
            return campaign.isRunning()
                    ? SearchGuard.callGuarded(campaign, ownStep, Disposition.DISPOSITION_DISCARDED, action)
                    : action.get();
        });
    }

    private void runIfRunning(Campaign campaign, Step step, Consumer<Step> action) {
        heapGuard.runGuarded(campaign, step, ownStep -> {
            if (campaign.isRunning()) {
                SearchGuard.runGuarded(campaign, ownStep, () -> action.accept(ownStep));
            }
        });
    }

    private SubmitReply applySubmission(Submission submission, Step step, PreparedSearches searches) {
        SubmitRequest request = submission.getRequest();
        CampaignDefinition definition = Submissions.upgradeDefinition(request.getDefinition());
        Campaign campaign = findCampaign(definition).orElse(null);
        CampaignGroup group =
                step.hasGroups() ? groups.resolveGroup(request, campaign).orElse(null) : null;
        if (campaign != null && !Submissions.isSameCampaign(campaign.getDefinition(), definition, step)) {
            campaign.discardReplay();
            throw new InputException("the submission key '" + definition.getSubmissionKey() + "' belongs to campaign "
                    + campaign.getId() + ", which has another target or other search options");
        }
        if (group != null && CampaignGroups.isBlocked(request, group)) {
            return SubmitReply.newBuilder()
                    .setCampaignId(campaign == null ? group.getId() : campaign.getId())
                    .setIsCancelled(true)
                    .build();
        }
        boolean isNew = campaign == null;
        if (campaign == null) {
            checkCampaignLimit(step);
            campaign = Submissions.createCampaign(
                    ++lastCampaignId, definition, submission.getEpochMs(), pool, step, searches);
        } else if (groups.requestsResume(request, campaign)) {
            // The releases without end records resumed a campaign beyond the limit.
            if (step.hasEndRecords()
                    && !campaign.getEndRecords().isOpen(step)
                    && campaign.canResume(definition, step)) {
                checkCampaignLimit(step);
            }
            campaign.adoptSearch(searches);
            Campaign resumed = campaign;
            heapGuard.runGuarded(resumed, step, ownStep -> resumed.resumeCampaign(definition, ownStep));
        } else {
            campaign.checkVersion(definition);
        }
        putCampaign(campaign);
        if (step.hasGroups()) {
            groups.addSubmission(request, campaign.getId(), group);
        }
        return SubmitReply.newBuilder()
                .setCampaignId(campaign.getId())
                .setCreated(isNew)
                .build();
    }

    private void applyStop(StopProposal stop, Step step) {
        Campaign campaign = getCampaign(stop.getCampaignId());
        if (stop.getExtent() == StopExtent.STOP_EXTENT_PART) {
            runIfRunning(campaign, step, ownStep -> campaign.applyStop(stop, ownStep));
            if (stop.getDiscardsSearch()) {
                campaign.getEndRecords().logSearchLoss(step);
            }
            return;
        }
        CampaignGroup group = groups.getGroup(campaign.getId());
        if (stop.getExtent() == StopExtent.STOP_EXTENT_WITHDRAWAL) {
            group.markWithdrawn();
        } else {
            group.markCancelled();
        }
        group.listCampaignIds().stream()
                .map(this::getCampaign)
                .forEach(part -> runIfRunning(part, step, ownStep -> part.applyStop(stop, ownStep)));
    }

    private void checkCampaignLimit(Step step) {
        if (campaignsById.values().stream()
                        .filter(campaign -> campaign.getEndRecords().isOpen(step))
                        .count()
                >= MAX_RUNNING_CAMPAIGN_COUNT) {
            campaignsById.values().forEach(Campaign::discardReplay);
            throw new CapacityException(MAX_RUNNING_CAMPAIGN_COUNT
                    + " campaigns are running, which is the limit; wait for one to end, or cancel one");
        }
    }

    /** Returns the campaign with the submission key of {@code definition}. */
    public Optional<Campaign> findCampaign(CampaignDefinition definition) {
        return campaignsById.values().stream()
                .filter(other -> other.getSubmissionKey().equals(definition.getSubmissionKey()))
                .findFirst();
    }

    private void applyLeaderStart(LeaderStart start, long leaderNonce, Step step) {
        campaignsById.values().forEach(campaign -> campaign.getEndRecords().applyLeaderStart(step));
        if (leaders.stream().noneMatch(leader -> leader.getLeaderNonce() == leaderNonce)) {
            leaders.add(LogPosition.newBuilder()
                    .setLeaderNonce(leaderNonce)
                    .setIndex(appliedIndex)
                    .build());
        }
        if (leaders.size() > MAX_LEADER_COUNT) {
            leaders.remove(0);
        }
        if (start.getMayBeOwnBackup()) {
            membership.applyAmbiguousRestore(
                    start.getRestoreId(), start.getInitialMinWorkers(), start.getConfiguredWorkerIdsList());
        } else {
            membership.applyRestore(start.getRestoreId(), start.getInitialMinWorkers());
        }
        membership.initializeMinWorkers(start.getInitialMinWorkers());
        retention = start.getRetention();
    }

    private void applyVerdict(VerdictProposal proposal, Step step) {
        if (proposal.getMembershipVersion() == membership.getVersion()
                && membership.getMemberCount() >= membership.getMinWorkers()) {
            Campaign campaign = getCampaign(proposal.getCampaignId());
            runIfRunning(campaign, step, ownStep -> campaign.applyVerdict(proposal, membership, ownStep));
        }
    }

    /** Earlier formats delete each part separately. A deleted campaign frees its key, so their later ids depend on that. */
    private void enforceRetention(Step step) {
        Stream<List<Campaign>> partLists = step.hasGroups()
                ? groups.getGroups().stream()
                        .map(group -> group.listCampaignIds().stream()
                                .map(this::getCampaign)
                                .toList())
                : campaignsById.values().stream().map(List::of);
        RetentionRule.selectExpired(partLists, retention, timeMs).forEach(this::deleteCampaign);
    }

    private void putCampaign(Campaign campaign) {
        campaignsById.put(campaign.getId(), campaign);
        if (campaign.isRunning()) {
            runningCampaignsById.put(campaign.getId(), campaign);
        }
    }

    private void deleteCampaign(Campaign campaign) {
        groups.removeGroup(campaign.getId());
        campaignsById.remove(campaign.getId());
        runningCampaignsById.remove(campaign.getId());
        campaign.getData().getLists().forEach(ItemList::clearItems);
    }

    private static void checkFormatVersion(int version) {
        if (!READABLE_FORMAT_VERSIONS.contains(version)) {
            throw new IllegalStateException(
                    "the log has format version " + version + "; this ldfi reads versions " + READABLE_FORMAT_VERSIONS);
        }
    }
}
