package org.ldfi.solver.inferred.coverage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;
import org.ldfi.model.Stub;
import org.ldfi.solver.inferred.model.Access;
import org.ldfi.solver.inferred.model.Decision;
import org.ldfi.solver.inferred.model.Digests;
import org.ldfi.solver.inferred.model.HandlerModel;
import org.ldfi.solver.inferred.model.Node;
import org.ldfi.solver.inferred.model.Site;
import org.ldfi.solver.inferred.model.Step;
import org.ldfi.solver.inferred.model.Values;

/**
 * Walks every path through one site's model whose cost is at most k. It errs on the side of more combinations: a counter test may
 * have either result at no cost, because faults in other handlers change its counter.
 */
final class Enumeration {
    private final CoveragePlan plan;
    private final Site site;

    private final HandlerModel model;
    private final List<Node> nodes;
    private final Consumer<Combination> sink;
    private final SiteSummary summary;
    private final List<Map<String, List<Choice>>> choicesByFeature = new ArrayList<>();
    /** For each step and access on the current path, its delay. For each step, how it ends. */
    private final long[] delaysMs;

    private final @Nullable Choice[] chosen;
    private int combinationCount;

    Enumeration(CoveragePlan plan, Site site, Consumer<Combination> sink) {

        this.plan = plan;
        this.site = site;
        this.sink = sink;
        model = site.getModel();
        nodes = model.getNodes().stream()
                .filter(node -> !(node instanceof Node.Pair))
                .toList();
        summary = new SiteSummary(plan.getMaxFaults());
        delaysMs = new long[model.getFeatureCount()];
        chosen = new Choice[model.getFeatureCount()];
        for (int feature = 0; feature < chosen.length; feature++) {
            choicesByFeature.add(new HashMap<>());
        }
    }

    SiteSummary enumerateCombinations() {
        visitNode(0, new String[model.getFeatureCount()], Cost.FREE, Combination.NORMAL);
        if (isTruncated()) {
            model.getResult().streamActions().forEach(action -> summary.costsByValue.put(action.subject(), Cost.FREE));
            Arrays.fill(summary.maxDurationsMs, Integer.MAX_VALUE);
        }
        summary.costsByValue.replaceAll((value, cost) -> cost.relaxCost());
        return summary;
    }

    boolean isTruncated() {
        return combinationCount > plan.getMaxCombinationCount();
    }

    private void visitNode(int index, String[] features, Cost cost, Combination combination) {
        if (isTruncated()) {
            return;
        }
        if (index == nodes.size()) {
            acceptCombination(features, cost, combination);
        } else if (nodes.get(index) instanceof Node.Call call) {
            visitStep(index, call, 0, Values.ABSENT, features, cost, combination);
        } else if (nodes.get(index) instanceof Node.Accesses group) {
            visitAccess(group.accesses(), 0, features, combination, next -> visitNode(index + 1, features, cost, next));
        } else {
            visitDeadline(index, (Node.Deadline) nodes.get(index), features, cost, combination);
        }
    }

    private void visitAccess(
            List<Access> accesses, int index, String[] features, Combination combination, Consumer<Combination> onEnd) {
        if (index == accesses.size()) {
            onEnd.accept(combination);
            return;
        }
        Access access = accesses.get(index);
        Decision.Action action = access.decision().chooseAction(features);
        delaysMs[access.feature()] = action.delayMs();
        features[access.feature()] = action.isSkip() ? Values.ABSENT : Results.FALSE;
        visitAccess(accesses, index + 1, features, combination, onEnd);
        if (access.isTest() && !action.isSkip() && !isTruncated()) {
            features[access.feature()] = Results.TRUE;
            visitAccess(
                    accesses, index + 1, features, extendCombination(combination, access.feature(), null, 0), onEnd);
        }
    }

