package org.ldfi.lineage;

import java.util.List;
import java.util.Set;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TraceNode;

/**
 * The spans through which a failure reached the root, and its cause.
 *
 * @param nodes from the root down to the origin, each a child of the one before
 * @param cause a violation, which names no replica, attempt number or call path, so that it is the same under every seed
 */
public record FailurePath(List<TraceNode> nodes, Cause cause) {
    public static final String NO_ATTEMPT_SUCCEEDED = "no attempt succeeded";
    public static final String DEADLINE_EXCEEDED = "deadline exceeded";
    public static final String LIMIT_REACHED = "counter limit reached";
    /** The mechanism of a call that a bulkhead rejected. The subject is the bulkhead's name. */
    public static final String BULKHEAD_FULL = "bulkhead full";
    /** The mechanism of a service, the subject, that was sent too many attempts. */
    public static final String TOO_MANY_ATTEMPTS = "max_attempts exceeded";
    /** The mechanism of an entry that succeeded too late. The subject is the entry step. */
    public static final String TOO_SLOW = "max_latency_ms exceeded";

    /** The subject of a cause in the root span. A derived root does not keep its name, so no cause may depend on that name. */
    public static final String ROOT_STEP = "run";

    /** Starts the mechanism of a step that made a result itself, which follows. */
    public static final String RETURNED = "returned ";

    /** Each starts the mechanism of a failed final check of a counter, whose threshold follows. */
    public static final String COUNT_AT_LEAST = "final count at least ";

    public static final String COUNT_BELOW = "final count below ";

    /** Starts the mechanism of a call that timed out while its handler waited for another call, whose name follows. */
    public static final String WAITED_FOR = "timed out while its handler waited for ";

    /** The mechanism of a failed attempt that did not fail its caller's own response. */
    public static final String ATTEMPT_FAILED = "an attempt failed";

    /** Separates how a call to a real service failed from what that did to the request. */
    public static final String EFFECT_SEPARATOR = "; then ";

    /** Starts the name of the root span of real services. The service of the request's first step follows. */
    public static final String ENTRY_PREFIX = "request to ";

    /** Returns whether the tracer takes a span's {@code result} as a failure. */
    public static boolean isFailure(String result) {
        return FailureTracer.isFailure(result);
    }

    /** Follows the result of a failing {@code root}. */
    public static FailurePath traceFailure(TraceNode root) {
        return new FailureTracer(root, Set.of()).tracePath();
    }

    /**
     * As above, but prefers the calls that {@code faults} have hit, since a result such as 404 or {@code hit} may occur in every run. Lineage
     * derives its causes without the faults, so this is only for evidence without structure.
     */
    public static FailurePath traceFailure(TraceNode root, FaultSet faults) {
        return new FailureTracer(root, FaultedSpans.findSpans(root, faults)).tracePath();
    }
}
