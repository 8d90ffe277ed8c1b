package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.State;

/** Computes {@link Span}s bottom-up, for the undecided faults of a scenario that injects none. One thread uses it. */
final class SpanEvaluator {
    final Scenario scenario;
    final Budget budget;
    final Durations durations;
    final Interactions interactions;

    private final Map<Rule, List<Stage>> stagesByRule;
    private final Map<Rule, Long2ObjectMap<Span>> spansByRule = new HashMap<>();
    private final @Nullable Cuts[] faultsByVariable;
    private final BiFunction<Child.CounterTest, Boolean, Cuts> testConditions;

    /** If it is not null, this evaluator computes only results, and takes all that depends on time from that one. */
    private final @Nullable SpanEvaluator timing;

    /**
     * @param testConditions gives the condition for each result of a counter test
     * @param stagesByRule a cache that evaluators of one graph may share
     */
    SpanEvaluator(
            Scenario scenario,
            Budget budget,
            BiFunction<Child.CounterTest, Boolean, Cuts> testConditions,
            Map<Rule, List<Stage>> stagesByRule,
            @Nullable SpanEvaluator timing) {
        this.scenario = scenario;
        this.budget = budget;
        this.testConditions = testConditions;
        this.stagesByRule = stagesByRule;
        this.timing = timing;
        interactions = timing == null ? new Interactions() : timing.interactions;
        durations = new Durations(budget, scenario.getGraph().createVariableSet(), interactions);
        faultsByVariable = new Cuts[scenario.getGraph().getVariables().size()];
    }

    /** Returns an evaluator whose spans have the same durations, and the results that {@code otherConditions} allow. */
    SpanEvaluator restrictResults(BiFunction<Child.CounterTest, Boolean, Cuts> otherConditions) {
        return new SpanEvaluator(scenario, budget, otherConditions, stagesByRule, this);
    }

    /** Call it when the condition of a test in {@code rule} has changed. */
    void invalidateRule(Rule rule) {
        if (spansByRule.remove(rule) != null) {
            rule.parents.forEach(this::invalidateRule);
        }
    }

    Span evaluateRoot() {
        return evaluateRule(scenario.getGraph().getRoot(), scenario.getSites().getRoot());
    }

    List<Stage> getStages(Rule rule) {
        return stagesByRule.computeIfAbsent(rule, absent -> Stage.listStages(rule.initialState));
    }

    /** Returns the span of the evaluator that computes durations, or null if this one does. */
    @Nullable
    Span findTimedRule(Rule rule, Site site) {
        return timing == null ? null : timing.evaluateRule(rule, site);
    }

    Span evaluateRule(Rule rule, Site site) {
        if (timing != null && rule.testFilter == 0) {
            return timing.evaluateRule(rule, site);
        }
        long key = scenario.hashPathDecisions(rule, site);
        Long2ObjectMap<Span> spans = spansByRule.get(rule);
        Span span = spans == null ? null : spans.get(key);
        if (span == null) {
            budget.meter().addWork(1);
            State first = rule.initialState;
            span = first != null && first.action instanceof Action.Race race
                    ? new RaceEvaluation(this, first, race.kind(), site).evaluate()
                    : new StageEvaluation(this, rule, site).evaluate();
            Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(span.results().size());
            span.results().forEach((result, cuts) -> Span.addResult(results, result, interactions.removeFrom(cuts)));
            span = new Span(results, span.duration(), span.body());
            spansByRule.computeIfAbsent(rule, absent -> new Long2ObjectOpenHashMap<>(1)).put(key, span);
        }
        return span;
    }

    /** Returns the span of {@code child} in the evaluator that computes durations. */
    Span evaluateTimedChild(Child child, Site site) {
        return (timing == null ? this : timing).evaluateChild(child, site);
    }

    Span evaluateChild(Child child, Site site) {
        if (child instanceof Child.Internal internal) {
            return evaluateRule(internal.rule, site);
        } else if (child instanceof Child.Rpc rpc) {
            return evaluateRpc(rpc, scenario.getSites().getChild(site, rpc.nameId));
        } else if (child instanceof Child.Deadline deadline) {
            return evaluateDeadline(deadline, site);
        }
        Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(2);
        if (child instanceof Child.CounterTest test) {
            Span.addResult(results, ResultTable.FALSE, testConditions.apply(test, false));
            Span.addResult(results, ResultTable.TRUE, testConditions.apply(test, true));
        } else if (child instanceof Child.AttributeTest test) {
            Span.addResult(results, ResultTable.TRUE, scenario.isOff(test.variable) ? Cuts.IMPOSSIBLE : Cuts.FREE);
            Span.addResult(results, ResultTable.FALSE, scenario.isOn(test.variable) ? Cuts.IMPOSSIBLE : Cuts.FREE);
        } else {
            results.put(ResultTable.OK, Cuts.FREE);
        }
        return new Span(results, durations.createConstant(0), new Span.Leaf(child));
    }

