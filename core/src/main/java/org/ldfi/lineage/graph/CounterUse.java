package org.ldfi.lineage.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An addition or a test in a derived run.
 *
 * @param site the attempt whose handler holds it
 * @param result whether a test is true
 */
public record CounterUse(Child child, Site site, long timeMs, boolean result) {
    /** Returns the uses of {@code counters} in {@code root}, in order of time. */
    public static List<CounterUse> listUses(Derivation root, SiteTree sites, List<Counter> counters) {
        long filter = counters.stream().mapToLong(Counter::getFilterBit).reduce(0, (left, right) -> left | right);
        List<CounterUse> uses = new ArrayList<>();
        collectUses(root, sites.getRoot(), 0, sites, counters, filter, uses);
        uses.sort(Comparator.comparingLong(CounterUse::timeMs));
        return uses;
    }

    private static void collectUses(
            Derivation run,
            Site site,
            long startMs,
            SiteTree sites,
            List<Counter> counters,
            long filter,
            List<CounterUse> uses) {
        for (Derivation.Step step : run.steps) {
            Child child = step.child();
            if (child instanceof Child.CounterAdd || child instanceof Child.CounterTest) {
                Counter counter =
                        child instanceof Child.CounterAdd add ? add.counter : ((Child.CounterTest) child).counter;
                if (counters.contains(counter)) {
                    uses.add(new CounterUse(
                            child, site, startMs + step.startMs(), step.run().result == ResultTable.TRUE));
                }
            } else if (((step.run().addFilter | step.run().testFilter) & filter) != 0
                    && (!(child instanceof Child.Rpc rpc) || hasAnyCounter(rpc.handler.rule, counters))) {
                Site inner = child instanceof Child.Rpc rpc ? sites.getChild(site, rpc.nameId) : site;
                collectUses(step.run(), inner, startMs + step.startMs(), sites, counters, filter, uses);
            }
        }
    }

    private static boolean hasAnyCounter(Rule rule, List<Counter> counters) {
        for (Counter counter : counters) {
            if (rule.hasVariable(counter.variable)) {
                return true;
            }
        }
        return false;
    }
}
