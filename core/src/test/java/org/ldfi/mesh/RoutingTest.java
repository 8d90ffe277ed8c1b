package org.ldfi.mesh;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;

class RoutingTest {
    /** Under the linear hash of version 1, a name as long as {@code primary} keeps one offset from it for all these seeds. */
    @ParameterizedTest
    @ValueSource(strings = {"standby", "backup"})
    void seedsOfVersion2SpreadTwoCallsOverEveryPairOfReplicas(String secondName) throws TargetException {
        Emulator emulator = new Emulator(MeshFile.parse("""
                version: 2
                entry: {call: gw.play}
                services:
                  gw: {endpoints: {play: {steps: [{name: primary, call: db.get}, {name: %s, call: db.get}]}}}
                  db: {replicas: 4, endpoints: {get: {}}}
                """.formatted(secondName), "mesh"));
        Map<List<String>, Integer> countsByInstances = new HashMap<>();

        for (long seed = 1; seed <= 800; seed++) {
            countsByInstances.merge(
                    emulator.run(new Experiment(seed, Request.EMPTY, FaultSet.EMPTY)).spans().stream()
                            .flatMap(span -> span.kind() instanceof SpanKind.Rpc rpc
                                    ? Stream.of(rpc.instance())
                                    : Stream.empty())
                            .toList(),
                    1,
                    Integer::sum);
        }

        // Each count has the mean 50 and the standard deviation 7.
        assertThat(countsByInstances.values()).hasSize(16).allMatch(count -> count >= 25 && count <= 75);
    }
}
