package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.ldfi.simulation.Resilience4jTest.runService;

import io.github.resilience4j.circuitbreaker.CircuitBreaker;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.simulation.Resilience4jTest.Run;
import org.mockito.AdditionalAnswers;
import org.mockito.MockedStatic;
import org.mockito.Mockito;
import org.slf4j.fixtures.BlockingAppender;
import org.testng.asserts.SoftAssert;

/** Clocks, threads, state and errors that a handler reaches without its {@link CallContext}. */
class EscapesTest {
    private static final Experiment NO_FAULTS = new Experiment(1, Request.EMPTY, FaultSet.of());
    private static final List<String> CONSTANT_NAMES = List.of("ok");
    private static final List<String> REFUNDS = new ArrayList<>();
    private static final Sleeper STATIC_SLEEPER = Thread::sleep;
    private static final Clock OFFSET_CLOCK = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
    private static final Executor STATIC_EXECUTOR = ForkJoinPool.commonPool()::execute;
    private static int refundCount;

    private enum Ledger {
        INSTANCE;

        private int entryCount;
    }

    static class Gateway {
        String sendRefund() {
            return "ok";
        }
    }

    private static class RetryThread extends Thread {
        static void waitForRetry(long durationMs) throws InterruptedException {
            sleep(durationMs);
        }
    }

    private static final class UploadThread extends RetryThread {}

    private static class DoublingThread extends Thread {
        public static void sleep(long durationMs) throws InterruptedException {
            Thread.sleep(2 * durationMs);
        }
    }

    private static final class DownloadThread extends DoublingThread {}

    private interface Sleeper {
        void sleep(long duration) throws InterruptedException;
    }

    @Test
    void eachSleepAdvancesEachClock() {
        Clock clock = Clock.systemUTC();
        Supplier<Date> dates = Date::new;
        List<LongSupplier> clocksMs = List.of(
                OFFSET_CLOCK::millis,
                Clock.tickMillis(ZoneOffset.UTC)::millis,
                InstantSource.system()::millis,
                () -> dates.get().getTime(),
                () -> new GregorianCalendar().getTimeInMillis(),
                () -> Calendar.getInstance(Locale.forLanguageTag("th-TH")).getTimeInMillis(),
                () -> System.nanoTime() / 1_000_000,
                System::currentTimeMillis,
                clock::millis,
                () -> clock.instant().toEpochMilli(),
                () -> Instant.now().toEpochMilli(),
                () -> new Date().getTime(),
                () -> Calendar.getInstance().getTimeInMillis(),
                () -> OffsetDateTime.now(ZoneOffset.UTC).toInstant().toEpochMilli(),
                () -> Clock.offset(Clock.systemUTC(), Duration.ofDays(1)).millis(),
                () -> Stream.<OffsetDateTime>generate(OffsetDateTime::now)
                        .findFirst()
                        .orElseThrow()
                        .toInstant()
                        .toEpochMilli(),
                () -> Duration.between(LocalDateTime.of(2000, 1, 1, 0, 0), LocalDateTime.now(clock))
                        .toMillis());
        List<Sleeper> sleepers = List.of(
                Thread::sleep,
                STATIC_SLEEPER,
                TimeUnit.MILLISECONDS::sleep,
                durationMs -> Thread.sleep(durationMs - 1, 1),
                durationMs -> LockSupport.parkNanos(this, durationMs * 1_000_000),
                durationMs -> LockSupport.parkNanos(durationMs * 1_000_000));
        for (LongSupplier clockMs : clocksMs) {
            for (Sleeper sleeper : sleepers) {
                assertThat(runService(() -> context -> {
                            long startMs = clockMs.getAsLong();
                            sleeper.sleep(20);
                            context.sleep(60_000);
                            return String.valueOf(clockMs.getAsLong() - startMs);
                        }))
                        .isEqualTo(new Run("60020", false));
            }
        }
    }

    @Test
    void inheritedSleepIsVirtualUnlessASubclassHidesIt() {
        List<Sleeper> sleepers = List.of(
                RetryThread::waitForRetry,
                UploadThread::sleep,
                durationMs -> UploadThread.sleep(durationMs - 1, 1),
                durationMs -> DownloadThread.sleep(durationMs / 2));
        for (Sleeper sleeper : sleepers) {
            assertThat(runService(() -> context -> {
                                long startMs = System.currentTimeMillis();
                                sleeper.sleep(20);
                                return String.valueOf(System.currentTimeMillis() - startMs);
                            })
                            .response())
                    .isEqualTo("20");
        }
    }

