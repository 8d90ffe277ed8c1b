package org.ldfi.cli;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignChangedException;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.WarmStart;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SolverCodec;

/**
 * Runs the parts of a campaign, several at once, and exports each when it has ended. A part stays pending until the coordinator has
 * acknowledged it, and running until it is exported, so a step that an outage has interrupted is simply repeated.
 */
final class CampaignDriver {
    /** Half of a cluster's limit of running campaigns, which leaves the rest to other clients. */
    private static final int MAX_RUNNING_COUNT = 50;
    /** The first rounds of a part keep about this many workers busy. More running parts would only take memory. */
    private static final int WORKERS_PER_PART = 4;

    /** A part with slow experiments keeps about 18 workers busy. The excess fills the gaps between rounds. */
    private static final int WORKERS_PER_SLOW_PART = 10;

    private static final long MIN_SLOW_DELAY_MS = 1000;
    private static final int MIN_RUNNING_COUNT = 2;

    /** Each submission sends a whole definition, so a full cluster gets few of them. */
    static final Duration CAPACITY_RETRY_INTERVAL = Duration.ofSeconds(2);

    private final CampaignPlan plan;
    private final CampaignOutput output;
    private final CampaignHost host;
    private final CampaignClient client;
    private final RunDeadline deadline;
    private final PrintWriter err;
    /** For the messages on the whole campaign. Each part has its own progress line. */
    private final ProgressDisplay display;

    private final GroupSubmitter submitter;
    private final BitSet completeIndexes;
    /** In the order of their start. */
    private final Map<Integer, Part> runningParts = new LinkedHashMap<>();

    private final Map<Integer, StopReason> exportedReasonsByIndex = new HashMap<>();
    /** The complete parts that do not run again. Their reports are written while the others search, within the time budget. */
    private final Queue<Integer> storedIndexes = new ArrayDeque<>();

    private PartQueue queue;
    /** The part that has left {@link #queue}, and that the coordinator has not acknowledged. */
    private @Nullable Part nextPart;

    private @Nullable CapacityException refusal;
    private long refusalNanos;
    private boolean isCancelled;

    /** The parts that are still in {@link #queue}, and that this command exports although an earlier one has submitted them. */
    private int adoptedCount;

    private volatile Optional<Long> campaignId = Optional.empty();

    private final class Part {
        final ProgressDisplay progress = ProgressDisplay.create(err);
        final int index;
        final CampaignDefinition definition;
        long campaignId;
        /** Whether the log has {@link #definition}, and not that of an earlier command. */
        boolean isCreated;
        /** Whether its budget was lowered after the deadline, which sends the whole definition. */
        boolean isStopped;

        @Nullable
        CampaignStatus status;

        Part(int index, CampaignDefinition definition) {
            this.index = index;
            this.definition = definition;
        }
    }

    CampaignDriver(CampaignPlan plan, CampaignOutput output, CampaignHost host, RunDeadline deadline, PrintWriter err) {
        this.plan = output.adoptPlan(plan);
        this.display = ProgressDisplay.create(err);
        this.output = output;
        this.host = host;
        this.client = host.getClient();
        this.deadline = deadline;
        this.err = err;
        this.submitter = new GroupSubmitter(client, this.plan.toGroupDefinition(), true);
        this.completeIndexes = output.findCompleteParts();
        this.queue = createQueue(new BitSet());
    }

    /** Returns the id of the campaign, once a part is submitted. Thread-safe. */
    Optional<Long> findCampaignId() {
        return campaignId;
    }

    /** @param repeatedIndexes the complete parts that are submitted again */
    private PartQueue createQueue(BitSet repeatedIndexes) {
        return new PartQueue(
                IntStream.range(0, plan.definitions().size())
                        .mapToObj(this::describePart)
                        .toList(),
                index -> !completeIndexes.get(index) || repeatedIndexes.get(index));
    }

    private PartQueue.Part describePart(int index) {
        CampaignDefinition definition = plan.definitions().get(index);
        return new PartQueue.Part(
                plan.manifest().parts().get(index).flow(),
                definition.getTarget().getSpecification().length(),
                definition.getSearchOptions().getFaultKindsCount(),
                definition.getSearchOptions().getMaxFaults());
    }

