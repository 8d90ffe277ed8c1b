package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Reference2BooleanMap;
import it.unimi.dsi.fastutil.objects.Reference2BooleanOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * A span that decides alone whether a counter ends with a count that passing runs have, such as a retried write.
 *
 * <p>The span makes all additions to that counter, its tests see no addition from outside, and every passing run starts it. So
 * if a set starts it and causes another count, its faults in that span do so too, and a minimal set has no other fault. Without
 * this, each set that the ranges cannot decide in one span would be divided again beside every fault of every other span.
 *
 * @param passingCounts covers the counts of all passing runs
 * @param chain the spans from the root's child down to this one
 * @param pathFaults the path faults in the span
 */
record CounterModule(long passingCounts, List<Child> chain, Rule rule, PathTree pathFaults) {
    /** Returns whether each of {@code runs} for one of {@code classes} starts the span and has a count that fails. */
    boolean isViolatedBy(Runs runs, long[] classes) {
        return isDisjoint(runs, passingCounts)
                && (Counts.getMin(Counts.getRange(runs.counts, Counts.getCounterIndex(passingCounts))) > 0
                        || startsChain(runs, chain, classes, new Reference2BooleanOpenHashMap<>()));
    }

    private static boolean isDisjoint(Runs runs, long counts) {
        long range = Counts.getRange(runs.counts, Counts.getCounterIndex(counts));
        return Counts.getMin(range) > Counts.getMax(counts) || Counts.getMax(range) < Counts.getMin(counts);
    }

    /** Returns whether each set of {@code family} has a fault outside the span. */
    boolean excludesFamily(Family family) {
        return Arrays.stream(family.injected()).anyMatch(variable -> !rule.hasVariable(variable))
                || family.pools().stream()
                        .anyMatch(pool -> Arrays.stream(pool.variables()).noneMatch(rule::hasVariable))
                || family.regions().stream()
                        .anyMatch(
                                region -> region.faults().intersect(pathFaults).isEmpty());
    }

    /** Separates the faults of one pool or region that are in the span, or returns null if all are. Requires that some are. */
    @Nullable
    List<Family> splitFamily(Family family) {
        for (int region = 0; region < family.regions().size(); region++) {
            if (!family.getFaults(region).subtract(pathFaults).isEmpty()) {
                return family.splitRegion(region, pathFaults);
            }
        }
        for (int pool = 0; pool < family.pools().size(); pool++) {
            if (!Arrays.stream(family.pools().get(pool).variables()).allMatch(rule::hasVariable)) {
                return family.splitPool(pool, rule::hasVariable);
            }
        }
        return null;
    }

    /** Returns a module that {@code failing} violates and outside of which the family has a fault, or null. */
    static @Nullable CounterModule findModule(Analysis analysis, Runs failing, BitSet triedCounters) {
        Family family = analysis.family;
        GraphIndex index = analysis.evaluator.index;
        if (!analysis.hasFewOpenCounters()) {
            return null;
        }
        for (long usualCounts : index.usualFinalCounts) {
            Counter counter = index.graph.getCounters().get(Counts.getCounterIndex(usualCounts));
            if (isDisjoint(failing, usualCounts) && !analysis.hasModule(counter) && !triedCounters.get(counter.index)) {
                triedCounters.set(counter.index);
                CounterModule guess = createModule(index, usualCounts, findChain(analysis.listCovered(), counter));
                CounterModule module =
                        isUseful(guess, family) ? proveModule(analysis.evaluator, family, counter) : null;
                if (isUseful(module, family)) {
                    return module;
                }
            }
        }
        return null;
    }

    private static boolean isUseful(@Nullable CounterModule module, Family family) {
        return module != null && (module.excludesFamily(family) || module.splitFamily(family) != null);
    }

