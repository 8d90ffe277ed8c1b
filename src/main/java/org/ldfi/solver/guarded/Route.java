package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.Choices;
import org.ldfi.solver.guarded.bounds.TestResult;

/**
 * A guess at how to reach a point of the call tree.
 *
 * @param faults the faults to inject, with one shared fault standing for all that the bounds let it replace
 * @param separateFaults the same, with a fault of its own for each span
 * @param assumptions the test results that the guess needs
 * @param cost ranks routes; lower is more likely to be real
 * @param caller the route to the start of the enclosing handler, or null in the client
 */
record Route(
        Site site,
        IntList faults,
        IntList separateFaults,
        List<TestResult> assumptions,
        int cost,
        long timeMs,
        @Nullable HandlerRoute caller) {
    /** A route to the start of a handler. */
    record HandlerRoute(Rule rule, Route route) {}

    /** An assumed counter threshold takes further faults that the witness does not name. */
    private static final int ASSUMPTION_COST = 16;

    static Route createRoot(Site root) {
        return new Route(root, IntList.of(), IntList.of(), List.of(), 0, 0, null);
    }

    /** A drop acts in one span, so it disturbs the other witnesses of a pack less than a crash does. */
    static int getCost(Bound bound) {
        return 4 * bound.getDropCount() + 5 * bound.getSharedCount() + ASSUMPTION_COST * bound.getAssumedCount();
    }

    /**
     * Continues with the runs of {@code bound}.
     *
     * @param isNeeded whether the route depends on a counter test that is assumed false
     */
    Route extend(Bound bound, SiteTree sites, Predicate<Child> isNeeded) {
        Choices choices = Choices.resolve(bound.getWitness(), site, sites);
        // If the spans named different faults, the bound knows one that acts in all of them.
        IntList shared = bound.getSharedCount() == 1 && choices.sharedFaults().size() > 1
                ? IntList.of(Bits.listIndexes(bound.getSharedFaults())[0])
                : choices.sharedFaults();
        List<TestResult> extended = new ArrayList<>(assumptions);
        for (TestResult assumption : choices.assumptions()) {
            if (isNeeded.test(assumption.test())
                    || assumption.result()
                    || assumption.test() instanceof Child.AttributeTest) {
                extended.add(assumption);
            }
        }
        return new Route(
                site,
                unionFaults(unionFaults(faults, choices.drops()), shared),
                unionFaults(unionFaults(separateFaults, choices.drops()), choices.sharedFaults()),
                extended,
                cost + getCost(bound),
                timeMs + bound.getMinMs(),
                caller);
    }

    /** Continues to the start of a child or handler that runs at {@code newSite}. */
    Route enter(Site newSite, long delayMs, @Nullable HandlerRoute newCaller) {
        return new Route(newSite, faults, separateFaults, assumptions, cost, timeMs + delayMs, newCaller);
    }

    static IntList unionFaults(IntList first, IntList second) {
        if (second.isEmpty()) {
            return first;
        }
        IntList union = new IntArrayList(first);
        for (int index = 0; index < second.size(); index++) {
            if (!union.contains(second.getInt(index))) {
                union.add(second.getInt(index));
            }
        }
        return union;
    }
}
