package org.ldfi.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Target;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.Task;

/** Slow runs and slow jobs hold back nothing that does not depend on them. All times are simulated. */
class SlowRunsTest {
    private static final int WORKER_COUNT = 128;
    private static final long LONG_TIMEOUT_MS = 3_600_000;
    private static final long ROUND_MS = ExperimentPrice.FULL_DELAY_MS + 4000;

    @ParameterizedTest
    @CsvSource({"30, 1, AUTO", "6, 12, AUTO", "3, 1, AUTO", "10, 3, OFF"})
    void failureOfOneFaultIsAFindingWhileCallsWaitForTheirTimeouts(
            int shelfCount, int readCount, SearchOptions.Packing packing) {
        Mesh mesh = createSlowMesh(shelfCount, readCount);
        Search search = createSearch(mesh, packing, 2);
        List<Long> findingTimesMs = new ArrayList<>();

        new ClockedCampaign(search, new Emulator(mesh)::run, 0).runToEnd(1, nowMs -> false, execution -> {
            if (search.getFindings().stream()
                    .anyMatch(finding -> finding.experiment().faults().getIds().equals(List.of("crash:badge.0")))) {
                findingTimesMs.add(execution.endMs());
            }
        });

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getNotices()).isEmpty();
        assertThat(findingTimesMs.get(0)).isLessThan(3 * ROUND_MS);
    }

    @Test
    void auditRunsBesideTheSlowRuns() {
        Mesh mesh = createSlowMesh(30, 1);
        Search search = createSearch(mesh, SearchOptions.Packing.AUTO, 3);

        new ClockedCampaign(search, new Emulator(mesh)::run, 0)
                .runToEnd(1, nowMs -> nowMs > LONG_TIMEOUT_MS + 3 * ROUND_MS, execution -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.streamExperiments(0).filter(run -> run.purpose() == Purpose.AUDIT))
                .hasSizeGreaterThanOrEqualTo(100);
    }

    /** Only the slow run shows the fallback, below which the handler of "cache" is copied and not observed. */
    @ParameterizedTest
    @CsvSource({"3600000, AUTO", "120000, OFF", "60000, OFF"})
    void auditIsRepeatedIfASlowRunRevealsAFallback(long timeoutMs, SearchOptions.Packing packing) {
        String cacheCall = "call: cache.get, timeout_ms: 100, map: {timeout: ok, unavailable: ok}";
        Mesh mesh = createMesh(
                12,
                "{call: caller%d.get, timeout_ms: 200, map: {timeout: ok, unavailable: ok}}",
                "{%s}, {call: store.get, timeout_ms: %d, fallback_on: [timeout], fallback: {name: backup, %1$s}}"
                        .formatted(cacheCall, timeoutMs));
        Search search = createSearch(mesh, packing, 2);

        new ClockedCampaign(search, new Emulator(mesh)::run, 0).runToEnd(1, nowMs -> false, execution -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(listAuditedFaults(search)).anyMatch(fault -> fault.contains("backup@1/"));
    }

    /** No run is slow. The early audit opens before any run has shown the last fallback, below which the handler of "cache" is copied. */
    @ParameterizedTest
    @CsvSource({"AUTO, 4", "AUTO, 24", "OFF, 12"})
    void auditTestsAFallbackThatOnlyTheLastRoundsReveal(SearchOptions.Packing packing, int callerCount) {
        String cacheCall = "call: cache.get, timeout_ms: 100, map: {timeout: ok, unavailable: ok}";
        String storeCall = "call: store.get, timeout_ms: 20, fallback_on: [timeout]";
        Mesh mesh = createMesh(
                callerCount,
                "{call: caller%d.get, timeout_ms: 400, map: {timeout: ok, unavailable: ok}}",
                "{%1$s}, {%2$s, fallback: {name: replica, %2$s, fallback: {name: backup, %1$s}}}"
                        .formatted(cacheCall, storeCall));
        Search search = createSearch(mesh, packing, 3);

        new ClockedCampaign(search, Opacity.hideExports(new Emulator(mesh)::run), 0)
                .runToEnd(1, nowMs -> false, execution -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(listAuditedFaults(search)).anyMatch(fault -> fault.contains("backup@1/"));
    }

    /** The mesh's times are multiplied by 10,000. In some schedules another run shows first what a slow one was to show. */
    @Test
    void slowRunThatEndsDuringThePlanningAndAddsNothingKeepsTheGuardedSearch() {
        String text = MeshFile.formatJson(HostileMeshGenerator.generateMesh(97));
        Mesh mesh = MeshFile.parse(text.replaceAll("(_ms\" ?: ?[1-9][0-9]{0,3})\\b", "$1\\0000"), "mesh");
        Target target = new Emulator(mesh)::run;
        SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                .setMode(SearchOptions.Mode.GUARDED)
                .setPacking(SearchOptions.Packing.OFF)
                .setAuditCount(0)
                .setWorkerCount(16)
                .build();

        for (int scheduleSeed = 370; scheduleSeed < 400; scheduleSeed++) {
            Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
            new SimulatedCampaign(search, () -> target, scheduleSeed).runToEnd(unused -> {});

            assertThat(search.getMode()).as("schedule %d", scheduleSeed).isEqualTo(SearchOptions.Mode.GUARDED);
        }
    }

    /** The second run of a confirmation ends last, and no job ends while a run is open. */
    @Test
    void confirmationsContinueWhileTheSolverIsBusy() {
        int callerCount = 160;
        Mesh mesh = createMesh(
                callerCount, "{call: caller%d.get, timeout_ms: 900}", "{call: store.get, attempts: 3, timeout_ms: 20}");
        Search search = createSearch(mesh, SearchOptions.Packing.AUTO, 3);
        SearchWorker worker = new SearchWorker(search.getOptions());
        Target target = new Emulator(mesh)::run;
        int maxConfirmedCount = 0;
        int findingCount = 0;

        while (search.getProgress().completeSize() < 1) {
            int version = worker.getLineageVersion();
            worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
            Optional<Task.Run> run = search.getOpenTasks().stream()
                    .filter(Task.Run.class::isInstance)
                    .map(Task.Run.class::cast)
                    .min(Comparator.comparing(Task.Run::freshTarget));
            Task task = run.isPresent()
                    ? run.get()
                    : search.getOpenTasks().iterator().next();
            if (run.isEmpty()) {
                findingCount = search.getProgress().findingCount();
            }
            search.applyResult(TaskExecutor.executeTask(worker, () -> target, task, ExperimentPrice.FULL_DELAY_MS));
            maxConfirmedCount = Math.max(maxConfirmedCount, search.getProgress().findingCount() - findingCount);
        }

        // Each finding takes two runs, so these are more than one wave.
        assertThat(maxConfirmedCount).as("the findings between two jobs").isGreaterThan(WORKER_COUNT / 2);
    }

    private static List<String> listAuditedFaults(Search search) {
        return search.streamExperiments(0)
                .filter(run -> run.purpose() == Purpose.AUDIT)
                .flatMap(run -> run.experiment().faults().getIds().stream())
                .toList();
    }

    private static Mesh createSlowMesh(int shelfCount, int readCount) {
        String map = "map: {error: degraded, timeout: degraded, unavailable: degraded}";
        String reads = IntStream.range(0, readCount)
                .mapToObj(index ->
                        "{call: store.get, name: read%d, timeout_ms: %d, %s}".formatted(index, LONG_TIMEOUT_MS, map))
                .collect(Collectors.joining(", "));
        return createMesh(
                shelfCount, "{call: caller%d.get, timeout_ms: 200, " + map + "}", "{parallel: [" + reads + "]}");
    }

    /** The front calls the only replica of "badge", and then {@code callerCount} services with {@code callerStep}. */
    private static Mesh createMesh(int callerCount, String callFormat, String callerStep) {
        String calls =
                IntStream.range(0, callerCount).mapToObj(callFormat::formatted).collect(Collectors.joining(", "));
        String callers = IntStream.range(0, callerCount)
                .mapToObj(index ->
                        "  caller%d: {replicas: 2, endpoints: {get: {steps: [%s]}}}\n".formatted(index, callerStep))
                .collect(Collectors.joining());
        return MeshFile.parse("""
                version: 1
                entry: {call: front.get, timeout_ms: 2000}
                services:
                  front: {endpoints: {get: {steps: [{call: badge.get, timeout_ms: 50}, %s]}}}
                  badge: {replicas: 1, endpoints: {get: {}}}
                  cache: {replicas: 2, endpoints: {get: {steps: [{call: store.get, timeout_ms: 20, map: {timeout: ok}}]}}}
                  store: {replicas: 4, endpoints: {get: {}}}
                %s""".formatted(calls, callers), "mesh");
    }

    private static Search createSearch(Mesh mesh, SearchOptions.Packing packing, int maxFaults) {
        return new Search(
                new OptionsBuilder(mesh.requests(), maxFaults)
                        .setMode(SearchOptions.Mode.GUARDED)
                        .setPacking(packing)
                        .setAuditCount(100)
                        .setWorkerCount(WORKER_COUNT)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);
    }
}
