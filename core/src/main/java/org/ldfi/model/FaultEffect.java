package org.ldfi.model;

/** What a fault does to each attempt that its {@link FaultSelector} selects. */
public enum FaultEffect {
    /** The request never arrives. This masks every other effect. */
    REQUEST_LOST,
    /** The request arrives after the caller's timeout. */
    REQUEST_DELAYED,
    /** The instance is down, so the answer is {@code unavailable}. This masks {@link #ERROR_RESPONSE}. */
    REFUSED,
    /** The answer is an error, and no handler runs. */
    ERROR_RESPONSE,
    /** The instance crashes while it serves the attempt. */
    CALLEE_CRASH,
    /** The response never arrives. */
    RESPONSE_LOST,
    /** The handler runs, and its response is late. */
    RESPONSE_DELAYED,
    /** The response stops after its headers. */
    RESPONSE_STALLED,
    /** The handler runs, and the connection is reset. */
    CONNECTION_RESET
}
