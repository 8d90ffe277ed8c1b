package org.ldfi.report.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Outcome;
import org.ldfi.model.Results;
import org.ldfi.model.WordLists;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.ResultText;
import org.ldfi.report.trace.CallSite;

/** Puts a finding's cause into words. It needs no trace, so every finding has a sentence. */
public final class CauseSentence {
    /** Matches a reason that a failed call does not explain: a non-error response that violates {@code expect}, or a step number. */
    private static final Pattern UNEXPLAINED_REASON =
            Pattern.compile("the response (has status [123]|does not contain)|.* in step [0-9]+ of [0-9]+");

    private CauseSentence() {}

    /** Returns a name for the cause that, like the finding's id, is the same in every campaign. */
    public static String formatTitle(Cause cause) {
        return (cause.service().isEmpty() ? "" : cause.service() + " / ") + cause.subject() + ": "
                + ResultText.describeReason(cause.mechanism())
                + (cause.endpoint() == null || cause.endpoint().isEmpty() ? "" : " (in " + cause.endpoint() + ")")
                + (cause.result().isEmpty() ? "" : "; result: " + cause.result());
    }

    /** Returns a sentence such as {@code When drm-standby.2 is down, every attempt of call tv-cert in drm fails.} */
    public static String describeCause(FindingRecord finding) {
        String consequence = finding.kind() == Outcome.MISSING_EVIDENCE ? ", so the run cannot be judged." : ".";
        String effect = describeEffect(finding);
        if (UNEXPLAINED_REASON.matcher(finding.reason()).lookingAt() && !effect.contains(finding.reason())) {
            effect += ", and the request fails (" + finding.reason() + ")";
        }
        return (finding.faults().size() == 0 ? "With no fault injected" : "When " + describeFaults(finding.faults()))
                + ", " + effect + consequence;
    }

    /** Returns a clause such as {@code drm-standby.2 is down}. */
    public static String describeFaults(FaultSet faults) {
        List<String> downNames = new ArrayList<>();
        List<String> clauses = new ArrayList<>();
        for (Fault fault : faults.faults()) {
            String subject = fault.subject();
            String path = CallSite.getAttemptPath(fault);
            String attempt = Invocation.getAttemptName(path);
            switch (fault.kind()) {
                case CRASH -> downNames.add(subject);
                case OUTAGE -> downNames.add("all of " + subject);
                case DROP_REQUEST -> clauses.add("the request of " + attempt + " is dropped");
                case DROP_RESPONSE -> clauses.add("the response of " + attempt + " is dropped");
                case ERROR -> clauses.add(attempt + " is answered with status 503");
                case STATUS -> clauses.add(attempt + " is answered with status " + fault.getParameter());
                case DELAY_RESPONSE -> clauses.add("the response of " + attempt + " arrives after the timeout");
                case STALL_RESPONSE -> clauses.add("the response of " + attempt + " stalls after its headers");
                case DELAY_REQUEST -> clauses.add("the request of " + attempt + " arrives after the timeout");
                case RESET -> clauses.add("the connection of " + attempt + " is reset before the response");
                case CRASH_MID_RESPONSE ->
                    clauses.add("the callee of " + attempt + " crashes "
                            + (fault.getParameter().equals(FaultKind.HALF_MESSAGE)
                                    ? "in the middle"
                                    : "after message " + fault.getParameter())
                            + " of its response");
                case ZONE_OUTAGE -> downNames.add("zone " + subject);
                case HOST_OUTAGE -> downNames.add("host " + subject);
                case SERVICE_ERROR -> clauses.add(subject + " answers every request with an error");
                case SERVICE_DELAY -> clauses.add(subject + " responds late");
                case HANG -> clauses.add(subject + " hangs");
                case PARTITION -> clauses.add(subject.replaceFirst(">", " cannot reach "));
                case CRASH_DURING -> clauses.add("the callee of " + attempt + " crashes before it responds");
                case CRASH_BEFORE ->
                    clauses.add("the callee of " + attempt + " crashes before step "
                            + subject.substring(path.length() + 1));
            }
        }
        if (!downNames.isEmpty()) {
            clauses.add(0, WordLists.joinWords(downNames, "and") + (downNames.size() == 1 ? " is down" : " are down"));
        }
        return clauses.isEmpty() ? "no fault is injected" : WordLists.joinWords(clauses, "and");
    }

    private static String describeEffect(FindingRecord finding) {
        Cause cause = finding.cause();
        Optional<String> counter = ExceededMaximum.findCounter(cause.mechanism());
        if (counter.isPresent()) {
            return describeMechanism(
                            finding, ExceededMaximum.removeCounter(cause).mechanism()) + ", and counter "
                    + counter.get() + " exceeds its limit";
        }
        int effectIndex = cause.mechanism().indexOf(FailurePath.EFFECT_SEPARATOR);
        // The faults already say that an attempt failed.
        return effectIndex < 0
                        || cause.subject().equals(Results.FAIL)
                        || cause.mechanism().startsWith(FailurePath.ATTEMPT_FAILED)
                ? describeMechanism(finding, cause.mechanism())
                : describeMechanism(finding, cause.mechanism().substring(0, effectIndex)) + ", and the request fails ("
                        + finding.reason() + ")";
    }

    private static String describeMechanism(FindingRecord finding, String mechanism) {
        Cause cause = finding.cause();
        String location = cause.service().isEmpty() ? "" : " in " + cause.service();
        if (mechanism.startsWith(FailurePath.WAITED_FOR)) {
            return "call " + cause.subject() + location + " times out while its handler still waits for "
                    + mechanism.substring(FailurePath.WAITED_FOR.length());
        }
        if (mechanism.startsWith(FailurePath.RETURNED)) {
            return cause.subject() + location + " returns " + mechanism.substring(FailurePath.RETURNED.length());
        }
        if (mechanism.startsWith(FailurePath.COUNT_AT_LEAST)) {
            return "counter " + cause.subject() + " reaches " + mechanism.substring(FailurePath.COUNT_AT_LEAST.length())
                    + ", above its limit";
        }
        if (mechanism.startsWith(FailurePath.COUNT_BELOW)) {
            return "counter " + cause.subject() + " stays below "
                    + mechanism.substring(FailurePath.COUNT_BELOW.length());
        }
        return switch (mechanism) {
            case FailurePath.NO_ATTEMPT_SUCCEEDED -> "every attempt of call " + cause.subject() + location + " fails";
            case FailurePath.TOO_MANY_ATTEMPTS, FailurePath.TOO_SLOW -> finding.reason();
            case FailurePath.BULKHEAD_FULL -> "the bulkhead " + cause.subject() + " rejects a call" + location;
            case FailurePath.DEADLINE_EXCEEDED -> cause.subject() + location + " exceeds its deadline";
            case FailurePath.LIMIT_REACHED ->
                "a call" + location + " gives up because the shared counter " + cause.subject() + " is at its limit";
            default ->
                finding.kind() == Outcome.MISSING_EVIDENCE
                        ? ResultText.describeReason(finding.reason())
                        : "the request fails (" + finding.reason() + ")";
        };
    }
}
