package org.ldfi.lineage.graph;

import static org.ldfi.lineage.graph.Derivation.FALSE;
import static org.ldfi.lineage.graph.Derivation.TRUE;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;
import org.ldfi.model.SpanKind;

/**
 * Derives the run of a {@link Scenario} from observed alternatives, with exact times and counters. One thread uses it.
 *
 * <p>Counter tests are resolved by iteration: derive with the last history of additions, then take the new history. A
 * test sees only earlier additions, so each iteration extends the correct prefix of the run, and the fixed point is
 * unique.
 */
public final class Deriver {
    /** What a span does at a hypothesis. */
    public enum AtHypothesis {
        /** It never ends. The earliest hypothesis is then one that the real run reaches. */
        STOP,
        /** It follows the {@link SuccessorGuesser}. The rest of the derivation is then a prediction. */
        GUESS
    }

    private static final int MAX_ITERATIONS = 1000;
    private static final int WORK_PER_RULE = 4;

    /** Reading the additions of a run, and checking cached runs against them, takes this many steps for each unit of work. */
    private static final int HISTORY_STEPS_PER_WORK_UNIT = 8;

    private static final int HISTORY_COUNT = 64;
    private static final int DEEP_FAULT_COUNT = 3;
    private static final int BYTES_PER_RUN = 600;
    private static final Derivation ADDED = Derivation.createLeaf(ResultTable.OK, 0);

    private final Scenario scenario;
    private final LineageGraph graph;
    private final AtHypothesis atHypothesis;

    private final @Nullable CounterHistory[] histories = new CounterHistory[HISTORY_COUNT];
    private final MidRunCrashHistory midRunCrashes;
    private final BulkheadHistory bulkheads;
    private final SharedRuleCache<Derivation> faultFreeRuns;
    private final ScopedRuleCache<Derivation> caches;
    private final List<Derivation.Step> stepStack = new ArrayList<>();
    private CounterHistory history;

    /** While a borrowed child is derived, the rule whose cached run will hold it. That run may depend only on the rule's own variables. */
    private @Nullable Rule borrower;

    /** @param faultFreeRuns the runs with no fault and no true counter test, for derivers with this {@code atHypothesis} */
    public Deriver(Scenario scenario, AtHypothesis atHypothesis, SharedRuleCache<Derivation> faultFreeRuns) {
        this.faultFreeRuns = faultFreeRuns;
        this.scenario = scenario;
        this.graph = scenario.getGraph();
        this.atHypothesis = atHypothesis;
        history = new CounterHistory(graph.getCounters());
        midRunCrashes = new MidRunCrashHistory(scenario);
        bulkheads = new BulkheadHistory(scenario);
        // A prediction extends a pack, which keeps its last fault.
        caches = new ScopedRuleCache<>(
                scenario, atHypothesis == AtHypothesis.STOP ? DEEP_FAULT_COUNT : Integer.MAX_VALUE, BYTES_PER_RUN);
    }

    /** Makes the next iteration start from the last history with this {@code key}, which is usually nearly right. */
    public void selectHistory(int key) {
        CounterHistory selected = histories[key % HISTORY_COUNT];
        history = selected == null ? new CounterHistory(graph.getCounters()) : selected;
        histories[key % HISTORY_COUNT] = history;
    }

    /** Derives the run of the injected faults. Every attribute test must be decided. */
    public Derivation deriveRun() {
        bulkheads.clear();
        borrower = null;
        Derivation root = findFixedPoint();
        while (bulkheads.advanceDecisions(root)) {
            root = findFixedPoint();
        }
        return root;
    }

    private Derivation findFixedPoint() {
        if (graph.hasOpaqueRule()) {
            // A hypothesis in an opaque span can add fixed points, so the result depends on the first history.
            history.loadAdditions(ADDED);
        }
        history.deferUntestedAdditions();
        midRunCrashes.clear();
        for (int iteration = 0; iteration < MAX_ITERATIONS; iteration++) {
            Derivation root = deriveRule(graph.getRoot(), scenario.getSites().getRoot(), 0, 0);
            boolean countersChanged = history.loadAdditions(root);
            scenario.getMeter().addWork(history.drainStepCount() / HISTORY_STEPS_PER_WORK_UNIT);
            if (!midRunCrashes.updateFrom(root) && (!countersChanged || history.agreesWith(graph.getRoot(), root, 0))) {
                return root;
            }
        }
        return createUnknown(new Derivation.Step[0], new Derivation.Hypothesis(0, graph.getRoot(), 0));
    }

