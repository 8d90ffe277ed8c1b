package org.ldfi.report.problem;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultKind;
import org.ldfi.model.WordLists;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.ResultText;

/**
 * Puts a problem and its change into words.
 *
 * @param findings those of the problem, the most important first
 * @param diagnosis that of the first finding
 */
record ProblemText(ProblemKey key, List<FindingRecord> findings, Diagnosis diagnosis) {
    /** A title with more names than this does not fit one line. The change names them all. */
    private static final int MAX_TITLE_NAME_COUNT = 2;

    /** The name of what a plain TCP service sends to a waiting consumer, which is often not the service that got the request. */
    private static final Pattern DELIVERY_NAME = Pattern.compile("([^.]+)\\._\\.tcp\\.receive(?:\\..*)?");

    private static final Set<FaultKind> ERROR_KINDS =
            Set.of(FaultKind.ERROR, FaultKind.STATUS, FaultKind.SERVICE_ERROR);

    /** Returns whether the call of {@code finding} succeeded, but only after its timeout. */
    static boolean isLateAnswer(FindingRecord finding) {
        return finding.cause().mechanism().startsWith(FailurePath.WAITED_FOR);
    }

    String formatTitle() {
        return describeKind() + (key.result().isEmpty() ? "" : " (" + key.result() + ")");
    }

    private String describeKind() {
        String service = getServiceName();
        String reason = ResultText.describeReason(findings.get(0).reason());
        return switch (key.kind()) {
            case WRONG_COUNT ->
                "Counter " + key.subject() + (isBelowMinimum() ? " ends below its minimum" : " ends above its maximum");
            case WRONG_ANSWER -> "A wrong answer of " + service + " passes for a right one";
            case FAILED_CHECK -> "A check fails: " + reason;
            case PROCESS_EXIT -> "A process exits: " + reason;
            case MISSING_TIMEOUT -> "The request hangs while " + service + " waits for " + summarizeCalls();
            case NO_FAILOVER -> "Only one replica gets " + summarizeCalls() + " from " + service;
            case UNHANDLED_CALLS ->
                "The request fails when " + summarizeCalls() + " of " + service
                        + (listCalls(finding -> !isLateAnswer(finding)).isEmpty() ? " is answered too late" : " fails");
            case COUNTER_LIMIT -> "The retry budget or circuit breaker " + key.subject() + " stops a required call";
            case TOO_MANY_ATTEMPTS -> "One request sends too many attempts to " + key.subject();
            case SLOW_RESPONSE -> "The response of " + key.subject() + " is too slow";
            case FULL_BULKHEAD -> "The bulkhead " + key.subject() + " rejects a required call of " + service;
            case MISSED_DEADLINE ->
                StringUtils.capitalize(describeDeadlineStep()) + " of " + service + " misses its deadline";
            case FAILING_STEP ->
                "The request fails when "
                        + (hasUnchangedResult()
                                ? describeFirstFaults()
                                : describeStep() + " of " + service + " returns " + key.detail());
            case UNTRACED_FAILURE -> "The request fails, and no traced call shows why: " + reason;
            case MISSING_EVIDENCE ->
                isLostExport()
                        ? "Traces are lost when the call " + key.subject() + " fails"
                        : "A run cannot be judged: " + reason;
        };
    }

    String describeChange() {
        String location = "In " + getServiceName() + ", ";
        return switch (key.kind()) {
            case WRONG_COUNT -> describeCountChange();
            case WRONG_ANSWER ->
                location + "let " + describeStep() + " return a degraded answer where it now returns an invalid one.";
            case FAILED_CHECK -> describeCheckChange(location);
            case PROCESS_EXIT -> "Catch the error that ends the process when " + describeFirstFaults() + ".";
            case MISSING_TIMEOUT -> location + "set a timeout on " + formatCalls(listCalls(finding -> true)) + ".";
            case NO_FAILOVER -> location + "retry " + formatCalls(listCalls(finding -> true)) + " on another replica.";
            case UNHANDLED_CALLS ->
                describePlacementChange()
                                .map(change -> change + " Or, in " + getServiceName() + ", ")
                                .orElse(location)
                        + describeCallChanges();
            case COUNTER_LIMIT ->
                "Raise the limit of " + key.subject() + ", or give each call that shares it a counter of its own.";
            case TOO_MANY_ATTEMPTS -> describeLoadChange("calls to " + key.subject());
            case SLOW_RESPONSE ->
                "Shorten the timeouts and retries, or add a deadline, for the case that " + describeFirstFaults() + ".";
            case FULL_BULKHEAD ->
                "Give the calls that fill " + key.subject() + " a shorter timeout, or a bulkhead of their own.";
            case MISSED_DEADLINE ->
                location + "raise the deadline of " + describeDeadlineStep()
                        + " above the timeouts and retries within it, or shorten those. If every attempt can fail, add a fallback too.";
            case FAILING_STEP ->
                hasUnchangedResult()
                        ? "Check how the callers handle the case that " + describeFirstFaults() + ". The result "
                                + key.detail() + " of " + getServiceName() + " occurs without faults too."
                        : location + "let " + describeStep() + " fall back to a partial answer where it now returns "
                                + key.detail() + ".";
            case UNTRACED_FAILURE -> "Add a replica or a fallback for the case that " + describeFirstFaults() + ".";
            case MISSING_EVIDENCE ->
                isLostExport()
                        ? location + "give " + key.subject() + " more attempts on more replicas, or a fallback."
                        : "Make the traces and the outcome arrive even when " + describeFirstFaults() + ".";
        };
    }

