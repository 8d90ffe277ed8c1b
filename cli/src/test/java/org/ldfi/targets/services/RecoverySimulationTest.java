package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.Fault;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.RecoveringFront.Defect;
import org.ldfi.targets.services.SimulatedCampaign.CampaignResult;

/** As {@link JudgeSimulationTest}, for what follows a fault. Thresholds, pool sizes, timeouts and lifetimes vary with the seed. */
@Execution(ExecutionMode.CONCURRENT)
class RecoverySimulationTest extends SimulationTestBase {
    static LongStream generateSeeds() {
        long firstSeed = Long.getLong("fuzz.seed", 0);
        return LongStream.range(firstSeed, firstSeed + 2 * Defect.values().length * Long.getLong("fuzz.scale", 1));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void aSystemThatRecoversPasses(long seed) throws TargetException {
        assertPass(runSeededCampaign(seed, false));
    }

    @ParameterizedTest
    @MethodSource("generateSeeds")
    void aDefectInTheRecoveryIsFound(long seed) throws TargetException {
        List<String> expectedKinds = switch (chooseDefect(seed)) {
            case BREAKER_WITHOUT_FALLBACK, BREAKER_SKIPS_RETRY -> List.of("crash");
            case LEAK_ON_TIMEOUT, CALL_WITHOUT_TIMEOUT -> List.of("drop-request", "drop-response");
            case LOST_SCRIPT -> List.of("crash", "crash-during");
            default -> List.of("crash", "crash-during", "drop-request", "drop-response", "error");
        };

        CampaignResult result = runSeededCampaign(seed, true);

        assertThat(result.failuresByFault().keySet())
                .as("%s gave %s", chooseDefect(seed), result)
                .allMatch(fault -> fault.getRealService().equals("store"))
                .extracting(fault -> fault.kind().getLabel())
                .containsExactlyInAnyOrderElementsOf(expectedKinds);
    }

    @Test
    void oneHungCallThatBlocksLaterRequestsIsFoundWithoutRepeats() throws TargetException {
        SystemSpec spec = createSpec(true, 1, WINDOW);

        CampaignResult result = runCampaign(
                spec, "repeats: 1", system -> new RecoveringFront(system, spec, Defect.CALL_WITHOUT_TIMEOUT));

        assertThat(result.failuresByFault()).containsKey(Fault.parse("drop-request:store.get.item@1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 6, 9, 11, 16, 19, 25})
    void stateThatExpiresWithoutFaultsIsNoFinding(int lifetimeSeconds) throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        assertPass(runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                scheduleTask(Duration.ofSeconds(lifetimeSeconds), () -> corruptedOrders.add(orderId));
                system.sendCall("store.0", "/item", context);
                return OK;
            }
        }));
    }

    @Test
    void aFailureAtAFixedAgeIsNoFindingOfAHeldCrash() throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        CampaignResult result = runCampaign(spec, "repeats: 1", system -> new SimulatedFront(system, spec) {
            {
                scheduleTask(WINDOW.multipliedBy(3).dividedBy(2), () -> isRunning = false);
            }

            @Override
            int handleOrder(String orderId, String context) {
                system.sendCall("store.0", "/item", context);
                return OK;
            }
        });

