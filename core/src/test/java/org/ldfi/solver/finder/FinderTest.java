package org.ldfi.solver.finder;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.ExampleFiles;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.OracleAnswers;
import org.ldfi.differential.SearchAssertions;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.RunNotes;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

class FinderTest {
    private static final int RANDOM_MESH_COUNT = Integer.getInteger("ldfi.finder.count", 30);
    /** Stops the few random meshes whose whole-run search takes seconds. Their complete sizes are still compared. */
    private static final int MAX_RANDOM_EXPERIMENT_COUNT = 4000;
    /** Shrinking is sequential, so with many workers the other trials would use up a small budget. */
    private static final int WORKER_COUNT = 4;

    @Test
    void reportsOnlyMinimalSetsAndLeavesTheCompleteAnswerExact() {
        int finderCaseCount = 0;
        for (long seed = 0; seed < RANDOM_MESH_COUNT; seed++) {
            Mesh mesh = HostileMeshGenerator.generateMesh(seed);
            Target target = new PlainEmulator(mesh, 0);
            Search search = new Search(createOptions(mesh, 2), MAX_RANDOM_EXPERIMENT_COUNT);
            SimulatedCampaign campaign = new SimulatedCampaign(search, () -> target, seed);

            campaign.runToEnd(unused -> {});

            OracleAnswers oracle = new OracleAnswers(target, search.getOptions());
            oracle.assertEqualSets(search);
            oracle.assertMinimalSets(search);
            SearchAssertions.assertFindingsReplay(search, target);
            if (search.getStatus() == Search.Status.COMPLETE && hasRunFinder(search)) {
                finderCaseCount++;
            }
        }
        assertThat(finderCaseCount).isGreaterThan(RANDOM_MESH_COUNT / 15);
    }

    @Test
    void findsSetsOfThreeFaultsBeforeSizeTwoIsComplete() {
        Mesh mesh = ExampleFiles.readMesh("playback-small");
        SearchOptions options = new OptionsBuilder(mesh.requests().subList(0, 1), 3)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setWorkerCount(WORKER_COUNT)
                .build();

        Search search = runSearch(mesh, options, 1500);

        assertThat(search.getCompleteSize()).isLessThan(2);
        assertThat(search.getFindings()).hasSizeGreaterThanOrEqualTo(9);
        assertThat(search.streamFailingSets(1, 0).map(FailingSet::faults))
                .anyMatch(set -> set.size() == 3)
                .isSubsetOf(ExampleFiles.readExpectedSets("playback-small", 3));
    }

