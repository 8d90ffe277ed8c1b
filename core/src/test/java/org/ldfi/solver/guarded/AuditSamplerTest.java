package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Target;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;

class AuditSamplerTest {
    private static final int SAMPLE_COUNT = 20;

    /** The runs with a fault on a slow call never end, so five of six single faults lead to a hypothesis. */
    @Test
    void onlyAProvisionalAuditFillsItsSampleFromASmallKnownPart() {
        String calls = IntStream.range(0, 120)
                .mapToObj(index -> "{call: store.get, name: %s%d, timeout_ms: %d, map: {timeout: ok, unavailable: ok}}"
                        .formatted(index < 20 ? "quick" : "slow", index, index < 20 ? 20 : 3_600_000))
                .collect(Collectors.joining(", "));
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: front.get, timeout_ms: 2000}
                services:
                  front: {endpoints: {get: {steps: [%s]}}}
                  store: {replicas: 1, endpoints: {get: {}}}
                """.formatted(calls), "mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 1)
                .setMode(SearchOptions.Mode.GUARDED)
                .setPacking(SearchOptions.Packing.OFF)
                .setWorkerCount(200)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        SearchWorker worker = new SearchWorker(options);
        Target target = new Emulator(mesh)::run;
        Task.Solve latestJob = null;
        while (latestJob == null) {
            int version = worker.getLineageVersion();
            worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
            Task task = search.getOpenTasks().stream()
                    .filter(open -> !(open instanceof Task.Run run
                            && run.experiment().faults().toString().contains("slow")))
                    .findFirst()
                    .orElseThrow();
            if (task instanceof Task.Solve job && search.getExperimentCount() > SAMPLE_COUNT) {
                latestJob = job;
            } else {
                search.applyResult(TaskExecutor.executeTask(worker, () -> target, task, ExperimentPrice.FULL_DELAY_MS));
            }
        }

        assertThat(countSampledSets(worker, latestJob, false)).isLessThan(SAMPLE_COUNT);
        assertThat(countSampledSets(worker, latestJob, true)).isEqualTo(SAMPLE_COUNT);
    }

    private static Job parseJob(Task.Solve task) {
        return SolverCodec.parseMessage(Job.parser(), task.job());
    }

    private static int countSampledSets(SearchWorker worker, Task.Solve template, boolean isProvisional) {
        Job job = Job.newBuilder()
                .setKind(JobKind.AUDIT)
                .setSize(1)
                .setSampleCount(SAMPLE_COUNT)
                .setLineageVersion(parseJob(template).getLineageVersion())
                .setIsProvisional(isProvisional)
                .build();
        Task.Solve task = new Task.Solve(template.id(), 0, template.lineageVersion(), job.toByteString());
        return SolverCodec.parseMessage(
                        JobAnswer.parser(), worker.solveJob(task).answer())
                .getCandidateCount();
    }
}