        assertThat(result.failuresByFault()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 600", "10, 600", "1000, 5", "1000, 15"})
    void requestsThatNeedTheResetCommandPassWithALimit(int itemCount, int lifetimeSeconds) throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        CampaignResult result = runCampaign(spec, RESET, system -> new SimulatedFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                boolean hasSession =
                        system.time.measureTimeSince(system.resetNanos).toSeconds() < lifetimeSeconds;
                system.sendCall("store.0", "/item", context);
                return hasSession && system.storedKeys.add(orderId) && system.storedKeys.size() <= itemCount
                        ? OK
                        : ERROR;
            }
        });

        assertPass(result);
        assertThat(result.limitKinds()).contains("reset-state");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailingRestartIsAFindingOnlyIfTheCrashCausesIt(boolean needsCrash) throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        CampaignResult result = runCampaign(spec, "", system -> {
            system.failsToRestartStore = () -> !needsCrash || !system.storedKeys.isEmpty();
            return new RecoveringFront(system, spec, Defect.STUCK_LOCK);
        });

        assertThat(result.failuresByFault().keySet())
                .extracting(fault -> fault.kind().getLabel())
                .isEqualTo(needsCrash ? List.of("crash-during", "crash") : List.of());
        assertThat(result.limitKinds().contains("failing-restart")).isNotEqualTo(needsCrash);
    }

    /** The exit comes after the last inspection of the processes, which the next run restarts. */
    @Test
    void aSingleExitBeforeARestartIsNoPass() throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);
        AtomicBoolean hasExited = new AtomicBoolean();

        CampaignResult result = runCampaign(spec, "repeats: 1", system -> new SimulatedFront(system, spec) {
            private String faultedOrderId;
            private int checkCount;

            @Override
            int handleOrder(String orderId, String context) {
                faultedOrderId = system.sendCall("store.0", "/item", context) == OK ? faultedOrderId : orderId;
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                if (orderId.equals(faultedOrderId) && ++checkCount == 2 && !hasExited.getAndSet(true)) {
                    isRunning = false;
                }
                return false;
            }
        });

        assertThat(result.gapMessages()).anyMatch(message -> message.contains("exited with code 1"));
    }

    /** A call without a fault times out in the run of the exit, which makes it void. The fifth error comes in a repeat on used processes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aSingleExitInAVoidRunIsNoPass(int exitingErrorNumber) throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);
        AtomicInteger errorCount = new AtomicInteger();

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                boolean exits = system.sendCall("store.0", "/item", context) >= ERROR
                        && errorCount.incrementAndGet() == exitingErrorNumber;
                system.isBackupDeadlocked = exits;
                system.sendCall("backup.0", "/item", context);
                isRunning = !exits;
                return OK;
            }
        });

        assertThat(result.gapMessages()).anyMatch(message -> message.contains("exited with code 1"));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void aBreakerThatStaysOpenInOneOfSeveralWorkersIsFound(int workerCount) throws TargetException {
        SystemSpec spec = createSpec(true, 1, WINDOW);

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int requestCount;
            private int failureCount;

            @Override
            int handleOrder(String orderId, String context) {
                boolean isFirstWorker = requestCount++ % workerCount == 0;
                if (isFirstWorker && failureCount == 2) {
                    return ERROR;
                }
                boolean hasFailed = system.sendCall("store.0", "/item", context) >= ERROR;
                failureCount += isFirstWorker && hasFailed ? 1 : 0;
                return OK;
            }
        });

        assertThat(result.failuresByFault()).containsKey(Fault.parse("error:store.get.item@1"));
    }

    @Test
    void aFallbackThatLeaksItsConnectionsIsNoRetryBudget() throws TargetException {
        SystemSpec spec = createSpec(true, 1, WINDOW);

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int leakCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (system.sendCall("store.0", "/item", context) == OK) {
                    return OK;
                }
                return ++leakCount <= 6 ? system.sendCall("backup.0", "/item", context) : ERROR;
            }
        });

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    /** With {@code replicaCount} 2 the failed request lacks the call to the other replica, and with 1 the call to the fallback. */
    @ParameterizedTest
    @CsvSource({"1, 3, 2", "1, 5, 2", "1, 5, 35", "1, 10, 10", "2, 3, 2", "2, 5, 2", "2, 5, 35", "2, 10, 10"})
    void aPeriodicFailureAfterHealthChecksIsNoRetryBudget(int replicaCount, int period, int windowSeconds)
            throws TargetException {
        CampaignResult result = runMarkDownCampaign(replicaCount, windowSeconds, number -> number % period == 0);

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    /** The first streak of passes is one request longer than the later ones, as with a small token bucket. */
    @ParameterizedTest
    @CsvSource({"1, 5", "2, 4", "2, 5", "2, 10"})
    void aPeriodicFailureThatBeginsLateIsNoRetryBudget(int replicaCount, int period) throws TargetException {
        CampaignResult result = runMarkDownCampaign(replicaCount, 2, number -> number > 1 && number % period == 1);

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    /** Every request goes to the crashed replica, so a budget that stays spent would fail more of them. */
    @Test
    void aFailureWithAPeriodOfThreeThatBeginsLateIsNoRetryBudget() throws TargetException {
        aPeriodicFailureThatBeginsLateIsNoRetryBudget(2, 3);
    }

    @ParameterizedTest
    @CsvSource({"1, 2, 6", "1, 3, 10", "2, 3, 8", "2, 5, 15"})
    void aPeriodicFailureThatBeginsMuchLaterIsNoRetryBudget(int replicaCount, int period, int firstNumber)
            throws TargetException {
        CampaignResult result = runMarkDownCampaign(
                replicaCount, 2, number -> number >= firstNumber && (number - firstNumber) % period == 0);

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    @Test
    void aFallbackThatLeaksAfterHealthChecksIsNoRetryBudget() throws TargetException {
        assertThat(runMarkDownCampaign(1, 2, number -> number > 6).failuresByFault())
                .containsKey(Fault.parse("crash:store.0"));
    }

    /** {@code fails} gets the number of each request that the process serves while its health checks have marked {@code store.0} down. */
    private CampaignResult runMarkDownCampaign(int replicaCount, int windowSeconds, IntPredicate fails)
            throws TargetException {
        SystemSpec spec = createSpec(replicaCount, Duration.ofSeconds(windowSeconds));
        return runCampaign(spec, "", system -> new MarkDownFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                if (isMarkedDown()) {
                    checkHealth();
                }
                if (!isMarkedDown()) {
                    system.sendCall("store.0", "/item", context);
                } else if (fails.test(++markedDownCount)) {
                    return ERROR;
                } else {
                    system.sendCall(replicaCount == 1 ? "backup.0" : "store.1", "/item", context);
                }
                return OK;
            }
        });
    }

    /** The budget allows {@code retryLimit} retries within {@code renewalMs}. With {@code hasBreaker}, five failed requests in a row open a breaker. */
    @ParameterizedTest
    @CsvSource({
        "1, 1, 60000, 2, false",
        "1, 3, 60000, 35, true",
        "1, 10, 1000, 2, false",
        "2, 1, 60000, 2, false",
        "2, 3, 60000, 2, true",
        "2, 3, 5000, 10, false",
        "2, 3, 500, 2, false",
        "2, 9, 1000, 2, false",
        "2, 10, 60000, 35, false"
    })
    void aSpentRetryBudgetPasses(int replicaCount, int retryLimit, int renewalMs, int windowSeconds, boolean hasBreaker)
            throws TargetException {
        SystemSpec spec = createSpec(replicaCount, Duration.ofSeconds(windowSeconds));

        assertPass(runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int requestCount;
            private int retryCount;
            private int failureCount;

            @Override
            int handleOrder(String orderId, String context) {
                if (hasBreaker && failureCount == 5) {
                    return ERROR;
                }
                int index = requestCount++ % replicaCount;
                boolean hasPassed = system.sendCall("store." + index, "/item", context) == OK;
                if (!hasPassed && retryCount < retryLimit) {
                    retryCount++;
                    scheduleTask(Duration.ofMillis(renewalMs), () -> retryCount--);
                    String instance = replicaCount == 1 ? "backup.0" : "store." + (1 - index);
                    hasPassed = system.sendCall(instance, "/item", context) == OK;
                }
                failureCount = hasPassed ? 0 : failureCount + 1;
                if (failureCount == 5) {
                    scheduleTask(Duration.ofSeconds(30), () -> failureCount = 0);
                }
                return hasPassed ? OK : ERROR;
            }
        }));
    }

    /** Each request adds {@code refill} hundredths of a token to a bucket of two tokens, and each retry takes one. */
    @ParameterizedTest
    @ValueSource(ints = {20, 30, 35})
    void aSmallTokenBucketPasses(int refill) throws TargetException {
        assertPass(runBucketCampaign(refill, false));
    }

    /** The few passes before the first failure often look like chance. */
    @Test
    @ExpectedFailure
    void aSmallTokenBucketBehindARandomBalancerPasses() throws TargetException {
        assertPass(runBucketCampaign(30, true));
    }

    private CampaignResult runBucketCampaign(int refill, boolean isRandom) throws TargetException {
        SystemSpec spec = createSpec(2, Duration.ofSeconds(2));
        return runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private int requestCount;
            private int balance = 200;

            @Override
            int handleOrder(String orderId, String context) {
                int index = isRandom ? system.random.nextInt(2) : requestCount++ % 2;
                balance = Math.min(200, balance + refill);
                if (system.sendCall("store." + index, "/item", context) == OK) {
                    return OK;
                }
                if (balance < 100) {
                    return ERROR;
                }
                balance -= 100;
                return system.sendCall("store." + (1 - index), "/item", context);
            }
        });
    }

    /** The repeats spend the budget, but a control with requests without faults between its runs does not. */
    @Test
    void aRetryBudgetThatIsRenewedEverySecondPasses() throws TargetException {
        aSpentRetryBudgetPasses(2, 3, 1000, 10, false);
    }

    /** The check counts the queued orders since the reset. */
    @Test
    void aCheckThatReliesOnTheResetIsNoFinding() throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        CampaignResult result = runCampaign(spec, RESET, system -> new SimulatedFront(system, spec) {
            @Override
            int handleOrder(String orderId, String context) {
                return system.sendCall("store.0", "/item", context) != OK && system.storedKeys.add(orderId)
                        ? RecoveringFront.UNAVAILABLE
                        : OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return system.storedKeys.size() != (system.checkedStatus == OK ? 0 : 1);
            }
        });

        assertPass(result);
        assertThat(result.limitKinds()).contains("global-check");
    }

    /** A global check misses the records of earlier orders after the restart. A keyed one fails only if the store then loses new ones. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCheckCountsAfterARestartOnlyIfItReadsItsOwnRun(boolean isKeyed) throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private final Map<String, Integer> startCountsByOrder = new LinkedHashMap<>();

            @Override
            int handleOrder(String orderId, String context) {
                startCountsByOrder.put(orderId, system.storeStartCount);
                system.sendCall("store.0", "/item", context);
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                Integer firstStartCount = startCountsByOrder.values().iterator().next();
                return isKeyed
                        ? !firstStartCount.equals(startCountsByOrder.get(orderId))
                        : firstStartCount != system.storeStartCount;
            }
        });

        assertThat(result.failuresByFault().containsKey(Fault.parse("crash:store.0")))
                .isEqualTo(isKeyed);
        assertThat(result.flakinessByFault()).isEmpty();
        assertThat(result.gapMessages()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"45, 600", "1000, 30"})
    void whatTheWaitForABreakerSpendsIsNoFinding(int quota, int sessionSeconds) throws TargetException {
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.NO_FALLBACK,
                false,
                5,
                Duration.ofSeconds(40),
                Duration.ofSeconds(2),
                Duration.ofSeconds(1),
                0,
                false,
                false);

        assertPass(runCampaign(spec, RESET, system -> new SimulatedFront(system, spec) {
            private final RecoveringFront breaker = new RecoveringFront(system, spec, Defect.LATCHED_BREAKER);
            private int requestCount;

            @Override
            int handleOrder(String orderId, String context) {
                boolean hasSession =
                        system.time.measureTimeSince(system.resetNanos).toSeconds() < sessionSeconds;
                return ++requestCount <= quota && hasSession ? breaker.handleOrder(orderId, context) : ERROR;
            }
        }));
    }

    @Test
    void aCheckOfTheResponseCountsAfterARestart() throws TargetException {
        SystemSpec spec = createSpec(true, 1, WINDOW);
        int wrongStatus = 204;
        SimulatedSystem system = new SimulatedSystem(spec, directory);
        system.frontFactory = (owner, unused) -> new SimulatedFront(system, spec) {
            private final RecoveringFront client = new RecoveringFront(system, spec, Defect.LOST_SCRIPT);

            @Override
            int handleOrder(String orderId, String context) {
                return client.handleOrder(orderId, context) == ERROR ? wrongStatus : OK;
            }

            @Override
            boolean isViolated(String orderId) {
                return system.checkedStatus == wrongStatus;
            }
        };

        CampaignResult result =
                SimulatedCampaign.runCampaign(spec.formatServicesFile().replace("${run_id}", "1"), system, directory);

        assertThat(result.failuresByFault()).containsKey(Fault.parse("crash:store.0"));
    }

    /** The first control that gets to its eighth request fails there, as on a busy machine. A quick set has that control in its repeats. */
    @ParameterizedTest
    @ValueSource(ints = {100, 2000})
    void oneStrayFailureOfAControlDoesNotExcuseALeak(int timeoutMs) throws TargetException {
        SystemSpec spec = new SystemSpec(
                1,
                SystemSpec.Behavior.NO_FALLBACK,
                true,
                7,
                WINDOW,
                WINDOW,
                Duration.ofMillis(timeoutMs),
                0,
                false,
                false);
        AtomicBoolean hasFailedControl = new AtomicBoolean();

        CampaignResult result = runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private final RecoveringFront pool = new RecoveringFront(system, spec, Defect.LEAK_ON_TIMEOUT);
            private int requestCount;
            private boolean hasMetFault;

            @Override
            int handleOrder(String orderId, String context) {
                int status = pool.handleOrder(orderId, context);
                hasMetFault |= status != OK;
                return ++requestCount == 8 && !hasMetFault && !hasFailedControl.getAndSet(true)
                        ? RecoveringFront.UNAVAILABLE
                        : status;
            }
        });

        assertThat(hasFailedControl).isTrue();
        assertThat(result.failuresByFault().keySet())
                .extracting(fault -> fault.kind().getLabel())
                .containsExactly("drop-request", "drop-response");
    }

    /** The checks of runs with faults take longer than those of their control, as on a machine whose load varies. */
    @Test
    void stateThatExpiresDuringSlowChecksIsNoFinding() throws TargetException {
        SystemSpec spec = createSpec(false, 1, WINDOW);

        assertPass(runCampaign(spec, "", system -> new SimulatedFront(system, spec) {
            private final Set<String> faultedOrders = new HashSet<>();

            @Override
            int handleOrder(String orderId, String context) {
                scheduleTask(Duration.ofSeconds(16), () -> corruptedOrders.add(orderId));
                if (system.sendCall("store.0", "/item", context) != OK) {
                    faultedOrders.add(orderId);
                }
                return OK;
            }

            @Override
            boolean isViolated(String orderId) {
                system.time.sleep(Duration.ofMillis(faultedOrders.contains(orderId) ? 400 : 0));
                return super.isViolated(orderId);
            }
        }));
    }

    private static Defect chooseDefect(long seed) {
        return Defect.values()[Math.floorMod(seed, Defect.values().length)];
    }

    private CampaignResult runSeededCampaign(long seed, boolean isDefective) throws TargetException {
        SplittableRandom random = new SplittableRandom(seed);
        Defect defect = chooseDefect(seed);
        SystemSpec spec = new SystemSpec(
                seed,
                SystemSpec.Behavior.NO_FALLBACK,
                isDefective,
                random.nextInt(2, 25),
                Duration.ofSeconds(random.nextInt(5, 61)),
                Duration.ofSeconds(random.nextInt(30, 41)),
                Duration.ofMillis(random.nextInt(100, 5000)),
                0,
                false,
                false);
        String settings = defect == Defect.STUCK_LOCK || random.nextInt(3) == 0 ? RESET : "";
        return runCampaign(spec, settings, system -> new RecoveringFront(system, spec, defect));
    }
}
