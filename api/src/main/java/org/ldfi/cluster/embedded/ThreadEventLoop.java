package org.ldfi.cluster.embedded;

import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.ldfi.campaign.EventLoop;
import org.ldfi.cluster.thread.Threads;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An event loop on one thread and the system clock. Actions that are submitted after {@link #close} are dropped. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ThreadEventLoop.class);

    private final ScheduledThreadPoolExecutor executor;
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    public ThreadEventLoop(String threadName) {
        executor = new ScheduledThreadPoolExecutor(
                1, Threads.createFactory(threadName), new ThreadPoolExecutor.DiscardPolicy());
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    /** Completes with the first exception that escapes an action. The owner's state is then suspect: it should exit. */
    public CompletableFuture<Throwable> getFailure() {
        return failure;
    }

    @Override
    public void execute(Runnable action) {
        executor.execute(() -> runAction(action));
    }

    @Override
    public Timer schedule(long delayMs, Runnable action) {
        ScheduledFuture<?> future = executor.schedule(() -> runAction(action), delayMs, TimeUnit.MILLISECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public long getTimeNanos() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long createNonce() {
        return UUID.randomUUID().getLeastSignificantBits();
    }

    @Override
    public void close() {
        Threads.awaitTermination(executor);
    }

    private void runAction(Runnable action) {
        try {
            action.run();
        } catch (RuntimeException | Error exception) {
            LOGGER.error("internal error on {}", Thread.currentThread().getName(), exception);
            failure.complete(exception);
        }
    }
}
