package org.ldfi.campaign.worker;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.MachineIds;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.WorkerService;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.Discovery;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.HeldCampaign;
import org.ldfi.campaign.proto.LeaveRequest;
import org.ldfi.campaign.proto.PollReply;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.state.Discoveries;
import org.ldfi.campaign.state.Verifications;
import org.ldfi.solver.SearchVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker. It keeps one poll outstanding, which is both its heartbeat and its request for leases. Bulk data comes
 * in other calls, so that it never delays a poll. It holds nothing that the cluster cannot compute again.
 *
 * <p>The public methods are thread-safe; everything else runs on the event loop. The executor runs the tasks, merges
 * lineage and closes targets, so it needs more threads than there are slots.
 */
public final class Worker {
    private static final Logger LOGGER = LoggerFactory.getLogger(Worker.class);
    /** Leaves 3 s to stop the services before the eviction, with which another machine gets the turn. */
    private static final long TURN_TIMEOUT_MS = 5_000;

    private static final long POLL_TIMEOUT_MS = 2_500;

    private static final long SHUTDOWN_TIMEOUT_MS = 3_000;
    private static final long MAX_RETRY_DELAY_MS = 200;
    private static final int WARNING_FAILURE_COUNT = 20;

    private final WorkerOptions options;
    private final WorkerIdentity identity;
    private final WorkerService service;
    private final TargetProvider targetProvider;
    private final EventLoop loop;
    private final Executor executor;
    private final Reporter reporter;
    private final ChunkClient chunks;
    private final Slots slots;
    private final MemoryGovernor memory;
    private final StallMeter stalls;
    private final Map<Long, LoadedCampaign> campaignsById = new LinkedHashMap<>();
    /** Has one element for each call of {@link #stopTargets} that is in progress. */
    private final List<LoadedCampaign> stoppingCampaigns = new ArrayList<>();

    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private PollReply lastReply = PollReply.getDefaultInstance();
    private long pollSequence;
    private long attemptSequence;
    private int pollTimeoutCount;
    private int pollFailureCount;
    private int resetCount;
    private long lastReplyTimeMs;
    private boolean stopping;
    private boolean leaving;

    public Worker(
            WorkerOptions options,
            WorkerService service,
            TargetProvider targetProvider,
            EventLoop loop,
            Executor executor) {
        this(options, service, targetProvider, loop, executor, new JvmHeapMonitor());
    }

    public Worker(
            WorkerOptions options,
            WorkerService service,
            TargetProvider targetProvider,
            EventLoop loop,
            Executor executor,
            HeapMonitor heap) {
        this.options = options;
        this.identity = WorkerIdentity.newBuilder()
                .setWorkerId(options.workerId())
                .setMachine(options.machine())
                .setIncarnation(loop.createNonce())
                .setSearchVersion(SearchVersion.CURRENT)
                .build();
        this.service = service;
        this.targetProvider = targetProvider;
        this.loop = loop;
        this.executor = executor;
        this.reporter = new Reporter(identity, service, loop, this::onAcknowledged);
        this.chunks = new ChunkClient(service, loop, () -> lastReply.getPosition());
        this.memory = new MemoryGovernor(heap, loop, options.slotCount(), campaignsById::size);
        this.stalls = new StallMeter(loop);
        this.slots = new Slots(memory, loop, executor, () -> !reporter.isBacklogged(), this::onTaskFinished);
    }

    public void start() {
        stalls.start(this::checkMemory);
        loop.execute(this::sendPoll);
    }

    /** Completes after {@link #shutdown}, or after the operator has retired this worker. */
    public CompletableFuture<Void> getTermination() {
        return termination;
    }

    /**
     * Gives up the unfinished tasks, delivers the finished ones and leaves the membership. It completes within a few
     * seconds even if no leader answers.
     */
    public CompletableFuture<Void> shutdown() {
        loop.execute(this::beginShutdown);
        return termination;
    }

