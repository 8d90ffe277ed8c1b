package org.ldfi.cli;

import com.google.protobuf.ByteString;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.SubmitReply;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.mesh.PartSelection;
import org.ldfi.report.compare.WarmStart;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SolverCodec;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** Runs the parts of a campaign, several at once, and exports each when it has ended. */
final class PartsRun {
    /** Half of a cluster's limit of running campaigns, which leaves the rest to other clients. */
    private static final int MAX_RUNNING_COUNT = 50;
    /** The first rounds of a part keep about this many workers busy. More running parts would only take memory. */
    private static final int WORKERS_PER_PART = 4;

    /** A part with slow experiments keeps about 18 workers busy. The excess fills the gaps between rounds. */
    private static final int WORKERS_PER_SLOW_PART = 10;

    private static final long MIN_SLOW_DELAY_MS = 1000;
    private static final int MIN_RUNNING_COUNT = 2;

    private record RunningPart(int index, CampaignDefinition definition, long campaignId) {}

    private final PartsDirectory directory;
    private final PartDefinitions definitions;
    private final PartsOutput output;
    private final RunDeadline deadline;
    private final PrintWriter err;
    private final List<RunningPart> runningParts = new ArrayList<>();
    private final BitSet completeIndexes = new BitSet();
    private long pollCount;
    private @Nullable GroupSubmitter submitter;

    private PartsRun(
            PartsDirectory directory,
            PartDefinitions definitions,
            PartsOutput output,
            RunDeadline deadline,
            PrintWriter err) {
        this.directory = directory;
        this.definitions = definitions.withSubmissionKey(directory.manifest().submissionKey());
        this.output = output;
        this.deadline = deadline;
        this.err = err;
    }

    /** Runs or resumes the campaign, embedded if {@code clusterDirectory} is null, and returns the exit code. */
    static int runCampaign(
            PartSelection selection,
            SubmissionOptions submissionOptions,
            OutputOptions outputOptions,
            @Nullable Path clusterDirectory,
            RunDeadline deadline,
            PrintWriter out,
            PrintWriter err) {
        ReportOptions reportOptions = outputOptions.getReportOptions();
        try (ClusterConnection cluster =
                clusterDirectory == null ? null : new ClusterConnection(clusterDirectory, deadline)) {
            PartDefinitions definitions = submissionOptions.createPartDefinitions(
                    selection,
                    cluster == null ? null : () -> RunCommand.findClusterStatus(cluster, failure -> {}),
                    reportOptions.getBaselinePath());
            return PartsDirectory.runLocked(
                    outputOptions.choosePath(definitions.manifest()), definitions.manifest(), directory -> {
                        PartsOutput output = new PartsOutput(directory, reportOptions, deadline);
                        PartsRun run = new PartsRun(directory, definitions, output, deadline, err);
                        if (cluster == null) {
                            directory.deleteClusterRun();
                            run.runEmbedded();
                        } else {
                            directory.recordClusterRun(cluster.getDirectory());
                            run.runOnCluster(cluster);
                            directory.deleteClusterRun();
                        }
                        return output.publishResult(out);
                    });
        }
    }

