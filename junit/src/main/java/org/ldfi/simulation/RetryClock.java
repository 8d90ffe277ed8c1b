package org.ldfi.simulation;

import io.github.resilience4j.retry.internal.RetryImpl;

/** Moves the backoff of Resilience4j's {@code Retry} to the virtual clock. Outside a handler it still takes real time. */
final class RetryClock {
    private RetryClock() {}

    /** Needs Resilience4j 2 on the class path. */
    static void installSleepFunction() {
        RetryImpl.setSleepFunction(durationMs -> {
            CallContext context = SimulationRun.CURRENT_CONTEXT.get();
            if (context == null) {
                Thread.sleep(durationMs);
            } else {
                context.sleep(durationMs);
            }
        });
    }
}
