package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Target;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Under {@code endpoint_behavior} and {@code independent_attempts}, fewer runs give the same answer. */
class RulePromisesTest {
    private static final RulePromises ENDPOINTS = new RulePromises(true, false);
    private static final RulePromises ATTEMPTS = new RulePromises(false, true);

    /** Four call paths reach {@code store.get}. {@code store.put} differs from it in its number of attempts. */
    private static final Mesh MESH = MeshFile.parse("""
            version: 1
            entry: {call: front.get, attempts: 1, timeout_ms: 5000}
            services:
              front:
                replicas: 1
                endpoints:
                  get:
                    steps:
                      - {call: store.get, name: first, timeout_ms: 500, map: {timeout: ok, unavailable: ok}}
                      - {call: store.get, name: second, timeout_ms: 500, map: {timeout: ok, unavailable: ok}}
                      - {call: store.get, name: third, timeout_ms: 500, map: {timeout: ok, unavailable: ok}}
                      - {call: store.get, name: fourth, timeout_ms: 500, map: {timeout: ok, unavailable: ok}}
                      - {call: store.put, timeout_ms: 500}
              store:
                replicas: 2
                endpoints:
                  get: {steps: [{call: disk.read, attempts: 3, timeout_ms: 9}]}
                  put: {steps: [{call: disk.read, attempts: 2, timeout_ms: 9}]}
              disk: {replicas: 3, endpoints: {read: {steps: []}}}
            """, "mesh");

    @Test
    void eachPromiseSavesRunsAndKeepsTheAnswer() throws InterruptedException {
        List<Long> runCounts = new ArrayList<>();
        for (RulePromises promises : List.of(RulePromises.NONE, ENDPOINTS, ATTEMPTS, RulePromises.ALL)) {
            Search search = runSearch(Opacity.limitPromises(new Emulator(MESH), promises, true), 0);

            assertThat(search.getNotices()).isEmpty();
            assertThat(RulePromises.parseNames(search.getPromises())).isEqualTo(promises);
            OracleAnswers.ofMesh(MESH, search.getOptions()).assertEqualSets(search);
            runCounts.add(search.getExperimentCount());
        }

        assertThat(runCounts.subList(1, 3))
                .allMatch(count -> count < runCounts.get(0) && count > runCounts.get(3), runCounts.toString());
    }

    @Test
    void flatAttemptsOfRandomMeshesGiveTheAnswerOfNestedOnes() {
        LongStream.range(0, 40).parallel().forEach(seed -> {
            Mesh mesh = HostileMeshGenerator.generateMesh(seed, false);
            SearchOptions options = new OptionsBuilder(mesh.requests(), 2).build();
            Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
            Target target = Opacity.limitPromises(new Emulator(mesh), RulePromises.ALL, true);

            new SimulatedCampaign(search, () -> target, seed).runToEnd(unused -> {});

            assertThat(search.getMode())
                    .as("seed %d: %s", seed, search.getNotices())
                    .isEqualTo(SearchOptions.Mode.GUARDED);
            OracleAnswers.ofMesh(mesh, options).assertEqualSets(search);
        });
    }

    @Test
    void twoEndpointsUnderOneNameAreAViolation() throws InterruptedException {
        Emulator emulator = new Emulator(MESH);

        Search search = runSearch(
                experiment -> EvidenceEdits.editSpans(
                        emulator.run(experiment),
                        span -> span.kind() instanceof SpanKind.Rpc rpc
                                ? EvidenceEdits.withKind(span, rpc.withEndpoint("any"))
                                : span),
                100);

        assertThat(search.getPromises()).doesNotContain(RulePromises.ENDPOINT_BEHAVIOR);
        OracleAnswers.ofMesh(MESH, search.getOptions()).assertEqualSets(search);
    }

    @Test
    void limitOnTimeoutsAcrossAttemptsIsAViolation() throws InterruptedException {
        Search search = runSearch(experiment -> retryOneTimeout(experiment, ATTEMPTS), 100);
        Search honestSearch = runSearch(experiment -> retryOneTimeout(experiment, RulePromises.NONE), 100);

        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(honestSearch.getMode()).isEqualTo(SearchOptions.Mode.GUARDED);
        assertThat(search.streamFailingSets().map(FailingSet::faults))
                .containsExactlyElementsOf(
                        honestSearch.streamFailingSets().map(FailingSet::faults).toList());
    }

    @Test
    void promiseThatOnlySomeRunsDeclareIsAViolation() throws InterruptedException {
        Emulator emulator = new Emulator(MESH);

        Search search = runSearch(
                experiment -> experiment.faults().size() == 0
                        ? emulator.run(experiment)
                        : emulator.run(experiment).withPromises(Promises.NONE),
                0);

        assertThat(search.getNotices()).singleElement().asString().contains("one run promises");
    }

    /** Makes up to four attempts, and fails at the second timeout. */
    private static Evidence retryOneTimeout(Experiment experiment, RulePromises promises) {
        List<Span> spans = new ArrayList<>();
        int timeoutCount = 0;
        int attemptCount = 0;
        long timeMs = 0;
        String result = "";
        while (attemptCount < 4 && timeoutCount < 2 && !result.equals("ok")) {
            String name = "get@" + (attemptCount + 1);
            String instance = "store." + attemptCount;
            boolean isDropped = experiment.faults().contains(new Fault(FaultKind.DROP_REQUEST, name));
            boolean isDown = experiment.faults().contains(new Fault(FaultKind.CRASH, instance));
            boolean isTimeout = isDropped || experiment.faults().contains(new Fault(FaultKind.DROP_RESPONSE, name));
            result = isTimeout ? Results.TIMEOUT : isDown ? Results.UNAVAILABLE : "ok";
            long endMs = timeMs + (isTimeout ? 10 : 2);
            long id = spans.size() + 1;
            int childCount = isDropped || isDown ? 0 : 1;
            spans.add(new Span(
                    id,
                    0,
                    name,
                    timeMs,
                    endMs,
                    result,
                    childCount,
                    attemptCount++,
                    null,
                    new SpanKind.Rpc(instance, 10, 1, "get")));
            if (childCount == 1) {
                spans.add(new Span(
                        id + 1, id, "handler", timeMs + 1, timeMs + 1, "ok", 0, 0, null, SpanKind.Internal.PLAIN));
            }
            timeoutCount += isTimeout ? 1 : 0;
            timeMs = endMs;
        }
        boolean passes = result.equals("ok");
        spans.add(new Span(
                0,
                Span.NO_PARENT,
                "run",
                0,
                timeMs,
                passes ? Results.PASS : "failed",
                attemptCount,
                0,
                null,
                SpanKind.Internal.PLAIN));
        return new Evidence(passes, null, null, true, true, spans).withPromises(Promises.ofRules(promises));
    }

    private static Search runSearch(Target target, int auditCount) throws InterruptedException {
        Search search = new Search(
                new OptionsBuilder(List.of(Request.EMPTY), 3)
                        .setPacking(SearchOptions.Packing.OFF)
                        .setAuditCount(auditCount)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);
        new ParallelCampaign(search, () -> target, 0).runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 2, unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        return search;
    }
}
