package org.ldfi.simulation;

import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Ends a crashed handler without its {@code finally} blocks. All handlers share one thread, so what such a block would release on that thread is recorded
 * here. It is public only for instrumented code.
 */
public final class CrashHooks {
    private CrashHooks() {}

    /** Throws the error of a crash again, where a future or an exception handler may have caught it. */
    public static void checkCrash() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && context.hasCrashed()) {
            throw new MidRunCrashes.CrashError();
        }
    }

    /** Records that the running handler holds {@code lock} if {@code isAcquired}, and returns {@code isAcquired}. */
    public static boolean recordLock(Lock lock, boolean isAcquired) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && isAcquired) {
            context.getRun().crashes.addResource(context, lock, () -> releaseLock(lock));
        }
        return isAcquired;
    }

    public static void recordUnlock(Lock lock) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null) {
            context.getRun().crashes.removeResource(lock);
        }
    }

    /** Call it before {@code variable} is set. */
    public static <T extends @Nullable Object> void recordThreadLocal(ThreadLocal<T> variable) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && context.getRun().crashes.isPossible) {
            T formerValue = variable.get();
            context.getRun().crashes.addResource(context, variable, () -> variable.set(formerValue));
        }
    }

    private static void releaseLock(Lock lock) {
        try {
            lock.unlock();
        } catch (IllegalMonitorStateException e) {
            // A library or a method reference has released it, without a hook.
        }
    }
}
