package org.ldfi.report.problem;

/** What is wrong at a problem's place. The names are part of problem ids, which users store, so they never change. */
public enum ProblemKind {
    /** A counter ends outside its bounds. */
    WRONG_COUNT,
    /** A service returns a wrong answer that its caller takes for a right one. */
    WRONG_ANSWER,
    /** The user's own check of the response or of the stored state fails. */
    FAILED_CHECK,
    PROCESS_EXIT,
    /** The request gets no response while a call does not end. */
    MISSING_TIMEOUT,
    NO_FAILOVER,
    /** The failure or the timeout of a service's calls fails the request. */
    UNHANDLED_CALLS,
    /** A retry budget or a circuit breaker ends a call. */
    COUNTER_LIMIT,
    MISSED_DEADLINE,
    /** A service is sent more attempts than its {@code max_attempts}. */
    TOO_MANY_ATTEMPTS,
    /** The entry succeeds after more than {@code max_latency_ms}. */
    SLOW_RESPONSE,
    /** A bulkhead rejects a required call. */
    FULL_BULKHEAD,
    /** A step makes an error of its own out of the results of its calls. */
    FAILING_STEP,
    /** The request fails, and no span shows why. */
    UNTRACED_FAILURE,
    MISSING_EVIDENCE;

    /** Returns whether the system ends in a wrong state or gives a wrong answer, and does not merely fail the request. */
    public boolean isBrokenInvariant() {
        return this == WRONG_COUNT || this == WRONG_ANSWER || this == FAILED_CHECK;
    }
}
