package org.ldfi.report.compare;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.OptionalKey;

/**
 * What the runs of a finding showed beyond its cause. All text is {@linkplain SymptomText masked}.
 *
 * @param example the run of the finding's own fault set
 * @param runs runs of its smallest sets, if the reason has a count
 * @param calls null if {@code example} has no trace
 * @param partialRequestKeys the keys of the profile's requests that have a failing experiment without a stored run
 * @param untracedRuns in a pin, runs with other faults than {@code example}, whose failed calls are unknown
 * @param witnessRuns in a pin, the runs of earlier samples that had made the finding worse
 */
public record Symptoms(
        Run example,
        List<Run> runs,
        @Nullable Calls calls,
        FaultedCalls faultedCalls,
        @OptionalKey List<String> partialRequestKeys,
        @OptionalKey List<UntracedRun> untracedRuns,

        @OptionalKey @JsonInclude(JsonInclude.Include.NON_EMPTY)
        List<Run> witnessRuns) {
    private static final Pattern SUCCESS = Pattern.compile("(?i)ok|[123]\\d\\d");
    /** A failed call whose result, unlike a 404 or a cache miss, no request's data explains. */
    private static final Pattern SERVER_ERROR =
            Pattern.compile("(?is).* -> .*(?:5\\d\\d|error|unavailable|internal).*");

    /** An experiment with the {@linkplain RequestKeys key} of its request. */
    public record StoredExperiment(long seed, String requestKey, FaultSet faults) {}

    /** A run that has the same {@code evidenceDigest} has the same failed calls. */
    public record UntracedRun(StoredExperiment experiment, String evidenceDigest) {}

    /**
     * @param faults the {@linkplain FindingSets#toKey keys} of the run's faults
     * @param experiment null if a release before 0.7.0 has stored the run
     */
    public record Run(
            String faults,
            String requestDigest,
            String reason,
            @OptionalKey @Nullable StoredExperiment experiment) {
        /** The releases before 0.7.0 took the number of an attempt for a count. */
        public Run {
            reason = reason.replaceAll("(?<=@)\\d+", SymptomText.MASK);
        }

        static Run of(StoredExperiment experiment, String maskedReason) {
            return new Run(
                    FindingSets.toKey(experiment.faults()),
                    RequestKeys.getDigest(experiment.requestKey()),
                    maskedReason,
                    experiment);
        }

        String getRequestKey() {
            return experiment == null ? requestDigest : experiment.requestKey();
        }

        boolean hasSameTemplate(Run other) {
            return SymptomText.hasSameTemplate(reason, other.reason);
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

        /** Returns a clause on a call that {@code isCompared} accepts and {@code known} lacks. */
        Optional<String> findNewCall(Calls known, Predicate<String> isCompared) {
            return failedWithoutFault.stream()
                    .filter(isCompared.and(call -> !known.failedWithoutFault.contains(call)))
                    .findFirst()
                    .map(call -> "another call fails without a fault: " + call);
        }

        /** As {@link #findNewCall}, for the calls of different experiments. */
        Optional<String> findNewServerError(Calls known) {
            return findNewCall(known, SERVER_ERROR.asMatchPredicate());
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

    Symptoms withUntracedRuns(List<UntracedRun> newRuns) {
        return new Symptoms(example, runs, calls, faultedCalls, partialRequestKeys, newRuns, witnessRuns);
    }

    Symptoms withWitnessRun(Run run) {
        List<Run> newRuns = Stream.concat(witnessRuns.stream(), Stream.of(run)).toList();
        return new Symptoms(example, runs, calls, faultedCalls, partialRequestKeys, untracedRuns, newRuns);
    }

    Stream<Run> streamRuns() {
        return Stream.of(List.of(example), runs, witnessRuns)
                .flatMap(List::stream)
                .distinct();
    }

    /** Returns the runs whose reason has a count or a status. */
    List<Run> listCountingRuns() {
        return streamRuns().filter(run -> SymptomText.hasCount(run.reason)).toList();
    }

    /**
     * Returns a clause on a failed call that {@code known} lacks, if the examples may be different experiments.
     *
     * @param isRealServices whether traces of different fault sets are compared too
     */
    Optional<String> findNewCall(Symptoms known, boolean isRealServices) {
        boolean hasSameFaults = example.faults.equals(known.example.faults);
        if (calls == null || known.calls == null || !(isRealServices || hasSameFaults)) {
            return Optional.empty();
        }
        return calls.findNewCall(
                known.calls,
                call -> (hasSameFaults && example.hasSameRequest(known.example))
                        || SERVER_ERROR.matcher(call).matches());
    }
}
