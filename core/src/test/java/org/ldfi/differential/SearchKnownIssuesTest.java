package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Request;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** The known issues of the search. */
class SearchKnownIssuesTest {
    @Test
    @ExpectedFailure
    void exportThatCarriesItsCollectorsSpansTakesFewRoundsWithProbes() {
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
        Emulator emulator = new Emulator(mesh);
        Search search = new Search(
                new OptionsBuilder(mesh.requests(), 2)
                        .setPacking(SearchOptions.Packing.ON)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> emulator, 1).runToEnd(unused -> {});

        assertThat(search.getProgress().roundCount()).isLessThan(20);
    }

    @Test
    @ExpectedFailure
    void setThatFailsTwoExportsHasTheCauseOfItsRun() {
        Emulator emulator = new Emulator(MeshFile.parse("""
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
                """, "mesh"));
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
}