    private void runEmbedded() {
        int workerCount = definitions.definitions().get(0).getSearchOptions().getWorkerCount();
        try (EmbeddedCluster cluster = EmbeddedCluster.open(
                directory.path().resolve(CampaignDirectory.STATE_DIRECTORY), workerCount, target -> {
                    TargetFactory factory =
                            TargetSpec.fromJson(target.getSpecification()).createFactory();
                    return new LocalTargets(factory, factory::openTarget);
                })) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            runParts(
                    client,
                    index -> !directory.hasCompleteResult(index),
                    "",
                    (campaignId, listener) -> RunCommand.awaitEmbeddedEnd(client, true, campaignId, err, listener));
        }
    }

    private void runOnCluster(ClusterConnection cluster) {
        try {
            // The cluster that issued a verdict is asked again, because it may have retracted it.
            List<Optional<CampaignSummary>> summaries =
                    PartKeys.listSummaries(cluster.getClient(), directory.manifest());
            runParts(
                    cluster.getClient(),
                    index -> summaries.get(index).isPresent() || !directory.hasCompleteResult(index),
                    "\nThe submitted parts continue on the cluster.",
                    (campaignId, listener) -> cluster.awaitEnd(campaignId, err, listener));
        } catch (UnavailableException e) {
            output.markIncomplete(OutageResult.describeOutage(e, cluster.getDirectory(), directory.path()));
        }
    }

    private void runParts(
            CampaignClient client,
            IntPredicate isPending,
            String interruptSuffix,
            BiFunction<Long, Consumer<CampaignStatus>, CampaignStatus> awaiter) {
        int partCount = definitions.definitions().size();
        IntStream.range(0, partCount).filter(directory::hasCompleteResult).forEach(completeIndexes::set);
        PartQueue queue = new PartQueue(
                IntStream.range(0, partCount).mapToObj(this::describePart).toList(), isPending);

        err.println("Running " + queue.size() + " of "
                + Formats.formatCount(partCount, "part") + " of "
                + Formats.sanitizeText(directory.manifest().targetSource()) + " in " + directory.path());

        InterruptNotice notice =
                new InterruptNotice(RunCommand.describeResumption(directory.path()) + interruptSuffix, err);
        try (notice) {
            for (startParts(client, queue); !runningParts.isEmpty(); startParts(client, queue)) {
                RunningPart oldest = runningParts.get(0);
                CampaignStatus status = awaiter.apply(oldest.campaignId(), current -> {
                    enforceDeadline(client);
                    pollYoungerPart(client, queue);
                });
                exportPart(client, oldest, status);
            }
        }

        if (queue.size() > 0) {
            output.markIncomplete("The time budget ran out before "
                    + Formats.formatCount(queue.size(), "part") + " started; repeat the command with --output "
                    + Formats.quotePath(directory.path()) + " and a larger --max-duration.");
        }
    }

    /** Replaces one of the parts after the oldest if it has ended, so that a long part does not hold up the others. */
    private void pollYoungerPart(CampaignClient client, PartQueue queue) {
        if (runningParts.size() > 1) {
            RunningPart part = runningParts.get(1 + (int) (pollCount++ % (runningParts.size() - 1)));
            CampaignStatus status = client.getStatus(part.campaignId());
            if (status.getSummary().getStopReason() == StopReason.STOP_REASON_COMPLETE) {
                exportPart(client, part, status);
                startParts(client, queue);
            }
        }
    }

    private void exportPart(CampaignClient client, RunningPart part, CampaignStatus status) {
        output.exportPart(part.index(), client, part.definition(), status);
        completeIndexes.set(part.index(), directory.hasCompleteResult(part.index()));
        runningParts.removeIf(running -> running.index() == part.index());
        ProgressDisplay.create(err).printMessage(StatusText.formatSummary(status.getSummary()));
    }

    private PartQueue.Part describePart(int index) {
        CampaignDefinition definition = definitions.definitions().get(index);
        return new PartQueue.Part(
                directory.manifest().parts().get(index).flow(),
                definition.getTarget().getSpecification().length(),
                definition.getSearchOptions().getFaultKindsCount(),
                definition.getSearchOptions().getMaxFaults());
    }

    private void startParts(CampaignClient client, PartQueue queue) {
        CampaignDefinition first = definitions.definitions().get(0);
        int workersPerPart =
                first.getExperimentDelayMs() < MIN_SLOW_DELAY_MS ? WORKERS_PER_PART : WORKERS_PER_SLOW_PART;
        int maxRunningCount = Math.min(
                MAX_RUNNING_COUNT,
                Math.max(MIN_RUNNING_COUNT, first.getSearchOptions().getWorkerCount() / workersPerPart));
        while (runningParts.size() < maxRunningCount && queue.size() > 0 && !deadline.isExpired()) {
            int index = queue.takeNext(
                    other -> runningParts.stream().anyMatch(running -> running.index() == other), completeIndexes::get);
            CampaignDefinition definition = addSiblingLineage(
                    queue.streamSiblings(index).filter(other -> other != index), definitions.getDefinition(index));
            if (submitter == null) {
                submitter = new GroupSubmitter(client, GroupManifests.toDefinition(directory.manifest()), true);
            }
            SubmitReply reply = submitter.submitPart(index, definition);
            if (!reply.getIsCancelled()) {
                runningParts.add(new RunningPart(index, definition, reply.getCampaignId()));
            }
        }
    }

    /** The largest lineage is that of the widest part, or of one that has reused it. */
    private CampaignDefinition addSiblingLineage(IntStream siblingIndexes, CampaignDefinition definition) {
        return siblingIndexes
                .filter(completeIndexes::get)
                .mapToObj(directory.manifest().parts()::get)
                .flatMap(part -> directory.findResult(part).stream())
                .max(Comparator.comparingLong(sibling -> sibling.readLineageDeltas().stream()
                        .mapToLong(ByteString::size)
                        .sum()))
                .map(sibling -> WarmStart.addLineage(sibling, SolverCodec.decodeOptions(definition.getSearchOptions())))
                .map(options -> definition.toBuilder()
                        .setSearchOptions(SolverCodec.encodeOptions(options))
                        .build())
                .orElse(definition);
    }

    private void enforceDeadline(CampaignClient client) {
        if (deadline.isExpired()) {
            runningParts.forEach(part ->
                    deadline.createEnforcer(client, part.definition()).accept(client.getStatus(part.campaignId())));
        }
    }
}
