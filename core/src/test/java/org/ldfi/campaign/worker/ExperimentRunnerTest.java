package org.ldfi.campaign.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.Meshes;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.PinnedTarget;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.campaign.simulation.Breakage;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;

class ExperimentRunnerTest {
    private final ManualLoop loop = new ManualLoop();
    private boolean isMachineBroken;

    /** With a {@code maxFaults} of 0, the failing experiment is a pack. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aSlowFailureDoesNotRelyOnThePassBeforeIt(int maxFaults) {
        Request request = Meshes.EXAMPLE.requests().get(0);
        Emulator emulator = new Emulator(Meshes.EXAMPLE);
        Target target = experiment -> {
            loop.advanceTime(36_000);
            Evidence evidence = emulator.run(experiment);
            return isMachineBroken ? Breakage.VIOLATION.answer(evidence) : evidence;
        };
        CampaignDefinition definition = Definitions.createDefinition(
                        "example", maxFaults, List.of(request), SearchOptions.Mode.WHOLE_RUN)
                .build();
        StallMeter stalls = new StallMeter(loop);
        stalls.start(() -> {});
        ExperimentRunner runner = new ExperimentRunner(definition, createPool(target), loop, stalls);
        SearchWorker search = new SearchWorker(SolverCodec.decodeOptions(definition.getSearchOptions()));
        Experiment control = new Experiment(1, request, FaultSet.EMPTY);
        Experiment faulty = new Experiment(1, request, FaultSet.EMPTY.with(new Fault(FaultKind.CRASH, "unused.0")));

        runner.runExperiment(search, new Task.Run(1, 0, 0, control, Purpose.CANDIDATE, false), false, control);
        isMachineBroken = true;
        TaskReport.Builder report =
                runner.runExperiment(search, new Task.Run(2, 0, 0, faulty, Purpose.CANDIDATE, false), false, control);

        assertThat(report.getControl().getReason()).isEqualTo("no database");
    }

    /** Only the instances that start after a bad deployment are broken, and another slot still has an older one. */
    @Test
    void aFailureInAFreshTargetGetsNoControlRunInAnOlderOne() throws TargetException {
        Request request = Meshes.EXAMPLE.requests().get(0);
        Emulator emulator = new Emulator(Meshes.EXAMPLE);
        List<Runnable> otherSlotActions = new ArrayList<>();
        Target brokenTarget = experiment -> {
            loop.concurrentActions.addAll(otherSlotActions);
            otherSlotActions.clear();
            return Breakage.VIOLATION.answer(emulator.run(experiment));
        };
        TargetPool pool = new TargetPool(
                pinned -> () -> isMachineBroken ? brokenTarget : emulator,
                PinnedTarget.getDefaultInstance(),
                new WorkerDiscoveries(false, discoveries -> {}));
        CampaignDefinition definition = Definitions.createDefinition(
                        "example", 1, List.of(request), SearchOptions.Mode.WHOLE_RUN)
                .build();
        StallMeter stalls = new StallMeter(loop);
        stalls.start(() -> {});
        TargetPool.AcquiredTarget olderTarget = pool.acquireTarget(false);
        isMachineBroken = true;
        otherSlotActions.add(() -> pool.releaseTarget(olderTarget, true));
        Experiment faulty = new Experiment(1, request, FaultSet.EMPTY.with(new Fault(FaultKind.CRASH, "unused.0")));

        TaskReport.Builder report = new ExperimentRunner(definition, pool, loop, stalls)
                .runExperiment(
                        new SearchWorker(SolverCodec.decodeOptions(definition.getSearchOptions())),
                        new Task.Run(1, 0, 0, faulty, Purpose.CONFIRMATION, true),
                        true,
                        new Experiment(1, request, FaultSet.EMPTY));

        assertThat(report.getControl().getReason()).isEqualTo("no database");
    }

    @ParameterizedTest
    @CsvSource({"true, FAILURE_KIND_WORKER", "false, FAILURE_KIND_INTERNAL"})
    void anExceptionCountsAgainstTheTaskOnlyIfTheWorkerDidNotCancelIt(boolean isCancelled, FailureKind expectedKind) {
        Request request = Meshes.EXAMPLE.requests().get(0);
        Target target = experiment -> {
            throw new CancellationException();
        };
        TaskRunner runner = new TaskRunner(
                Definitions.createDefinition("example", 1, List.of(request), SearchOptions.Mode.WHOLE_RUN)
                        .build(),
                createPool(target),
                new ArrayDeque<>(),
                loop,
                new StallMeter(loop));
        Task task = new Task.Run(1, 0, 0, new Experiment(1, request, FaultSet.EMPTY), Purpose.CANDIDATE, false);

        assertThat(runner.runTask(task, null, false, null, () -> isCancelled)
                        .getFailure()
                        .getKind())
                .isEqualTo(expectedKind);
    }

    /** A clock with one timer, which fires on time. */
    private static final class ManualLoop implements EventLoop {
        /** What other threads do before the clock is next read. */
        final List<Runnable> concurrentActions = new ArrayList<>();

        private long timeMs;
        private long dueTimeMs;
        private Runnable dueAction = () -> {};

        void advanceTime(long durationMs) {
            for (long endMs = timeMs + durationMs; timeMs < endMs; dueAction.run()) {
                timeMs = dueTimeMs;
            }
        }

        @Override
        public Timer schedule(long delayMs, Runnable action) {
            dueTimeMs = timeMs + delayMs;
            dueAction = action;
            return () -> {};
        }

        @Override
        public void execute(Runnable action) {
            action.run();
        }

        @Override
        public long getTimeNanos() {
            concurrentActions.forEach(Runnable::run);
            concurrentActions.clear();
            return timeMs * 1_000_000;
        }

        @Override
        public long getEpochMs() {
            return timeMs;
        }

        @Override
        public long createNonce() {
            return 1;
        }
    }

    private static TargetPool createPool(Target target) {
        return new TargetPool(
                pinned -> () -> target,
                PinnedTarget.getDefaultInstance(),
                new WorkerDiscoveries(false, discoveries -> {}));
    }
}