    private Span evaluateDeadline(Child.Deadline deadline, Site site) {
        Span operand = evaluateChild(deadline.operand, site);
        Cuts lateness = findLateness(operand, deadline.timeoutMs);
        Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(operand.results());
        Span.addResult(results, ResultTable.TIMEOUT, lateness);
        Delay[] duration = Arrays.stream(operand.duration())
                .map(delay -> delay.limit(deadline.timeoutMs))
                .toArray(Delay[]::new);
        return new Span(
                results, duration, new Span.Timer(null, operand, lateness, Cuts.IMPOSSIBLE, new Int2ObjectArrayMap<>()));
    }

    private Span evaluateRpc(Child.Rpc rpc, Site site) {
        long timeoutMs = rpc.kind.timeoutMs();
        long roundTripMs = 2 * rpc.kind.latencyMs();
        Span handler = evaluateRule(rpc.handler.rule, site);
        Cuts lateness = findLateness(handler, timeoutMs - roundTripMs);
        Cuts responseLoss = getPathFault(rpc, site, Site.RESPONSE);
        Cuts refusal = getSharedFaults(rpc.refusingFaults);
        Cuts requestLoss = getPathFault(rpc, site, Site.REQUEST).union(getSharedFaults(rpc.blockingFaults));

        Int2ObjectMap<Cuts> skipped = new Int2ObjectArrayMap<>(2);
        Span.addResult(skipped, roundTripMs > timeoutMs ? ResultTable.TIMEOUT : ResultTable.UNAVAILABLE, refusal);
        Span.addResult(skipped, ResultTable.TIMEOUT, requestLoss.union(budget.combine(refusal, responseLoss)));
        Int2ObjectMap<Cuts> results = new Int2ObjectArrayMap<>(handler.results());
        Span.addResult(results, ResultTable.TIMEOUT, responseLoss.union(lateness));
        skipped.forEach((result, condition) -> Span.addResult(results, result, condition));

        Span.Timer timer = new Span.Timer(rpc, handler, lateness, responseLoss, skipped);
        return new Span(results, computeDuration(rpc, handler, responseLoss.union(requestLoss)), timer);
    }

    /** A refusal is no slower than the handler, so only a {@code loss} adds to its duration. */
    private Delay[] computeDuration(Child.Rpc rpc, Span handler, Cuts loss) {
        long timeoutMs = rpc.kind.timeoutMs();
        List<Durations.Alternative> alternatives = new ArrayList<>();
        for (int count = 0; count <= budget.pathFaultCount(); count++) {
            Delay answer = handler.duration()[count].addTime(2 * rpc.kind.latencyMs()).limit(timeoutMs);
            int maxCount = count;
            alternatives.add(new Durations.Alternative(answer, count, Cuts.FREE, Cuts.FREE));
            alternatives.add(new Durations.Alternative(
                    Delay.of(timeoutMs, null), count, loss.filter(cut -> cut.pathFaultCount() <= maxCount), Cuts.FREE));
        }
        return durations.unionAlternatives(alternatives);
    }

    Cuts findLateness(Span span, long limitMs) {
        return interactions.removeFrom(durations.findLateness(span.duration(), limitMs));
    }

    private Cuts getPathFault(Child.Rpc rpc, Site site, int kindIndex) {
        if (budget.pathFaultCount() == 0 || !site.isUndecided(kindIndex)) {
            return Cuts.IMPOSSIBLE;
        }
        Blame blame = budget.sharedCount() == 0 ? new Blame.PathFault(rpc, kindIndex) : null;
        return Cuts.of(new Cut(0, 1, Cut.NO_GROUPS, blame));
    }

    private Cuts getSharedFaults(int[] variables) {
        Cuts union = Cuts.IMPOSSIBLE;
        for (int variable : variables) {
            if (budget.sharedCount() > 0 && scenario.isUndecided(variable)) {
                union = union.union(getSharedFault(variable));
            }
        }
        return union;
    }

    private Cuts getSharedFault(int variable) {
        Cuts fault = faultsByVariable[variable];
        if (fault == null) {
            long[] variables = scenario.getGraph().createVariableSet();
            Bits.set(variables, variable, true);
            fault = Cuts.of(new Cut(0, 0, new FaultGroup[] {Objects.requireNonNull(FaultGroup.of(variables))}, null));
            faultsByVariable[variable] = fault;
        }
        return fault;
    }
}
