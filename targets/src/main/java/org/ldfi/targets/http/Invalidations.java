package org.ldfi.targets.http;

import org.jspecify.annotations.Nullable;

/** Records the discoveries that make the answers so far invalid, such as late work. Thread-safe. */
final class Invalidations {
    private int version;
    private @Nullable String reason;

    synchronized void invalidateAnswers(String newReason) {
        reason = newReason;
        version++;
    }

    /** Records a discovery that affects only the trials in progress. */
    synchronized void invalidateTrials() {
        version++;
    }

    /** Returns a number that grows with each discovery. */
    synchronized int getVersion() {
        return version;
    }

    /** Returns the reason of the latest discovery since the last poll, or null. */
    synchronized @Nullable String pollReason() {
        String result = reason;
        reason = null;
        return result;
    }
}
