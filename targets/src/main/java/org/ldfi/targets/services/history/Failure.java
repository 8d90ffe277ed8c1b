package org.ldfi.targets.services.history;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Results;

/**
 * Why a run is no pass.
 *
 * @param result the result of the root span, or null if the run cannot be judged
 * @param remedy what to do if a run without faults fails in this way
 * @param untracedCalls the names of the calls of an {@link FailureKind#UNTRACED_CALL}
 * @param laterFailure how the request of a {@link FailureKind#LATER_REQUEST} failed
 * @param responseFailure if this followed a failed response: how that response failed
 * @param firstReason if {@code reason} ends with that of a later check: the part before it
 */
public record Failure(
        FailureKind kind,
        @Nullable String result,
        String reason,
        String remedy,
        List<String> untracedCalls,
        @Nullable Failure laterFailure,
        @Nullable Failure responseFailure,
        @Nullable String firstReason) {
    /** The root's result if the run passed, and a request without faults failed after it. */
    private static final String LATER_REQUEST_FAILED = "later request failed";

    public Failure(FailureKind kind, @Nullable String result, String reason, String remedy) {
        this(kind, result, reason, remedy, List.of(), null, null, null);
    }

    /** Returns the failure of a process, for the first line of {@code description}. */
    public static Failure ofExit(String description) {
        return new Failure(
                FailureKind.EXIT,
                Results.PROCESS_EXITED,
                description.lines().findFirst().orElseThrow(),
                "correct that service");
    }

    /** Returns the failure of the calls with {@code callNames}, whose reason ends with {@code suffix}. */
    public static Failure ofUntracedCalls(List<String> callNames, String suffix, String remedy) {
        String reason = "a call arrived without the request's trace context: " + String.join(", ", callNames) + suffix;
        return new Failure(FailureKind.UNTRACED_CALL, null, reason, remedy, callNames, null, null, null);
    }

    /** Returns the failure of a run that a request without faults has followed with {@code later}. */
    static Failure ofLaterRequest(Failure later) {
        return new Failure(
                FailureKind.LATER_REQUEST,
                later.result() == null ? null : LATER_REQUEST_FAILED,
                "a later request without faults fails: " + later.reason(),
                later.remedy(),
                List.of(),
                later,
                null,
                null);
    }

    Failure withReason(String newReason) {
        return new Failure(kind, result, newReason, remedy, untracedCalls, laterFailure, responseFailure, firstReason);
    }

    /** Appends the 1-based {@code stepNumber} to the reason, unless {@code stepCount} is 1. */
    public Failure withStep(int stepNumber, int stepCount) {
        return stepCount == 1 ? this : withReason(reason + " in step " + stepNumber + " of " + stepCount);
    }

    /** Returns this failure after the failed {@code response}. With both reasons, its acceptance covers no other response. */
    public Failure withResponse(Failure response) {
        return new Failure(
                kind,
                result,
                reason + " (" + response.reason() + ")",
                remedy,
                untracedCalls,
                laterFailure,
                response,
                null);
    }

    /** Returns this failure of a response together with {@code checkFailure}, if that is a violation. */
    public Failure withCheck(@Nullable Failure checkFailure) {
        if (checkFailure == null || checkFailure.result() == null) {
            return this;
        }
        // A run that cannot be judged stays so, since its work may not have ended.
        return result == null ? withLaterCheck(checkFailure) : checkFailure.withResponse(this);
    }

    /** Returns this failure with the reason of {@code checkFailure}, which replaces that of an earlier check. */
    public Failure withLaterCheck(Failure checkFailure) {
        String prefix = Objects.requireNonNullElse(firstReason, reason);
        return new Failure(
                kind,
                result,
                prefix + Results.LATER_CHECK_SEPARATOR + checkFailure.reason(),
                remedy,
                untracedCalls,
                laterFailure,
                responseFailure,
                prefix);
    }

    /** Returns whether this failure is nothing but {@code other}, in its own request or in a later one. */
    public boolean isSameAs(Failure other) {
        return reason.equals(other.reason)
                || (laterFailure != null && responseFailure == null && laterFailure.isSameAs(other));
    }

    /** Returns whether this failure ends a run or its window without the last check. */
    public boolean skipsCheck() {
        return isUntraced()
                || LATER_REQUEST_FAILED.equals(result)
                || kind == FailureKind.UNFINISHED_HANDLER
                || (laterFailure != null && laterFailure.skipsCheck());
    }

    /** Returns whether no late work can change the outcome. */
    public boolean isFinal() {
        return responseFailure != null || (result != null && kind != FailureKind.CHECK);
    }

    public boolean isExit() {
        return kind == FailureKind.EXIT;
    }

    /** Returns whether no trace id links the failure to its run, so that it may be the late work of another run. */
    public boolean isUntraced() {
        return isExit() || kind == FailureKind.UNTRACED_CALL;
    }

    FailureKind getResponseKind() {
        return responseFailure == null ? kind : responseFailure.getResponseKind();
    }
}
