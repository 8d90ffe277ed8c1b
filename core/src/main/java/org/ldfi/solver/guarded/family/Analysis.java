package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.ResultTable;

/**
 * The runs of one family's root, with possible results for its counter tests. They cover each real run that has a covered mask.
 *
 * <p>It starts with all tests false, and opens each counter that can reach a threshold, until no other can. By induction on time,
 * no real run then has a true test of another counter. {@link TestOrder} narrows the results of the open counters' tests.
 */
final class Analysis {
    /** Each round decides the tests that follow those of the last one. A longer chain is left to the family's parts. */
    private static final int MAX_NARROWING_ROUNDS = 12;

    /** Candidates make retries possible everywhere, so the paths below are many, and their tests can rarely be decided. */
    private static final int MAX_VISITS_WITH_CANDIDATES = 5000;

    private static final int MAX_VISITS = 100_000;

    /** With breakers on every call, families pass with up to about 100 candidates, which open some 30 counters. */
    private static final int MAX_CROWDED_CANDIDATES = 112;

    private static final int MAX_UNCROWDED_COUNTERS = 48;

    private static final int FEW_OPEN_COUNTERS = 8;

    /** Fewer candidates are not what makes a family costly. */
    private static final int MIN_COSTLY_CANDIDATES = 16;

    /** Once a family with candidates has cost this much, which is several usual families, halving a pool costs less than narrowing. */
    private static final long MAX_WORK_WITH_CANDIDATES = 150_000;

    final Evaluator evaluator;
    final Family family;

    final Advice advice;

    private final long startWork;
    private final IntPredicate isCovered;

    /** By the index of an open counter, the possible results of its tests. */
    private final Int2ObjectMap<PathTree> testResults = new Int2ObjectOpenHashMap<>();

    private final List<Root> roots = new ArrayList<>();
    private final List<CounterModule> modules = new ArrayList<>();
    private final List<CounterModule> excludingModules = new ArrayList<>();

    /** The counters that the current roots cannot narrow any further. */
    private final IntSet narrowedCounters = new IntOpenHashSet();

    private int narrowingCount;

    /** @param isFailing whether the runs are the goal: they derive failure or, in a search for hypotheses, reach one */
    private record Root(int result, Runs runs, boolean isFailing) {}

    /** The test results of a family, which cover the runs of its parts that reach all faults. */
    record Hint(Int2ObjectMap<PathTree> testResults, int candidateCount, List<CounterModule> modules, Advice advice) {
        /** Returns whether so many candidates open so many counters that evaluating {@code part} is slow, and will not decide it. */
        boolean isCrowded(Family part) {
            return part.countCandidates() > MAX_CROWDED_CANDIDATES && testResults.size() > MAX_UNCROWDED_COUNTERS;
        }
    }

    /**
     * @param isCovered accepts the masks of the runs that the analysis is about. Other runs are only a guess.
     * @param hint test results that cover those runs
     */
    Analysis(Evaluator evaluator, Family family, IntPredicate isCovered, @Nullable Hint hint) {
        this.evaluator = evaluator;
        this.family = family;
        advice = new Advice(family, hint == null ? null : hint.advice);
        startWork = evaluator.meter.getCount();
        this.isCovered = isCovered;
        if (hint != null && hint.candidateCount - family.countCandidates() <= 1) {
            // Most rules are cached with the results of a family that is so similar.
            testResults.putAll(hint.testResults);
            evaluateRoots();
        } else {
            openCounters(hint);
        }
        if (hint != null) {
            hint.modules.forEach(this::addModule);
        }
    }

    private void openCounters(@Nullable Hint hint) {
        int openCount;
        do {
            openCount = testResults.size();
            evaluateRoots();
            listReachedCounters(mask -> true).stream().forEach(counter -> {
                PathTree possible =
                        hint == null ? PathTree.ofUniform(PathTree.BOTH_BITS) : hint.testResults.get(counter);
                if (possible != null) {
                    testResults.put(counter, possible);
                }
            });
        } while (testResults.size() > openCount);
    }

