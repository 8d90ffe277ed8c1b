package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.ldfi.model.Experiment;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.StrategyContext;

/** The experiments of one round: those that it waits for, and those that start only if its wave has room. */
final class RoundRuns {
    /** An experiment with the arguments of its request. */
    record Run(Experiment experiment, Purpose purpose, int priority) {}

    private final StrategyContext context;
    private final int number;
    private final Set<Experiment> awaitedRuns = new HashSet<>();
    private final Set<Experiment> backgroundRuns = new HashSet<>();
    private final List<Run> deferredRuns = new ArrayList<>();
    private final List<Run> spareRuns = new ArrayList<>();
    private int maxCount = Integer.MAX_VALUE;
    private int count;

    /** @param number one more than the longest chain of dependent experiments that precedes the round */
    RoundRuns(StrategyContext context, int number) {
        this.context = context;
        this.number = number;
    }

    /** Limits the round to one wave of the workers. What does not fit is proposed again in the next round. */
    void setMaxCount(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Requests {@code run} whether or not the wave has room. */
    void requestRun(Run run) {
        if (context.getJudgement(run.experiment()) == null && awaitedRuns.add(run.experiment())) {
            count++;
            context.requestExperiment(run.experiment(), run.purpose(), run.priority(), number);
        }
    }

    /** Requests {@code run} if the wave has room. */
    void offerRun(Run run) {
        if (count < maxCount) {
            requestRun(run);
        }
    }

    /** Requests a slow run, for which the round waits only if it has no other. */
    void requestBackgroundRun(Run run) {
        if (!awaitedRuns.contains(run.experiment())) {
            requestRun(run);
            if (awaitedRuns.remove(run.experiment())) {
                backgroundRuns.add(run.experiment());
            }
        }
    }

    /** Keeps a run that is needed, but on which no further runs depend, until {@link #fillWave}. */
    void deferRun(Run run) {
        deferredRuns.add(run);
    }

    /** Keeps a run that may save a round, for a worker that would be idle. */
    void addSpareRun(Run run) {
        if (spareRuns.size() < Math.min(maxCount, context.getWorkerShare())) {
            spareRuns.add(run);
        }
    }

    /** Gives the rest of the wave to the deferred runs and then the spare ones, and returns how many of the former did not fit. */
    int fillWave() {
        deferredRuns.forEach(this::offerRun);
        if (maxCount < Integer.MAX_VALUE || count == 0) {
            spareRuns.forEach(this::offerRun);
        }
        if (awaitedRuns.isEmpty()) {
            awaitedRuns.addAll(backgroundRuns);
        }
        return (int) deferredRuns.stream()
                .filter(run ->
                        !awaitedRuns.contains(run.experiment()) && context.getJudgement(run.experiment()) == null)
                .count();
    }

    /** Returns whether the round waited for {@code experiment}. */
    boolean acceptResult(Experiment experiment) {
        backgroundRuns.remove(experiment);
        return awaitedRuns.remove(experiment);
    }

    int getNumber() {
        return number;
    }

    int getCount() {
        return count;
    }

    int getAwaitedCount() {
        return awaitedRuns.size();
    }
}
