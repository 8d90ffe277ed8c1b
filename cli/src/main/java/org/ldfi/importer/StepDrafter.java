package org.ldfi.importer;

import static org.ldfi.importer.SourcedValue.ofAssumed;
import static org.ldfi.importer.SourcedValue.ofObserved;
import static org.ldfi.importer.SourcedValue.ofObservedFor;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.ldfi.importer.EndpointProfile.CallProfile;
import org.ldfi.mesh.MeshLimits;
import org.ldfi.mesh.Result;

/** Writes the steps of one endpoint as maps in the format of a mesh file. What no trace shows gets the value under which most fault sets fail. */
final class StepDrafter {
    /** Stands for no timeout. */
    static final long UNKNOWN_TIMEOUT_MS = 600_000;

    private static final int MIN_SKIP_COUNT = 5;
    /** Below 1, since spans get lost. */
    private static final double MIN_SELECTED_SHARE = 0.8;

    private static final double MIN_TIMEOUT_RATIO = 0.9;

    private final EndpointProfile profile;
    private final StepInference inference;
    private final List<Set<StepProfile>> fatalSets;
    private final UnaryOperator<EndpointId> calleeMapper;
    private final Consumer<String> omissions;
    private final Set<String> testedAttributes = new TreeSet<>();

    /** {@code calleeMapper} gives the endpoint of the mesh for each callee. */
    StepDrafter(EndpointProfile profile, UnaryOperator<EndpointId> calleeMapper, Consumer<String> omissions) {
        this.profile = profile;
        this.inference = new StepInference(profile, omissions);
        this.fatalSets = inference.listFatalSets();
        this.calleeMapper = calleeMapper;
        this.omissions = omissions;
    }

    Set<String> getTestedAttributes() {
        return testedAttributes;
    }

    List<Object> buildSteps() {
        List<List<StepProfile>> stages = inference.listStages();
        for (Set<StepProfile> set : fatalSets) {
            if (stages.stream().noneMatch(stage -> stage.containsAll(set))) {
                omissions.accept("it failed when the optional calls "
                        + set.stream().map(step -> step.name).sorted().toList()
                        + " failed together, which needs a rule");
            }
        }
        return new ArrayList<>(stages.stream().map(this::buildStage).toList());
    }

    private Object buildStage(List<StepProfile> stage) {
        List<Set<StepProfile>> quorums = findQuorums(stage);
        List<Object> branches = new ArrayList<>();
        stage.stream()
                .filter(step -> quorums.stream().noneMatch(quorum -> quorum.contains(step)))
                .forEach(step -> branches.add(buildStep(step, false)));
        quorums.forEach(quorum ->
                branches.add(buildQuorum(stage.stream().filter(quorum::contains).toList())));
        return branches.size() == 1 ? branches.get(0) : createParallel(branches);
    }

    /**
     * Calls that were fatal together are a quorum, even if the slowest outlasts its handler. Another optional call joins it unless a handler
     * has survived more failures than that allows. Without a fatal set, a stage with only optional calls is assumed to be one.
     */
    private List<Set<StepProfile>> findQuorums(List<StepProfile> stage) {
        List<Set<StepProfile>> quorums = new ArrayList<>();
        for (StepProfile step : stage) {
            Set<StepProfile> members = new HashSet<>();
            fatalSets.stream()
                    .filter(set -> set.contains(step) && stage.containsAll(set))
                    .forEach(members::addAll);
            quorums.stream()
                    .filter(quorum -> !Collections.disjoint(quorum, members))
                    .toList()
                    .forEach(quorum -> {
                        members.addAll(quorum);
                        quorums.remove(quorum);
                    });
            if (!members.isEmpty()) {
                quorums.add(members);
            }
        }
        if (quorums.isEmpty()) {
            return stage.stream().allMatch(StepDrafter::isOptional)
                            && inference.countToleratedFailures(stage) < stage.size()
                    ? List.of(Set.copyOf(stage))
                    : List.of();
        }
        for (StepProfile step : stage) {
            if (isOptional(step) && quorums.stream().noneMatch(quorum -> quorum.contains(step))) {
                for (Set<StepProfile> quorum : quorums) {
                    int maxFailureCount = findMaxFailureCount(quorum).orElseThrow();
                    quorum.add(step);
                    if (inference.countToleratedFailures(quorum) <= maxFailureCount) {
                        break;
                    }
                    quorum.remove(step);
                }
            }
        }
        return quorums;
    }

