package org.ldfi.solver.guarded.bounds;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.differential.DifferentialCase;
import org.ldfi.differential.JobLimits;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.SearchOptions;

class CounterEventsTest {
    private static final String MESH = """
            version: 1
            entry: {call: front.get}
            expect: {counters: {failures: {max: 4}}}
            services:
              front:
                endpoints:
                  get: {steps: [{call: front.page}]}
                  ping: {}
                  page:
                    steps:
                      - {name: first, call: store.get}
                      - map: {error: degraded}
                        parallel:
                          - {name: second, call: store.get, map: {ok: error}}
                          - {name: third, call: front.ping}
                          - when: {counter: failures, at_least: 50}
                            parallel:
                              - name: unlimited
                                call: store.get
                                timeout_ms: 2
                                deadline_ms: 1
                                circuit_breaker: {counter: failures, threshold: 1000000000}
                                map: {timeout: degraded, unavailable: degraded}
                              - call: front.ping
                                when: {counter: failures, below: 3}
                                circuit_breaker: {counter: failures, threshold: 2}
                                fallback:
                                  call: store.get
                                  attempts: 2
                                  retry_budget: {counter: failures, limit: 51}
                                  circuit_breaker: {counter: failures, threshold: 50}
                                  map: {unavailable: invalid}
              store: {endpoints: {get: {}}}
            """;

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void largestThresholdEqualsTheOracle(long scheduleSeed) {
        Mesh mesh = MeshFile.parse(MESH, "test mesh");
        List<FaultKind> kinds =
                List.of(FaultKind.CRASH, FaultKind.DROP_REQUEST, FaultKind.DROP_RESPONSE, FaultKind.CRASH_DURING);
        SearchOptions options = new OptionsBuilder(mesh.requests(), 3)
                .setFilter(new FaultFilter(kinds, List.of(), List.of()))
                .setWorkerCount(1)
                .build();

        new DifferentialCase(scheduleSeed, mesh, options, Opacity.TRANSPARENT).checkCase(JobLimits.ALWAYS_BOUNDS);
    }
}
