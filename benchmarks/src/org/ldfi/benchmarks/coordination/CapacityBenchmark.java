package org.ldfi.benchmarks.coordination;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures how many results a running cluster makes durable in a second. The target is a small mesh with millions of
 * fault sets, so that the coordinators are the limit and not the emulator.
 */
@Command(name = "CapacityBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CapacityBenchmark implements Callable<Integer> {
    @Option(names = "--cluster", required = true, description = "The directory of `ldfi cluster up`.")
    private Path clusterDirectory;

    @Option(names = "--workers", description = "Workers that run in this JVM.")
    private int workerCount = 200;

    @Option(names = "--delay-ms", description = "The experiment delay, which sets the offered load.")
    private long delayMs;

    @Option(names = "--intervals", description = "Intervals of 5 s to measure. The first ones include the warm-up.")
    private int intervalCount = 6;

    @Option(names = "--leader-pid", description = "Also prints the CPU use of this process.")
    private long leaderPid = ProcessHandle.current().pid();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CapacityBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        Emulator emulator = new Emulator(Meshes.createFanOut(20));
        try (RemoteCluster cluster = RemoteCluster.connect(clusterDirectory);
                WorkerFleet fleet = new WorkerFleet(clusterDirectory, workerCount, target -> () -> emulator)) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            fleet.awaitWorkers(client);
            long id = client.submitCampaign(Definitions.createDefinition(
                                    UUID.randomUUID().toString(),
                                    5,
                                    List.of(Request.EMPTY),
                                    SearchOptions.Mode.WHOLE_RUN,
                                    workerCount)
                            .setExperimentDelayMs(delayMs)
                            .build())
                    .getCampaignId();
            try {
                for (int index = 0; index < intervalCount; index++) {
                    measureInterval(client, id, fleet);
                }
            } finally {
                client.cancelCampaign(id);
            }
        }
        return 0;
    }

    private void measureInterval(CampaignClient client, long id, WorkerFleet fleet) {
        CampaignSummary before = client.getStatus(id).getSummary();
        long cpuBeforeMs = readLeaderCpuMs();
        CampaignSummary after = client.getStatus(id, Duration.ofSeconds(5)).getSummary();
        double elapsedMs = (double) (after.getElapsedMs() - before.getElapsedMs());
        long[] latenciesUs = fleet.takeLatenciesUs();
        System.out.printf(
                "%,8.0f results/s  acknowledgement p50 %5.1f ms  p99 %6.1f ms  max %6.1f ms  %.2f cores  %d duplicates%n",
                (after.getExperimentCount() - before.getExperimentCount()) * 1000 / elapsedMs,
                findPercentileMs(latenciesUs, 0.5),
                findPercentileMs(latenciesUs, 0.99),
                findPercentileMs(latenciesUs, 1),
                (readLeaderCpuMs() - cpuBeforeMs) / elapsedMs,
                after.getDuplicateResultCount() - before.getDuplicateResultCount());
    }

    private long readLeaderCpuMs() {
        return ProcessHandle.of(leaderPid)
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow()
                .toMillis();
    }

    private static double findPercentileMs(long[] sortedUs, double fraction) {
        return sortedUs.length == 0 ? Double.NaN : sortedUs[(int) (fraction * (sortedUs.length - 1))] / 1000.0;
    }
}
