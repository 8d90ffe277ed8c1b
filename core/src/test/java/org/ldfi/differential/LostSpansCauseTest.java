package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** A set that fails an export has the cause that its surviving spans show, whether it runs or is derived. */
class LostSpansCauseTest {
    @Test
    void causesMatchTheRunsWhenExportsCarryTheSpansOfCollectors() {
        LongStream.range(0, Long.getLong("ldfi.collectors.count", 24))
                .parallel()
                .forEach(seed -> {
                    Mesh mesh = CollectorMeshGenerator.generateMesh(seed);
                    SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                            .setFilter(new FaultFilter(
                                    List.of(
                                            FaultKind.CRASH,
                                            FaultKind.DROP_REQUEST,
                                            FaultKind.DROP_RESPONSE,
                                            FaultKind.HOST_OUTAGE,
                                            FaultKind.SERVICE_DELAY),
                                    List.of(),
                                    List.of()))
                            .setPacking(SearchOptions.Packing.ON)
                            .setAuditCount(0)
                            .build();
                    // An odd seed keeps the probes.
                    new DifferentialCase(2 * seed + 1, mesh, options, Opacity.TRANSPARENT)
                            .checkAndDescribe(checked -> checked.checkCase(JobLimits.pickLimits(seed, options)));
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void exportThatCarriesItsCollectorsSpansTakesFewRoundsWithProbes(boolean reportsExports) {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: app.get}
                requests: [{a: 0, b: 0}, {a: 0, b: 1}, {a: 1, b: 0}, {a: 1, b: 1}]
                telemetry: {exports: [{services: [app, collector], step: {call: collector.get, attempts: 2, timeout_ms: 100}}]}
                services:
                  app:
                    endpoints:
                      get:
                        steps:
                          - {name: first, increment: count, when: {attribute: a, in: [1]}}
                          - {name: second, increment: count, when: {attribute: b, in: [1]}}
                  collector: {replicas: 2, endpoints: {get: {steps: [{call: store.get, timeout_ms: 20}]}}}
                  store: {replicas: 2, endpoints: {get: {}}}
                """, "mesh");
        Target emulator = createTarget(mesh, reportsExports);
        Search search = new Search(
                new OptionsBuilder(mesh.requests(), 2)
                        .setPacking(SearchOptions.Packing.ON)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> emulator, 1).runToEnd(unused -> {});

        assertThat(search.getProgress().roundCount()).isLessThan(20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void setThatFailsTwoExportsHasTheCauseOfItsRun(boolean reportsExports) {
        Target emulator = createTarget(MeshFile.parse("""
                version: 2
                entry: {name: checkout, call: shop.checkout, timeout_ms: 500}
                telemetry:
                  exports:
                    - services: [shop]
                      step: {name: app-export, call: collector.ingest, timeout_ms: 100}
                    - services: [collector]
                      step: {name: infra-export, call: store.put, replica: 1, timeout_ms: 100}
                services:
                  shop: {endpoints: {checkout: {}}}
                  collector: {endpoints: {ingest: {steps: [{call: store.put, replica: 0, timeout_ms: 50}]}}}
                  store: {replicas: 2, hosts: [n1], endpoints: {put: {}}}
                """, "mesh"), reportsExports);
        SearchOptions options = new OptionsBuilder(List.of(Request.EMPTY), 3)
                .setFilter(new FaultFilter(
                        List.of(
                                FaultKind.CRASH,
                                FaultKind.DROP_REQUEST,
                                FaultKind.DROP_RESPONSE,
                                FaultKind.HOST_OUTAGE),
                        List.of(),
                        List.of()))
                .setPacking(SearchOptions.Packing.ON)
                .build();

        for (long scheduleSeed = 0; scheduleSeed < 8; scheduleSeed++) {
            Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
            new SimulatedCampaign(search, () -> emulator, scheduleSeed).runToEnd(unused -> {});

            SearchAssertions.assertCausesMatchRuns(search, emulator);
        }
    }

    /** The collector waits for the store, whose lost spans would show that it waits for the disk. */
    @ParameterizedTest
    @EnumSource(JobLimits.class)
    void lateCollectorIsBlamedOnlyForACallWhoseSpanSurvives(JobLimits limits) {
        Mesh mesh = MeshFile.parse("""
                version: 2
                entry: {call: app.get}
                telemetry:
                  exports:
                    - {services: [app], step: {name: app-export, call: collector.put, timeout_ms: 50}}
                    - {services: [store], step: {name: store-export, call: disk.put, timeout_ms: 50}}
                services:
                  app: {endpoints: {get: {}}}
                  collector: {endpoints: {put: {steps: [{call: store.put, timeout_ms: 60, map: {timeout: ok}}]}}}
                  store: {endpoints: {put: {steps: [{call: disk.put, timeout_ms: 70, map: {timeout: ok}}]}}}
                  disk: {endpoints: {put: {}}}
                """, "mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 1)
                .setFilter(
                        new FaultFilter(List.of(FaultKind.DROP_REQUEST, FaultKind.SERVICE_DELAY), List.of(), List.of()))
                .setPacking(SearchOptions.Packing.ON)
                .build();

        new DifferentialCase(1, mesh, options, Opacity.TRANSPARENT).checkCase(limits);
    }

    private static Target createTarget(Mesh mesh, boolean reportsExports) {
        return reportsExports ? new Emulator(mesh) : Opacity.hideExports(new Emulator(mesh));
    }
}
