package org.ldfi.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.mesh.Result;

/**
 * What one invocation of a handler did, without its times.
 *
 * @param outcome {@code UNKNOWN} if the invocation does not show how the handler deals with its failed attempts
 * @param calls by stage, and then by callee
 * @param hasFailedAfterRetry whether the handler has failed although each retry has succeeded. Those may be other requests with the same path
 */
record HandlerShape(SpanOutcome outcome, List<Call> calls, boolean hasFailedAfterRetry) {
    /**
     * A call with its retries.
     *
     * @param failures the results of the failed attempts, in order
     * @param stage equal for the calls that overlap in time, and greater for later ones
     * @param isAwaited false if the call outlasted its handler
     * @param failedPredecessor the callee of the failed call that ended last before this one began
     */
    record Call(
            EndpointId callee,
            List<Result> failures,
            boolean hasSucceeded,
            int stage,
            boolean isAwaited,
            @Nullable EndpointId failedPredecessor) {
        int countAttempts() {
            return failures.size() + (hasSucceeded ? 1 : 0);
        }

        Result getResult() {
            return hasSucceeded ? Result.OK : failures.get(failures.size() - 1);
        }
    }

    /** Returns whether the handler and all its calls succeeded, with or without retries. */
    boolean isNormal() {
        return outcome == SpanOutcome.OK && calls.stream().allMatch(Call::hasSucceeded);
    }
}
