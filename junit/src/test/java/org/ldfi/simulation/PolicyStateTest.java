package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.ldfi.simulation.Resilience4jTest.callBreaker;
import static org.ldfi.simulation.Resilience4jTest.createBulkhead;
import static org.ldfi.simulation.Resilience4jTest.createConfig;
import static org.ldfi.simulation.Resilience4jTest.runService;

import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.bulkhead.BulkheadRegistry;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig.TransitionCheckResult;
import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.ratelimiter.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.simulation.Resilience4jTest.Run;

/** Objects of Resilience4j that no handler captures directly, or whose state changes without a call. */
class PolicyStateTest {
    private static final Bulkhead STATIC_BULKHEAD = createBulkhead(1, 0);
    private static final CircuitBreaker STATIC_BREAKER =
            CircuitBreaker.of("static", createConfig().build());

    @Test
    void bulkheadRejectsHoweverItIsReached() {
        List<Supplier<Supplier<Bulkhead>>> definitions =
                List.of(() -> () -> STATIC_BULKHEAD, () -> Optional.of(createBulkhead(1, 0))::orElseThrow, () -> {
                    BulkheadRegistry registry = BulkheadRegistry.of(STATIC_BULKHEAD.getBulkheadConfig());
                    return () -> registry.bulkhead("b");
                });
        for (Supplier<Supplier<Bulkhead>> definition : definitions) {
            assertThat(runService(() -> {
                        Supplier<Bulkhead> bulkhead = definition.get();
                        Handler call = branch -> bulkhead.get().executeSupplier(() -> {
                            branch.sleep(10);
                            return "ok";
                        });
                        return context -> context.runParallel(call, call).toString();
                    }))
                    .isEqualTo(new Run("[ok, error]", false));
        }
    }

    @Test
    void metricsOfABulkheadShowItsSimulatedPermits() {
        assertThat(runService(() -> {
                    Bulkhead bulkhead = createBulkhead(3, 0);
                    Bulkhead.Metrics metrics = bulkhead.getMetrics();
                    return context -> bulkhead.executeSupplier(() -> "free: " + metrics.getAvailableConcurrentCalls());
                }))
                .isEqualTo(new Run("free: 2", false));
    }

    @Test
    void crashReleasesThePermit() {
        SimulationTarget target = new SimulationTarget(simulation -> {
            Bulkhead bulkhead = createBulkhead(1, 0);
            simulation
                    .addService("database", 1, context -> "ok")
                    .addService("shop", 2, context -> bulkhead.executeSupplier(() -> context.call("database", 10)))
                    .setClient(context -> {
                        try {
                            return context.call("shop", 100);
                        } catch (CallFailedException e) {
                            return context.call("shop", 100);
                        }
                    });
        });
        FaultSet faults = FaultSet.parse(List.of("crash-before:shop@1#call-database-1"));

        assertThat(target.run(new Experiment(1, Request.EMPTY, faults)).passed())
                .isTrue();
    }

    @Test
    void staticBreakerRecoversInVirtualTimeAndStaysUnchanged() {
        assertThat(runService(() -> context -> callBreaker(context, STATIC_BREAKER, 0, 0, "fail") + " "
                        + callBreaker(context, STATIC_BREAKER, 59_000, 0, "ok") + " "
                        + callBreaker(context, STATIC_BREAKER, 2000, 0, "ok")))
                .isEqualTo(new Run("IllegalStateException CallNotPermittedException ok", false));
        assertThat(STATIC_BREAKER.getMetrics().getNumberOfBufferedCalls()).isZero();
    }

    @Test
    void scheduledTransitionsTakeVirtualTime() {
        CircuitBreakerConfig config = createConfig()
                .enableAutomaticTransitionFromOpenToHalfOpen()
                .maxWaitDurationInHalfOpenState(Duration.ofSeconds(10))
                .build();

        assertThat(runService(() -> {
                            CircuitBreaker breaker = CircuitBreaker.of("b", config);
                            return context -> {
                                callBreaker(context, breaker, 0, 0, "fail");
                                List<CircuitBreaker.State> states = new ArrayList<>();
                                for (long delayMs : List.of(59_999L, 1L, 9_999L, 1L, 60_000L)) {
                                    context.sleep(delayMs);
                                    states.add(breaker.getState());
                                }
                                return states.toString();
                            };
                        })
                        .response())
                .isEqualTo("[OPEN, HALF_OPEN, HALF_OPEN, OPEN, HALF_OPEN]");
    }

