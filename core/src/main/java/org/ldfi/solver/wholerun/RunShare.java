package org.ldfi.solver.wholerun;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.finder.Finder;

/** Holds back the enumerator's runs while the finder works, so that each of the two gets its share of the workers. */
final class RunShare {
    private final StrategyContext context;
    private final Map<Experiment, Integer> roundsByHeldRun = new LinkedHashMap<>();
    private double allowedRunCount;

    RunShare(StrategyContext context) {
        this.context = context;
    }

    @Nullable
    Judgement getJudgement(Experiment experiment) {
        return context.getJudgement(experiment);
    }

    void requestRun(Experiment experiment, int round) {
        roundsByHeldRun.putIfAbsent(experiment, round);
    }

    /** Opens {@code runCount} more runs. A fraction is carried over to the next call. */
    void releaseRuns(double runCount) {
        allowedRunCount += runCount;
        Iterator<Map.Entry<Experiment, Integer>> heldRuns =
                roundsByHeldRun.entrySet().iterator();
        for (; allowedRunCount >= 1 && heldRuns.hasNext(); allowedRunCount--) {
            Map.Entry<Experiment, Integer> run = heldRuns.next();
            context.requestExperiment(run.getKey(), Purpose.CANDIDATE, Finder.PRIORITY, run.getValue());
            heldRuns.remove();
        }
        allowedRunCount = Math.min(allowedRunCount, 1);
    }

    void releaseAllRuns() {
        releaseRuns(roundsByHeldRun.size());
    }
}
