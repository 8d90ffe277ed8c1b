package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.lineage.graph.proto.Observation;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Experiment;
import org.ldfi.model.Target;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.InheritedRuns;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/** A search continues from the results of another one that was interrupted at a random point, as after an upgrade. */
class InheritedLineageTest {
    private static final int CASE_COUNT = Integer.getInteger("inheritance.count", 16);

    @Test
    void theAnswerIsExactAndOnlyConfirmationsRunAgain() {
        assertThat(countRepeatedRuns(false)).isZero();
    }

    @Test
    void aRunWhoseObservationLacksAlternativesRunsAgain() {
        assertThat(countRepeatedRuns(true)).isPositive();
    }

    private static long countRepeatedRuns(boolean losesAlternatives) {
        return LongStream.range(0, CASE_COUNT)
                .parallel()
                .mapToObj(InheritedLineageTest::generateCase)
                .mapToLong(testCase -> testCase.checkAndDescribe(unused -> checkUpgrade(testCase, losesAlternatives))
                        .experimentCount())
                .sum();
    }

    private static DifferentialCase generateCase(long seed) {
        return switch ((int) (seed % 4)) {
            case 0 -> DifferentialCase.generateExtendedCase(seed / 4);
            case 1 -> DifferentialCase.generateVersion2Case(seed / 4);
            case 2 -> DifferentialCase.generateCounterCase(seed / 4);
            default -> DifferentialCase.generateCase(seed / 4);
        };
    }

    /** The summary counts the inherited experiments that a guarded search has run again, other than as confirmations. */
    private static DifferentialCase.Summary checkUpgrade(DifferentialCase testCase, boolean losesAlternatives) {
        SearchOptions options = testCase.options();
        long seed = testCase.seed();
        Target target = testCase.opacity().wrapTarget(new Emulator(testCase.mesh()), seed);
        Search uninterrupted = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        SimulatedCampaign campaign = new SimulatedCampaign(uninterrupted, () -> target, seed);
        campaign.runToEnd(unused -> {});
        List<TaskResult> results = campaign.getAppliedResults();
        Search interrupted = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        List<TaskResult.Ran> runs = new ArrayList<>();
        for (TaskResult result : results.subList(0, new SplittableRandom(seed).nextInt(results.size()) + 1)) {
            if (interrupted.applyResult(result) == Search.Effect.APPLIED && result instanceof TaskResult.Ran run) {
                runs.add(losesAlternatives && runs.size() % 3 == seed % 3 ? removeAlternatives(run) : run);
            }
        }

        Search upgraded = new Search(
                options,
                Search.UNLIMITED_EXPERIMENTS,
                interrupted.streamExperiments(0),
                runs.stream().limit(InheritedRuns.countGuardedRuns(runs.stream())),
                true);
        Set<Experiment> requested = new HashSet<>();
        Consumer<Search> recorder = search -> search.getOpenTasks().forEach(task -> {
            if (task instanceof Task.Run run && run.purpose() != Purpose.CONFIRMATION) {
                requested.add(run.experiment());
            }
        });
        recorder.accept(upgraded);
        new SimulatedCampaign(upgraded, () -> target, seed + 1).runToEnd(recorder);

        assertThat(upgraded.getStatus()).isEqualTo(Search.Status.COMPLETE);
        OracleAnswers.ofMesh(testCase.mesh(), options).assertEqualSets(upgraded);
        SearchAssertions.assertFindingsReplay(upgraded, target);
        SearchAssertions.assertCausesMatchRuns(upgraded, target);
        if (uninterrupted.getMode() != SearchOptions.Mode.GUARDED
                || testCase.opacity() != Opacity.TRANSPARENT
                || InheritedRuns.countGuardedRuns(runs.stream()) == 0) {
            return new DifferentialCase.Summary(0, 0, 0, true, false);
        }
        assertThat(upgraded.getMode()).as("notices %s", upgraded.getNotices()).isEqualTo(SearchOptions.Mode.GUARDED);
        long repeatedCount = interrupted
                .streamExperiments(0)
                .map(CountedExperiment::experiment)
                // If no experiment is left, the check for an empty scope repeats a run without faults.
                .filter(experiment -> experiment.faults().size() > 0 || experiment.isProbe())
                .filter(requested::contains)
                .count();
        return new DifferentialCase.Summary(repeatedCount, 0, 0, false, false);
    }

    /** Stands for a later version that copies fewer states than the one that reduced the trace. */
    private static TaskResult.Ran removeAlternatives(TaskResult.Ran run) {
        if (InheritedRuns.countGuardedRuns(List.of(run).stream()) == 0) {
            return run;
        }
        Observation.Builder observation = SolverCodec.parseMessage(Observation.parser(), run.observation()).toBuilder();
        List<Long> triples = List.copyOf(observation.getFragment().getAlternativesList());
        if (!triples.isEmpty()) {
            observation.getFragmentBuilder().clearAlternatives().addAllAlternatives(triples.subList(3, triples.size()));
        }
        return new TaskResult.Ran(
                run.taskId(), run.judgement(), observation.build().toByteString(), run.elapsedMs());
    }
}