    @Test
    void clocksStayRealOutsideASimulation() throws InterruptedException {
        runService(() -> context -> "ok");
        long startNanos = System.nanoTime();
        Thread.sleep(2);

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(2_000_000);
    }

    @Test
    void mocksOfTheTimeSeeTheOriginalOverloadsOutsideASimulation() {
        runService(() -> context -> "ok");
        LocalDate date = LocalDate.of(2020, 1, 2);
        LocalDate zonedDate = date.plusDays(1);
        try (MockedStatic<LocalDate> dates = Mockito.mockStatic(LocalDate.class)) {
            dates.when(LocalDate::now).thenReturn(date);
            dates.when(() -> LocalDate.now(Mockito.any(ZoneId.class))).thenReturn(zonedDate);

            assertThat(LocalDate.now(ZoneOffset.UTC)).isSameAs(zonedDate);
            assertThat(LocalDate.now(ZoneId.systemDefault())).isSameAs(zonedDate);
            assertThat(Stream.<LocalDate>generate(LocalDate::now).findFirst()).containsSame(date);
        }
    }

    @Test
    void laterWaitOfALoggerIsNotAttributedToATimedCall() {
        for (CompletableFuture<String> future : List.of(
                CompletableFuture.completedFuture("ok"),
                CompletableFuture.<String>failedFuture(new IllegalStateException()))) {
            assertThat(runService(() -> context -> {
                                boolean hasPermit = new Semaphore(1).tryAcquire(1, TimeUnit.HOURS);
                                BlockingAppender.waitForLock();
                                try {
                                    return future.get(1, TimeUnit.HOURS);
                                } catch (ExecutionException e) {
                                    return hasPermit ? "ok" : "error";
                                } finally {
                                    BlockingAppender.waitForLock();
                                }
                            })
                            .response())
                    .isEqualTo("ok");
        }
    }

    @Test
    void seedAloneSelectsTheFractionOfASecondAtWhichTheClocksStart() {
        Supplier<Handler> handler =
                () -> context -> Instant.now().getNano() + " " + Math.floorMod(System.nanoTime(), 1_000_000_000);

        assertThat(runService(handler)).isEqualTo(runService(handler));
    }

    @Test
    void assertionErrorThatTheJdkThrowsFailsTheRun() {
        List<Runnable> assertions = List.of(
                () -> Optional.empty().orElseThrow(AssertionError::new),
                () -> OptionalInt.empty().orElseThrow(() -> new AssertionError("no rate")),
                () -> CompletableFuture.failedFuture(new AssertionError()).join());
        for (Runnable assertion : assertions) {
            assertThat(runBehindFallback(context -> CompletableFuture.runAsync(assertion, Runnable::run)
                                    .handle((result, error) -> "ok")
                                    .join())
                            .reason())
                    .contains("failed assertions");
        }
        assertThat(runBehindFallback(context -> {
                            assertThrows(AssertionError.class, assertions.get(0)::run);
                            assertThrows(CompletionException.class, assertions.get(2)::run);
                            return Optional.of("ok").orElseThrow(AssertionError::new);
                        })
                        .passed())
                .isTrue();
    }

    @Test
    void loggerKeepsTheRealClockAndItsThreads() {
        Instant limit = Instant.now().plus(Duration.ofMinutes(15));

        assertThat(runService(() -> context -> {
                    context.sleep(Duration.ofMinutes(15).toMillis());
                    return BlockingAppender.appendInBackground().isBefore(limit) ? "real" : "virtual";
                }))
                .isEqualTo(new Run("real", true));
    }

    @Test
    void timeoutOfAnAssertionIsVirtual() {
        assertThat(runBehindFallback(context -> assertTimeout(Duration.ofMinutes(1), () -> {
                            context.sleep(60_001);
                            return "ok";
                        }))
                        .reason())
                .contains("failed assertions");
    }

