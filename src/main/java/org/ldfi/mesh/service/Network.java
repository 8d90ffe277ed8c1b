package org.ldfi.mesh.service;

import org.ldfi.model.Span;

/** All that service logic may do in one run. The implementation owns time, message delivery, faults and counters. */
public interface Network {
    long getTimeMs();

    /**
     * Runs {@code action} after {@code delayMs}. Timers that expire at the same time run in reverse order of
     * scheduling, and after any response to a request that was sent later than they were scheduled. A timeout or
     * deadline is scheduled before the work that it guards, so that work wins every tie.
     */
    void schedule(long delayMs, Runnable action);

    void sendRequest(RequestMessage request);

    void sendResponse(ResponseMessage response);

    void incrementCounter(int counterIndex);

    /** Returns the number of increments strictly before the current time. */
    int getCounter(int counterIndex);

    /** Returns a small non-negative id that is unique in the run. */
    int allocateSpanId();

    /**
     * Records an ended span. An {@code rpc} span declares one child; the network corrects that if no handler started.
     *
     * @param serviceIndex the recording service, or {@link CompiledMesh#CLIENT}
     */
    void recordSpan(int serviceIndex, Span span);
}
