package org.ldfi.benchmarks.coordination;

import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.target.meshfile.MeshFile;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Times a small campaign alone on its share of the workers, and then many of them on all the workers, beside a campaign
 * that could occupy those for hours.
 */
@Command(name = "FairShareBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FairShareBenchmark implements Callable<Integer> {
    private static final String LARGE_PREFIX = "large-";

    @Option(names = "--cluster", required = true, description = "The directory of `ldfi cluster up`.")
    private Path clusterDirectory;

    @Option(names = "--mesh", description = "The mesh of the small campaigns.")
    private Path meshFile = Path.of("examples/playback-small.yaml");

    @Option(names = "--max-faults")
    private int maxFaults = 2;

    @Option(names = "--campaigns", description = "Including the large one.")
    private int campaignCount = 20;

    @Option(names = "--workers", description = "Workers that run in this JVM.")
    private int workerCount = 200;

    @Option(names = "--delay-ms")
    private long delayMs = 1_000;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FairShareBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        Mesh mesh = MeshFile.read(meshFile);
        Emulator small = new Emulator(mesh);
        Emulator large = new Emulator(Meshes.createFanOut(200));
        TargetProvider targets = target -> () -> target.getName().startsWith(LARGE_PREFIX) ? large : small;
        try (RemoteCluster cluster = RemoteCluster.connect(clusterDirectory)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            CampaignSummary alone;
            try (WorkerFleet fleet = new WorkerFleet(clusterDirectory, getShare(), targets)) {
                fleet.awaitWorkers(client);
                alone = awaitAnswer(client, submitSmall(client, mesh));
            }
            System.out.printf(
                    "alone on %d workers: %d ms, %d experiments%n",
                    getShare(), alone.getElapsedMs(), alone.getExperimentCount());
            try (WorkerFleet fleet = new WorkerFleet(clusterDirectory, workerCount, targets)) {
                fleet.awaitWorkers(client);
                runTogether(client, mesh, alone);
            }
        }
        return 0;
    }

    private void runTogether(CampaignClient client, Mesh mesh, CampaignSummary alone) {
        long largeId = client.submitCampaign(Definitions.createDefinition(
                                LARGE_PREFIX + UUID.randomUUID(),
                                3,
                                List.of(Request.EMPTY),
                                SearchOptions.Mode.WHOLE_RUN,
                                workerCount)
                        .setExperimentDelayMs(delayMs)
                        .build())
                .getCampaignId();
        try {
            // The large campaign holds every worker before the small ones arrive.
            await().atMost(Duration.ofMinutes(5))
                    .until(() -> client.getStatus(largeId).getSummary().getExperimentCount() >= workerCount);
            List<Long> ids = IntStream.range(1, campaignCount)
                    .mapToObj(index -> submitSmall(client, mesh))
                    .toList();
            List<CampaignSummary> summaries =
                    ids.stream().map(id -> awaitAnswer(client, id)).toList();
            Set<List<Object>> expected = readAnswer(client, alone);
            if (summaries.stream()
                    .anyMatch(summary -> !readAnswer(client, summary).equals(expected))) {
                throw new IllegalStateException("a campaign's answer differs from the one that ran alone");
            }
            LongSummaryStatistics elapsedMs =
                    summaries.stream().mapToLong(CampaignSummary::getElapsedMs).summaryStatistics();
            CampaignSummary large = client.getStatus(largeId).getSummary();
            System.out.printf(
                    "%d beside a large one: %d to %d ms, at worst %.2f times as long; the large one used %.1f workers%n",
                    ids.size(),
                    elapsedMs.getMin(),
                    elapsedMs.getMax(),
                    (double) elapsedMs.getMax() / alone.getElapsedMs(),
                    (double) large.getExperimentTimeMs() / large.getElapsedMs());
        } finally {
            client.cancelCampaign(largeId);
        }
    }

    private int getShare() {
        return workerCount / campaignCount;
    }

    private long submitSmall(CampaignClient client, Mesh mesh) {
        return client.submitCampaign(Definitions.createDefinition(
                                UUID.randomUUID().toString(),
                                maxFaults,
                                mesh.requests(),
                                SearchOptions.Mode.GUARDED,
                                getShare())
                        .setExperimentDelayMs(delayMs)
                        .build())
                .getCampaignId();
    }

    /** Returns every pair of a request index and one of its minimal failing sets. */
    static Set<List<Object>> readAnswer(CampaignClient client, CampaignSummary summary) {
        Set<List<Object>> pairs = new HashSet<>();
        client.exportFailingSets(
                summary.getCampaignId(),
                set -> set.requests().stream().forEach(index -> pairs.add(List.of(index, set.faults()))));
        return pairs;
    }

    static CampaignSummary awaitAnswer(CampaignClient client, long id) {
        CampaignSummary summary =
                client.awaitEnd(id, Duration.ofSeconds(5), status -> {}).getSummary();
        if (summary.getStopReason() != StopReason.STOP_REASON_COMPLETE) {
            throw new IllegalStateException("the campaign did not complete: " + summary);
        }
        return summary;
    }
}
