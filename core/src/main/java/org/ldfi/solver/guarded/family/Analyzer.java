package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.WorkMeter;

/** Evaluates factors with ever narrower windows, until no run reaches the goal or the windows stay the same. One thread uses it. */
final class Analyzer {
    /** Each pass settles at least the next counter that opens. Past this many, a division costs less. */
    private static final int MAX_PASS_COUNT = 24;

    /** With more open windows, one traversal for all counters is tried before a summary for each. */
    private static final int MAX_UNCOUNTED_WINDOW_COUNT = 24;

    /** That traversal alone starts a new pass if it leaves less than this share of the windows. */
    private static final double MAX_REMAINING_SHARE = 0.9;

    /** With more windows that leave a test undecided, only those that the goal depends on are narrowed. */
    private static final int MAX_UNSELECTED_WINDOW_COUNT = 32;

    /** With at most this many windows, a cover costs little more than an analysis without one, and it restricts the regions. */
    private static final int FEW_WINDOW_COUNT = 4;

    /** A program with at most this many thresholds always gets a cover, whose narrower windows save more divisions than they cost; journal/windows-from-none.md. */
    private static final int FEW_THRESHOLD_COUNT = 16;

    final Evaluator evaluator;
    final CounterBounds counterBounds;
    final AttributeRanking attributeRanking;

    /** Whether the goal is a hypothesis, and not a failure. */
    boolean seeksHypotheses;

    private final RunGraph graph;
    private final MaxCounts maxCounts;

    /** An undecided family with more windows gets no cover. */
    private final int maxCoverWindowCount;

    Analyzer(Program program, RunGraph graph) {
        this.graph = graph;
        evaluator = new Evaluator(program, graph);
        attributeRanking = new AttributeRanking(program);
        maxCounts = new MaxCounts(program, graph);
        counterBounds = new CounterBounds(evaluator);
        maxCoverWindowCount =
                program.targetThresholdCount <= FEW_THRESHOLD_COUNT ? Integer.MAX_VALUE : FEW_WINDOW_COUNT;
    }

    /**
     * The windows of the result hold for the subsets too, as those of a {@link Family} must.
     *
     * @param narrowsAll whether the windows that the goal does not depend on are narrowed however many they are
     */
    Analysis analyzeFactors(List<Family.Factor> factors, BitSet classes, Windows windows, boolean narrowsAll) {
        return analyze(factors, classes, windows, false, narrowsAll);
    }

    /** The full usage of the result covers every set, whether or not its run reaches all its faults. Requires counts of 1. */
    Analysis analyzeEverySet(List<Family.Factor> factors, BitSet classes, Windows windows) {
        return analyze(factors, classes, windows, true, true);
    }

    private Analysis analyze(
            List<Family.Factor> factors,
            BitSet classes,
            Windows initialWindows,
            boolean countsMissedFaults,
            boolean narrowsAll) {
        Regions regions = selectInputs(factors, classes, countsMissedFaults);
        Windows windows = initialWindows;
        for (int pass = 1; ; pass++) {
            Analysis analysis = evaluateOnce(factors, regions, windows);
            if (!analysis.mayReachGoal() || pass == MAX_PASS_COUNT || windows.size() == 0) {
                return analysis;
            }
            IntArrayList coveringSlots = new IntArrayList(analysis.goalSlots());
            coveringSlots.addAll(analysis.otherSlots());
            coveringSlots.addAll(countsMissedFaults ? IntList.of() : analysis.partialSlots());
            windows = narrowWindows(analysis, coveringSlots, narrowsAll);
            if (windows.hasSameFields(analysis.windows())) {
                return analysis;
            }
        }
    }

    private Regions selectInputs(List<Family.Factor> factors, BitSet classes, boolean countsMissedFaults) {
        WorkMeter.checkInterrupt();
        List<Family.Factor> pools = new ArrayList<>();
        List<Family.Factor> paths = new ArrayList<>();
        factors.forEach(factor -> (factor.isPool() ? pools : paths).add(factor));
        evaluator.sharedFaults.selectPools(pools, paths);
        evaluator.selectClasses(classes);
        evaluator.countsMissedFaults = countsMissedFaults;
        return new Regions(paths);
    }

    /**
     * As {@link #analyzeFactors}, for {@code bounds} that are those of far more sets. It starts from no window, and opens those that the last pass
     * reaches until they hold. Narrowing would start from all, and keep windows that only open each other, as budgets do when each exhausted one
     * causes the retries that exhaust the next.
     *
     * <p>Until a real run has its first true test outside the windows, the last pass covers it, so that pass would widen them. The rest of that
     * pass's run need not be real, so it may reach a hypothesis even if no real run does.
     *
     * <p>A wider window removes no run. So once some runs reach the goal and others do not, the result is returned although it is no
     * {@linkplain Analysis#isCover cover}. That spares an undecided family its costliest passes.
     */
    Analysis analyzeFromNoWindow(List<Family.Factor> factors, BitSet classes, Windows bounds) {
        if (bounds.size() == 0) {
            return analyzeFactors(factors, classes, bounds, true);
        }
        boolean hasOpenPool = Family.hasOpenPool(factors);
        Analysis analysis;
        boolean wasDetermined = evaluator.isDetermined;
        evaluator.selectHypotheses(false, evaluator.sought);
        try {
            analysis = widenWindows(factors, selectInputs(factors, classes, false), bounds);
        } finally {
            evaluator.selectHypotheses(wasDetermined, evaluator.sought);
        }
        return analysis.isCover()
                        && analysis.mayReachGoal()
                        && !(hasOpenPool && analysis.windows().size() > maxCoverWindowCount)
                ? analyzeFactors(factors, classes, analysis.windows(), true)
                : analysis;
    }

