package org.ldfi.solver.guarded.bounds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.RuleCache;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.SharedRuleCache;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Request;

/**
 * Computes, bottom-up, bounds that cover every run of a rule under the scenario's injected faults plus at most
 * {@code budget} undecided ones. One thread uses it.
 *
 * <p>This is abstract interpretation of the rules over intervals. The bounds depend only on the graph, the scenario and
 * the goal, so they are cached by a hash of the decisions that matter to each rule.
 */
public final class BoundEvaluator {
    private static final Bound[] NONE = {};
    private static final int BYTES_PER_RULE = 1000;
    /** With its witness and its counter values, from a heap histogram; journal/worker-memory.md. */
    private static final int BYTES_PER_BOUND = 250;

    /** Receives what one rule's own states can reach. */
    public interface Listener {
        /** {@code prefix} bounds the rule's run up to the state that starts {@code child}. */
        default void onChild(Child child, long context, Bound[] prefix) {}

        /** Some stage has too many guards to follow. */
        default void onWidenedGuards() {}

        /** {@code bounds} lead to the hypothesis {@code key}. */
        void onHypothesis(long key, Bound[] bounds);
    }

    final Scenario scenario;
    private final ActiveConditions conditions;
    private final NetworkBounds network;
    private final MidRunCrashBounds midRunCrashes;
    private final IntFunction<SharedRuleCache<Bound[]>> baseBounds;
    private final Site baseSite;
    private final Site faultlessSite;
    private final RuleCache<Bound[]> cache;
    private final boolean[] containsGoal;
    private final List<Rule> goalAncestors = new ArrayList<>();
    private @Nullable Rule goalRule;
    private LongPredicate isGoalHypothesis = key -> false;
    private long goalVersion;
    private long maxBaseWork = Long.MAX_VALUE;

    /**
     * @param requests those of the campaign
     * @param baseBounds gives, for each budget, the bounds of the rules to which no decision matters
     */
    public BoundEvaluator(Scenario scenario, List<Request> requests, IntFunction<SharedRuleCache<Bound[]>> baseBounds) {
        this.baseBounds = baseBounds;
        baseSite = scenario.getSites().createSecondRoot();
        faultlessSite = scenario.getSites().createFaultlessSite();
        this.scenario = scenario;
        int ruleCount = scenario.getGraph().getRules().size();
        conditions = new ActiveConditions(scenario);
        network = new NetworkBounds(scenario, conditions, requests);
        midRunCrashes = new MidRunCrashBounds(scenario, network);
        cache = new RuleCache<>(BYTES_PER_RULE, bounds -> BYTES_PER_BOUND * bounds.length);
        containsGoal = new boolean[ruleCount];
    }

    /** Makes some hypotheses of {@code rule} the goal. Call it again when the predicate changes. */
    public void setGoal(Rule rule, LongPredicate isGoal) {
        clearGoal();
        markAncestors(rule);
        goalRule = rule;
        isGoalHypothesis = isGoal;
        goalVersion++;
    }

    /** Makes the bounds use {@code newConditions}, or none. Call it again after each decision. */
    public void setConditions(@Nullable TestConditions newConditions) {
        conditions.setConditions(newConditions);
    }

    public void clearGoal() {
        goalAncestors.forEach(ancestor -> containsGoal[ancestor.index] = false);
        goalAncestors.clear();
        goalRule = null;
    }

    public Bound[] boundRule(Rule rule, Site site, long context, int budget) {
        return boundRule(rule, site, context, budget, null);
    }

    /** @param crashing the crash counter of the rule's own instance, to bound runs that its mid-run crash truncates */
    private Bound[] boundRule(Rule rule, Site site, long context, int budget, @Nullable Counter crashing) {
        long decisionHash = scenario.hashDecisions(rule, site, context) + conditions.hashDecisions(rule);
        TestConditions ruleConditions = conditions.getConditions(rule);
        boolean hasGoal = isWatching() ? scenario.getForcedTests().hasWatchedCounter(rule) : containsGoal[rule.index];
        if (decisionHash == 0 && crashing == null && !hasGoal) {
            return getBaseBounds(
                    rule,
                    budget,
                    ruleConditions == null ? baseBounds.apply(budget) : ruleConditions.getBaseBounds(budget));
        }
        long goalState = hasGoal ? (isWatching() ? -2 : 2 * goalVersion) + Math.min(1, scenario.getTrackedCount()) : 0;
        long crashingState = crashing == null ? -2 : scenario.isOn(crashing.variable) ? crashing.variable : -1;
        long inputHash = Keys.combine(
                Keys.combine(decisionHash, (ruleConditions == null ? 0 : ruleConditions.id << Integer.SIZE) + budget),
                Keys.combine(goalState, crashingState));
        Bound[] bounds = cache.get(rule, inputHash);
        if (bounds == null) {
            bounds = new RuleEvaluation(this, rule, site, context, budget, crashing, null).evaluate();
            cache.put(rule, inputHash, bounds);
        }
        return bounds;
    }

