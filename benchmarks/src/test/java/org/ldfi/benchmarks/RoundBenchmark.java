package org.ldfi.benchmarks;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.ldfi.benchmarks.ClockedCampaign.Execution;
import org.ldfi.differential.BaselineCampaigns;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshDigests;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a campaign by injection alone on a {@link ClockedCampaign}, and prints what the workers do in each round. */
@Command(name = "RoundBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class RoundBenchmark implements Callable<Integer> {
    @Parameters(
            paramLabel = "MESH",
            arity = "1..*",
            description = "Each further mesh has the one before as its baseline.")
    private List<Path> meshFiles;

    @Option(names = {"-k", "--max-faults"})
    private int maxFaults = 3;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--workers")
    private int workerCount = 200;

    @Option(names = "--threads")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--job-time-factor", description = "The simulated time of a solver job divided by its CPU time.")
    private double jobTimeFactor = 1;

    @Option(names = "--max-seconds", description = "The simulated time after which the campaign stops.")
    private long maxSeconds = 3600;

    @Option(names = "--max-wall-seconds")
    private long maxWallSeconds = 3600;

    @Option(names = "--promises", split = ",", description = "The emulator's promises that are kept, or none.")
    private List<String> promises = RulePromises.ALL.listNames();

    @Option(names = "--flat-attempts", description = "One span holds all attempts of a call.")
    private boolean hasFlatAttempts;

    @Option(names = "--no-digests", description = "The target reports no digests.")
    private boolean omitsDigests;

    private final List<Execution> executions = new ArrayList<>();
    private long firstFindingMs;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new RoundBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Search search = null;
        for (Path meshFile : meshFiles) {
            Mesh mesh = MeshFile.read(meshFile);
            SearchOptions options = search != null
                    ? BaselineCampaigns.createWarmOptions(search)
                    : new OptionsBuilder(mesh.requests(), maxFaults)
                            .setMode(SearchOptions.Mode.GUARDED)
                            .setPacking(SearchOptions.Packing.AUTO)
                            .setSeeds(List.of(seed))
                            .setAuditCount(100)
                            .setWorkerCount(workerCount)
                            .build();
            search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
            runCampaign(search, createTarget(mesh));
            printRounds();
            printSummary(meshFile, search);
        }
        return 0;
    }

    private Target createTarget(Mesh mesh) {
        Emulator emulator = omitsDigests ? new Emulator(mesh) : new Emulator(mesh, MeshDigests.computeDigests(mesh));
        return Opacity.TRANSPARENT.wrapTarget(
                Opacity.limitPromises(emulator, RulePromises.parseNames(promises), hasFlatAttempts), 0);
    }

    private void runCampaign(Search search, Target target) {
        executions.clear();
        firstFindingMs = 0;
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(maxWallSeconds);
        LongPredicate isTimeUp = nowMs -> nowMs > 1000 * maxSeconds || System.nanoTime() > deadlineNanos;
        new ClockedCampaign(search, target, jobTimeFactor).runToEnd(threadCount, isTimeUp, execution -> {
            executions.add(execution);
            if (firstFindingMs == 0 && !search.getFindings().isEmpty()) {
                firstFindingMs = execution.endMs();
            }
        });
    }

    /** A row holds the tasks that were opened at one lineage version. */
    private void printRounds() {
        System.out.println(
                "version  jobs: count, CPU s, last end | runs: first and last start; 50%, 90% and last end; KiB");
        executions.stream()
                .collect(Collectors.groupingBy(
                        execution -> execution.task().lineageVersion(), TreeMap::new, Collectors.toList()))
                .forEach((version, tasks) -> System.out.printf(
                        "%3d %s | %s%n",
                        version,
                        formatJobs(selectTasks(tasks, Task.Solve.class)),
                        formatRuns(selectTasks(tasks, Task.Run.class))));
    }

    private static List<Execution> selectTasks(List<Execution> tasks, Class<? extends Task> type) {
        return tasks.stream()
                .filter(execution -> type.isInstance(execution.task()))
                .toList();
    }

    private static String formatJobs(List<Execution> jobs) {
        return String.format(
                "%5d %7.1f %6.1f",
                jobs.size(),
                jobs.stream().mapToLong(Execution::cpuNanos).sum() / 1e9,
                jobs.stream().mapToLong(Execution::endMs).max().orElse(0) / 1e3);
    }

    private static String formatRuns(List<Execution> runs) {
        if (runs.isEmpty()) {
            return "";
        }
        long[] startsMs = runs.stream().mapToLong(Execution::startMs).sorted().toArray();
        long[] endsMs = runs.stream().mapToLong(Execution::endMs).sorted().toArray();
        Map<?, Long> countsByPurpose = runs.stream()
                .collect(Collectors.groupingBy(
                        run -> ((Task.Run) run.task()).purpose(), TreeMap::new, Collectors.counting()));
        int lastIndex = runs.size() - 1;
        return String.format(
                "%6.1f %6.1f; %6.1f %6.1f %6.1f; %6d %s",
                startsMs[0] / 1e3,
                startsMs[lastIndex] / 1e3,
                endsMs[lastIndex / 2] / 1e3,
                endsMs[lastIndex * 9 / 10] / 1e3,
                endsMs[lastIndex] / 1e3,
                countObservationBytes(runs) / 1024,
                countsByPurpose);
    }

    private static long countObservationBytes(List<Execution> runs) {
        return runs.stream()
                .mapToLong(run -> ((TaskResult.Ran) run.result()).observation().size())
                .sum();
    }

    private void printSummary(Path meshFile, Search search) {
        long durationMs = executions.get(executions.size() - 1).endMs();
        List<Execution> runs = selectTasks(executions, Task.Run.class);
        long runMs = runs.stream().mapToLong(run -> run.endMs() - run.startMs()).sum();
        System.out.printf(
                "%s: %s up to %d after %.0f s; first finding %.0f s; %d rounds, %d runs on %.0f%% of the workers' time, %d KiB; jobs %.0f CPU s;"
                        + " %d findings; sets %s%n",
                meshFile.getFileName(),
                search.getStatus(),
                search.getCompleteSize(),
                durationMs / 1e3,
                firstFindingMs / 1e3,
                search.getProgress().roundCount(),
                runs.size(),
                100.0 * runMs / durationMs / workerCount,
                countObservationBytes(runs) / 1024,
                selectTasks(executions, Task.Solve.class).stream()
                                .mapToLong(Execution::cpuNanos)
                                .sum()
                        / 1e9,
                search.getFindings().size(),
                computeAnswerDigest(search));
        search.getNotices().forEach(notice -> System.out.println("notice: " + notice));
    }

    /** Returns the start of the SHA-256 of what {@code ldfi fault-sets} prints for the first request. */
    private String computeAnswerDigest(Search search) {
        var hasher = Hashing.sha256().newHasher();
        search.streamFailingSets(seed, 0).forEach(set -> hasher.putString(set.faults() + "\n", StandardCharsets.UTF_8));
        return hasher.hash().toString().substring(0, 16);
    }
}