    /**
     * Returns when every part is exported, or the deadline or a cancellation has kept the others from starting.
     *
     * @throws UnavailableException if an outage has lasted until the deadline; {@link #publishOutage} then stores what is known
     */
    void runParts() {
        try (display) {
            repeatUntilAnswered(this::selectParts);
            output.storeInputs();
            awaitParts();
            repeatUntilAnswered(this::adoptLoggedParts);
            awaitParts();
        }
        int unstartedCount = queue.size() + (nextPart == null ? 0 : 1) - adoptedCount;
        if (unstartedCount > 0) {
            String parts = plan.isDivided() ? Formats.formatCount(unstartedCount, "part") : "the campaign";
            String remedy = " started; repeat the command with --output " + Formats.quotePath(output.getPath());
            recordStop(
                    isCancelled ? StopReason.STOP_REASON_CANCELLED : StopReason.STOP_REASON_MAX_DURATION,
                    isCancelled
                            ? "The campaign was cancelled before " + parts + remedy + " to resume it."
                            : "The time budget ran out before " + parts + remedy + " and a larger --max-duration."
                                    + (refusal == null ? "" : " The cluster was full: " + refusal.getMessage()));
        }
    }

    private void awaitParts() {
        while (!runningParts.isEmpty() || canStartPart()) {
            repeatUntilAnswered(() -> {
                startParts();
                pollParts();
            });
        }
    }

    /** If this command ends before it reaches a part that an earlier one has left in the log, that part is stopped and exported too. */
    private void adoptLoggedParts() {
        if (campaignId.isEmpty() || (queue.size() == 0 && nextPart == null)) {
            return;
        }
        List<Optional<CampaignSummary>> summaries = client.findGroup(
                        plan.manifest().submissionKey())
                .map(GroupStatus::parts)
                .orElse(List.of());
        for (int index = 0; index < summaries.size(); index++) {
            if (summaries.get(index).isPresent()
                    && !completeIndexes.get(index)
                    && !exportedReasonsByIndex.containsKey(index)) {
                Part part = new Part(index, getDefinition(index));
                part.campaignId = summaries.get(index).orElseThrow().getCampaignId();
                runningParts.put(index, part);
                if (nextPart != null && nextPart.index == index) {
                    nextPart = null;
                } else {
                    adoptedCount++;
                }
            }
        }
    }

    void repeatUntilAnswered(Runnable step) {
        while (true) {
            try {
                step.run();
                return;
            } catch (UnavailableException e) {
                if (!host.canRecover() || deadline.isExpired()) {
                    throw e;
                }
                display.printMessage("Still waiting for the cluster: " + e.getMessage());
            }
        }
    }

    /** The cluster that issued a verdict is asked again, because it may have retracted it. */
    private void selectParts() {
        BitSet repeatedIndexes = new BitSet();
        if (host.isShared() && !completeIndexes.isEmpty()) {
            client.findGroup(plan.manifest().submissionKey())
                    .ifPresent(group -> completeIndexes.stream()
                            .filter(index -> group.parts().get(index).isPresent())
                            .forEach(repeatedIndexes::set));
        }
        queue = createQueue(repeatedIndexes);
        completeIndexes.stream().filter(index -> !repeatedIndexes.get(index)).forEach(storedIndexes::add);
        announceParts(plan, queue.size(), output, err);
    }

    /** Says how many parts this command runs. An undivided campaign is announced with its submission. */
    static void announceParts(CampaignPlan plan, int pendingCount, CampaignOutput output, PrintWriter err) {
        if (plan.isDivided()) {
            err.println("Running " + pendingCount + " of "
                    + Formats.formatCount(plan.definitions().size(), "part") + " of "
                    + Formats.sanitizeText(plan.manifest().targetSource()) + " in " + output.getPath());
        }
        if (pendingCount == 0) {
            err.println("The campaign in " + output.getPath() + " has already finished; this is its result.");
        }
    }

