package org.ldfi.benchmarks.solvers;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.benchmarks.solvers.DiagramStore.Diagram;
import org.ldfi.benchmarks.solvers.Outcome.Event;
import org.ldfi.benchmarks.solvers.Outcome.Interval;
import org.ldfi.benchmarks.solvers.Outcome.Kind;
import org.ldfi.benchmarks.solvers.VariableOrder.Point;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.State;

/**
 * Builds for each rule, bottom up, the diagram from fault sets to possible outcomes. A test of an untracked counter has
 * both results, and an outcome that reaches a hypothesis is discarded.
 */
final class DiagramBuilder {
    static final int EXACT = Integer.MAX_VALUE;

    private static final int MAX_NODES_WITHOUT_WIDENING = 1000;
    private static final int RESPONSE_LOST = 1;
    private static final int REFUSED = 2;
    private static final int REQUEST_LOST = 4;

    /** A run of a rule that waits for the child {@code childIndex} of {@code state}, or has ended if that is null. */
    private record Progress(State state, int childIndex, long guard, Interval stageStart, Outcome outcome) {
        Child getAwaitedChild() {
            return state == null ? null : state.children[childIndex];
        }
    }

    final DiagramStore store;
    private final SetVerifier verifier;
    private final VariableOrder order;
    private final Set<Counter> tracked;
    private final int intervalCount;
    private final Predicate<Point> isEnabled;
    private final Map<Rule, Diagram<Set<Outcome>>> diagrams = new HashMap<>();

    /** @param intervalCount the number of intervals into which a large diagram's durations merge, or {@link #EXACT} */
    DiagramBuilder(
            SetVerifier verifier,
            VariableOrder order,
            int budget,
            Set<Counter> tracked,
            int intervalCount,
            Predicate<Point> isEnabled) {
        this.verifier = verifier;
        this.order = order;
        this.tracked = tracked;
        this.intervalCount = intervalCount;
        this.isEnabled = isEnabled;
        store = new DiagramStore(budget, order.sharedFaults.size());
    }

    /** Returns a diagram that is true for each set that derives failure, and possibly for others. */
    Diagram<Boolean> buildAlarms() {
        return store.mapValues(
                buildRule(verifier.graph.getRoot()),
                outcomes -> outcomes.stream()
                        .anyMatch(outcome -> outcome.result() != ResultTable.PASS
                                && Outcome.resolveTests(outcome.events(), event -> true) != null));
    }

    Diagram<Set<Outcome>> buildRule(Rule rule) {
        if (!diagrams.containsKey(rule)) {
            Set<Progress> initial = new HashSet<>();
            enterState(rule.initialState, Interval.ZERO, List.of(), initial);
            Diagram<Set<Progress>> runs = DiagramStore.createConstant(initial);
            for (Optional<Child> next = findNextChild(runs); next.isPresent(); next = findNextChild(runs)) {
                Child child = next.get();
                runs = store.combineDiagrams(
                        runs,
                        buildChild(child),
                        order.getOffset(child),
                        set -> set.stream().anyMatch(run -> run.getAwaitedChild() == child),
                        (set, outcomes) -> advanceRuns(set, child, outcomes));
            }
            diagrams.put(rule, finishRuns(runs));
        }
        return diagrams.get(rule);
    }

    private static Optional<Child> findNextChild(Diagram<Set<Progress>> runs) {
        return runs.values().stream()
                .flatMap(Set::stream)
                .filter(run -> run.state() != null)
                .min(Comparator.comparingInt((Progress run) -> ((Action.Stage) run.state().action).number())
                        .thenComparingInt(Progress::childIndex)
                        .thenComparingInt(run -> run.getAwaitedChild().index))
                .map(Progress::getAwaitedChild);
    }

    private Set<Progress> advanceRuns(Set<Progress> runs, Child child, Set<Outcome> outcomes) {
        Set<Progress> advanced = new HashSet<>();
        for (Progress run : runs) {
            if (run.getAwaitedChild() != child) {
                advanced.add(run);
                continue;
            }
            Interval start = run.stageStart().add(Interval.of(child.spec.offsetMs()));
            for (Outcome outcome : outcomes) {
                List<Event> events = run.outcome().mergeEvents(outcome, start);
                long guard = run.guard() + verifier.graph.getResults().getGuardTerm(child, outcome.result());
                Interval end = run.outcome().end().computeMax(start.add(outcome.end()));
                if (events != null && run.childIndex() + 1 < run.state().children.length) {
                    advanced.add(new Progress(
                            run.state(), run.childIndex() + 1, guard, run.stageStart(), new Outcome(0, end, events)));
                } else if (events != null) {
                    enterState(run.state().getSuccessor(guard), end, events, advanced);
                }
            }
        }
        return advanced;
    }

    private void enterState(State state, Interval start, List<Event> earlierEvents, Set<Progress> runs) {
        List<Event> events = state == null
                ? null
                : Outcome.resolveTests(
                        earlierEvents,
                        event -> event.time() != null
                                && event.time().maxMs() <= start.minMs()
                                && order.isOwner(state.rule, event.counter()));
        if (events != null && state.action instanceof Action.End end) {
            runs.add(new Progress(
                    null, 0, 0, null, new Outcome(state.result, start.add(Interval.of(end.tailMs())), events)));
        } else if (events != null) {
            runs.add(new Progress(state, 0, 0, start, new Outcome(0, start, events)));
        }
    }

