package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.model.Cause;
import org.ldfi.solver.guarded.family.Family.Factor;
import org.ldfi.solver.guarded.family.LaneRun.Step;

/**
 * Decides a small family without conflicts by deriving each of its sets with the {@link LaneEvaluator}. Every proper subset passes, so a set
 * that fails is minimal. For the same reason, its last fault must be one that the run of the others reaches. One thread uses an instance.
 */
final class SetEnumerator {
    /** A family with at most this many sets is always enumerated. Deriving that many also updates the estimate for a larger one. */
    private static final int SAMPLE_SET_COUNT = 4;

    /** The weight of each derivation in {@link #setWork}. */
    private static final double SET_WEIGHT = 1.0 / 16;

    /** The work of listing a set and looking up its effect. */
    private static final int WORK_PER_SET = 100;

    private static final int PASSING_KEY_CAPACITY = 1 << 16;

    /** Each set with one fault of each factor fails for {@code classes}. */
    record Product(List<FaultTrie> factors, BitSet classes, Cause cause) {}

    /** A set that reaches a hypothesis for {@code classes}. See {@link LaneSamples} for {@code sampleClasses}. */
    record UndeterminedSet(List<FaultTrie> faults, BitSet classes, BitSet sampleClasses) {}

    /** A set that fails for {@code classes}, with causes that the lanes do not show. */
    record UntracedSet(List<FaultTrie> faults, BitSet classes) {}

    /** The goal decides whether there are undetermined sets or the others. */
    record Result(List<Product> products, List<UntracedSet> untracedSets, List<UndeterminedSet> undeterminedSets) {}

    private record Failure(Cause cause, BitSet classes) {}

    /** The sets have {@code chosen}, and one of {@code candidates}. */
    private record Prefix(List<FaultTrie> chosen, FaultTrie candidates) {}

    private final Program program;
    private final LaneEvaluator evaluator;
    private final LaneCauses causes;
    private final LaneEffects effects;
    private final MemoTable passingKeys = new MemoTable(PASSING_KEY_CAPACITY);
    private final List<Product> products = new ArrayList<>();
    private final List<UndeterminedSet> undeterminedSets = new ArrayList<>();
    private final List<UntracedSet> untracedSets = new ArrayList<>();
    private boolean seeksHypotheses;

    /** The moving average of the work of one set. */
    private double setWork = 1000;

    private boolean isSupported;

    /** @param maxSize the memory for caches, in ints */
    SetEnumerator(Program program, int maxSize) {
        this.program = program;
        evaluator = new LaneEvaluator(program, maxSize);
        causes = new LaneCauses(evaluator);
        effects = new LaneEffects(evaluator);
        isSupported = Arrays.stream(program.shapes).noneMatch(shape -> shape.kind == Shape.Kind.BULKHEAD_TEST);
    }

    /** Returns the {@link LaneEvaluator#getWork} so far. */
    long getWork() {
        return evaluator.getWork();
    }

    /** Returns the failing or else the undetermined sets of {@code family}, or null if they would probably take more than {@code maxWork}. */
    @Nullable
    Result enumerateSets(Family family, boolean listsUndeterminedSets, double maxWork) {
        seeksHypotheses = listsUndeterminedSets;
        products.clear();
        untracedSets.clear();
        undeterminedSets.clear();
        try {
            return isSupported && !hasPoolOfInstances(family) && collectProducts(family, maxWork)
                    ? new Result(List.copyOf(products), List.copyOf(untracedSets), List.copyOf(undeterminedSets))
                    : null;
        } catch (LaneTimes.UnsupportedRunException exception) {
            isSupported = false;
            return null;
        }
    }

    private boolean hasPoolOfInstances(Family family) {
        return family.factors().stream().anyMatch(factor -> program.sharedFaults.holdsInstances(factor.faults()));
    }

    private boolean collectProducts(Family family, double maxWork) {
        List<Factor> factors = new ArrayList<>(family.factors());
        factors.sort(Comparator.comparing((Factor factor) -> !factor.isPool() && !factor.isFixed())
                .thenComparingDouble(factor -> factor.faults().size / factor.count()));
        Factor last = factors.get(factors.size() - 1);
        double setsPerCandidate = countCombinations(last.faults().size - 1, last.count() - 1) / last.count();
        for (Factor factor : factors.subList(0, factors.size() - 1)) {
            setsPerCandidate *= countCombinations(factor.faults().size, factor.count());
        }
        // Most faults of a large region are below retries that no run makes.
        double minCandidateCount = last.isPool() ? last.faults().size : Math.sqrt(last.faults().size);
        if (!isAffordable(setsPerCandidate * minCandidateCount, maxWork)) {
            return false;
        }
        List<Prefix> prefixes = new ArrayList<>();
        listPrefixes(factors, 0, factors.get(0), new ArrayList<>(), prefixes);
        LaneMask lanes = LaneMask.ofClasses(family.classes(), evaluator.arrays.laneCount);
        if (!last.isPool() && !prefixes.isEmpty() && !isAffordable(setsPerCandidate * last.faults().size, maxWork)) {
            double maxCount = maxWork / setWork / setsPerCandidate;
            if (countReachedFaults(deriveRun(prefixes.get(0).chosen, lanes), last.faults(), lanes, maxCount)
                    > maxCount) {
                return false;
            }
        }
        for (int index = 0; index < prefixes.size(); index++) {
            List<FaultTrie> candidates = listCandidates(prefixes.get(index), lanes);
            double setCount = index == 0 ? setsPerCandidate * candidates.size() : 0;
            if (!deriveSets(prefixes.get(index).chosen, candidates, lanes, setCount, maxWork)) {
                return false;
            }
        }
        return true;
    }

