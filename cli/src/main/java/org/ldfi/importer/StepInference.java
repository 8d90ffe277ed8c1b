package org.ldfi.importer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.ldfi.importer.HandlerShape.Call;
import org.ldfi.mesh.Result;

/** Infers the steps of one endpoint from its shapes. Those without a failed call give the steps and their order, and the others the error handling. */
final class StepInference {
    private final EndpointProfile profile;
    private final Consumer<String> omissions;
    private final Map<EndpointId, List<StepProfile>> stepsByCallee = new TreeMap<>();
    private final Map<EndpointId, Integer> nameCountsByCallee = new HashMap<>();
    /** For two steps, how often the first preceded the second. */
    private final Map<List<StepProfile>, Long> precedenceCounts = new HashMap<>();

    private final Set<List<StepProfile>> overlappingPairs = new HashSet<>();
    /** The sets of steps whose failures a handler has survived together. */
    private final Set<Set<StepProfile>> toleratedSets = new HashSet<>();

    private final Set<Map<StepProfile, Result>> fatalFailures = new HashSet<>();
    /** The calls that ended with a failure, by their steps. */
    private final Map<StepProfile, List<Call>> failedCallsByStep = new LinkedHashMap<>();

    StepInference(EndpointProfile profile, Consumer<String> omissions) {
        this.profile = profile;
        this.omissions = omissions;
        // Of two fallbacks for one step, the more frequent one counts.
        List<HandlerShape> shapes = profile.occurrencesByShape.keySet().stream()
                .sorted(Comparator.comparingLong(shape -> -profile.getOccurrences(shape).count))
                .toList();
        List<HandlerShape> normalShapes =
                shapes.stream().filter(HandlerShape::isNormal).toList();
        normalShapes.forEach(this::addSteps);
        // Without a normal shape, a fallback cannot be told from the next step.
        shapes.stream()
                .filter(shape -> !shape.isNormal() && normalShapes.isEmpty())
                .forEach(this::addSteps);
        shapes.stream()
                .filter(shape -> shape.outcome() != SpanOutcome.UNKNOWN)
                .sorted(Comparator.comparing(shape -> shape.outcome() != SpanOutcome.OK))
                .forEach(this::addErrorHandling);
        failedCallsByStep.forEach(this::limitAttempts);
        if (shapes.stream().anyMatch(shape -> shape.outcome() == SpanOutcome.UNKNOWN)) {
            omissions.accept(
                    "some invocations with a failed attempt are left out, since their spans do not show how it failed, whether it was retried, or whether the handler survived");
        }
        if (!profile.hasSuccessStatus
                && shapes.stream().anyMatch(shape -> shape.outcome() == SpanOutcome.OK && !shape.isNormal())) {
            omissions.accept("its spans have no status, so one that has ended without an error counts as a success");
        }
        if (shapes.stream()
                .anyMatch(shape ->
                        shape.outcome().isFailure() && shape.calls().stream().allMatch(Call::hasSucceeded))) {
            omissions.accept(
                    "it has failed without a failed call, as after its own error or with an open circuit breaker");
        }
    }

    private void addSteps(HandlerShape shape) {
        long count = profile.getOccurrences(shape).count;
        Map<EndpointId, Integer> countsByCallee = new HashMap<>();
        Map<StepProfile, Integer> stagesByStep = new LinkedHashMap<>();
        for (Call call : shape.calls()) {
            int index = countsByCallee.merge(call.callee(), 1, Integer::sum) - 1;
            List<StepProfile> steps = stepsByCallee.computeIfAbsent(call.callee(), key -> new ArrayList<>());
            if (index == steps.size()) {
                steps.add(createStep(call.callee()));
            }
            StepProfile step = steps.get(index);
            step.normalShapes.add(shape);
            stagesByStep.forEach((earlier, stage) -> {
                if (stage == call.stage()) {
                    overlappingPairs.addAll(List.of(List.of(earlier, step), List.of(step, earlier)));
                } else {
                    precedenceCounts.merge(List.of(earlier, step), count, Long::sum);
                }
            });
            stagesByStep.put(step, call.stage());
        }
    }