    @Test
    void workOnAnotherThreadIsRefusedEvenIfTheErrorIsCaught() {
        // These have their threads already, so none starts in a handler.
        ThreadPoolExecutor pool = new ThreadPoolExecutor(1, 1, 0, TimeUnit.HOURS, new LinkedBlockingQueue<>());
        ScheduledThreadPoolExecutor scheduler = new ScheduledThreadPoolExecutor(1);
        Timer timer = new Timer(true);
        pool.prestartAllCoreThreads();
        scheduler.prestartAllCoreThreads();
        Executor spiedPool = Mockito.spy(pool);
        List<Runnable> handovers = List.of(
                () -> ForkJoinPool.commonPool().submit(() -> {}),
                () -> CompletableFuture.supplyAsync(() -> "ok"),
                () -> new CompletableFuture<>().orTimeout(1, TimeUnit.HOURS),
                () -> new RetryThread().start(),
                () -> STATIC_EXECUTOR.execute(() -> {}),
                () -> ForkJoinTask.adapt(() -> {}).fork(),
                () -> ForkJoinPool.commonPool().invoke(ForkJoinTask.adapt(() -> {})),
                () -> StreamSupport.stream(List.of(1).spliterator(), true).toList(),
                () -> new ExecutorCompletionService<>(pool).submit(() -> "ok"),
                () -> pool.execute(() -> {}),
                () -> spiedPool.execute(() -> {}),
                () -> scheduler.schedule(() -> {}, 1, TimeUnit.HOURS),
                () -> CompletableFuture.delayedExecutor(1, TimeUnit.HOURS, Runnable::run)
                        .execute(() -> {}),
                () -> timer.schedule(Mockito.mock(TimerTask.class), 3_600_000),
                () -> assertTimeoutPreemptively(Duration.ofHours(1), () -> {}),
                () -> List.of(new Thread()).forEach(Thread::start),
                () -> List.of(1).parallelStream().count(),
                () -> {
                    Executor executor = ForkJoinPool.commonPool()::execute;
                    CompletableFuture.runAsync(() -> {}, executor);
                });
        for (Runnable handover : handovers) {
            assertThatThrownBy(() -> runService(() -> context -> {
                        CompletableFuture.runAsync(handover, Runnable::run);
                        return "ok";
                    }))
                    .hasMessageContainingAll("another thread", "runParallel");
        }
        assertThat(pool.getTaskCount() + scheduler.getTaskCount()).isZero();
        pool.shutdown();
        scheduler.shutdown();
        timer.cancel();
    }

    @Test
    void executorsThatUseNoThreadAreSimulated() {
        assertThat(runService(() -> {
                            ScheduledThreadPoolExecutor scheduler = Mockito.mock(ScheduledThreadPoolExecutor.class);
                            return context -> {
                                scheduler.schedule(() -> {}, 1, TimeUnit.HOURS);
                                CompletionService<String> tasks = new ExecutorCompletionService<>(Runnable::run);
                                tasks.submit(() -> "ok");
                                return tasks.take().get();
                            };
                        })
                        .response())
                .isEqualTo("ok");
    }

    @Test
    void capturedSpyRecordsOnlyTheCallsOfHandlers() {
        assertThat(runService(() -> {
                    List<String> orders = Mockito.spy(new ArrayList<>());
                    Map<String, String> prices = Mockito.spy(new HashMap<>());
                    List<?> listeners = Mockito.mock(CopyOnWriteArrayList.class);
                    CircuitBreaker breaker = Mockito.spy(CircuitBreaker.ofDefaults("billing"));
                    return context -> {
                        orders.add("order");
                        breaker.acquirePermission();
                        Mockito.verify(orders).add("order");
                        Mockito.verify(breaker).acquirePermission();
                        Mockito.verifyNoMoreInteractions(orders, prices, listeners, breaker);
                        return "ok";
                    };
                }))
                .isEqualTo(new Run("ok", false));
    }

    @Test
    void directExecutorAndWaitsThatDoNotBlockAreSimulated() {
        assertThat(runService(() -> context -> new Semaphore(1).tryAcquire(1, TimeUnit.HOURS)
                        ? CompletableFuture.supplyAsync(() -> "ok", Runnable::run)
                                .get(1, TimeUnit.HOURS)
                        : "error"))
                .isEqualTo(new Run("ok", true));
    }

