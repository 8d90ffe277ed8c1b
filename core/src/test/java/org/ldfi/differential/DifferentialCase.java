package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.CounterMeshGenerator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.mesh.service.CompiledMesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Target;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;

/** One campaign on a hostile mesh. {@code seed} chooses the schedule and the opaque spans. */
public record DifferentialCase(long seed, Mesh mesh, SearchOptions options, Opacity opacity) {
    /** The sizes of a case that agreed with the oracle. */
    public record Summary(
            long experimentCount,
            long oracleExperimentCount,
            long failingSetCount,
            boolean fellBack,
            boolean hasNotice) {}

    private static final int FAULT_TREE_PERIOD = 16;
    private static final int MAX_PAIRS_FOR_FOUR_FAULTS = 250;
    private static final int MAX_POINTS_FOR_THREE_EXTENDED_FAULTS = 40;
    private static final List<String> EXCLUDED_GLOBS =
            List.of("*@2", "*@1/*", "crash:*.0", "drop-response:*/*", "*@2/*");

    /** Derives the mesh, the options and the opacity from {@code seed}. */
    public static DifferentialCase generateCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        if (seed % FAULT_TREE_PERIOD == FAULT_TREE_PERIOD - 1) {
            Mesh tree = FaultTreeGenerator.generateMesh(seed);
            return generateCase(seed, random, tree, random.nextInt(2, 5), List.of(FaultKind.CRASH));
        }
        Mesh mesh = HostileMeshGenerator.generateMesh(seed);
        return generateCase(seed, random, mesh, pickMaxFaults(random, mesh), FaultKind.DEFAULTS);
    }

    /** The same with races in most of the meshes, and with all fault kinds or a random subset of them. */
    public static DifferentialCase generateExtendedCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Mesh mesh = HostileMeshGenerator.generateMesh(seed, random.nextBoolean() || seed % 3 == 0);
        List<FaultKind> kinds = new ArrayList<>(FaultKind.EMULATED);
        for (int count = random.nextInt(5); count > 0; count--) {
            kinds.remove(random.nextInt(kinds.size()));
        }
        // Without mid-run crashes there are fewer points, so more cases have three faults.
        kinds.removeIf(kind -> seed % 3 == 0 && kind.isMidRunCrash());
        int maxFaults = countOracleRuns(mesh, kinds, 1) > MAX_POINTS_FOR_THREE_EXTENDED_FAULTS ? 2 : 3;
        return generateCase(seed, random, mesh, maxFaults, kinds);
    }

    /** A case with breakers, budgets and guards that few faults can exhaust, and with every fault kind in a quarter. */
    public static DifferentialCase generateCounterCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Mesh mesh = CounterMeshGenerator.generateMesh(seed);
        return random.nextInt(4) == 0
                ? generateCase(seed, random, mesh, 2, FaultKind.EMULATED)
                : generateCase(seed, random, mesh, pickMaxFaults(random, mesh), FaultKind.DEFAULTS);
    }

    /** A case with idempotent writes, which faults can make coincide. */
    public static DifferentialCase generateWriteCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        return generateCase(seed, random, WriteMeshGenerator.generateMesh(random), 3, FaultKind.DEFAULTS);
    }

    /** A case in which many sets lose their spans, for several request classes. Its seed is even, so that no probe replaces their runs. */
    public static DifferentialCase generateTelemetryCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Mesh mesh = TelemetryMeshGenerator.generateMesh(random);
        List<FaultKind> kinds = random.nextInt(6) == 0 ? FaultKind.EMULATED : FaultKind.DEFAULTS;
        return generateCase(2 * seed, random, mesh, random.nextInt(8) == 0 ? 3 : 2, kinds);
    }

    /** A case with up to 128 request classes, whose runs differ in their calls and durations. */
    public static DifferentialCase generateManyClassCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        // The oracle runs each set for each request, so a case has three faults, or more than one word of classes.
        int attributeCount = pickValue(random, List.of(4, 4, 5, 5, 5, 5, 6, 7));
        int maxFaults = attributeCount == 4 ? 3 : 2;
        Mesh mesh = LayeredMeshGenerator.generateMesh(
                random, new LayeredMeshGenerator.Shape(4, attributeCount == 5 ? 10 : 6, attributeCount, 50, 60));
        return generateLayeredCase(seed, random, mesh, maxFaults);
    }

    /** A case in which nested retries and short timeouts make the failing sets products of lists. */
    public static DifferentialCase generateManySetCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Mesh mesh = LayeredMeshGenerator.generateMesh(random, new LayeredMeshGenerator.Shape(6, 10, 1, 15, 85));
        return generateLayeredCase(seed, random, mesh, 3);
    }

    private static DifferentialCase generateLayeredCase(long seed, SplittableRandom random, Mesh mesh, int maxFaults) {
        List<FaultKind> kinds = random.nextInt(8) == 0
                ? FaultKind.EMULATED.stream()
                        .filter(kind -> !kind.isMidRunCrash())
                        .toList()
                : FaultKind.DEFAULTS;
        return generateCase(seed, random, mesh, maxFaults, kinds)
                .withOpacity(Opacity.TRANSPARENT)
                .withMode(SearchOptions.Mode.GUARDED);
    }

    /** A case in which instances that serve many calls can crash in mid-run. */
    public static DifferentialCase generateMidRunCrashCase(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Mesh mesh = MidRunCrashMeshGenerator.generateMesh(random);
        SearchOptions options = MidRunCrashOptions.generateOptions(random, new Emulator(mesh), mesh.requests());
        Opacity opacity = random.nextInt(8) == 0 ? pickValue(random, List.of(Opacity.values())) : Opacity.TRANSPARENT;
        return new DifferentialCase(seed, mesh, options, opacity);
    }

    /** A case of one of the other generators with the features of version 2, some of the mesh's kinds, and at times a given fault. */
    public static DifferentialCase generateVersion2Case(long seed) {
        SplittableRandom random = new SplittableRandom(~seed);
        Mesh base = switch (random.nextInt(8)) {
            case 0 -> CounterMeshGenerator.generateMesh(seed);
            case 1 -> MidRunCrashMeshGenerator.generateMesh(random);
            case 2 -> LayeredMeshGenerator.generateMesh(random, new LayeredMeshGenerator.Shape(4, 6, 3, 50, 60));
            default -> HostileMeshGenerator.generateMesh(seed, random.nextBoolean());
        };
        Mesh mesh = Version2MeshGenerator.addFeatures(seed, base);
        List<FaultKind> offered = new ArrayList<>(mesh.getOfferedKinds().kinds());
        // Only a campaign with no crash in mid-run reports products.
        offered.removeIf(kind -> seed % 3 != 0 && kind.isMidRunCrash());
        List<FaultKind> kinds = random.ints(random.nextInt(2, 12), 0, offered.size())
                .mapToObj(offered::get)
                .distinct()
                .toList();
        int maxFaults = countOracleRuns(mesh, kinds, 1) > MAX_POINTS_FOR_THREE_EXTENDED_FAULTS ? 2 : 3;
        DifferentialCase generated = generateCase(seed, random, mesh, maxFaults, kinds);
        FaultSet given = random.nextInt(4) == 0
                ? FaultSet.of(pickValue(random, new CompiledMesh(mesh).matchGivenFaults("*")))
                : FaultSet.EMPTY;
        SearchOptions options = SolverCodec.decodeOptions(SolverCodec.encodeOptions(generated.options).toBuilder()
                .setMode(SearchOptions.Mode.GUARDED.name())
                .addAllGiven(given.getIds())
                .build());
        // Evidence with a run test is always structured.
        boolean keepsOpacity = seed % 4 == 0 && generated.opacity != Opacity.UNSTRUCTURED;
        return new DifferentialCase(seed, mesh, options, keepsOpacity ? generated.opacity : Opacity.TRANSPARENT);
    }

    private static DifferentialCase generateCase(
            long seed, SplittableRandom random, Mesh mesh, int maxFaults, List<FaultKind> kinds) {
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setMaxCrashes(random.nextInt(8) == 0 ? random.nextInt(maxFaults) : maxFaults)
                .setSeeds(random.nextInt(8) == 0 ? List.of(1L, (long) random.nextInt(2, 100)) : List.of(1L))
                .setFilter(random.nextInt(4) == 0 ? generateFilter(random, kinds) : createFilter(kinds))
                .setMode(random.nextInt(8) == 0 ? SearchOptions.Mode.WHOLE_RUN : SearchOptions.Mode.GUARDED)
                .setPacking(pickValue(random, List.of(SearchOptions.Packing.values())))
                .setConfirmCount(pickValue(random, List.of(1, 1, 1, 1, 1, 1, 3, Integer.MAX_VALUE)))
                // Without an audit, nothing can repair a wrong derivation.
                .setAuditCount(pickValue(random, List.of(0, 0, 5, 100)))
                .setWorkerCount(pickValue(random, List.of(1, 4, 16, 200)))
                .build();
        Opacity opacity = random.nextInt(3) == 0 ? pickValue(random, List.of(Opacity.values())) : Opacity.TRANSPARENT;
        return new DifferentialCase(seed, mesh, options, opacity);
    }

    public DifferentialCase withOpacity(Opacity newOpacity) {
        return new DifferentialCase(seed, mesh, options, newOpacity);
    }

    public DifferentialCase withMode(SearchOptions.Mode mode) {
        SearchOptions newOptions = SolverCodec.decodeOptions(SolverCodec.encodeOptions(options).toBuilder()
                .setMode(mode.name())
                .build());
        return new DifferentialCase(seed, mesh, newOptions, opacity);
    }

    /** Runs the search and the oracle, and throws an {@link AssertionError} on any difference. */
    public Summary checkCase() {
        return checkCase(JobLimits.DEFAULT);
    }

    public Summary checkCase(JobLimits jobLimits) {
        return checkCampaign(campaign -> campaign.setJobLimits(jobLimits));
    }

    /** As {@link #checkCase()}, on a campaign that {@code configurer} has changed. */
    public Summary checkCampaign(Consumer<SimulatedCampaign> configurer) {
        Target target = opacity.wrapTarget(new Emulator(mesh), seed);
        OracleAnswers answers = OracleAnswers.ofMesh(mesh, options);
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        SimulatedCampaign campaign = new SimulatedCampaign(search, () -> target, seed);
        configurer.accept(campaign);
        int[] checkedSize = {-1};
        campaign.runToEnd(unused -> {
            if (search.getCompleteSize() != checkedSize[0]) {
                checkedSize[0] = search.getCompleteSize();
                answers.assertEqualSets(search);
            }
        });
        if (opacity != Opacity.UNSTRUCTURED && opacity != Opacity.SOMETIMES_OPAQUE_SPANS) {
            // A needless fall-back gives the right answer too, and would hide the error that caused it.
            assertThat(listContractViolations(search))
                    .as("broken promises of a target that keeps them")
                    .isEmpty();
        }
        assertThat(search.getStatus())
                .as("status with notices %s", search.getNotices())
                .isEqualTo(Search.Status.COMPLETE);
        answers.assertEqualSets(search);
        SearchAssertions.assertFindingsReplay(search, target);
        SearchAssertions.assertCausesMatchRuns(search, target);
        SearchAssertions.assertAffectedRequestsMatchSets(search);
        if (seed % 4 == 0) {
            SearchAssertions.assertReplicaAgrees(search, campaign);
        }
        return summarizeSearch(search, answers);
    }

    /** Checks a search that inherits the first experiments of another search, as after an upgrade. */
    public Summary checkInheritance() {
        Target target = opacity.wrapTarget(new Emulator(mesh), seed);
        Search first = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(first, () -> target, seed).runToEnd(unused -> {});
        long inheritedCount = new SplittableRandom(seed).nextLong(first.getExperimentCount()) + 1;
        List<CountedExperiment> inherited =
                first.streamExperiments(0).limit(inheritedCount).toList();

        Search second = new Search(options, Search.UNLIMITED_EXPERIMENTS, inherited.stream());
        new SimulatedCampaign(second, () -> target, seed + 1).runToEnd(unused -> {});

        OracleAnswers answers = OracleAnswers.ofMesh(mesh, options);
        assertThat(second.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(second.streamExperiments(0).limit(inheritedCount).toList()).isEqualTo(inherited);
        answers.assertEqualSets(second);
        SearchAssertions.assertFindingsReplay(second, target);
        return summarizeSearch(second, answers);
    }

    /**
     * Runs the search on a target that has {@code violation}. An unseen violation may give a wrong answer. The answer must never
     * contradict a counted run, and must be the oracle's once the search has reported a contract violation.
     */
    public Summary checkViolation(PromiseViolation violation) {
        Target target = violation.wrapTarget(new Emulator(mesh), seed);
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {});
        assertThat(search.getStatus())
                .as("status with notices %s", search.getNotices())
                .isEqualTo(Search.Status.COMPLETE);
        SearchAssertions.assertAnswerFitsRuns(search);
        SearchAssertions.assertFindingsReplay(search, target);
        if (listContractViolations(search).isEmpty()) {
            return new Summary(search.getExperimentCount(), 0, 0, false, false);
        }
        OracleAnswers answers = new OracleAnswers(target, options);
        try {
            answers.assertEqualSets(search);
        } catch (AssertionError difference) {
            throw new AssertionError(
                    "after the notices " + search.getNotices() + ": " + difference.getMessage(), difference);
        }
        return summarizeSearch(search, answers);
    }

    /** Returns the notices other than those about a class split or a feature that the guarded search lacks. */
    private static List<String> listContractViolations(Search search) {
        return search.getNotices().stream()
                .filter(notice ->
                        !notice.contains("split the request classes") && !notice.contains("search does not derive"))
                .toList();
    }

    private Summary summarizeSearch(Search search, OracleAnswers answers) {
        return new Summary(
                search.getExperimentCount(),
                answers.getExperimentCount(),
                answers.getSetCount(),
                search.getMode() != options.mode(),
                !listContractViolations(search).isEmpty());
    }

    /** Applies {@code check} to this case, and adds the case's description to a failure. */
    public Summary checkAndDescribe(Function<DifferentialCase, Summary> check) {
        try {
            return check.apply(this);
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(failure + "\n" + describeCase(), failure);
        }
    }

    /** Returns the seed, the options and the mesh file. */
    public String describeCase() {
        return "seed " + seed + ", " + opacity + ", " + options + "\n" + MeshFile.formatYaml(mesh);
    }

    /** Most cases have 3. Only meshes with few attempts have 4, because the oracle's cost grows with their 4th power. */
    private static int pickMaxFaults(SplittableRandom random, Mesh mesh) {
        int maxFaults = pickValue(random, List.of(1, 2, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 4, 4, 4, 4));
        return maxFaults == 4 && countOracleRuns(mesh, FaultKind.DEFAULTS, 2) > MAX_PAIRS_FOR_FOUR_FAULTS
                ? 3
                : maxFaults;
    }

    private static long countOracleRuns(Mesh mesh, List<FaultKind> kinds, int maxFaults) {
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setFilter(createFilter(kinds))
                .build();
        return OracleAnswers.ofMesh(mesh, options).getExperimentCount();
    }

    private static FaultFilter createFilter(List<FaultKind> kinds) {
        return new FaultFilter(kinds, List.of(), List.of());
    }

    private static FaultFilter generateFilter(SplittableRandom random, List<FaultKind> allowedKinds) {
        List<FaultKind> kinds = new ArrayList<>(allowedKinds);
        for (int count = random.nextInt(3); count > 0 && kinds.size() > 1; count--) {
            kinds.remove(random.nextInt(kinds.size()));
        }
        List<String> include = random.nextInt(4) == 0 ? List.of("crash:*", "*@1") : List.of();
        return new FaultFilter(
                kinds, include, random.nextBoolean() ? List.of(pickValue(random, EXCLUDED_GLOBS)) : List.of());
    }

    private static <T> T pickValue(SplittableRandom random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
