package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;

/**
 * Finds cuts that cover the failing sets within one budget.
 *
 * <p>The additions that a test can see depend on the results of other tests. So the analysis starts with no true test, and iterates to the
 * least fixed point. That is sound by induction on time: a run agrees with the conditions up to its first test that would contradict
 * them, so the spans cover the additions that this test sees.
 */
final class CutSetAnalysis {
    private final LineageGraph graph;
    private final Budget budget;
    private final ToIntFunction<Counter> expectedCounts;
    private final SpanEvaluator evaluator;
    private final List<AdditionAnalysis> analyses;

    /** By test id, the condition for a true result, and that for one in a span that all its callers wait for. */
    private final Cuts[] conditions;

    private final Cuts[] awaitedConditions;
    private boolean hasChanged;

    /** @param expectedCounts the final value of each counter in a passing run. Any values are sound. */
    CutSetAnalysis(Scenario scenario, Budget budget, ToIntFunction<Counter> expectedCounts, Map<Rule, List<Stage>> stagesByRule) {
        this.budget = budget;
        this.expectedCounts = expectedCounts;
        graph = scenario.getGraph();
        conditions = new Cuts[graph.getCounterTests().size()];
        awaitedConditions = new Cuts[conditions.length];
        evaluator = new SpanEvaluator(scenario, budget, this::getCondition, stagesByRule, null);
        analyses = graph.getCounters().stream()
                .filter(counter -> counter.getMinTimedThreshold() < Integer.MAX_VALUE)
                .map(counter -> new AdditionAnalysis(counter, 1, budget, graph.getResults()))
                .toList();
        Arrays.fill(conditions, Cuts.IMPOSSIBLE);
    }

    /** Returns the root under the scenario's present exclusions. */
    Span evaluateRoot() {
        for (Child.CounterTest test : graph.getCounterTests()) {
            if (conditions[test.id].isPossible()) {
                conditions[test.id] = Cuts.IMPOSSIBLE;
                evaluator.invalidateRule(test.owner);
            }
        }
        Span root;
        do {
            root = evaluator.evaluateRoot();
            hasChanged = false;
            Arrays.fill(awaitedConditions, Cuts.IMPOSSIBLE);
            for (AdditionAnalysis analysis : analyses) {
                analysis.findConditions(root, this::widenConditions);
            }
        } while (hasChanged);
        return root;
    }

    /** Returns cuts, given the result of {@link #evaluateRoot}, of which each set that derives failure holds one. */
    List<Cut> listFailureCuts(Span root) {
        List<Cut> cuts = new ArrayList<>();
        // A test in abandoned work can change additions, but not the outcome.
        Span awaited = evaluator.restrictResults(this::getAwaitedCondition).evaluateRoot();
        for (Int2ObjectMap.Entry<Cuts> entry : awaited.results().int2ObjectEntrySet()) {
            if (entry.getIntKey() != ResultTable.PASS && entry.getIntKey() != Derivation.UNKNOWN) {
                cuts.addAll(Arrays.asList(entry.getValue().alternatives));
            }
        }
        for (Child.CounterTest test : graph.getCounterTests()) {
            if (test.isFinal && test.atLeast > 0) {
                boolean isExpected = expectedCounts.applyAsInt(test.counter) >= test.atLeast;
                Cuts additions = new AdditionAnalysis(test.counter, isExpected ? -1 : 1, budget, graph.getResults()).countAdditions(root);
                Cuts unexpected = additions.toCondition(isExpected ? 1 - test.atLeast : test.atLeast);
                cuts.addAll(Arrays.asList(unexpected.alternatives));
            }
        }
        cuts.addAll(evaluator.interactions.getCuts());
        return cuts;
    }


    private void widenConditions(Child.CounterTest test, Cuts awaited, Cuts abandoned) {
        awaitedConditions[test.id] = awaitedConditions[test.id].union(evaluator.interactions.removeFrom(awaited));
        Cuts widened = conditions[test.id]
                .union(awaitedConditions[test.id])
                .union(evaluator.interactions.removeFrom(abandoned));
        if (!conditions[test.id].covers(widened)) {
            conditions[test.id] = widened;
            evaluator.invalidateRule(test.owner);
            hasChanged = true;
        }
    }

    private Cuts getCondition(Child.CounterTest test, boolean result) {
        if (test.atLeast <= 0) {
            return result ? Cuts.FREE : Cuts.IMPOSSIBLE;
        }
        return result && !test.isFinal ? conditions[test.id] : Cuts.FREE;
    }

    /** A run in which a final test has another result than the expected one holds a cut of its counter. */
    private Cuts getAwaitedCondition(Child.CounterTest test, boolean result) {
        if (test.isFinal || test.atLeast <= 0) {
            return result == expectedCounts.applyAsInt(test.counter) >= test.atLeast ? Cuts.FREE : Cuts.IMPOSSIBLE;
        }
        return result ? awaitedConditions[test.id] : Cuts.FREE;
    }
}
