package org.ldfi.differential;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

/** Small meshes on which one method of the solver needs exponential work, and must give way to another. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkLimitTest {
    private static final String MESH = """
            version: 1
            entry: {call: front.get, timeout_ms: 100000}
            requests: [{tier: gold}, {tier: free}]
            services:
              front: {endpoints: {get: {%s}}}
              store: {endpoints: {get: {}}}
              tiered:
                endpoints:
                  get: {steps: [{call: store.get, timeout_ms: 5, when: {attribute: tier, in: [free]}, map: {ok: degraded}}]}
            """;

    @Test
    void quorumWhoseResultsDependOnTheRequestEqualsTheOracle() {
        checkAgainstOracle(createQuorum("tiered.get", 41), 1, 1);
    }

    @Test
    void wideQuorumEqualsTheOracle() {
        checkAgainstOracle(createQuorum("store.get", 100), 2, 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void ruleOnManyOptionalStepsEqualsTheOracle(long scheduleSeed) {
        String steps = repeatTemplate(
                "{call: store.get, name: row%d, timeout_ms: 10, map: {timeout: degraded, unavailable: degraded}}", 30);
        Mesh mesh = createMesh("steps: [" + steps + "], rules: [{result: error, if: {"
                + repeatTemplate("row%d: [degraded]", 30) + "}}]");

        assertThat(checkAgainstOracle(mesh, 1, scheduleSeed).getExperimentCount())
                .isLessThan(1000);
    }

    @Test
    void setOfManyFaultsIsMinimalOnlyIfNoSubsetFails() {
        Mesh mesh =
                createMesh("steps: [{call: store.get, name: optional, attempts: 31, timeout_ms: 5, map: {timeout: ok}},"
                        + " {call: store.get, name: required, timeout_ms: 5}]");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 33)
                .setFilter(new FaultFilter(List.of(FaultKind.DROP_REQUEST), List.of(), List.of()))
                .build();
        assertThat(runSearch(mesh, options, 1).streamFailingSets(1, 0))
                .map(set -> set.faults().size())
                .containsExactly(1, 1);

        Mesh retrying = createMesh("steps: [{call: store.get, attempts: 31, timeout_ms: 5}]");
        assertThat(runSearch(retrying, options, 1).streamFailingSets(1, 0))
                .map(set -> set.faults().size())
                .containsExactlyInAnyOrder(1, 31);
    }

    private static Search checkAgainstOracle(Mesh mesh, int maxFaults, long scheduleSeed) {
        SearchOptions options =
                new OptionsBuilder(mesh.requests(), maxFaults).setWorkerCount(2).build();
        Search search = runSearch(mesh, options, scheduleSeed);
        OracleAnswers.ofMesh(mesh, options).assertEqualSets(search);
        return search;
    }

    private static Search runSearch(Mesh mesh, SearchOptions options, long scheduleSeed) {
        Search search = new Search(options, 5000);
        Emulator emulator = new Emulator(mesh);
        new SimulatedCampaign(search, () -> emulator, scheduleSeed).runToEnd(unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.GUARDED);
        return search;
    }

    private static Mesh createQuorum(String endpoint, int branchCount) {
        String branches = repeatTemplate("{call: " + endpoint + ", name: read%d, timeout_ms: 20}", branchCount);
        return createMesh(
                "steps: [{parallel: [" + branches + "], race: true, min_success: " + (branchCount / 2 + 1) + "}]");
    }

    private static Mesh createMesh(String handler) {
        return MeshFile.parse(MESH.formatted(handler), "test mesh");
    }

    private static String repeatTemplate(String template, int count) {
        return IntStream.range(0, count).mapToObj(template::formatted).collect(joining(", "));
    }
}
