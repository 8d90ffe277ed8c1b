package org.ldfi.targets.http;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A clock that stops while this process does, as under SIGSTOP or in a long garbage collection. The proxies see nothing then, so that
 * time is no part of a window for late work. Thread-safe.
 */
final class ActiveClock implements AutoCloseable {
    private static final long TICK_INTERVAL_MS = 100;

    /** A busy machine delays a tick by less. */
    private static final long MAX_TICK_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("active-clock", true));
    private long lastTickNanos = System.nanoTime();
    private long pausedNanos;
    private long lastPauseEndNanos;

    @SuppressWarnings("FutureReturnValueIgnored") // A tick cannot fail.
    ActiveClock() {
        timer.scheduleWithFixedDelay(this::getPausedNanos, TICK_INTERVAL_MS, TICK_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns the length of all pauses, including one that has just ended: another thread may resume before the timer does. */
    synchronized long getPausedNanos() {
        long nowNanos = System.nanoTime();
        if (nowNanos - lastTickNanos > MAX_TICK_NANOS) {
            pausedNanos += nowNanos - lastTickNanos;
            lastPauseEndNanos = nowNanos;
        }
        lastTickNanos = nowNanos;
        return pausedNanos;
    }

    synchronized boolean hasPausedWithin(Duration duration) {
        return getPausedNanos() > 0 && lastTickNanos - lastPauseEndNanos < duration.toNanos();
    }

    /** As {@link System#nanoTime}, without the pauses. */
    synchronized long getNanos() {
        long totalPausedNanos = getPausedNanos();
        return lastTickNanos - totalPausedNanos;
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }
}