    private StepProfile createStep(EndpointId callee) {
        int number = nameCountsByCallee.merge(callee, 1, Integer::sum);
        return new StepProfile(callee, callee + (number == 1 ? "" : "." + number));
    }

    private void addErrorHandling(HandlerShape shape) {
        Map<EndpointId, Integer> extraCounts = new HashMap<>();
        shape.calls().forEach(call -> extraCounts.merge(call.callee(), 1, Integer::sum));
        extraCounts.replaceAll((callee, count) ->
                count - stepsByCallee.getOrDefault(callee, List.of()).size());
        Map<EndpointId, Integer> indexesByCallee = new HashMap<>();
        // For each step without its fallbacks, the last step that ran in its place, and that step's call.
        Map<StepProfile, StepProfile> lastSteps = new LinkedHashMap<>();
        Map<StepProfile, Call> callsByStep = new HashMap<>();
        List<Call> calls = shape.calls().stream()
                .sorted(Comparator.comparingInt(Call::stage).thenComparing(call -> call.failedPredecessor() != null))
                .toList();
        boolean hasOmittedSuccess = false;
        for (Call call : calls) {
            List<StepProfile> steps = stepsByCallee.getOrDefault(call.callee(), List.of());
            StepProfile primary = extraCounts.getOrDefault(call.callee(), 0) <= 0
                    ? null
                    : lastSteps.entrySet().stream()
                            .filter(entry -> entry.getValue().callee.equals(call.failedPredecessor())
                                    && !callsByStep
                                            .getOrDefault(entry.getValue(), call)
                                            .hasSucceeded())
                            .map(Map.Entry::getKey)
                            .findFirst()
                            .orElse(null);
            StepProfile failedStep = lastSteps.get(primary);
            if (failedStep != null && failedStep.fallback == null && shape.outcome() == SpanOutcome.OK) {
                failedStep.fallback = createStep(call.callee());
            }
            StepProfile step;
            if (primary != null
                    && failedStep != null
                    && failedStep.fallback != null
                    && failedStep.fallback.callee.equals(call.callee())) {
                step = failedStep.fallback;
                failedStep.fallbackResults.add(
                        callsByStep.getOrDefault(failedStep, call).getResult());
                extraCounts.merge(call.callee(), -1, Integer::sum);
                lastSteps.put(primary, step);
            } else if (indexesByCallee.getOrDefault(call.callee(), 0) < steps.size()) {
                step = steps.get(indexesByCallee.merge(call.callee(), 1, Integer::sum) - 1);
                lastSteps.put(step, step);
            } else {
                omissions.accept("a call of " + call.callee()
                        + " is left out, since it came only with a failure, and is no fallback that was seen to work");
                hasOmittedSuccess |= call.hasSucceeded();
                continue;
            }
            callsByStep.put(step, call);
            addCall(step, call, shape);
        }
        Map<StepProfile, Result> failures = new HashMap<>();
        lastSteps.forEach((step, lastStep) -> {
            Call call = callsByStep.get(lastStep);
            if (call != null && !call.hasSucceeded() && (call.isAwaited() || shape.outcome() == SpanOutcome.OK)) {
                failures.put(step, call.getResult());
            }
        });
        // The omitted call, such as a hedged attempt, may have replaced a failed one.
        if (!hasOmittedSuccess || shape.outcome() != SpanOutcome.OK) {
            addOutcome(shape.outcome(), failures);
        }
    }

    private void addCall(StepProfile step, Call call, HandlerShape shape) {
        step.attemptCount = Math.max(step.attemptCount, call.countAttempts());
        step.retriedResults.addAll(call.failures().subList(0, call.countAttempts() - 1));
        if (shape.outcome() == SpanOutcome.OK) {
            step.awaitedExcess += (call.isAwaited() ? 1 : -1) * profile.getOccurrences(shape).count;
        }
        if (!call.hasSucceeded()) {
            step.finalResults.add(call.getResult());
            failedCallsByStep.computeIfAbsent(step, key -> new ArrayList<>()).add(call);
        }
    }

