package org.ldfi.cli;

import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A call that an interrupt cannot end, such as a read of a pipe. It has a thread of its own, so that its caller can abandon it. */
final class BlockingCall<T> {
    private static final long POLL_INTERVAL_MS = 100;

    /** Polls are counted, and not their time, so that a pause of this process does not look like a blocked call. */
    private static final int BLOCKED_POLL_COUNT = 10;

    /** The least time in which a call is found to be overdue. */
    static final long DETECTION_TIME_MS = BLOCKED_POLL_COUNT * POLL_INTERVAL_MS;

    private final FutureTask<T> task;
    private final Thread thread;

    BlockingCall(String threadName, Supplier<T> call) {
        task = new FutureTask<>(call::get);
        thread = new Thread(task, threadName);
        thread.setDaemon(true);
        thread.start();
    }

    /**
     * Returns the value of the call, or throws what it has thrown.
     *
     * @param isOverdue tests the call's thread at each poll
     * @throws TimeoutException once {@code isOverdue} has held for {@link #BLOCKED_POLL_COUNT} consecutive polls
     */
    T awaitValue(Predicate<Thread> isOverdue) throws TimeoutException, InterruptedException {
        for (int overdueCount = 0; ; ) {
            try {
                return task.get(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
            } catch (ExecutionException e) {
                if (e.getCause() instanceof Error error) {
                    throw error;
                }
                throw (RuntimeException) Objects.requireNonNull(e.getCause());
            } catch (TimeoutException e) {
                overdueCount = isOverdue.test(thread) ? overdueCount + 1 : 0;
                if (overdueCount == BLOCKED_POLL_COUNT) {
                    throw e;
                }
            }
        }
    }
}
