package org.ldfi.report.compare;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Exchange;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Request;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.FindingRecord;

/**
 * The paths, statements and keys of the calls to real services at which a finding's faults are injected. Fault ids omit them.
 *
 * @param others the other calls with the names of {@code faulted}; null without a fault-free trace of the finding's request
 * @param unaffectedRequests the digests of the sampled requests that the finding does not affect. It is empty unless a template
 *     masks an attribute, which may select the call as {@code view} does in {@code VIEW:items}
 */
public record FaultedCalls(List<Call> faulted, @Nullable List<Call> others, List<String> unaffectedRequests) {
    static final FaultedCalls UNKNOWN = new FaultedCalls(List.of(), null, List.of());

    /** The first segment of a key, if a later one is a name. */
    private static final Pattern KEY_PREFIX = Pattern.compile("(?<= )[^\\s:]++(?=:\\S*[A-Za-z]\\S*$)");

    /** @param template the method with the path, the statement or the key, without values and attributes */
    public record Call(String name, String template) {
        private static final Comparator<Call> ORDER =
                Comparator.comparing(Call::name).thenComparing(Call::template);

        static Call of(String attemptPath, String text, Request request) {
            return new Call(
                    FindingSets.maskReplica(SpanNames.getCallName(Invocation.getAttemptName(attemptPath))),
                    SymptomText.toTemplate(SymptomText.maskText(text, request)));
        }

        /** The releases before 0.7.0 stored no call with a digest, so their pins cannot tell whether such a call is new. */
        private boolean isComparable(Call other) {
            return name.equals(other.name) && hasKeyDigest() == other.hasKeyDigest();
        }

        /** A digest may cover an attribute, so it identifies a call only within one request. */
        private boolean hasKeyDigest() {
            return template.contains(Exchange.KEY_DIGEST_PREFIX);
        }

        private Call maskKeyPrefix() {
            return name.contains(".tcp.")
                    ? new Call(name, KEY_PREFIX.matcher(template).replaceFirst(SymptomText.MASK))
                    : this;
        }
    }

    /** @param sets those of {@code finding} for its own seed and request */
    static FaultedCalls of(
            FindingRecord finding, Diagnosis diagnosis, List<FaultSet> sets, List<String> unaffectedRequests) {
        Map<String, String> failing = diagnosis.failingCalls();
        Map<String, String> passing = diagnosis.passingCalls();
        Request request = finding.request();
        if (failing.isEmpty()) {
            // The diagnoses of earlier releases have only the paths in their trees.
            Stream<Call> calls = diagnosis
                    .streamNodes()
                    .filter(node -> !node.faults().isEmpty() && node.request().contains(" "))
                    .map(node -> Call.of(node.label(), StringUtils.substringBefore(node.request(), '?'), request));
            return new FaultedCalls(sortCalls(calls), null, List.of());
        }
        List<String> firstPaths = findFirstPath(finding.faults()).stream().toList();
        if (!createCalls(firstPaths, failing, request).containsAll(createCalls(firstPaths, passing, request))) {
            // The text varies between two runs of one request.
            return UNKNOWN;
        }
        List<String> ownPaths = listPaths(finding.faults());
        List<String> otherPaths =
                sets.stream().flatMap(set -> findFirstPath(set).stream()).toList();
        List<Call> faulted = sortCalls(Stream.concat(
                createCalls(ownPaths, failing, request).stream(), createCalls(otherPaths, passing, request).stream()));
        List<Call> others = sortCalls(Stream.of(failing, passing)
                .flatMap(texts -> createCalls(texts.keySet(), texts, request).stream())
                .filter(call -> !faulted.contains(call) && hasName(faulted, call)));
        return new FaultedCalls(
                faulted,
                passing.isEmpty() ? null : others,
                hasAttribute(finding, diagnosis) ? unaffectedRequests : List.of());
    }

    /** Returns whether a call at which a fault of {@code finding} is injected holds an attribute of its request. */
    static boolean hasAttribute(FindingRecord finding, Diagnosis diagnosis) {
        List<String> paths = listPaths(finding.faults());
        return !createCalls(paths, diagnosis.failingCalls(), finding.request())
                .equals(createCalls(paths, diagnosis.failingCalls(), Request.EMPTY));
    }

    private static List<String> listPaths(FaultSet faults) {
        return faults.faults().stream()
                .filter(fault -> fault.kind().isOnAttempt())
                .map(Fault::getLocation)
                .toList();
    }

    /** Returns the first attempt of a set on one call name. No fault precedes it, so it is the same call in a fault-free run. */
    private static Optional<String> findFirstPath(FaultSet faults) {
        List<String> paths = listPaths(faults);
        return paths.size() == faults.size()
                        && paths.stream().map(SpanNames::getCallName).distinct().count() == 1
                ? paths.stream().min(FindingSets.ATTEMPT_ORDER)
                : Optional.empty();
    }

    private static List<Call> createCalls(Collection<String> paths, Map<String, String> textsByPath, Request request) {
        return paths.stream()
                .flatMap(path -> Stream.ofNullable(textsByPath.get(path)).map(text -> Call.of(path, text, request)))
                .toList();
    }

    private static List<Call> sortCalls(Stream<Call> calls) {
        return calls.distinct().sorted(Call.ORDER).toList();
    }

    private static boolean hasName(List<Call> calls, Call call) {
        return calls.stream().anyMatch(call::isComparable);
    }

    /** Returns whether both have faulted calls, and each of these stands for one of {@code known}. */
    boolean matchesCalls(FaultedCalls known) {
        return !faulted.isEmpty() && faulted.stream().allMatch(call -> isKnown(call, known));
    }

    /**
     * Returns a clause on a faulted call that {@code known} lacks. Another request may reach the cause through other calls, so
     * then only a call counts that {@code known} has among its others.
     */
    Optional<String> findNewCall(FaultedCalls known, boolean isSameRequest) {
        if (known.others == null && faulted.stream().anyMatch(known.faulted::contains)) {
            return Optional.empty();
        }
        return faulted.stream()
                .filter(call -> hasName(known.faulted, call) && !isKnown(call, known))
                .filter(call -> isSameRequest || (known.hasCall(call) && !call.hasKeyDigest()))
                .findFirst()
                .map(call -> "it now also fails under a fault in '" + call.template + "'");
    }

    /** A key's prefix is data, such as a user's name, if it replaces another: no trace has both keys. */
    private boolean isKnown(Call call, FaultedCalls known) {
        return known.faulted.contains(call)
                || (!known.hasCall(call)
                        && known.faulted.stream()
                                .anyMatch(other ->
                                        !hasCall(other) && other.maskKeyPrefix().equals(call.maskKeyPrefix())));
    }

    private boolean hasCall(Call call) {
        return faulted.contains(call)
                || Objects.requireNonNullElse(others, Set.of()).contains(call);
    }
}
