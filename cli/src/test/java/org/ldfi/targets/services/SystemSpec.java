package org.ldfi.targets.services;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A {@link SimulatedSystem}. {@code front} calls {@code store} as its {@code behavior} says, and before that tolerates any failure of {@code cache}.
 *
 * @param isDefective false for the correct twin
 * @param threshold the size of a batch or a pool
 * @param delay the delay of late work, which is less than {@code lateWindow}
 * @param hasPoll whether {@code front} keeps calling {@code cache} without a trace context
 */
record SystemSpec(
        long seed,
        Behavior behavior,
        boolean isDefective,
        int threshold,
        Duration delay,
        Duration lateWindow,
        Duration callTimeout,
        int cacheReplicaCount,
        boolean hasPoll,
        boolean isDeclaredStateless) {
    /** Each constant names the defect. The twin does the same work correctly. */
    enum Behavior {
        NO_FALLBACK(true),
        NO_FAILOVER(false),
        DUPLICATE_RETRY(false),
        LATE_DUPLICATE_RETRY(false),
        LATE_EXIT(true),
        LATE_CORRUPTION(false),
        EXIT_AFTER_LASTING_FAULT(false),
        COLD_CACHE(false),
        WARM_CACHE(false),
        POISONED_CACHE(false),
        LEAKED_CONNECTION(false),
        PERIODIC_FLUSH(false),
        UNTRACED_FALLBACK(true),
        LATE_UNTRACED_FALLBACK(true),
        FALLBACK_AFTER_HEALTH_CHECKS(false),
        RARE_FAILURE_AFTER_MARK_DOWN(true),
        RANDOM_FAILURE(true),
        RARE_FAILURE_AFTER_HEALTH_CHECKS(false),
        UNRENEWED_RETRY_BUDGET(false),
        LATCHED_BREAKER(false),
        RARE_CORRUPTION_AFTER_HEALTH_CHECKS(false),
        LATE_DEADLOCK(false);

        final boolean isStateless;

        Behavior(boolean isStateless) {
            this.isStateless = isStateless;
        }
    }

    /** Consecutive seeds go through all behaviors. */
    static SystemSpec generateSpec(long seed, boolean isDefective) {
        SplittableRandom random = new SplittableRandom(seed);
        Behavior behavior = Behavior.values()[Math.floorMod(seed, Behavior.values().length)];
        int windowMs = random.nextInt(1500, 4000);
        int cacheReplicaCount = random.nextInt(3);
        return new SystemSpec(
                seed,
                behavior,
                isDefective,
                random.nextInt(2, 17),
                Duration.ofMillis(random.nextInt(10, windowMs * 3 / 4)),
                Duration.ofMillis(windowMs),
                Duration.ofMillis(random.nextInt(100, 2000)),
                cacheReplicaCount,
                random.nextInt(4) == 0,
                behavior.isStateless && random.nextBoolean());
    }

    int getStoreReplicaCount() {
        return behavior == Behavior.NO_FAILOVER || behavior == Behavior.DUPLICATE_RETRY ? 2 : 1;
    }

    /** Fixed ports allow only one copy, and need no reservation. Nothing listens on them or connects to them. */
    String formatServicesFile() {
        return """
                version: 1
                late_window_ms: %d
                stateless: %b
                request: {service: front, path: '/order?id=${run_id}'}
                expect: {command: '$SIMULATED'}
                services:
                """.formatted(lateWindow.toMillis(), isDeclaredStateless)
                + formatService("front", 1, 10)
                + formatService("store", getStoreReplicaCount(), 20)
                + formatService("backup", 1, 30)
                + formatService("cache", Math.max(1, cacheReplicaCount), 40);
    }

    private static String formatService(String name, int replicaCount, int firstPort) {
        return IntStream.range(firstPort, firstPort + replicaCount)
                .mapToObj(port -> "{listen: " + port + ", upstream: " + (port + 100) + "}")
                .collect(Collectors.joining(", ", "  " + name + ": {start: '$SIMULATED', instances: [", "]}\n"));
    }
}