    @Test
    void breakerRecoversHoweverItWasOpened() {
        CircuitBreakerConfig config = CircuitBreakerConfig.custom()
                .transitionOnResult(
                        result -> result.isLeft() && result.getLeft().equals("overloaded")
                                ? TransitionCheckResult.transitionToOpenAndWaitFor(Duration.ofMinutes(1))
                                : TransitionCheckResult.noTransition())
                .slowCallRateThreshold(1)
                .minimumNumberOfCalls(1)
                .build();
        List<Consumer<CircuitBreaker>> openers = List.of(
                CircuitBreaker::transitionToOpenState,
                breaker -> breaker.transitionToOpenStateFor(Duration.ofMinutes(1)),
                breaker -> breaker.executeSupplier(() -> "overloaded"),
                breaker -> breaker.onSuccess(1, TimeUnit.HOURS));
        for (Consumer<CircuitBreaker> opener : openers) {
            for (boolean opensBeforeRun : List.of(false, true)) {
                assertThat(runService(() -> {
                            CircuitBreaker breaker = CircuitBreaker.of("b", config);
                            if (opensBeforeRun) {
                                opener.accept(breaker);
                            }
                            return context -> {
                                if (!opensBeforeRun) {
                                    opener.accept(breaker);
                                }
                                return callBreaker(context, breaker, 59_000, 0, "ok") + " "
                                        + callBreaker(context, breaker, 2000, 0, "ok");
                            };
                        }))
                        .isEqualTo(new Run("CallNotPermittedException ok", false));
            }
        }
    }

    @Test
    void consumersGetEachEventOnce() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.of(
                            "b",
                            createConfig()
                                    .permittedNumberOfCallsInHalfOpenState(1)
                                    .build());
                    List<Object> events = new ArrayList<>();
                    breaker.getEventPublisher().onEvent(event -> events.add(event.getEventType()));
                    return context -> {
                        callBreaker(context, breaker, 0, 0, "fail");
                        callBreaker(context, breaker, 0, 0, "ok");
                        callBreaker(context, breaker, 61_000, 0, "ok");
                        return events.toString();
                    };
                }))
                .isEqualTo(new Run(
                        "[ERROR, FAILURE_RATE_EXCEEDED, STATE_TRANSITION, NOT_PERMITTED, STATE_TRANSITION, SUCCESS, STATE_TRANSITION]",
                        false));
    }

    @Test
    void storedMetricsFollowLaterCalls() {
        assertThat(runService(() -> {
                    CircuitBreaker breaker = CircuitBreaker.ofDefaults("b");
                    CircuitBreaker.Metrics initialMetrics = breaker.getMetrics();
                    return context -> {
                        callBreaker(context, breaker, 0, 0, "fail");
                        CircuitBreaker.Metrics laterMetrics = breaker.getMetrics();
                        callBreaker(context, breaker, 0, 0, "fail");
                        return initialMetrics.getNumberOfFailedCalls() + " " + laterMetrics.getNumberOfFailedCalls();
                    };
                }))
                .isEqualTo(new Run("2 2", false));
    }

    @Test
    void jitterOfABreakerRepeats() {
        CircuitBreakerConfig config = createConfig()
                .waitIntervalFunctionInOpenState(IntervalFunction.ofRandomized(1000))
                .build();

        assertThat(runService(() -> {
                            CircuitBreaker breaker = CircuitBreaker.of("b", config);
                            return context -> {
                                int rejectionCount = 0;
                                callBreaker(context, breaker, 0, 0, "fail");
                                while (!callBreaker(context, breaker, 20, 0, "ok")
                                        .equals("ok")) {
                                    rejectionCount++;
                                }
                                return String.valueOf(rejectionCount);
                            };
                        })
                        .response())
                .asInt()
                .isBetween(25, 75);
    }

    @Test
    void jitterIgnoresTheDrawsOfOtherThreads() {
        AtomicBoolean isRunning = new AtomicBoolean(true);
        CompletableFuture<Void> draws = CompletableFuture.runAsync(() -> {
            while (isRunning.get()) {
                IntervalFunction.ofRandomized(1000).apply(1);
            }
        });
        try {
            for (long seed = 0; seed < 200; seed++) {
                assertThat(Resilience4jTest.runJitteredRetry(seed, () -> "").nondeterminism())
                        .isNull();
            }
        } finally {
            isRunning.set(false);
            draws.join();
        }
    }

    @Test
    void rateLimiterIsRefused() {
        assertThatThrownBy(() ->
                        runService(() -> context -> RateLimiter.ofDefaults("r").executeSupplier(() -> "ok")))
                .hasMessageContainingAll("does not support", "RateLimiter");
    }
}