    /** Returns the size of the smallest fatal set among {@code steps}, minus 1. */
    private Optional<Integer> findMaxFailureCount(Collection<StepProfile> steps) {
        return fatalSets.stream()
                .filter(steps::containsAll)
                .map(set -> set.size() - 1)
                .min(Integer::compare);
    }

    private Map<String, Object> buildQuorum(List<StepProfile> members) {
        Optional<Integer> maxFailureCount = findMaxFailureCount(members);
        int minSuccessCount = members.size()
                - Math.min(inference.countToleratedFailures(members), maxFailureCount.orElse(members.size()));
        Map<String, Object> quorum = createParallel(
                members.stream().map(step -> buildStep(step, true)).toList());
        quorum.put("name", "quorum." + members.get(0).name);
        quorum.put(
                "min_success", maxFailureCount.isPresent() ? ofObserved(minSuccessCount) : ofAssumed(minSuccessCount));
        List<Object> rules =
                members.stream().flatMap(step -> buildFatalRule(step).stream()).toList();
        if (!rules.isEmpty()) {
            quorum.put("rules", rules);
        }
        return quorum;
    }

    /** A quorum tolerates every kind of failure, so a rule excludes those that no handler has survived. */
    private static Optional<Object> buildFatalRule(StepProfile step) {
        List<Result> results = Result.FAILURES.stream()
                .filter(result -> !step.listToleratedResults().contains(result))
                .toList();
        Map<String, Object> rule =
                new TreeMap<>(Map.of("if", Map.of(step.name, listLabels(results)), "result", "error"));
        return results.isEmpty()
                ? Optional.empty()
                : Optional.of(step.fatalResults.containsAll(results) ? ofObserved(rule) : ofAssumed(rule));
    }

    private static Map<String, Object> createParallel(List<?> branches) {
        return new LinkedHashMap<>(Map.of("parallel", new ArrayList<>(branches)));
    }

    private static boolean isOptional(StepProfile step) {
        return step.isAwaited() && !step.listToleratedResults().isEmpty();
    }

    private Map<String, Object> buildStep(StepProfile step, boolean isQuorumMember) {
        Map<String, Object> keys = buildCall(step);
        findCondition(step).ifPresent(condition -> keys.put("when", ofObserved(condition)));
        if (step.toleratedResults.stream().anyMatch(step.fatalResults::contains)) {
            omissions.accept(
                    "it survived a failure of " + step.name + " only in some traces, so that failure is fatal");
        }
        Map<String, String> resultMap = new TreeMap<>();
        if (!step.isAwaited() && !isQuorumMember) {
            keys.put("deadline_ms", ofObserved(0));
            Result.FAILURES.forEach(result -> resultMap.put(result.getLabel(), Result.OK.getLabel()));
        } else {
            step.listToleratedResults().forEach(result -> resultMap.put(result.getLabel(), Result.DEGRADED.getLabel()));
        }
        if (!isQuorumMember) {
            keys.put(
                    "map",
                    !step.isAwaited()
                            ? ofObserved(resultMap)
                            : ofObservedFor(resultMap, uniteResults(step.toleratedResults, step.fatalResults)));
        }
        return keys;
    }

    private Map<String, Object> buildCall(StepProfile step) {
        CallProfile call = profile.callsByCallee.getOrDefault(step.callee, new CallProfile());
        Map<String, Object> keys = new LinkedHashMap<>();
        String target = calleeMapper.apply(step.callee).toString();
        keys.put("call", target);
        if (!step.name.equals(target)) {
            keys.put("name", step.name);
        }
        keys.put(
                "timeout_ms",
                hasOwnTimeout(call)
                        ? ofObserved(toMillis((double) call.timeoutTimesUs.getMax()))
                        : ofAssumed(UNKNOWN_TIMEOUT_MS));
        int attemptCount = Math.min(step.attemptCount, MeshLimits.MAX_ATTEMPTS);
        if (step.hasExhaustedAttempts) {
            keys.put(
                    "attempts", step.attemptCount > 1 ? ofObserved(attemptCount) : ofObservedFor(1, step.finalResults));
        } else {
            keys.put("attempts", attemptCount > 1 ? SourcedValue.ofLowerBound(attemptCount) : ofAssumed(1));
        }
        if (step.attemptCount > 1) {
            keys.put(
                    "retry_on",
                    ofObservedFor(
                            listLabels(step.retriedResults), uniteResults(step.retriedResults, step.finalResults)));
            if (call.hedgeDelaysUs.getCount() > 0) {
                keys.put("hedge_delay_ms", ofObserved(computeMeanMs(call.hedgeDelaysUs)));
            } else {
                keys.put("backoff_ms", ofObserved(computeMeanMs(call.backoffTimesUs)));
            }
            keys.put("failover", call.hasFailover ? ofObserved(true) : ofAssumed(false));
        }
        if (step.fallback != null) {
            keys.put("fallback_on", ofObservedFor(listLabels(step.fallbackResults), step.finalResults));
            keys.put("fallback", buildCall(step.fallback));
        }
        return keys;
    }

