package org.ldfi.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Span;
import org.ldfi.model.TargetException;
import org.ldfi.solver.Finding;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.TargetAnswer;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs the whole-run search and its finder on a mesh with plain evidence, and prints what each defect cost. A defect is the
 * cause that structured evidence gives for a finding's fault set, so its id is that of a structured campaign's finding.
 */
@Command(name = "FinderBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class FinderBenchmark implements Callable<Integer> {
    private static final double EXPERIMENT_SECONDS = 36;

    @Parameters(paramLabel = "MESH")
    private Path meshFile;

    @Option(names = {"-k", "--max-faults"})
    private int maxFaults = 3;

    @Option(names = "--seed")
    private long seed = 1;

    @Option(names = "--workers")
    private int workerCount = 32;

    @Option(names = "--worker-seconds", description = "The budget. A run costs 36 s and its virtual time.")
    private double maxWorkerSeconds = 72_000;

    private final Map<String, String> linesByDefect = new LinkedHashMap<>();
    private final Set<Experiment> seenExperiments = new HashSet<>();
    private double workerSeconds;
    private long resultBytes;
    private int batchCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FinderBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, TargetException {
        Mesh mesh = MeshFile.read(meshFile);
        PlainEmulator target = new PlainEmulator(mesh, 0);
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setSeeds(List.of(seed))
                .setWorkerCount(workerCount)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        SearchWorker worker = new SearchWorker(options);
        while (search.getStatus() == Search.Status.RUNNING && workerSeconds < maxWorkerSeconds) {
            int version = worker.getLineageVersion();
            worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
            batchCount++;
            for (Task task : search.getOpenTasks().stream().limit(workerCount).toList()) {
                search.applyResult(runTask((Task.Run) task, target, worker));
            }
            recordDefects(search, target.getEmulator());
        }
        linesByDefect.values().forEach(System.out::println);
        System.out.printf(
                "%d defects in %d findings; %d experiments, %d batches, %.0f worker-seconds, results %d KiB; complete up to %d%n",
                linesByDefect.size(),
                search.getFindings().size(),
                search.getExperimentCount(),
                batchCount,
                workerSeconds,
                resultBytes / 1024,
                search.getCompleteSize());
        return 0;
    }

    private TaskResult runTask(Task.Run task, PlainEmulator target, SearchWorker worker) throws TargetException {
        Evidence evidence = target.run(task.experiment());
        long virtualMs = evidence.spans().stream().mapToLong(Span::endMs).max().orElse(0);
        workerSeconds += EXPERIMENT_SECONDS + virtualMs / 1000.0;
        TaskResult.Ran result = worker.reduceAnswer(task, new TargetAnswer.WholeRun(evidence, false), virtualMs);
        resultBytes += result.observation().size();
        return result;
    }

    private void recordDefects(Search search, Emulator emulator) throws TargetException {
        for (Finding finding : search.getFindings()) {
            Experiment experiment = finding.experiment();
            if (!seenExperiments.add(experiment)) {
                continue;
            }
            Cause cause = Objects.requireNonNull(EvidenceChecker.checkEvidence(experiment, emulator.run(experiment))
                    .judgement()
                    .cause());
            linesByDefect.putIfAbsent(
                    cause.computeId(),
                    String.format(
                            "%s after %d experiments, %.0f worker-seconds: %s/%s: %s; %s",
                            cause.computeId(),
                            search.getExperimentCount(),
                            workerSeconds,
                            cause.service(),
                            cause.subject(),
                            cause.mechanism(),
                            experiment.faults()));
        }
    }
}
