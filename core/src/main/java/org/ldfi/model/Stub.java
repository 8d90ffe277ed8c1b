package org.ldfi.model;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link Probe} does with one attempt.
 *
 * @param result the result to answer with, for {@link Action#RESPOND} only
 * @param delayMs how much later than usual the answer is sent. A stub with no delay answers when the request arrives
 */
public record Stub(Action action, @Nullable String result, long delayMs) {
    public static final Stub DROP = new Stub(Action.DROP, null, 0);
    public static final Stub REFUSAL = new Stub(Action.REFUSE, null, 0);

    /** The callee's handler runs only with {@link #FORWARD}. */
    public enum Action {
        /** Answers with a response that the callee once gave to an equal request. */
        RESPOND,
        /** Answers as a crashed instance does. */
        REFUSE,
        /** Never answers, as under a dropped request. */
        DROP,
        /** Delivers the request, and delays the callee's own response. */
        FORWARD
    }

    public Stub withDelay(long newDelayMs) {
        return new Stub(action, result, newDelayMs);
    }
}
