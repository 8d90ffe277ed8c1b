package org.ldfi.lineage.graph;

import java.util.concurrent.CancellationException;
import java.util.function.Supplier;

/** Counts the work of one thread without a clock, in units of about one combination of two bounds. */
public final class WorkMeter {
    /** The work has passed the limit. */
    public static final class LimitException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        LimitException(long limit) {
            super("the work exceeds the limit " + limit, null, false, false);
        }
    }

    private long count;
    private long limit = Long.MAX_VALUE;

    public long getCount() {
        return count;
    }

    public void setLimit(long newLimit) {
        limit = newLimit;
    }

    /** Runs {@code work}, and returns false if it was abandoned after {@code maxCount} units. */
    public boolean runWithinLimit(long maxCount, Runnable work) {
        long outerLimit = limit;
        setLimit(count + Math.min(maxCount, outerLimit - count));
        try {
            work.run();
            return true;
        } catch (LimitException exception) {
            if (count >= outerLimit) {
                throw exception;
            }
            return false;
        } finally {
            setLimit(outerLimit);
        }
    }

    /** Runs work whose result other threads share, so that the count does not depend on which thread does it. */
    public <T> T runUncounted(Supplier<T> work) {
        long savedCount = count;
        long savedLimit = limit;
        limit = Long.MAX_VALUE;
        T result = work.get();
        count = savedCount;
        setLimit(savedLimit);
        return result;
    }

    /** @throws CancellationException if the thread is interrupted, because its job is no longer needed */
    public void addWork(long amount) {
        count += amount;
        checkInterrupt();
        if (count >= limit) {
            throw new LimitException(limit);
        }
    }

    /**
     * A unit of work may allocate kilobytes, and a job that is filling the heap must stop before it is full.
     *
     * @throws CancellationException if the thread is interrupted
     */
    public static void checkInterrupt() {
        if (Thread.currentThread().isInterrupted()) {
            throw new CancellationException("the solver job was interrupted");
        }
    }
}