    /** The first part is submitted even after the deadline, so that every command has a result. */
    private boolean canStartPart() {
        boolean isFirstAttempt = campaignId.isEmpty() && refusal == null;
        return (nextPart != null || queue.size() > 0) && !isCancelled && (isFirstAttempt || !deadline.isExpired());
    }

    private void startParts() {
        CampaignDefinition first = plan.definitions().get(0);
        int workersPerPart =
                first.getExperimentDelayMs() < MIN_SLOW_DELAY_MS ? WORKERS_PER_PART : WORKERS_PER_SLOW_PART;
        int maxRunningCount = Math.min(
                MAX_RUNNING_COUNT,
                Math.max(MIN_RUNNING_COUNT, first.getSearchOptions().getWorkerCount() / workersPerPart));
        while (runningParts.size() < maxRunningCount
                && canStartPart()
                && (refusal == null || System.nanoTime() - refusalNanos >= CAPACITY_RETRY_INTERVAL.toNanos())) {
            try {
                submitPart(takeNextPart());
                refusal = null;
            } catch (CapacityException e) {
                if (!host.isShared() && runningParts.isEmpty()) {
                    throw e;
                }
                if (refusal == null) {
                    display.printMessage("Waiting for capacity: " + e.getMessage());
                }
                refusal = e;
                refusalNanos = System.nanoTime();
            }
        }
    }

    private Part takeNextPart() {
        if (nextPart == null) {
            int index = queue.takeNext(runningParts::containsKey, completeIndexes::get);
            nextPart = new Part(index, addSiblingLineage(index, getDefinition(index)));
        }
        return nextPart;
    }

    private CampaignDefinition getDefinition(int index) {
        return submitter.attachKey(index, plan.definitions().get(index));
    }

