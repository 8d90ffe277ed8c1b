package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.bulkhead.BulkheadConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig;
import io.github.resilience4j.circuitbreaker.CircuitBreakerConfig.SlidingWindowType;
import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.solver.FailingSet;

/** Compares the search with the exhaustive one, on seeded programs with retries, fallbacks, branches, deadlines and hidden state. */
class RandomProgramsTest {
    private static final int SERVICE_COUNT = 4;
    private static final FaultFilter ALL_KINDS = new FaultFilter(
            Stream.of("crash drop-request drop-response outage partition hang error service-error".split(" "))
                    .map(FaultKind::parse)
                    .toList(),
            List.of(),
            List.of());

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("programs.count", 24));
    }

    /** Each call has more injection points with mid-run crashes, so the exhaustive search takes longer. */
    static LongStream listFewSeeds() {
        return listSeeds().limit(listSeeds().count() / 4);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void failingSetsEqualThoseOfTheExhaustiveSearch(long seed) {
        assertExactSearch(new SimulationTarget(simulation -> defineProgram(simulation, seed)), seed, seed % 2 == 1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void breakersAndBulkheadsKeepTheSearchExact(long seed) {
        assertExactSearch(new SimulationTarget(simulation -> definePolicyProgram(simulation, seed, false)), seed, true);
    }

    @ParameterizedTest
    @MethodSource("listFewSeeds")
    void jitterZonesDelaysAndMidRunCrashesKeepTheSearchExact(long seed) {
        SimulationTarget target = new SimulationTarget(simulation -> {
            if (seed % 3 == 0) {
                definePolicyProgram(simulation, seed, true);
                simulation.setZones("front", "a", "b").setZones("back", "b", "a");
            } else {
                defineProgram(simulation, seed);
                simulation
                        .setZones("s2", "a", "b")
                        .setZones("s3", "a")
                        .setHosts("s1", "n")
                        .setHosts("s3", "m", "n");
            }
            simulation.setServiceDelayMs(25);
        });
        List<FaultKind> kinds = Stream.of(
                        "drop-response crash-during crash-before service-delay zone-outage host-outage".split(" "))
                .map(FaultKind::parse)
                .toList();

        assertExactSearch(target, 2, new FaultFilter(kinds, List.of(), List.of()), seed % 2 == 1 || seed % 3 == 0);
    }

    @Test
    @ExpectedFailure
    void midRunCrashOfOverlappingHandlersThatShareAnObjectGivesAVerdict() {
        jitterZonesDelaysAndMidRunCrashesKeepTheSearchExact(149);
    }

    private static void assertExactSearch(SimulationTarget target, long seed, boolean mayHideState) {
        assertExactSearch(target, seed % 3 == 0 ? 3 : 2, seed % 3 == 1 ? ALL_KINDS : FaultFilter.DEFAULT, mayHideState);
    }

    private static void assertExactSearch(
            SimulationTarget target, int maxFaults, FaultFilter filter, boolean mayHideState) {
        // Without an audit, nothing repairs a wrong prediction.
        LocalResult result = new LocalCampaign(() -> target)
                .setMaxFaults(maxFaults)
                .setFilter(filter)
                .setAuditCount(0)
                .run();

        assertThat(result.verdict()).as("%s", result.notices()).isNotEqualTo(LocalResult.Verdict.INCOMPLETE);
        assertThat(result.notices())
                .as("broken promises")
                .allMatch(notice -> mayHideState && notice.contains("structured"));
        assertThat(result.findings()).allMatch(finding -> finding.judgement().outcome() == Outcome.VIOLATION);
        assertThat(result.failingSets().streamSets().map(FailingSet::faults))
                .containsExactlyInAnyOrderElementsOf(
                        new ExhaustiveSearch(() -> target, EvidenceChecker::judgeRun, filter, maxFaults, maxFaults, 1)
                                .findFailingSets(1, Request.EMPTY)
                                .failingSets());
    }

    private static void defineProgram(Simulation simulation, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int index = 0; index < SERVICE_COUNT; index++) {
            Handler handler = generateHandler(random, index + 1, 1);
            if (seed % 4 == 1 && random.nextBoolean()) {
                AtomicInteger callCount = new AtomicInteger();
                int maxCallCount = random.nextInt(2, 5);
                simulation.addService(
                        "s" + index,
                        random.nextInt(1, 4),
                        context -> callCount.incrementAndGet() > maxCallCount ? "error" : handler.handle(context));
            } else {
                simulation.addService("s" + index, random.nextInt(1, 4), handler);
            }
        }
        Handler first = generateCall(random, 0);
        Handler second = generateHandler(random, 0, 2);
        Handler recovery = generateCall(random, 0);
        simulation.assertAtMost("writes", random.nextInt(2, 6)).setClient(context -> {
            if (!context.runParallel(first).contains("error")) {
                return second.handle(context);
            }
            // Only runs with faults reach this branch, which passes a result to its parent outside its response.
            List<String> responses = new ArrayList<>();
            if (seed % 2 == 1) {
                context.runParallel(
                        branch -> branch.runParallel(recovery).contains("error") || responses.add("ok") ? "done" : "");
            }
            return responses.get(0);
        });
    }

    /** The client calls {@code front} several times, in part at once, and its replicas protect their calls of {@code back}. */
    private static void definePolicyProgram(Simulation simulation, long seed, boolean hasJitter) {
        SplittableRandom random = new SplittableRandom(seed);
        CircuitBreakerConfig config = CircuitBreakerConfig.custom()
                .slidingWindowType(
                        random.nextInt(5) == 0 ? SlidingWindowType.TIME_BASED : SlidingWindowType.COUNT_BASED)
                .slidingWindowSize(random.nextInt(2, 12))
                .minimumNumberOfCalls(random.nextInt(1, 7))
                .failureRateThreshold(random.nextInt(20, 101))
                .slowCallRateThreshold(50)
                .slowCallDurationThreshold(Duration.ofMillis(random.nextInt(6) == 0 ? 15 : 60_000))
                .waitDurationInOpenState(Duration.ofMillis(random.nextInt(4) == 0 ? random.nextInt(10, 200) : 60_000))
                .permittedNumberOfCallsInHalfOpenState(1)
                .build();
        BulkheadConfig bulkheadConfig = BulkheadConfig.custom()
                .maxConcurrentCalls(random.nextInt(4) == 0 ? random.nextInt(1, 4) : 25)
                .maxWaitDuration(Duration.ofMillis(random.nextInt(2) * 10L))
                .build();
        RetryConfig.Builder<Object> retryBuilder =
                RetryConfig.custom().maxAttempts(random.nextInt(1, 4)).retryExceptions(CallFailedException.class);
        long waitMs = random.nextInt(3) * 5L;
        RetryConfig retryConfig = (hasJitter
                        ? retryBuilder.intervalFunction(IntervalFunction.ofExponentialRandomBackoff(waitMs + 10, 2))
                        : retryBuilder.waitDuration(Duration.ofMillis(waitMs)))
                .build();
        Supplier<Handler> handlers = () -> {
            CircuitBreaker breaker = CircuitBreaker.of("back", config);
            Bulkhead bulkhead = Bulkhead.of("back", bulkheadConfig);
            Retry retry = Retry.of("back", retryConfig);
            return context -> {
                try {
                    return bulkhead.executeSupplier(
                            Retry.decorateSupplier(retry, breaker.decorateSupplier(() -> context.call("back", 20))));
                } catch (CallFailedException e) {
                    return "degraded";
                }
            };
        };
        simulation.addService("back", random.nextInt(1, 4), context -> "ok");
        if (random.nextBoolean()) {
            simulation.addService("front", 2, handlers.get());
        } else {
            simulation.addStatefulService("front", 2, handlers);
        }
        long timeoutMs = random.nextInt(15, 90);
        long offsetMs = random.nextInt(3) * 11L;
        Retry retry =
                Retry.of("front", RetryConfig.from(retryConfig).maxAttempts(3).build());
        Handler call = context -> retry.executeSupplier(() -> context.call("front", timeoutMs));
        Handler delayedCall = context -> {
            context.sleep(offsetMs);
            return call.handle(context);
        };
        boolean isParallel = random.nextBoolean();
        simulation.setClient(context ->
                isParallel && context.runParallel(delayedCall, call).contains("error") ? "ok" : call.handle(context));
    }

    /** The handler calls only the services from {@code firstIndex} on. */
    private static Handler generateHandler(SplittableRandom random, int firstIndex, int depth) {
        if (firstIndex == SERVICE_COUNT || random.nextInt(5) == 0) {
            boolean writes = random.nextBoolean();
            return context -> {
                context.sleep(context.getRandom().nextInt(5));
                if (writes) {
                    context.incrementCounter("writes");
                }
                return "ok";
            };
        }
        if (depth == 0) {
            return generateCall(random, firstIndex);
        }
        Handler first = generateHandler(random, firstIndex, depth - 1);
        Handler second = generateHandler(random, firstIndex, depth - 1);
        long deadlineMs = random.nextInt(30, 400);
        return switch (random.nextInt(4)) {
            case 0 -> context -> first.handle(context).equals("ok") ? second.handle(context) : "degraded";
            case 1 -> context -> context.runParallel(first, second).equals(List.of("error", "error")) ? "error" : "ok";
            case 2 -> context -> context.runWithDeadline(deadlineMs, first);
            default ->
                context -> {
                    try {
                        return first.handle(context);
                    } catch (CallFailedException e) {
                        String failure = e.getMessage();
                        return context.runWithDeadline(deadlineMs, branch -> failure + second.handle(branch));
                    }
                };
        };
    }

    private static Handler generateCall(SplittableRandom random, int firstIndex) {
        int index = random.nextInt(firstIndex, SERVICE_COUNT);
        int maxAttemptCount = random.nextInt(1, 4);
        long timeoutMs = (long) (SERVICE_COUNT - index) * random.nextInt(20, 60);
        return context -> {
            for (int count = 1; count < maxAttemptCount; count++) {
                try {
                    return context.call("s" + index, timeoutMs);
                } catch (CallFailedException e) {
                    context.sleep(count);
                }
            }
            return context.call("s" + index, timeoutMs);
        };
    }
}
