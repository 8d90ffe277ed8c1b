package org.ldfi.report.story;

import java.util.List;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.report.store.FindingRecord;

/** Puts a finding's cause into words. It needs no trace, so every finding has a sentence. */
public final class CauseSentence {
    private static final String RETURNED = "returned ";
    private static final String COUNT_AT_LEAST = "final count at least ";
    private static final String COUNT_BELOW = "final count below ";

    private CauseSentence() {}

    /** Returns a name for the cause that, like the finding's id, is the same in every campaign. */
    public static String formatTitle(Cause cause) {
        return (cause.service().isEmpty() ? "" : cause.service() + " / ") + cause.subject() + ": " + cause.mechanism();
    }

    /** Returns a sentence such as {@code When drm-standby.2 is down, every attempt of call tv-cert in drm fails.} */
    public static String describe(FindingRecord finding) {
        String consequence = finding.kind() == Outcome.MISSING_EVIDENCE ? ", so the run cannot be judged." : ".";
        return describeFaults(finding.faults()) + ", " + describeEffect(finding) + consequence;
    }

    private static String describeFaults(FaultSet faults) {
        List<String> clauses =
                faults.faults().stream().map(CauseSentence::describeFault).toList();
        if (clauses.size() <= 1) {
            return clauses.isEmpty() ? "With no fault injected" : "When " + clauses.get(0);
        }
        int lastIndex = clauses.size() - 1;
        return "When " + String.join(", ", clauses.subList(0, lastIndex)) + " and " + clauses.get(lastIndex);
    }

    @SuppressWarnings("UnnecessaryDefaultInEnumSwitch") // A kind without its own wording is named by its label.
    private static String describeFault(Fault fault) {
        String attempt = fault.subject().substring(fault.subject().lastIndexOf('/') + 1);
        return switch (fault.kind()) {
            case CRASH -> fault.subject() + " is down";
            case DROP_REQUEST -> "the request of " + attempt + " is dropped";
            case DROP_RESPONSE -> "the response of " + attempt + " is dropped";
            default -> fault.kind().getLabel() + " is injected at " + attempt;
        };
    }

    private static String describeEffect(FindingRecord finding) {
        Cause cause = finding.cause();
        String mechanism = cause.mechanism();
        String owner = cause.service().isEmpty() ? "the client" : cause.service();
        if (mechanism.startsWith(RETURNED)) {
            return cause.subject() + " in " + owner + " returns " + mechanism.substring(RETURNED.length());
        }
        if (mechanism.startsWith(COUNT_AT_LEAST)) {
            return "counter " + cause.subject() + " reaches " + mechanism.substring(COUNT_AT_LEAST.length())
                    + ", which is above its limit";
        }
        if (mechanism.startsWith(COUNT_BELOW)) {
            return "counter " + cause.subject() + " stays below " + mechanism.substring(COUNT_BELOW.length());
        }
        return switch (mechanism) {
            case "no attempt succeeded" -> "every attempt of call " + cause.subject() + " in " + owner + " fails";
            case "deadline exceeded" -> cause.subject() + " in " + owner + " exceeds its deadline";
            case "counter limit reached" ->
                owner + " abandons a call because the shared counter " + cause.subject() + " is at its limit";
            default ->
                finding.kind() == Outcome.MISSING_EVIDENCE
                        ? finding.reason()
                        : "the request fails (" + finding.reason() + ")";
        };
    }
}
