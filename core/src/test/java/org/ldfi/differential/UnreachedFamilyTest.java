package org.ldfi.differential;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

class UnreachedFamilyTest {
    private static final String MESH = """
            version: 1
            entry: {call: v3.e0}
            requests: [{a0: x}, {a2: z}]
            expect: {counters: {c0: {max: 4}}}
            telemetry:
              exports:
                - services: []
                  step:
                    call: v3.e1
                    attempts: 3
                    retry_budget: {counter: c0, limit: 1}
                    circuit_breaker: {counter: c0, threshold: 1}
                    when: {attribute: a2, in: [z]}
            services:
              v3:
                endpoints:
                  e0:
                    steps:
                      - parallel:
                          - parallel:
                              - parallel: [{parallel: [{call: v4.e0}]}, {increment: c0}]
                              - increment: c0
                            min_success: 1
                            race: true
                            when: {attribute: a0, in: [x]}
                  e1: {steps: [{increment: c0}]}
              v4: {endpoints: {e0: {}}}
            """;

    @ParameterizedTest
    @EnumSource(names = {"DEFAULT", "ALWAYS_BOUNDS"})
    void familyWhoseFailuresVanishWithNarrowerWindowsPasses(JobLimits limits) {
        Mesh mesh = MeshFile.parse(MESH, "unreached.yaml");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 3)
                .setAuditCount(0)
                .setPacking(SearchOptions.Packing.ON)
                .setWorkerCount(4)
                .setFilter(new FaultFilter(FaultKind.DEFAULTS, List.of(), List.of("*:entry@1")))
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> new Emulator(mesh), 1)
                .setJobLimits(limits)
                .runToEnd(unused -> {});

        OracleAnswers.ofMesh(mesh, options).assertEqualSets(search);
    }
}
