package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Fault;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;

/** Simulated retry budgets whose failures look like a defect, and defects beside a budget. */
@Execution(ExecutionMode.CONCURRENT)
class RetryBudgetSimulationTest extends SimulationTestBase {
    /** The balancer sends one of {@code period} requests to {@code store.0}. Only time renews the budget. With a slow renewal, an error status needs no retry. */
    @ParameterizedTest
    @CsvSource({"4, 3, 1", "3, 3, 5"})
    void aRetryBudgetBehindAWeightedBalancerPasses(int period, int retryLimit, int renewalMinutes)
            throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));

        assertPass(runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int requestCount;
            private int retryCount;

            @Override
            int handleOrder(String orderId, String context) {
                int index = requestCount++ % period == 0 ? 0 : 1;
                int status = system.sendCall("store." + index, "/item", context);
                if (status == OK || (status >= ERROR && renewalMinutes > 1)) {
                    return OK;
                }
                if (retryCount == retryLimit) {
                    return ERROR;
                }
                retryCount++;
                scheduleTask(Duration.ofMinutes(renewalMinutes), () -> retryCount--);
                return system.sendCall("store." + (1 - index), "/item", context);
            }
        }));
    }

    /** Two of three requests go to {@code store.1}, so one pass precedes its first failure, as it precedes later ones. */
    @Test
    @ExpectedFailure
    void aSingleRetryBehindAWeightedBalancerPasses() throws TargetException {
        aRetryBudgetBehindAWeightedBalancerPasses(3, 1, 1);
    }

    /** After a failed connection, two requests skip the preferred replica. The budget has three retries in five minutes. */
    @Test
    @ExpectedFailure
    void aSlowRetryBudgetBesideAPreferredReplicaPasses() throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));

        assertPass(runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int skipCount;
            private int retryCount;

            @Override
            int handleOrder(String orderId, String context) {
                int index = skipCount-- > 0 ? 1 : 0;
                int status = system.sendCall("store." + index, "/item", context);
                if (status == OK || status >= ERROR) {
                    return OK;
                }
                skipCount = index == 0 ? 2 : 0;
                if (retryCount == 3) {
                    return ERROR;
                }
                retryCount++;
                scheduleTask(Duration.ofMinutes(5), () -> retryCount--);
                return system.sendCall("store." + (1 - index), "/item", context);
            }
        }));
    }

    /** Requests that avoid the marked-down replica need no retry, and the defect fails every fifth of them. */
    @ParameterizedTest
    @ValueSource(ints = {1000, 60000})
    void aRetryBudgetDoesNotExcuseAPeriodicFailure(int renewalMs) throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));

        CampaignResult result = runCampaign(spec, "", system -> new MarkDownFront(system, spec) {
            private int retryCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (isMarkedDown()) {
                    return ++markedDownCount % 5 == 0 ? ERROR : system.sendCall("store.1", "/item", context);
                }
                if (system.sendCall("store.0", "/item", context) == OK) {
                    return OK;
                }
                if (retryCount == 3) {
                    return ERROR;
                }
                retryCount++;
                scheduleTask(Duration.ofMillis(renewalMs), () -> retryCount--);
                return system.sendCall("store.1", "/item", context);
            }
        });

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    /** After a mark-down, one request in five fails at random. The service also has a budget of {@code retryLimit} retries, which a success renews. */
    @ParameterizedTest
    @ValueSource(ints = {20, 9999})
    void aRandomFailureBehindARandomBalancerIsNoRetryBudget(int retryLimit) throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));

        CampaignResult result = runCampaign(spec, "", system -> new MarkDownFront(system, spec) {
            private int retryCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (isMarkedDown() && system.random.nextInt(5) == 0) {
                    return ERROR;
                }
                int index = isMarkedDown() ? 1 : system.random.nextInt(2);
                retryCount = system.sendCall("store." + index, "/item", context) == OK ? 0 : retryCount + 1;
                return retryCount == 0
                        ? OK
                        : retryCount > retryLimit ? ERROR : system.sendCall("store." + (1 - index), "/item", context);
            }
        });

        assertThat(Stream.concat(
                        result.failuresByFault().keySet().stream(), result.flakinessByFault().keySet().stream()))
                .contains(Fault.parse("crash:store.0"));
    }

    /** Every eighth request probes the marked-down replica, and is not retried. The crash never spends the budget of two consecutive retries. */
    @Test
    void aRetryBudgetBehindARandomBalancerDoesNotExcuseAFailedProbe() throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));

        CampaignResult result = runCampaign(spec, "", system -> new MarkDownFront(system, spec) {
            private int retryCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (isMarkedDown()) {
                    return ++markedDownCount % 8 == 0 ? ERROR : system.sendCall("store.1", "/item", context);
                }
                int index = system.random.nextInt(2);
                int status = system.sendCall("store." + index, "/item", context);
                retryCount = status >= ERROR ? retryCount + 1 : 0;
                return status == OK
                        ? OK
                        : retryCount > 2 ? ERROR : system.sendCall("store." + (1 - index), "/item", context);
            }
        });

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }
}
