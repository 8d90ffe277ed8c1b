package org.ldfi.campaign;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.CancelRequest;
import org.ldfi.campaign.proto.ClusterStatus;
import org.ldfi.campaign.proto.ClusterStatusRequest;
import org.ldfi.campaign.proto.DefinitionRequest;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ExportRequest;
import org.ldfi.campaign.proto.ExportSection;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.ProgressSample;
import org.ldfi.campaign.proto.StatusRequest;
import org.ldfi.campaign.proto.StopExtent;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.campaign.proto.SubmitRequest;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.FailingSetCodec;
import org.ldfi.solver.Finding;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.proto.CountedExperimentMessage;
import org.ldfi.solver.proto.FindingMessage;

/**
 * A blocking client. Each call is repeated while the cluster has no leader, and throws {@link UnavailableException}
 * when that has lasted for the timeout, or {@link InputException} for a request that can never succeed.
 */
public final class CampaignClient {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);
    private static final long CALL_TIMEOUT_MS = 30_000;
    private static final long RETRY_DELAY_MS = 100;

    private final ClientService service;
    private final long timeoutMs;
    private final LongSupplier callLimitMs;

    public CampaignClient(ClientService service) {
        this(service, DEFAULT_TIMEOUT);
    }

    public CampaignClient(ClientService service, Duration timeout) {
        this(service, timeout.toMillis(), () -> Long.MAX_VALUE);
    }

    private CampaignClient(ClientService service, long timeoutMs, LongSupplier callLimitMs) {
        this.service = service;
        this.timeoutMs = timeoutMs;
        this.callLimitMs = callLimitMs;
    }

    /** Returns a client whose calls also fail after the time that {@code limitMs} gives at their start. */
    public CampaignClient withCallLimit(LongSupplier limitMs) {
        return new CampaignClient(service, timeoutMs, limitMs);
    }

    /** Submits a campaign, or returns the one that has its submission key. */
    public SubmitReply submitCampaign(CampaignDefinition definition) {
        return submitRequest(
                SubmitRequest.newBuilder().setDefinition(definition).build());
    }

    /** As {@link #submitCampaign}, but an existing campaign gets these budgets, and continues if it ended without an answer. */
    public SubmitReply submitOrResume(CampaignDefinition definition) {
        return submitRequest(SubmitRequest.newBuilder()
                .setDefinition(definition)
                .setResume(true)
                .build());
    }

    SubmitReply submitRequest(SubmitRequest request) {
        CompletableFuture<Boolean> deadline = startTimer(callLimitMs.getAsLong());
        try {
            do {
                SubmitReply reply = callWithRetries(() -> service.submitCampaign(request));
                if (!reply.getIsReplaying()) {
                    return reply;
                }
            } while (!deadline.isDone());
            throw new UnavailableException("the leader is still replaying the campaign's results for its resume");
        } finally {
            deadline.cancel(false);
        }
    }

    public CampaignStatus getStatus(long campaignId) {
        return getStatus(campaignId, Duration.ZERO);
    }

    /** Returns the status as soon as the campaign has ended, or after {@code wait}, which is at most 10 s. */
    public CampaignStatus getStatus(long campaignId, Duration wait) {
        StatusRequest request = StatusRequest.newBuilder()
                .setCampaignId(campaignId)
                .setWaitMs(Math.min(wait.toMillis(), CALL_TIMEOUT_MS / 3))
                .build();
        return callWithRetries(() -> service.getStatus(request));
    }

    /**
     * Waits until the campaign has ended, passing each status to {@code listener} at {@code interval}.
     *
     * @throws InputException if the campaign has no injection point in scope
     */
    public CampaignStatus awaitEnd(long campaignId, Duration interval, Consumer<CampaignStatus> listener) {
        while (true) {
            CampaignStatus status = checkScope(getStatus(campaignId, interval));
            listener.accept(status);
            if (hasEnded(status)) {
                return status;
            }
        }
    }

    /** Throws {@link CampaignChangedException} unless the campaign is still in the state that {@code status} describes. */
    public void checkUnchanged(CampaignStatus status) {
        long campaignId = status.getSummary().getCampaignId();
        if (getStatus(campaignId).getRevision() != status.getRevision()) {
            throw new CampaignChangedException(campaignId);
        }
    }

    /**
     * Returns the status that an export of the campaign bears out. A reconstructed result lacks most failing sets, so it
     * is not complete for any size: a mesh with a verdict is searched again, and any other verdict is refused.
     *
     * @param searchTimeout how long to wait for that search, before the status of the running campaign is returned
     */
    public CampaignStatus getExportableStatus(long campaignId, Duration searchTimeout) {
        CampaignStatus status = checkScope(getStatus(campaignId));
        if (!status.getIsReconstructed()) {
            return status;
        }
        if (status.getSummary().getStopReason() != StopReason.STOP_REASON_COMPLETE) {
            return status.toBuilder()
                    .setSummary(status.getSummary().toBuilder().clearCompleteUpTo())
                    .build();
        }
        CampaignDefinition definition = getDefinition(campaignId);
        if (definition.getTarget().getSpecification().isEmpty()) {
            throw new InputException("campaign " + campaignId
                    + " ended under an earlier release that saved no snapshot of it, so its failing sets and its lineage cannot be exported; 'ldfi status' shows its verdict and findings; to search again, repeat its submission with --key "
                    + definition.getSubmissionKey() + " --resume");
        }
        submitOrResume(definition.toBuilder()
                .clearMaxExperiments()
                .clearMaxDurationMs()
                .build());
        CompletableFuture<Boolean> deadline = startTimer(searchTimeout.toMillis());
        do {
            status = checkScope(getStatus(campaignId, searchTimeout));
        } while (!hasEnded(status) && !deadline.isDone());
        return status;
    }

    public static boolean hasEnded(CampaignStatus status) {
        return status.getSummary().getStopReason() != StopReason.STOP_REASON_NONE;
    }

    /** Returns the findings, whose experiments include the campaign's given faults. */
    public static List<Finding> decodeFindings(CampaignStatus status) {
        FaultFilter filter = FaultFilter.DEFAULT.withGiven(FaultSet.parse(status.getGivenFaultsList()));
        return status.getFindingsList().stream()
                .map(item -> SolverCodec.decodeFinding(SolverCodec.parseMessage(FindingMessage.parser(), item)))
                .map(finding -> new Finding(
                        finding.id(),
                        finding.cause(),
                        filter.addGivenFaults(finding.experiment()),
                        finding.requestIndex(),
                        finding.judgement(),
                        finding.faultSetCount(),
                        finding.affectedRequestCount()))
                .toList();
    }

    public CampaignDefinition getDefinition(long campaignId) {
        return callWithRetries(() -> service.getDefinition(
                DefinitionRequest.newBuilder().setCampaignId(campaignId).build()));
    }

    /** Ends one part. The others of its group continue. */
    public CampaignStatus cancelCampaign(long campaignId) {
        return stopParts(campaignId, StopExtent.STOP_EXTENT_PART);
    }

    /** Ends every part of the group of {@code campaignId}, which then refuses further parts. */
    public void cancelGroup(long campaignId) {
        stopParts(campaignId, StopExtent.STOP_EXTENT_GROUP);
    }

    void withdrawGroup(long campaignId) {
        stopParts(campaignId, StopExtent.STOP_EXTENT_WITHDRAWAL);
    }

    private CampaignStatus stopParts(long campaignId, StopExtent extent) {
        return callWithRetries(() -> service.cancelCampaign(CancelRequest.newBuilder()
                .setCampaignId(campaignId)
                .setExtent(extent)
                .build()));
    }

    /** Returns every part of every group. */
    public List<CampaignSummary> listCampaigns() {
        return callWithRetries(() -> service.listCampaigns(ListRequest.getDefaultInstance()))
                .getCampaignsList();
    }

    /** Returns the groups in order of submission. Those with several parts lack their manifests. */
    public List<GroupStatus> listGroups() {
        return readGroups(ListRequest.getDefaultInstance());
    }

    public Optional<GroupStatus> findGroup(String key) {
        return readGroups(ListRequest.newBuilder().setKey(key).build()).stream().findFirst();
    }

    /** Returns the group that has the part {@code campaignId}. */
    public GroupStatus getGroup(long campaignId) {
        return awaitGroup(campaignId, List.of(), Duration.ZERO);
    }

    /** As {@link #getGroup}, as soon as one of {@code awaitedIds} has ended, or after {@code wait}, which is at most 10 s. */
    public GroupStatus awaitGroup(long campaignId, Collection<Long> awaitedIds, Duration wait) {
        return readGroups(ListRequest.newBuilder()
                        .setCampaignId(campaignId)
                        .addAllAwaitedCampaignIds(awaitedIds)
                        .setWaitMs(Math.min(wait.toMillis(), CALL_TIMEOUT_MS / 3))
                        .build())
                .get(0);
    }

    /** Sets {@link GroupStatus#isDriven} of the group {@code key} for some seconds, or clears it. */
    public void sendHeartbeat(String key, boolean isDriving) {
        callWithRetries(() -> service.sendHeartbeat(DriverHeartbeat.newBuilder()
                .setGroupKey(key)
                .setIsDriving(isDriving)
                .build()));
    }

    private List<GroupStatus> readGroups(ListRequest request) {
        return GroupStatus.fromReply(callWithRetries(() -> service.listCampaigns(request)));
    }

    public ClusterStatus getClusterStatus() {
        return callWithRetries(() -> service.getClusterStatus(ClusterStatusRequest.getDefaultInstance()));
    }

    public ClusterStatus changeMembership(MembershipRequest request) {
        return callWithRetries(() -> service.changeMembership(request));
    }

    /** Passes each counted experiment to {@code consumer}, in the order of the log. */
    public void exportExperiments(long campaignId, Consumer<CountedExperiment> consumer) {
        exportSection(
                campaignId,
                ExportSection.EXPORT_SECTION_EXPERIMENTS,
                item -> consumer.accept(SolverCodec.decodeCountedExperiment(
                        SolverCodec.parseMessage(CountedExperimentMessage.parser(), item))));
    }

    public FailingSetDiagram exportFailingSets(long campaignId) {
        List<ByteString> items = new ArrayList<>();
        exportSection(campaignId, ExportSection.EXPORT_SECTION_FAILING_SETS, items::add);
        return FailingSetCodec.decodeItems(items);
    }

    public void exportLineageDeltas(long campaignId, Consumer<ByteString> consumer) {
        exportSection(campaignId, ExportSection.EXPORT_SECTION_LINEAGE_DELTAS, consumer);
    }

    public List<ProgressSample> exportProgress(long campaignId) {
        List<ProgressSample> samples = new ArrayList<>();
        exportSection(
                campaignId,
                ExportSection.EXPORT_SECTION_PROGRESS,
                item -> samples.add(SolverCodec.parseMessage(ProgressSample.parser(), item)));
        return samples;
    }

    private void exportSection(long campaignId, ExportSection section, Consumer<ByteString> consumer) {
        ExportRequest.Builder request =
                ExportRequest.newBuilder().setCampaignId(campaignId).setSection(section);
        ExportReply previous = null;
        while (previous == null || !previous.getLast()) {
            ExportReply reply = callWithRetries(() -> service.exportPage(request.build()));
            if (previous != null && reply.getRevision() != previous.getRevision()) {
                throw new CampaignChangedException(campaignId);
            }
            reply.getItemsList().forEach(consumer);
            request.setOffset(request.getOffset() + reply.getItemsCount());
            previous = reply;
        }
    }

    private static CampaignStatus checkScope(CampaignStatus status) {
        if (status.getSummary().getHasEmptyScope()) {
            throw new InputException(status.getSummary().getStopMessage());
        }
        return status;
    }

    private <T> T callWithRetries(Supplier<CompletableFuture<T>> method) {
        long limitMs = callLimitMs.getAsLong();
        CompletableFuture<Boolean> retryDeadline = startTimer(Math.min(timeoutMs, limitMs));
        CompletableFuture<Boolean> callDeadline = startTimer(limitMs);
        try {
            while (true) {
                try {
                    return awaitReply(method.get(), callDeadline);
                } catch (UnavailableException exception) {
                    Thread.sleep(RETRY_DELAY_MS);
                    if (retryDeadline.isDone() || callDeadline.isDone()) {
                        throw exception;
                    }
                }
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new CancellationException("interrupted while waiting for the coordinator");
        } finally {
            retryDeadline.cancel(false);
            callDeadline.cancel(false);
        }
    }

    /** Returns a future that completes after {@code delayMs}, so that this class needs no clock. */
    private static CompletableFuture<Boolean> startTimer(long delayMs) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
    }

    private <T> T awaitReply(CompletableFuture<T> future, CompletableFuture<Boolean> deadline)
            throws InterruptedException {
        long waitMs = Math.min(timeoutMs, CALL_TIMEOUT_MS) + CALL_TIMEOUT_MS / 3;
        try {
            CompletableFuture.anyOf(future, deadline).get(waitMs, TimeUnit.MILLISECONDS);
            if (!future.isDone()) {
                throw new UnavailableException("no coordinator answered in time");
            }
            return future.get();
        } catch (TimeoutException exception) {
            throw new UnavailableException("no coordinator answered within " + waitMs + " ms", exception);
        } catch (ExecutionException exception) {
            throw Futures.unwrapFailure(exception) instanceof RuntimeException cause
                    ? cause
                    : new IllegalStateException(exception);
        } finally {
            future.cancel(false);
        }
    }
}