    /** Leaves out, from now on, the runs that {@code module} shows not to be those of minimal sets. */
    void addModule(CounterModule module) {
        modules.add(module);
        if (module.excludesFamily(family)) {
            excludingModules.add(module);
            removeExcluded();
        }
    }

    private void removeExcluded() {
        excludingModules.forEach(module -> roots.removeIf(root -> module.isViolatedBy(root.runs, family.classes())));
    }

    /** Returns the known module that {@code runs} violate, or null. */
    @Nullable
    CounterModule findModule(Runs runs) {
        return modules.stream()
                .filter(module -> module.isViolatedBy(runs, family.classes()))
                .findFirst()
                .orElse(null);
    }

    boolean hasModule(Counter counter) {
        return modules.stream().anyMatch(module -> Counts.getCounterIndex(module.passingCounts()) == counter.index);
    }

    /** Returns whether so few breakers and budgets are open that further analyses of the family are cheap. */
    boolean hasFewOpenCounters() {
        return listOpenCounters().stream().filter(open -> !open.hasFinalTest()).count() <= FEW_OPEN_COUNTERS;
    }

    List<Counter> listOpenCounters() {
        return testResults
                .keySet()
                .intStream()
                .mapToObj(evaluator.index.graph.getCounters()::get)
                .toList();
    }

    List<Runs> listPassing() {
        return roots.stream()
                .filter(root -> root.result == ResultTable.PASS)
                .map(Root::runs)
                .toList();
    }

    /** Returns whether the family's pools should be divided without further analysis. */
    boolean isTooCostly() {
        return getHint().isCrowded(family)
                || (family.countCandidates() > MIN_COSTLY_CANDIDATES
                        && evaluator.meter.getCount() - startWork > MAX_WORK_WITH_CANDIDATES);
    }

