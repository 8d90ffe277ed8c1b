package org.ldfi.targets.services;

import java.time.Duration;

/** An entry service whose health checks mark {@code store.0} down after five consecutive failures, and up after one success. */
abstract class MarkDownFront extends SimulatedFront {
    /** For the subclass: how many requests it has served while {@code store.0} was marked down. */
    int markedDownCount;

    private final SimulatedSystem system;
    private int missedCount;

    MarkDownFront(SimulatedSystem system, SystemSpec spec) {
        super(system, spec);
        this.system = system;
        scheduleHealthCheck();
    }

    private void scheduleHealthCheck() {
        scheduleTask(Duration.ofMillis(300), () -> {
            checkHealth();
            scheduleHealthCheck();
        });
    }

    final void checkHealth() {
        missedCount = system.sendCall("store.0", "/health", null) == OK ? 0 : missedCount + 1;
    }

    final boolean isMarkedDown() {
        return missedCount >= 5;
    }
}
