package org.ldfi.targets.http;

/** The life of one instance's process, from one start to the next restart. Times are from {@link System#nanoTime}. */
final class ProcessLifetime {
    private long endNanos;
    private boolean hasEnded;

    /** Returns whether the process was stopped before {@code nanos}. */
    synchronized boolean isEndedBefore(long nanos) {
        return hasEnded && endNanos - nanos < 0;
    }

    synchronized void markEnded() {
        endNanos = hasEnded ? endNanos : System.nanoTime();
        hasEnded = true;
    }
}
