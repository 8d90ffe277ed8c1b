package org.ldfi.mesh;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;

/**
 * Finds the steps that no sampled request reaches under any faults, and that a campaign therefore leaves untested. A
 * misspelt attribute value is the usual cause. Only the outermost steps are named, and not the steps or endpoints below
 * them. A condition on a counter is assumed to hold in some run.
 */
public final class UnreachedSteps {
    private static final String CLIENT = "the client";

    private final List<Request> requests;
    private final Map<String, List<Step>> stepsByEndpoint = new LinkedHashMap<>();
    private final Map<String, BitSet> requestsByEndpoint = new HashMap<>();
    private final Map<Condition.AttributeIn, BitSet> requestsByCondition = new HashMap<>();
    private final List<String> descriptions = new ArrayList<>();

    private UnreachedSteps(List<Request> requests) {
        this.requests = requests;
    }

    /** Returns one description for each step that none of {@code requests} reaches, callers first. */
    public static List<String> describeSteps(Mesh mesh, List<Request> requests) {
        return new UnreachedSteps(requests).analyzeMesh(mesh);
    }

    private List<String> analyzeMesh(Mesh mesh) {
        List<Step> clientSteps = new ArrayList<>(List.of(mesh.entry()));
        clientSteps.addAll(mesh.telemetry().getSteps());
        stepsByEndpoint.put(CLIENT, clientSteps);
        for (Mesh.Service service : mesh.services()) {
            service.endpoints()
                    .forEach(endpoint -> stepsByEndpoint.put(service.name() + "." + endpoint.name(), endpoint.steps()));
        }
        List<String> postorder = new ArrayList<>();
        sortEndpoints(CLIENT, new HashSet<>(), postorder);
        getReachingRequests(CLIENT).set(0, requests.size());
        for (int index = postorder.size() - 1; index >= 0; index--) {
            String endpoint = postorder.get(index);
            BitSet reachingRequests = getReachingRequests(endpoint);
            if (!reachingRequests.isEmpty()) {
                getSteps(endpoint).forEach(step -> propagateRequests(endpoint, step, reachingRequests));
            }
        }
        describeUncalledEndpoints(mesh);
        return List.copyOf(descriptions);
    }

    private void sortEndpoints(String endpoint, Set<String> visited, List<String> postorder) {
        if (visited.add(endpoint)) {
            // Recursing inside the visitor would take a stack as deep as the product of both depths.
            List<String> callees = new ArrayList<>();
            for (Step step : getSteps(endpoint)) {
                step.visitSteps(nested -> {
                    if (nested.action() instanceof Action.Call call) {
                        callees.add(call.getTarget());
                    }
                });
            }
            callees.forEach(callee -> sortEndpoints(callee, visited, postorder));
            postorder.add(endpoint);
        }
    }

    private void propagateRequests(String endpoint, Step step, BitSet arrivingRequests) {
        BitSet reachingRequests = (BitSet) arrivingRequests.clone();
        if (step.when() instanceof Condition.AttributeIn condition) {
            BitSet matchingRequests = requestsByCondition.computeIfAbsent(condition, this::matchRequests);
            reachingRequests.and(matchingRequests);
            if (reachingRequests.isEmpty()) {
                descriptions.add(describeStep(step) + " of " + endpoint + " (no request "
                        + (matchingRequests.isEmpty() ? "" : "that gets there ") + "has " + condition.attribute()
                        + " in " + condition.values() + ")");
                return;
            }
        }
        if (step.action() instanceof Action.Call call) {
            getReachingRequests(call.getTarget()).or(reachingRequests);
        } else if (step.action() instanceof Action.Parallel parallel) {
            parallel.branches().forEach(branch -> propagateRequests(endpoint, branch, reachingRequests));
        }
        Step fallback = step.fallback();
        if (fallback != null) {
            propagateRequests(endpoint, fallback, reachingRequests);
        }
    }

    private static String describeStep(Step step) {
        String name = step.name();
        if (name != null) {
            return "step " + name;
        }
        return step.action() instanceof Action.Increment increment
                ? "step increment " + increment.counter()
                : "an unnamed parallel step";
    }

    private void describeUncalledEndpoints(Mesh mesh) {
        Set<String> calledEndpoints = new HashSet<>(Set.of(CLIENT));
        mesh.visitSteps(step -> {
            if (step.action() instanceof Action.Call call) {
                calledEndpoints.add(call.getTarget());
            }
        });
        stepsByEndpoint.forEach((endpoint, steps) -> {
            if (!steps.isEmpty() && !calledEndpoints.contains(endpoint)) {
                descriptions.add("the steps of " + endpoint + " (no step calls it)");
            }
        });
    }

    private BitSet matchRequests(Condition.AttributeIn condition) {
        SpanKind.AttributeTest test = new SpanKind.AttributeTest(condition.attribute(), condition.values());
        BitSet matches = new BitSet();
        for (int index = 0; index < requests.size(); index++) {
            matches.set(index, test.matches(requests.get(index)));
        }
        return matches;
    }

    private List<Step> getSteps(String endpoint) {
        return Objects.requireNonNull(stepsByEndpoint.get(endpoint));
    }

    private BitSet getReachingRequests(String endpoint) {
        return requestsByEndpoint.computeIfAbsent(endpoint, key -> new BitSet());
    }
}
