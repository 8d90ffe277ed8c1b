package org.ldfi.solver.guarded.bounds;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Action;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.RaceTally;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.State;
import org.ldfi.model.SpanKind;

/** One walk over the states of a rule. */
final class RuleEvaluation {
    private static final Bound[] NONE = {};
    private static final Bound[] START = {Bound.create(0, 0, null)};

    /** The tag of a stage's runs whose guard is not followed. They may take any alternative, or reach a hypothesis. */
    private static final long ANY_GUARD = -2;

    /** One crash or counter can act in any subset of a join's branches, so such guards grow exponentially. */
    private static final int MAX_CORRELATED_GUARDS = 8192;

    private final BoundEvaluator evaluator;
    private final Scenario scenario;
    private final Rule rule;
    private final Site site;
    private final long context;
    private final int budget;
    private final @Nullable Counter crashing;
    private final BoundEvaluator.@Nullable Listener listener;
    private final Child.@Nullable CounterTest requiredTest;
    private final BoundSet outcomes;
    private final Bound[][] termsByChild;
    private final Deque<State> pendingStates = new ArrayDeque<>();
    private final Deque<Bound[]> pendingPrefixes = new ArrayDeque<>();

    /** The walk follows the runs whose first child has one of these durations. */
    private Rule.DurationRange entryRange = Rule.DurationRange.WHOLE.get(0);

    RuleEvaluation(
            BoundEvaluator evaluator,
            Rule rule,
            Site site,
            long context,
            int budget,
            @Nullable Counter crashing,
            BoundEvaluator.@Nullable Listener listener) {
        this.evaluator = evaluator;
        scenario = evaluator.scenario;
        this.rule = rule;
        this.site = site;
        this.context = context;
        this.budget = budget;
        this.crashing = crashing;
        this.listener = listener;
        requiredTest = listener == null ? scenario.getForcedTests().findRequiredTest(rule) : null;
        outcomes = new BoundSet(budget, scenario.getMeter());
        termsByChild = new Bound[rule.children.size()][];
    }

    Bound[] evaluate() {
        for (Rule.DurationRange range : rule.listEntryRanges()) {
            entryRange = range;
            visitStates();
        }
        Bound[] bounds = outcomes.toArray();
        return evaluator.isWatching() && scenario.getTrackedCount() == 0 ? stopAtViolations(bounds) : bounds;
    }

    private void visitStates() {
        enterState(rule.key, rule.initialState, START);
        while (!pendingStates.isEmpty()) {
            State state = pendingStates.pop();
            Bound[] prefix = pendingPrefixes.pop();
            if (state.action instanceof Action.SelectByContext) {
                enterState(Keys.getStateKey(state.key, context), state.getSuccessor(context), prefix);
            } else if (state.action instanceof Action.Race race) {
                visitRace(state, race.kind());
            } else if (state.isTimed()) {
                visitTimedStage(state, prefix);
            } else {
                visitStage(state, prefix);
            }
        }
    }

    /** What follows a violation does not matter, so such runs stop as at a hypothesis, and merge into few bounds. */
    private Bound[] stopAtViolations(Bound[] bounds) {
        if (Arrays.stream(bounds).noneMatch(bound -> bound.reachesGoal && !bound.isUndetermined())) {
            return bounds;
        }
        BoundSet stopped = new BoundSet(budget, scenario.getMeter());
        for (Bound bound : bounds) {
            stopped.add(bound.reachesGoal ? bound.copy(Bound.UNKNOWN, 0, 0) : bound);
        }
        return stopped.toArray();
    }

    private void enterState(long key, @Nullable State state, Bound[] prefix) {
        if (prefix.length == 0) {
            return;
        }
        if (state == null) {
            addHypothesis(key, evaluator.isGoal(rule, key), prefix);
        } else if (state.action instanceof Action.End end) {
            for (Bound bound : requiredTest == null || state.followsChild(requiredTest) ? prefix : NONE) {
                outcomes.add(bound.pad(state.result, 0, end.tailMs()));
            }
        } else {
            pendingStates.add(state);
            pendingPrefixes.add(prefix);
        }
    }