    @Test
    void waitOnTheRealClockIsRefused() {
        assertThatThrownBy(() -> runService(
                        () -> context -> String.valueOf(new CountDownLatch(1).await(200, TimeUnit.MILLISECONDS))))
                .hasMessageContainingAll("CountDownLatch.await", "real clock");
    }

    @Test
    void waitOnAMonitorOrUntilADeadlineIsRefused() {
        Object monitor = new Object();
        List<Sleeper> sleepers = List.of(
                monitor::wait,
                timeoutMs -> monitor.wait(timeoutMs, 1),
                timeoutMs -> TimeUnit.MILLISECONDS.timedWait(monitor, timeoutMs),
                Thread.currentThread()::join,
                LockSupport::parkUntil);
        for (Sleeper sleeper : sleepers) {
            assertThatThrownBy(() -> runService(() -> context -> {
                        synchronized (monitor) {
                            sleeper.sleep(1);
                        }
                        return "ok";
                    }))
                    .hasMessageContaining("real clock");
        }
    }

    @Test
    void contextThatIsUsedAfterItsRunAbortsTheNextRun() {
        AtomicReference<CallContext> retained = new AtomicReference<>();
        SimulationTarget target = new SimulationTarget(simulation -> simulation.setClient(context -> {
            retained.set(context);
            return "ok";
        }));
        target.run(NO_FAULTS);
        CompletableFuture.runAsync(() -> retained.get().sleep(1), Runnable::run);

        assertThatThrownBy(() -> target.run(NO_FAULTS)).hasMessageContaining("outside its handler");
    }

    @Test
    void stateOutsideTheCapturedFieldsIsNotPredicted() {
        List<Supplier<Handler>> statefulHandlers = List.of(
                () -> {
                    REFUNDS.clear();
                    return context -> String.valueOf(REFUNDS.add("order"));
                },
                () -> {
                    refundCount = 0;
                    return context -> String.valueOf(refundCount++);
                },
                () -> {
                    Ledger ledger = Ledger.INSTANCE;
                    ledger.entryCount = 0;
                    return context -> String.valueOf(ledger.entryCount++);
                },
                () -> {
                    Gateway gateway = Mockito.mock(Gateway.class);
                    return context -> gateway.sendRefund();
                });

        assertThat(statefulHandlers).noneMatch(handlers -> runService(handlers).isStructured());
        assertThat(runService(() -> context -> CONSTANT_NAMES.get(0))).isEqualTo(new Run("ok", true));
    }

    @Test
    void wrappedOrCaughtAssertionFailsTheRun() {
        List<Handler> handlers = List.of(
                context -> failInStage(() -> assertNotNull(null)).join(),
                context -> failInStage(() -> assertNotNull(null))
                        .exceptionally(error -> "ok")
                        .join(),
                context -> failInStage(() -> assertThat(1).isZero()).isDone() ? "ok" : "",
                context -> failInStage(() -> Mockito.verify(Mockito.mock(Runnable.class))
                                        .run())
                                .isDone()
                        ? "ok"
                        : "",
                context -> assertDoesNotThrow(
                        () -> failInStage(() -> assertNotNull(null)).isDone() ? "ok" : ""),
                context -> failInStage(() -> assertTimeout(Duration.ofHours(1), () -> assertNotNull(null)))
                                .isDone()
                        ? "ok"
                        : "",
                context ->
                        failInStage(() -> assertAll(() -> assertNotNull(null))).isDone() ? "ok" : "",
                context -> {
                    IllegalStateException failure = new IllegalStateException();
                    failure.addSuppressed(new AssertionError());
                    throw failure;
                });
        for (Handler handler : handlers) {
            assertThat(runBehindFallback(handler).reason()).contains("failed assertions");
        }
    }

