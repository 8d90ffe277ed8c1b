package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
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
    private static final int PASSING_KEY_CAPACITY = 1 << 16;

    /** Each set with one fault of each factor fails for {@code classes}. */
    record Product(List<FaultTrie> factors, BitSet classes, Cause cause) {}

    /** A set that reaches a hypothesis for {@code classes}. See {@link LaneSamples} for {@code samplesByKey}. */
    record UndeterminedSet(List<FaultTrie> faults, BitSet classes, Long2IntMap samplesByKey) {}

    /** A set that fails for {@code classes}, with causes that the lanes do not show. */
    record UntracedSet(List<FaultTrie> faults, BitSet classes) {}

    /** The goal decides whether there are undetermined sets or the others. */
    record Result(List<Product> products, List<UntracedSet> untracedSets, List<UndeterminedSet> undeterminedSets) {}

    private record Failure(Cause cause, BitSet classes) {}

    private final Program program;
    private final LaneEvaluator evaluator;
    private final LaneCauses causes;
    private final LaneEffects effects;
    private final SetBudget budget = new SetBudget();
    private final MemoTable passingKeys = new MemoTable(PASSING_KEY_CAPACITY);
    private final List<Product> products = new ArrayList<>();
    private final List<UndeterminedSet> undeterminedSets = new ArrayList<>();
    private final List<UntracedSet> untracedSets = new ArrayList<>();
    private boolean seeksHypotheses;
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
        return evaluator.getWork() + budget.getListingWork();
    }

    /** Returns the failing or else the undetermined sets of {@code family}, or null if they would probably take more than {@code maxWork}. */
    @Nullable
    Result enumerateSets(Family family, boolean listsUndeterminedSets, double maxWork) {
        seeksHypotheses = listsUndeterminedSets;
        budget.startFamily(maxWork);
        products.clear();
        untracedSets.clear();
        undeterminedSets.clear();
        try {
            return isSupported && !hasPoolOfInstances(family) && collectProducts(family)
                    ? new Result(List.copyOf(products), List.copyOf(untracedSets), List.copyOf(undeterminedSets))
                    : null;
        } catch (LaneTimes.UnsupportedRunException exception) {
            isSupported = false;
            return null;
        }
    }

    /**
     * Returns for each factor of {@code family} the faults that the run of its fixed factors reaches, or null unless that run reaches a threshold
     * which handlers test.
     */
    @Nullable
    List<FaultTrie> findReachedFactors(Family family) {
        if (!isSupported || family.hasOpenPool() || hasPoolOfInstances(family)) {
            return null;
        }
        LaneMask lanes = LaneMask.ofClasses(family.classes(), evaluator.arrays.laneCount);
        try {
            LaneRun run = deriveRun(listFirstPrefix(family.factors()), lanes);
            return evaluator.counters.reachesHandlerThreshold()
                    ? family.factors().stream()
                            .map(factor ->
                                    factor.isFixed() ? factor.faults() : findReachedFaults(run, factor.faults(), lanes))
                            .toList()
                    : null;
        } catch (LaneTimes.UnsupportedRunException exception) {
            isSupported = false;
            return null;
        }
    }

    /** Returns the first faults of each factor that is no open region. */
    private static List<FaultTrie> listFirstPrefix(List<Factor> factors) {
        List<FaultTrie> chosen = new ArrayList<>();
        for (Factor factor : factors) {
            if (!isOpenRegion(factor)) {
                chosen.addAll(factor.faults().listSingletons().subList(0, factor.count()));
            }
        }
        return chosen;
    }

    private boolean hasPoolOfInstances(Family family) {
        return family.factors().stream().anyMatch(factor -> program.sharedFaults.holdsInstances(factor.faults()));
    }

    private boolean collectProducts(Family family) {
        List<Factor> factors = new ArrayList<>(family.factors());
        factors.sort(Comparator.comparing(SetEnumerator::isOpenRegion)
                .thenComparingDouble(factor -> factor.faults().size / factor.count()));
        LaneMask lanes = LaneMask.ofClasses(family.classes(), evaluator.arrays.laneCount);
        // Most faults of a large region are below retries that no run makes.
        if (!budget.allowsSets(countSets(factors, faults -> Math.sqrt(faults.size)))) {
            return false;
        }
        if (!budget.allowsSets(countSets(factors, faults -> faults.size))) {
            LaneRun run = deriveRun(listFirstPrefix(factors), lanes);
            double maxCount = budget.getMaxSetCount();
            if (!budget.allowsSets(countSets(
                    factors,
                    faults -> Math.max(
                            Math.min(SetBudget.MIN_SET_COUNT, faults.size),
                            countReachedFaults(run, faults, lanes, maxCount))))) {
                return false;
            }
        }
        return deriveSupersets(new ArrayList<>(), factors, lanes);
    }

    private static boolean isOpenRegion(Factor factor) {
        return !factor.isPool() && !factor.isFixed();
    }

    private static double countSets(List<Factor> factors, ToDoubleFunction<FaultTrie> countRegionFaults) {
        double setCount = 1;
        for (Factor factor : factors) {
            double size =
                    isOpenRegion(factor) ? countRegionFaults.applyAsDouble(factor.faults()) : factor.faults().size;
            for (int index = 0; index < factor.count(); index++) {
                setCount *= Math.max(1, (size - index) / (index + 1));
            }
        }
        return setCount;
    }

    /**
     * Derives each set with {@code chosen} and the faults that {@code factors} supply, of which the open regions are last. If the run of
     * {@code chosen} reaches none of a set's further faults, the set has that run. So the next fault is a reached one of any region.
     */
    private boolean deriveSupersets(List<FaultTrie> chosen, List<Factor> factors, LaneMask lanes) {
        Factor first = factors.get(0);
        if (factors.size() == 1 && first.count() == 1) {
            return deriveSets(chosen, listCandidates(chosen, first.faults(), lanes), lanes);
        }
        LaneRun run = isOpenRegion(first) ? deriveRun(chosen, lanes) : null;
        List<Factor> remaining = new ArrayList<>(factors);
        for (int index = 0; index < (run == null ? 1 : factors.size()); index++) {
            Factor factor = factors.get(index);
            FaultTrie later = factor.faults();
            for (FaultTrie fault : (run == null ? later : findReachedFaults(run, later, lanes)).listSingletons()) {
                later = later.subtract(fault);
                List<Factor> further = new ArrayList<>(remaining);
                further.set(index, new Factor(later, factor.count() - 1));
                further.removeIf(other -> other.count() == 0);
                chosen.add(fault);
                if (later.size >= factor.count() - 1 && !deriveSupersets(chosen, further, lanes)) {
                    return false;
                }
                chosen.remove(chosen.size() - 1);
            }
            if (later.size < factor.count()) {
                break;
            }
            remaining.set(index, new Factor(later, factor.count()));
        }
        return true;
    }

    private List<FaultTrie> listCandidates(List<FaultTrie> chosen, FaultTrie faults, LaneMask lanes) {
        if (faults.size <= 2) {
            return faults.listSingletons();
        }
        LaneRun run = deriveRun(chosen, lanes);
        return (faults.holdsSharedFaults() ? faults : findReachedFaults(run, faults, lanes)).listSingletons();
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

    /** Derives the sets with {@code chosen} and one of {@code candidates}. Returns false once they exceed the budget. */
    private boolean deriveSets(List<FaultTrie> chosen, List<FaultTrie> candidates, LaneMask lanes) {
        LaneCounters.Crossing[] guess = evaluator.counters.copyCrossings();
        Map<Failure, FaultTrie> faultsByFailure = new LinkedHashMap<>();
        List<FaultTrie> faults = new ArrayList<>(chosen);
        for (FaultTrie candidate : candidates) {
            if (budget.isExceeded()) {
                return false;
            }
            long startWork = evaluator.getWork();
            faults.add(candidate);
            LaneRun run =
                    countCrashes(faults) <= program.sharedFaults.maxCrashes ? deriveNewRun(faults, lanes, guess) : null;
            if (run != null) {
                LaneMask undetermined = lanes.intersect(run.hypotheses);
                if (!seeksHypotheses) {
                    LaneMask failing =
                            lanes.subtract(run.getLanes(ResultTable.PASS)).subtract(undetermined);
                    Map<Cause, LaneMask> lanesByCause = causes.groupByCause(run, failing.subtract(run.inexactTraces));
                    LaneMask untraced = lanesByCause.values().stream().reduce(failing, LaneMask::subtract);
                    if (!untraced.isEmpty()) {
                        untracedSets.add(
                                new UntracedSet(List.copyOf(faults), untraced.toClasses(evaluator.arrays.laneCount)));
                    }
                    lanesByCause.forEach((cause, group) -> faultsByFailure.merge(
                            new Failure(cause, group.toClasses(evaluator.arrays.laneCount)),
                            candidate,
                            FaultTrie::unite));
                } else if (!undetermined.isEmpty()) {
                    undeterminedSets.add(new UndeterminedSet(
                            List.copyOf(faults),
                            undetermined.toClasses(evaluator.arrays.laneCount),
                            LaneSamples.selectSamples(program.root, run, undetermined)));
                }
            }
            faults.remove(faults.size() - 1);
            budget.addSet(evaluator.getWork() - startWork);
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