    private void beginShutdown() {
        if (stopping) {
            return;
        }
        stopping = true;
        unloadAllCampaigns();
        loop.schedule(SHUTDOWN_TIMEOUT_MS, () -> {
            reporter.discardReports();
            termination.complete(null);
        });
        reporter.flushQueue();
        onAcknowledged();
    }

    private void onAcknowledged() {
        slots.startTasks();
        if (stopping && !leaving && reporter.isIdle()) {
            leaving = true;
            sendLeave();
        }
    }

    private void sendLeave() {
        if (!termination.isDone()) {
            Calls.awaitReply(
                    loop,
                    service.leaveCluster(
                            LeaveRequest.newBuilder().setWorker(identity).build()),
                    POLL_TIMEOUT_MS,
                    reply -> termination.complete(null),
                    failure -> loop.schedule(Calls.RETRY_DELAY_MS, this::sendLeave));
        }
    }

    private void sendPoll() {
        if (stopping) {
            return;
        }
        CompletableFuture<PollReply> call = service.pollLeader(buildPoll());
        Calls.awaitReply(
                loop, call, Calls.scaleTimeout(POLL_TIMEOUT_MS, pollTimeoutCount), this::onPollReply, failure -> {
                    if (pollFailureCount == WARNING_FAILURE_COUNT) {
                        LOGGER.warn(
                                "no leader has answered the last {} polls; retrying: {}",
                                WARNING_FAILURE_COUNT,
                                failure.toString());
                    }
                    pollTimeoutCount += call.isCancelled() ? 1 : 0;
                    // The first retries are quick, because each may only try the next coordinator.
                    loop.schedule(Math.min(MAX_RETRY_DELAY_MS, 10L * pollFailureCount++), this::sendPoll);
                });
    }

    private PollRequest buildPoll() {
        Map<Long, HeldCampaign.Builder> heldById = new LinkedHashMap<>();
        campaignsById.forEach((id, campaign) -> heldById.put(
                id,
                HeldCampaign.newBuilder()
                        .setCampaignId(id)
                        .setDiscoveryCount(campaign.discoveries.getLoggedCount())
                        .setLineageVersion(campaign.getRequestedVersion())
                        .addAllTaskIds(campaign.taskIds)));
        reporter.streamUnacknowledged().forEach(report -> {
            HeldCampaign.Builder held = heldById.get(report.getCampaignId());
            if (held != null) {
                held.addTaskIds(report.getTaskId());
            }
        });
        PollRequest.Builder request = PollRequest.newBuilder()
                .setWorker(identity)
                .setSequence(++pollSequence)
                .setSlotCount(memory.getSlotLimit())
                .setIsShortOfMemory(memory.isShortOfMemory())
                .setMaxHeapMib(memory.getMaxHeapMib())
                .setBarrier(lastReply.getBarrier())
                .addAllActiveTargetNames(listActiveTargetNames())
                .putAllLabels(options.labels());
        if (lastReply.hasPosition()) {
            request.setPosition(lastReply.getPosition());
        }
        heldById.values().forEach(request::addCampaigns);
        return request.build();
    }

    private List<String> listActiveTargetNames() {
        return Stream.of(
                        campaignsById.values().stream().filter(campaign -> !campaign.taskIds.isEmpty()),
                        slots.streamRunningCampaigns(),
                        stoppingCampaigns.stream())
                .flatMap(Function.identity())
                .flatMap(campaign -> Stream.ofNullable(campaign.definition))
                .filter(definition -> !definition.getTarget().getIsSelfContained())
                .map(definition -> definition.getTarget().getName())
                .distinct()
                .toList();
    }

