package org.ldfi.simulation;

import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig.SlidingWindowType;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig.TransitionCheckResult;
import io.github.resilience4j.circuitbreaker.event.CircuitBreakerEvent;
import io.github.resilience4j.core.EventProcessor;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.ldfi.simulation.BreakerReplay.Action;
import org.ldfi.simulation.BreakerReplay.Operation;
import org.ldfi.simulation.Timeline.Moment;

/**
 * Takes the place of the state object in a Resilience4j circuit breaker. A {@link BreakerReplay} makes each decision. Tests of counters show
 * the search what the decision depends on; where counts do not determine it, the evidence becomes unstructured.
 */
final class SimulatedBreaker {
    private final CircuitBreaker breaker;
    private final CircuitBreakerConfig config;
    private final String key;
    private final SimulationRun run;
    private final BreakerReplay replay;
    private final Map<Integer, Long> waitsMsByAttempt = new HashMap<>();

    SimulatedBreaker(Object breaker, String key, SimulationRun run) {
        this.breaker = (CircuitBreaker) breaker;
        this.config = this.breaker.getCircuitBreakerConfig();
        this.key = key;
        this.run = run;
        this.replay = new BreakerReplay(this.breaker, this::getWaitMs, run.clock.startInstant());
        run.sharedObjects.registerCopy(replay.breaker, BreakerReplay.getStateReference(replay.breaker));
        replay.replayEvents(List.of(), -1);
        registerMetrics(this.breaker.getMetrics());
    }

    /** Returns what the breaker's methods read in place of its field {@code stateReference}. */
    Object createStateReference() {
        Class<?> stateType = BreakerReplay.getStateObject(breaker).getClass();
        return new AtomicReference<>(Proxy.newProxyInstance(
                stateType.getClassLoader(),
                stateType.getInterfaces(),
                (unused, method, arguments) -> invokeStateMethod(method, arguments)));
    }

    /** {@code methodName} is a public method of the breaker, and {@code argument} is its duration or instant. */
    void performTransition(String methodName, @Nullable Object argument) {
        CallContext context = run.getCurrentContext();
        Action action = switch (methodName) {
            case "reset" -> Action.RESET;
            case "transitionToClosedState" -> Action.CLOSE;
            case "transitionToOpenState" -> Action.OPEN;
            case "transitionToOpenStateFor", "transitionToOpenStateUntil" -> Action.OPEN_FOR;
            case "transitionToHalfOpenState" -> Action.HALF_OPEN;
            case "transitionToForcedOpenState" -> Action.FORCE_OPEN;
            case "transitionToDisabledState" -> Action.DISABLE;
            case "transitionToMetricsOnlyState" -> Action.METRICS_ONLY;
            default -> throw run.recordInvalidUse("a simulation does not support " + methodName + " on " + key);
        };
        Object wait = argument instanceof Instant end ? Duration.between(ClockHooks.getInstant(), end) : argument;
        long durationMs = wait instanceof Duration duration ? TimeUnit.MILLISECONDS.convert(duration) : 0;
        Operation operation = new Operation(action, CallContext.limitDurationMs(durationMs));
        run.isStructured = false;
        Moment moment = context.createMoment();
        run.timeline.recordEvent(key, moment, operation);
        replayUntil(moment);
        replay.applyOperation(operation);
        publishEvents();
    }

    /** Returns the time until which no call is slow, none leaves a time-based window, and an open breaker stays open. */
    long getTimerDelayMs() {
        long delayMs =
                Math.min(getWaitMs(1), config.getSlowCallDurationThreshold().toMillis());
        return isCountBased() ? delayMs : Math.min(delayMs, config.getSlidingWindowSize() * 1000L - 1);
    }

    /** Each replay must draw the same jitter. */
    private long getWaitMs(int attempt) {
        return waitsMsByAttempt.computeIfAbsent(attempt, unused -> {
            run.breakerJitterPosition = 31L * key.hashCode() + attempt;
            try {
                return config.getWaitIntervalFunctionInOpenState().apply(attempt);
            } finally {
                run.breakerJitterPosition = null;
            }
        });
    }

    private @Nullable Object invokeStateMethod(Method method, Object[] arguments) throws Throwable {
        CallContext context = run.getCurrentContext();
        run.isStructured &= replay.isInitiallyUnused() && !Captures.hasEventConsumers(breaker);
        switch (method.getName()) {
            case "onSuccess" -> recordOutcome(context, Action.SUCCEED, ": successes", arguments);
            case "onError" -> recordOutcome(context, Action.FAIL, ": failures", arguments);
            case "releasePermission" ->
                run.timeline.recordEvent(key, context.createMoment(), new Operation(Action.RELEASE, 0));
            case "handlePossibleTransition" -> {
                TransitionCheckResult result = (TransitionCheckResult) arguments[0];
                if (result.isTransitionToOpen() && breaker.getState() == CircuitBreaker.State.CLOSED) {
                    performTransition(
                            "transitionToOpenStateFor",
                            result.getWaitDuration() == null ? result.getWaitUntil() : result.getWaitDuration());
                }
            }
            case "acquirePermission", "tryAcquirePermission" -> {
                Object state = readState(context);
                run.timeline.recordEvent(key, context.createMoment(), new Operation(Action.ACQUIRE, 0));
                try {
                    return Fields.invokeMethod(state, method, arguments);
                } finally {
                    publishEvents();
                }
            }
            case "getMetrics" -> {
                run.isStructured = false;
                replayUntil(context.createMoment());
                return registerMetrics(replay.breaker.getMetrics());
            }
            default -> {
                run.isStructured &= method.getName().equals("getState");
                return Fields.invokeMethod(readState(context), method, arguments);
            }
        }
        return null;
    }