    /** A handler that declines the request has not survived a failure. */
    private void addOutcome(SpanOutcome outcome, Map<StepProfile, Result> failures) {
        if (outcome == SpanOutcome.OK) {
            failures.forEach((step, result) -> step.toleratedResults.add(result));
            toleratedSets.add(failures.keySet());
        } else if (failures.size() == 1) {
            failures.forEach((step, result) -> step.fatalResults.add(result));
        } else if (failures.size() > 1) {
            fatalFailures.add(failures);
        }
    }

    /** A call that gave up early, as under a retry budget, shows how many attempts can be relied on. */
    private void limitAttempts(StepProfile step, List<Call> failedCalls) {
        step.hasExhaustedAttempts = step.attemptCount == 1
                || failedCalls.stream().anyMatch(call -> step.retriedResults.contains(call.getResult()));
        int attemptCount = failedCalls.stream()
                .filter(call -> step.retriedResults.contains(call.getResult()))
                .mapToInt(Call::countAttempts)
                .min()
                .orElse(step.attemptCount);
        if (attemptCount < step.attemptCount) {
            omissions.accept(step.name + " made up to " + step.attemptCount + " attempts, but also gave up after "
                    + attemptCount + ", which counts");
            step.attemptCount = attemptCount;
        }
    }

    /** Returns the steps in their order. Those of one list ran in parallel. */
    List<List<StepProfile>> listStages() {
        List<StepProfile> remaining = new ArrayList<>(
                stepsByCallee.values().stream().flatMap(List::stream).toList());
        Map<StepProfile, Long> predecessorCounts = new HashMap<>();
        precedenceCounts.forEach((pair, count) ->
                predecessorCounts.merge(pair.get(1), overlappingPairs.contains(pair) ? 0 : count, Long::sum));
        List<List<StepProfile>> stages = new ArrayList<>();
        List<StepProfile> stage = List.of();
        while (!remaining.isEmpty()) {
            List<StepProfile> currentStage = stage;
            StepProfile next = remaining.stream()
                    .min(Comparator.<StepProfile>comparingLong(step -> predecessorCounts.getOrDefault(step, 0L))
                            .thenComparing(step -> !overlapsStage(step, currentStage)))
                    .orElseThrow();
            remaining.remove(next);
            remaining.stream()
                    .filter(step -> !overlappingPairs.contains(List.of(next, step)))
                    .forEach(step -> predecessorCounts.merge(
                            step, -precedenceCounts.getOrDefault(List.of(next, step), 0L), Long::sum));
            if (!overlapsStage(next, stage)) {
                stage = new ArrayList<>();
                stages.add(stage);
            }
            stage.add(next);
        }
        return stages;
    }

    private boolean overlapsStage(StepProfile step, List<StepProfile> stage) {
        return stage.stream().anyMatch(other -> overlappingPairs.contains(List.of(step, other)));
    }

    /** Returns the most of {@code steps} whose failures one handler has survived. */
    int countToleratedFailures(Collection<StepProfile> steps) {
        return (int) toleratedSets.stream()
                .mapToLong(set -> steps.stream().filter(set::contains).count())
                .max()
                .orElse(0);
    }

    /** Returns the minimal sets of several steps that failed in a failed handler, and that no required step explains. */
    List<Set<StepProfile>> listFatalSets() {
        List<Set<StepProfile>> fatalSets = fatalFailures.stream()
                .filter(failures -> failures.entrySet().stream()
                        .allMatch(failure -> !failure.getKey().isAwaited()
                                || failure.getKey().listToleratedResults().contains(failure.getValue())))
                .map(Map::keySet)
                .distinct()
                .toList();
        return fatalSets.stream()
                .filter(set ->
                        fatalSets.stream().noneMatch(other -> other.size() < set.size() && set.containsAll(other)))
                .toList();
    }
}