    /** Derives one handler as if its run were the whole run. No fault may be injected. */
    public Derivation deriveHandler(Rule handler) {
        history.loadAdditions(ADDED);
        midRunCrashes.clear();
        bulkheads.clear();
        return deriveRule(handler, scenario.getSites().getRoot(), 0, 0);
    }

    /** Returns the variables of the instances that crash in the last derived run. */
    public IntSet getCrashedVariables() {
        return midRunCrashes.getCrashedVariables();
    }

    private Derivation deriveRule(Rule rule, Site site, long context, long startMs) {
        if (atHypothesis == AtHypothesis.GUESS && rule.initialState == null && !rule.parents.isEmpty()) {
            return guessRule(rule, site, context, startMs);
        } else if (bulkheads.mayAffect(rule)) {
            scenario.getMeter().addWork(WORK_PER_RULE);
            return deriveStates(rule, site, context, startMs);
        }
        long rpcNameMask =
                atHypothesis == AtHypothesis.GUESS ? graph.getGuesser().getRpcNameMask(rule) : rule.rpcNameMask;
        long injectionHash =
                scenario.hashInjections(rule, site, context, rpcNameMask) + history.hashReachedCounters(rule, startMs);
        long inputHash = injectionHash + midRunCrashes.hashMidRunCrashes(rule, startMs, startMs);
        // A run that is over before the next mid-run crash is the same whenever that mid-run crash comes.
        long nextCrashMs = midRunCrashes.findNextCrashMs(rule, startMs);
        Derivation run = inputHash == 0 ? faultFreeRuns.get(rule) : null;
        if (run != null && isValid(rule, run, startMs, nextCrashMs)) {
            return run;
        }
        RuleCache<Derivation> cache = caches.selectCache(rule, site);
        run = cache.get(rule, inputHash);
        if (run != null && isValid(rule, run, startMs, nextCrashMs)) {
            return run;
        }
        long spanningHash = injectionHash + midRunCrashes.hashMidRunCrashes(rule, startMs, Long.MAX_VALUE);
        run = spanningHash == inputHash ? null : cache.get(rule, spanningHash);
        if (run != null && isValid(rule, run, startMs, Long.MAX_VALUE)) {
            return run;
        }
        run = deriveStates(rule, site, context, startMs);
        long hash = startMs + run.extentMs < nextCrashMs ? inputHash : spanningHash;
        if (hash == 0 && run.trueCounters.length == 0) {
            faultFreeRuns.put(rule, run);
        } else {
            scenario.getMeter().addWork(WORK_PER_RULE);
            cache.put(rule, hash, run);
        }
        return run;
    }

    /** Predicts a rule that has never run. With no analogous rule it succeeds at once. */
    private Derivation guessRule(Rule rule, Site site, long context, long startMs) {
        if (graph.findPrefix(rule.key) != null) {
            return followAlternatives(rule, site, context, startMs);
        }
        borrower = rule.parents.get(0);
        Derivation run = deriveBorrowedRule(rule, site, startMs);
        borrower = null;
        return new Derivation(
                run.result, run.durationMs, run.steps, new Derivation.Hypothesis(rule.key, rule, 0), null);
    }

    /** The hypotheses of a borrowed rule belong to another call path, so its run has none. */
    private Derivation deriveBorrowedRule(Rule rule, Site site, long startMs) {
        Rule example = rule.initialState == null ? graph.getGuesser().findExample(rule) : rule;
        if (example == null || example.isOpaque()) {
            return ADDED;
        }
        Derivation run = deriveStates(example, site, 0, startMs);
        return run.hypothesis == null ? run : new Derivation(run.result, run.durationMs, run.steps, null, null);
    }

