package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.bulkhead.BulkheadConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import io.github.resilience4j.timelimiter.TimeLimiter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

/** The policies of Resilience4j on the virtual clock. */
class Resilience4jTest {
    record Run(String response, boolean isStructured) {}

    @Test
    void breakerSeesAnEarlierFailureOfALaterBranch() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.of(
                            "b", createConfig().slidingWindowSize(2).build());
                    return context -> context.runParallel(
                                    branch -> callBreaker(branch, breaker, 50, 0, "ok"),
                                    branch -> callBreaker(branch, breaker, 5, 0, "ok"),
                                    branch -> callBreaker(branch, breaker, 0, 10, "fail"))
                            .toString();
                }))
                .isEqualTo(new Run("[CallNotPermittedException, ok, IllegalStateException]", true));
    }

    @Test
    void breakerAdmitsOneTrialCallAfterItsWait() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.of(
                            "b",
                            createConfig()
                                    .waitDurationInOpenState(Duration.ofSeconds(5))
                                    .permittedNumberOfCallsInHalfOpenState(1)
                                    .build());
                    Handler trial = branch -> callBreaker(branch, breaker, 200, 10, "ok");
                    return context -> List.of(
                                    callBreaker(context, breaker, 0, 0, "fail"),
                                    callBreaker(context, breaker, 4900, 0, "ok"),
                                    context.runParallel(trial, trial),
                                    breaker.getState())
                            .toString();
                }))
                .isEqualTo(new Run(
                        "[IllegalStateException, CallNotPermittedException, [ok, CallNotPermittedException], CLOSED]",
                        false));
    }

    @Test
    void slowCallOpensTheBreaker() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.of(
                            "b",
                            createConfig()
                                    .slowCallDurationThreshold(Duration.ofMillis(100))
                                    .build());
                    return context -> callBreaker(context, breaker, 0, 100, "ok")
                            + callBreaker(context, breaker, 0, 101, " slow ")
                            + breaker.getState();
                }))
                .isEqualTo(new Run("ok slow OPEN", false));
    }

    @Test
    void failuresLeaveATimeBasedWindow() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.of(
                            "b",
                            createConfig()
                                    .slidingWindowType(CircuitBreakerConfig.SlidingWindowType.TIME_BASED)
                                    .minimumNumberOfCalls(2)
                                    .build());
                    return context -> {
                        callBreaker(context, breaker, 0, 0, "fail");
                        callBreaker(context, breaker, 1000, 0, "fail");
                        String state = breaker.getState().name();
                        callBreaker(context, breaker, 0, 0, "fail");
                        return state + " " + breaker.getState();
                    };
                }))
                .isEqualTo(new Run("CLOSED OPEN", false));
    }

    @Test
    void explicitTransitionAndListenersHideTheState() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.ofDefaults("b");
                    return context -> {
                        breaker.reset();
                        return "ok";
                    };
                }))
                .isEqualTo(new Run("ok", false));
        assertThat(runService(() -> {
                    Retry retry = Retry.ofDefaults("r");
                    retry.getEventPublisher().onRetry(event -> {});
                    return context -> retry.executeSupplier(() -> "ok");
                }))
                .isEqualTo(new Run("ok", false));
    }

    @Test
    void bulkheadRejectsOnlyOverlappingCalls() {
        assertThat(runService(() -> createParallelCalls(createBulkhead(1, 0), 0, 0, 20)))
                .isEqualTo(new Run("[ok, BulkheadFullException, ok]", false));
        assertThat(runService(() -> createParallelCalls(createBulkhead(1, 0), 5, 0)))
                .isEqualTo(new Run("[BulkheadFullException, ok]", false));
        assertThat(runService(() -> createParallelCalls(createBulkhead(2, 0), 0, 0)))
                .isEqualTo(new Run("[ok, ok]", true));
    }

    @Test
    void bulkheadAdmitsWaitingCallsInOrderOfArrival() {
        assertThat(runService(() -> createParallelCalls(createBulkhead(1, 15), 2, 1, 0)))
                .isEqualTo(new Run("[BulkheadFullException, ok, ok]", false));
    }

    @Test
    void bulkheadThatAHandlerCreatesLimitsItsBranches() {
        assertThat(runService(() -> context ->
                        createParallelCalls(createBulkhead(1, 0), 0, 0).handle(context)))
                .isEqualTo(new Run("[ok, BulkheadFullException]", false));
    }

    @Test
    void timeLimiterEndsASlowBranch() {
        TimeLimiter limiter = TimeLimiter.of(Duration.ofMinutes(1));
        Retry retry = Retry.ofDefaults("r");
        for (long durationMs : List.of(60_000L, 60_001L)) {
            assertThat(runService(() -> context -> {
                        try {
                            return retry.executeCallable(
                                    limiter.decorateFutureSupplier(() -> context.startBranch(branch -> {
                                        branch.sleep(durationMs);
                                        return "ok";
                                    })));
                        } catch (TimeoutException e) {
                            return "late";
                        }
                    }))
                    .isEqualTo(new Run(durationMs == 60_000 ? "ok" : "late", true));
        }
    }

    @Test
    void retryOfATimeLimiterReachesTheNextReplica() {
        TimeLimiter limiter = TimeLimiter.of(Duration.ofSeconds(1));
        Retry retry = Retry.ofDefaults("r");
        SimulationTarget target = new SimulationTarget(simulation -> simulation
                .addService("stock", 3, context -> "ok")
                .setClient(context -> retry.executeCallable(limiter.decorateFutureSupplier(
                        () -> context.startBranch(branch -> branch.call("stock", 60_000))))));

        assertThat(target.run(new Experiment(
                                1, Request.EMPTY, FaultSet.parse(List.of("crash:stock.0", "crash:stock.1"))))
                        .passed())
                .isTrue();
    }

    @Test
    void realSleepDoesNotPassADeadline() {
        assertThat(runService(() -> context -> context.runWithDeadline(1, branch -> {
                            Thread.sleep(2);
                            return "ok";
                        }))
                        .response())
                .isNotEqualTo("ok");
    }

    @Test
    void futureWithoutGetIsRefused() {
        assertThatThrownBy(() -> runService(() -> context -> {
                    context.startBranch(branch -> "ok").cancel(true);
                    return "ok";
                }))
                .hasMessageContaining("must be get on its Future");
    }

    @Test
    void jitterDependsOnlyOnTheSeed() {
        List<Long> durationsMs = LongStream.of(1, 1, 2)
                .mapToObj(seed -> runJitteredRetry(seed, () -> ""))
                .peek(evidence -> assertThat(evidence.nondeterminism()).isNull())
                .map(evidence -> evidence.spans().get(0).endMs())
                .toList();

        assertThat(durationsMs.get(0)).isEqualTo(durationsMs.get(1)).isNotEqualTo(durationsMs.get(2));
        assertThat(durationsMs).allMatch(durationMs -> durationMs >= 100_000 && durationMs <= 301_000);
    }

    @Test
    void randomIdOfARetryIsNotSeeded() {
        assertThat(runJitteredRetry(1, () -> "id " + Math.random()).nondeterminism())
                .contains("run/store@1 started");
    }

    static Evidence runJitteredRetry(long seed, Supplier<String> inputs) {
        Retry retry = Retry.of(
                "r",
                RetryConfig.custom()
                        .intervalFunction(IntervalFunction.ofRandomized(100_000, 0.5))
                        .build());
        return new SimulationTarget(simulation -> simulation
                        .addService("store", 1, context -> "error")
                        .setClient(context -> retry.executeSupplier(() -> context.call("store", inputs.get(), 10))))
                .run(new Experiment(seed, Request.EMPTY, FaultSet.of()));
    }

    static CircuitBreakerConfig.Builder createConfig() {
        return CircuitBreakerConfig.custom().slidingWindowSize(1);
    }

    static Bulkhead createBulkhead(int maxCallCount, long maxWaitMs) {
        return Bulkhead.of(
                "b",
                BulkheadConfig.custom()
                        .maxConcurrentCalls(maxCallCount)
                        .maxWaitDuration(Duration.ofMillis(maxWaitMs))
                        .build());
    }

    /** Each call holds its permit for 10 ms. */
    static Handler createParallelCalls(Bulkhead bulkhead, Integer... startTimesMs) {
        List<Integer> delaysMs = List.of(startTimesMs);
        return context -> context.runParallel(delaysMs.stream()
                        .<Handler>map(delayMs -> branch -> {
                            branch.sleep(delayMs);
                            return catchException(
                                    Bulkhead.decorateSupplier(bulkhead, () -> performWork(branch, 10, "ok")));
                        })
                        .toArray(Handler[]::new))
                .toString();
    }

    static String callBreaker(
            CallContext context, CircuitBreaker breaker, long delayMs, long durationMs, String response) {
        context.sleep(delayMs);
        return catchException(breaker.decorateSupplier(() -> performWork(context, durationMs, response)));
    }

    private static String performWork(CallContext context, long durationMs, String response) {
        context.sleep(durationMs);
        if (response.equals("fail")) {
            throw new IllegalStateException();
        }
        return response;
    }

    private static String catchException(Supplier<String> call) {
        try {
            return call.get();
        } catch (RuntimeException e) {
            return e.getClass().getSimpleName();
        }
    }

    static Run runService(Supplier<Handler> handlers) {
        AtomicReference<String> response = new AtomicReference<>();
        Evidence evidence = new SimulationTarget(simulation -> simulation
                        .addStatefulService("service", 1, handlers)
                        .setClient(context -> response.getAndSet(context.call("service", 1_000_000))))
                .run(new Experiment(1, Request.EMPTY, FaultSet.of()));
        assertThat(evidence.nondeterminism()).isNull();
        return new Run(response.get(), evidence.structured());
    }
}
