package org.ldfi.simulation;

import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreaker.State;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.circuitbreaker.IllegalStateTransitionException;
import io.github.resilience4j.circuitbreaker.event.CircuitBreakerEvent;
import io.github.resilience4j.core.IntervalFunction;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.ldfi.simulation.Timeline.Event;

/** Computes the state of a circuit breaker at a virtual time, by applying its earlier operations to a new one of Resilience4j. */
final class BreakerReplay {
    final CircuitBreaker breaker;
    /** The metrics of each state since the start, in order. An open state shares them with its predecessor. */
    final List<Object> metricsHistory = new ArrayList<>();

    private final RuntimeException failure = new RuntimeException("a recorded failure");
    private final CircuitBreakerConfig source;
    private final List<Operation> initialOperations;
    private final List<CircuitBreakerEvent> publishedEvents = new ArrayList<>();
    private boolean isSubscribed;
    private long timeMs;
    private long stateStartMs;

    enum Action {
        ACQUIRE,
        RELEASE,
        SUCCEED,
        FAIL,
        RESET,
        CLOSE,
        OPEN,
        OPEN_FOR,
        HALF_OPEN,
        FORCE_OPEN,
        DISABLE,
        METRICS_ONLY
    }

    record Operation(Action action, long durationMs) {}

    /** The operations are classified already, so the copy has no predicates. It starts no thread. */
    BreakerReplay(CircuitBreaker original, IntervalFunction waitIntervals, Instant startInstant) {
        source = original.getCircuitBreakerConfig();
        CircuitBreakerConfig config = CircuitBreakerConfig.custom()
                .slidingWindowType(source.getSlidingWindowType())
                .slidingWindowSize(source.getSlidingWindowSize())
                .minimumNumberOfCalls(source.getMinimumNumberOfCalls())
                .failureRateThreshold(source.getFailureRateThreshold())
                .slowCallRateThreshold(source.getSlowCallRateThreshold())
                .slowCallDurationThreshold(source.getSlowCallDurationThreshold())
                .permittedNumberOfCallsInHalfOpenState(source.getPermittedNumberOfCallsInHalfOpenState())
                .waitIntervalFunctionInOpenState(waitIntervals)
                .writableStackTraceEnabled(source.isWritableStackTraceEnabled())
                .build();
        InstantSource instants = () -> Instant.ofEpochMilli(timeMs);
        Clock clock = instants.withZone(ZoneOffset.UTC);
        // Since Resilience4j 2.3, the configuration has the clock too.
        if (hasConfigField("clock")) {
            Fields.writeField(config, "clock", clock);
        }
        breaker = CircuitBreaker.of(original.getName(), config);
        Fields.writeField(breaker, "clock", clock);
        initialOperations = listInitialOperations(original, startInstant);
    }

    @SuppressWarnings("unchecked")
    static AtomicReference<Object> getStateReference(CircuitBreaker breaker) {
        return (AtomicReference<Object>) Fields.readField(breaker, "stateReference");
    }

    static Object getStateObject(CircuitBreaker breaker) {
        return Objects.requireNonNull(getStateReference(breaker).get());
    }

    /** Returns whether the breaker starts closed and without calls. */
    boolean isInitiallyUnused() {
        return initialOperations.isEmpty();
    }

    /** Puts {@link #breaker} into its state at {@code endMs}, after {@code events}. */
    void replayEvents(List<Event> events, long endMs) {
        timeMs = 0;
        breaker.reset();
        metricsHistory.clear();
        metricsHistory.add(breaker.getMetrics());
        initialOperations.forEach(this::applyOperation);
        for (Event event : events) {
            advanceClock(event.moment().timeMs());
            try {
                applyOperation((Operation) event.value());
            } catch (IllegalStateTransitionException e) {
                // The handler has received this exception, and the state is unchanged.
            }
        }
        advanceClock(endMs);
        publishedEvents.clear();
    }

    void applyOperation(Operation operation) {
        State previousState = breaker.getState();
        switch (operation.action()) {
            case ACQUIRE -> breaker.tryAcquirePermission();
            case RELEASE -> breaker.releasePermission();
            case SUCCEED -> breaker.onSuccess(operation.durationMs(), TimeUnit.MILLISECONDS);
            case FAIL -> breaker.onError(operation.durationMs(), TimeUnit.MILLISECONDS, failure);
            case RESET -> breaker.reset();
            case CLOSE -> breaker.transitionToClosedState();
            case OPEN -> breaker.transitionToOpenState();
            case OPEN_FOR -> breaker.transitionToOpenStateFor(Duration.ofMillis(operation.durationMs()));
            case HALF_OPEN -> breaker.transitionToHalfOpenState();
            case FORCE_OPEN -> breaker.transitionToForcedOpenState();
            case DISABLE -> breaker.transitionToDisabledState();
            case METRICS_ONLY -> breaker.transitionToMetricsOnlyState();
        }
        if (breaker.getState() != previousState) {
            stateStartMs = timeMs;
        }
        if (!breaker.getMetrics().equals(metricsHistory.get(metricsHistory.size() - 1))) {
            metricsHistory.add(breaker.getMetrics());
        }
    }