    private void onPollReply(PollReply reply) {
        if (stopping) {
            return;
        }
        pollTimeoutCount = 0;
        pollFailureCount = 0;
        endExpiredTurns();
        lastReplyTimeMs = loop.getTimeMs();
        if (reply.getRetired()) {
            LOGGER.info("worker {} has been retired", options.workerId());
            beginShutdown();
            return;
        }
        if (reply.getReset()) {
            LOGGER.warn("the cluster's log no longer holds this worker's tasks; discarding them");
            resetCount++;
            unloadAllCampaigns();
            reporter.discardReports();
        }
        lastReply = reply.toBuilder().clearCampaigns().build();
        reporter.setPosition(reply.getPosition());
        reply.getCampaignsList().forEach(this::applyUpdate);
        unloadIdleCampaigns();
        if (campaignsById.values().stream().anyMatch(campaign -> campaign.discoveries.needsOneMachine())) {
            loop.schedule(TURN_TIMEOUT_MS, this::endExpiredTurns);
        }
        slots.startTasks();
        sendPoll();
    }

    /** Stops the targets that only one machine may run at a time, if the leader may soon give the turn to another. */
    private void endExpiredTurns() {
        if (loop.getTimeMs() - lastReplyTimeMs >= TURN_TIMEOUT_MS) {
            List.copyOf(campaignsById.values()).stream()
                    .filter(campaign -> campaign.discoveries.needsOneMachine() && !campaign.taskIds.isEmpty())
                    .forEach(this::unloadCampaign);
        }
    }

    private void applyUpdate(CampaignUpdate update) {
        LoadedCampaign campaign = campaignsById.get(update.getCampaignId());
        if (update.getEnded()) {
            if (campaign != null) {
                unloadCampaign(campaign);
            }
            return;
        }
        if (campaign == null) {
            if (!update.hasDefinition() || (update.getLeasesCount() == 0 && memory.isShortOfMemory())) {
                // Without a definition, the campaign was unloaded after the poll was sent. The next poll gives its
                // leases back.
                return;
            }
            campaign = new LoadedCampaign(
                    update.getCampaignId(), createDiscoveries(update.getCampaignId()), chunks, this::scheduleAdvance);
            campaignsById.put(campaign.id, campaign);
        } else if (update.getDiscoveriesList().stream()
                .anyMatch(discovery -> !discovery.getRestartReason().isEmpty())) {
            LoadedCampaign successor = campaign.createSuccessor();
            unloadCampaign(campaign);
            if (successor.definition == null) {
                // The next poll asks for the definition again.
                return;
            }
            campaign = successor;
            campaignsById.put(campaign.id, campaign);
        }
        if (update.getRevokedTaskIdsCount() > 0) {
            LongSet revokedIds = new LongOpenHashSet(update.getRevokedTaskIdsList());
            campaign.revokeLeases(revokedIds);
            slots.revokeTasks(campaign, revokedIds);
        }
        if (campaign.targets != null && update.getDiscoveriesList().stream().anyMatch(Discovery::getNeedsOneMachine)) {
            // Idle copies of the services would keep running during the turns of other machines.
            stopTargets(campaign, campaign.targets::discardFactory);
        }
        campaign.applyUpdate(update);
        advanceCampaign(campaign);
    }

    private WorkerDiscoveries createDiscoveries(long campaignId) {
        int initialResetCount = resetCount;
        return new WorkerDiscoveries(
                options.machine().equals(MachineIds.EMBEDDED),
                discoveries -> loop.execute(() -> {
                    // After a reset, campaignId may name another campaign.
                    if (resetCount == initialResetCount) {
                        reporter.addReport(
                                TaskReport.newBuilder()
                                        .setCampaignId(campaignId)
                                        .setTaskId(Discoveries.TASK_ID)
                                        .addAllDiscoveries(discoveries)
                                        .build(),
                                true);
                    }
                }));
    }

    private void scheduleAdvance(LoadedCampaign campaign) {
        loop.execute(() -> {
            advanceCampaign(campaign);
            slots.startTasks();
        });
    }

