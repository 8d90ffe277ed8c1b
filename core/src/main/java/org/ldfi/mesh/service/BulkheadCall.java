package org.ldfi.mesh.service;

import org.ldfi.model.SpanKind;

/** A call that has reached its bulkhead, in this process or in another. */
public interface BulkheadCall {
    SpanKind.Bulkhead getBulkhead();

    /** Returns the attempt whose handler makes the call, or {@link RequestMessage#NO_ATTEMPT} for the client. */
    int getCallerAttemptId();

    String getStepName();

    /** Returns whether an admitted call still counts: it has no result, and its instance is up. */
    boolean isOpen();

    void applyDecision(boolean isAdmitted);
}
