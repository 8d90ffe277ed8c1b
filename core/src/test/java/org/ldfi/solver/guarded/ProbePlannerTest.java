package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Request;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Packing;

class ProbePlannerTest {
    private static final SearchOptions OPTIONS = new OptionsBuilder(List.of(Request.EMPTY), 2).build();

    private static final Job JOB = Job.newBuilder()
            .setKind(JobKind.GATHER)
            .setSize(2)
            .setRules(Parts.createPart(0, 1))
            .setUsesProbes(true)
            .setPacking(Packing.getDefaultInstance())
            .build();

    /** A round with a probed key and no probe has nothing to wait for, and falls back to the whole-run search. */
    @Test
    void workLimitLeavesNoProbedKeyWithoutItsProbe() {
        Lineage.Domain domain = createFirstDomain();
        JobAnswer.Builder answer = JobAnswer.newBuilder();
        boolean isFinished = false;

        for (long maxWork = 1; !isFinished; maxWork++) {
            Workspace workspace = new WorkspacePool(OPTIONS).createWorkspace(domain);
            WitnessSearch search = new WitnessSearch(workspace, JOB, new CandidateSet(workspace, true));
            isFinished = workspace
                    .scenario
                    .getMeter()
                    .runWithinLimit(maxWork, () -> search.findWitnesses(false, answer.clear()));

            assertThat(answer.getProbedKeysCount() > 0)
                    .as("whether the answer has keys after %d units of work", maxWork)
                    .isEqualTo(answer.getProbesCount() > 0);
        }
        assertThat(answer.getProbesList()).isNotEmpty();
    }

    /** Returns the lineage of the first runs. With a bulkhead, each derivation of a whole run counts as work. */
    private static Lineage.Domain createFirstDomain() {
        Emulator emulator = new Emulator(MeshFile.parse("""
                version: 2
                entry: {call: front.get}
                services:
                  front: {endpoints: {get: {steps: [{call: store.get, timeout_ms: 20, bulkhead: {name: pool, max_concurrent_calls: 1}}]}}}
                  store: {replicas: 2, endpoints: {get: {}}}
                """, "mesh"));
        Search search = new Search(OPTIONS, Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(search, () -> emulator, 1).runToEnd(unused -> {});
        Lineage lineage = GuardedWorker.createLineage(OPTIONS);
        lineage.mergeDelta(SolverCodec.parseMessage(
                LineageDelta.parser(), search.getDeltas(0, 1).get(0).substring(1)));
        return lineage.listDomains().get(0);
    }
}
