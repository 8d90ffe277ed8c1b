package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Each mesh has failing sets that the family search would miss without one of its rules for mid-run crashes. */
class CrashFamiliesTest {
    @Test
    void crashBeforeTheFirstStepPreventsItsAddition() {
        assertThat(listFailingSets(FaultKind.CRASH_BEFORE, """
                entry: {call: gateway.get}
                expect: {counters: {writes: {min: 2}}}
                services:
                  gateway:
                    endpoints:
                      get:
                        steps:
                          - {call: a.put, timeout_ms: 10, map: {timeout: ok}}
                          - {call: b.put, timeout_ms: 10, map: {timeout: ok}}
                          - {call: c.put, timeout_ms: 10, map: {timeout: ok}}
                  a: {endpoints: {put: {latency_ms: 0, steps: [{name: write, increment: writes}]}}}
                  b: {endpoints: {put: {latency_ms: 0, steps: [{name: write, increment: writes}]}}}
                  c: {endpoints: {put: {latency_ms: 0, steps: [{name: write, increment: writes}]}}}
                """))
                .filteredOn(set -> set.contains(" "))
                .hasSize(3);
    }

    @Test
    void twoCrashesOfOneInstanceAtOneTimeAreBothNeeded() {
        assertThat(listFailingSets(FaultKind.CRASH_DURING, createPairMesh(5)))
                .containsExactly(
                        "crash-during:gateway.get@1", "crash-during:gateway.get@1/a@1 crash-during:gateway.get@1/b@1");
    }

    @Test
    void oneCrashLosesTwoParallelAttempts() {
        assertThat(listFailingSets(FaultKind.CRASH_DURING, createPairMesh(9)))
                .containsExactly("crash-during:gateway.get@1", "crash-during:gateway.get@1/a@1");
    }

    @Test
    void crashInAbandonedWorkLosesALaterAttempt() {
        assertThat(listFailingSets(FaultKind.CRASH_DURING, """
                entry: {call: gateway.get}
                services:
                  gateway:
                    endpoints:
                      get:
                        steps:
                          - {call: middle.get, timeout_ms: 20, map: {timeout: ok}}
                          - {call: db.get, timeout_ms: 100}
                  middle: {endpoints: {get: {steps: [{call: db.get, timeout_ms: 100}]}}}
                  db: {endpoints: {get: {latency_ms: 50}}}
                """))
                .contains("crash-during:gateway.get@1/middle.get@1/db.get@1");
    }

    @Test
    void crashStopsWorkThatAnEndedHandlerHasAbandoned() {
        assertThat(listFailingSets(FaultKind.CRASH_DURING, """
                entry: {call: gateway.get}
                expect: {counters: {writes: {min: 1}}}
                services:
                  gateway:
                    endpoints:
                      get:
                        steps: [{call: writer.start}, {call: writer.ping, timeout_ms: 10, map: {timeout: ok}}]
                  writer:
                    endpoints:
                      ping: {}
                      start:
                        steps:
                          - name: background
                            parallel: [{call: slow.get, timeout_ms: 20, fallback: {name: write, increment: writes}}]
                            deadline_ms: 0
                            map: {timeout: ok}
                  slow: {endpoints: {get: {latency_ms: 50}}}
                """)).contains("crash-during:gateway.get@1/writer.ping@1");
    }

    /** The gateway fails if both calls to one instance do. The handler of {@code a} takes 5 ms. */
    private static String createPairMesh(int latencyOfBMs) {
        return """
                entry: {call: gateway.get}
                services:
                  gateway:
                    endpoints:
                      get:
                        steps:
                          - name: both
                            parallel:
                              - {name: a, call: db.a, timeout_ms: 30, map: {timeout: degraded}}
                              - {name: b, call: db.b, timeout_ms: 30, map: {timeout: degraded}}
                            rules: [{if: {a: [degraded], b: [degraded]}, result: error}]
                            map: {degraded: ok}
                  db: {endpoints: {a: {latency_ms: 5}, b: {latency_ms: %d}}}
                """.formatted(latencyOfBMs);
    }

    private static List<String> listFailingSets(FaultKind kind, String meshText) {
        Mesh mesh = MeshFile.parse("version: 1\n" + meshText, "test mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                .setFilter(new FaultFilter(List.of(kind), List.of(), List.of()))
                .setAuditCount(0)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> new Emulator(mesh), 1).runToEnd(unused -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.GUARDED);
        return search.streamFailingSets().map(set -> set.faults().toString()).toList();
    }
}
