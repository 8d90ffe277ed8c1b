package org.ldfi.targets.time;

import java.time.Duration;

/** A monotonic clock with its waits and timers. */
public interface TimeSource {

    /** A repeating task. */
    interface Timer {
        void cancel();
    }

    /** As {@link System#nanoTime}. */
    long getNanos();

    void sleep(Duration duration) throws InterruptedException;

    /** As {@link Object#wait(long)}: the caller holds {@code monitor}, and the wait may end early. */
    void awaitNotification(Object monitor, Duration timeout) throws InterruptedException;

    /** Runs {@code action} after each {@code interval}, until it throws. {@code name} is that of its thread. */
    Timer startTimer(String name, Duration interval, Runnable action);

    default Duration measureTimeSince(long startNanos) {
        return Duration.ofNanos(getNanos() - startNanos);
    }
}