    private boolean isAffordable(double setCount, double maxWork) {
        return setCount <= SAMPLE_SET_COUNT || setCount * setWork <= maxWork;
    }

    private static double countCombinations(double size, int count) {
        return count == 0 ? 1 : countCombinations(size - 1, count - 1) * size / count;
    }

    /** @param remaining what is left to choose of the factor at {@code index} */
    private static void listPrefixes(
            List<Factor> factors, int index, Factor remaining, List<FaultTrie> chosen, List<Prefix> prefixes) {
        if (remaining.count() == 0) {
            listPrefixes(factors, index + 1, factors.get(index + 1), chosen, prefixes);
        } else if (remaining.count() == 1 && index == factors.size() - 1) {
            prefixes.add(new Prefix(List.copyOf(chosen), remaining.faults()));
        } else {
            FaultTrie later = remaining.faults();
            for (FaultTrie fault : remaining.faults().listSingletons()) {
                later = remaining.count() == 1 ? later : later.subtract(fault);
                if (later.size >= remaining.count() - 1) {
                    chosen.add(fault);
                    listPrefixes(factors, index, new Factor(later, remaining.count() - 1), chosen, prefixes);
                    chosen.remove(chosen.size() - 1);
                }
            }
        }
    }

    private List<FaultTrie> listCandidates(Prefix prefix, LaneMask lanes) {
        if (prefix.candidates.size <= 2) {
            return prefix.candidates.listSingletons();
        }
        LaneRun run = deriveRun(prefix.chosen, lanes);
        return (prefix.candidates.holdsSharedFaults()
                        ? prefix.candidates
                        : findReachedFaults(run, prefix.candidates, lanes))
                .listSingletons();
    }

    /** Returns about the size of {@link #findReachedFaults}, or any number above {@code maxCount}. */
    private static int countReachedFaults(LaneRun run, FaultTrie faults, LaneMask lanes, double maxCount) {
        int count = 0;
        for (Step step = run.steps; step != null && count <= maxCount; step = step.previous()) {
            Shape shape = step.shape();
            if (faults.hashChildren(shape.nameMask) != 0
                    && !lanes.intersect(step.lanes()).isEmpty()) {
                FaultTrie inner = shape.kind == Shape.Kind.RPC ? faults.getChild(shape.subject) : faults;
                count += shape.kind == Shape.Kind.RPC ? Integer.bitCount(inner.bits) : 0;
                count += countReachedFaults(step.run(), inner, lanes, maxCount - count);
            }
        }
        return count;
    }

    /** Returns those of {@code faults}, which are relative to the enclosing handler, whose attempts {@code lanes} make in {@code run}. */
    private FaultTrie findReachedFaults(LaneRun run, FaultTrie faults, LaneMask lanes) {
        FaultTrie reached = FaultTrie.EMPTY;
        for (Step step = run.steps; step != null; step = step.previous()) {
            Shape shape = step.shape();
            LaneMask starting =
                    faults.hashChildren(shape.nameMask) == 0 ? LaneMask.NONE : lanes.intersect(step.lanes());
            if (!starting.isEmpty() && shape.kind == Shape.Kind.RPC) {
                FaultTrie own = faults.getChild(shape.subject);
                reached = reached.unite(FaultTrie.ofChild(
                        shape.subject,
                        findReachedFaults(step.run(), own, starting)
                                .unite(program.crashPoints.selectOwnPoints(own))
                                .withBits(own.bits)));
            } else if (!starting.isEmpty()) {
                reached = reached.unite(findReachedFaults(step.run(), faults, starting));
            }
        }
        return reached;
    }

