package org.ldfi.solver.inferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.OracleAnswers;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Request;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Shared state that a target declares. */
class InferredStateTest {
    private static final int REQUEST_COUNT = 1300;

    @Test
    void rateLimitThatChangesOnlyAResultIsLearned() throws InterruptedException {
        Search search = runSearch(
                "{}",
                "{call: store.get, attempts: 4, timeout_ms: 9}",
                "{increment: rejected, map: {ok: error}, when: {counter: requests, at_least: 2}}, {increment: requests}");

        assertThat(search.getStatus()).as("%s", search.getNotices()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getFindings()).isNotEmpty();
    }

    @Test
    void earlyReturnAfterAnExhaustedBudgetIsNotTakenForAGate() throws InterruptedException {
        Search search = runSearch(
                "{}",
                "{call: store.get, attempts: 4, timeout_ms: 9, retry_budget: {counter: retries, limit: 3}}, {call: relay.get}",
                "");

        assertThat(search.getNotices()).isEmpty();
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
    }

    @Test
    void minimumOfACallerIsNotHiddenByThatOfItsCallee() throws InterruptedException {
        Search search = runSearch(
                "{counters: {orders: {min: 1}, writes: {min: 1}}}",
                "{increment: orders}, {call: store.get, attempts: 2, timeout_ms: 9, map: {timeout: ok}}",
                "{increment: writes}");

        assertThat(search.getNotices()).isEmpty();
        assertThat(search.getPromises())
                .containsExactly(
                        "determinism",
                        "equal_inputs",
                        "fixed_timing",
                        "state: orders, writes",
                        "check: orders, writes");
    }

    @Test
    void idempotentWriteFailsWhenTwoExecutionsCoincide() throws InterruptedException {
        Search search = runSearch(
                "{counters: {writes: {min: 1, max: 1}}}",
                "{parallel: [{call: store.get, name: early, attempts: 4, timeout_ms: 9, replica: 0}, {call: relay.get, attempts: 4, timeout_ms: 90}]}",
                "{increment: writes, when: {counter: writes, below: 1}}");

        assertThat(search.getStatus()).as("%s", search.getNotices()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.streamFailingSets(1, 0).map(set -> set.faults().toString()))
                .contains("drop-request:front.get@1/early@1");
    }

    @Test
    void handlerWithSeveralTestsBeforeItsResultIsLearned() throws InterruptedException {
        Search search = runSearch(
                "{}",
                "{call: store.get, attempts: 4, timeout_ms: 9}",
                "{increment: seen, name: first, when: {counter: seen, below: 1}}, {increment: requests}, {increment: rejected, map: {ok: error}, when: {counter: requests, at_least: 3}}");

        assertThat(search.getCompleteSize()).isEqualTo(3);
        assertThat(search.getFindings()).isNotEmpty();
    }

    /** Returns the finished search, whose complete sizes equal the oracle's. */
    private static Search runSearch(String expectation, String frontSteps, String storeSteps)
            throws InterruptedException {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get, attempts: 4, timeout_ms: 1000}
                expect: %s
                services:
                  front: {replicas: 4, endpoints: {get: {steps: [%s]}}}
                  relay: {replicas: 4, endpoints: {get: {latency_ms: 8, steps: [{call: store.get, attempts: 4, timeout_ms: 7}]}}}
                  store: {replicas: 4, endpoints: {get: {steps: [%s]}}}
                """.formatted(expectation, frontSteps, storeSteps), "mesh");
        List<Request> requests = IntStream.range(0, REQUEST_COUNT)
                .mapToObj(index -> new Request(Map.of("session", "s" + index)))
                .toList();
        SearchOptions options = new OptionsBuilder(requests, 3)
                .setWorkerCount(2)
                .setAuditCount(5)
                .setMode(SearchOptions.Mode.INFERRED)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        PlainEmulator target = new PlainEmulator(mesh, 0);
        new ParallelCampaign(search, () -> target, 1).runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 2, unused -> {});
        assertThat(search.getMode()).as("%s", search.getNotices()).isEqualTo(SearchOptions.Mode.INFERRED);
        OracleAnswers.ofMesh(mesh, options).assertEqualSets(search);
        return search;
    }
}
