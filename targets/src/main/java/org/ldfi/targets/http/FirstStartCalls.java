package org.ldfi.targets.http;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.ldfi.model.Experiment;

/**
 * The calls of each request's very first run that no later run has made. They show state that outlives restarts, such as a cache in a file.
 * Names change while ldfi learns them, so it compares the number of distinct requests to each service. Thread-safe.
 */
final class FirstStartCalls {
    private final CallNames names;
    private final Map<Experiment, Set<CallDigest>> unmatchedCallsByRequest = new ConcurrentHashMap<>();

    private record CallDigest(String service, String callName, int requestHash) {}

    FirstStartCalls(CallNames names) {
        this.names = names;
    }

    /** A first {@code run} with an error or a timeout is no evidence, because that may have caused its further calls. */
    void addRun(Experiment faultFree, Observation run) {
        Set<CallDigest> calls = run.streamCalls()
                .map(call -> new CallDigest(
                        call.getService(), call.callName(), call.request().hashCode()))
                .collect(Collectors.toSet());
        boolean isUndisturbed = run.failure() == null && run.countOwnFailures() == 0 && !run.hasDelaySymptom();
        unmatchedCallsByRequest.compute(faultFree, (key, firstCalls) -> {
            if (firstCalls == null) {
                return isUndisturbed ? calls : Set.of();
            }
            Map<String, Integer> firstCounts = countRequests(firstCalls);
            Map<String, Integer> counts = countRequests(calls);
            return firstCalls.stream()
                    .filter(call ->
                            counts.getOrDefault(call.service(), 0) < firstCounts.getOrDefault(call.service(), 0))
                    .collect(Collectors.toSet());
        });
    }

    /** Returns the services that got more calls in the first run of {@code faultFree} than in each later one. */
    List<String> listUnmatchedServices(Experiment faultFree) {
        return unmatchedCallsByRequest.getOrDefault(faultFree, Set.of()).stream()
                .map(CallDigest::service)
                .distinct()
                .sorted()
                .toList();
    }

    private Map<String, Integer> countRequests(Set<CallDigest> calls) {
        List<String> backgroundNames = names.listBackgroundCommands();
        return calls.stream()
                .filter(call -> !backgroundNames.contains(call.callName()))
                .collect(Collectors.groupingBy(
                        CallDigest::service,
                        Collectors.mapping(
                                CallDigest::requestHash, Collectors.collectingAndThen(Collectors.toSet(), Set::size))));
    }
}
