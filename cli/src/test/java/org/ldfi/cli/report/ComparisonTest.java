package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.readText;
import static org.ldfi.cli.report.Campaigns.replaceOnce;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Comparison.Status;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;

class ComparisonTest {
    /** Under crashes, its one defect needs two faults: both replicas that the call tries. */
    private static final String DEFECTIVE_MESH = """
            version: 1
            entry: {call: gateway.play, attempts: 4}
            requests: [{session: a}]
            services:
              gateway:
                replicas: 4
                endpoints: {play: {steps: [{call: store.get, attempts: 2}]}}
              store: {replicas: 4, endpoints: {get: {}}}
            """;

    private static final String FIXED_MESH = replaceOnce(DEFECTIVE_MESH, "attempts: 2", "attempts: 4");

    private Campaigns campaigns;
    private Run baseline;

    @BeforeEach
    void runBaseline(@TempDir Path root) {
        campaigns = new Campaigns(root);
        baseline = campaigns.runMesh("baseline", DEFECTIVE_MESH, "--fault-kinds", "crash", "--pack", "off");
    }

    @Test
    void fixingOneDefectOfPlaybackAndPlantingAnotherResolvesOneFindingAndAddsOne() {
        String mesh = readText(Path.of("examples/playback.yaml"));
        String fixed = replaceOnce(mesh, "in: [tv]\n          failover: false\n  cdn-picker", "in: [tv]\n  cdn-picker");
        String planted = replaceOnce(
                fixed,
                "{call: ledger.get, timeout_ms: 8, attempts: 4, backoff_ms: 5}",
                "{call: ledger.get, timeout_ms: 8, attempts: 4, backoff_ms: 5}\n"
                        + "        - {call: cdn-map.get, timeout_ms: 9, name: planted, map: {unavailable: invalid, timeout: ok}}");
        Run before = campaigns.runMesh("before", mesh, "--max-faults", 1);

        Run after = campaigns.runMesh("after", planted, "--max-faults", 1, "--baseline", before.path());

        assertThat(getSubjects(after, Status.RESOLVED)).containsExactly("tv-cert");
        assertThat(getSubjects(after, Status.NEW)).containsExactly("planted");
        assertThat(getSubjects(after, Status.UNKNOWN)).isEmpty();
        assertThat(getSubjects(after, Status.ONGOING))
                .hasSize(before.readResult().findings().size() - 1);
        assertThat(after.readPageData().at("/entries/0/change/status").asString())
                .isEqualTo("new");
        CommandResult comparison = execute("compare", before.path(), after.path());
        assertThat(comparison.exitCode()).isEqualTo(ExitCode.FINDINGS);
        assertThat(comparison.out()).contains("1 new, ", " 0 unknown, 1 resolved");
    }

