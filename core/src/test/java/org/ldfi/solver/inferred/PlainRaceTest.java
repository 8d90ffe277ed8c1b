package org.ldfi.solver.inferred;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.OracleAnswers;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.PlainEmulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

class PlainRaceTest {
    private static final String MESH = """
            version: 1
            entry: {call: front.get}
            services:
              store: {replicas: 2, endpoints: {get: {}}}
              front: {endpoints: {get: {steps: [%s]}}}
            """;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{call: store.get, attempts: 2, hedge_delay_ms: 5, timeout_ms: 20}",
                "{race: true, min_success: 1, parallel: [{call: store.get, name: a}, {call: store.get, name: b}]}"
            })
    void meshWithARaceDoesNotDeclareFixedTiming(String step) {
        Mesh mesh = MeshFile.parse(MESH.formatted(step), "test mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                .setMode(SearchOptions.Mode.INFERRED)
                .build();

        Search search = new InferredCase(
                        1, new PlainEmulator(mesh, 0), options, () -> OracleAnswers.ofMesh(mesh, options), () -> step)
                .checkSearch();

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getNotices())
                .anyMatch(notice -> notice.contains("does not declare these promises: fixed_timing"));
    }
}
