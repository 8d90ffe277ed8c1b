package org.ldfi.targets.services;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** An entry service whose defect shows only in what follows a fault. The spec's delay is the lifetime of its breaker, cache or state. */
final class RecoveringFront extends SimulatedFront {
    static final int UNAVAILABLE = 503;

    /** Each constant names the defect. The twin does the same work correctly. */
    enum Defect {
        LATCHED_BREAKER,
        BREAKER_WITHOUT_FALLBACK,
        BREAKER_SKIPS_RETRY,
        CACHED_ERROR,
        LEAK_ON_TIMEOUT,
        CALL_WITHOUT_TIMEOUT,
        LOST_SCRIPT,
        STUCK_LOCK,
        ABANDONED_TRANSACTION,
        CUMULATIVE_BREAKER_NEVER_CLOSES
    }

    private final SimulatedSystem system;
    private final SystemSpec spec;
    private final Defect defect;
    /** For each connection of a FIFO pool, the orders of its open transaction. */
    private final Deque<List<String>> connections = new ArrayDeque<>();

    private int scriptStartCount;
    private int failureCount;
    private long expiryNanos;

    RecoveringFront(SimulatedSystem system, SystemSpec spec, Defect defect) {
        super(system, spec);
        this.system = system;
        this.spec = spec;
        this.defect = defect;
        Stream.generate(ArrayList<String>::new).limit(spec.threshold()).forEach(connections::add);
    }

    @Override
    int handleOrder(String orderId, String context) {
        boolean isOpen = system.time.getNanos() < expiryNanos;
        return switch (defect) {
            case LATCHED_BREAKER -> !isOpen && callWithBreaker(context, true, spec.isDefective()) ? OK : UNAVAILABLE;
            case CUMULATIVE_BREAKER_NEVER_CLOSES ->
                !isOpen && (callWithBreaker(context, false, spec.isDefective()) || callService("backup.0", context))
                        ? OK
                        : UNAVAILABLE;
            case BREAKER_WITHOUT_FALLBACK -> {
                if (!isOpen) {
                    callWithBreaker(context, true, false);
                }
                yield isOpen && spec.isDefective() ? ERROR : OK;
            }
            case BREAKER_SKIPS_RETRY -> retryOnBackup(context, isOpen) ? OK : ERROR;
            case CACHED_ERROR -> {
                boolean hasFailed = isOpen || !callService("store.0", context);
                expiryNanos = hasFailed && !isOpen && spec.isDefective() ? computeExpiryNanos() : expiryNanos;
                yield hasFailed ? UNAVAILABLE : OK;
            }
            case LEAK_ON_TIMEOUT -> failureCount < spec.threshold() && callWithPool(context) ? OK : UNAVAILABLE;
            case CALL_WITHOUT_TIMEOUT -> failureCount < spec.threshold() && callInWorker(context) ? OK : UNAVAILABLE;
            case LOST_SCRIPT -> runScript(context);
            case STUCK_LOCK -> updateUnderLock(context);
            case ABANDONED_TRANSACTION -> commitOrder(orderId, context);
        };
    }

    /** {@code countsConsecutive} says whether a success clears the count of failures. */
    private boolean callWithBreaker(String context, boolean countsConsecutive, boolean staysOpen) {
        boolean hasPassed = callService("store.0", context);
        failureCount = hasPassed ? (countsConsecutive ? 0 : failureCount) : failureCount + 1;
        if (failureCount >= spec.threshold()) {
            failureCount = 0;
            expiryNanos = staysOpen ? Long.MAX_VALUE : computeExpiryNanos();
        }
        return hasPassed;
    }

    /** The correct process has a retry budget, and the defective one a breaker that also stops first attempts. */
    private boolean retryOnBackup(String context, boolean isOpen) {
        return spec.isDefective()
                ? !isOpen && (callWithBreaker(context, true, false) || callService("backup.0", context))
                : callWithBreaker(context, true, false) || (!isOpen && callService("backup.0", context));
    }

    private boolean callWithPool(String context) {
        long startNanos = system.time.getNanos();
        boolean hasPassed = callService("store.0", context);
        boolean hasTimedOut =
                system.time.getNanos() - startNanos >= spec.callTimeout().toNanos();
        failureCount += hasTimedOut && spec.isDefective() ? 1 : 0;
        return hasPassed;
    }

    /** A dropped call blocks its worker. The correct process frees it without closing the connection. */
    private boolean callInWorker(String context) {
        OptionalInt status = system.sendCallWithoutTimeout(
                "store.0", "/item", context, () -> failureCount -= spec.isDefective() ? 1 : 0);
        failureCount += status.isEmpty() && spec.isDefective() ? 1 : 0;
        return status.orElse(UNAVAILABLE) == OK;
    }

    /** The first request loads a script into the memory of the store. Only the correct process loads it again. */
    private int runScript(String context) {
        if (!callService("store.0", context)) {
            return UNAVAILABLE;
        }
        scriptStartCount = scriptStartCount == 0 || !spec.isDefective() ? system.storeStartCount : scriptStartCount;
        return scriptStartCount == system.storeStartCount ? OK : ERROR;
    }

    /** If the release fails, only the correct process takes the lock over. */
    private int updateUnderLock(String context) {
        if (!system.storedKeys.add("lock") && spec.isDefective()) {
            return ERROR;
        }
        if (callService("store.0", context)) {
            system.storedKeys.remove("lock");
        }
        return OK;
    }

    private int commitOrder(String orderId, String context) {
        List<String> abandonedOrders = connections.remove();
        connections.add(abandonedOrders);
        if (callService("store.0", context)) {
            corruptedOrders.addAll(abandonedOrders);
            return OK;
        }
        if (spec.isDefective()) {
            abandonedOrders.add(orderId);
        }
        return UNAVAILABLE;
    }

    private long computeExpiryNanos() {
        return system.time.getNanos() + spec.delay().toNanos();
    }

    private boolean callService(String instance, String context) {
        return system.sendCall(instance, "/item", context) == OK;
    }
}
