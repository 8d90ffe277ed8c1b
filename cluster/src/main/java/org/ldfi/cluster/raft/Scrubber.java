package org.ldfi.cluster.raft;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.cluster.store.CommitMark;
import org.ldfi.cluster.store.DamagedLogException;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.thread.Threads;

/**
 * Verifies the log in the background while Ratis runs, so that damage is repaired before the files are needed. It also
 * syncs the {@link CommitMark}.
 */
final class Scrubber implements AutoCloseable {
    private static final long TICK_S = 1;
    private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** The interval is at least this many times as long as a pass, which bounds the share of the disk's time. */
    private static final int MIN_INTERVAL_RATIO = 100;

    /** A pass may also fail on a file that Ratis is writing, so only repeated failures count. */
    private static final int MAX_FAILURE_COUNT = 3;

    private final LogStore store;
    private final CommitMark mark;
    private final Consumer<Throwable> failureListener;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(Threads.createFactory("scrub"));
    private volatile long nextPassNanos = System.nanoTime() + MIN_INTERVAL_NANOS;
    private volatile @Nullable IOException damage;
    private int failureCount;

    /** {@code failureListener} receives each failure to write or sync {@code mark}. */
    Scrubber(LogStore store, CommitMark mark, Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
        this.store = store;
        this.mark = mark;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // runTick handles its failures.
    void start(LongSupplier termSupplier) {
        executor.scheduleWithFixedDelay(() -> runTick(termSupplier.getAsLong()), TICK_S, TICK_S, TimeUnit.SECONDS);
    }

    /** Starts the next pass at the next tick, because a read has failed. */
    void requestPass() {
        nextPassNanos = System.nanoTime();
    }

    Optional<IOException> findDamage() {
        return Optional.ofNullable(damage);
    }

    private void runTick(long term) {
        try {
            mark.advanceMark(term, -1);
            mark.syncMark();
        } catch (IOException e) {
            failureListener.accept(new IOException("cannot sync the commit mark, log/commit: " + e, e));
        }
        long startNanos = System.nanoTime();
        if (startNanos - nextPassNanos < 0) {
            return;
        }
        try {
            if (!store.verifyLog()) {
                return;
            }
            failureCount = 0;
            nextPassNanos =
                    startNanos + Math.max(MIN_INTERVAL_NANOS, MIN_INTERVAL_RATIO * (System.nanoTime() - startNanos));
        } catch (IOException | RuntimeException e) {
            if (++failureCount >= MAX_FAILURE_COUNT) {
                damage = new DamagedLogException("the log fails its verification", e);
            }
        }
    }

    @Override
    public void close() {
        Threads.interruptAndAwait(executor);
    }
}