    /** Starts to collect the events of the copy, except those of outcomes, which the original publishes itself. */
    void subscribeToEvents() {
        if (!isSubscribed) {
            isSubscribed = true;
            breaker.getEventPublisher()
                    .onStateTransition(publishedEvents::add)
                    .onReset(publishedEvents::add)
                    .onCallNotPermitted(publishedEvents::add)
                    .onFailureRateExceeded(publishedEvents::add)
                    .onSlowCallRateExceeded(publishedEvents::add);
        }
    }

    /** Returns the events since the end of the last replay. */
    List<CircuitBreakerEvent> getPublishedEvents() {
        return List.copyOf(publishedEvents);
    }

    /** Returns the time at which the scheduler of Resilience4j would end the present state. */
    Optional<Long> findScheduledTimeMs() {
        State state = breaker.getState();
        long maxHalfOpenMs = source.getMaxWaitDurationInHalfOpenState().toMillis();
        if (state == State.OPEN && source.isAutomaticTransitionFromOpenToHalfOpenEnabled()) {
            return Optional.of(getOpenEnd(breaker).toEpochMilli());
        }
        return state == State.HALF_OPEN && maxHalfOpenMs > 0
                ? Optional.of(stateStartMs + maxHalfOpenMs)
                : Optional.empty();
    }

    private void advanceClock(long endMs) {
        for (Optional<Long> scheduledMs = findScheduledTimeMs();
                scheduledMs.isPresent() && scheduledMs.get() <= endMs;
                scheduledMs = findScheduledTimeMs()) {
            timeMs = Math.max(timeMs, scheduledMs.get());
            applyOperation(new Operation(breaker.getState() == State.OPEN ? Action.HALF_OPEN : getHalfOpenExit(), 0));
        }
        timeMs = endMs;
    }

    private Action getHalfOpenExit() {
        String field = "transitionToStateAfterWaitDuration";
        return hasConfigField(field) && Fields.readField(source, field) == State.CLOSED ? Action.CLOSE : Action.OPEN;
    }

    /** Returns operations that give a new breaker the state of {@code original}. */
    private static List<Operation> listInitialOperations(CircuitBreaker original, Instant startInstant) {
        State state = original.getState();
        CircuitBreaker.Metrics metrics = original.getMetrics();
        int failureCount = metrics.getNumberOfFailedCalls();
        int successCount = metrics.getNumberOfSuccessfulCalls();
        if (state != State.OPEN && (metrics.getNumberOfSlowCalls() > 0 || Math.min(failureCount, successCount) > 0)) {
            throw new SimulationRun.InvalidUseError(
                    "a simulation does not support the " + original
                            + ", whose window has calls of different outcomes from before the run; call its reset in the test method");
        }
        List<Action> actions = new ArrayList<>(
                switch (state) {
                    case CLOSED, OPEN -> List.of();
                    case HALF_OPEN -> List.of(Action.OPEN, Action.HALF_OPEN);
                    case FORCED_OPEN -> List.of(Action.FORCE_OPEN);
                    case DISABLED -> List.of(Action.DISABLE);
                    case METRICS_ONLY -> List.of(Action.METRICS_ONLY);
                });
        actions.addAll(Collections.nCopies(successCount + failureCount, Action.ACQUIRE));
        actions.addAll(Collections.nCopies(successCount, Action.SUCCEED));
        actions.addAll(Collections.nCopies(failureCount, Action.FAIL));
        List<Operation> operations = new ArrayList<>();
        actions.forEach(action -> operations.add(new Operation(action, 0)));
        if (state == State.OPEN) {
            long remainingMs = TimeUnit.MILLISECONDS.convert(Duration.between(startInstant, getOpenEnd(original)));
            operations.add(new Operation(Action.OPEN_FOR, CallContext.limitDurationMs(remainingMs)));
        }
        return operations;
    }

    private static Instant getOpenEnd(CircuitBreaker openBreaker) {
        return (Instant) Fields.readField(getStateObject(openBreaker), "retryAfterWaitDuration");
    }

    private static boolean hasConfigField(String name) {
        return Stream.of(CircuitBreakerConfig.class.getDeclaredFields())
                .anyMatch(field -> field.getName().equals(name));
    }
}
