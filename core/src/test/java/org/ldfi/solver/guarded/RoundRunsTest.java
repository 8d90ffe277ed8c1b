package org.ldfi.solver.guarded;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.ProposedRun;

class RoundRunsTest {
    private static final int WORKER_COUNT = 200;
    private static final int WAVE_SIZE = 192;

    private final AtomicInteger openRunCount = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"0, 192", "8, 186", "23, 171", "500, 74"})
    void waveLeavesRoomForTheRunsThatOpenedWhileItWasPlanned(int otherRunCount, int expectedCount) {
        RoundRuns runs = new RoundRuns(createContext(), new SlowRuns(), 2);
        runs.setFreeCount(WAVE_SIZE);
        IntStream.range(0, WORKER_COUNT)
                .mapToObj(seed -> new Experiment(seed, new Request(Map.of()), FaultSet.EMPTY))
                .forEach(experiment -> runs.deferRun(new RoundRuns.Run(experiment, Purpose.CANDIDATE, 0)));
        openRunCount.addAndGet(otherRunCount);

        runs.fillWave();

        assertThat(runs.getAwaitedCount()).isEqualTo(expectedCount);
    }

    /** No ordinary audit opens while a run counts as slow. */
    @ParameterizedTest
    @CsvSource({"192, 0", "2147483647, 1"})
    void stragglerCountsAsSlowOnlyOutsideAWave(int freeCount, int expectedSlowCount) {
        SlowRuns slowRuns = new SlowRuns();
        RoundRuns runs = new RoundRuns(createContext(), slowRuns, 2);
        runs.setFreeCount(freeCount);
        for (int seed = 0; seed < 20; seed++) {
            runs.offerProposal(
                    new RoundRuns.Run(
                            new Experiment(seed, new Request(Map.of()), FaultSet.EMPTY), Purpose.CANDIDATE, 0),
                    ProposedRun.newBuilder()
                            .setDurationMs(seed == 0 ? 30_000 : 100)
                            .build());
        }

        runs.releaseStragglers();

        assertThat(runs.getAwaitedCount()).isEqualTo(19);
        assertThat(slowRuns.getPredictedCount()).isEqualTo(expectedSlowCount);
    }

    private StrategyContext createContext() {
        return (StrategyContext) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StrategyContext.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getWorkerShare" -> WORKER_COUNT;
                    case "countOpenRuns" -> openRunCount.get();
                    case "requestExperiment" -> openRunCount.incrementAndGet();
                    case "countWaitingConfirmations" -> 0;
                    default -> null;
                });
    }
}
