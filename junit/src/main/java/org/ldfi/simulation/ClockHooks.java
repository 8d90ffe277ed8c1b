package org.ldfi.simulation;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneId;
import java.util.Calendar;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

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

    public static long getCurrentTimeMs(InstantSource source) {
        return isReplaced(source) ? getCurrentTimeMs() : source.millis();
    }

    public static Instant getInstant() {
        VirtualClock clock = VirtualClock.CURRENT.get();
        return clock == null ? Instant.now() : clock.startInstant().plusMillis(readTimeMs());
    }

    public static Instant getInstant(InstantSource source) {
        return isReplaced(source) ? getInstant() : source.instant();
    }

    /** Returns null outside a simulation. */
    public static @Nullable Clock findVirtualClock() {
        return VirtualClock.CURRENT.get() == null ? null : resolveClock(Clock.system(ZoneId.systemDefault()));
    }

    /** Both arguments are references to {@code now}. {@code virtualReference} has captured {@link #findVirtualClock}. */
    public static Object selectReference(Object originalReference, Object virtualReference) {
        return VirtualClock.CURRENT.get() == null ? originalReference : virtualReference;
    }

    /** {@code realValue} is the result of {@code type}'s {@code now} in {@code zone}, which is null for the default zone. */
    public static Object resolveNow(@Nullable ZoneId zone, Object realValue, Class<?> type)
            throws ReflectiveOperationException {
        if (VirtualClock.CURRENT.get() == null) {
            return realValue;
        }
        Clock clock = Clock.system(zone == null ? ZoneId.systemDefault() : zone);
        return type.getMethod("now", Clock.class).invoke(null, resolveClock(clock));
    }

    /** {@code date} has just been created with the real time. */
    @SuppressWarnings("JavaUtilDate")
    public static void adjustDate(Date date) {
        if (VirtualClock.CURRENT.get() != null) {
            date.setTime(getCurrentTimeMs());
        }
    }

    public static Clock resolveClock(Clock clock) {
        return isReplaced(clock) ? ((InstantSource) ClockHooks::getInstant).withZone(clock.getZone()) : clock;
    }

    /** {@code calendar} has just been created with the real time. */
    public static void adjustCalendar(Calendar calendar) {
        if (VirtualClock.CURRENT.get() != null) {
            calendar.setTimeInMillis(getCurrentTimeMs());
        }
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

    public static void sleepNanos(long durationNanos) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context == null) {
            LockSupport.parkNanos(durationNanos);
        } else if (durationNanos > 0) {
            context.sleep((durationNanos - 1) / NANOS_PER_MS + 1);
        }
    }

    /** Only the jitter of a policy is seeded, because equal ids in two invocations could hide a duplicate. */
    public static double drawRandom() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context != null && PolicyHooks.isComputingInterval() ? context.drawJitter() : Math.random();
    }

    private static boolean isReplaced(@Nullable InstantSource source) {
        return source != null
                && VirtualClock.CURRENT.get() != null
                && (Clock.systemUTC().getClass().isInstance(source) || source.equals(InstantSource.system()));
    }

    /** A definition runs at virtual time 0. */
    private static long readTimeMs() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context == null ? 0 : context.readClockMs();
    }
}