    @Test
    void combinesFailuresThatAreEachTolerated() {
        String rows = IntStream.range(0, 40)
                .mapToObj(row -> "{call: store.get, name: row" + row + ", map: {timeout: degraded}}")
                .collect(Collectors.joining(", "));
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get, timeout_ms: 5000}
                services:
                  store: {endpoints: {get: {}}}
                  front:
                    endpoints:
                      get:
                        steps:
                          - name: rows
                            parallel: [%s]
                            rules: [{if: {row4: [degraded], row11: [degraded], row37: [degraded]}, result: invalid}]
                """.formatted(rows), "test mesh");

        Search search = runSearch(mesh, createOptions(mesh, 3), 600);

        List<FaultSet> representatives = new ArrayList<>();
        search.getFindings()
                .forEach(finding -> representatives.add(finding.experiment().faults()));
        assertThat(representatives)
                .anyMatch(set -> set.size() == 3 && set.toString().matches("(\\S*/row(4|11|37)@1 ?){3}"));
    }

    @Test
    void faultsThatTheFindersSetsDoNotReachLeaveTheAnswerOnRealServicesExact() {
        long unreachedSetCount = 0;
        for (long seed = 0; seed < RANDOM_MESH_COUNT; seed++) {
            Mesh mesh = HostileMeshGenerator.generateMesh(seed);
            Target emulator = new PlainEmulator(mesh, 0);
            Target target = experiment -> runInRealTime(emulator, experiment);
            Search search = new Search(createOptions(mesh, 2), MAX_RANDOM_EXPERIMENT_COUNT);

            new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {});

            assertThat(search.getNotices()).noneMatch(notice -> notice.startsWith("flaky"));
            OracleAnswers oracle = new OracleAnswers(emulator, search.getOptions());
            oracle.assertEqualSets(search);
            oracle.assertMinimalSets(search);
            unreachedSetCount += search.streamExperiments(0)
                    .filter(counted -> counted.judgement().reason().contains("did not fire"))
                    .count();
        }
        assertThat(unreachedSetCount).isPositive();
    }

    @Test
    void aSetOfTheFinderWhoseFaultDidNotFireIsFlakyOnceItsSizeNeedsIt() {
        Mesh mesh = ExampleFiles.readMesh("playback-small");
        Target emulator = new PlainEmulator(mesh, 0);
        Set<Experiment> tentativeExperiments = new HashSet<>();
        Target target = new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return addNotes(emulator.run(experiment), tentativeExperiments.contains(experiment));
            }

            @Override
            public Evidence runTentative(Experiment experiment) throws TargetException {
                tentativeExperiments.add(experiment);
                return run(experiment);
            }
        };
        SearchOptions options = new OptionsBuilder(mesh.requests().subList(0, 1), 3)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setWorkerCount(WORKER_COUNT)
                .build();
        Search search = new Search(options, 1500);

        new SimulatedCampaign(search, () -> target, 1).runToEnd(unused -> {});

        assertThat(search.getCompleteSize()).isZero();
        assertThat(search.getNotices()).anyMatch(notice -> notice.startsWith("flaky"));
    }

    /** As on real services, a fault has not fired if no subset of the other faults reaches it. Sets of over 2 faults are exploratory. */
    private static Evidence runInRealTime(Target emulator, Experiment experiment) throws TargetException {
        List<Fault> faults = experiment.faults().faults();
        Set<Fault> unreachedFaults = new HashSet<>(faults.size() > 2 ? List.of() : faults);
        for (int mask = 0; !unreachedFaults.isEmpty() && mask < 1 << faults.size(); mask++) {
            FaultSet subset = new FaultSet(BitSet.valueOf(new long[] {mask}).stream()
                    .mapToObj(faults::get)
                    .toList());
            Experiment run = new Experiment(experiment.seed(), experiment.request(), subset);
            unreachedFaults.removeAll(InjectionPoints.collectPoints(
                    EvidenceChecker.checkEvidence(run, emulator.run(run)).root(), fault -> true));
        }
        return addNotes(emulator.run(experiment), !unreachedFaults.isEmpty());
    }

    private static Evidence addNotes(Evidence evidence, boolean hasUnfiredFault) {
        String flakiness = hasUnfiredFault && Boolean.TRUE.equals(evidence.passed()) ? "a fault did not fire" : null;
        return new Evidence(
                evidence.passed(),
                evidence.reason(),
                null,
                false,
                false,
                evidence.spans(),
                null,
                new RunNotes(List.of(), List.of(), flakiness, flakiness != null, List.of()));
    }

    @Test
    void aSecondCoordinatorRequestsTheSameRuns() {
        Mesh mesh = ExampleFiles.readMesh("example");
        Target target = new PlainEmulator(mesh, 0);
        Search search = new Search(createOptions(mesh, 4), Search.UNLIMITED_EXPERIMENTS);
        SimulatedCampaign campaign = new SimulatedCampaign(search, () -> target, 3);

        campaign.runToEnd(unused -> {});

        assertThat(hasRunFinder(search)).isTrue();
        SearchAssertions.assertReplicaAgrees(search, campaign);
    }

    @Test
    void doesNotDelayASmallSearch() {
        Mesh mesh = ExampleFiles.readMesh("example");

        Search search = runSearch(mesh, createOptions(mesh, 2), Search.UNLIMITED_EXPERIMENTS);

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(hasRunFinder(search)).isFalse();
    }

    private static SearchOptions createOptions(Mesh mesh, int maxFaults) {
        return new OptionsBuilder(mesh.requests().stream().limit(3).toList(), maxFaults)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setWorkerCount(WORKER_COUNT)
                .build();
    }

    private static Search runSearch(Mesh mesh, SearchOptions options, long maxExperiments) {
        Search search = new Search(options, maxExperiments);
        Target target = new PlainEmulator(mesh, 0);
        new SimulatedCampaign(search, () -> target, 1).runToEnd(unused -> {});
        return search;
    }

    private static boolean hasRunFinder(Search search) {
        return search.streamExperiments(0).anyMatch(counted -> counted.purpose() == Purpose.PACK);
    }
}
