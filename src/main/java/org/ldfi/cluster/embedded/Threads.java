package org.ldfi.cluster.embedded;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates and ends named daemon threads. */
final class Threads {
    private static final long TERMINATION_TIMEOUT_MS = 30_000;

    private Threads() {}

    static ThreadFactory createFactory(String name) {
        return createFactory(name, 0);
    }

    /** Returns a factory of threads with {@code stackBytes} of stack, or the default for 0. */
    static ThreadFactory createFactory(String name, long stackBytes) {
        AtomicInteger threadCount = new AtomicInteger();
        return action -> {
            Thread thread = new Thread(null, action, "ldfi-" + name + "-" + threadCount.incrementAndGet(), stackBytes);
            thread.setDaemon(true);
            return thread;
        };
    }

    /** Shuts {@code executor} down and waits for its running actions, without interrupting their file writes. */
    static void awaitTermination(ExecutorService executor) {
        awaitTermination(executor, TERMINATION_TIMEOUT_MS);
    }

    /** Returns whether the actions have ended within {@code timeoutMs}. */
    static boolean awaitTermination(ExecutorService executor, long timeoutMs) {
        executor.shutdown();
        try {
            return executor.awaitTermination(timeoutMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return false;
        }
    }
}
