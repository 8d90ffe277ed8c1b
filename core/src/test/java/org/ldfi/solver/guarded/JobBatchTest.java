package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.lineage.graph.proto.LineageDelta;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.Target;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Handover;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SetSummary;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.Task;
import org.ldfi.solver.diagram.DiagramCodec;
import org.ldfi.solver.guarded.proto.FamilyMessage;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;

/** Small meshes finish within the default work limit, so this test divides their searches with a limit of 1. */
class JobBatchTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void dividedJobsReportEachFailingSetOnce(long seed) {
        Mesh mesh = HostileMeshGenerator.generateMesh(seed);
        SearchOptions options = new OptionsBuilder(mesh.requests(), 3).build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        Target emulator = new Emulator(mesh)::run;
        new SimulatedCampaign(search, () -> emulator, seed).runToEnd(unused -> {});
        RecordingContext context = new RecordingContext(search);

        Job template = Job.newBuilder()
                .setKind(JobKind.ENUMERATE)
                .setSize(3)
                .setWorkLimit(1)
                .setWorkPerSet(JobPlanner.WORK_PER_SET)
                .setKnowsSmallerSets(seed % 2 == 0)
                .setLineageVersion(countVersions(search))
                .build();
        JobBatch batch = new JobBatch(context, 2 + (int) (seed % 3), template, 1);
        for (int jobId = 0; !batch.isFinished(); jobId++) {
            if (batch.hasJob(jobId)) {
                Task.Solve task = new Task.Solve(jobId, 0, search.getLineageVersion(), context.jobs.get(jobId));
                ByteString answer = context.worker.solveJob(task).answer();
                batch.acceptAnswer(jobId, SolverCodec.parseMessage(JobAnswer.parser(), answer));
            }
        }
        new FailureReporter(options, context).reportSets(batch, 0);

        List<FaultSet> expected = search.streamFailingSets(1, 0)
                .map(FailingSet::faults)
                .filter(faults -> faults.size() == 3)
                .toList();
        assertThat(context.setsOfFirstRequest).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(expected.isEmpty() || context.jobs.size() > 1)
                .as("the search was divided")
                .isTrue();
    }

    @Test
    void costlyListingEndsEarlyOnlyIfItCannotProveItsSize() {
        Job proof = Job.newBuilder()
                .setKind(JobKind.GATHER)
                .setSize(2)
                .setEnumerates(true)
                .setListsSets(true)
                .build();
        Job ahead = proof.toBuilder().addWitnessedKeys(7).build();

        assertThat(isFinishedAfterFirstJob(ahead, 1_000_000L)).isFalse();
        assertThat(isFinishedAfterFirstJob(ahead, 100_000_000_000L)).isTrue();
        assertThat(isFinishedAfterFirstJob(proof, 100_000_000_000L)).isFalse();
    }

    /** The first job reports {@code workCount}, and leaves a subproblem of the family search. */
    private static boolean isFinishedAfterFirstJob(Job template, long workCount) {
        SearchOptions options =
                new OptionsBuilder(HostileMeshGenerator.generateMesh(1).requests(), 3).build();
        JobBatch batch =
                new JobBatch(new RecordingContext(new Search(options, Search.UNLIMITED_EXPERIMENTS)), 2, template, 1);
        batch.acceptAnswer(
                0,
                JobAnswer.newBuilder()
                        .setWorkCount(workCount)
                        .setHasSmallerUndeterminedSet(true)
                        .addSubproblems(FamilySolver.createSubproblem(0, List.of(FamilyMessage.getDefaultInstance())))
                        .build());
        return batch.isFinished();
    }

    /** Without probes, each delta is a version of the lineage unless it holds failing sets. */
    private static int countVersions(Search search) {
        return (int) search.getDeltas(0, search.getLineageVersion()).stream()
                .map(bytes -> SolverCodec.parseMessage(LineageDelta.parser(), bytes.substring(1)))
                .filter(delta -> !delta.hasFailingSets())
                .count();
    }

    private static final class RecordingContext implements StrategyContext {
        final List<ByteString> jobs = new ArrayList<>();
        final Set<FaultSet> setsOfFirstRequest = new HashSet<>();
        final SearchWorker worker;
        private final Map<SetSummary, List<ByteString>> diagramsBySummary = new HashMap<>();
        private final Search search;

        RecordingContext(Search search) {
            this.search = search;
            worker = new SearchWorker(search.getOptions());
            worker.mergeDeltas(0, search.getDeltas(0, search.getLineageVersion()));
        }

        @Override
        public void reportNondeterminism(String description) {
            throw new AssertionError(description);
        }

        @Override
        public int getCountedIndex(Experiment experiment) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long requestJob(ByteString job, int priority) {
            jobs.add(job);
            return jobs.size() - 1L;
        }

        @Override
        public Judgement getJudgement(Experiment experiment) {
            return search.findJudgement(experiment);
        }

        @Override
        public void reportFailingSet(long seed, BitSet requests, FaultSet faults, Cause cause, int round) {
            if (requests.get(0)) {
                setsOfFirstRequest.add(faults);
            }
        }

        @Override
        public void readSets(ByteString diagram, SetSummary summary) {
            diagramsBySummary
                    .computeIfAbsent(summary, absent -> new ArrayList<>())
                    .add(diagram);
        }

        @Override
        public void reportFailingSets(SetSummary sets, int round) {
            diagramsBySummary.getOrDefault(sets, List.of()).stream()
                    .flatMap(diagram -> DiagramCodec.decompressDiagram(diagram).streamSets())
                    .filter(set -> set.requests().get(0))
                    .forEach(set -> setsOfFirstRequest.add(set.faults()));
        }

        @Override
        public void requestExperiment(Experiment experiment, Purpose purpose, int priority, int round) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void cancelJob(long jobId) {}

        @Override
        public int getWorkerShare() {
            return 1;
        }

        @Override
        public void publishDelta(ByteString delta) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void clearFailingSets() {}

        @Override
        public void requestProbe(Experiment probe, long planDigest, int round) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void withdrawConclusions(String reason) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void requestHandover(Handover handover) {
            throw new UnsupportedOperationException();
        }
    }
}
