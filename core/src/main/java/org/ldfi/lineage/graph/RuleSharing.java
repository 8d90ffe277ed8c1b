package org.ldfi.lineage.graph;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.SpanKind;

/**
 * Connects one graph to the {@link SharedRules}. It records the graph's observed states there, and copies the others'
 * alternatives into the graph. A copy has the key and the action that a run would have given it, so the search needs no
 * notion of sharing, and every later trace checks the copies that it passes through.
 */
final class RuleSharing {
    /** Independent attempts unfold into the product of their histories. Past this many copies, a rule's states must be observed. */
    private static final int MAX_COPIES_PER_RULE = 2048;

    private static final Pattern ATTEMPT_NAME = Pattern.compile("(.*@)([0-9]{1,6})", Pattern.DOTALL);

    private final LineageGraph graph;
    private final long graphKey;
    private final long groupKey;
    private final SharedRules sharedRules;
    private final RouteTable routes;

    /** The states that can have successors, oldest first. */
    private final List<State> innerStates = new ArrayList<>();

    /** @param groupKey equal for the graphs that may share the rules of their endpoints */
    RuleSharing(LineageGraph graph, long graphKey, long groupKey, SharedRules sharedRules) {
        this.groupKey = groupKey;
        this.graph = graph;
        this.graphKey = graphKey;
        this.sharedRules = sharedRules;
        routes = new RouteTable(graphKey, sharedRules);
    }

    /** Returns the {@link Rule#endpointKey} of the root. */
    long getRootKey() {
        return sharedRules.promises.endpointBehavior() ? Keys.combine(groupKey, RuleScope.ROOT.key()) : 0;
    }

    /** Returns the {@link Rule#endpointKey} below {@code child}, given that of its parent. */
    long enterChild(long parentKey, ChildSpec child) {
        if (child.kind() instanceof SpanKind.Rpc rpc) {
            return sharedRules.promises.endpointBehavior() && rpc.payload() != null && rpc.input() != null
                    ? Keys.combine(groupKey, RouteTable.computeCalleeKey(child))
                    : 0;
        }
        String input = child.kind() instanceof SpanKind.Internal internal ? internal.input() : null;
        return parentKey == 0
                ? 0
                : Keys.combine(Keys.combine(parentKey, Keys.hashText(child.name())), Keys.hashText(input));
    }

    /**
     * Records a state that a run has shown, after it has been linked under {@code guard}.
     *
     * @return how it contradicts a promise, or null
     */
    @Nullable
    String addObservedState(State state, long guard) {
        Rule rule = state.rule;
        if (!isShared(rule)) {
            return null;
        }
        State source = state.getPredecessor();
        long sourceKey = source == null ? 0 : source.sharedKey;
        long sharedGuard = source == null ? getSharedKey(rule) : guard;
        registerState(state, Keys.getStateKey(sourceKey, sharedGuard));
        if (rule.endpointKey != 0 && !routes.addRoutes(state)) {
            return describeViolation(rule, "routed one attempt in two ways under the same input");
        }
        // Without separate routes, the action names the instances of its callees.
        Stream<String> callees = rule.endpointKey == 0 ? RouteTable.streamCallees(state.action) : Stream.empty();
        FactSource factSource = FactSource.ofState(
                state,
                Stream.concat(Stream.of(rule.getService()), callees).distinct().toList());
        return sharedRules.addAlternative(new SharedRules.Alternative(
                        sourceKey, sharedGuard, state.action, computeActionKey(rule, state.action), factSource))
                ? null
                : describeViolation(rule, "behaved in two ways after the same child results");
    }

    String describeViolation(Rule rule, String behavior) {
        return "a span of " + (rule.getDepth() == 0 ? "the client" : "service '" + rule.getService() + "'") + " "
                + behavior + "; " + sharedRules.describePromises();
    }

