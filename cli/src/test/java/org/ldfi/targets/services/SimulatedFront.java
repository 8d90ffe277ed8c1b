package org.ldfi.targets.services;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.ldfi.targets.services.SystemSpec.Behavior;

/** One process of the entry service of a {@link SimulatedSystem}. A restart replaces it. */
class SimulatedFront {
    static final int OK = 200;
    static final int ERROR = 500;

    private static final Duration TIMER_INTERVAL = Duration.ofMillis(250);

    final Set<String> corruptedOrders = new HashSet<>();
    boolean isRunning = true;

    private final SimulatedSystem system;
    private final SystemSpec spec;
    private int requestCount;
    private int failureCount;
    private long breakerEndNanos;
    private Long lastSuccessNanos;
    private int missedHealthCheckCount;

    SimulatedFront(SimulatedSystem system, SystemSpec spec) {
        this.system = system;
        this.spec = spec;
        runTimers();
    }

    private void runTimers() {
        scheduleTask(TIMER_INTERVAL, () -> {
            if (spec.hasPoll()) {
                callService("cache.0", "/config", null);
            }
            if (spec.behavior() == Behavior.FALLBACK_AFTER_HEALTH_CHECKS
                    || spec.behavior() == Behavior.RARE_FAILURE_AFTER_HEALTH_CHECKS
                    || spec.behavior() == Behavior.RARE_CORRUPTION_AFTER_HEALTH_CHECKS) {
                missedHealthCheckCount = callService("store.0", "/health", null) ? 0 : missedHealthCheckCount + 1;
            }
            runTimers();
        });
    }

    int handleOrder(String orderId, String context) {
        requestCount++;
        if (spec.cacheReplicaCount() > 0) {
            callService("cache." + requestCount % spec.cacheReplicaCount(), "/item", context);
        }
        return processOrder(orderId, context) ? OK : ERROR;
    }

    boolean isViolated(String orderId) {
        return corruptedOrders.contains(orderId);
    }

    private boolean processOrder(String orderId, String context) {
        boolean isCorrect = !spec.isDefective();
        String charge = "/charge?id=" + orderId;
        return switch (spec.behavior()) {
            case NO_FALLBACK -> callStore(context) || (isCorrect && callService("backup.0", "/item", context));
            case NO_FAILOVER ->
                callService("store." + requestCount % 2, "/item", context)
                        || callService("store." + (requestCount + (isCorrect ? 1 : 0)) % 2, "/item", context);
            case DUPLICATE_RETRY -> callService("store.0", charge, context) || callService("store.1", charge, context);
            case LATE_DUPLICATE_RETRY ->
                callService("store.0", charge, context) || deferWork(() -> callService("store.0", charge, context));
            case LATE_EXIT -> callStore(context) || deferWork(() -> isRunning = isCorrect);
            case LATE_CORRUPTION -> callStore(context) || isCorrect || deferWork(() -> corruptedOrders.add(orderId));
            case EXIT_AFTER_LASTING_FAULT ->
                retryInBackground(context, system.time.getNanos() + spec.delay().toNanos());
            case COLD_CACHE -> requestCount > 1 || callStore(context) || isCorrect;
            case WARM_CACHE -> callStore(context) || requestCount == 1 || isCorrect;
            case POISONED_CACHE -> callWithBreaker(context);
            case LEAKED_CONNECTION -> {
                boolean hasConnection = isCorrect || failureCount < spec.threshold();
                failureCount += hasConnection && !callStore(context) ? 1 : 0;
                yield hasConnection;
            }
            case PERIODIC_FLUSH -> {
                callStore(context);
                yield requestCount % spec.threshold() != 0 || callService("store.0", "/flush", context) || isCorrect;
            }
            case UNTRACED_FALLBACK ->
                callStore(context) || callService("backup.0", "/item", isCorrect ? context : null);
            case LATE_UNTRACED_FALLBACK ->
                callStore(context) || deferWork(() -> callService("backup.0", "/item", isCorrect ? context : null));
            case FALLBACK_AFTER_HEALTH_CHECKS ->
                missedHealthCheckCount < 3
                        ? callStore(context) || callService("backup.0", "/item", context)
                        : callService("backup.0", "/snapshot", context) && isCorrect;
            case RARE_FAILURE_AFTER_MARK_DOWN ->
                !isMarkedDown(context)
                        || (callService("backup.0", "/snapshot", context) && (isCorrect || ++failureCount % 5 != 0));
            case RANDOM_FAILURE -> callStore(context) || isCorrect || system.random.nextInt(3) > 0;
            case RARE_FAILURE_AFTER_HEALTH_CHECKS ->
                missedHealthCheckCount < 3
                        ? callStore(context) || callService("backup.0", "/item", context)
                        : isCorrect || ++failureCount % 5 != 0;
            case RARE_CORRUPTION_AFTER_HEALTH_CHECKS ->
                missedHealthCheckCount < 3
                        ? callStore(context) || callService("backup.0", "/item", context)
                        : isCorrect || ++failureCount % 5 != 0 || corruptedOrders.add(orderId);
            case LATE_DEADLOCK ->
                (callStore(context) || deferWork(() -> system.isBackupDeadlocked = !isCorrect))
                        && (callService("backup.0", "/item", context) || !system.isBackupDeadlocked);
            case UNRENEWED_RETRY_BUDGET -> callWithRetryBudget(context);
            case LATCHED_BREAKER -> callWithFailFastBreaker(context);
        };
    }

