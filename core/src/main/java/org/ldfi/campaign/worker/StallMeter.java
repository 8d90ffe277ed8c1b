package org.ldfi.campaign.worker;

import org.ldfi.campaign.EventLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures for how long this process has not run, as in a garbage collection, a swap or a paused machine. A timer that
 * fires late shows such a stall. Any thread may read the total.
 */
final class StallMeter {
    private static final long TICK_INTERVAL_MS = 100;
    /** A busy machine delays a timer by this much without any harm to an experiment. */
    private static final long TOLERATED_DELAY_MS = 100;

    /** After a stall of this length the leader takes the leases back, so the log should show the cause. */
    private static final long MIN_LOGGED_STALL_MS = 2_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(StallMeter.class);

    private final EventLoop loop;
    private long lastTickMs;
    private long totalMs;

    StallMeter(EventLoop loop) {
        this.loop = loop;
        this.lastTickMs = loop.getTimeMs();
    }

    /** Calls {@code onTick} at every tick, until the event loop stops. */
    void start(Runnable onTick) {
        recordTick();
        loop.schedule(TICK_INTERVAL_MS, () -> {
            start(onTick);
            onTick.run();
        });
    }

    /** Includes a stall that has just ended, since another thread may resume before the timer does. */
    synchronized long getTotalMs() {
        return getTotalMs(loop.getTimeMs());
    }

    private synchronized void recordTick() {
        long nowMs = loop.getTimeMs();
        if (nowMs - lastTickMs > MIN_LOGGED_STALL_MS) {
            LOGGER.info(
                    "this process did not run for {} ms, as in a garbage collection or on a busy machine",
                    nowMs - lastTickMs);
        }
        totalMs = getTotalMs(nowMs);
        lastTickMs = nowMs;
    }

    private long getTotalMs(long nowMs) {
        return totalMs + Math.max(0, nowMs - lastTickMs - TICK_INTERVAL_MS - TOLERATED_DELAY_MS);
    }
}
