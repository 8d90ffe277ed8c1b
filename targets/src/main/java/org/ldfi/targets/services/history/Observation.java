package org.ldfi.targets.services.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Exchange;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Results;

/**
 * One run: what the proxies recorded, and how it was judged.
 *
 * @param entry stands for the client's request; its children are the entry service's calls
 * @param steps the client's requests with their responses, for reports
 * @param failure null for a pass
 * @param firedFaults the faults that met an attempt. A crash is never among them, because a refusal leaves no record
 * @param slowPath an attempt that timed out although no fault explains it
 * @param hasStall whether a stall of the client or of the proxies delayed a message
 * @param untracedCalls the names of the calls without a trace context, apart from background traffic
 * @param requestCount how often the request was sent while the faults lasted; this run is the last of them
 */
public record Observation(
        Call entry,
        List<Exchange> steps,
        @Nullable Failure failure,
        FaultSet faults,
        FaultSet firedFaults,
        @Nullable String slowPath,
        boolean hasStall,
        List<String> untracedCalls,
        int requestCount) {
    private static final Duration MIN_HANG_TIME = Duration.ofSeconds(5);

    /** A loop over all earlier orders grows with each request, and each new call adds a phase. */
    private static final int MAX_DISTINCT_CALL_COUNT = 8;

    public Observation withFailure(Failure newFailure) {
        return new Observation(
                entry, steps, newFailure, faults, firedFaults, slowPath, hasStall, untracedCalls, requestCount);
    }

    /** Returns this run as one whose timeout is no sign of a busy machine. */
    public Observation withoutSlowPath() {
        return new Observation(entry, steps, failure, faults, firedFaults, null, hasStall, untracedCalls, requestCount);
    }

    /** Returns this run as one whose outcome has lasted too long for a delay to explain it. */
    public Observation withoutDelays() {
        return new Observation(entry, steps, failure, faults, firedFaults, null, false, untracedCalls, requestCount);
    }

    /** Returns this run with the failure and the delays of {@code laterRun}, a request without faults that followed it and failed. */
    public Observation withLaterFailure(Observation laterRun) {
        Failure later = Objects.requireNonNull(laterRun.failure);
        Failure newFailure = later.isUntraced() ? later : Failure.ofLaterRequest(later);
        return new Observation(
                entry,
                steps,
                newFailure,
                faults,
                firedFaults,
                slowPath == null ? laterRun.slowPath : slowPath,
                hasStall || laterRun.hasStall,
                untracedCalls,
                requestCount);
    }

    /** Returns this run without the ids in which the reason of its failure differs from that of {@code other}, as a check may print. */
    public Observation maskVaryingIds(Observation other) {
        if (failure == null || other.failure == null || failure.isUntraced()) {
            return this;
        }
        String reason = MessageMasks.maskDifferences(failure.reason(), other.failure.reason());
        return withFailure(failure.withReason(reason));
    }

    /** Returns whether {@code other} had the same faults fire, and the same attempts and outcome, on any replicas. */
    public boolean isLike(Observation other) {
        return firedFaults.equals(other.firedFaults) && getShape(false).equals(other.getShape(false));
    }

    /** Returns the crashed instances, and the services of the outages. */
    public Set<String> findDownInstances() {
        Set<String> instances = new TreeSet<>(faults.collectSubjects(FaultKind.CRASH));
        instances.addAll(faults.collectSubjects(FaultKind.OUTAGE));
        Set<String> paths = faults.faults().stream()
                .filter(fault -> fault.kind().isMidRunCrash())
                .map(Fault::getLocation)
                .collect(Collectors.toSet());
        streamCalls().filter(call -> paths.contains(call.path())).forEach(call -> instances.add(call.instance()));
        return instances;
    }

    /** Returns whether the last response has a status of 2xx. */
    public boolean hasSuccessStatus() {
        return entry.result().startsWith("2", entry.result().lastIndexOf(' ') + 1);
    }

    /** Returns whether the run has failed in a way that no late work can change. */
    public boolean isFinalFailure() {
        return failure != null && failure.isFinal();
    }

    /** Returns whether the client got no response within a timeout that is far longer than any stall. */
    public boolean hasHung() {
        return failure != null
                && failure.getResponseKind() == FailureKind.TIMEOUT
                && entry.endNanos() >= MIN_HANG_TIME.toNanos();
    }

    /** Returns whether a stall may have decided the outcome. It explains the exit of a process only together with a timeout that it has caused. */
    public boolean mayBeDecidedByStall() {
        return hasStall && (failure == null || !failure.isExit() || slowPath != null);
    }

    /** Returns whether the run has an unexplained timeout or a closed connection, which a late message can cause. */
    public boolean hasDelaySymptom() {
        return slowPath != null
                || (failure != null && failure.getResponseKind() == FailureKind.CLOSED_CONNECTION)
                || streamCalls().anyMatch(call -> call.result().equals(Results.CLOSED));
    }

    /** Counts the errors and timeouts that the run's faults may not explain. */
    public long countOwnFailures() {
        return (slowPath == null ? 0 : 1)
                + streamCalls()
                        .filter(call -> String.valueOf(call.handlerResult()).startsWith("5"))
                        .count();
    }

    /**
     * Returns this run without the retries that one of {@code otherRuns} did not need. No proxy sees every cause of a retry,
     * such as a timeout that fires while the response is on its way. After a timeout in connecting, the retry differs from the
     * call in {@code baseline} only in its replica.
     */
    public Observation removeStrayRetries(List<Observation> otherRuns, Baseline baseline) {
        List<Set<String>> otherPaths =
                otherRuns.stream().map(run -> run.getShape(false).keySet()).toList();
        Set<String> failoverPaths = baseline.findStrayFailovers(this, otherRuns);
        List<String> strayPaths = streamCalls()
                .filter(call -> failoverPaths.contains(call.path())
                        || otherPaths.stream()
                                .anyMatch(paths -> !paths.contains(call.path())
                                        && paths.contains(call.path().replaceFirst("[0-9]+$", "1"))))
                .map(Call::path)
                .toList();
        return new Observation(
                entry.removeCalls(strayPaths),
                steps,
                failure,
                faults,
                firedFaults,
                slowPath,
                hasStall,
                untracedCalls,
                requestCount);
    }

    /** Streams all attempts, parents first. */
    public Stream<Call> streamCalls() {
        return Call.streamTrees(entry.children());
    }

    /**
     * Returns the calls by their name and their index among the distinct requests with that name. The retry of a failed attempt has no key
     * of its own, but each of the {@linkplain #listRepeatedCalls repeated calls} has.
     */
    public Map<String, Call> collectDistinctCalls() {
        Map<String, Set<String>> requestsByName = new HashMap<>();
        Map<String, Call> callsByKey = new TreeMap<>();
        streamCalls().forEach(call -> {
            Set<String> requests = requestsByName.computeIfAbsent(call.callName(), name -> new HashSet<>());
            requests.add(call.request());
            callsByKey.putIfAbsent(call.callName() + " " + Math.min(requests.size(), MAX_DISTINCT_CALL_COUNT), call);
        });
        Map<String, Integer> repeatCountsByName = new HashMap<>();
        for (Call call : listRepeatedCalls()) {
            int repeatCount = repeatCountsByName.merge(call.callName(), 1, Integer::sum);
            callsByKey.putIfAbsent(call.callName() + " repeat " + Math.min(repeatCount, MAX_DISTINCT_CALL_COUNT), call);
        }
        return callsByKey;
    }

    /** Returns the answered calls whose request equals that of an earlier answered call.  */
    public List<Call> listRepeatedCalls() {
        Set<List<String>> requests = new HashSet<>();
        List<Call> calls = new ArrayList<>();
        for (Call call : streamCalls().toList()) {
            if (call.isAnswered() && !requests.add(List.of(call.callName(), call.request()))) {
                calls.add(call);
            }
        }
        return calls;
    }

    /** Returns the results of each attempt by path, with or without the instance that got it. */
    public SortedMap<String, String> getShape(boolean hasInstances) {
        SortedMap<String, String> shape = new TreeMap<>();
        streamCalls()
                .forEach(call ->
                        shape.put(call.path(), call.result() + (hasInstances ? " from " + call.instance() : "")));
        shape.put("", failure == null ? "pass" : failure.reason());
        return shape;
    }

    /** Says which service behaves otherwise in {@code other}, and how. The runs must have different shapes. */
    public String describeDifference(Observation other) {
        SortedMap<String, String> expected = getShape(false);
        SortedMap<String, String> actual = other.getShape(false);
        SortedSet<String> paths = new TreeSet<>(expected.keySet());
        paths.addAll(actual.keySet());
        paths.remove("");
        for (String path : paths) {
            if (expected.containsKey(path) != actual.containsKey(path)) {
                return findCallerService(path)
                        + (actual.containsKey(path) ? " now makes the call " : " no longer makes the call ")
                        + path;
            }
        }
        for (String path : paths.stream()
                .sorted((left, right) -> right.length() - left.length())
                .toList()) {
            if (!Objects.equals(expected.get(path), actual.get(path))) {
                return getCalleeService(path) + " now answers " + path + " with " + actual.get(path) + ", not "
                        + expected.get(path);
            }
        }
        return entry.getService() + " now gives '" + actual.get("") + "', not '" + expected.get("") + "'";
    }

    /** Returns the service that makes the attempt at {@code path}. */
    public String findCallerService(String path) {
        int separator = path.lastIndexOf('/');
        return separator < 0 ? entry.getService() : getCalleeService(path.substring(0, separator));
    }

    private static String getCalleeService(String path) {
        int start = path.lastIndexOf('/') + 1;
        return path.substring(start, path.indexOf('.', start));
    }
}
