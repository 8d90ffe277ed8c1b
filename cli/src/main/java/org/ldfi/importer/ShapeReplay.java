package org.ldfi.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Action;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.Result;
import org.ldfi.mesh.Rule;
import org.ldfi.mesh.Step;

/** Replays one traced invocation on the steps of an endpoint: each call gets the results that the trace shows. It ignores times and counters. */
final class ShapeReplay {
    private final List<HandlerShape.Call> remainingCalls;
    private final IdentityHashMap<HandlerShape.Call, Step> stepsByCall = new IdentityHashMap<>();
    private final Map<@Nullable String, Result> resultsByStep = new HashMap<>();
    private final List<Step> absentSteps = new ArrayList<>();
    private final boolean isSuccess;

    ShapeReplay(Mesh.Endpoint endpoint, HandlerShape shape) {
        remainingCalls = new ArrayList<>(shape.calls());
        boolean hasFailedStep =
                endpoint.steps().stream().anyMatch(step -> !replayStep(step).isSuccess());
        isSuccess = applyRules(endpoint.rules(), hasFailedStep ? Result.ERROR : Result.OK)
                .isSuccess();
    }

    boolean isSuccess() {
        return isSuccess;
    }

    /** Returns the step that has made {@code call}, which is a call of the shape. */
    Optional<Step> findStep(HandlerShape.Call call) {
        return Optional.ofNullable(stepsByCall.get(call));
    }

    /** Returns the call steps that ran, and that the trace lacks. */
    List<Step> getAbsentSteps() {
        return absentSteps;
    }

    private Result replayStep(Step step) {
        if (step.when() != null && remainingCalls.stream().noneMatch(call -> callsEndpoint(step, call.callee()))) {
            return Result.OK;
        }
        Result result = Result.OK;
        if (step.action() instanceof Action.Call call) {
            result = replayCall(step, call);
        } else if (step.action() instanceof Action.Parallel parallel) {
            List<Result> successes = parallel.branches().stream()
                    .map(this::replayStep)
                    .filter(Result::isSuccess)
                    .toList();
            result = applyRules(
                    parallel.rules(),
                    successes.size() < parallel.minSuccess()
                            ? Result.ERROR
                            : successes.stream().reduce(Result.OK, Result::getWorse));
        }
        if (Integer.valueOf(0).equals(step.deadlineMs())) {
            result = Result.TIMEOUT;
        }
        if (step.fallback() != null && step.fallbackOn().contains(result)) {
            result = replayStep(step.fallback());
        }
        result = step.resultMap().getOrDefault(result, result);
        resultsByStep.put(step.name(), result);
        return result;
    }

    private Result replayCall(Step step, Action.Call call) {
        for (int index = 0; index < remainingCalls.size(); index++) {
            if (isCallOf(call, remainingCalls.get(index).callee())) {
                HandlerShape.Call traced = remainingCalls.remove(index);
                stepsByCall.put(traced, step);
                return traced.getResult();
            }
        }
        absentSteps.add(step);
        return Result.OK;
    }

    private Result applyRules(List<Rule> rules, Result result) {
        return rules.stream()
                .filter(rule -> rule.conditions().entrySet().stream()
                        .allMatch(condition -> resultsByStep.containsKey(condition.getKey())
                                && condition.getValue().contains(resultsByStep.get(condition.getKey()))))
                .map(Rule::result)
                .findFirst()
                .orElse(result);
    }

    /** Returns whether {@code step} calls {@code callee} when nothing fails. */
    private static boolean callsEndpoint(Step step, EndpointId callee) {
        return (step.action() instanceof Action.Call call && isCallOf(call, callee))
                || (step.action() instanceof Action.Parallel parallel
                        && parallel.branches().stream().anyMatch(branch -> callsEndpoint(branch, callee)));
    }

    private static boolean isCallOf(Action.Call call, EndpointId callee) {
        return MeshDrafter.parseCallee(call.getTarget()).equals(callee);
    }
}
