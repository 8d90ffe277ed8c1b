package org.ldfi.cli;

import java.io.PrintWriter;
import java.util.function.Supplier;

/** Prints a message if the process is stopped, as by Ctrl-C, before this is closed. */
final class InterruptNotice implements AutoCloseable {
    private final Thread hook;

    InterruptNotice(String message, PrintWriter err) {
        this(() -> message, err);
    }

    /** Another thread calls {@code message}. */
    InterruptNotice(Supplier<String> message, PrintWriter err) {
        hook = new Thread(() -> err.println("\nInterrupted. " + message.get()), "interrupt-notice");
        Runtime.getRuntime().addShutdownHook(hook);
    }

    static boolean isShuttingDown() {
        return !tryRemoveHook(Thread.currentThread());
    }

    @Override
    public void close() {
        tryRemoveHook(hook);
    }

    /** Returns false if the process is being stopped, in which case the hooks have started. */
    private static boolean tryRemoveHook(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
            return true;
        } catch (IllegalStateException e) {
            return false;
        }
    }
}
