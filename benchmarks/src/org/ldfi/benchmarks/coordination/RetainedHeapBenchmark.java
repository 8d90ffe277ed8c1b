package org.ldfi.benchmarks.coordination;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.solver.SearchOptions;
import org.ldfi.target.meshfile.MeshFile;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs campaigns one after another on one coordinator and one worker, and prints the heap that stays in use. */
@Command(name = "RetainedHeapBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RetainedHeapBenchmark implements Callable<Integer> {
    @Option(names = "--mesh")
    private Path meshFile = Path.of("examples/playback-small.yaml");

    @Option(names = "--max-faults")
    private int maxFaults = 3;

    @Option(names = "--campaigns")
    private int campaignCount = 100;

    @Option(names = "--slots")
    private int slotCount = 8;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RetainedHeapBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Mesh mesh = MeshFile.read(meshFile);
        Path directory = Files.createTempDirectory("ldfi-benchmark");
        try (EmbeddedCluster cluster = EmbeddedCluster.open(directory, slotCount, target -> () -> new Emulator(mesh))) {
            CampaignClient client = new CampaignClient(cluster.getClient());
            for (int number = 1; number <= campaignCount; number++) {
                CampaignDefinition definition = Definitions.createDefinition(
                                "night-" + number, maxFaults, mesh.requests(), SearchOptions.Mode.GUARDED, slotCount)
                        .build();
                CampaignSummary summary = FairShareBenchmark.awaitAnswer(
                        client, client.submitCampaign(definition).getCampaignId());
                if (number == 1 || number % 10 == 0) {
                    // The worker releases the campaign just after the client has seen its end.
                    long heapBytes = Math.min(measureHeapBytes(), measureHeapBytes());
                    System.out.printf(
                            "campaign %3d: %5d ms, %d experiments, %.1f MiB of heap, %.1f MiB of log%n",
                            number,
                            summary.getElapsedMs(),
                            summary.getExperimentCount(),
                            heapBytes / 1048576.0,
                            Files.size(directory.resolve("log")) / 1048576.0);
                }
            }
        } finally {
            SyncedFiles.deleteTree(directory);
        }
        return 0;
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