    /** A cause comes from one run, which cannot show that a result such as 404 occurs in every run. The diagnosis has a second one. */
    private boolean hasUnchangedResult() {
        return diagnosis.hasUnchangedOrigin(findings.get(0).request());
    }

    private String describeCountChange() {
        Set<String> countingServices = diagnosis.findCountingServices();
        String location =
                countingServices.isEmpty() ? "" : " in " + WordLists.joinWords(List.copyOf(countingServices), "and");
        String step = "the step that adds to " + key.subject() + location;
        if (isBelowMinimum()) {
            return "Retry the call that adds to " + key.subject() + location
                    + " until it succeeds, or fail the request without it.";
        }
        if (hasMaximum(0)) {
            return "Keep the request from reaching " + step + " when " + describeFirstFaults() + ".";
        }
        // A maximum of 1 forbids a duplicate. A higher one bounds load, unless a lost response repeats an addition.
        boolean isDuplicate = hasMaximum(1)
                ? countingServices.isEmpty()
                        || diagnosis.streamNodes().anyMatch(node -> node.isRetry() || hasFaultAfterAddition(node))
                : diagnosis.streamNodes().anyMatch(ProblemText::hasFaultAfterAddition);
        return isDuplicate
                ? "Make " + step + " idempotent, so that a second attempt does not add again."
                : describeLoadChange("runs of " + step);
    }

    private boolean hasMaximum(int maximum) {
        return findings.get(0).cause().mechanism().equals(FailurePath.COUNT_AT_LEAST + (maximum + 1));
    }

    /** Returns whether a call of the failing run added to a counter, and a fault at it then kept its caller from knowing. */
    private static boolean hasFaultAfterAddition(Diagnosis.Node node) {
        return !node.faults().isEmpty()
                && node.streamSubtree()
                        .anyMatch(other -> other.kind() == Diagnosis.Kind.COUNTER && other.failing() != null);
    }

    /** @param load what exceeds its bound, as a plural noun phrase */
    private String describeLoadChange(String load) {
        List<String> layers = List.copyOf(diagnosis.findRetryingServices());
        String goal = "To limit the " + load + ", ";
        if (layers.size() > 1) {
            return goal + "retry in only one of " + WordLists.joinWords(layers, "and")
                    + ", or give them one retry budget.";
        }
        if (diagnosis.streamNodes().anyMatch(Diagnosis.Node::isRetry)) {
            return goal + "make fewer attempts in " + (layers.isEmpty() ? "the client" : layers.get(0))
                    + ", or add a retry budget.";
        }
        return goal + (diagnosis.root() == null ? "retry in only one layer, " : "")
                + "let concurrent callers share one call, or add a bulkhead, for the case that " + describeFirstFaults()
                + ".";
    }

    /** Returns the change to the placement of replicas, if every finding needs the outage of a zone or a host. */
    private Optional<String> describePlacementChange() {
        return Stream.of(FaultKind.ZONE_OUTAGE, FaultKind.HOST_OUTAGE)
                .filter(kind -> hasFaultInEveryFinding(Set.of(kind)))
                .map(kind -> "Spread the replicas over more " + (kind == FaultKind.ZONE_OUTAGE ? "zones" : "hosts")
                        + ", so that enough remain when " + describeFirstFaults() + ".")
                .findFirst();
    }

    private boolean hasFaultInEveryFinding(Set<FaultKind> kinds) {
        return findings.stream()
                .allMatch(
                        finding -> finding.faults().faults().stream().anyMatch(fault -> kinds.contains(fault.kind())));
    }