    /** Narrows the tests until no run that reaches all faults fails, and returns whether one still does. */
    boolean mayFailAfterNarrowing() {
        int mask = family.getFullMask();
        while (!listFailing(mask).isEmpty()) {
            if (!closeUnreachedCounters()) {
                Blame blame = new Blame(evaluator.meter, family.classes())
                        .addRuns(listFailing(mask).get(0), Blame.Preference.FEWEST_ASSUMPTIONS);
                if (!narrowForBlame(blame)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether it has decided a further test. It tries those that are not blamed only if no candidate is. */
    boolean narrowForBlame(Blame blame) {
        if (narrowTests(blame.counters)) {
            return true;
        }
        List<Counter> undecided = listUndecidedCounters();
        if (!family.pools().isEmpty() && blame.chooseVariable(evaluator.index::isSharedFault) >= 0) {
            undecided.removeIf(counter -> !counter.hasFinalTest());
        }
        return narrowTests(undecided);
    }

    Hint getHint() {
        return new Hint(testResults, family.countCandidates(), modules, advice);
    }

    private void evaluateRoots() {
        RunTable all = evaluator.evaluateFamily(family, testResults);
        roots.clear();
        narrowedCounters.clear();
        for (int entry = 0; entry < all.size; entry++) {
            if (ClassSets.intersect(all.runs[entry].classes, family.classes()) != ClassSets.NONE) {
                Runs runs = all.runs[entry];
                boolean isFailing = evaluator.witnessed == null
                        ? !runs.undetermined && all.getResult(entry) != ResultTable.PASS
                        : runs.undetermined;
                roots.add(new Root(all.getResult(entry), runs, isFailing));
            }
        }
        removeExcluded();
        evaluator.meter.addWork(10L + all.size);
    }

    private BitSet listReachedCounters(IntPredicate isCounted) {
        BitSet reached = new BitSet();
        for (Root root : roots) {
            for (long range : isCounted.test(root.runs.mask) ? root.runs.counts : Counts.NONE) {
                int threshold = evaluator.index.timedThresholds[Counts.getCounterIndex(range)];
                if (threshold != Integer.MAX_VALUE && Counts.mayReach(range, threshold)) {
                    reached.set(Counts.getCounterIndex(range));
                }
            }
        }
        return reached;
    }

    /** Makes the tests of the counters that cannot reach a threshold false, and returns whether there is one. */
    boolean closeUnreachedCounters() {
        BitSet reached = listReachedCounters(isCovered);
        boolean hasChanged = testResults.keySet().removeIf((int counter) -> !reached.get(counter));
        if (hasChanged) {
            evaluateRoots();
        }
        return hasChanged;
    }

    /** Returns the open counters that may have a test with both results. */
    List<Counter> listUndecidedCounters() {
        long filter = 0;
        for (Runs runs : listCovered()) {
            filter |= runs.testFilter;
        }
        List<Counter> undecided = new ArrayList<>();
        for (int counterIndex : testResults.keySet()) {
            Counter counter = evaluator.index.graph.getCounters().get(counterIndex);
            if ((filter & counter.getFilterBit()) != 0) {
                undecided.add(counter);
            }
        }
        return undecided;
    }

    /** Returns whether it has decided a further test of {@code counters}, which must be open. */
    boolean narrowTests(Collection<Counter> counters) {
        if (narrowingCount == MAX_NARROWING_ROUNDS || isTooCostly()) {
            return false;
        }
        boolean hasChanged = false;
        int maxVisitCount = family.pools().isEmpty() ? MAX_VISITS : MAX_VISITS_WITH_CANDIDATES;
        for (Counter counter : counters) {
            if (!narrowedCounters.add(counter.index)) {
                continue;
            }
            PathTree known = testResults.get(counter.index);
            PathTree narrowed = TestOrder.narrowResults(
                    evaluator.meter, listCovered(), family.classes(), counter, known, maxVisitCount);
            hasChanged |= narrowed.hash != known.hash;
            testResults.put(counter.index, narrowed);
        }
        if (hasChanged) {
            narrowingCount++;
            evaluateRoots();
        }
        return hasChanged;
    }

    void narrowAllTests() {
        boolean hasChanged = true;
        while (hasChanged) {
            hasChanged = closeUnreachedCounters() || narrowTests(listUndecidedCounters());
        }
    }

    List<Runs> listCovered() {
        return roots.stream()
                .map(Root::runs)
                .filter(runs -> isCovered.test(runs.mask))
                .toList();
    }

    List<Runs> listRuns(int mask) {
        return roots.stream().map(Root::runs).filter(runs -> runs.mask == mask).toList();
    }

    /** Returns the runs with {@code mask} that derive failure. */
    List<Runs> listFailing(int mask) {
        return selectRuns(mask, true);
    }

    /** Returns the runs with {@code mask} that pass or reach a hypothesis. */
    List<Runs> listOthers(int mask) {
        return selectRuns(mask, false);
    }

    private List<Runs> selectRuns(int mask, boolean isFailing) {
        List<Runs> selected = new ArrayList<>(2);
        for (Root root : roots) {
            if (root.runs.mask == mask && root.isFailing() == isFailing) {
                selected.add(root.runs);
            }
        }
        return selected;
    }

    /** Returns the failing runs with {@code mask} and one of {@code classes}, as spans that hold the root's result. */
    List<Runs.Span> wrapFailing(int mask, long[] classes) {
        return roots.stream()
                .filter(root -> root.runs.mask == mask && root.isFailing())
                .filter(root -> ClassSets.intersect(root.runs.classes, classes) != ClassSets.NONE)
                .map(root -> Runs.Span.wrapRuns(null, root.result, root.runs))
                .toList();
    }

    /** Returns the failing runs that reach the fewest faults, since they show best which faults matter. Requires some. */
    Runs findSimplestFailure() {
        return roots.stream()
                .filter(Root::isFailing)
                .map(Root::runs)
                .min(Comparator.comparingInt((Runs runs) -> Family.countFaults(runs.mask))
                        .thenComparingInt(runs -> runs.assumptionCount))
                .orElseThrow();
    }

    /** Returns those of the family's classes that have one of {@code runs}. */
    long[] listClasses(List<Runs> runs) {
        long[] classes = ClassSets.NONE;
        for (Runs each : runs) {
            classes = ClassSets.unite(classes, each.classes);
        }
        return ClassSets.intersect(family.classes(), classes);
    }
}
