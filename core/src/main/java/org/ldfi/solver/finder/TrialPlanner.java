package org.ldfi.solver.finder;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.proto.FinderObservation;

/**
 * Plans trials. A trial starts with many faults. After each run that passes, it adds one fault to each retry or fallback
 * that fewer than k faults caused, so one run tests many small sets side by side.
 */
final class TrialPlanner {
    /** {@code faults} are in the order of their addition. */
    private record Trial(TrialPlanner planner, Density density, List<Fault> faults, int remainingRunCount)
            implements Procedure {
        @Override
        public FaultSet getFaults() {
            return new FaultSet(faults);
        }

        @Override
        public List<Procedure> acceptResult(RunResult result) {
            density.acceptOutcome(result.hasPassed());
            return result.hasPassed() ? planner.extendTrial(this, result) : planner.repairTrial(this, result);
        }

        List<Procedure> continueWith(List<Fault> newFaults) {
            return remainingRunCount == 0 || newFaults.isEmpty() || newFaults.equals(faults)
                    ? List.of()
                    : List.of(new Trial(planner, density, newFaults, remainingRunCount - 1));
        }
    }

    /** The share of the trials that combine known effects. The others sweep the least tried points. */
    private static final double COMBINATION_SHARE = 0.3;

    /**
     * The share of the extensions that hit a call below a retry or fallback. Those are so many that, by novelty alone, they
     * would crowd out the retry itself.
     */
    private static final double NESTED_SHARE = 0.15;

    private final Random random;
    private final FailureTable failures;
    private final CoverageTable coverage;
    private final EffectTable effects;
    private final Density sweepDensity = new Density();
    private final Density combinationDensity = new Density();

    TrialPlanner(FailureTable failures, Random random) {
        this.random = random;
        this.failures = failures;
        this.coverage = new CoverageTable(random);
        this.effects = new EffectTable(random);
    }

    /** Starts a trial for a request whose run without faults reached {@code points}. */
    Procedure startTrial(List<Fault> points) {
        boolean isSweep = effects.isEmpty() || random.nextDouble() >= COMBINATION_SHARE;
        Density density = isSweep ? sweepDensity : combinationDensity;
        int faultCount = density.getFaultCount();
        Set<Fault> faults = new LinkedHashSet<>();
        if (isSweep) {
            Set<Fault> sites = new HashSet<>();
            for (Fault point : coverage.orderPoints(points)) {
                if (faults.size() < faultCount && sites.add(CoverageTable.getSite(point))) {
                    coverage.countTry(point);
                    addFault(faults, point);
                }
            }
        } else {
            for (FaultSet set : effects.drawCombinations(faultCount)) {
                if (faults.size() < faultCount) {
                    set.faults().forEach(fault -> addFault(faults, fault));
                }
            }
        }
        return new Trial(this, density, List.copyOf(faults), failures.getMaxFaults());
    }

    void addEffects(RunResult passing) {
        for (FinderObservation.Effect effect : passing.observation().getEffectsList()) {
            effects.addEffect(effect.getCallPath(), effect.getResult(), passing.getFaultSet(effect.getFaultsList()));
        }
    }

    private List<Procedure> extendTrial(Trial trial, RunResult passing) {
        Set<Fault> faults = new LinkedHashSet<>(trial.faults());
        List<FinderObservation.Recovery> recoveries =
                new ArrayList<>(passing.observation().getRecoveriesList());
        Collections.shuffle(recoveries, random);
        Set<Integer> extendedFaults = new HashSet<>();
        for (FinderObservation.Recovery recovery : recoveries) {
            boolean isNested = !recovery.getNestedPoint().isEmpty()
                    && (recovery.getPointsCount() == 0 || random.nextDouble() < NESTED_SHARE);
            List<String> points = isNested ? List.of(recovery.getNestedPoint()) : recovery.getPointsList();
            if (!points.isEmpty() && Collections.disjoint(extendedFaults, recovery.getFaultsList())) {
                extendedFaults.addAll(recovery.getFaultsList());
                addFault(
                        faults,
                        coverage.chooseExtension(
                                passing.getFaultSet(recovery.getFaultsList()),
                                points.stream().map(Fault::parse).toList()));
            }
        }
        return trial.continueWith(List.copyOf(faults));
    }

    /** Shrinks the failure if it looks new, and lets the other faults go on without the likeliest cause. */
    private List<Procedure> repairTrial(Trial trial, RunResult failing) {
        List<Fault> newestFirst = new ArrayList<>(trial.faults());
        Collections.reverse(newestFirst);
        Fault likeliestFault = failing.rankFaults(newestFirst).get(0);
        List<Procedure> next = new ArrayList<>();
        if (failures.admitGuess(failing)) {
            next.addAll(Shrinking.startShrinking(failures, failing, newestFirst));
        }
        List<Fault> remaining = new ArrayList<>(trial.faults());
        remaining.remove(likeliestFault);
        next.addAll(trial.continueWith(remaining));
        return next;
    }

    /** Adds {@code fault}, unless another one masks it or the set would then fail for a known reason. */
    private void addFault(Set<Fault> faults, Fault fault) {
        if (faults.stream().noneMatch(fault::isOnSameAttempt)
                && faults.add(fault)
                && failures.containsKnownSet(faults, fault)) {
            faults.remove(fault);
        }
    }
}
