package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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

/** Simulated callers and checks of an instance that loses its memory in a restart. */
@Execution(ExecutionMode.CONCURRENT)
class RestartSimulationTest extends SimulationTestBase {
    private static final Fault STORE_CRASH = Fault.parse("crash:store.0");
    private static final SystemSpec SPEC = createSpec(1, WINDOW);

    /** Requests take turns in a pool, each of whose sessions begins with its first use. A lost one fails a request, and the defect never replaces it. */
    @ParameterizedTest
    @CsvSource({
        "4, true, true",
        "8, true, true",
        "25, true, true",
        "8, true, false",
        "25, false, true",
        "25, false, false"
    })
    void aPoolMustReplaceTheSessionsThatARestartHasLost(int poolSize, boolean isDefective, boolean hasCheck)
            throws TargetException {
        SimulatedSystem system = new SimulatedSystem(SPEC, directory);
        system.frontFactory = (owner, unused) -> new SimulatedFront(system, SPEC) {
            private final Map<Integer, Integer> killCountsBySession = new HashMap<>();
            private int requestCount;

            @Override
            int handleOrder(String orderId, String context) {
                int index = requestCount++ % poolSize;
                if (system.sendCall("store.0", "/item", context) != OK) {
                    return RecoveringFront.UNAVAILABLE;
                }
                if (killCountsBySession.computeIfAbsent(index, key -> system.storeKillCount) == system.storeKillCount) {
                    return OK;
                }
                if (!isDefective) {
                    killCountsBySession.remove(index);
                }
                return RecoveringFront.UNAVAILABLE;
            }
        };
        String text = SPEC.formatServicesFile()
                .replace("expect: {", "expect: {status: [200, 503], ")
                .replace(hasCheck ? "" : ", command: '$SIMULATED'", "");

        CampaignResult result = SimulatedCampaign.runCampaign(text, system, directory);

        if (isDefective) {
            assertThat(result.failuresByFault()).containsKey(STORE_CRASH);
        } else {
            assertPass(result);
        }
    }

    /** The warm-up uses many sessions, each of which fails one request after the restart. */
    @Test
    void aPoolThatReplacesManyLostSessionsPasses() throws TargetException {
        SystemSpec spec = createSpec(1, Duration.ofSeconds(5));

        assertPass(runCampaign(spec, "warm_up_requests: 8", system -> new SimulatedFront(system, spec) {
            private final Map<Integer, Integer> killCountsBySession = new HashMap<>();
            private int requestCount;

            @Override
            int handleOrder(String orderId, String context) {
                system.time.sleep(Duration.ofMillis(200));
                Integer killCount = killCountsBySession.put(requestCount++ % 30, system.storeKillCount);
                return system.sendCall("store.0", "/item", context) == OK
                                && (killCount == null || killCount == system.storeKillCount)
                        ? OK
                        : RecoveringFront.UNAVAILABLE;
            }
        }));
    }

    @Test
    void aCheckThatAlsoReadsOtherRunsFindsAFallback() throws TargetException {
        assertThat(runCampaignWithMixedCheck(true).failuresByFault()).containsKey(STORE_CRASH);
    }

    @Test
    @ExpectedFailure
    void aCheckThatAlsoReadsOtherRunsPassesAfterARestart() throws TargetException {
        CampaignResult result = runCampaignWithMixedCheck(false);

        assertPass(result);
        assertThat(result.limitKinds()).contains("global-check");
    }

    /**
     * The check needs the record of its own order and, unless it is told faults, those of all orders. The store loses them at each start.
     * The defect omits the call to the store after a restart.
     */
    private CampaignResult runCampaignWithMixedCheck(boolean isDefective) throws TargetException {
        return runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final Map<String, Integer> killCountsByOrder = new HashMap<>();
            private final int firstKillCount = system.storeKillCount;

            @Override
            int handleOrder(String orderId, String context) {
                boolean usesFallback = isDefective && firstKillCount != system.storeKillCount;
                if (!usesFallback && system.sendCall("store.0", "/item", context) != OK) {
                    return RecoveringFront.UNAVAILABLE;
                }
                killCountsByOrder.put(orderId, system.storeKillCount);
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return (system.checkedStatus == OK && !killCountsByOrder.containsKey(orderId))
                        || (!system.hasCheckedFaults
                                && killCountsByOrder.values().stream()
                                        .anyMatch(count -> count != system.storeKillCount));
            }
        });
    }

    /** The store keeps its records, but discards those that come after a restart. Unless it is told faults, the check needs one for each order. */
    @Test
    void aSilentLossAfterARestartIsFoundByACheckThatAlsoReadsOtherRuns() throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final Map<String, Boolean> isStoredByOrder = new HashMap<>();
            private final int firstKillCount = system.storeKillCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (system.sendCall("store.0", "/item", context) != OK) {
                    return RecoveringFront.UNAVAILABLE;
                }
                isStoredByOrder.put(orderId, firstKillCount == system.storeKillCount);
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return !system.hasCheckedFaults
                        && ((system.checkedStatus == OK && !isStoredByOrder.containsKey(orderId))
                                || isStoredByOrder.containsValue(false));
            }
        });

        assertThat(result.failuresByFault()).containsKey(STORE_CRASH);
    }

    /** The check needs the record of its own order, unless it is told faults. After a restart, the store discards each record, and still answers 200. */
    @ParameterizedTest
    @ValueSource(ints = {SimulatedFront.OK, RecoveringFront.UNAVAILABLE})
    void aSilentLossAfterARestartIsFound(int statusUnderFaults) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final Set<String> orderIds = new HashSet<>();
            private final int firstKillCount = system.storeKillCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (system.sendCall("store.0", "/item", context) != OK) {
                    return statusUnderFaults;
                }
                if (firstKillCount == system.storeKillCount) {
                    orderIds.add(orderId);
                }
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return !system.hasCheckedFaults && system.checkedStatus == OK && !orderIds.contains(orderId);
            }
        });

        assertThat(result.failuresByFault()).containsKey(STORE_CRASH);
    }
}
