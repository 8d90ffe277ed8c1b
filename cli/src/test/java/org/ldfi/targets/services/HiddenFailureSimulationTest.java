package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;

/** Simulated failures that another failure, a tolerated recovery or the check's own calls may hide. */
@Execution(ExecutionMode.CONCURRENT)
class HiddenFailureSimulationTest extends SimulationTestBase {
    private static final Fault STORE_ERROR = Fault.parse("error:store.get.item@1");
    private static final Fault STORE_CRASH = Fault.parse("crash:store.0");
    private static final SystemSpec SPEC = createSpec(1, WINDOW);

    /** Five consecutive errors degrade the service for 5 s. It then answers {@code status}, and may corrupt each order whose call succeeds. */
    @ParameterizedTest
    @CsvSource({"200, true", "503, true", "200, false", "503, false"})
    void aViolationWhileABurstWearsOffIsFound(int status, boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int failureCount;
            private long degradedUntilNanos;

            @Override
            int handleOrder(String orderId, String context) {
                boolean hasPassed = system.sendCall("store.0", "/item", context) == OK;
                failureCount = hasPassed ? 0 : failureCount + 1;
                if (failureCount >= 5) {
                    degradedUntilNanos =
                            system.time.getNanos() + Duration.ofSeconds(5).toNanos();
                }
                if (!hasPassed || system.time.getNanos() >= degradedUntilNanos) {
                    return OK;
                }
                if (isDefective) {
                    corruptedOrders.add(orderId);
                }
                return status;
            }
        });

        assertFinding(result, STORE_ERROR, isDefective);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aViolationWhileACallerReconnectsIsFound(boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private boolean hasClosedConnection;

            @Override
            int handleOrder(String orderId, String context) {
                boolean isReconnecting = hasClosedConnection;
                long startNanos = system.time.getNanos();
                int status = system.sendCall("store.0", "/item", context);
                hasClosedConnection = status < OK && system.time.getNanos() == startNanos;
                if (!isReconnecting || status != OK) {
                    return OK;
                }
                if (isDefective) {
                    corruptedOrders.add(orderId);
                }
                return RecoveringFront.UNAVAILABLE;
            }
        });

        assertFinding(result, STORE_CRASH, isDefective);
    }

    /** Each error fails the response or the check, and leaks one of {@code poolSize} connections for {@code leakSeconds}. */
    @ParameterizedTest
    @CsvSource({
        "true, 2, 9999, true",
        "true, 20, 9999, true",
        "false, 2, 9999, true",
        "false, 20, 9999, true",
        "true, 2, 60, false",
        "false, 2, 60, false"
    })
    void aLeakUnderTheFaultsOfAFailingSetIsPartOfItsReason(
            boolean failsCheck, int poolSize, int leakSeconds, boolean hasOutage) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int leakCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (leakCount >= poolSize) {
                    return RecoveringFront.UNAVAILABLE;
                }
                if (system.sendCall("store.0", "/item", context) < ERROR) {
                    return OK;
                }
                leakCount++;
                scheduleTask(Duration.ofSeconds(leakSeconds), () -> leakCount--);
                return failsCheck && corruptedOrders.add(orderId) ? OK : ERROR;
            }
        });

        String reason = result.failuresByFault().get(STORE_ERROR);
        assertThat(reason).contains(failsCheck ? "the order is inconsistent" : "status 500");
        assertThat(reason.contains("a later request")).as(reason).isEqualTo(hasOutage);
        assertThat(result.gapMessages()).isEmpty();
    }

    /** Each failed fallback fails the response, and leaks one of five connections for {@code leakSeconds}. */
    @ParameterizedTest
    @CsvSource({"9999, true", "60, false"})
    void aLeakUnderSeveralFaultsOfAFailingSetIsPartOfItsReason(int leakSeconds, boolean hasOutage)
            throws TargetException {
        SimulatedSystem system = new SimulatedSystem(SPEC, directory);
        system.frontFactory = (owner, unused) -> new SimulatedFront(system, SPEC) {
            private int leakCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (leakCount == 5) {
                    return RecoveringFront.UNAVAILABLE;
                }
                if (system.sendCall("store.0", "/item", context) == OK
                        || system.sendCall("backup.0", "/item", context) == OK) {
                    return OK;
                }
                leakCount++;
                scheduleTask(Duration.ofSeconds(leakSeconds), () -> leakCount--);
                return ERROR;
            }
        };
        FaultSet faults = FaultSet.EMPTY.with(STORE_ERROR).with(Fault.parse("error:backup.get.item@1"));

        String reason = SimulatedCampaign.judgeFaultSet(SPEC.formatServicesFile(), system, directory, faults)
                .reason();

        assertThat(reason).contains("status 500");
        assertThat(reason.contains("a later request")).as(reason).isEqualTo(hasOutage);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQuotaIsNoLeakUnderTheFaultsOfAFailingSet(boolean exits) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int requestCount;

            @Override
            int handleOrder(String orderId, String context) {
                isRunning = !exits || requestCount < 20;
                return ++requestCount > 20 ? 429 : system.sendCall("store.0", "/item", context) == OK ? OK : ERROR;
            }
        });

        assertThat(result.failuresByFault().get(STORE_ERROR)).isEqualTo("the response has status 500");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRareFailureAfterAMarkDownIsFoundIfEachRequestNeedsTheReset(boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, RESET, system -> new MarkDownFront(system, SPEC) {
            @Override
            int handleOrder(String orderId, String context) {
                boolean fails = isMarkedDown() && ++markedDownCount % 5 == 0 && isDefective;
                system.sendCall("store.0", "/item", context);
                return system.storedKeys.add("the only item") && !fails ? OK : ERROR;
            }
        });

        assertFinding(result, STORE_CRASH, isDefective);
    }

    /** The next request overwrites the state that the check reads. */
    @Test
    void aRareViolationAfterAMarkDownIsFoundWithoutARunId() throws TargetException {
        SimulatedSystem system = new SimulatedSystem(SPEC, directory);
        system.frontFactory = (owner, unused) -> new MarkDownFront(system, SPEC) {
            private boolean isCorrupt;

            @Override
            int handleOrder(String orderId, String context) {
                isCorrupt = system.sendCall("store.0", "/item", context) != OK
                        && isMarkedDown()
                        && ++markedDownCount % 5 == 0;
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return isCorrupt;
            }
        };

        assertFinding(
                SimulatedCampaign.runCampaign(SPEC.formatServicesFile().replace("${run_id}", "1"), system, directory),
                STORE_CRASH,
                true);
    }

    /** The store corrupts the earlier orders at each start after a kill, or, as a test double does, loses them at every start. */
    @ParameterizedTest
    @CsvSource({"true, false", "true, true", "false, false", "false, true"})
    void aViolationAfterARestartIsFoundIfItNeedsTheCrash(boolean needsKill, boolean hasReset) throws TargetException {
        CampaignResult result = runCampaign(SPEC, hasReset ? RESET : "", system -> new SimulatedFront(system, SPEC) {
            private final Map<String, Integer> countsByOrder = new HashMap<>();

            @Override
            int handleOrder(String orderId, String context) {
                countsByOrder.put(orderId, countRestarts());
                system.sendCall("store.0", "/item", context);
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return countsByOrder.getOrDefault(orderId, countRestarts()) != countRestarts();
            }

            private int countRestarts() {
                return needsKill ? system.storeKillCount : system.storeStartCount;
            }
        });

        assertFinding(result, STORE_CRASH, needsKill);
    }

    /** Each error causes a late call without trace context. Only in the bursts of the first experiment does one also arrive during a run, as timing can have it. */
    @Test
    void aLateFailureThatOnlySomeBurstsShowIsAFinding() throws TargetException {
        AtomicInteger burstCount = new AtomicInteger();

        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int errorCount;

            @Override
            int handleOrder(String orderId, String context) {
                errorCount = system.sendCall("store.0", "/item", context) >= ERROR ? errorCount + 1 : 0;
                if (errorCount > 0) {
                    scheduleTask(WINDOW.minusSeconds(1), () -> system.sendCall("backup.0", "/audit", null));
                }
                if (errorCount == 5 && burstCount.incrementAndGet() <= 3) {
                    system.sendCall("backup.0", "/audit", null);
                }
                return OK;
            }
        });

        assertFinding(result, STORE_ERROR, true);
    }

    /** Five errors open a breaker, which serves a fallback for {@code openSeconds}. The defective one then fails for good. */
    @ParameterizedTest
    @CsvSource({"3, true", "60, true", "3, false", "60, false", "9999, false"})
    void aBreakerWithAFallbackIsWatchedUntilItCloses(int openSeconds, boolean isDefective) throws TargetException {
        SystemSpec spec = createSpec(1, Duration.ofSeconds(35));

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int errorCount;
            private boolean hasBeenOpen;

            @Override
            int handleOrder(String orderId, String context) {
                if (errorCount == 5) {
                    return OK;
                }
                int status = system.sendCall("store.0", "/item", context);
                errorCount = status >= ERROR ? errorCount + 1 : 0;
                if (errorCount == 5) {
                    hasBeenOpen = true;
                    scheduleTask(Duration.ofSeconds(openSeconds), () -> errorCount = 0);
                }
                return status == OK && hasBeenOpen && isDefective ? RecoveringFront.UNAVAILABLE : OK;
            }
        });

        assertFinding(result, STORE_ERROR, isDefective);
    }

    /** Half a window after the store has been killed, its recovery has the {@code effect}. */
    @ParameterizedTest
    @CsvSource({"exit, true", "outage, true", "violation, true", "call, false"})
    void aWindowFollowsTheRestartOfACrashedInstance(String effect, boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int killCount = system.storeKillCount;
            private String faultedOrderId;
            private boolean hasOutage;

            @Override
            int handleOrder(String orderId, String context) {
                if (killCount != system.storeKillCount) {
                    killCount = system.storeKillCount;
                    scheduleTask(WINDOW.dividedBy(2), this::recoverStore);
                }
                faultedOrderId = system.sendCall("store.0", "/item", context) == OK ? faultedOrderId : orderId;
                return hasOutage ? ERROR : OK;
            }

            private void recoverStore() {
                switch (effect) {
                    case "exit" -> isRunning = false;
                    case "outage" -> hasOutage = true;
                    case "violation" -> corruptedOrders.add(faultedOrderId);
                    default -> system.sendCall("backup.0", "/sync", null);
                }
            }
        });

        assertFinding(result, STORE_CRASH, isDefective);
    }

    /** Five errors open a breaker for {@code openSeconds}. The check accepts its fallback only under faults. */
    @ParameterizedTest
    @CsvSource({"9999, true", "30, false"})
    void aFallbackThatTheCheckAcceptsOnlyUnderFaultsMustEnd(int openSeconds, boolean isDefective)
            throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private int errorCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (errorCount == 5) {
                    corruptedOrders.add(orderId);
                    return OK;
                }
                errorCount = system.sendCall("store.0", "/item", context) >= ERROR ? errorCount + 1 : 0;
                if (errorCount == 5) {
                    scheduleTask(Duration.ofSeconds(openSeconds), () -> errorCount = 0);
                }
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return super.isViolated(orderId) && !system.hasCheckedFaults;
            }
        });

        assertFinding(result, STORE_ERROR, isDefective);
    }

    /** After the store has been killed, the service answers with a fallback for {@code fallbackSeconds}. The check accepts that only under faults. */
    @ParameterizedTest
    @CsvSource({"9999, true", "1, false", "30, false"})
    void aFallbackAfterARestartMustEnd(int fallbackSeconds, boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new FallbackFront(system) {
            private int killCount = system.storeKillCount;

            @Override
            boolean needsFallback(String context) {
                if (killCount != system.storeKillCount) {
                    killCount = system.storeKillCount;
                    isDegraded = true;
                    scheduleTask(Duration.ofSeconds(fallbackSeconds), () -> isDegraded = false);
                }
                return system.sendCall("store.0", "/item", context) != OK || isDegraded;
            }
        });

        assertFinding(result, STORE_CRASH, isDefective);
    }

    /** A call without a timeout holds the only connection. Without repeats there is no burst that would show it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFallbackBesideAHungConnectionMustEnd(boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "repeats: 1", system -> new FallbackFront(system) {
            @Override
            boolean needsFallback(String context) {
                if (!isDegraded) {
                    isDegraded = system.sendCallWithoutTimeout("store.0", "/item", context, () -> isDegraded = false)
                            .isEmpty();
                    if (isDegraded && !isDefective) {
                        scheduleTask(Duration.ofSeconds(5), () -> isDegraded = false);
                    }
                }
                return isDegraded;
            }
        });

        assertFinding(result, Fault.parse("drop-request:store.get.item@1"), isDefective);
    }

    /** Its check accepts a fallback only under faults. */
    private abstract static class FallbackFront extends SimulatedFront {
        private final SimulatedSystem system;
        boolean isDegraded;

        FallbackFront(SimulatedSystem system) {
            super(system, SPEC);
            this.system = system;
        }

        abstract boolean needsFallback(String context);

        @Override
        int handleOrder(String orderId, String context) {
            if (needsFallback(context)) {
                corruptedOrders.add(orderId);
            }
            return OK;
        }

        @Override
        boolean isViolated(String orderId) {
            return super.isViolated(orderId) && !system.hasCheckedFaults;
        }
    }

    /** Five errors open a breaker for 3 s. The defective one repeats the charge of its half-open trial. The store keeps {@code recordLimit} charges. */
    @ParameterizedTest
    @CsvSource({"12, true", "13, true", "5, false", "10, false", "13, false"})
    void anEvictionInTheControlDoesNotExcuseADoubleCharge(int recordLimit, boolean isDefective) throws TargetException {
        assertFinding(runDoubleChargeCampaign(recordLimit, isDefective, false), STORE_ERROR, isDefective);
    }

    @Test
    void aDoubleChargeOfARejectedOrderIsFound() throws TargetException {
        assertFinding(runDoubleChargeCampaign(1000, true, true), STORE_ERROR, true);
    }

    /** The control charges each request that the open breaker has rejected, and so evicts the record of the last run of its burst. */
    @Test
    void anEvictionInTheControlDoesNotExcuseADoubleChargeOfARejectedOrder() throws TargetException {
        assertFinding(runDoubleChargeCampaign(14, true, true), STORE_ERROR, true);
    }

    /** With {@code chargesRejectedOrder}, the defect instead charges the order that has opened the breaker twice, once it is half-open. */
    private CampaignResult runDoubleChargeCampaign(int recordLimit, boolean isDefective, boolean chargesRejectedOrder)
            throws TargetException {
        return runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final List<String> charges = new ArrayList<>();
            private int errorCount;
            private boolean isHalfOpen;
            private String trialOrderId;
            private String rejectedOrderId;

            @Override
            int handleOrder(String orderId, String context) {
                if (errorCount == 5) {
                    return RecoveringFront.UNAVAILABLE;
                }
                int status = system.sendCall("store.0", "/item", context);
                errorCount = status >= ERROR ? errorCount + 1 : 0;
                if (errorCount == 5) {
                    isHalfOpen = true;
                    rejectedOrderId = orderId;
                    scheduleTask(Duration.ofSeconds(3), () -> errorCount = 0);
                }
                if (status != OK) {
                    return RecoveringFront.UNAVAILABLE;
                }
                charges.add(orderId);
                if (trialOrderId != null && isDefective) {
                    charges.add(trialOrderId);
                }
                if (isHalfOpen && isDefective && chargesRejectedOrder) {
                    charges.addAll(List.of(rejectedOrderId, rejectedOrderId));
                }
                trialOrderId = isHalfOpen && !chargesRejectedOrder ? orderId : null;
                isHalfOpen = false;
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                long chargeCount = charges.stream()
                        .skip(Math.max(0, charges.size() - recordLimit))
                        .filter(orderId::equals)
                        .count();
                return chargeCount > 1 || (chargeCount == 0 && system.checkedStatus == OK);
            }
        });
    }

    /** The check needs the record of each successful order, and the store keeps only the latest {@code recordLimit}. */
    @ParameterizedTest
    @ValueSource(ints = {2, 5, 9, 10, 15})
    void aRecordThatLaterRequestsEvictIsNoViolation(int recordLimit) throws TargetException {
        assertPass(runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private final List<String> orderIds = new ArrayList<>();

            @Override
            int handleOrder(String orderId, String context) {
                return system.sendCall("store.0", "/item", context) == OK && orderIds.add(orderId)
                        ? OK
                        : RecoveringFront.UNAVAILABLE;
            }

            @Override
            boolean isViolated(String orderId) {
                return system.checkedStatus == OK
                        && orderIds.indexOf(orderId) < Math.max(0, orderIds.size() - recordLimit);
            }
        }));
    }

    /** The check reads the backup through its proxy. The late call is equal to that read, and arrives during the first check after an error. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLateCallThatEqualsTheCallOfTheCheckIsFound(boolean isDefective) throws TargetException {
        CampaignResult result = runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            @Override
            int handleOrder(String orderId, String context) {
                if (system.sendCall("store.0", "/item", context) >= ERROR && isDefective) {
                    scheduleTask(Duration.ofMillis(300), () -> system.sendCall("backup.0", "/orders", null));
                }
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                system.time.sleep(Duration.ofMillis(500));
                return system.sendCall("backup.0", "/orders", null) == ERROR;
            }
        });

        assertFinding(result, STORE_ERROR, isDefective);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aViolationShortlyAfterTheCheckOfALaterRequestIsFound(boolean isDefective) throws TargetException {
        assertFinding(runLaterViolation(Duration.ofMillis(500), isDefective), STORE_ERROR, isDefective);
    }

    @Test
    void aViolationLongAfterTheCheckOfALaterRequestIsFound() throws TargetException {
        assertFinding(runLaterViolation(WINDOW.dividedBy(2), true), STORE_ERROR, true);
    }

    /** The first order after the store has been killed becomes inconsistent half a window later. */
    @ParameterizedTest
    @ValueSource(strings = {"", RESET})
    void aLateViolationOfTheRequestAfterARestartIsFound(String settings) throws TargetException {
        CampaignResult result = runCampaign(SPEC, settings, system -> new SimulatedFront(system, SPEC) {
            private int killCount = system.storeKillCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (killCount != system.storeKillCount) {
                    killCount = system.storeKillCount;
                    scheduleTask(WINDOW.dividedBy(2), () -> corruptedOrders.add(orderId));
                }
                system.sendCall("store.0", "/item", context);
                return OK;
            }
        });

        assertFinding(result, STORE_CRASH, true);
    }

    /** The first successful order after an error becomes inconsistent after {@code delay}, without any call. */
    private CampaignResult runLaterViolation(Duration delay, boolean isDefective) throws TargetException {
        return runCampaign(SPEC, "", system -> new SimulatedFront(system, SPEC) {
            private boolean followsError;

            @Override
            int handleOrder(String orderId, String context) {
                int status = system.sendCall("store.0", "/item", context);
                if (followsError && status == OK && isDefective) {
                    scheduleTask(delay, () -> corruptedOrders.add(orderId));
                }
                followsError = status >= ERROR;
                return OK;
            }
        });
    }

    private static void assertFinding(CampaignResult result, Fault fault, boolean isDefective) {
        if (isDefective) {
            assertThat(result.failuresByFault()).as("%s", result).containsKey(fault);
        } else {
            assertPass(result);
        }
    }
}