    /** The largest lineage is that of the widest part, or of one that has reused it. */
    private CampaignDefinition addSiblingLineage(int index, CampaignDefinition definition) {
        return queue.streamSiblings(index)
                .filter(other -> !completeIndexes.get(index) && completeIndexes.get(other))
                .mapToObj(output::findResult)
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(sibling -> sibling.readLineageDeltas().stream()
                        .mapToLong(ByteString::size)
                        .sum()))
                .map(sibling -> WarmStart.addLineage(sibling, SolverCodec.decodeOptions(definition.getSearchOptions())))
                .map(options -> definition.toBuilder()
                        .setSearchOptions(SolverCodec.encodeOptions(options))
                        .build())
                .orElse(definition);
    }

    private void submitPart(Part part) {
        SubmitReply reply = submitter.submitPart(part.index, part.definition);
        isCancelled = reply.getIsCancelled();
        if (isCancelled) {
            return;
        }
        part.campaignId = reply.getCampaignId();
        part.isCreated = reply.getCreated();
        runningParts.put(part.index, part);
        nextPart = null;
        if (campaignId.isEmpty()) {
            campaignId = Optional.of(reply.getCampaignId());
            output.beginRun(host.describeRun());
        }
        if (!plan.isDivided()) {
            err.println((reply.getCreated() ? "Running" : "Resuming")
                    + (host.isShared() ? " campaign " + reply.getCampaignId() : " the campaign") + " on "
                    + Formats.sanitizeText(plan.manifest().targetSource()) + " in " + output.getPath());
        }
    }

    private void pollParts() {
        Integer storedIndex = storedIndexes.poll();
        if (storedIndex != null) {
            output.reportStoredPart(storedIndex);
        }
        Duration wait = storedIndex == null ? ProgressDisplay.UPDATE_INTERVAL : Duration.ZERO;
        if (runningParts.isEmpty()) {
            LockSupport.parkNanos(wait.toNanos());
            return;
        }
        List<Part> parts = List.copyOf(runningParts.values());
        GroupStatus group = client.awaitGroup(
                parts.get(0).campaignId,
                parts.stream().map(part -> part.campaignId).toList(),
                wait);
        reopenChangedParts(group);
        deadline.reserveExportTime(parts.stream()
                .flatMap(part -> group.parts().get(part.index).stream())
                .mapToLong(CampaignSummary::getFailingSetNodeCount)
                .sum());
        for (Part part : parts) {
            boolean isOldest = part.index == parts.get(0).index;
            if (isOldest || (deadline.isExpired() && !part.isStopped) || hasChanged(part, group)) {
                CampaignStatus status = readStatus(part);
                if (isOldest) {
                    part.progress.showStatus(status);
                }
                if (CampaignClient.hasEnded(status)) {
                    exportPart(part, status);
                    // The workers do not wait for the exports of the other parts.
                    startParts();
                }
            }
        }
    }

    /** A late result can retract the verdict of an exported part while the others run. */
    private void reopenChangedParts(GroupStatus group) {
        Map.copyOf(exportedReasonsByIndex)
                .forEach((index, reason) -> group.parts()
                        .get(index)
                        .filter(summary -> summary.getStopReason() != reason)
                        .ifPresent(summary -> {
                            Part part = new Part(index, getDefinition(index));
                            part.campaignId = summary.getCampaignId();
                            runningParts.put(index, part);
                            exportedReasonsByIndex.remove(index);
                        }));
    }

    /** An outage keeps the findings of the last status, so each new finding is fetched. */
    private static boolean hasChanged(Part part, GroupStatus group) {
        Optional<CampaignSummary> summary = group.parts().get(part.index);
        return part.status == null
                || summary.isEmpty()
                || summary.get().getStopReason() != StopReason.STOP_REASON_NONE
                || summary.get().getConfirmedFindingCount()
                        != part.status.getSummary().getConfirmedFindingCount();
    }

    private CampaignStatus readStatus(Part part) {
        CampaignStatus status = client.getStatus(part.campaignId);
        if (status.getSummary().getHasEmptyScope()) {
            throw new InputException(status.getSummary().getStopMessage());
        }
        host.checkStatus(status);
        part.status = status;
        boolean isExpired = deadline.isExpired();
        deadline.createEnforcer(client, part.definition).accept(status);
        part.isStopped = isExpired;
        return status;
    }

    private void exportPart(Part part, CampaignStatus status) {
        display.close();
        CampaignDefinition logged = part.isCreated ? part.definition : client.getDefinition(part.campaignId);
        try {
            output.exportPart(part.index, host.createManifest(logged), client, host.prepareExport(status));
        } catch (CampaignChangedException e) {
            // The part runs again, and is exported after its next end.
            return;
        }
        completeIndexes.set(part.index, output.hasCompleteResult(part.index));
        exportedReasonsByIndex.put(part.index, status.getSummary().getStopReason());
        runningParts.remove(part.index);
        if (plan.isDivided()) {
            display.printMessage(StatusText.formatSummary(status.getSummary()));
        }
    }

    /** Publishes the last status of each running part as its result, with {@code message} as the cause and the remedy. Returns the exit code. */
    int publishOutage(String message, PrintWriter out) {
        Optional<UnfinishedRun> earlierRun = UnfinishedRun.find(output.getPath())
                .filter(run -> run.resultLocation() == UnfinishedRun.ResultLocation.CLUSTER_LOG
                        && exportedReasonsByIndex.isEmpty()
                        && runningParts.values().stream().allMatch(part -> part.status == null));
        output.storeInputs();
        if (runningParts.isEmpty() && queue.size() > 0) {
            takeNextPart();
        }
        recordStop(StopReason.STOP_REASON_CLUSTER_UNAVAILABLE, message);
        int exitCode = output.publishResult(out);
        // This command has read nothing, so the results of the interrupted one are still only on the cluster.
        earlierRun.ifPresent(run -> run.write(output.getPath()));
        return exitCode;
    }

    private void recordStop(StopReason reason, String message) {
        output.markIncomplete(message);
        Stream.concat(runningParts.values().stream(), Stream.ofNullable(nextPart))
                .filter(part -> !completeIndexes.get(part.index))
                .forEach(part -> output.writePart(part.index, host.createManifest(part.definition), writer -> {
                    OutageResult result = new OutageResult(part.definition, writer);
                    Optional.ofNullable(part.status).ifPresent(result::recordStatus);
                    result.writeResult(reason, message);
                }));
    }
}