    private void addHypothesis(long key, boolean isGoal, Bound[] prefix) {
        for (Bound bound : prefix) {
            Bound hypothesis = bound.copy(Bound.UNKNOWN, 0, bound.maxMs);
            hypothesis.reachesGoal |= isGoal;
            outcomes.add(hypothesis);
        }
        if (listener != null) {
            listener.onHypothesis(key, prefix);
        }
    }

    private void visitStage(State state, Bound[] prefix) {
        Bound[] stage = getTerms(state, state.children[0], prefix);
        for (int index = 1; index < state.children.length; index++) {
            stage = joinTerms(stage, getTerms(state, state.children[index], prefix));
        }
        Long2ObjectMap<BoundSet> prefixesByGuard = new Long2ObjectLinkedOpenHashMap<>(4);
        scenario.getMeter().addWork((long) stage.length * prefix.length);
        for (Bound ending : stage) {
            BoundSet extended = ending.isUndetermined()
                    ? outcomes
                    : prefixesByGuard.computeIfAbsent(ending.tag, guard -> new BoundSet(budget, scenario.getMeter()));
            for (Bound bound : prefix) {
                extended.addSequential(ending.isUndetermined() ? ending.tag : 0, bound, ending);
            }
        }
        for (Long2ObjectMap.Entry<BoundSet> entry : prefixesByGuard.long2ObjectEntrySet()) {
            long guard = entry.getLongKey();
            Bound[] extended = entry.getValue().toArray();
            if (guard == ANY_GUARD) {
                enterAnyState(state, extended);
            } else {
                enterState(state.getHypothesisKey(guard), state.getSuccessor(guard), extended);
            }
        }
    }

    private void enterAnyState(State state, Bound[] prefix) {
        addHypothesis(Keys.getStateKey(state.key, ANY_GUARD), evaluator.isGoalRule(rule), prefix);
        if (listener != null) {
            listener.onWidenedGuards();
        }
        scenario.getMeter().addWork(state.getSuccessors().size());
        Set<Action> ends = new HashSet<>();
        state.getSuccessors().values().stream()
                .filter(successor -> !(successor.action instanceof Action.End) || ends.add(successor.action))
                .forEach(successor -> enterState(successor.key, successor, prefix));
    }

    private void visitRace(State race, SpanKind.Race kind) {
        RaceBounds bounds = new RaceBounds(kind, scenario.getGraph().getResults(), scenario.getMeter(), budget);
        for (SpanKind.Race.Branch branch : RaceTally.sortBranches(kind)) {
            long guard = RaceTally.getGuard(branch.name());
            long key = race.getHypothesisKey(guard);
            State state = race.getSuccessor(guard);
            Bound[] starts = listener == null ? NONE : bounds.boundStart(branch.offsetMs());
            if (listener != null && starts.length > 0) {
                if (state == null) {
                    listener.onHypothesis(key, starts);
                } else {
                    listener.onChild(state.children[0], state.extendContext(context), starts);
                }
            }
            Bound[] terms;
            if (state == null) {
                terms = new Bound[] {Bound.create(Bound.UNKNOWN, 0, null)};
                terms[0].reachesGoal = evaluator.isGoal(rule, key);
            } else {
                terms = evaluator.boundChild(state.children[0], site, state.extendContext(context), budget, crashing);
            }
            bounds.addBranch(
                    branch,
                    Arrays.stream(terms)
                            .map(term -> term.pad(term.tag, branch.offsetMs(), 0))
                            .toArray(Bound[]::new));
        }
        bounds.addOutcomes(outcomes);
    }

    private Bound[] joinTerms(Bound[] stage, Bound[] terms) {
        BoundSet joined = new BoundSet(budget, scenario.getMeter());
        scenario.getMeter().addWork((long) stage.length * terms.length);
        for (Bound left : stage) {
            for (Bound right : terms) {
                long guard = left.tag == ANY_GUARD ? ANY_GUARD : left.tag + right.tag;
                joined.addParallel(
                        left.isUndetermined() || right.isUndetermined() ? Bound.UNKNOWN : guard, left, right);
            }
        }
        Bound[] bounds = joined.toArray();
        boolean isWidened = Arrays.stream(stage).anyMatch(bound -> bound.tag == ANY_GUARD);
        return isWidened || bounds.length > MAX_CORRELATED_GUARDS ? widenGuards(bounds) : bounds;
    }

