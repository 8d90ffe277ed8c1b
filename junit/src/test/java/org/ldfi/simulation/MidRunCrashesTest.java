package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mockito.Mockito.atLeastOnce;
import static org.mockito.Mockito.mock;
import static org.mockito.Mockito.never;
import static org.mockito.Mockito.verify;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.MethodNode;
import org.slf4j.fixtures.LockWrapper;

class MidRunCrashesTest {
    /** The slow call runs first, so only a further pass shows it the crash that the fast call causes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            crash-during:other@1                         | slow saved, slow billed, fast saved, fast billed, ok, ok, ok
            crash-during:shop.parallel1-1@1              | fast saved, fast billed, timeout, timeout, unavailable
            crash-before:shop.parallel1-1@1#call-bank-1  | fast saved, timeout, timeout, unavailable
            crash-before:shop.parallel1-1@1#increment-1  | timeout, timeout, unavailable
            """)
    void crashEndsEveryHandlerOfItsInstance(String faultId, String expectedEvents) {
        List<String> events = new ArrayList<>();
        SimulationTarget target = new SimulationTarget(simulation -> {
            events.clear();
            simulation.addService("bank", 1, context -> "ok").addService("shop", 1, context -> {
                if (!context.getInput().equals("last")) {
                    context.sleep(context.getInput().equals("slow") ? 20 : 0);
                    context.incrementCounter("orders");
                    events.add(context.getInput() + " saved");
                    context.call("bank", 10);
                    events.add(context.getInput() + " billed");
                }
                return "ok";
            });
            simulation.setClient(context -> {
                events.addAll(
                        context.runParallel(branch -> callShop(branch, "slow"), branch -> callShop(branch, "fast")));
                events.add(callShop(context, "last"));
                return "ok";
            });
        });
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of(faultId)));

        Evidence evidence = target.run(experiment);

        assertThat(String.join(", ", events)).isEqualTo(expectedEvents);
        assertThat(EvidenceChecker.checkEvidence(experiment, evidence)
                        .judgement()
                        .outcome())
                .isEqualTo(Outcome.PASS);
    }

    /** The fast call crashes the shop only if the slow call has been served, and the crash precedes that call. No run does both. */
    @Test
    void crashThatPreventsItsOwnCauseGivesNoEvidence() {
        SimulationTarget target = new SimulationTarget(simulation -> {
            List<String> inputs = new ArrayList<>();
            simulation.addService("shop", 1, context -> String.valueOf(inputs.add(context.getInput())));
            simulation.setClient(context -> context.runParallel(
                            branch -> {
                                branch.sleep(20);
                                return callShop(branch, "slow");
                            },
                            branch -> inputs.isEmpty() ? "skipped" : callShop(branch, "fast"))
                    .toString());
        });
        FaultSet faults = FaultSet.parse(List.of("crash-during:shop.parallel1-1@1"));

        assertThatThrownBy(() -> target.run(new Experiment(1, Request.EMPTY, faults)))
                .hasMessageContaining("no stable order");
    }