    /** Predicts a {@code child} of an analogous rule in place of {@code rule}. The route of an attempt is unknown, so only drops act on it. */
    private Derivation deriveBorrowedChild(Rule rule, Child child, Site site, long startMs) {
        Rule outerBorrower = borrower;
        Rule owner = outerBorrower == null ? rule : outerBorrower;
        borrower = owner;
        Derivation run;
        if (child instanceof Child.Internal internal) {
            run = deriveBorrowedRule(internal.rule, site, startMs);
        } else if (child instanceof Child.Rpc rpc) {
            Site attempt = scenario.getSites().getChild(site, rpc.nameId);
            run = attempt.isInjected(Site.REQUEST) || attempt.isInjected(Site.RESPONSE)
                    ? Derivation.createLeaf(ResultTable.TIMEOUT, rpc.kind.timeoutMs())
                    : Derivation.createLeaf(ResultTable.OK, graph.getGuesser().estimateDurationMs(rpc));
        } else if (child instanceof Child.Deadline deadline) {
            Derivation operand = deriveBorrowedChild(rule, deadline.operand, site, startMs);
            run = wrapRun(deadline.operand, operand, 0, operand.durationMs, deadline.timeoutMs);
        } else if (child instanceof Child.BulkheadTest
                || (child instanceof Child.CounterTest test && !owner.hasVariable(test.counter.variable))
                || (child instanceof Child.AttributeTest attribute && !owner.hasVariable(attribute.variable))) {
            run = FALSE;
        } else {
            run = deriveChild(child, site, 0, startMs);
        }
        borrower = outerBorrower;
        return run;
    }

    private Derivation deriveStates(Rule rule, Site site, long context, long startMs) {
        State first = rule.initialState;
        return first != null && first.action instanceof Action.Race race
                ? bulkheads.deferEnd(deriveRace(first, race.kind(), site, context, startMs), startMs)
                : followAlternatives(rule, site, context, startMs);
    }

    private boolean isValid(Rule rule, Derivation run, long startMs, long nextCrashMs) {
        return startMs + run.extentMs < nextCrashMs && history.agreesWith(rule, run, startMs);
    }

    private Derivation followAlternatives(Rule rule, Site site, long context, long startMs) {
        int firstStep = stepStack.size();
        State state = rule.initialState;
        Derivation.Hypothesis hypothesis = state == null ? new Derivation.Hypothesis(rule.key, rule, 0) : null;
        if (state == null && graph.findPrefix(rule.key) != null) {
            return followPrefixes(
                    firstStep, rule.key, new Derivation.Hypothesis(rule.key, rule, 0), site, context, startMs);
        }
        long stageStartMs = 0;
        long knownUntilMs = Long.MAX_VALUE;
        while (state != null && !(state.action instanceof Action.End)) {
            long guard = state.action instanceof Action.SelectByContext ? context : 0;
            long stageEndMs = stageStartMs;
            for (Child child : state.children) {
                long offsetMs = stageStartMs + child.spec.offsetMs();
                Derivation run = borrower != null || (hypothesis != null && !rule.hasChild(child))
                        ? deriveBorrowedChild(rule, child, site, startMs + offsetMs)
                        : deriveChild(child, site, state.extendContext(context), startMs + offsetMs);
                stepStack.add(new Derivation.Step(child, state, offsetMs, run));
                stageEndMs = Math.max(stageEndMs, offsetMs + run.durationMs);
                if (run.result != Derivation.UNKNOWN) {
                    guard +=
                            graph.getResults().getGuardTerm(child, run.result) + (state.isTimed() ? run.durationMs : 0);
                }
            }
            boolean ended = stageEndMs < Derivation.NEVER_MS;
            State successor = ended ? state.getSuccessor(guard) : null;
            if (successor == null && ended && hypothesis == null) {
                hypothesis = new Derivation.Hypothesis(state.getHypothesisKey(guard), rule, stageEndMs);
                long stateKey = Keys.getStateKey(state.key, guard);
                if (borrower == null && graph.findPrefix(stateKey) != null) {
                    return followPrefixes(firstStep, stateKey, hypothesis, site, context, startMs);
                }
            }
            if (successor == null && ended && atHypothesis == AtHypothesis.GUESS) {
                successor = graph.getGuesser().guessSuccessor(state, guard, stepStack);
            } else if (successor == null && state.isTimed()) {
                // A child that starts while this one runs does not depend on its outcome, and may add to a counter.
                successor = state.findLatestSuccessor();
                knownUntilMs = Math.min(
                        knownUntilMs, successor == null ? 0 : Math.min(stageEndMs, successor.getPreviousEndMs()));
            }
            stageStartMs = state.isTimed() ? 0 : stageEndMs;
            boolean isKnown = knownUntilMs == Long.MAX_VALUE
                    || (successor != null
                            && successor.isTimed()
                            && successor.children[0].spec.offsetMs() < knownUntilMs);
            state = isKnown ? successor : null;
        }
        Derivation.Step[] steps = popSteps(firstStep);
        if (state == null && atHypothesis == AtHypothesis.STOP && rule.isOpaque() && OpaquePrefix.hasTest(steps)) {
            OpaquePrefix.ChildDeriver children = (child, owner) ->
                    deriveChild(child, site, owner.extendContext(context), startMs + child.spec.offsetMs());
            return OpaquePrefix.extendRun(scenario, createUnknown(steps, hypothesis), children);
        }
        return state != null && state.action instanceof Action.End end
                ? new Derivation(state.result, stageStartMs + end.tailMs(), steps, hypothesis, state)
                : createUnknown(steps, hypothesis);
    }