    private Analysis widenWindows(List<Family.Factor> factors, Regions regions, Windows bounds) {
        IntPredicate isFinal =
                threshold -> evaluator.program.thresholds.get(threshold).isFinal();
        Windows windows = bounds.selectThresholds(isFinal);
        int finalCount = windows.size();
        for (int pass = 1; ; pass++) {
            Analysis analysis = evaluateOnce(factors, regions, windows);
            boolean isUndecided = analysis.mayReachGoal()
                    && (Family.hasOpenPool(factors)
                            || (!analysis.otherSlots().isEmpty() && Family.hasSeveralAttempts(factors)));
            if (isUndecided && windows.size() - finalCount > maxCoverWindowCount) {
                return analysis.withoutCover();
            }
            int table = evaluator.evaluateRoot(regions, windows);
            IntArrayList slots = new IntArrayList();
            for (int index = 0; index < graph.getSlotCount(table); index++) {
                slots.add(graph.getSlot(table, index));
            }
            Windows reachable =
                    bounds.selectThresholds(isFinal.negate().and(maxCounts.findReachableThresholds(slots, true)));
            if (isUndecided && reachable.size() > maxCoverWindowCount) {
                return analysis.withoutCover();
            }
            Windows widened;
            if (pass >= MAX_PASS_COUNT) {
                widened = bounds;
            } else if (Family.hasSeveralAttempts(factors)
                    && Math.max(reachable.size(), windows.size() - finalCount) > maxCoverWindowCount
                    && !hasZeroTest(reachable)) {
                // The times of many windows cost several evaluations, and mix too many runs to decide a test;
                // journal/windows-from-none.md.
                BitSet thresholds = windows.listThresholds();
                thresholds.or(reachable.listThresholds());
                widened = bounds.selectThresholds(thresholds::get);
            } else {
                widened = counterBounds.widenWindows(windows, reachable, slots);
            }
            if (widened.hasSameFields(windows)) {
                return analysis;
            }
            windows = widened;
        }
    }

    /** Each run reaches the threshold of an idempotent write, so only the times show that its first test is false. */
    private boolean hasZeroTest(Windows windows) {
        return windows.listThresholds().stream()
                .anyMatch(index -> evaluator.program.thresholds.get(index).atLeast() == 1);
    }

    private Analysis evaluateOnce(List<Family.Factor> factors, Regions regions, Windows windows) {
        int table = evaluator.evaluateRoot(regions, windows);
        OrderCheck orderCheck = new OrderCheck(evaluator.program, graph, counterBounds);
        IntArrayList goalSlots = new IntArrayList();
        IntArrayList otherSlots = new IntArrayList();
        IntArrayList partialSlots = new IntArrayList();
        for (int index = 0; index < graph.getSlotCount(table); index++) {
            int slot = graph.getSlot(table, index);
            boolean isRefuted = windows.size() > 0
                    && (orderCheck.contradictsFinalTest(slot)
                            || ((isGoal(slot) || graph.isDeferred(slot)) && orderCheck.hasUnmetNeed(slot)));
            if (!isRefuted) {
                (graph.getUsage(slot) != regions.fullUsage ? partialSlots : isGoal(slot) ? goalSlots : otherSlots)
                        .add(slot);
            }
        }
        return new Analysis(
                factors, regions, windows, true, orderCheck.metThresholds, goalSlots, otherSlots, partialSlots);
    }

    private Windows narrowWindows(Analysis analysis, IntList coveringSlots, boolean narrowsAll) {
        Windows windows = analysis.windows();
        if (windows.size() > MAX_UNCOUNTED_WINDOW_COUNT) {
            windows = windows.selectThresholds(maxCounts.findReachableThresholds(coveringSlots, false));
            if (windows.size() < MAX_REMAINING_SHARE * analysis.windows().size()) {
                return windows;
            }
        }
        long undecidedTests =
                coveringSlots.intStream().mapToLong(graph::getUndecidedTests).reduce(0, (left, right) -> left | right);
        IntPredicate isSelected = threshold -> (undecidedTests >> threshold & 1) != 0;
        if (!narrowsAll && windows.selectThresholds(isSelected).size() > MAX_UNSELECTED_WINDOW_COUNT) {
            isSelected = new GoalTracer(this, analysis, analysis.otherSlots().isEmpty()).traceCounters()::contains;
        }
        return counterBounds.narrowWindows(windows, coveringSlots, isSelected);
    }

    /** Returns the slots with the full usage whose runs are {@linkplain SoughtHypotheses deferred}. */
    IntList listDeferredSlots(Analysis analysis) {
        return IntArrayList.toList(analysis.otherSlots().intStream().filter(graph::isDeferred));
    }

    private boolean isGoal(int slot) {
        return seeksHypotheses
                ? graph.reachesHypothesis(slot) && !graph.isDeferred(slot)
                : !graph.reachesHypothesis(slot) && graph.getResult(slot) != ResultTable.PASS;
    }
}