    /** After a failure the defective process serves errors for good, and the correct one skips the call for the spec's delay. */
    private boolean callWithBreaker(String context) {
        if (spec.isDefective() && failureCount > 0) {
            return false;
        }
        if (system.time.getNanos() >= breakerEndNanos && !callStore(context)) {
            failureCount++;
            breakerEndNanos = system.time.getNanos() + spec.delay().toNanos();
        }
        return true;
    }

    /** Consecutive failures spend the budget. In the correct process a success renews it, and the defective one then rejects all requests. */
    private boolean callWithRetryBudget(String context) {
        if (spec.isDefective() && failureCount >= spec.threshold()) {
            return false;
        }
        if (callStore(context)) {
            failureCount = spec.isDefective() ? failureCount : 0;
            return true;
        }
        return ++failureCount <= spec.threshold() && callService("backup.0", "/item", context);
    }

    /** Consecutive failures open the breaker. The correct one then skips the call for the spec's delay, and the defective one rejects requests for good. */
    private boolean callWithFailFastBreaker(String context) {
        if (system.time.getNanos() < breakerEndNanos) {
            return !spec.isDefective();
        }
        failureCount = callStore(context) ? 0 : failureCount + 1;
        if (failureCount >= spec.threshold()) {
            failureCount = 0;
            breakerEndNanos = spec.isDefective()
                    ? Long.MAX_VALUE
                    : system.time.getNanos() + spec.delay().toNanos();
        }
        return true;
    }

    /** At {@code deadlineNanos} the correct process gives up, and the defective one exits. */
    private boolean retryInBackground(String context, long deadlineNanos) {
        if (!callStore(context)) {
            if (system.time.getNanos() < deadlineNanos) {
                scheduleTask(TIMER_INTERVAL, () -> retryInBackground(context, deadlineNanos));
            } else {
                isRunning = !spec.isDefective();
            }
        }
        return true;
    }

    /** Only requests observe the store, and only one that was up can be marked down. */
    private boolean isMarkedDown(String context) {
        lastSuccessNanos = callStore(context) ? Long.valueOf(system.time.getNanos()) : lastSuccessNanos;
        return lastSuccessNanos != null
                && system.time.getNanos() - lastSuccessNanos > spec.lateWindow().toNanos() * 9 / 10;
    }

    private boolean callStore(String context) {
        return callService("store.0", "/item", context);
    }

    private boolean callService(String instance, String target, String context) {
        return system.sendCall(instance, target, context) == OK;
    }

    /** Returns true, for a request that succeeds at once. */
    private boolean deferWork(Runnable work) {
        scheduleTask(spec.delay(), work);
        return true;
    }

    void scheduleTask(Duration delay, Runnable work) {
        system.time.scheduleTask(delay, () -> {
            if (isRunning) {
                work.run();
            }
        });
    }
}
