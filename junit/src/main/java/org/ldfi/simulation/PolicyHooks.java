package org.ldfi.simulation;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives each object of Resilience4j that a handler uses its state in that run. It is public only for instrumented code. */
public final class PolicyHooks {
    private static final Pattern INTERVAL_CLASS = Pattern.compile(
            "io\\.github\\.resilience4j\\.(core\\.Interval|retry\\.internal\\.RetryImpl).*|.*\\.SimulatedBreaker");

    private PolicyHooks() {}

    /** Returns the value of the field that has the state of the circuit breaker or bulkhead {@code policy}. */
    public static Object resolveState(Object policy, Object realState) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context == null ? realState : context.getRun().sharedObjects.resolveState(policy, realState);
    }

    /** Returns the object that has the present values of a circuit breaker's {@code metrics}. */
    public static Object resolveMetrics(Object metrics) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context == null ? metrics : context.getRun().sharedObjects.resolveMetrics(metrics);
    }

    /** Returns false if {@code breaker} must make the transition itself. */
    public static boolean simulateTransition(Object breaker, String methodName, @Nullable Object argument) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        return context != null && context.getRun().sharedObjects.simulateTransition(breaker, methodName, argument);
    }

    public static void refusePolicy(Object policy) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null) {
            throw context.getRun()
                    .recordInvalidUse("a simulation does not support the "
                            + policy.getClass().getSimpleName()
                            + " of Resilience4j, which needs real time or threads; leave it out of the simulated code");
        }
    }

    /** Returns whether the running handler is inside a function that computes a policy's wait interval. */
    static boolean isComputingInterval() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .takeWhile(name -> !name.equals(SimulationRun.class.getName()))
                        .anyMatch(INTERVAL_CLASS.asMatchPredicate()));
    }
}
