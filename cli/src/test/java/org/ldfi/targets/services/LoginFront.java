package org.ldfi.targets.services;

import java.util.function.BooleanSupplier;

/**
 * An entry service that logs in for its first request, and again after it has been idle for the spec's delay. The defective process handles
 * only a failure of the first login.
 */
final class LoginFront extends SimulatedFront {
    private final SimulatedSystem system;
    private final SystemSpec spec;
    private final BooleanSupplier isStalled;
    private Long lastRequestNanos;

    /** {@code isStalled} is called once for each request. A stalled request waits for the spec's delay, as on an overloaded machine. */
    LoginFront(SimulatedSystem system, SystemSpec spec, BooleanSupplier isStalled) {
        super(system, spec);
        this.system = system;
        this.spec = spec;
        this.isStalled = isStalled;
    }

    @Override
    int handleOrder(String orderId, String context) {
        if (isStalled.getAsBoolean()) {
            system.time.sleep(spec.delay());
        }
        boolean isFirstRequest = lastRequestNanos == null;
        boolean needsLogin = isFirstRequest
                || system.time.getNanos() - lastRequestNanos >= spec.delay().toNanos();
        boolean hasFailed = needsLogin && system.sendCall("store.0", "/login", context) != OK;
        lastRequestNanos = system.time.getNanos();
        return hasFailed && !isFirstRequest && spec.isDefective() ? ERROR : OK;
    }
}