    /** Makes {@code metrics} follow the present metrics of the replay, although each replay creates new objects. */
    private Object registerMetrics(Object metrics) {
        int index = replay.metricsHistory.size() - 1;
        run.sharedObjects.registerMetrics(metrics, () -> {
            run.isStructured = false;
            replayUntil(run.getCurrentContext().createMoment());
            return replay.metricsHistory.get(Math.min(index, replay.metricsHistory.size() - 1));
        });
        return metrics;
    }

    /** Takes 1 ms, because a test of a counter sees only strictly earlier additions. */
    private void recordOutcome(CallContext context, Action action, String counterSuffix, Object[] arguments) {
        Operation operation = new Operation(action, ((TimeUnit) arguments[1]).toMillis((Long) arguments[0]));
        // The timer covers only a duration that has passed on the virtual clock.
        run.isStructured &= operation.durationMs()
                <= Math.max(
                        context.getTimeMs(),
                        config.getSlowCallDurationThreshold().toMillis());
        Moment moment = context.createMoment().delayToNextMs();
        run.timeline.recordEvent(key, moment, operation);
        context.addToSharedCounter(key + counterSuffix);
        context.addToSharedCounter(key + ": calls");
        context.sleep(1);
        if (Captures.hasEventConsumers(breaker)) {
            replayUntil(moment);
            replay.applyOperation(operation);
            publishEvents();
        }
    }

    private Object readState(CallContext context) {
        boolean areCountsDecisive = areCountsDecisive(context);
        run.isStructured &= areCountsDecisive;
        replayUntil(context.createMoment());
        return BreakerReplay.getStateObject(replay.breaker);
    }

    private void replayUntil(Moment moment) {
        if (Captures.hasEventConsumers(breaker)) {
            replay.subscribeToEvents();
        }
        replay.replayEvents(run.timeline.readEvents(key, moment), moment.timeMs());
    }

    /** Gives the consumers of the breaker the events of the operation that followed the last replay. */
    @SuppressWarnings("unchecked")
    private void publishEvents() {
        if (!Captures.hasEventConsumers(breaker)) {
            return;
        }
        if (replay.findScheduledTimeMs().isPresent()) {
            throw run.recordInvalidUse("a simulation does not support event consumers on the " + key
                    + " together with automaticTransitionFromOpenToHalfOpenEnabled or maxWaitDurationInHalfOpenState,"
                    + " because they would run on another thread; register no consumer in the test");
        }
        EventProcessor<CircuitBreakerEvent> processor =
                (EventProcessor<CircuitBreakerEvent>) breaker.getEventPublisher();
        for (CircuitBreakerEvent event : replay.getPublishedEvents()) {
            try {
                processor.processEvent(event);
            } catch (RuntimeException e) {
                // Resilience4j does not pass the exception of a consumer to the caller either.
                run.exceptions.add(e);
            }
        }
    }

    /** Returns whether the results of its tests determine the state, whatever the order and the times of the outcomes. */
    private boolean areCountsDecisive(CallContext context) {
        if (context.testTimer(getTimerDelayMs())) {
            return false;
        }
        int windowSize = isCountBased() ? config.getSlidingWindowSize() : Integer.MAX_VALUE;
        int callCount = Math.min(config.getMinimumNumberOfCalls(), windowSize);
        if (!context.testSharedCounter(key + ": failures", computeMinFailureCount(callCount))
                || !context.testSharedCounter(key + ": calls", callCount)) {
            // No window has reached the threshold.
            return true;
        }
        while (callCount < windowSize && context.testSharedCounter(key + ": calls", callCount + 1)) {
            callCount++;
        }
        // The breaker is open if the last window reaches the threshold even with all successes in it.
        return !context.testSharedCounter(key + ": successes", callCount - computeMinFailureCount(callCount) + 1);
    }

    /** Returns how many of {@code callCount} calls must fail to open the breaker, with the arithmetic of Resilience4j. */
    private int computeMinFailureCount(int callCount) {
        int failureCount = 1;
        while (failureCount * 100.0f / callCount < config.getFailureRateThreshold()) {
            failureCount++;
        }
        return failureCount;
    }

    private boolean isCountBased() {
        return config.getSlidingWindowType() == SlidingWindowType.COUNT_BASED;
    }
}