    /** In a large diagram, replaces the outcomes with the same result and events and a similar duration by their hull. */
    private Diagram<Set<Outcome>> finishRuns(Diagram<Set<Progress>> runs) {
        if (intervalCount == EXACT || runs.nodeCount() <= MAX_NODES_WITHOUT_WIDENING) {
            return store.mapValues(
                    runs, set -> set.stream().map(Progress::outcome).collect(Collectors.toSet()));
        }
        List<Outcome> outcomes = runs.values().stream()
                .flatMap(Set::stream)
                .map(Progress::outcome)
                .toList();
        long faultFreeMs = runs.root().value.stream()
                .mapToLong(run -> run.outcome().end().maxMs())
                .max()
                .orElse(0);
        Function<Outcome, Outcome> toKey = outcome -> {
            long delayMs = outcome.end().maxMs() - faultFreeMs;
            long index = Long.signum(delayMs) * (long) Math.ceil(intervalCount * Math.log(1.0 + Math.abs(delayMs)));
            return new Outcome(
                    outcome.result(),
                    Interval.of(index),
                    outcome.events().stream().map(event -> event.withTime(null)).toList());
        };
        Map<Outcome, Outcome> hulls =
                outcomes.stream().collect(Collectors.toMap(toKey, outcome -> outcome, Outcome::computeHull));
        return store.mapValues(
                runs,
                set -> set.stream()
                        .map(Progress::outcome)
                        .map(toKey)
                        .map(hulls::get)
                        .collect(Collectors.toSet()));
    }

    private Diagram<Set<Outcome>> buildChild(Child child) {
        if (child instanceof Child.Internal internal) {
            return buildRule(internal.rule);
        } else if (child instanceof Child.Rpc rpc) {
            return buildRpc(rpc);
        } else if (child instanceof Child.Deadline deadline) {
            return store.mapValues(
                    buildChild(deadline.operand), set -> applyTimeout(set, 0, deadline.timeoutMs, false));
        } else if (child instanceof Child.CounterTest test) {
            Interval time = test.isFinal ? null : Interval.ZERO;
            return DiagramStore.createConstant(Set.of(
                    createUse(ResultTable.TRUE, test.counter, Kind.TRUE_TEST, test.atLeast, time),
                    createUse(ResultTable.FALSE, test.counter, Kind.FALSE_TEST, test.atLeast, time)));
        } else if (child instanceof Child.CounterAdd add) {
            Interval time = order.timedCounters.contains(add.counter) ? Interval.ZERO : null;
            return DiagramStore.createConstant(Set.of(createUse(ResultTable.OK, add.counter, Kind.ADDITION, 0, time)));
        }
        boolean isTrue = verifier.scenario.isOn(((Child.AttributeTest) child).variable);
        return DiagramStore.createConstant(Set.of(new Outcome(isTrue ? ResultTable.TRUE : ResultTable.FALSE, 0)));
    }

    private Outcome createUse(int result, Counter counter, Kind kind, int atLeast, Interval time) {
        return new Outcome(
                result,
                Interval.ZERO,
                tracked.contains(counter) ? List.of(new Event(counter, kind, atLeast, time)) : List.of());
    }

    private Diagram<Set<Outcome>> buildRpc(Child.Rpc rpc) {
        Diagram<Integer> effects = DiagramStore.createConstant(0);
        for (int fault : rpc.refusingFaults) {
            effects = addEffect(effects, new Point(fault, null), order.sharedFaults.indexOf(fault), REFUSED);
        }
        for (int fault : rpc.blockingFaults) {
            effects = addEffect(effects, new Point(fault, null), order.sharedFaults.indexOf(fault), REQUEST_LOST);
        }
        if (verifier.hasDrops) {
            effects = addEffect(effects, new Point(0, rpc), order.sharedFaults.size() + Site.REQUEST, REQUEST_LOST);
            effects = addEffect(effects, new Point(0, rpc), order.sharedFaults.size() + Site.RESPONSE, RESPONSE_LOST);
        }
        Set<Outcome> refusal = Set.of(new Outcome(ResultTable.UNAVAILABLE, 0));
        return store.combineDiagrams(
                effects,
                buildRule(rpc.handler.rule),
                VariableOrder.DROP_COUNT,
                mask -> mask < REFUSED,
                (mask, outcomes) -> applyTimeout(
                        mask < REFUSED ? outcomes : refusal,
                        rpc.kind.latencyMs(),
                        rpc.kind.timeoutMs(),
                        (mask & ~REFUSED) != 0));
    }

    private Diagram<Integer> addEffect(Diagram<Integer> effects, Point point, long variable, int effect) {
        return variable < 0 || !isEnabled.test(point)
                ? effects
                : store.combineDiagrams(
                        effects,
                        DiagramStore.createVariable(variable),
                        0,
                        mask -> true,
                        (mask, isOn) -> isOn ? mask | effect : mask);
    }

    private static Set<Outcome> applyTimeout(Set<Outcome> outcomes, long latencyMs, long timeoutMs, boolean isLost) {
        Set<Outcome> wrapped = new HashSet<>();
        for (Outcome outcome : outcomes) {
            Interval end = outcome.end().add(Interval.of(2 * latencyMs));
            List<Event> events = outcome.events().stream()
                    .map(event -> event.addOffset(Interval.of(latencyMs)))
                    .toList();
            if (isLost || end.maxMs() > timeoutMs) {
                wrapped.add(new Outcome(ResultTable.TIMEOUT, Interval.of(timeoutMs), events));
            }
            if (!isLost && end.minMs() <= timeoutMs) {
                wrapped.add(new Outcome(
                        outcome.result(), new Interval(end.minMs(), Math.min(end.maxMs(), timeoutMs)), events));
            }
        }
        return wrapped;
    }
}