    public void inspectRule(Rule rule, Site site, long context, int budget, Listener listener) {
        new RuleEvaluation(this, rule, site, context, budget, null, listener).evaluate();
    }

    boolean isGoal(Rule rule, long hypothesisKey) {
        return isGoalRule(rule) && isGoalHypothesis.test(hypothesisKey);
    }

    boolean isGoalRule(Rule rule) {
        return rule == goalRule && !isWatching();
    }

    /** Within an obligation the goal is a violation, and no hypothesis. */
    boolean isWatching() {
        return scenario.getForcedTests().getWatchedCounter() != null;
    }

    /** Runs {@code work}, and returns false if it, or the uncounted base bounds of one rule, exceeded {@code maxWork}. */
    public boolean runWithinLimit(long maxWork, Runnable work) {
        maxBaseWork = maxWork;
        try {
            return scenario.getMeter().runWithinLimit(maxWork, work);
        } finally {
            maxBaseWork = Long.MAX_VALUE;
        }
    }

    private Bound[] getBaseBounds(Rule rule, int budget, SharedRuleCache<Bound[]> shared) {
        Bound[] bounds = shared.get(rule);
        if (bounds == null) {
            WorkMeter meter = scenario.getMeter();
            bounds = meter.runUncounted(() -> {
                meter.setLimit(meter.getCount() + Math.min(maxBaseWork, Long.MAX_VALUE - meter.getCount()));
                return new RuleEvaluation(this, rule, baseSite, 0, budget, null, null).evaluate();
            });
            shared.put(rule, bounds);
        }
        return bounds;
    }

    private void markAncestors(Rule rule) {
        if (!containsGoal[rule.index]) {
            containsGoal[rule.index] = true;
            goalAncestors.add(rule);
            rule.parents.forEach(this::markAncestors);
        }
    }

    Bound[] boundChild(Child child, Site site, long context, int budget, @Nullable Counter crashing) {
        if (child instanceof Child.Internal internal) {
            Bound[] bounds = boundRule(internal.rule, site, context, budget, crashing);
            return internal.stepNameId < 0
                    ? bounds
                    : midRunCrashes.boundStep(crashing, getChildSite(site, internal.stepNameId), bounds);
        } else if (child instanceof Child.Deadline deadline) {
            return network.boundDeadline(
                    deadline, boundChild(deadline.operand, site, context, budget, crashing), budget);
        }
        Bound[] bounds;
        if (child instanceof Child.Rpc rpc) {
            Site attempt = getChildSite(site, rpc.nameId);
            Bound[] answers = network.mayRunHandler(rpc, attempt)
                    ? boundHandler(rpc, attempt, rpc.getHandlerContext(context), budget)
                    : NONE;
            scenario.getMeter().addWork(answers.length);
            bounds = network.boundRpc(rpc, attempt, answers, budget);
        } else {
            bounds = network.boundLeaf(child);
        }
        return crashing == null
                ? bounds
                : Arrays.stream(bounds).map(Bound::makeUncertain).toArray(Bound[]::new);
    }

    private Site getChildSite(Site parent, int nameId) {
        Site child = parent == faultlessSite ? parent : scenario.getSites().getChild(parent, nameId);
        return child.isExcluded(Site.SUBTREE) ? faultlessSite : child;
    }

    private Bound[] boundHandler(Child.Rpc rpc, Site site, long context, int budget) {
        Rule handler = rpc.handler.rule;
        Bound[] whole = boundRule(handler, site, context, budget);
        if (rpc.midRunCrashes == null || scenario.isOff(rpc.midRunCrashes.variable) || conditions.ignoresFaults()) {
            return whole;
        }
        Bound[] truncated = scenario.isOn(rpc.midRunCrashes.variable) || scenario.hasTrackedCounter(handler)
                ? boundRule(handler, site, context, budget, rpc.midRunCrashes)
                : whole;
        // Lineage holds no truncated span of an opaque span, so its truncation is a hypothesis.
        boolean truncatesGoal = goalRule != null
                && goalRule.isOpaque()
                && goalRule.getHandler() == handler
                && isGoal(goalRule, ~goalRule.key);
        if (truncatesGoal) {
            truncated = Arrays.stream(truncated).map(Bound::markGoal).toArray(Bound[]::new);
        }
        return midRunCrashes.boundAnswers(rpc, rpc.midRunCrashes, site, whole, truncated, budget);
    }
}
