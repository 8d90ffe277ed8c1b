package org.ldfi.simulation;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Replaces the JDK's clocks and sleeps in instrumented code. In a simulation they are virtual. It is public only for that code. */
public final class ClockHooks {
    private static final long NANOS_PER_MS = 1_000_000;

    private ClockHooks() {}

    public static long getNanoTime() {
        VirtualClock clock = VirtualClock.CURRENT.get();
        return clock == null ? System.nanoTime() : clock.startNanos() + readTimeMs() * NANOS_PER_MS;
    }

    /** A circuit breaker measures each call. {@link SimulatedBreaker} shows the search when that time has an effect. */
    public static long getPolicyNanoTime() {
        VirtualClock clock = VirtualClock.CURRENT.get();
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return clock == null || context == null
                ? getNanoTime()
                : clock.startNanos() + context.getTimeMs() * NANOS_PER_MS;
    }

    public static long getCurrentTimeMs() {
        return VirtualClock.CURRENT.get() == null
                ? System.currentTimeMillis()
                : getInstant().toEpochMilli();
    }

    static Instant getInstant() {
        VirtualClock clock = VirtualClock.CURRENT.get();
        return clock == null ? Instant.now() : clock.startInstant().plusMillis(readTimeMs());
    }

    /** The JDK has read {@code realTimeMs} from the system's clock. */
    static long resolveTimeMs(long realTimeMs) {
        return isSimulatedRead() ? getCurrentTimeMs() : realTimeMs;
    }

    static Object resolveInstant(Object realInstant) {
        return isSimulatedRead() ? getInstant() : realInstant;
    }

    public static void sleepThread(long durationMs) throws InterruptedException {
        sleepThread(durationMs, 0);
    }

    public static void sleepThread(long durationMs, int nanos) throws InterruptedException {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        // The JDK's method throws at once for an interrupted thread or an invalid argument.
        if (context == null
                || durationMs < 0
                || nanos < 0
                || nanos >= NANOS_PER_MS
                || Thread.currentThread().isInterrupted()) {
            Thread.sleep(durationMs, nanos);
        } else {
            context.sleep(nanos > 0 && durationMs < Long.MAX_VALUE ? durationMs + 1 : durationMs);
        }
    }

    public static void sleepThread(Duration duration) throws InterruptedException {
        if (!duration.isNegative()) {
            sleepThread(TimeUnit.MILLISECONDS.convert(duration), (int) (duration.toNanosPart() % NANOS_PER_MS));
        }
    }

    public static void sleepThread(TimeUnit unit, long duration) throws InterruptedException {
        if (duration > 0) {
            sleepThread(unit.toMillis(duration), (int) (unit.toNanos(duration) % NANOS_PER_MS));
        }
    }

    public static void waitOnMonitor(Object monitor, long timeoutMs) throws InterruptedException {
        waitOnMonitor(monitor, timeoutMs, 0);
    }

    @SuppressWarnings("WaitNotInLoop")
    public static void waitOnMonitor(Object monitor, long timeoutMs, int nanos) throws InterruptedException {
        if (timeoutMs > 0 || nanos > 0) {
            ThreadHooks.refuseTimedWait("java.lang.Object.wait");
        }
        monitor.wait(timeoutMs, nanos);
    }

    /** Only the jitter of a policy is seeded, because equal ids in two invocations could hide a duplicate. */
    public static double drawRandom() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context != null && PolicyHooks.isComputingInterval() ? context.drawJitter() : Math.random();
    }

    private static boolean isSimulatedRead() {
        return VirtualClock.CURRENT.get() != null
                && JdkCall.findSimulatedCall()
                        .filter(call -> !call.isFromInitializer())
                        .isPresent();
    }

    /** A definition runs at virtual time 0. */
    private static long readTimeMs() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context == null ? 0 : context.readClockMs();
    }
}
