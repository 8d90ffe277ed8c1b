package org.ldfi.simulation;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** The readings of the system's clocks at virtual time 0. They are equal in all runs of one target. */
record VirtualClock(Instant startInstant, long startNanos) {
    /** Set while this thread defines or runs a simulation. */
    static final ThreadLocal<@Nullable VirtualClock> CURRENT = new ThreadLocal<>();

    static VirtualClock readSystemClocks() {
        return new VirtualClock(Instant.now().truncatedTo(ChronoUnit.MILLIS).plusMillis(1), System.nanoTime());
    }
}
