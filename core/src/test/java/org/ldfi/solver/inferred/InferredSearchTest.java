package org.ldfi.solver.inferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.ExampleFiles;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Probe;
import org.ldfi.model.Promises;
import org.ldfi.model.Results;
import org.ldfi.model.Span;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;

class InferredSearchTest {
    private static final int JOIN_WIDTH = 13;

    @Test
    void sharedStateGivesTheExactSets() throws InterruptedException {
        Mesh mesh = ExampleFiles.readMesh("playback-small");
        Search search = runSearch(mesh, new PlainEmulator(mesh, 0), 3, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.getStatus()).as("%s", search.getNotices()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.INFERRED);
        assertThat(listSets(search)).isEqualTo(ExampleFiles.readExpectedSets("playback-small", 3));
        assertThat(search.getFindings()).hasSize(9);
        assertThat(search.getPromises()).anyMatch(promise -> promise.startsWith(InferredStrategy.STATE_PROMISE));
    }

    @Test
    void joinThatFailsForExactlyThreeCallsIsFoundOrNamedAsUntested() throws InterruptedException {
        Mesh mesh = createJoin(JOIN_WIDTH);
        Search search = runSearch(mesh, new PlainEmulator(mesh, 0), 3, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.INFERRED);
        assertThat(listSets(search))
                .hasSize(27)
                .contains(FaultSet.parse(List.of("crash:rows.3", "crash:rows.7", "crash:rows.11")));

        Search stopped = runSearch(mesh, new PlainEmulator(mesh, 0), 3, search.getExperimentCount() - 60);
        assertThat(stopped.getStatus()).isEqualTo(Search.Status.BUDGET_EXHAUSTED);
        assertThat(stopped.getCompleteSize()).isEqualTo(-1);
        assertThat(stopped.getNotices())
                .anyMatch(notice ->
                        notice.matches("front is not fully tested: .* combinations .* need about .* experiments"));
    }

    @Test
    void decisionOnACountOfResultsIsLearnedAsOneRule() throws InterruptedException {
        String calls = IntStream.range(0, 24)
                .mapToObj(shard ->
                        "{call: shards.get, name: shard-" + shard + ", replica: " + shard / 2 + ", timeout_ms: 9}")
                .collect(Collectors.joining(", "));
        Mesh mesh = createMesh(
                "{parallel: [" + calls + "], min_success: 21}", "shards: {replicas: 12, endpoints: {get: {}}}");
        Search search = runSearch(mesh, new PlainEmulator(mesh, 0), 2, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(listSets(search)).hasSize(12 * 11 / 2);
        assertThat(SearchWorker.listSummaries(search.getOptions(), search.getDeltas(0, search.getLineageVersion()))
                        .toString())
                .contains("It returns error if at least 4 of ");
    }

    @Test
    void handlerThatNoModelExplainsHandsOverToTheWholeRunSearch() throws InterruptedException {
        String calls = IntStream.range(0, 30)
                .mapToObj(row -> "{call: rows.get, name: row-" + row + ", map: {timeout: ok, unavailable: ok}}")
                .collect(Collectors.joining(", "));
        Mesh mesh = createMesh(
                "{call: hedger.get, map: {error: ok, timeout: ok, unavailable: ok}}, {call: rows.get, name: vital}, "
                        + calls,
                "rows: {replicas: 30, endpoints: {get: {}}}, hedger: {endpoints: {get: {steps: ["
                        + "{call: rows.get, attempts: 3, hedge_delay_ms: 5, timeout_ms: 20}]}}}");
        PlainEmulator emulator = new PlainEmulator(mesh, 0);
        Target falselyDeclaring = new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return emulator.run(experiment).withPromises(Promises.of(List.of(), List.of()));
            }

            @Override
            public boolean offersProbes() {
                return true;
            }

            @Override
            public Optional<List<Evidence>> runProbe(Probe probe) throws TargetException {
                return emulator.runProbe(probe);
            }
        };
        Search search = runSearch(mesh, falselyDeclaring, 3, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(search.getNotices()).anyMatch(notice -> notice.contains("because of hedger: "));
        assertThat(listSets(search)).contains(FaultSet.parse(List.of("drop-request:front.get@1/vital@1")));
    }

