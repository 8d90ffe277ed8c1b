package org.ldfi.benchmarks;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.ldfi.differential.BaselineCampaigns;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.mesh.CampaignPart;
import org.ldfi.mesh.CampaignScope;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshDocument;
import org.ldfi.mesh.PartSelection;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshDigests;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Target;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Finding;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one whole campaign on the emulator, without a log or a cluster, and prints what it cost. */
@Command(name = "CampaignBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CampaignBenchmark implements Callable<Integer> {
    @Parameters(paramLabel = "MESH")
    private Path meshFile;

    @Option(names = {"-k", "--max-faults"})
    private int maxFaults = 3;

    @Option(names = "--search", description = "${COMPLETION-CANDIDATES}")
    private SearchOptions.Mode mode = SearchOptions.Mode.GUARDED;

    @Option(names = "--pack", description = "${COMPLETION-CANDIDATES}")
    private SearchOptions.Packing packing = SearchOptions.Packing.AUTO;

    @Option(names = "--schedule", description = "${COMPLETION-CANDIDATES}")
    private ParallelCampaign.Schedule schedule = ParallelCampaign.Schedule.LOCK_STEP;

    @Option(names = "--opacity", description = "${COMPLETION-CANDIDATES}")
    private Opacity opacity = Opacity.TRANSPARENT;

    @Option(names = "--workers", description = "The most tasks in progress at once.")
    private int workerCount = 200;

    @Option(names = "--threads")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--request-count", description = "Uses only the first requests of the mesh.")
    private int requestCount = Integer.MAX_VALUE;

    @Option(names = "--fault-kinds", split = ",")
    private List<String> faultKinds;

    @Option(names = "--scope", description = "Runs each part of this scope, with its faults and the mesh's seeds.")
    private String scopeName;

    @Option(names = "--flow", description = "Runs each part of this flow, with the lineage of the one before.")
    private String flowName;

    @Option(names = "--include")
    private List<String> include = new ArrayList<>();

    @Option(names = "--audit")
    private int auditCount = 100;

    @Option(names = "--max-experiments")
    private long maxExperiments = Search.UNLIMITED_EXPERIMENTS;

    @Option(names = "--experiment-ms", description = "The price of an experiment, to which its virtual time is added.")
    private long experimentMs = ExperimentPrice.FULL_DELAY_MS;

    @Option(
            names = "--expected",
            description = "The sets of seed 1 and request 0. Lines above --max-faults are ignored.")
    private Path expectedFile;

    @Option(names = "--verbose", description = "Also prints the progress when a round begins.")
    private boolean isVerbose;

    @Option(names = "--injection-only", description = "The target offers no probes.")
    private boolean injectsOnly;

    @Option(names = "--plain", description = "The target gives only plain evidence.")
    private boolean isPlain;

    @Option(names = "--time-noise", description = "With --plain, the error of each reported delay, in percent.")
    private int noisePercent;

    @Option(names = "--opaque-service", description = "The handlers of this service are opaque.")
    private String opaqueService;

    @Option(names = "--promises", split = ",", description = "The emulator's promises that are kept, or none.")
    private List<String> promises = RulePromises.ALL.listNames();

    @Option(names = "--flat-attempts", description = "One span holds all attempts of a call.")
    private boolean hasFlatAttempts;

    @Option(
            names = "--changed-mesh",
            description = "A second campaign runs on this mesh, with the first as its baseline.")
    private Path changedMeshFile;

    private int printedSize = -1;
    private int printedRound;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CampaignBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (scopeName != null || flowName != null) {
            runParts();
            return 0;
        }
        Mesh mesh = MeshFile.read(meshFile);
        Search search = runCampaign(mesh, createOptions(mesh));
        boolean isExpected = expectedFile == null || compareWithExpectedFile(search);
        if (changedMeshFile != null) {
            runCampaign(MeshFile.read(changedMeshFile), BaselineCampaigns.createWarmOptions(search));
        }
        return isExpected ? 0 : 1;
    }

    private void runParts() throws InterruptedException {
        MeshDocument document = MeshFile.parseInputDocument(MeshFile.readText(meshFile), meshFile.toString());
        Map<String, ByteString> lineageByFlow = new HashMap<>();
        for (CampaignPart part : PartSelection.select(document, flowName, scopeName, CampaignScope.DEFAULT)
                .listParts()) {
            System.out.println("part " + part.getFlowName() + " " + part.scopeName() + " "
                    + part.filter().given());
            printedSize = -1;
            SearchOptions options = createBuilder(part.mesh(), part.maxFaults())
                    .setMaxCrashes(part.maxCrashes())
                    .setSeeds(part.mesh().getDefaultSeeds())
                    .setFilter(part.filter())
                    .build()
                    .withWarmStart(List.of(), List.of(), lineageByFlow.get(part.getFlowName()));
            Search search = runCampaign(part.mesh(), options);
            SearchWorker.inspectLineage(options, search.getDeltas(0, search.getLineageVersion()))
                    .flatMap(inspector -> inspector.exportLineage(index -> -1, index -> -1))
                    .ifPresent(lineage -> lineageByFlow.put(part.getFlowName(), lineage));
        }
    }

    private Target createTarget(Mesh mesh) {
        Target target = isPlain
                ? new PlainEmulator(mesh, noisePercent)
                : opacity.wrapTarget(
                        Opacity.limitPromises(
                                new Emulator(mesh, MeshDigests.computeDigests(mesh)),
                                RulePromises.parseNames(promises),
                                hasFlatAttempts),
                        injectsOnly ? 0 : 1);
        return opaqueService == null ? target : Opacity.makeServiceOpaque(target, opaqueService);
    }

    private SearchOptions createOptions(Mesh mesh) {
        List<FaultKind> kinds = faultKinds == null
                ? FaultKind.DEFAULTS
                : faultKinds.stream().map(FaultKind::parse).toList();
        return createBuilder(mesh, maxFaults)
                .setFilter(new FaultFilter(kinds, include, List.of()))
                .build();
    }

    private OptionsBuilder createBuilder(Mesh mesh, int faultLimit) {
        return new OptionsBuilder(mesh.requests().stream().limit(requestCount).toList(), faultLimit)
                .setMode(mode)
                .setPacking(packing)
                .setAuditCount(auditCount)
                .setWorkerCount(workerCount);
    }

    private Search runCampaign(Mesh mesh, SearchOptions options) throws InterruptedException {
        Target target = createTarget(mesh);
        long startNanos = System.nanoTime();
        Search search = new Search(options, maxExperiments);
        ParallelCampaign campaign = new ParallelCampaign(search, () -> target, experimentMs);
        campaign.runToEnd(schedule, threadCount, unused -> {
            if (search.getCompleteSize() != printedSize
                    || (isVerbose && search.getProgress().roundCount() != printedRound)) {
                printProgress(search, campaign.getStatistics(), startNanos);
            }
        });
        if (search.getStatus() != Search.Status.COMPLETE) {
            printProgress(search, campaign.getStatistics(), startNanos);
        }
        printSummary(search);
        return search;
    }

    private void printProgress(Search search, ParallelCampaign.Statistics statistics, long startNanos) {
        printedSize = search.getCompleteSize();
        printedRound = search.getProgress().roundCount();
        System.out.printf(
                "complete up to %d: %d experiments, %d rounds, %d batches of %.0f s, %.0f worker s, %d jobs; wall %.2f s; CPU: runs %.2f s, jobs %.2f s,"
                        + " coordinator %.2f s; results %d KiB, deltas %d KiB%n",
                printedSize,
                search.getExperimentCount(),
                search.getProgress().roundCount(),
                statistics.batchCount(),
                statistics.batchMs() / 1e3,
                statistics.experimentMs() / 1e3,
                statistics.jobCount(),
                (System.nanoTime() - startNanos) / 1e9,
                statistics.runNanos() / 1e9,
                statistics.jobNanos() / 1e9,
                statistics.applyNanos() / 1e9,
                statistics.resultBytes() / 1024,
                search.getDeltas(0, search.getLineageVersion()).stream()
                                .mapToLong(delta -> delta.size())
                                .sum()
                        / 1024);
    }

    private static void printSummary(Search search) {
        Map<?, Long> countsByPurpose = search.streamExperiments(0)
                .collect(Collectors.groupingBy(CountedExperiment::purpose, TreeMap::new, Collectors.counting()));
        System.out.printf(
                "%s, %s, %d request classes, %d findings, experiments %s%n",
                search.getStatus(),
                search.getMode(),
                search.getRequestClasses().size(),
                search.getFindings().size(),
                countsByPurpose);
        System.out.println("by round: "
                + search.streamExperiments(0)
                        .collect(Collectors.groupingBy(
                                CountedExperiment::round,
                                TreeMap::new,
                                Collectors.groupingBy(
                                        CountedExperiment::purpose, TreeMap::new, Collectors.counting()))));
        search.getNotices().forEach(notice -> System.out.println("notice: " + notice));
        for (Finding finding : Finding.countSets(search.getFindings(), search.getFailingSets())) {
            System.out.printf(
                    "  %s %s/%s: %s; %d sets, %d requests; %s%n",
                    finding.id(),
                    finding.cause().service(),
                    finding.cause().subject(),
                    finding.cause().mechanism(),
                    finding.faultSetCount(),
                    finding.affectedRequestCount(),
                    finding.experiment().faults());
        }
    }

    private boolean compareWithExpectedFile(Search search) throws IOException {
        List<String> expected = Files.readAllLines(expectedFile).stream()
                .filter(line -> line.split(" ").length <= maxFaults)
                .toList();
        List<String> actual = search.streamFailingSets(1, 0)
                .map(set -> set.faults().toString())
                .toList();
        boolean isEqual = actual.equals(expected);
        System.out.printf(
                "%d sets, %d expected: %s%n", actual.size(), expected.size(), isEqual ? "equal" : "DIFFERENT");
        printAbsentLines("missing", expected, actual);
        printAbsentLines("extra", actual, expected);
        return isEqual;
    }

    private static void printAbsentLines(String label, List<String> lines, List<String> otherLines) {
        Set<String> others = Set.copyOf(otherLines);
        lines.stream()
                .filter(line -> !others.contains(line))
                .limit(5)
                .forEach(line -> System.out.println("  " + label + ": " + line));
    }
}