    /** Keeps only the guards in which each fault acts once. */
    private Bound[] widenGuards(Bound[] stage) {
        BoundSet widened = new BoundSet(budget, scenario.getMeter());
        for (Bound bound : stage) {
            if (!bound.isUndetermined() && bound.witnessSize + bound.assumedCount > bound.getCost()) {
                bound.tag = ANY_GUARD;
            }
            widened.add(bound);
        }
        return widened.toArray();
    }

    /** The children of an opaque span all count from its start, so each prefix has the duration 0. */
    private void visitTimedStage(State state, Bound[] prefix) {
        long offsetMs = state.children[0].spec.offsetMs();
        for (Bound term : getTerms(state, state.children[0], prefix)) {
            Bound started = term.isUndetermined() ? term : term.abandon();
            BoundSet joined = term.isUndetermined() ? outcomes : new BoundSet(budget, scenario.getMeter());
            scenario.getMeter().addWork(prefix.length);
            for (Bound bound : prefix) {
                joined.addParallel(started.tag, bound, started);
            }
            if (!term.isUndetermined()) {
                enterDurations(state, term.tag + term.minMs - offsetMs, term.maxMs - term.minMs, joined.toArray());
            }
        }
    }

    /** Follows the guards from {@code firstGuard} to {@code firstGuard + rangeMs}, which differ in the duration. */
    private void enterDurations(State state, long firstGuard, long rangeMs, Bound[] prefix) {
        long observedCount = 0;
        for (Long2ObjectMap.Entry<State> successor : state.getSuccessors().long2ObjectEntrySet()) {
            if (Long.compareUnsigned(successor.getLongKey() - firstGuard, rangeMs) <= 0) {
                observedCount++;
                enterState(successor.getValue().key, successor.getValue(), prefix);
            }
        }
        if (observedCount <= rangeMs) {
            enterState(rangeMs == 0 ? Keys.getStateKey(state.key, firstGuard) : ~state.key, null, prefix);
        }
    }

    private Bound[] boundLatencyTest(Child.LatencyTest test) {
        boolean isReached = entryRange.minMs() >= test.atLeastMs;
        return new Bound[] {
            Bound.create(isReached ? ResultTable.TRUE : ResultTable.FALSE, 0, new Witness.Assumption(test, isReached))
        };
    }

    /** Returns those of {@code bounds} that may have a duration in {@link #entryRange}, each with a witness that tends to. */
    private Bound[] restrictEntry(Bound[] bounds) {
        List<Bound> restricted = new ArrayList<>();
        for (Bound bound : bounds) {
            if (bound.isUndetermined()) {
                restricted.add(bound);
            } else if (bound.maxMs >= entryRange.minMs() && bound.minMs <= entryRange.maxMs()) {
                Bound copy = bound.copy(bound.tag, bound.minMs, bound.maxMs);
                if (bound.minMs < entryRange.minMs()) {
                    copy.setWitness(bound.slowestWitness);
                } else if (bound.maxMs > entryRange.maxMs()) {
                    copy.setWitness(bound.fastestWitness);
                }
                restricted.add(copy);
            }
        }
        return restricted.toArray(Bound[]::new);
    }

    /** Returns the bounds of {@code child}, counted from the start of its stage and tagged with guard terms. */
    private Bound[] getTerms(State state, Child child, Bound[] prefix) {
        long childContext = state.extendContext(context);
        if (listener != null) {
            listener.onChild(child, childContext, prefix);
        }
        Bound[] terms = termsByChild[child.index];
        boolean isRestricted = rule.getDepth() == 0 && !entryRange.equals(Rule.DurationRange.WHOLE.get(0));
        if (terms == null || rule.contextual || isRestricted) {
            Bound[] bounds = child instanceof Child.LatencyTest test
                    ? boundLatencyTest(test)
                    : evaluator.boundChild(child, site, childContext, budget, crashing);
            bounds = isRestricted && state == rule.initialState ? restrictEntry(bounds) : bounds;
            terms = new Bound[bounds.length];
            for (int index = 0; index < bounds.length; index++) {
                Bound bound = bounds[index];
                long tag = bound.isUndetermined()
                        ? bound.tag
                        : scenario.getGraph().getResults().getGuardTerm(child, (int) bound.tag);
                terms[index] = bound.pad(tag, child.spec.offsetMs(), 0);
            }
            termsByChild[child.index] = terms;
        }
        return terms;
    }
}