    /** Copies every shared alternative whose routes are known. Copies start further rules and have further successors. */
    void copyAlternatives() {
        if (!sharedRules.isActive()) {
            return;
        }
        List<Rule> rules = graph.getRules();
        int ruleIndex = 0;
        int stateIndex = 0;
        while (ruleIndex < rules.size() || stateIndex < innerStates.size()) {
            if (ruleIndex < rules.size()) {
                Rule rule = rules.get(ruleIndex++);
                if (rule.initialState == null && isShared(rule)) {
                    copyAlternative(rule, null, getSharedKey(rule));
                }
            } else {
                copySuccessors(innerStates.get(stateIndex++));
            }
        }
    }

    private void copySuccessors(State source) {
        LongList guards = sharedRules.getGuards(source.sharedKey);
        for (int index = 0; source.getSuccessors().size() < guards.size() && index < guards.size(); index++) {
            if (!source.getSuccessors().containsKey(guards.getLong(index))) {
                copyAlternative(source.rule, source, guards.getLong(index));
            }
        }
    }

    private void copyAlternative(Rule rule, @Nullable State source, long guard) {
        long sourceKey = source == null ? 0 : source.sharedKey;
        SharedRules.Alternative alternative = sharedRules.findAlternative(sourceKey, guard);
        if (alternative == null) {
            return;
        }
        Action action = alternative.action();
        long missingKey = rule.endpointKey == 0 ? 0 : routes.hashMissingRoutes(rule, action);
        if (missingKey == 0 && rule.copyCount < MAX_COPIES_PER_RULE) {
            rule.copyCount++;
            Action routed = rule.endpointKey == 0 ? action : routes.applyRoutes(rule, action);
            State copy = graph.addState(
                    rule, source, source == null ? rule.key : guard, routed, ActionKeys.computeKey(routed));
            copy.observedKey = alternative.source().stateKey();
            registerState(copy, Keys.getStateKey(sourceKey, guard));
        } else if (source != null) {
            long hypothesisKey = missingKey == 0 ? Keys.getStateKey(source.key, guard) : missingKey;
            if (source.getHypothesisKey(guard) != hypothesisKey) {
                source.setHypothesisKey(guard, hypothesisKey);
                // Cached derivations and bounds hold the former key.
                graph.markChanged(rule);
            }
        }
    }

    /** The guards of an opaque rule hold the keys of its callers' states. */
    private boolean isShared(Rule rule) {
        return sharedRules.isActive() && !rule.isOpaque();
    }

    private long getSharedKey(Rule rule) {
        return rule.endpointKey == 0 ? Keys.combine(graphKey, rule.key) : rule.endpointKey;
    }

    private static long computeActionKey(Rule rule, Action action) {
        return ActionKeys.computeKey(rule.endpointKey == 0 ? action : RouteTable.removeRoutes(action));
    }

    private void registerState(State state, long historyKey) {
        State previousAttempt = sharedRules.promises.independentAttempts() ? findPreviousAttempt(state) : null;
        if (previousAttempt == null) {
            state.sharedKey = historyKey;
        } else {
            // The earlier results may still decide when the retry starts.
            Action.Stage stage = (Action.Stage) state.action;
            ChildSpec retry = stage.children().get(0);
            ChildSpec untimed = new ChildSpec(retry.name(), 0, retry.group(), retry.kind(), retry.operands());
            state.sharedKey = Keys.combine(
                    ~previousAttempt.sharedKey,
                    computeActionKey(state.rule, new Action.Stage(stage.number(), List.of(untimed), null)));
        }
        if (!(state.action instanceof Action.End)) {
            innerStates.add(state);
        }
    }

    /** Returns the predecessor that awaits {@code NAME@N}, if {@code state} awaits {@code NAME@(N+1)}. */
    private static @Nullable State findPreviousAttempt(State state) {
        Matcher name = ATTEMPT_NAME.matcher(Objects.requireNonNullElse(findAwaitedName(state), ""));
        if (!name.matches()) {
            return null;
        }
        String previousName = name.group(1) + (Integer.parseInt(name.group(2)) - 1);
        State previous = state.getPredecessor();
        while (previous != null && !previousName.equals(findAwaitedName(previous))) {
            previous = previous.getPredecessor();
        }
        return previous;
    }

    private static @Nullable String findAwaitedName(State state) {
        return state.children.length == 1 ? state.children[0].spec.name() : null;
    }
}
