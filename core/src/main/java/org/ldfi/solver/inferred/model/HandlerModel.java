package org.ldfi.solver.inferred.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The behaviour of one handler under one input, or of the client under one class of requests. It is thread-safe. */
public final class HandlerModel {
    private final @Nullable Node body;
    private final Decision result;
    private final boolean hasRepeatedName;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<Access> accesses = new ArrayList<>();
    private final Map<Influence.Scope, Influence> influences = new ConcurrentHashMap<>();

    /** {@code body} is null for a handler that makes no call and no access. {@code result} is decided when the body has ended. */
    public HandlerModel(@Nullable Node body, Decision result) {
        this.body = body;
        this.result = result;
        if (body != null) {
            addNodes(body);
        }
        hasRepeatedName = steps.stream().map(Step::name).distinct().count() < steps.size();
    }

    private void addNodes(Node node) {
        if (node instanceof Node.Call call) {
            steps.addAll(call.steps());
            call.steps().forEach(step -> accesses.addAll(step.accesses()));
        } else if (node instanceof Node.Accesses group) {
            accesses.addAll(group.accesses());
        } else if (node instanceof Node.Pair pair) {
            addNodes(pair.first());
            addNodes(pair.second());
        } else {
            addNodes(((Node.Deadline) node).child());
        }
        nodes.add(node);
    }

    public @Nullable Node getBody() {
        return body;
    }

    public Decision getResult() {
        return result;
    }

    /** Returns the nodes in post-order. */
    public List<Node> getNodes() {
        return nodes;
    }

    /** Returns the steps in the order of their features. */
    public List<Step> getSteps() {
        return steps;
    }

    /** Returns the accesses in the order of their features. */
    public List<Access> getAccesses() {
        return accesses;
    }

    /** Returns whether an attempt has several positions in the order of the calls. */
    boolean hasRepeatedName() {
        return hasRepeatedName;
    }

    /** Returns the number of the body's features. */
    public int getFeatureCount() {
        return body == null ? 0 : body.to();
    }

    public @Nullable Step findStep(String name) {
        return steps.stream()
                .filter(step -> step.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether {@code other} has the same nodes and decisions. */
    public boolean hasEqualRules(HandlerModel other) {
        return Objects.equals(body, other.body) && result.equals(other.result);
    }

    /** Returns this model with the input that {@code inputsByCall} gives for the name of each call. */
    public HandlerModel replaceInputs(UnaryOperator<String> inputsByCall) {
        return new HandlerModel(
                body == null ? null : replaceSteps(body, step -> step.withInput(inputsByCall.apply(step.callName()))),
                result);
    }

    private static Node replaceSteps(Node node, UnaryOperator<Step> replacer) {
        if (node instanceof Node.Call call) {
            return new Node.Call(
                    call.name(), call.steps().stream().map(replacer).toList(), node.from(), node.to());
        }
        if (node instanceof Node.Pair pair) {
            return new Node.Pair(
                    replaceSteps(pair.first(), replacer),
                    replaceSteps(pair.second(), replacer),
                    pair.isParallel(),
                    node.from(),
                    node.to());
        }
        return node instanceof Node.Deadline deadline
                ? new Node.Deadline(
                        replaceSteps(deadline.child(), replacer), deadline.timeoutMs(), node.from(), node.to())
                : node;
    }

    Influence getInfluence(Influence.Scope scope) {
        return influences.computeIfAbsent(scope, key -> new Influence(this, key));
    }
}