    /** Ends a run that has reached {@code reached}, and delays that hypothesis by as much as truncated spans have shown. */
    private Derivation followPrefixes(
            int firstStep, long stateKey, Derivation.Hypothesis reached, Site site, long context, long startMs) {
        long key = stateKey;
        long stageStartMs = reached.timeMs();
        long unknownFromMs = Derivation.NEVER_MS;
        for (LineageGraph.KnownPrefix prefix = graph.findPrefix(key); prefix != null; prefix = graph.findPrefix(key)) {
            unknownFromMs = Math.min(unknownFromMs, stageStartMs + prefix.horizonMs() + 1);
            State state = prefix.state();
            long guard = 0;
            long stageEndMs = state.children.length == 0 ? Derivation.NEVER_MS : stageStartMs;
            for (Child child : state.children) {
                long offsetMs = stageStartMs + child.spec.offsetMs();
                Derivation run =
                        deriveChild(child, site, State.extendContext(context, key, state.action), startMs + offsetMs);
                stepStack.add(new Derivation.Step(child, state, offsetMs, run));
                stageEndMs = Math.max(stageEndMs, offsetMs + run.durationMs);
                guard += run.result == Derivation.UNKNOWN
                        ? 0
                        : graph.getResults().getGuardTerm(child, run.result);
            }
            key = Keys.getStateKey(key, guard);
            stageStartMs = stageEndMs;
            if (stageStartMs >= unknownFromMs) {
                break;
            }
        }
        return createUnknown(
                popSteps(firstStep),
                new Derivation.Hypothesis(reached.key(), reached.rule(), Math.min(unknownFromMs, stageStartMs)));
    }

    /** A branch that nobody has seen to start is a hypothesis. Unless it is guessed it never ends, and the others may still decide. */
    private Derivation deriveRace(State race, SpanKind.Race kind, Site site, long context, long startMs) {
        int firstStep = stepStack.size();
        RaceTally tally = new RaceTally(kind);
        Derivation.Hypothesis hypothesis = null;
        for (SpanKind.Race.Branch branch : RaceTally.sortBranches(kind)) {
            if (!tally.isStarted(branch)) {
                break;
            }
            long guard = RaceTally.getGuard(branch.name());
            State state = race.getSuccessor(guard);
            if (state == null && hypothesis == null) {
                hypothesis = new Derivation.Hypothesis(race.getHypothesisKey(guard), race.rule, branch.offsetMs());
            }
            boolean guesses = state == null && atHypothesis == AtHypothesis.GUESS;
            Child child =
                    guesses ? graph.getGuesser().findBranch(race, guard) : state == null ? null : state.children[0];
            if (child == null) {
                tally.addBranch(
                        branch,
                        guesses && kind.successes().contains(Results.OK) ? Results.OK : null,
                        branch.offsetMs() + 1);
            } else {
                Derivation run = state == null || borrower != null
                        ? deriveBorrowedChild(race.rule, child, site, startMs + branch.offsetMs())
                        : deriveChild(child, site, state.extendContext(context), startMs + branch.offsetMs());
                stepStack.add(new Derivation.Step(child, state == null ? race : state, branch.offsetMs(), run));
                String result = run.result == Derivation.UNKNOWN
                        ? null
                        : graph.getResults().getName(run.result);
                tally.addBranch(branch, result, branch.offsetMs() + run.durationMs);
            }
        }
        String result = tally.computeResult();
        return result == null
                ? createUnknown(popSteps(firstStep), hypothesis)
                : new Derivation(
                        graph.getResults().getId(result), tally.computeEndMs(), popSteps(firstStep), hypothesis, null);
    }

