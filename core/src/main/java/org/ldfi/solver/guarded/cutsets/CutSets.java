package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Deriver;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.model.Fault;

/**
 * What each set must hold that derives failure with given numbers of shared faults and path faults: one of {@code pathFaults}, or else a
 * distinct fault from each group of one of {@code products}.
 *
 * @param products lists of at least one group, each of which is a bit set of variables
 */
public record CutSets(List<List<long[]>> products, List<Fault> pathFaults) {
    /** Each round excludes all faults with one effect, and a target has few ways to fail by path faults alone. */
    private static final int MAX_BLAME_ROUNDS = 16;

    /**
     * Returns null if a set may fail without any particular fault. Requires a graph without opaque rules, no crashes in mid-run, and
     * a scenario that injects no fault. It covers the faults and attribute results that are not off, and excludes {@code pathFaults}.
     *
     * @param expectedCounts the value of each counter after a passing run, as a {@link Deriver} gives it. Any values are sound.
     */
    public static @Nullable CutSets findCutSets(
            Scenario scenario, int sharedCount, int pathFaultCount, ToIntFunction<Counter> expectedCounts) {
        Map<Rule, List<Stage>> stagesByRule = new HashMap<>();
        int excludedCount = scenario.getExcludedFaults().size();
        Budget withoutSharedFaults = new Budget(0, pathFaultCount, 0, scenario.getMeter());
        if (pathFaultCount > 0
                && !excludeFailingFaults(
                        scenario, new CutSetAnalysis(scenario, withoutSharedFaults, expectedCounts, stagesByRule))) {
            return null;
        }
        Budget budget = new Budget(sharedCount, pathFaultCount, 0, scenario.getMeter());
        CutSetAnalysis analysis = new CutSetAnalysis(scenario, budget, expectedCounts, stagesByRule);
        List<Cut> cuts = analysis.listFailureCuts(analysis.evaluateRoot());
        if (cuts.stream().anyMatch(cut -> cut.groups().length == 0)) {
            return null;
        }
        IntList excluded = scenario.getExcludedFaults();
        return new CutSets(
                listProducts(cuts, scenario),
                scenario.getSites().toFaultSet(excluded.subList(excludedCount, excluded.size())).faults());
    }

    /** Path faults that may fail alone would hide every cut. Returns whether none is left. */
    private static boolean excludeFailingFaults(Scenario scenario, CutSetAnalysis analysis) {
        for (int round = 0; round < MAX_BLAME_ROUNDS; round++) {
            Span root = analysis.evaluateRoot();
            List<Cut> cuts = analysis.listFailureCuts(root);
            Blame blame = null;
            for (Cut cut : cuts) {
                blame = Blame.union(blame, cut.blame());
            }
            if (blame == null || !BlamedFaults.excludeFaults(scenario, root, blame)) {
                return cuts.isEmpty();
            }
        }
        return false;
    }

    /** Unites the pairs into one product for each of a few faults, and leaves out what a smaller or a wider product covers. */
    private static List<List<long[]>> listProducts(List<Cut> cuts, Scenario scenario) {
        long[] emptySet = scenario.getGraph().createVariableSet();
        FaultGroup singles = cuts.stream()
                .filter(cut -> cut.groups().length == 1)
                .map(cut -> cut.groups()[0])
                .reduce(FaultGroup::union)
                .orElse(null);
        List<List<long[]>> products = new ArrayList<>();
        if (singles != null) {
            products.add(List.of(singles.variables));
        }
        long[][] partners = new long[scenario.getGraph().getVariables().size()][];
        Arrays.fill(partners, emptySet);
        List<Cut> larger = new ArrayList<>();
        for (Cut cut : cuts) {
            Cut remainder = singles == null ? cut : cut.removeFaults(singles);
            if (remainder != null && remainder.groups().length == 2) {
                addPartners(partners, remainder.groups()[0], remainder.groups()[1]);
                addPartners(partners, remainder.groups()[1], remainder.groups()[0]);
            } else if (remainder != null) {
                larger.add(new Cut(0, 0, remainder.groups(), null));
            }
        }
        addPairs(partners, emptySet, products);
        larger.sort(Comparator.comparingDouble(cut -> -cut.countSets()));
        List<Cut> kept = new ArrayList<>();
        for (Cut cut : larger) {
            scenario.getMeter().addWork(1 + kept.size() / Long.SIZE);
            if (kept.stream().noneMatch(wider -> wider.covers(cut))) {
                kept.add(cut);
                products.add(Arrays.stream(cut.groups()).map(group -> group.variables).toList());
            }
        }
        return products;
    }

    private static void addPartners(long[][] partners, FaultGroup faults, FaultGroup added) {
        for (int fault : Bits.listIndexes(faults.variables)) {
            partners[fault] = Bits.union(partners[fault], added.variables);
        }
    }

    /** Takes the faults with the most partners first, so that the products are few. */
    private static void addPairs(long[][] partners, long[] emptySet, List<List<long[]>> products) {
        Integer[] faults = new Integer[partners.length];
        Arrays.setAll(faults, fault -> fault);
        Arrays.sort(faults, Comparator.comparingInt(fault -> -Bits.countCommon(partners[fault], partners[fault])));
        long[] remaining = emptySet.clone();
        Arrays.fill(remaining, -1L);
        for (int fault : faults) {
            Bits.set(remaining, fault, false);
            if (Bits.countCommon(partners[fault], remaining) > 0) {
                long[] single = emptySet.clone();
                Bits.set(single, fault, true);
                products.add(List.of(single, Bits.intersect(partners[fault], remaining)));
            }
        }
    }
}
