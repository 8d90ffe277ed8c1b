package org.ldfi.junit;

import static org.assertj.core.api.Assertions.assertThat;

import io.github.resilience4j.core.IntervalFunction;
import io.github.resilience4j.retry.Retry;
import io.github.resilience4j.retry.RetryConfig;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.platform.engine.TestExecutionResult;
import org.ldfi.simulation.CallFailedException;
import org.ldfi.simulation.Simulation;

/** The outcome of a test whose runs keep state, block, or leave the simulation. */
class EscapedRunsTest {
    @Test
    void cacheThatTheFirstRunFillsIsNoPass() {
        assertThat(getFailure("retainedCache")).hasMessageContainingAll("not deterministic", "run/rates@1");
    }

    @Test
    void backgroundRetryNamesItsFaultSetAndItsLine() {
        assertThat(getFailure("backgroundRetry"))
                .hasMessageContainingAll("runAsync", "EscapedRunsTest.java", "another thread", ":billing");
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void blockedHandlerFailsOnlyItsOwnTest() {
        try {
            assertThat(getFailure("blockedClient")).hasMessageContainingAll("INCOMPLETE", "maxDurationSeconds");
            assertThat(LdfiExtensionTest.runCase(Cases.class, "jitteredRetry").getStatus())
                    .isEqualTo(TestExecutionResult.Status.SUCCESSFUL);
        } finally {
            Cases.RESPONSE.complete("ok");
        }
    }

    @Test
    void testTemplateIsRefusedWithItsAlternatives() {
        assertThat(LdfiExtensionTest.runCases(Cases.class, "repeatedTest"))
                .anyMatch(result -> result.getThrowable().toString().contains("'requests' and 'seeds'"));
    }

    private static Throwable getFailure(String methodName) {
        return LdfiExtensionTest.runCase(Cases.class, methodName).getThrowable().orElseThrow();
    }

    /** Surefire leaves out nested classes. */
    @SuppressWarnings("checkstyle:MethodName")
    static class Cases {
        static final CompletableFuture<String> RESPONSE = new CompletableFuture<>();

        private final Map<String, String> ratesByCurrency = new HashMap<>();

        @LdfiTest(maxFaults = 1)
        void retainedCache(Simulation simulation) {
            simulation.addService("rates", 2, context -> "1.10").addService("billing", 2, context -> "ok");
            simulation.setClient(context -> {
                ratesByCurrency.computeIfAbsent("EUR", currency -> context.call("rates", currency, 50));
                return PlaybackCode.createRetry(2).executeSupplier(() -> context.call("billing", 50));
            });
        }

        @LdfiTest(maxFaults = 1)
        void backgroundRetry(Simulation simulation) {
            simulation.addService("billing", 2, context -> "ok").setClient(context -> {
                try {
                    return context.call("billing", 50);
                } catch (CallFailedException e) {
                    CompletableFuture.runAsync(
                            () -> context.call("billing", 50), CompletableFuture.delayedExecutor(1, TimeUnit.HOURS));
                    return "accepted";
                }
            });
        }

        @LdfiTest(maxDurationSeconds = 1)
        void blockedClient(Simulation simulation) {
            simulation.setClient(context -> RESPONSE.join());
        }

        @LdfiTest(maxFaults = 1)
        void jitteredRetry(Simulation simulation) {
            Retry retry = Retry.of(
                    "billing",
                    RetryConfig.custom()
                            .intervalFunction(IntervalFunction.ofRandomized(20))
                            .build());
            simulation
                    .addService("billing", 2, context -> "ok")
                    .setClient(context -> retry.executeSupplier(() -> context.call("billing", 50)));
        }

        @LdfiTest
        @RepeatedTest(1)
        void repeatedTest(Simulation simulation) {
            simulation.setClient(context -> "ok");
        }
    }
}
