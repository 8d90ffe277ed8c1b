package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.proto.HypothesisGroup;
import org.ldfi.solver.guarded.proto.Job;

/** Each test completes a campaign, and lists the hypotheses that the bounds still allow with as many faults. */
class HypothesisGroupsTest {
    @Test
    void boundsRuleOutResultsOfCallsThatNoRequestMakesTogether() throws InterruptedException {
        Optional<HypothesisGroup> group = findRemainingGroup("""
                version: 1
                entry: {call: front.get}
                requests: [{plan: free}, {plan: paid}]
                services:
                  ads: {endpoints: {get: {}}}
                  perks: {endpoints: {get: {}}}
                  front:
                    endpoints:
                      get:
                        steps:
                          - parallel:
                              - {call: ads.get, timeout_ms: 20, when: {attribute: plan, in: [free]}}
                              - {call: perks.get, timeout_ms: 20, when: {attribute: plan, in: [paid]}}
                """);

        assertThat(group).isEmpty();
    }

    @Test
    void hypothesesBehindCounterTestsShareOneGroup() throws InterruptedException {
        Optional<HypothesisGroup> group = findRemainingGroup("""
                version: 1
                entry: {call: front.get}
                services:
                  cart: {replicas: 2, endpoints: {get: {}}}
                  stock: {replicas: 2, endpoints: {get: {}}}
                  front:
                    endpoints:
                      get:
                        steps:
                          - {call: cart.get, timeout_ms: 20, attempts: 2, retry_budget: {counter: retries, limit: 5}}
                          - {call: stock.get, timeout_ms: 20, attempts: 2, retry_budget: {counter: retries, limit: 5}}
                """);

        assertThat(group.orElseThrow().getKeysList().stream().distinct()).hasSizeGreaterThanOrEqualTo(4);
    }

    private static Optional<HypothesisGroup> findRemainingGroup(String meshText) throws InterruptedException {
        Mesh mesh = MeshFile.parse(meshText, "test mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 2)
                .setPacking(SearchOptions.Packing.OFF)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Emulator emulator = new Emulator(mesh);
        new ParallelCampaign(search, () -> emulator, 0).runToEnd(ParallelCampaign.Schedule.LOCK_STEP, 1, unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);

        Lineage lineage = GuardedWorker.createLineage(options);
        search.getDeltas(0, search.getLineageVersion()).stream()
                .map(delta -> SolverCodec.parseMessage(LineageDelta.parser(), delta.substring(1)))
                .filter(delta -> !delta.hasFailingSets())
                .forEach(lineage::mergeDelta);
        return HypothesisGroups.findGroup(
                new WorkspacePool(options).createWorkspace(lineage.listDomains().get(0)),
                Job.newBuilder().setSize(2).setRules(Parts.createPart(0, 1)).build());
    }
}
