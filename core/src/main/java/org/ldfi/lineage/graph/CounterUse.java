package org.ldfi.lineage.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * An addition or a test in a derived run.
 *
 * @param site the attempt whose handler holds it
 * @param result whether a test is true
 */
public record CounterUse(Child child, Site site, long timeMs, boolean result) {
    /** Returns the uses of {@code counters} in {@code root}, in order of time. */
    public static List<CounterUse> listUses(Derivation root, Scenario scenario, List<Counter> counters) {
        return new Collector(scenario, counters, site -> true).listUses(root);
    }

    /** Returns those of the uses that the client and the handlers of {@code sites} make. {@code sites} must hold the parent of each member. */
    public static List<CounterUse> listUses(
            Derivation root, Scenario scenario, List<Counter> counters, Set<Site> sites) {
        return new Collector(scenario, counters, sites::contains).listUses(root);
    }

    private static final class Collector {
        private static final int STEPS_PER_WORK_UNIT = 4;

        private final Scenario scenario;
        private final Predicate<Site> isEntered;
        private final long[] variables;
        private final int[] variableIndexes;
        private final long filter;
        private final List<CounterUse> uses = new ArrayList<>();

        Collector(Scenario scenario, List<Counter> counters, Predicate<Site> isEntered) {
            this.scenario = scenario;
            this.isEntered = isEntered;
            variables = scenario.getGraph().createVariableSet();
            counters.forEach(counter -> Bits.set(variables, counter.variable, true));
            variableIndexes = Bits.listIndexes(variables);
            filter = counters.stream().mapToLong(Counter::getFilterBit).reduce(0, (left, right) -> left | right);
        }

        List<CounterUse> listUses(Derivation root) {
            collectUses(root, scenario.getSites().getRoot(), 0);
            scenario.getMeter().addWork(uses.size());
            uses.sort(Comparator.comparingLong(CounterUse::timeMs));
            return uses;
        }

        private void collectUses(Derivation run, Site site, long startMs) {
            scenario.getMeter().addWork(1 + run.steps.length / STEPS_PER_WORK_UNIT);
            for (Derivation.Step step : run.steps) {
                Child child = step.child();
                long timeMs = startMs + step.startMs();
                if (child instanceof Child.CounterAdd || child instanceof Child.CounterTest) {
                    Counter counter =
                            child instanceof Child.CounterAdd add ? add.counter : ((Child.CounterTest) child).counter;
                    if (Bits.get(variables, counter.variable)) {
                        uses.add(new CounterUse(child, site, timeMs, step.run().result == ResultTable.TRUE));
                    }
                } else if (((step.run().addFilter | step.run().testFilter) & filter) != 0) {
                    collectChildUses(step, site, timeMs);
                }
            }
        }

        private void collectChildUses(Derivation.Step step, Site site, long timeMs) {
            if (!(step.child() instanceof Child.Rpc rpc)) {
                collectUses(step.run(), site, timeMs);
            } else if (hasAnyCounter(rpc.handler.rule)) {
                Site attempt = scenario.getSites().getChild(site, rpc.nameId);
                if (isEntered.test(attempt)) {
                    collectUses(step.run(), attempt, timeMs);
                }
            }
        }

        private boolean hasAnyCounter(Rule rule) {
            for (int variable : variableIndexes) {
                if (rule.hasVariable(variable)) {
                    return true;
                }
            }
            return false;
        }
    }
}