    private void visitDeadline(
            int index, Node.Deadline deadline, String[] features, Cost cost, Combination combination) {
        features[deadline.getFeature()] = Values.IN_TIME;
        visitNode(index + 1, features, cost, combination);
        // The faults that the calls inside have already paid for may also be what makes them slow.
        boolean mayBeSlow = combination.feature() >= deadline.from()
                || boundDuration(deadline.child(), plan.getMaxFaults()) > deadline.timeoutMs();
        Cost expiredCost = mayBeSlow ? cost : cost.combineCost(Cost.ONE_DROP, plan.getMaxFaults());
        if (expiredCost != null) {
            String[] masked = features.clone();
            Arrays.fill(masked, deadline.from(), deadline.to(), Values.EXPIRED);
            visitNode(index + 1, masked, expiredCost, extendCombination(combination, deadline.getFeature(), null, 0));
        }
    }

    private void visitStep(
            int index,
            Node.Call call,
            int stepIndex,
            String lastValue,
            String[] features,
            Cost cost,
            Combination combination) {
        Step step = stepIndex < call.steps().size() ? call.steps().get(stepIndex) : null;
        Decision.Action action =
                step == null ? Decision.Action.SKIP : step.decision().chooseAction(features);
        if (step == null || action.isSkip()) {
            endCall(call, step == null ? call.getFeature() : step.feature(), lastValue, features);
            visitNode(index + 1, features, cost, combination);
            return;
        }
        int feature = step.feature();
        for (Choice choice : getChoices(step, action.subject())) {
            Cost combined = cost.combineCost(choice.cost(), plan.getMaxFaults());
            if (combined != null) {
                features[feature] = choice.value();
                delaysMs[feature] = action.delayMs();
                chosen[feature] = choice;
                Combination next = choice.isNormal()
                        ? combination
                        : extendCombination(combination, feature, choice.stub(), choice.digest());
                visitAccess(
                        step.accesses(),
                        0,
                        features,
                        next,
                        last -> visitStep(index, call, stepIndex + 1, choice.value(), features, combined, last));
            }
        }
    }

    private void endCall(Node.Call call, int firstAbsentFeature, String lastValue, String[] features) {
        for (int feature = firstAbsentFeature; feature < call.getFeature(); feature++) {
            features[feature] = Values.ABSENT;
            delaysMs[feature] = 0;
            chosen[feature] = null;
        }
        features[call.getFeature()] = lastValue;
    }

    private List<Choice> getChoices(Step step, String input) {
        return choicesByFeature
                .get(step.feature())
                .computeIfAbsent(input, key -> Choice.listChoices(plan, site, step, input, summary.sharedFaults));
    }

    private static Combination extendCombination(
            Combination combination, int feature, @Nullable Stub stub, long digest) {
        return new Combination(
                combination, feature, stub, Digests.mixLong(Digests.mixLong(combination.digest(), feature), digest), 0);
    }

    private void acceptCombination(String[] features, Cost cost, Combination combination) {
        combinationCount++;
        int spanCount = 0;
        for (Choice choice : chosen) {
            spanCount += choice == null ? 0 : 1;
        }
        for (Access access : model.getAccesses()) {
            spanCount += features[access.feature()].equals(Values.ABSENT) ? 0 : 1;
        }
        sink.accept(combination.withSpanCount(spanCount));
        Decision.Action action = model.getResult().chooseAction(features);
        summary.costsByValue.merge(action.subject(), cost, Cost::unionCost);
        Node body = model.getBody();
        for (int count = cost.countSharedOnly(); count <= plan.getMaxFaults(); count++) {
            long durationMs = (body == null ? 0 : boundDuration(body, count)) + action.delayMs();
            summary.maxDurationsMs[count] = Math.max(summary.maxDurationsMs[count], durationMs);
        }
    }

    /** Returns the longest that {@code node} takes on the current path, with {@code count} shared faults and no drop. */
    private long boundDuration(Node node, int count) {
        if (node instanceof Node.Pair pair) {
            long firstMs = boundDuration(pair.first(), count);
            long secondMs = boundDuration(pair.second(), count);
            return pair.isParallel() ? Math.max(firstMs, secondMs) : firstMs + secondMs;
        }
        if (node instanceof Node.Deadline deadline) {
            return Math.min(deadline.timeoutMs(), boundDuration(deadline.child(), count));
        }
        long durationMs = 0;
        for (int feature = node.from(); feature < node.getFeature(); feature++) {
            Choice choice = chosen[feature];
            durationMs += delaysMs[feature]
                    + (choice == null ? 0 : choice.maxDurationMs().applyAsLong(count));
        }
        return durationMs;
    }
}
