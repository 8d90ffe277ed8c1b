package org.ldfi.cluster.raft;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

final class Daemons {
    private Daemons() {}

    static ThreadFactory createFactory(String name) {
        return action -> {
            Thread thread = new Thread(action, "ldfi-" + name);
            thread.setDaemon(true);
            return thread;
        };
    }

    static void interruptAndAwait(ExecutorService executor) {
        executor.shutdownNow();
        try {
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