    /** Returns false if the first of {@code candidates} show that {@code setCount} sets would take more than {@code maxWork}. */
    private boolean deriveSets(
            List<FaultTrie> chosen, List<FaultTrie> candidates, LaneMask lanes, double setCount, double maxWork) {
        LaneCounters.Crossing[] guess = evaluator.counters.copyCrossings();
        Map<Failure, FaultTrie> faultsByFailure = new LinkedHashMap<>();
        List<FaultTrie> faults = new ArrayList<>(chosen);
        for (int index = 0; index < candidates.size(); index++) {
            if (index <= SAMPLE_SET_COUNT && !isAffordable(setCount, index == 0 ? maxWork : 2 * maxWork)) {
                return false;
            }
            FaultTrie candidate = candidates.get(index);
            long startWork = evaluator.getWork();
            faults.add(candidate);
            LaneRun run =
                    countCrashes(faults) <= program.sharedFaults.maxCrashes ? deriveNewRun(faults, lanes, guess) : null;
            if (run != null) {
                LaneMask undetermined = lanes.intersect(run.hypotheses);
                if (!seeksHypotheses) {
                    LaneMask failing =
                            lanes.subtract(run.getLanes(ResultTable.PASS)).subtract(undetermined);
                    LaneMask untraced = failing.intersect(run.inexactTraces);
                    if (!untraced.isEmpty()) {
                        untracedSets.add(
                                new UntracedSet(List.copyOf(faults), untraced.toClasses(evaluator.arrays.laneCount)));
                    }
                    causes.groupByCause(run, failing.subtract(untraced))
                            .forEach((cause, group) -> faultsByFailure.merge(
                                    new Failure(cause, group.toClasses(evaluator.arrays.laneCount)),
                                    candidate,
                                    FaultTrie::unite));
                } else if (!undetermined.isEmpty()) {
                    undeterminedSets.add(new UndeterminedSet(
                            List.copyOf(faults),
                            undetermined.toClasses(evaluator.arrays.laneCount),
                            LaneSamples.selectSamples(run, undetermined)));
                }
            }
            faults.remove(faults.size() - 1);
            setWork += SET_WEIGHT * (WORK_PER_SET + evaluator.getWork() - startWork - setWork);
        }
        faultsByFailure.forEach((failure, lastFactor) -> {
            List<FaultTrie> factors = new ArrayList<>(chosen);
            factors.add(lastFactor);
            products.add(new Product(factors, failure.classes, failure.cause));
        });
        return true;
    }

    private int countCrashes(List<FaultTrie> faults) {
        int count = 0;
        for (FaultTrie fault : faults) {
            boolean isCrash = fault.holdsSharedFaults()
                    ? program.sharedFaults.getFault(fault.names[0]).kind().isCrash()
                    : program.crashPoints.holdsPoints(fault);
            count += isCrash ? 1 : 0;
        }
        return count;
    }

    private LaneRun deriveRun(List<FaultTrie> faults, LaneMask lanes) {
        return evaluator.deriveRun(selectSharedFaults(faults), lanes);
    }

    /** Returns null if a set with the same {@linkplain LaneEffects effect} has passed. */
    private @Nullable LaneRun deriveNewRun(List<FaultTrie> faults, LaneMask lanes, LaneCounters.Crossing[] guess) {
        FaultTrie pathFaults = selectSharedFaults(faults);
        // Without a counter test, the effect is the whole run. A mid-run crash also acts outside its own path.
        boolean hasKey = !pathFaults.isEmpty()
                && program.targetThresholdCount > 0
                && faults.stream().noneMatch(program.crashPoints::holdsPoints);
        long key = hasKey ? Keys.combine(effects.hashFaults(pathFaults), lanes.hash) : 0;
        for (FaultTrie fault : faults) {
            key += fault.holdsSharedFaults() ? fault.hash : 0;
        }
        if (hasKey && passingKeys.get(key) != MemoTable.ABSENT) {
            return null;
        }
        evaluator.counters.setCrossings(guess);
        LaneRun run = evaluator.deriveRun(pathFaults, lanes);
        if (hasKey
                && lanes.subtract(run.getLanes(ResultTable.PASS).subtract(run.hypotheses))
                        .isEmpty()) {
            passingKeys.put(key, 0);
        }
        return run;
    }

    /** Gives the evaluator the shared ones of {@code faults}, and returns the others. */
    private FaultTrie selectSharedFaults(List<FaultTrie> faults) {
        List<Factor> pools = new ArrayList<>(faults.size());
        List<Factor> points = new ArrayList<>(0);
        FaultTrie pathFaults = FaultTrie.EMPTY;
        for (FaultTrie fault : faults) {
            if (fault.holdsSharedFaults()) {
                pools.add(new Factor(fault, 1));
            } else {
                pathFaults = pathFaults.unite(fault);
                if (program.crashPoints.holdsPoints(fault)) {
                    points.add(new Factor(fault, 1));
                }
            }
        }
        evaluator.selectPools(pools, points);
        return pathFaults;
    }
}