    @Test
    void wrappedAssertionThatATestLibraryRethrowsFailsTheRun() {
        Runnable failingCall = () -> failInStage(() -> assertNotNull(null)).join();
        List<Runnable> calls = List.of(
                () -> Mockito.mock(Runnable.class, AdditionalAnswers.delegatesTo(failingCall))
                        .run(),
                () -> Mockito.spy(new ArrayList<>(List.of(1))).forEach(number -> failingCall.run()),
                () -> assertTimeout(Duration.ofHours(1), failingCall::run),
                () -> assertThat(List.of(1)).allSatisfy(number -> failingCall.run()));
        for (Runnable call : calls) {
            assertThat(runBehindFallback(context -> failInStage(call).isDone() ? "ok" : "")
                            .reason())
                    .contains("failed assertions");
            assertThat(runBehindFallback(context -> {
                                assertThrows(RuntimeException.class, call::run);
                                return "ok";
                            })
                            .passed())
                    .isTrue();
        }
    }

    @Test
    void softAssertionFailsTheRunWithoutAssertAll() {
        List<Consumer<SoftAssertions>> assertions = List.of(
                softly -> softly.assertThat(1).isZero(),
                softly -> softly.check(() -> assertNotNull(null)),
                softly -> softly.fail("no rate"));
        for (Consumer<SoftAssertions> assertion : assertions) {
            assertThat(runBehindFallback(context -> {
                                assertion.accept(new SoftAssertions());
                                assertThrows(AssertionError.class, () -> SoftAssertions.assertSoftly(assertion));
                                throw new IllegalStateException();
                            })
                            .reason())
                    .contains("failed assertions");
            assertThat(runBehindFallback(context -> {
                                assertThrows(AssertionError.class, () -> SoftAssertions.assertSoftly(assertion));
                                return "ok";
                            })
                            .passed())
                    .isTrue();
        }
    }

    @Test
    void softAssertionOfTestNgFailsTheRunUnlessItsErrorIsExpected() {
        assertThat(runBehindFallback(context -> {
                            new SoftAssert().assertEquals(1, 0);
                            throw new IllegalStateException();
                        })
                        .reason())
                .contains("failed assertions");
        assertThat(runBehindFallback(context -> {
                            SoftAssert softly = new SoftAssert();
                            softly.assertEquals(1, 0);
                            assertThrows(AssertionError.class, softly::assertAll);
                            return "ok";
                        })
                        .passed())
                .isTrue();
    }

    @Test
    void mockedExceptionAfterAnExpectedAssertionIsThrownUnchanged() {
        assertThat(runBehindFallback(context -> {
                            IllegalStateException failure = Mockito.mock(IllegalStateException.class);
                            assertThrows(AssertionError.class, () -> assertNotNull(null));
                            assertThrows(IllegalStateException.class, () -> {
                                throw failure;
                            });
                            return "ok";
                        })
                        .passed())
                .isTrue();
    }

    @Test
    void assertionThatAnotherOneExpectsIsNoFailure() {
        assertThat(runBehindFallback(context -> {
                            assertThat(List.of(1, 0))
                                    .anySatisfy(number -> assertThat(number).isZero());
                            assertThrows(AssertionError.class, () -> assertNotNull(null));
                            Runnable listener = Mockito.mock(Runnable.class);
                            assertThrows(
                                    AssertionError.class,
                                    () -> Mockito.verify(listener, Mockito.timeout(20))
                                            .run());
                            Mockito.verify(listener, Mockito.after(200).never()).run();
                            return "ok";
                        })
                        .passed())
                .isTrue();
    }

    @Test
    void fallbackHidesNeitherAnErrorNorANullArgument() {
        Map<String, Handler> handlersByMessage = Map.of(
                "shop/Missing",
                context -> {
                    throw new NoClassDefFoundError("shop/Missing");
                },
                "must not be null",
                context -> context.call("service", null, 10));

        handlersByMessage.forEach((message, handler) ->
                assertThatThrownBy(() -> runBehindFallback(handler)).hasMessageContaining(message));
    }

    private static CompletableFuture<String> failInStage(Runnable assertion) {
        return CompletableFuture.completedFuture("ok").thenApply(response -> {
            assertion.run();
            return response;
        });
    }

    private static Evidence runBehindFallback(Handler handler) {
        return new SimulationTarget(simulation -> simulation
                        .addService("service", 1, handler)
                        .setClient(context -> CompletableFuture.supplyAsync(
                                        () -> context.call("service", 100), Runnable::run)
                                .exceptionally(error -> "fallback")
                                .join()))
                .run(NO_FAULTS);
    }
}
