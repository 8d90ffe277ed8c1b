package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Nights.assertNight;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.CounterMeshGenerator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.StoreJson;

/**
 * Accepts everything on a generated mesh. Unchanged nights must exit with 0. After a mutation, the exhaustive search and single runs
 * decide whether the build must fail. {@code -Dacceptances.firstSeed} and {@code -Dacceptances.seedCount} select other seeds.
 */
@Timeout(600)
class GeneratedAcceptancesTest {
    /** A pin stores the runs of this many experiments for each finding. */
    private static final int MAX_PINNED_RUN_COUNT = 64;

    private record Case(String flow, Experiment experiment) {}

    /** A minimal failing set for one flow, seed and request. */
    private record Failure(String findingId, List<String> faults, String reason) {
        boolean containsFaults(Failure other) {
            List<String> remaining = new ArrayList<>(faults);
            return other.faults.stream().allMatch(remaining::remove);
        }
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("acceptances.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("acceptances.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void buildFailsOnlyAndAlwaysForWhatIsNotAccepted(long seed, @TempDir Path root) throws TargetException {
        Random random = new Random(new Random(seed).nextLong());
        GeneratedShop shop = new GeneratedShop(random);
        shop.narrowBounds();
        Nights nights = new Nights(root);
        String mesh = shop.formatMesh();
        Map<Case, Failure> accepted = findFailures(shop);
        Run monday = nights.runMesh(mesh, drawSample(nights, random, "ann"), "--workers=" + (1 + random.nextInt(4)));
        assertNight(monday, ExitCode.FINDINGS);
        acceptEverything(nights, monday.path(), random);

        assertNight(runNight(nights, mesh, monday, random), ExitCode.OK);
        assertNight(
                nights.runMesh(
                        mesh,
                        nights.createRequestsOption("{'item': '" + GeneratedShop.ITEMS.get(random.nextInt(3)) + "'}"),
                        "--scope=messages",
                        "--max-faults=" + (1 + random.nextInt(2)),
                        "--baseline",
                        monday.path()),
                ExitCode.OK);

        shop.mutate();
        Map<Case, Failure> failures = findFailures(shop);
        Run changed = runNight(nights, shop.formatMesh(), monday, random);
        if (accepted.entrySet().containsAll(failures.entrySet())) {
            assertNight(changed, ExitCode.OK);
        } else if (failures.entrySet().stream()
                .anyMatch(entry -> exceedsPin(entry.getKey(), entry.getValue(), accepted))) {
            assertNight(changed, ExitCode.FINDINGS);
        } else {
            assertThat(changed.invocation().exitCode()).isIn(ExitCode.OK, ExitCode.FINDINGS);
        }
        if (changed.invocation().exitCode() == ExitCode.FINDINGS) {
            acceptEverything(nights, changed.path(), random);
            assertNight(runNight(nights, shop.formatMesh(), changed, random), ExitCode.OK);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void unchangedMeshWithEveryFeatureStaysAccepted(long seed, @TempDir Path root) {
        Mesh mesh = seed % 2 == 0 ? HostileMeshGenerator.generateMesh(seed) : CounterMeshGenerator.generateMesh(seed);
        String text = MeshFile.formatYaml(mesh);
        String evidence = seed % 4 < 2 ? "--evidence=structured" : "--evidence=plain";
        Nights nights = new Nights(root);
        Run monday = nights.runMesh(text, "--max-faults=2", evidence, "--workers=1");
        nights.acceptFindings(monday.path());
        List<String> requests = new ArrayList<>(mesh.requests().stream()
                .map(StoreJson.MAPPER::writeValueAsString)
                .toList());
        Collections.reverse(requests);
        String sample = nights.createRequestsOption(requests.toArray(String[]::new));

        assertNight(nights.runMesh(text, "--max-faults=2", evidence, sample, "--workers=6"), ExitCode.OK);
        assertNight(nights.runMesh(text, "--max-faults=2", evidence, sample, "--baseline", monday.path()), ExitCode.OK);
    }

    /** Runs with any workers, order of requests and users, with or without a warm start. */
    private static Run runNight(Nights nights, String mesh, Run baseline, Random random) {
        List<Object> options = new ArrayList<>(List.of(
                drawSample(nights, random, random.nextBoolean() ? "ann" : "bob"),
                "--workers=" + (1 + random.nextInt(8))));
        if (random.nextBoolean()) {
            options.add("--baseline=" + baseline.path());
        }
        return nights.runMesh(mesh, options.toArray());
    }

    private static String drawSample(Nights nights, Random random, String user) {
        List<String> items = new ArrayList<>(GeneratedShop.ITEMS);
        Collections.shuffle(items, random);
        return nights.createRequestsOption(items.stream()
                .map(item -> "{'item': '%s', 'user': '%s'}".formatted(item, user))
                .toArray(String[]::new));
    }

    private static void acceptEverything(Nights nights, Path path, Random random) {
        List<String> problemIds = new ArrayList<>();
        Nights.listParts(path)
                .forEach(part -> ProblemFile.read(part).orElseThrow().problems().stream()
                        .filter(problem -> !problemIds.contains(problem.id()))
                        .forEach(problem -> problemIds.add(problem.id())));
        Collections.shuffle(problemIds, random);
        // The id of a problem does not accept a finding that needs no fault.
        boolean needsFaults = Nights.listParts(path).stream()
                .flatMap(part -> part.readResult().findings().stream())
                .allMatch(finding -> finding.faults().size() > 0);
        if (random.nextBoolean() && needsFaults) {
            problemIds.forEach(id -> nights.acceptId(path, id).assertExitCode(ExitCode.OK));
        } else {
            nights.acceptFindings(path);
        }
    }

    private static boolean exceedsPin(Case failingCase, Failure failure, Map<Case, Failure> accepted) {
        List<Failure> ofFlow = accepted.entrySet().stream()
                .filter(entry -> entry.getKey().flow().equals(failingCase.flow()))
                .map(Map.Entry::getValue)
                .toList();
        Failure earlier = accepted.get(failingCase);
        return ofFlow.stream().noneMatch(failure::containsFaults)
                || (earlier != null
                        && earlier.findingId().equals(failure.findingId())
                        && !earlier.reason().equals(failure.reason())
                        && earlier.reason()
                                .replaceAll("\\d+", "")
                                .equals(failure.reason().replaceAll("\\d+", ""))
                        && ofFlow.stream()
                                        .filter(other -> other.findingId().equals(failure.findingId()))
                                        .count()
                                <= MAX_PINNED_RUN_COUNT);
    }

    private static Map<Case, Failure> findFailures(GeneratedShop shop) throws TargetException {
        Map<Case, Failure> failures = new HashMap<>();
        for (String flow : shop.listFlows()) {
            Mesh mesh = MeshFile.parseDocument(shop.formatMesh(), "shop.yaml").selectFlow(flow);
            for (Experiment experiment : findMinimalSets(mesh, shop.hasTwoScopes())) {
                Judgement judgement = EvidenceChecker.checkEvidence(experiment, new Emulator(mesh).run(experiment))
                        .judgement();
                failures.put(
                        new Case(flow, experiment),
                        new Failure(
                                judgement.cause().computeId(),
                                experiment.faults().faults().stream()
                                        .map(fault -> shop.describeFault(flow, fault))
                                        .toList(),
                                judgement.reason()));
            }
        }
        return failures;
    }

    private static List<Experiment> findMinimalSets(Mesh mesh, boolean hasOutages) {
        List<ExhaustiveSearch> searches =
                new ArrayList<>(List.of(createSearch(mesh, 2, FaultKind.CRASH, FaultKind.DROP_RESPONSE)));
        if (hasOutages) {
            searches.add(createSearch(mesh, 1, FaultKind.OUTAGE));
        }
        List<Experiment> experiments = new ArrayList<>();
        for (ExhaustiveSearch search : searches) {
            for (long seed = 0; seed < 2; seed++) {
                for (String item : GeneratedShop.ITEMS) {
                    Request request = new Request(Map.of("item", item));
                    for (FaultSet faults : search.findFailingSets(seed, request).failingSets()) {
                        experiments.add(new Experiment(seed, request, faults));
                    }
                }
            }
        }
        return experiments;
    }

    private static ExhaustiveSearch createSearch(Mesh mesh, int maxFaults, FaultKind... kinds) {
        return new ExhaustiveSearch(
                () -> new Emulator(mesh),
                EvidenceChecker::judgeRun,
                new FaultFilter(List.of(kinds), List.of(), List.of()),
                maxFaults,
                maxFaults,
                1);
    }
}
