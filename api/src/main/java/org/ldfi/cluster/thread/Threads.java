package org.ldfi.cluster.thread;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates and ends named daemon threads. */
public final class Threads {
    private static final long TERMINATION_TIMEOUT_MS = 30_000;

    private Threads() {}

    public static ThreadFactory createFactory(String name) {
        return createFactory(name, 0);
    }

    /** Returns a factory of threads with {@code stackBytes} of stack, or the default for 0. */
    public static ThreadFactory createFactory(String name, long stackBytes) {
        AtomicInteger threadCount = new AtomicInteger();
        return action -> {
            Thread thread = new Thread(null, action, "ldfi-" + name + "-" + threadCount.incrementAndGet(), stackBytes);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** Shuts {@code executor} down and waits for its running actions, without interrupting their file writes. */
    public static void awaitTermination(ExecutorService executor) {
        awaitTermination(executor, TERMINATION_TIMEOUT_MS);
    }

    /** Interrupts the running actions of {@code executor}, and waits for them. */
    public static void interruptAndAwait(ExecutorService executor) {
        executor.shutdownNow();
        awaitTermination(executor, 2 * TERMINATION_TIMEOUT_MS);
    }

    /** Returns whether the actions have ended within {@code timeoutMs}. */
    public static boolean awaitTermination(ExecutorService executor, long timeoutMs) {
        executor.shutdown();
        try {
            return executor.awaitTermination(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
