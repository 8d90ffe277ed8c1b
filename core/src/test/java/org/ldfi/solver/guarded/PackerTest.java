package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Packing;

/** The packs of a plan, and the predictions on which they rest. */
class PackerTest {
    private static final int FLAG_COUNT = 8;

    private SearchOptions options;
    private Lineage lineage;

    @Test
    void packHasTheClassThatAllItsWitnessesNeed() throws TargetException {
        String requests = IntStream.range(0, 1 << FLAG_COUNT)
                .mapToObj(bits -> IntStream.range(0, FLAG_COUNT)
                        .mapToObj(index -> "flag%d: %d".formatted(index, bits >> index & 1))
                        .collect(Collectors.joining(", ", "{", "}")))
                .collect(Collectors.joining(", "));
        String steps = IntStream.range(0, FLAG_COUNT)
                .mapToObj(index ->
                        "{name: s%d, call: store.get, timeout_ms: 10, when: {attribute: flag%d, in: [1]}, map: {timeout: ok}}"
                                .formatted(index, index))
                .collect(Collectors.joining(", "));
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get}
                requests: [%s]
                services:
                  front: {endpoints: {get: {steps: [{parallel: [%s]}]}}}
                  store: {endpoints: {get: {}}}
                """.formatted(requests, steps), "mesh");
        learnRuns(
                mesh,
                new Experiment(1, mesh.requests().get(0), FaultSet.EMPTY),
                new Experiment(1, mesh.requests().get(255), FaultSet.EMPTY),
                new Experiment(1, mesh.requests().get(0), FaultSet.parse(List.of("drop-request:front.get@1"))));

        JobAnswer answer = planPacks(1);

        // The first witness also claims the join's result after one timeout, so it runs alone.
        assertThat(answer.getRunsList()).anyMatch(run -> run.getFaultsCount() >= FLAG_COUNT - 1);
    }

    @Test
    void packDropsNoUnseenLastAttemptOfAHedgedCall() throws TargetException {
        Mesh mesh = createMesh("{name: read, call: store.get, attempts: 3, timeout_ms: 20, hedge_delay_ms: 10}");
        learnRuns(mesh, createRun(mesh));

        assertThat(planPacks(3).getFaultIdsList())
                .contains("drop-request:front.get@1/read@2")
                .doesNotContain("drop-request:front.get@1/read@3");
    }

    @Test
    void unseenErrorIsPredictedToEndItsCallIfOtherCallsDoNotRetryIt() throws TargetException {
        String call = "call: middle.get, attempts: 2, timeout_ms: 100, retry_on: [timeout]";
        Mesh mesh = createMesh("{name: first, %s}, {name: second, %s}".formatted(call, call));
        learnRuns(
                mesh,
                createRun(mesh),
                createRun(mesh, "drop-request:front.get@1/first@1", "drop-request:front.get@1/second@1"),
                createRun(mesh, "drop-request:front.get@1/first@1/store.get@1"));

        assertThat(listAttempts(predictRun("drop-request:front.get@1/second@1/store.get@1")))
                .contains("second@1")
                .doesNotContain("second@2");
    }

    private static Mesh createMesh(String frontSteps) {
        return MeshFile.parse("""
                version: 1
                entry: {call: front.get}
                services:
                  front: {endpoints: {get: {steps: [%s]}}}
                  middle: {endpoints: {get: {steps: [{call: store.get, timeout_ms: 10}]}}}
                  store: {endpoints: {get: {}}}
                """.formatted(frontSteps), "mesh");
    }

    private static Experiment createRun(Mesh mesh, String... faultIds) {
        return new Experiment(1, mesh.requests().get(0), FaultSet.parse(List.of(faultIds)));
    }

    private void learnRuns(Mesh mesh, Experiment... experiments) throws TargetException {
        options = new OptionsBuilder(mesh.requests(), 3)
                .setFilter(
                        new FaultFilter(List.of(FaultKind.DROP_REQUEST, FaultKind.DROP_RESPONSE), List.of(), List.of()))
                .build();
        lineage = GuardedWorker.createLineage(options);
        LineageStore store = new LineageStore(options);
        for (Experiment experiment : experiments) {
            Evidence evidence = new Emulator(mesh).run(experiment);
            CheckedEvidence checked = EvidenceChecker.checkEvidence(experiment, evidence);
            store.addResult(
                    experiment,
                    0,
                    checked.judgement(),
                    lineage.reduceEvidence(experiment, evidence, checked.root()).toByteString());
        }
        lineage.mergeDelta(SolverCodec.parseMessage(LineageDelta.parser(), store.drainDelta()));
    }

    private JobAnswer planPacks(int size) {
        Job job = Job.newBuilder()
                .setKind(JobKind.GATHER)
                .setSize(size)
                .setPlansOnly(true)
                .setRules(Parts.createPart(0, 1))
                .setWorkPerSet(JobPlanner.WORK_PER_SET)
                .setPacking(Packing.newBuilder()
                        .setPackCount(1)
                        .setMaxPackCount(1)
                        .setMinWitnessCount(1)
                        .setSpeculates(true))
                .build();
        return new JobSolver(job, FailingSetDiagram.NO_SETS)
                .solveDomains(lineage.listDomains(), new WorkspacePool(options));
    }

    private Derivation predictRun(String... faultIds) {
        Workspace workspace =
                new WorkspacePool(options).createWorkspace(lineage.listDomains().get(0));
        workspace.scenario.replaceInjected(workspace.sites.toNumbers(FaultSet.parse(List.of(faultIds))));
        return workspace.predictRun(0);
    }

    private static List<String> listAttempts(Derivation run) {
        return Arrays.stream(run.steps)
                .flatMap(step -> Stream.concat(
                        step.child() instanceof Child.Rpc
                                ? Stream.of(step.child().spec.name())
                                : Stream.empty(),
                        listAttempts(step.run()).stream()))
                .toList();
    }
}
