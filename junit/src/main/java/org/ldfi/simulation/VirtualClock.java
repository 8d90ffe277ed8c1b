package org.ldfi.simulation;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The readings of the system's clocks at virtual time 0. They are equal in all runs of one target with one seed. */
record VirtualClock(Instant startInstant, long startNanos) {
    /** Set while this thread defines or runs a simulation. */
    static final ThreadLocal<@Nullable VirtualClock> CURRENT = new ThreadLocal<>();

    private static final Instant FIXED_INSTANT = Instant.parse("2026-01-01T12:00:00Z");
    private static final long NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

    /** Returns the next whole seconds of the real clocks, with which a test may have created its tokens and deadlines. */
    static VirtualClock readSystemClocks() {
        return new VirtualClock(
                Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1),
                (Math.floorDiv(System.nanoTime(), NANOS_PER_SECOND) + 1) * NANOS_PER_SECOND);
    }

    /** Returns a clock whose date is equal in all processes. */
    static VirtualClock createFixedClock() {
        return new VirtualClock(FIXED_INSTANT, readSystemClocks().startNanos);
    }

    /** Returns this clock, later by the fraction of a second that {@code seed} selects. */
    VirtualClock withPhase(long seed) {
        int phaseMs = new SplittableRandom(seed).nextInt(1000);
        return new VirtualClock(startInstant.plusMillis(phaseMs), startNanos + TimeUnit.MILLISECONDS.toNanos(phaseMs));
    }
}