    private String describeCheckChange(String location) {
        if (key.subject().isEmpty()) {
            return "Keep the checked state consistent when " + describeFirstFaults() + ".";
        }
        Matcher delivery = DELIVERY_NAME.matcher(key.subject());
        if (delivery.matches()) {
            return "In "
                    + key.findMessageCaller(diagnosis)
                            .map(caller -> caller + ", ")
                            .orElse("") + "the consumer of " + delivery.group(1)
                    + ", a message can be lost or repeated (" + key.subject()
                    + "): keep the subscription across reconnections, acknowledge a message only after its effect, and ignore duplicates.";
        }
        boolean hasLostResponse = findings.get(0).faults().faults().stream()
                .anyMatch(fault -> fault.kind().isOnAttempt()
                        && fault.kind() != FaultKind.DROP_REQUEST
                        && fault.kind() != FaultKind.ERROR
                        && fault.kind() != FaultKind.STATUS);
        return location
                + (hasLostResponse
                        ? "a failed " + key.subject()
                                + " may still have taken effect: retry it with an idempotency key, or undo it and the steps before it."
                        : "when " + key.subject()
                                + " fails, retry it or undo the steps before it, and do not report success without it.");
    }

    private String describeCallChanges() {
        List<String> failedCalls = listCalls(finding -> !isLateAnswer(finding));
        List<String> lateCalls =
                listCalls(finding -> !failedCalls.contains(finding.cause().subject()));
        List<String> clauses = new ArrayList<>();
        if (!failedCalls.isEmpty()) {
            clauses.add(
                    isClient()
                            ? "retry " + formatCalls(failedCalls) + " on another replica, or fall back"
                            : "add a fallback or a degraded answer for " + formatCalls(failedCalls)
                                    + (hasFaultInEveryFinding(ERROR_KINDS)
                                            ? " that also applies to an error response"
                                            : ""));
        }
        if (!lateCalls.isEmpty()) {
            clauses.add("raise the timeout of " + formatCalls(lateCalls)
                    + " above the time that the callee may wait for its own calls");
        }
        List<String> coveredServices = findings.stream()
                .map(finding -> finding.cause().service())
                .filter(service -> !service.equals(key.service()))
                .distinct()
                .sorted()
                .toList();
        return String.join(", and ", clauses) + "."
                + (coveredServices.isEmpty()
                        ? ""
                        : " That also covers the calls of " + WordLists.joinWords(coveredServices, "and") + ".");
    }

    /** Returns the calls of the problem's own service that have a finding which {@code filter} accepts. */
    private List<String> listCalls(Predicate<FindingRecord> filter) {
        return findings.stream()
                .filter(filter)
                .map(FindingRecord::cause)
                .filter(cause -> cause.service().equals(key.service()))
                .map(Cause::subject)
                .distinct()
                .sorted()
                .toList();
    }

    private String summarizeCalls() {
        List<String> calls = listCalls(finding -> true);
        return calls.size() > MAX_TITLE_NAME_COUNT
                ? "any of " + formatCount(calls.size(), "call")
                : "the call " + WordLists.joinWords(calls, "or");
    }

    private static String formatCalls(List<String> calls) {
        return WordLists.joinWords(calls, "and");
    }

    private String describeStep() {
        return key.subject().equals("handler") ? "the handler" : "step " + key.subject();
    }

    /** A handler has no deadline of its own, so that subject stands for one of its steps. */
    private String describeDeadlineStep() {
        String endpoints = findings.stream()
                .map(finding -> Objects.toString(finding.cause().endpoint(), ""))
                .filter(endpoint -> !endpoint.isEmpty())
                .distinct()
                .sorted()
                .collect(Collectors.joining(" or "));
        return key.subject().equals("handler")
                ? "an unnamed step" + (endpoints.isEmpty() ? "" : " in " + endpoints)
                : describeStep();
    }

    private String describeFirstFaults() {
        return CauseSentence.describeFaults(findings.get(0).faults());
    }

    private boolean isLostExport() {
        return findings.get(0).cause().mechanism().equals(FailurePath.NO_ATTEMPT_SUCCEEDED);
    }

    private boolean isBelowMinimum() {
        return key.detail().equals(FailurePath.COUNT_BELOW);
    }

    /** On real services, the calls without a caller are those of the service that receives the request. */
    private boolean isClient() {
        return key.service().isEmpty() && !findings.get(0).runsOnRealServices();
    }

    private String getServiceName() {
        if (key.service().isEmpty()) {
            return key.findMessageCaller(diagnosis)
                    .orElseGet(() -> isClient()
                            ? "the client"
                            : diagnosis.findEntryService().orElse("the entry service"));
        }
        return key.service();
    }
}
