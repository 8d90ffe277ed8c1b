package org.ldfi.benchmarks;

import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the whole-run solver's CPU time for each new result, as the number of clauses grows. */
@Command(name = "WholeRunScaling", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class WholeRunScaling implements Callable<Integer> {
    private static final int INTERVAL = 10_000;

    @Parameters(paramLabel = "MESH")
    private Path meshFile;

    @Option(
            names = {"-k", "--max-faults"},
            description = "With 3, every passing pair is stored as a clause.")
    private int maxFaults = 3;

    @Option(names = "--max-experiments")
    private long maxExperiments = 200_000;

    @Option(names = "--threads")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    private ParallelCampaign.Statistics previous = new ParallelCampaign.Statistics(0, 0, 0, 0, 0, 0, 0, 0);
    private long nextCount = INTERVAL;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new WholeRunScaling()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        Mesh mesh = MeshFile.read(meshFile);
        Emulator emulator = new Emulator(mesh);
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .build();
        Search search = new Search(options, maxExperiments);
        ParallelCampaign campaign = new ParallelCampaign(search, () -> emulator, 0);
        campaign.runToEnd(ParallelCampaign.Schedule.FREE_RUNNING, threadCount, unused -> {
            if (search.getExperimentCount() == nextCount) {
                printInterval(search, campaign.getStatistics());
            }
        });
        return 0;
    }

    private void printInterval(Search search, ParallelCampaign.Statistics statistics) {
        System.out.printf(
                "%,d experiments, size %d, %,d pending candidates: %.1f microseconds and %d observation bytes for each result%n",
                nextCount,
                search.getProgress().currentSize(),
                search.getProgress().pendingCandidateCount(),
                (statistics.applyNanos() - previous.applyNanos()) / 1e3 / INTERVAL,
                (statistics.resultBytes() - previous.resultBytes()) / INTERVAL);
        previous = statistics;
        nextCount += INTERVAL;
    }
}