    private Derivation deriveChild(Child child, Site site, long context, long startMs) {
        if (child instanceof Child.Internal internal) {
            return scenario.isCrashPoint(internal, site)
                    ? MidRunCrashHistory.CRASHED_STEP
                    : deriveRule(internal.rule, site, context, startMs);
        } else if (child instanceof Child.Rpc rpc) {
            int effects = scenario.getEffects(rpc.faults);
            return deriveRpc(rpc, scenario.getSites().getChild(site, rpc.nameId), effects, context, startMs)
                    .withOwnAdditions(rpc.getAdditions(effects));
        } else if (child instanceof Child.Deadline deadline) {
            Derivation run = deriveChild(deadline.operand, site, context, startMs);
            Derivation limited = wrapRun(deadline.operand, run, 0, run.durationMs, deadline.timeoutMs);
            return run.durationMs > deadline.timeoutMs ? bulkheads.deferEnd(limited, startMs) : limited;
        } else if (child instanceof Child.BulkheadTest test) {
            return bulkheads.deriveTest(test, site, startMs);
        } else if (child instanceof Child.CounterTest test) {
            return history.evaluateTest(test, startMs) == ResultTable.TRUE ? TRUE : FALSE;
        } else if (child instanceof Child.AttributeTest test) {
            return scenario.isOn(test.variable) ? TRUE : FALSE;
        } else if (child instanceof Child.LatencyTest test) {
            // Only the root has such a test, so the first step on the stack is the entry.
            return stepStack.get(0).run().durationMs >= test.atLeastMs ? TRUE : FALSE;
        }
        return ADDED;
    }

    private Derivation deriveRpc(Child.Rpc rpc, Site site, int effects, long context, long startMs) {
        long latencyMs = rpc.kind.latencyMs();
        long timeoutMs = rpc.kind.timeoutMs();
        boolean responseLost = site.isInjected(Site.RESPONSE);
        long crashTimeMs = midRunCrashes.getCrashTimeMs(rpc);
        boolean isRefused = (effects & AttemptFaults.REFUSED) != 0 || crashTimeMs < startMs + latencyMs;
        if (site.isInjected(Site.REQUEST) || (effects & AttemptFaults.REQUEST_LOST) != 0) {
            return Derivation.createLeaf(ResultTable.TIMEOUT, timeoutMs);
        } else if (isRefused || site.isInjected(Site.ERROR) || (effects & AttemptFaults.ERROR_RESPONSE) != 0) {
            return responseLost || 2 * latencyMs > timeoutMs
                    ? Derivation.createLeaf(ResultTable.TIMEOUT, timeoutMs)
                    : Derivation.createLeaf(isRefused ? ResultTable.UNAVAILABLE : ResultTable.ERROR, 2 * latencyMs);
        }
        Derivation run = deriveRule(rpc.handler.rule, site, rpc.getHandlerContext(context), startMs + latencyMs);
        if (crashTimeMs < Derivation.NEVER_MS) {
            run = MidRunCrashHistory.truncateRun(rpc.handler, run, crashTimeMs - startMs - latencyMs);
        }
        responseLost |= run.result == ResultTable.CRASHED || site.isInjected(Site.CRASH_AT_END);
        long delayMs = (effects & AttemptFaults.RESPONSE_DELAYED) == 0
                ? 0
                : rpc.kind.destination().serviceDelayMs();
        long answerMs = responseLost ? Derivation.NEVER_MS : run.durationMs + 2 * latencyMs + delayMs;
        return wrapRun(rpc.handler, run, latencyMs, answerMs, timeoutMs);
    }

    /** Returns the run of a span that starts {@code child} at {@code startMs}, and would have its result at {@code answerMs}. */
    private static Derivation wrapRun(Child child, Derivation run, long startMs, long answerMs, long timeoutMs) {
        Derivation.Step[] steps = {new Derivation.Step(child, null, startMs, run)};
        return answerMs > timeoutMs
                ? new Derivation(ResultTable.TIMEOUT, timeoutMs, steps, null, null)
                : new Derivation(run.result, answerMs, steps, null, null);
    }

    private static Derivation createUnknown(Derivation.Step[] steps, Derivation.@Nullable Hypothesis hypothesis) {
        return new Derivation(Derivation.UNKNOWN, Derivation.NEVER_MS, steps, hypothesis, null);
    }

    private Derivation.Step[] popSteps(int firstStep) {
        Derivation.Step[] steps = new Derivation.Step[stepStack.size() - firstStep];
        for (int index = steps.length - 1; index >= 0; index--) {
            steps[index] = stepStack.remove(stepStack.size() - 1);
        }
        return steps;
    }
}
