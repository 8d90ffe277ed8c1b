package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Target;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.Task;

/** On a slow target without probes, each round is one wave of the workers, and shows as much as it can. */
class WaveTest {
    private static final int WORKER_COUNT = 128;

    /** Each of 12 call paths has a chain of four attempts, whose routes no other path shows. */
    @Test
    void oneRunShowsTheRoutesOfAChainOfRetries() throws InterruptedException {
        Mesh mesh = createMesh(
                12, "{call: shared.get, timeout_ms: 400, map: {error: ok, timeout: ok, unavailable: ok}}", """
                  shared: {endpoints: {get: {steps: [{call: store.get, attempts: 4, timeout_ms: 20, backoff_ms: 1, retry_on: [timeout]}]}}}
                  store: {replicas: 4, endpoints: {get: {}}}
                """);

        Search search = runCampaign(mesh, 3, unused -> {});

        // Round 2 shows the chain on one path, and round 3 on the others. Later rounds need it only for the
        // combinations of results.
        assertThat(search.streamExperiments(0)
                        .filter(run -> run.round() > 3 && run.purpose() != Purpose.CONFIRMATION)
                        .flatMap(run -> run.experiment().faults().getIds().stream())
                        .filter(fault -> fault.endsWith("store.get@2"))
                        .distinct())
                .hasSizeLessThan(6);
    }

    /** Each of 90 callers has findings of its own, whose confirmations alone take more than a wave. */
    @Test
    void confirmationsLeaveTheWorkersToTheLineage() throws InterruptedException {
        Mesh mesh = createMesh(90, "{call: store.get, attempts: 3, timeout_ms: 20}", """
                  store: {replicas: 4, endpoints: {get: {}}}
                """);

        Search search = runCampaign(mesh, 2, running -> {
            if (running.getOpenTasks().stream().anyMatch(task -> hasPurpose(task, Purpose.PACK))) {
                assertThat(running.getOpenTasks())
                        .filteredOn(task -> task instanceof Task.Run && !hasPurpose(task, Purpose.AUDIT))
                        .hasSizeLessThanOrEqualTo(WORKER_COUNT + WORKER_COUNT / 10);
            }
        });

        assertThat(search.getFindings()).hasSizeGreaterThan(WORKER_COUNT / 2);
    }

    private static boolean hasPurpose(Task task, Purpose purpose) {
        return task instanceof Task.Run run && run.purpose() == purpose;
    }

    /** Returns a mesh whose front calls each of {@code callerCount} services once. Each of them has {@code callerStep}. */
    private static Mesh createMesh(int callerCount, String callerStep, String otherServices) {
        String calls = IntStream.range(0, callerCount)
                .mapToObj("{call: caller%d.get, timeout_ms: 900}"::formatted)
                .collect(Collectors.joining(", "));
        String callers = IntStream.range(0, callerCount)
                .mapToObj(index -> "  caller%d: {endpoints: {get: {steps: [%s]}}}\n".formatted(index, callerStep))
                .collect(Collectors.joining());
        return MeshFile.parse("""
                version: 1
                entry: {call: front.get, timeout_ms: 2000}
                services:
                  front: {endpoints: {get: {steps: [%s]}}}
                %s%s""".formatted(calls, callers, otherServices), "mesh");
    }

    private static Search runCampaign(Mesh mesh, int maxFaults, Consumer<Search> observer) throws InterruptedException {
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setPacking(SearchOptions.Packing.AUTO)
                .setWorkerCount(WORKER_COUNT)
                .setAuditCount(0)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Target target = new Emulator(mesh)::run;
        new ParallelCampaign(search, () -> target, ExperimentPrice.FULL_DELAY_MS)
                .runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 1, observer);
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getNotices()).isEmpty();
        return search;
    }
}
