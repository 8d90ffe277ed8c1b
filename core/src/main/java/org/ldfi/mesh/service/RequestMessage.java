package org.ldfi.mesh.service;

import org.ldfi.model.AttemptAddress;

/**
 * The request of one attempt.
 *
 * @param attemptId the id of the attempt's span
 * @param callerAttemptId the attempt whose handler sends this request, or {@link #NO_ATTEMPT} for the client
 * @param attemptNumber 1 for the first attempt of a call
 */
public record RequestMessage(int attemptId, int callerAttemptId, CallSite site, int attemptNumber, int replica) {
    public static final int NO_ATTEMPT = -1;

    /** Returns {@code NAME@N}, the last segment of the attempt's path. */
    public String getAttemptName() {
        return site.getCall().getAttemptName(attemptNumber);
    }

    public String getInstanceName() {
        return site.getService().instanceNames().get(replica);
    }

    /** Returns the address of the attempt, without its path. */
    public AttemptAddress getAddress() {
        return site.getService().getAddress(replica, site.getLink());
    }
}