    @Test
    void fallbackOfAFutureDoesNotRunAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> CompletableFuture.runAsync(
                                () -> context.incrementCounter("orders"), Runnable::run)
                        .whenComplete((result, error) -> events.add("unlocked"))))
                .isEmpty();
    }

    @Test
    void finallyBlockDoesNotRunAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> {
                    try {
                        context.incrementCounter("orders");
                    } finally {
                        events.add("unlocked");
                    }
                }))
                .isEmpty();
    }

    @Test
    void neitherCatchBlockNorCloseRunsAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> {
                    try (AutoCloseable unused = () -> events.add("closed")) {
                        context.incrementCounter("orders");
                    } catch (Throwable e) {
                        events.add("rolled back");
                    }
                }))
                .isEmpty();
    }

    @Test
    @SuppressWarnings("EmptyCatch")
    void emptyCatchBlockDoesNotResumeACrashedHandler() {
        assertThat(listEventsUnderCrash((context, events) -> {
                    synchronized (events) {
                        try {
                            context.incrementCounter("orders");
                        } catch (Throwable e) {
                            // The increment is optional.
                        }
                    }
                    events.add("saved");
                }))
                .isEmpty();
    }

    @Test
    void finallyBlockOfACallerRunsAfterTheCrashOfItsCallee() {
        List<String> events = new ArrayList<>();
        new SimulationTarget(simulation -> simulation
                        .addService("shop", 1, context -> context.call("shop", 1))
                        .setClient(context -> {
                            try {
                                return context.call("shop", 100);
                            } finally {
                                events.add("unlocked");
                            }
                        }))
                .replayExperiment(
                        new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash-before:shop@1#call-shop-1"))));

        assertThat(events).containsExactly("unlocked");
    }

    @Test
    void crashReleasesWhatItsThreadHolds() {
        ReentrantLock lock = new ReentrantLock();
        ReentrantReadWriteLock readWriteLock = new ReentrantReadWriteLock();
        StampedLock stampedLock = new StampedLock();
        ThreadLocal<String> tenant = ThreadLocal.withInitial(() -> "caller");
        lock.lock();

        List<String> crashEvents = listEventsUnderCrash((context, events) -> {
            lock.lock();
            lock.unlock();
            assertThat(lock.tryLock(1, TimeUnit.SECONDS)).isTrue();
            readWriteLock.readLock().lock();
            tenant.set("shop");
            long stamp = stampedLock.tryWriteLock();
            try {
                synchronized (events) {
                    try {
                        context.incrementCounter("orders");
                    } finally {
                        events.add("unlocked");
                        tenant.remove();
                        readWriteLock.readLock().unlock();
                        lock.unlock();
                    }
                }
            } finally {
                stampedLock.unlockWrite(stamp);
            }
        });

        assertThat(crashEvents).isEmpty();
        assertThat(Thread.holdsLock(crashEvents)).isFalse();
        assertThat(lock.getHoldCount()).as("the hold of the test itself").isOne();
        assertThat(readWriteLock.getReadLockCount()).isZero();
        assertThat(stampedLock.isWriteLocked()).isFalse();
        assertThat(tenant.get()).isEqualTo("caller");
    }

    @Test
    void crashRestoresThreadLocalsWithoutTheirInitializers() {
        ThreadLocal<String> tenant = ThreadLocal.withInitial(() -> {
            throw new IllegalStateException("no tenant");
        });
        ThreadLocal<String> locale = new InheritableThreadLocal<>();
        ThreadLocal<Deque<String>> scopes = ThreadLocal.withInitial(ArrayDeque::new);
        scopes.get().push("caller");

        assertThat(listEventsUnderCrash((context, events) -> {
                    tenant.set("shop");
                    // As in a library, the project's class has no call of set.
                    Optional.of("de").ifPresent(locale::set);
                    scopes.get().push("shop");
                    events.add("entered");
                    context.incrementCounter("orders");
                }))
                .containsOnly("entered");

        assertThatThrownBy(tenant::get).hasMessage("no tenant");
        assertThat(locale.get()).isNull();
        assertThat(scopes.get()).containsExactly("caller");
    }

    @Test
    void crashRestoresAThreadLocalMapOnlyIfItSkipsABlock() {
        ThreadLocal<Map<String, String>> values = ThreadLocal.withInitial(HashMap::new);
        values.get().put("user", "alice");

        listEventsUnderCrash((context, events) -> {
            values.get().put("order", "saved");
            context.incrementCounter("orders");
        });
        listEventsUnderCrash((context, events) -> {
            values.get().put("tenant", "shop");
            try {
                context.incrementCounter("orders");
            } finally {
                values.get().remove("tenant");
            }
        });

        assertThat(values.get()).containsOnlyKeys("user", "order");
    }

    @Test
    void crashReleasesALibrarysWrapperOfAJdkLock() {
        ReadWriteLock lock = new ReentrantReadWriteLock();

        listEventsUnderCrash((context, events) -> {
            Lock readLock = new LockWrapper(lock.readLock());
            readLock.lock();
            try {
                context.incrementCounter("orders");
            } finally {
                readLock.unlock();
            }
        });

        assertThat(lock.writeLock().tryLock()).isTrue();
    }

    @Test
    void stateThatASkippedBlockLeavesForTheNextRunNamesThatBlock() {
        Semaphore permits = new Semaphore(1);
        SimulationTarget target = new SimulationTarget(simulation -> simulation
                .addService("shop", 1, context -> {
                    if (!permits.tryAcquire()) {
                        return "busy";
                    }
                    try {
                        context.incrementCounter("orders");
                        return "ok";
                    } finally {
                        permits.release();
                    }
                })
                .setClient(context -> callShop(context, "")));

        Evidence evidence = target.run(
                new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash-before:shop@1#increment-1"))));

        assertThat(evidence.nondeterminism())
                .contains("skipped the finally or catch blocks", "MidRunCrashesTest.java:");
    }

    @Test
    void crashKeepsWhatACalleeHasWrittenToAThreadLocal() {
        ThreadLocal<List<String>> ledger = ThreadLocal.withInitial(ArrayList::new);
        new SimulationTarget(simulation -> {
                    ledger.remove();
                    simulation
                            .addService(
                                    "bank",
                                    1,
                                    context -> String.valueOf(ledger.get().add("charge")))
                            .addService("shop", 1, context -> context.call("bank", 10) + context.call("bank", 10))
                            .setClient(context -> callShop(context, ""));
                })
                .replayExperiment(
                        new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash-before:shop@1#call-bank-2"))));

        assertThat(ledger.get()).containsExactly("charge");
    }

    @Test
    void crashReleasesASubclassOfAReadLock() {
        ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
        Lock readLock = new ReentrantReadWriteLock.ReadLock(lock) {};

        listEventsUnderCrash((context, events) -> {
            readLock.lock();
            context.incrementCounter("orders");
        });

        assertThat(lock.getReadLockCount()).isZero();
    }

    @Test
    void crashLeavesALockOfTheProjectHeld() {
        Lock remoteLock = mock(Lock.class);

        listEventsUnderCrash((context, events) -> {
            remoteLock.lock();
            try {
                context.incrementCounter("orders");
            } finally {
                remoteLock.unlock();
            }
        });

        verify(remoteLock, atLeastOnce()).lock();
        verify(remoteLock, never()).unlock();
    }

    /** The instructions are those of JaCoCo 0.8.12 for an empty {@code finally} block. Only an array of probes is no effect. */
    @ParameterizedTest
    @CsvSource({"$jacocoInit, false", "getFlags, true"})
    void coverageProbeIsNoEffectOfABlock(String arraySource, boolean isSkipped) {
        MethodNode method = new MethodNode();
        Label start = new Label();
        Label handler = new Label();
        method.visitTryCatchBlock(start, handler, handler, null);
        method.visitMethodInsn(Opcodes.INVOKESTATIC, "Shop", arraySource, "()[Z", false);
        method.visitVarInsn(Opcodes.ASTORE, 0);
        method.visitLabel(start);
        method.visitInsn(Opcodes.RETURN);
        method.visitLabel(handler);
        method.visitVarInsn(Opcodes.ASTORE, 1);
        method.visitVarInsn(Opcodes.ALOAD, 1);
        method.visitVarInsn(Opcodes.ALOAD, 0);
        IntStream.of(Opcodes.ICONST_0, Opcodes.ICONST_1, Opcodes.BASTORE, Opcodes.ATHROW)
                .forEach(method::visitInsn);

        assertThat(CrashRewriter.rewriteMethod(method)).isEqualTo(isSkipped);
    }

    /** The JDK closes the inner stream in an exception handler of its own. */
    @Test
    @ExpectedFailure
    void blockOfALibraryCallsNoListenerAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> Stream.of("orders")
                        .flatMap(name -> Stream.of(name).onClose(() -> events.add("closed")))
                        .forEach(context::incrementCounter)))
                .isEmpty();
    }

    private interface EventHandler {
        void accept(CallContext context, List<String> events) throws Exception;
    }

    private static List<String> listEventsUnderCrash(EventHandler handler) {
        List<String> events = new ArrayList<>();
        new SimulationTarget(simulation -> simulation
                        .addService("shop", 1, context -> {
                            handler.accept(context, events);
                            return "ok";
                        })
                        .setClient(context -> callShop(context, "")))
                .run(new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash-before:shop@1#increment-1"))));
        return events;
    }

    private static String callShop(CallContext context, String input) {
        try {
            return context.call("shop", input, 100);
        } catch (CallFailedException e) {
            return e.getMessage();
        }
    }
}
