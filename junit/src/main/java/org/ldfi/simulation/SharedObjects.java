package org.ldfi.simulation;

import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the state of circuit breakers and bulkheads on the {@link Timeline} of one run. The objects themselves do not change, so other
 * threads can use them meanwhile. The evidence shows the state of those that handlers capture; any other is attached at its first use.
 */
final class SharedObjects {
    // Names, because each module of Resilience4j may be absent.
    static final String BREAKER_CLASS = "io.github.resilience4j.circuitbreaker.internal.CircuitBreakerStateMachine";
    static final String BULKHEAD_CLASS = "io.github.resilience4j.bulkhead.internal.SemaphoreBulkhead";

    private final SimulationRun run;
    private final Set<Object> checkedStaticValues = Collections.newSetFromMap(new IdentityHashMap<>());
    private final IdentityHashMap<Object, Object> statesByPolicy = new IdentityHashMap<>();
    private final IdentityHashMap<Object, SimulatedBreaker> breakersByPolicy = new IdentityHashMap<>();
    private final IdentityHashMap<Object, Supplier<Object>> resolversByMetrics = new IdentityHashMap<>();
    private final Map<String, Integer> countsByName = new HashMap<>();
    private final Set<Long> timerDelaysMs = new TreeSet<>();
    /** While a policy is being attached, the hooks leave it and its copy unchanged. */
    private boolean isAttaching;

    SharedObjects(SimulationRun run) {
        this.run = run;
    }

    /** Attaches the objects of {@code handler} before the run starts, and returns whether the evidence shows all its state. */
    boolean attachHandler(String ownerName, Handler handler) {
        return Captures.hasOnlyVisibleState(handler, object -> attachObject(ownerName, object));
    }

    /** Returns whether the evidence shows all the state that is reachable from {@code root}. */
    boolean hasOnlyVisibleState(Object root) {
        return Captures.hasOnlyVisibleState(root, statesByPolicy::containsKey);
    }

    void checkStaticValue(Object value) {
        if (run.isStructured && checkedStaticValues.add(value) && !hasOnlyVisibleState(value)) {
            run.isStructured = false;
        }
    }

    /** Starts the timers that the breakers test. */
    void startTimers(CallContext root) {
        timerDelaysMs.forEach(root::startTimer);
    }

    Object resolveState(Object policy, Object realState) {
        if (isAttaching) {
            return realState;
        }
        attachAtUse(policy);
        return statesByPolicy.getOrDefault(policy, realState);
    }

    Object resolveMetrics(Object metrics) {
        Supplier<Object> resolver = isAttaching ? null : resolversByMetrics.get(metrics);
        return resolver == null ? metrics : resolver.get();
    }

    void registerMetrics(Object metrics, Supplier<Object> resolver) {
        resolversByMetrics.put(metrics, resolver);
    }

    /** Keeps {@code copy}, the breaker of a {@link BreakerReplay}, on its real state. */
    void registerCopy(Object copy, Object realState) {
        statesByPolicy.put(copy, realState);
    }

    boolean simulateTransition(Object policy, String methodName, @Nullable Object argument) {
        if (isAttaching) {
            return false;
        }
        attachAtUse(policy);
        SimulatedBreaker breaker = breakersByPolicy.get(policy);
        if (breaker != null) {
            breaker.performTransition(methodName, argument);
        }
        return breaker != null;
    }

    /** The key of such an object depends on the order of the uses, so the evidence cannot show its state. */
    private void attachAtUse(Object policy) {
        if (!statesByPolicy.containsKey(policy)) {
            run.isStructured = false;
            attachObject("a handler", policy);
        }
    }

    /** Returns whether {@code object} is a circuit breaker or a bulkhead. */
    private boolean attachObject(String ownerName, Object object) {
        String className = object.getClass().getName();
        if (!className.equals(BULKHEAD_CLASS) && !className.equals(BREAKER_CLASS)) {
            return false;
        } else if (statesByPolicy.containsKey(object)) {
            return true;
        }
        isAttaching = true;
        try {
            if (className.equals(BULKHEAD_CLASS)) {
                statesByPolicy.put(object, new SimulatedSemaphore(object, createKey(ownerName, object), run));
            } else {
                SimulatedBreaker breaker = new SimulatedBreaker(object, createKey(ownerName, object), run);
                breakersByPolicy.put(object, breaker);
                statesByPolicy.put(object, breaker.createStateReference());
                timerDelaysMs.add(breaker.getTimerDelayMs());
            }
        } catch (SimulationRun.InvalidUseError e) {
            run.recordError(e);
            throw e;
        } finally {
            isAttaching = false;
        }
        return true;
    }

    private String createKey(String ownerName, Object object) {
        String name = object + " in " + ownerName;
        int number = countsByName.merge(name, 1, Integer::sum);
        return number == 1 ? name : name + " #" + number;
    }
}