    private static @Nullable CounterModule proveModule(Evaluator evaluator, Family family, Counter counter) {
        // With the injected faults as candidates, and with every mask, the runs cover all subsets of the family's sets.
        IntArrayList shared = new IntArrayList(family.injected());
        family.pools().forEach(pool -> shared.addElements(shared.size(), pool.variables()));
        List<Family.Pool> pools = shared.isEmpty() ? List.of() : List.of(new Family.Pool(shared.toIntArray(), 1));
        // A count of 2 makes the evaluation leave out a region's only fault too.
        List<Family.Region> regions = family.regions().stream()
                .map(region -> region.isCertain() ? new Family.Region(region.faults(), 2) : region)
                .toList();
        Analysis subsets = new Analysis(
                evaluator, new Family(family.classes(), new int[0], pools, regions, 0), mask -> true, null);
        List<Child> chain = findChain(subsets.listCovered(), counter);
        for (int checkedLength = -1; checkedLength != chain.size(); ) {
            checkedLength = chain.size();
            for (Counter open : subsets.listOpenCounters()) {
                if (!chain.isEmpty() && getRule(chain).hasVariable(open.variable)) {
                    int commonLength = Arrays.mismatch(
                            chain.toArray(),
                            findChain(subsets.listCovered(), open).toArray());
                    chain = commonLength < 0 ? chain : trimChain(chain.subList(0, commonLength));
                }
            }
        }
        int minCount = Counts.SATURATED;
        int maxCount = 0;
        for (Runs runs : subsets.listPassing()) {
            if (!startsChain(runs, chain, family.classes(), new Reference2BooleanOpenHashMap<>())) {
                return null;
            }
            minCount = Math.min(minCount, Counts.getMin(Counts.getRange(runs.counts, counter.index)));
            maxCount = Math.max(maxCount, Counts.getMax(Counts.getRange(runs.counts, counter.index)));
        }
        return createModule(evaluator.index, Counts.packRange(counter.index, minCount, maxCount), chain);
    }

    private static Rule getRule(List<Child> chain) {
        return ((Child.Internal) chain.get(chain.size() - 1)).rule;
    }

    private static @Nullable CounterModule createModule(GraphIndex index, long passingCounts, List<Child> chain) {
        if (chain.isEmpty()) {
            return null;
        }
        AttemptPath path = AttemptPath.ROOT;
        for (Child child : chain) {
            path = child instanceof Child.Rpc rpc ? path.getChild(rpc.nameId) : path;
        }
        PathTree.Builder faults = new PathTree.Builder();
        for (int nameId : index.getInputs(getRule(chain)).attemptNames()) {
            faults.addBits(path.getChild(nameId), PathTree.BOTH_BITS, PathTree.BOTH_BITS);
        }
        return new CounterModule(passingCounts, chain, getRule(chain), faults.build());
    }

    /** Returns the spans, from the root's child down to an internal span, that hold all additions to {@code counter}. */
    private static List<Child> findChain(List<Runs> roots, Counter counter) {
        List<Child> chain = new ArrayList<>();
        List<Runs> level = roots;
        while (true) {
            List<Span> adding = new ArrayList<>();
            Set<Runs> visited = new ReferenceOpenHashSet<>();
            level.forEach(runs -> collectAdding(runs, counter, visited, adding));
            if (adding.isEmpty() || adding.stream().anyMatch(span -> span.child != adding.get(0).child)) {
                return trimChain(chain);
            }
            chain.add(adding.get(0).child);
            level = adding.stream()
                    .map(span -> span.operand)
                    .filter(Objects::nonNull)
                    .toList();
        }
    }

    private static List<Child> trimChain(List<Child> chain) {
        return chain.isEmpty() || chain.get(chain.size() - 1) instanceof Child.Internal
                ? chain
                : trimChain(chain.subList(0, chain.size() - 1));
    }

    private static void collectAdding(Runs runs, Counter counter, Set<Runs> visited, List<Span> adding) {
        if (Counts.getMax(Counts.getRange(runs.counts, counter.index)) == 0 || !visited.add(runs)) {
            return;
        }
        if (runs instanceof Pair pair) {
            collectAdding(pair.left, counter, visited, adding);
            collectAdding(pair.right, counter, visited, adding);
        } else if (runs instanceof Span span && span.child != null) {
            adding.add(span);
        } else if (runs instanceof Span span && span.operand != null) {
            collectAdding(span.operand, counter, visited, adding);
        }
    }

    /** Returns whether each of {@code runs} for one of {@code classes} starts all spans of {@code chain}. */
    private static boolean startsChain(Runs runs, List<Child> chain, long[] classes, Reference2BooleanMap<Runs> memo) {
        if (chain.isEmpty() || ClassSets.intersect(runs.classes, classes) == ClassSets.NONE) {
            return true;
        } else if (runs instanceof Span span && span.child != null) {
            return span.child == chain.get(0)
                    && (chain.size() == 1
                            || (span.operand != null
                                    && startsChain(span.operand, chain.subList(1, chain.size()), classes, memo)));
        } else if (runs instanceof Span span) {
            return span.operand != null && startsChain(span.operand, chain, classes, memo);
        } else if (!memo.containsKey(runs)) {
            Pair pair = (Pair) runs;
            boolean left = startsChain(pair.left, chain, classes, memo);
            memo.put(
                    runs,
                    pair.operator == Runs.Operator.UNION
                            ? left && startsChain(pair.right, chain, classes, memo)
                            : left || startsChain(pair.right, chain, classes, memo));
        }
        return memo.getBoolean(runs);
    }
}