    /**
     * A timeout that is shorter than a success came from a deadline further up, unless it repeats exactly and that success is an outlier.
     * The span of a process's first call also covers the start of its HTTP client.
     */
    static boolean hasOwnTimeout(CallProfile call) {
        LongSummaryStatistics timeouts = call.timeoutTimesUs;
        return timeouts.getMax() > Math.max(0, call.successTimesUs.getMax())
                || (timeouts.getCount() > 1
                        && timeouts.getMin() > MIN_TIMEOUT_RATIO * timeouts.getMax()
                        && timeouts.getMin() > 2 * call.successTimesUs.getAverage());
    }

    /** Finds an attribute whose values tell the normal invocations with {@code step} from those without it. */
    private Optional<Map<String, Object>> findCondition(StepProfile step) {
        Map<String, Map<String, Long>> selectedCounts = new TreeMap<>();
        long callCount = 0;
        long normalCount = 0;
        for (HandlerShape shape : step.normalShapes) {
            EndpointProfile.Occurrences occurrences = profile.getOccurrences(shape);
            callCount += occurrences.count;
            occurrences.valueCountsByAttribute.forEach((key, counts) -> counts.forEach((value, count) -> selectedCounts
                    .computeIfAbsent(key, newKey -> new TreeMap<>())
                    .merge(value, count, Long::sum)));
        }
        Map<String, Long> candidateCounts = new HashMap<>();
        for (Map.Entry<HandlerShape, EndpointProfile.Occurrences> entry : profile.occurrencesByShape.entrySet()) {
            if (entry.getKey().isNormal()) {
                normalCount += entry.getValue().count;
                selectedCounts.forEach((key, counts) -> counts.keySet()
                        .forEach(value -> candidateCounts.merge(
                                key,
                                entry.getValue()
                                        .valueCountsByAttribute
                                        .getOrDefault(key, Map.of())
                                        .getOrDefault(value, 0L),
                                Long::sum)));
            }
        }
        for (Map.Entry<String, Map<String, Long>> entry : selectedCounts.entrySet()) {
            long candidateCount = candidateCounts.getOrDefault(entry.getKey(), 0L);
            boolean coversAllCalls = entry.getValue().values().stream()
                            .mapToLong(Long::longValue)
                            .sum()
                    == callCount;
            if (coversAllCalls
                    && callCount >= MIN_SKIP_COUNT
                    && normalCount - candidateCount >= MIN_SKIP_COUNT
                    && callCount >= MIN_SELECTED_SHARE * candidateCount) {
                testedAttributes.add(entry.getKey());
                return Optional.of(new TreeMap<>(Map.of(
                        "attribute",
                        entry.getKey(),
                        "in",
                        List.copyOf(entry.getValue().keySet()))));
            }
        }
        if (callCount < MIN_SELECTED_SHARE * normalCount) {
            omissions.accept("only " + callCount + " of " + normalCount + " invocations have the step " + step.name
                    + ", and no attribute selects them, so it always runs");
        }
        return Optional.empty();
    }

    private static List<Result> uniteResults(Set<Result> first, Set<Result> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }

    private static List<String> listLabels(Collection<Result> results) {
        return results.stream().map(Result::getLabel).toList();
    }

    static long computeMeanMs(LongSummaryStatistics timesUs) {
        return toMillis(timesUs.getAverage());
    }

    private static long toMillis(double timeUs) {
        return Math.max(0, Math.min(MeshLimits.MAX_NUMBER, Math.round(timeUs / 1000)));
    }
}