    @Test
    void warmStartGivesTheSameAnswerInAtMostHalfTheRounds() {
        Run cold = campaigns.run("cold", "examples/playback-small.yaml", "--pack", "off");

        Run warm = campaigns.run("warm", "examples/playback-small.yaml", "--pack", "off", "--baseline", cold.path());

        assertThat(execute("fault-sets", warm.path()).out())
                .isEqualTo(readText(Path.of("examples/expected/playback-small.seed1.request0.k3.txt")));
        assertThat(getIds(warm)).containsExactlyInAnyOrderElementsOf(getIds(cold));
        assertThat(warm.readResult().roundCount())
                .isLessThanOrEqualTo(cold.readResult().roundCount() / 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void warmStartFromAnotherMeshGivesTheOraclesAnswer(long seed) {
        Run other = campaigns.runMesh(
                "other", MeshFile.formatYaml(HostileMeshGenerator.generateMesh(seed + 1)), "--max-faults", 2);
        String mesh = MeshFile.formatYaml(HostileMeshGenerator.generateMesh(seed));
        long maxCrashes = 1 + seed % 2;

        Run warm = campaigns.runMesh(
                "warm", mesh, "--max-faults", 2, "--max-crashes", maxCrashes, "--baseline", other.path());

        assertThat(execute("fault-sets", warm.path()).out())
                .isEqualTo(execute(
                                "exhaustive",
                                campaigns.root().resolve("warm.yaml"),
                                "--max-faults",
                                2,
                                "--max-crashes",
                                maxCrashes)
                        .out());
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("ldfi.warmStartSeedCount", 8));
    }

    @Test
    void warmStartFromProbesGivesTheSameAnswerInFewerRounds() {
        Run cold = campaigns.run("cold", "examples/playback-small.yaml", "--pack", "on");

        Run warm = campaigns.run("warm", "examples/playback-small.yaml", "--pack", "on", "--baseline", cold.path());

        assertThat(execute("fault-sets", warm.path()).out())
                .isEqualTo(readText(Path.of("examples/expected/playback-small.seed1.request0.k3.txt")));
        assertThat(warm.readResult().roundCount()).isLessThan(cold.readResult().roundCount());
    }

    @Test
    void smallBudgetOrSmallerSizeStartsCold() {
        Run cold = campaigns.run("cold", "examples/example.yaml", "--pack", "off");

        Run limited =
                campaigns.run("limited", "examples/example.yaml", "--max-experiments", 20, "--baseline", cold.path());
        Run smaller = campaigns.run("smaller", "examples/example.yaml", "--max-faults", 1, "--baseline", cold.path());

        assertThat(Stream.of(limited, smaller)).allMatch(ComparisonTest::hasStartedCold);
    }

    @Test
    void chainOfWarmStartsGoesColdWhenItsExperimentsHaveGrown() {
        Run second = campaigns.runMesh(
                "second", DEFECTIVE_MESH, "--pack", "off", "--fault-kinds", "crash", "--baseline", baseline.path());
        Run grown = campaigns.runMesh("grown", DEFECTIVE_MESH, "--pack", "off", "--baseline", second.path());
        Run reset = campaigns.runMesh("reset", DEFECTIVE_MESH, "--pack", "off", "--baseline", grown.path());
        Run last = campaigns.runMesh("last", DEFECTIVE_MESH, "--pack", "off", "--baseline", reset.path());

        assertThat(Stream.of(second, grown, reset, last).map(ComparisonTest::hasStartedCold))
                .containsExactly(false, false, true, false);
    }

    @Test
    void findingIdSurvivesAnotherSeedAndAnUnrelatedService() {
        String mesh = replaceOnce(DEFECTIVE_MESH, "steps: [", "steps: [{call: audit.log, attempts: 4}, ")
                + "  audit: {replicas: 4, endpoints: {log: {}}}\n";

        Change change = runAgainstBaseline("tonight", mesh, "--seed", 7);

        assertThat(change.status()).isEqualTo(Status.ONGOING);
        assertThat(change.firstSeenAt()).isEqualTo(baseline.readResult().startedAt());
    }

    @Test
    void completeSearchOfTheFixedMeshResolvesTheFindingWithoutARerun() {
        assertThat(runAgainstBaseline("tonight", FIXED_MESH).status()).isEqualTo(Status.RESOLVED);
        assertThat(readComparison(campaigns.root().resolve("tonight")).reruns()).isEmpty();
    }

    @Test
    void exhaustedBudgetLeavesTheFindingUnknown() {
        assertThat(runAgainstBaseline("tonight", FIXED_MESH, "--max-experiments", 1)
                        .status())
                .isEqualTo(Status.UNKNOWN);
        assertThat(execute("compare", baseline.path(), campaigns.root().resolve("tonight"))
                        .exitCode())
                .isEqualTo(ExitCode.INCOMPLETE);
    }

    @Test
    void excludedFaultIsNeitherRerunNorResolved() {
        Change change = runAgainstBaseline("tonight", FIXED_MESH, "--exclude", "crash:store.*");

        assertThat(change.status()).isEqualTo(Status.UNKNOWN);
        assertThat(change.explanation()).contains("its filters exclude crash:store.");
    }

    @Test
    void rerunSettlesAFindingAboveTonightsSize() {
        assertThat(runAgainstBaseline("unfixed", DEFECTIVE_MESH, "--max-faults", 1)
                        .status())
                .isEqualTo(Status.ONGOING);
        assertThat(execute("report", campaigns.root().resolve("unfixed")).out())
                .startsWith("STILL FAILING: 1 earlier finding");
        assertThat(campaigns.root().resolve("unfixed/summary.md")).content().startsWith("# STILL FAILING");
        assertThat(runAgainstBaseline("fixed", FIXED_MESH, "--max-faults", 1).status())
                .isEqualTo(Status.RESOLVED);
    }

    @Test
    void rerunSettlesAFindingWhoseRequestWasNotSampledAgain() {
        Change change = runAgainstBaseline("tonight", replaceOnce(FIXED_MESH, "session: a", "session: b"));

        assertThat(change.status()).isEqualTo(Status.RESOLVED);
        assertThat(change.explanation()).contains("ran again and passed");
    }

    @Test
    void rerunThatReachesNoFaultIsFollowedByASearchThatFindsTheRenamedDefect() {
        String renamedMesh = DEFECTIVE_MESH.replace("store", "vault");

        Change change = runAgainstBaseline("tonight", renamedMesh, "--max-faults", 1);

        assertThat(change.explanation()).startsWith("A search of its seed and request up to size 2");
        assertThat(execute("report", campaigns.root().resolve("tonight"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("1 new", "vault");
    }

    @Test
    void findingThatASmallerFailureHidesIsNotResolved() {
        String mesh = replaceOnce(DEFECTIVE_MESH, "attempts: 2}]", "attempts: 2}, {increment: c, map: {ok: error}}]");

        Change change = runAgainstBaseline("tonight", mesh);

        assertThat(change.status()).isEqualTo(Status.UNKNOWN);
        assertThat(change.explanation()).contains("may hide it");
    }

    @Test
    void unknownFindingIsCarriedToTheNextNight() {
        runAgainstBaseline("second", DEFECTIVE_MESH, "--exclude", "crash:store.*");

        Run third = campaigns.runMesh(
                "third",
                DEFECTIVE_MESH,
                "--fault-kinds",
                "crash",
                "--baseline",
                campaigns.root().resolve("second"));

        assertThat(getSubjects(third, Status.ONGOING)).containsExactly("store.get");
        assertThat(readComparison(third.path()).changes().get(0).firstSeenAt())
                .isEqualTo(baseline.readResult().startedAt());
    }

    @Test
    void missingBaselineIsRefusedBeforeTheCampaignStarts() {
        Run run = campaigns.runMesh(
                "tonight", FIXED_MESH, "--baseline", campaigns.root().resolve("absent"));

        assertThat(run.invocation().exitCode()).isEqualTo(ExitCode.BAD_INPUT);
        assertThat(run.path()).doesNotExist();
    }

    /** Returns the status of the baseline's only finding. */
    private Change runAgainstBaseline(String name, String mesh, Object... options) {
        List<Object> arguments = new ArrayList<>(List.of(options));
        arguments.addAll(List.of("--fault-kinds", "crash", "--baseline", baseline.path()));
        Run run = campaigns.runMesh(name, mesh, arguments.toArray());
        String id = baseline.findBySubject("store.get").id();
        return readComparison(run.path()).changes().stream()
                .filter(change -> change.finding().id().equals(id))
                .findFirst()
                .orElseThrow();
    }

    private static boolean hasStartedCold(Run run) {
        return CampaignDirectory.open(run.path())
                .readManifest()
                .options()
                .warmStart()
                .isEmpty();
    }

    private static Comparison readComparison(Path path) {
        return Comparison.read(CampaignDirectory.open(path)).orElseThrow();
    }

    private static List<String> getSubjects(Run run, Status status) {
        return readComparison(run.path()).getChanges(status).stream()
                .map(change -> change.finding().cause().subject())
                .toList();
    }

    private static List<String> getIds(Run run) {
        return run.readResult().findings().stream().map(FindingRecord::id).toList();
    }
}
