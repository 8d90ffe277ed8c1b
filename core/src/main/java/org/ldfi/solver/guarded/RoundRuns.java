package org.ldfi.solver.guarded;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.StrategyContext;
import org.ldfi.solver.guarded.proto.ProposedRun;

/** The experiments of one round: those that it waits for, and those that start only if its wave has room. */
final class RoundRuns {
    /** An experiment with the arguments of its request. */
    record Run(Experiment experiment, Purpose purpose, int priority) {}

    /** A round waits only this much longer than for most of its runs. */
    static final long MAX_STRAGGLER_DELAY_MS = ExperimentPrice.FULL_DELAY_MS / 12;

    /** About this share of the workers runs copies of the slowest runs of the round before, of which the search does not know. */
    private static final double COPY_SHARE = 0.03;

    private static final double AWAITED_SHARE = 0.9;

    /** Slow runs leave the other workers to the quick runs and the confirmations. */
    private static final double MAX_SLOW_SHARE = 0.96;

    private static final int SPARE_DIVISOR = 4;

    private final StrategyContext context;
    private final SlowRuns slowRuns;
    private final int number;
    private final Set<Experiment> awaitedRuns = new HashSet<>();
    /** The runs that a later round proposes again if it needs them. */
    private final Set<Experiment> offeredRuns = new HashSet<>();

    private final Map<Experiment, ProposedRun> proposals = new LinkedHashMap<>();
    private final List<Run> excessRuns = new ArrayList<>();
    private final List<Run> deferredRuns = new ArrayList<>();
    private final List<Run> spareRuns = new ArrayList<>();
    private int maxCount = Integer.MAX_VALUE;
    private int count;
    private int resultCount;
    private boolean endsAtFirstResult;

    /** @param number one more than the longest chain of dependent experiments that precedes the round */
    RoundRuns(StrategyContext context, SlowRuns slowRuns, int number) {
        this.context = context;
        this.slowRuns = slowRuns;
        this.number = number;
    }

    /** Limits the round to {@code freeCount} further runs, so that it is one wave. What does not fit is proposed again in the next round. */
    void setFreeCount(int freeCount) {
        maxCount = (int) Math.min(Integer.MAX_VALUE, (long) count + freeCount);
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
        Experiment experiment = run.experiment();
        if (count >= maxCount || awaitedRuns.contains(experiment) || context.getJudgement(experiment) != null) {
            return;
        }
        if (SlowRuns.isPredictedSlow(proposals.getOrDefault(experiment, ProposedRun.getDefaultInstance()))) {
            if (maxCount < Integer.MAX_VALUE
                    && slowRuns.getPredictedCount() >= MAX_SLOW_SHARE * context.getWorkerShare()) {
                return;
            }
            slowRuns.addPredictedRun(experiment);
        }
        offeredRuns.add(experiment);
        requestRun(run);
    }

    /** Offers {@code run} with what its job predicts about it. One that exceeds the job's share waits for {@link #fillWave}. */
    void offerProposal(Run run, ProposedRun proposal) {
        proposals.put(run.experiment(), proposal);
        if (proposal.getExceedsShare()) {
            excessRuns.add(run);
        } else {
            offerRun(run);
        }
    }

    /** Stops waiting for the runs that are predicted to take far longer than most, or than the quickest. */
    void releaseStragglers() {
        Map<Experiment, ProposedRun> stragglers = new LinkedHashMap<>(proposals);
        stragglers.keySet().retainAll(awaitedRuns);
        long[] durationsMs = stragglers.values().stream()
                .mapToLong(ProposedRun::getDurationMs)
                .sorted()
                .toArray();
        if (durationsMs.length == 0) {
            return;
        }
        long maxAwaitedMs = Math.min(
                durationsMs[(int) (AWAITED_SHARE * (durationsMs.length - 1))] + MAX_STRAGGLER_DELAY_MS,
                durationsMs[0] + SlowRuns.MAX_QUICK_DURATION_MS);
        stragglers.values().removeIf(run -> run.getDurationMs() <= maxAwaitedMs);
        releaseRuns(stragglers.keySet());
    }

    /** Stops waiting if the round has a result, and only late runs remain. */
    void releaseDelayedRuns() {
        if (resultCount == 0
                || awaitedRuns.size() > slowRuns.countRuns()
                || !awaitedRuns.stream().allMatch(run -> offeredRuns.contains(run) && slowRuns.isDelayed(run))) {
            return;
        }
        releaseRuns(Set.copyOf(awaitedRuns));
    }

    /** Most waves release a few runs. In a smaller round, a released run can hide much of the target from an early audit, so it counts as slow. */
    private void releaseRuns(Set<Experiment> experiments) {
        Map<Experiment, ProposedRun> released = new LinkedHashMap<>(proposals);
        released.keySet().retainAll(experiments);
        awaitedRuns.removeAll(experiments);
        slowRuns.addBackgroundRuns(released);
        if (maxCount == Integer.MAX_VALUE) {
            released.keySet().forEach(slowRuns::addPredictedRun);
        }
    }

    /** Makes a round without runs of its own wait for the first result of {@code experiments}. */
    void awaitFirstResult(Set<Experiment> experiments) {
        awaitedRuns.addAll(experiments);
        endsAtFirstResult = true;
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

    /** The same with what its job predicts about it. */
    void addSpareProposal(Run run, ProposedRun proposal) {
        proposals.put(run.experiment(), proposal);
        addSpareRun(run);
    }

    /** Gives the rest of the wave to the excess, the deferred and the spare runs in this order. Returns how many of the first two kinds did not fit. */
    int fillWave() {
        if (maxCount < Integer.MAX_VALUE) {
            // The audit of a smaller size may have started during the planning. A run without a worker would take a
            // second wave.
            int share = context.getWorkerShare();
            int otherCount = Math.min(
                    context.countOpenRuns() - awaitedRuns.size(), (int) (JobPlanner.MAX_DISPLACED_SHARE * share));
            maxCount = Math.min(maxCount, resultCount + share - (int) (COPY_SHARE * share) - otherCount);
        }
        excessRuns.forEach(this::offerRun);
        deferredRuns.forEach(this::offerRun);
        if (maxCount < Integer.MAX_VALUE || count == 0) {
            // Confirmations are needed, so they get most of the room.
            int freeCount = maxCount - count;
            spareRuns.stream()
                    .limit(Math.max(
                            0, Math.max(freeCount / SPARE_DIVISOR, freeCount - context.countWaitingConfirmations())))
                    .forEach(this::offerRun);
        }
        return (int) Stream.concat(excessRuns.stream(), deferredRuns.stream())
                .filter(run ->
                        !awaitedRuns.contains(run.experiment()) && context.getJudgement(run.experiment()) == null)
                .count();
    }

    /** Returns whether the round waited for {@code experiment}. */
    boolean acceptResult(Experiment experiment) {
        boolean isAwaited = awaitedRuns.remove(experiment);
        resultCount += isAwaited ? 1 : 0;
        if (isAwaited && endsAtFirstResult) {
            awaitedRuns.clear();
        }
        return isAwaited;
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