    @Test
    void targetThatDeclaresNoPromisesGetsTheWholeRunSearch() throws InterruptedException {
        String calls = IntStream.range(0, JOIN_WIDTH)
                .mapToObj(row ->
                        "{call: rows.get, name: row-" + row + ", timeout_ms: 9, map: {timeout: ok, unavailable: ok}}, ")
                .collect(Collectors.joining());
        Mesh mesh = createMesh(
                calls + "{call: collector.get, attempts: 3, timeout_ms: 9, map: {timeout: ok, unavailable: ok}}",
                "rows: {endpoints: {get: {}}}, collector: {replicas: 4, endpoints: {get: {}}}");
        PlainEmulator emulator = new PlainEmulator(mesh, 0);
        Target target = new Target() {
            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return loseUnexportedSpan(emulator.run(experiment)).withPromises(Promises.NONE);
            }

            @Override
            public boolean offersProbes() {
                return true;
            }
        };

        Search search = runSearch(mesh, target, 3, Search.UNLIMITED_EXPERIMENTS);

        assertThat(search.getNotices())
                .singleElement()
                .asString()
                .contains("does not declare these promises: equal_inputs, fixed_timing, state, check");
        assertThat(search.getPromises()).containsExactly("determinism");
        assertThat(listSets(search))
                .contains(FaultSet.parse(IntStream.rangeClosed(1, 3)
                        .mapToObj(number -> "drop-request:front.get@1/collector.get@" + number)
                        .toList()));
    }

    private static Evidence loseUnexportedSpan(Evidence evidence) {
        List<Span> spans = evidence.spans();
        boolean isLost = spans.stream()
                .anyMatch(span ->
                        span.name().equals("collector.get@3") && span.result().equals(Results.TIMEOUT));
        return isLost
                ? new Evidence(
                        evidence.passed(),
                        evidence.reason(),
                        evidence.version(),
                        false,
                        false,
                        spans.subList(0, spans.size() - 1))
                : evidence;
    }

    @Test
    void smallTargetWithoutProbesGetsTheWholeRunSearch() throws InterruptedException {
        Mesh mesh = ExampleFiles.readMesh("example");
        Search search = runSearch(mesh, new PlainEmulator(mesh, 0)::run, 3, Search.UNLIMITED_EXPERIMENTS);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(listSets(search)).isEqualTo(ExampleFiles.readExpectedSets("example", 3));
    }

    /** Returns a join of optional calls that fails only if exactly the calls 3, 7 and 11 do. */
    static Mesh createJoin(int width) {
        String calls = IntStream.range(0, width)
                .mapToObj(row -> "{call: rows.get, name: row-" + row + ", replica: " + row
                        + ", timeout_ms: 9, map: {timeout: degraded, unavailable: degraded}}")
                .collect(Collectors.joining(", "));
        String conditions = IntStream.range(0, width)
                .mapToObj(row -> "row-" + row + (List.of(3, 7, 11).contains(row) ? ": [degraded]" : ": [ok]"))
                .collect(Collectors.joining(", "));
        return createMesh(
                "{parallel: [" + calls + "], rules: [{if: {" + conditions + "}, result: error}]}",
                "rows: {replicas: " + width + ", endpoints: {get: {}}}");
    }

    /** Returns a mesh whose entry service has {@code steps}, and survives the faults of its own attempts. */
    static Mesh createMesh(String steps, String otherServices) {
        return MeshFile.parse("""
                version: 1
                entry: {call: front.get, attempts: 4, timeout_ms: 100000, retry_on: [timeout, unavailable]}
                services: {front: {replicas: 4, endpoints: {get: {steps: [%s]}}}, %s}
                """.formatted(steps, otherServices), "mesh");
    }

    static Search runSearch(Mesh mesh, Target target, int maxFaults, long maxExperiments) throws InterruptedException {
        SearchOptions options = new OptionsBuilder(mesh.requests().subList(0, 1), maxFaults)
                .setWorkerCount(4)
                .setAuditCount(20)
                .setMode(SearchOptions.Mode.INFERRED)
                .build();
        Search search = new Search(options, maxExperiments);
        new ParallelCampaign(search, () -> target, 1).runToEnd(ParallelCampaign.Schedule.FREE_RUNNING, 4, unused -> {});
        return search;
    }

    static List<FaultSet> listSets(Search search) {
        return search.streamFailingSets(1, 0).map(FailingSet::faults).toList();
    }
}
