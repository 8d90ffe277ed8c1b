package org.ldfi.solver.guarded;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.differential.TaskQueue;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.TaskResult;
import org.ldfi.solver.guarded.proto.JobAnswer;

class AnswerSizeTest {
    private static final String CALL = "{call: store.put, attempts: 2, name: put-the-row-with-a-rather-long-name-%d}";
    private static final String MESH = """
            version: 1
            entry: {call: batch.run, timeout_ms: 1000000000}
            services:
              store: {replicas: 2, endpoints: {put: {}}}
              batch: {endpoints: {run: {steps: [%s]}}}
            """;

    /** Each probe repeats the default stubs of all calls, so the probes grow with the square of their number. */
    @Test
    void jobIsAbandonedBeforeItsProbesExceedTheLimitOfAResult() {
        String calls = IntStream.range(0, 3000).mapToObj(CALL::formatted).collect(joining(", "));
        Mesh mesh = MeshFile.parse(MESH.formatted(calls), "test mesh");
        runUntilAbandoned(
                mesh, new OptionsBuilder(mesh.requests(), 1).setWorkerCount(1).build());
    }

    /** With a filter, the bounds of the quorum are first computed inside those of its caller. */
    @Test
    @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void jobIsAbandonedIfTheBoundsOfOneRuleExceedTheirLimit() {
        String calls = IntStream.range(0, 2000).mapToObj(CALL::formatted).collect(joining(", "));
        Mesh mesh = MeshFile.parse(
                MESH.formatted("{race: true, min_success: 1001, parallel: [" + calls + "]}"), "test mesh");
        FaultFilter filter = new FaultFilter(FaultKind.DEFAULTS, List.of(), List.of("drop-request:*-5@1"));
        runUntilAbandoned(
                mesh,
                new OptionsBuilder(mesh.requests(), 1)
                        .setFilter(filter)
                        .setWorkerCount(1)
                        .build());
    }

    /** The crash of the collector loses spans that may test an attribute, so it runs for each request. */
    @Test
    void answerGrowsLinearlyWithTheRequestsThatLoseSpans() {
        int requestCount = 4000;
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get, attempts: 2}
                telemetry: {exports: [{services: [front], step: {name: export, call: collector.ingest}}]}
                services:
                  front: {replicas: 2, endpoints: {get: {steps: [{call: collector.get, attempts: 2, timeout_ms: 50}]}}}
                  collector: {endpoints: {ingest: {}, get: {}}}
                """, "test mesh");
        List<Request> requests = IntStream.range(0, requestCount)
                .mapToObj(index -> new Request(Map.of("user", "u" + index)))
                .toList();
        SearchOptions options = new OptionsBuilder(requests, 1)
                .setPacking(SearchOptions.Packing.OFF)
                .setWorkerCount(1)
                .build();

        Search search = runSearch(mesh, options, new TaskQueue(), 32 * requestCount);

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getExperimentCount()).isGreaterThan(requestCount);
        assertThat(search.getFindings())
                .isNotEmpty()
                .allMatch(finding -> finding.affectedRequestCount() == requestCount);
    }

    private static void runUntilAbandoned(Mesh mesh, SearchOptions options) {
        TaskQueue queue = new TaskQueue();

        assertThat(runSearch(mesh, options, queue, 64 << 20).getStatus()).isEqualTo(Search.Status.RUNNING);
        assertThat(queue.isEmpty()).as("no job of the next method is open").isFalse();
    }

    /** Runs a search until it ends or a job is abandoned. */
    private static Search runSearch(Mesh mesh, SearchOptions options, TaskQueue queue, int maxAnswerBytes) {
        Emulator emulator = new Emulator(mesh);
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        SearchWorker worker = new SearchWorker(options);
        search.setTaskListener(queue);

        JobAnswer answer = JobAnswer.getDefaultInstance();
        while (!answer.getIsAbandoned() && search.getStatus() == Search.Status.RUNNING) {
            int version = worker.getLineageVersion();
            worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
            TaskResult result = TaskExecutor.executeTask(worker, () -> emulator, queue.takeFirst(), 0);
            if (result instanceof TaskResult.Solved solved) {
                assertThat(solved.answer().size()).isLessThan(maxAnswerBytes);
                answer = SolverCodec.parseMessage(JobAnswer.parser(), solved.answer());
            }
            search.applyResult(result);
        }
        return search;
    }
}