    /** Queues the leases whose blobs have arrived, and merges new deltas before a task has to wait for that. */
    private void advanceCampaign(LoadedCampaign campaign) {
        if (campaign.definition == null || campaign.unloaded) {
            return;
        }
        if (campaign.targets == null) {
            campaign.discoveries.definition = campaign.definition;
            campaign.targets = new TargetPool(targetProvider, campaign.definition.getTarget(), campaign.discoveries);
        }
        boolean isNew = campaign.runner == null;
        TaskRunner runner = campaign.runner != null
                ? campaign.runner
                : new TaskRunner(campaign.definition, campaign.targets, campaign.unmergedDeltas, loop, stalls);
        campaign.runner = runner;
        boolean hasNewJob = false;
        for (LoadedCampaign.PendingLease pending : campaign.pollReadyLeases()) {
            hasNewJob |= pending.lease.getTask().hasJob();
            if (pending.lease.getTask().getId() == Verifications.TASK_ID) {
                runner.abandonExperiments();
                slots.abandonTasks(campaign);
            }
            slots.enqueueAttempt(new Attempt(campaign, runner, pending.lease, pending.attachment));
        }
        // A merge waits for running solver jobs, and would block every other task meanwhile.
        if ((isNew || !campaign.unmergedDeltas.isEmpty())
                && !campaign.preparing
                && !hasNewJob
                && campaign.runningJobCount == 0) {
            campaign.preparing = true;
            executor.execute(() -> {
                runner.prepareTasks(isNew);
                loop.execute(() -> campaign.preparing = false);
            });
        }
    }

    private void onTaskFinished(LoadedCampaign campaign, TaskReport.Builder report) {
        if (campaign.unloaded) {
            return;
        }
        boolean hasExhaustedHeap = report.getFailure().getKind() == FailureKind.FAILURE_KIND_MEMORY;
        if (hasExhaustedHeap && campaignsById.size() > 1) {
            report.getFailureBuilder().setKind(FailureKind.FAILURE_KIND_WORKER);
        }
        report.setSequence(++attemptSequence);
        if (report.hasFailure()) {
            report.getFailureBuilder().setWorker(identity).setAttemptSequence(attemptSequence);
        }
        boolean isUrgent = slots.needsTasks() || !report.getResult().hasRan();
        reporter.addReport(report.build(), isUrgent);
        // The solver's caches of earlier jobs would otherwise leave the next attempt no more room.
        if (hasExhaustedHeap || (campaign.runner != null && campaign.runner.isBroken())) {
            unloadCampaign(campaign);
        }
    }

    private void checkMemory() {
        boolean wasShort = memory.isShortOfMemory();
        MemoryGovernor.Pressure pressure = memory.checkHeap();
        if (pressure == MemoryGovernor.Pressure.NONE) {
            return;
        }
        if (!wasShort) {
            LOGGER.warn("the heap of {} MiB is nearly full; taking less work", memory.getMaxHeapMib());
        }
        slots.shedTasks(pressure == MemoryGovernor.Pressure.THRASHING ? 0 : memory.getSlotLimit());
        unloadIdleCampaigns();
    }

    /** Frees the lineage of campaigns without a task, oldest first, until the number is within the limit. */
    private void unloadIdleCampaigns() {
        for (LoadedCampaign campaign : List.copyOf(campaignsById.values())) {
            if (campaign.taskIds.isEmpty() && campaignsById.size() > memory.getCampaignLimit()) {
                unloadCampaign(campaign);
            }
        }
    }

    private void unloadAllCampaigns() {
        List.copyOf(campaignsById.values()).forEach(this::unloadCampaign);
    }

    private void unloadCampaign(LoadedCampaign campaign) {
        campaignsById.remove(campaign.id);
        campaign.unloaded = true;
        campaign.cancelDownloads();
        slots.dropCampaign(campaign);
        if (campaign.targets != null) {
            stopTargets(campaign, campaign.targets::close);
        }
    }

    /** Runs {@code stopAction} on the executor. Until it ends, polls name the target of {@code campaign} as active. */
    private void stopTargets(LoadedCampaign campaign, Runnable stopAction) {
        stoppingCampaigns.add(campaign);
        executor.execute(() -> {
            try {
                stopAction.run();
            } finally {
                loop.execute(() -> stoppingCampaigns.remove(campaign));
            }
        });
    }
}
