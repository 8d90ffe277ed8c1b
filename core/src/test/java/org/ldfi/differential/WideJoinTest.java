package org.ldfi.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** The bounds let one counter act in any subset of a join's branches, which gives 2^30 guards here. */
class WideJoinTest {
    private static final String BRANCH =
            "{call: store.get, name: read%d, timeout_ms: 20, when: {counter: cached, below: 2}, map: {ok: degraded}}";
    private static final String MESH = """
            version: 1
            entry: {call: front.get}
            services:
              cache: {endpoints: {fill: {steps: [{increment: cached}]}}}
              store: {replicas: 12, endpoints: {get: {}}}
              front:
                endpoints:
                  get:
                    steps:
                      - {call: cache.fill, attempts: 2, timeout_ms: 20}
                      - {parallel: [%s], min_success: 26}
            """;

    @Test
    void searchEqualsTheOracleWhenGuardsAreWidened() {
        String branches = IntStream.range(0, 30).mapToObj(BRANCH::formatted).collect(joining(", "));
        assertEqualsOracle(MESH.formatted(branches), 2, SearchOptions.Packing.AUTO);
    }

    /** Each branch may find its breaker open, so the family search must merge the combinations of their results. */
    @Test
    void searchEqualsTheOracleForAWideRace() {
        String branch =
                "{call: store.get, name: read%1$d, timeout_ms: 2%1$d, circuit_breaker: {counter: failures%1$d, threshold: 1}}";
        String branches = IntStream.range(0, 9).mapToObj(branch::formatted).collect(joining(", "));
        assertEqualsOracle("""
                version: 1
                entry: {call: front.get, attempts: 2, timeout_ms: 25}
                services:
                  store: {replicas: 9, endpoints: {get: {}}}
                  front: {replicas: 2, endpoints: {get: {steps: [{race: true, min_success: 8, parallel: [%s]}]}}}
                """.formatted(branches), 3, SearchOptions.Packing.AUTO);
    }

    /** The final tests have 3^13 combinations of results, of which faults reach a few. Probes must not observe the others. */
    @Test
    void manyFinalTestsNeedFewExperiments() {
        String write = "{call: ledger.write%d, attempts: 2, timeout_ms: 20}";
        String endpoint = "write%1$d: {steps: [{increment: writes%1$d, when: {counter: writes%1$d, below: 1}}]}";
        Search search = assertEqualsOracle(
                """
                version: 1
                entry: {call: front.get}
                expect: {counters: {%s}}
                services:
                  ledger: {replicas: 2, endpoints: {%s}}
                  front: {endpoints: {get: {steps: [%s]}}}
                """.formatted(repeatItem("writes%d: {min: 1, max: 1}"), repeatItem(endpoint), repeatItem(write)),
                3,
                SearchOptions.Packing.ON);

        assertThat(search.getExperimentCount()).isLessThan(400);
    }

    private static String repeatItem(String template) {
        return IntStream.range(0, 13).mapToObj(template::formatted).collect(joining(", "));
    }

    private static Search assertEqualsOracle(String meshText, int maxFaults, SearchOptions.Packing packing) {
        Mesh mesh = MeshFile.parse(meshText, "wide.yaml");
        SearchOptions options = new OptionsBuilder(mesh.requests(), maxFaults)
                .setPacking(packing)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> new Emulator(mesh), 1).runToEnd(unused -> {});

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.GUARDED);
        OracleAnswers.ofMesh(mesh, options).assertEqualSets(search);
        return search;
    }
}
