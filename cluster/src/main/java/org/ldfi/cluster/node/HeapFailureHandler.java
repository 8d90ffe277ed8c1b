package org.ldfi.cluster.node;

import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Futures;
import org.slf4j.LoggerFactory;

/**
 * Halts a coordinator if an exhausted heap has ended a thread, or a gRPC channel, which only logs that. Nothing replaces those, whereas the
 * state machine and the {@link Lifecycle} recover from the error.
 */
public final class HeapFailureHandler extends Handler {
    private static final Runtime RUNTIME = Runtime.getRuntime();

    private HeapFailureHandler() {}

    public static void installHandler() {
        // The first use of ExitUtils sets Ratis's own default handler, which would replace this one.
        ExitUtils.disableSystemExit();
        // The first check loads classes, which fails once the heap is full.
        checkFailure(new IllegalStateException());
        Logger.getLogger("").addHandler(new HeapFailureHandler());
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            try {
                LoggerFactory.getLogger(HeapFailureHandler.class)
                        .error("uncaught failure on {}", thread.getName(), failure);
            } finally {
                checkFailure(failure);
            }
        });
    }

    private static void checkFailure(@Nullable Throwable failure) {
        if (failure != null && Futures.isOutOfMemory(failure)) {
            RUNTIME.halt(CoordinatorNode.FAILURE_EXIT_CODE);
        }
    }

    @Override
    public void publish(LogRecord record) {
        checkFailure(record.getThrown());
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
