package org.ldfi.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Condition;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Step;

/**
 * Replays the traced invocations of one endpoint on its steps in a mesh, and on those of a new import. Spans get lost and handlers fail for their
 * own reasons, so the mesh differs where the new import agrees with a trace and the mesh does not.
 */
final class EndpointReplay {
    private static final int MIN_ABSENCE_COUNT = 5;

    private final Mesh.Endpoint endpoint;

    private final Set<Step> tracedSteps = new HashSet<>();
    private final Map<Step, Long> absenceCounts = new HashMap<>();
    /** The invocations that have a conditional step without the attribute of its condition. */
    private final Map<Step, Long> unconditionalCounts = new HashMap<>();

    private final Set<String> differences = new TreeSet<>();

    EndpointReplay(Mesh.Endpoint endpoint, Mesh.Endpoint newEndpoint, EndpointProfile profile) {
        this.endpoint = endpoint;

        profile.occurrencesByShape.forEach((shape, occurrences) -> {
            if (shape.outcome() != SpanOutcome.UNKNOWN) {
                compareShape(shape, occurrences, new ShapeReplay(endpoint, shape), new ShapeReplay(newEndpoint, shape));
            } else if (shape.hasFailedAfterRetry()) {
                compareUselessRetries(shape, new ShapeReplay(endpoint, shape), new ShapeReplay(newEndpoint, shape));
            }
        });
        Set<String> newStepNames = new HashSet<>();
        newEndpoint.steps().forEach(root -> root.visitSteps(step -> newStepNames.add(String.valueOf(step.name()))));
        absenceCounts.forEach((step, count) -> {
            if (count >= MIN_ABSENCE_COUNT && !tracedSteps.contains(step) && !newStepNames.contains(step.name())) {
                differences.add("the mesh has the step " + step.name() + ", and none of " + count
                        + " traced invocations has it");
            }
        });
    }

    private void compareShape(
            HandlerShape shape, EndpointProfile.Occurrences occurrences, ShapeReplay replay, ShapeReplay newReplay) {
        boolean hasSucceeded = shape.outcome() == SpanOutcome.OK;
        if (hasSucceeded) {
            replay.getAbsentSteps().forEach(step -> absenceCounts.merge(step, occurrences.count, Long::sum));
        }
        String failures = shape.calls().stream()
                .filter(call -> !call.hasSucceeded() && call.isAwaited())
                .map(call -> call.callee() + " " + call.getResult().getLabel())
                .sorted()
                .collect(Collectors.joining(" and "));
        boolean hasOtherOutcome =
                !failures.isEmpty() && replay.isSuccess() != hasSucceeded && newReplay.isSuccess() == hasSucceeded;
        if (hasOtherOutcome) {
            differences.add("after " + failures + ", it "
                    + (hasSucceeded ? "succeeds in the traces, and fails" : "fails in the traces, and succeeds")
                    + " in the mesh");
        }
        for (HandlerShape.Call call : shape.calls()) {
            Optional<Step> step = replay.findStep(call);
            step.ifPresent(tracedSteps::add);
            Step newStep = newReplay.findStep(call).orElse(null);
            if (newStep != null && step.isPresent()) {
                compareRetries(call, step.get(), newStep);
                if (shape.isNormal()) {
                    compareCondition(step.get(), occurrences);
                }
            } else if (newStep != null && (replay.isSuccess() || !listCallees().contains(call.callee()))) {
                differences.add("the traces call " + call.callee()
                        + (failures.isEmpty() ? " without any failure" : " after " + failures)
                        + ", and the mesh does not");
            }
        }
    }

    /** Reports a retry of the mesh after which each traced handler has failed, so that a new import lacks it. */
    private void compareUselessRetries(HandlerShape shape, ShapeReplay replay, ShapeReplay newReplay) {
        for (HandlerShape.Call call : shape.calls()) {
            Predicate<Step> hasRetry = step -> !call.failures().isEmpty()
                    && isRetried((Action.Call) step.action(), 0, call.failures().get(0));
            if (newReplay.findStep(call).filter(hasRetry.negate()).isPresent()) {
                replay.findStep(call)
                        .filter(hasRetry)
                        .ifPresent(step -> differences.add("after a retry of " + step.name()
                                + ", it fails in the traces, and succeeds in the mesh"));
            }
        }
    }

    private Set<EndpointId> listCallees() {
        Set<EndpointId> callees = new HashSet<>();
        endpoint.steps()
                .forEach(root -> root.visitSteps(step -> {
                    if (step.action() instanceof Action.Call call) {
                        callees.add(MeshDrafter.parseCallee(call.getTarget()));
                    }
                }));
        return callees;
    }

    private void compareRetries(HandlerShape.Call traced, Step step, Step newStep) {
        Action.Call call = (Action.Call) step.action();
        Action.Call newCall = (Action.Call) newStep.action();
        for (int index = 0; index < traced.failures().size(); index++) {
            Result result = traced.failures().get(index);
            boolean isRetried = index + 1 < traced.countAttempts();
            String point = step.name() + " after " + result.getLabel() + " in attempt " + (index + 1);
            if (isRetried(call, index, result) == isRetried || isRetried(newCall, index, result) != isRetried) {
                continue;
            }
            if (isRetried) {
                differences.add("the traces retry " + point + ", and the mesh does not");
            } else if (!hasCounter(call) || hasCounter(newCall)) {
                differences.add("the mesh retries " + point + ", and the traces do not");
            }
        }
    }

    /** A budget or breaker that only the mesh has may be why a trace gives up. */
    private static boolean hasCounter(Action.Call call) {
        return call.retryBudget() != null || call.circuitBreaker() != null;
    }

    private static boolean isRetried(Action.Call call, int attemptIndex, Result result) {
        return attemptIndex + 1 < call.attempts() && call.retryOn().contains(result);
    }

    private void compareCondition(Step step, EndpointProfile.Occurrences occurrences) {
        if (step.when() instanceof Condition.AttributeIn condition) {
            Map<String, Long> counts = occurrences.valueCountsByAttribute.getOrDefault(condition.attribute(), Map.of());
            // The profile omits a value that few traces have.
            if (unconditionalCounts.merge(
                            step,
                            occurrences.count
                                    - counts.values().stream()
                                            .mapToLong(Long::longValue)
                                            .sum(),
                            Long::sum)
                    >= RequestAttributes.MIN_TRACE_COUNT) {
                differences.add("the traces have the step " + step.name() + " without the attribute "
                        + condition.attribute() + ", and the mesh does not");
            }
            counts.keySet().stream()
                    .filter(value -> !condition.values().contains(value))
                    .forEach(value -> differences.add("the traces have the step " + step.name() + " if "
                            + condition.attribute() + " is " + value + ", and the mesh does not"));
        }
    }

    Set<String> getDifferences() {
        return differences;
    }

    /** Returns the names of the fallback calls that no trace has. */
    List<String> listUnexercisedFallbacks() {
        List<String> names = new ArrayList<>();
        endpoint.steps()
                .forEach(root -> root.visitSteps(step -> {
                    Step fallback = step.fallback();
                    if (fallback != null
                            && fallback.action() instanceof Action.Call
                            && !tracedSteps.contains(fallback)) {
                        names.add(String.valueOf(fallback.name()));
                    }
                }));
        return names;
    }
}
