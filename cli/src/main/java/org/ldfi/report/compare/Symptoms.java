package org.ldfi.report.compare;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.diagnosis.Diagnosis;

/**
 * What the runs of a finding showed beyond its cause. All text is {@linkplain SymptomText masked}.
 *
 * @param example the run of the finding's own fault set
 * @param runs the runs of its smallest sets
 * @param calls null if {@code example} has no trace
 */
public record Symptoms(
        Run example, List<Run> runs, @Nullable Calls calls, FaultedCalls faultedCalls) {
    private static final Pattern SUCCESS = Pattern.compile("(?i)ok|[123]\\d\\d");
    /** A failed call whose result, unlike a 404 or a cache miss, no request's data explains. */
    private static final Pattern SERVER_ERROR =
            Pattern.compile("(?is).* -> .*(?:5\\d\\d|error|unavailable|internal).*");

    /** @param faults the {@linkplain FindingSets#toKey keys} of the run's faults */
    public record Run(String faults, String requestDigest, String reason) {
        static Run of(FaultSet faults, Request request, String reason) {
            return new Run(
                    FindingSets.toKey(faults),
                    SymptomText.computeRequestDigest(request),
                    SymptomText.maskText(reason, request));
        }

        boolean hasSameTemplate(Run other) {
            return SymptomText.toTemplate(reason).equals(SymptomText.toTemplate(other.reason));
        }

        boolean hasSameRequest(Run other) {
            return requestDigest.equals(other.requestDigest);
        }
    }

    /** @param failedWithoutFault the calls that failed although no fault was injected at or below them, as {@code NAME -> RESULT} */
    public record Calls(SortedSet<String> failedWithoutFault) {
        static Calls of(Diagnosis.Node root, Request request) {
            Calls calls = new Calls(new TreeSet<>());
            calls.collectCalls(root, request);
            return calls;
        }

        /** Returns whether a fault or a collected call at or below {@code node} can explain the result of its parent. */
        private boolean collectCalls(Diagnosis.Node node, Request request) {
            boolean isExplained = !node.faults().isEmpty();
            for (Diagnosis.Node child : node.children()) {
                isExplained |= collectCalls(child, request);
            }
            Diagnosis.Observation failing = node.failing();
            if (node.kind() != Diagnosis.Kind.CALL || failing == null) {
                return isExplained;
            }
            String name = FindingSets.maskReplica(StringUtils.substringBefore(node.label(), '@'));
            Diagnosis.Observation passing = node.passing();
            if (isExplained
                    || SUCCESS.matcher(failing.result()).matches()
                    || (passing != null && passing.result().equals(failing.result()))) {
                return isExplained;
            }
            String result = failing.result();
            failedWithoutFault.add(
                    name + " -> " + (StringUtils.isAlpha(result) ? result : SymptomText.maskText(result, request)));
            return true;
        }
    }

    /**
     * Returns a clause on a symptom that {@code known} lacks.
     *
     * @param isRealServices whether traces of different fault sets are compared too
     */
    Optional<String> findNewSymptom(Symptoms known, boolean isRealServices) {
        return runs.stream()
                .flatMap(run -> known.findOtherNumber(run).stream())
                .findFirst()
                .or(() -> isRealServices || example.faults.equals(known.example.faults)
                        ? findNewCall(known)
                        : Optional.empty())
                .or(() -> faultedCalls.findNewCall(known.faultedCalls, example.hasSameRequest(known.example)));
    }

    /** A number counts only if it is equal in all of these runs, and they include the request of {@code run} or several others. */
    private Optional<String> findOtherNumber(Run run) {
        List<Run> peers = runs.stream().filter(run::hasSameTemplate).toList();
        if (peers.stream().noneMatch(peer -> peer.faults.equals(run.faults))
                || (peers.stream().noneMatch(run::hasSameRequest)
                        && peers.stream().allMatch(peers.get(0)::hasSameRequest))) {
            return Optional.empty();
        }
        List<String> segments = SymptomText.splitSegments(run.reason);
        List<List<String>> peerSegments = peers.stream()
                .map(peer -> SymptomText.splitSegments(peer.reason))
                .toList();
        boolean hasOtherNumber = IntStream.range(0, segments.size()).anyMatch(index -> {
            Set<String> values =
                    peerSegments.stream().map(peer -> peer.get(index)).collect(Collectors.toCollection(HashSet::new));
            return values.size() == 1 && values.add(segments.get(index)) && !values.contains(SymptomText.MASK);
        });
        return hasOtherNumber
                ? Optional.of("it fails with '" + run.reason + "' instead of '" + peers.get(0).reason + "'")
                : Optional.empty();
    }

    private Optional<String> findNewCall(Symptoms known) {
        Calls knownCalls = known.calls;
        if (calls == null || knownCalls == null) {
            return Optional.empty();
        }
        boolean isSameRequest = example.hasSameRequest(known.example);
        for (String call : calls.failedWithoutFault) {
            if (!knownCalls.failedWithoutFault.contains(call)
                    && ((isSameRequest && example.faults.equals(known.example.faults))
                            || SERVER_ERROR.matcher(call).matches())) {
                return Optional.of("another call fails without a fault: " + call);
            }
        }
        return Optional.empty();
    }
}
