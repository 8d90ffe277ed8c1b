package org.ldfi.simulation;

import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a crashed handler without its {@code finally} blocks. All handlers share one thread, so the locks that such a block would release are recorded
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

    /** As {@link #checkCrash}, at the start of a {@code finally} or {@code catch} block. */
    public static void skipBlock() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && context.hasCrashed()) {
            context.hasSkippedBlock = true;
            StackWalker.getInstance()
                    .walk(frames -> frames.dropWhile(
                                    frame -> frame.getClassName().equals(CrashHooks.class.getName()))
                            .findFirst())
                    .ifPresent(frame -> context.getRun().skippedBlockListener.accept(frame.toStackTraceElement()));
            throw new MidRunCrashes.CrashError();
        }
    }

    /** Records that the running handler holds {@code lock} if {@code isAcquired}, and returns {@code isAcquired}. */
    public static boolean recordLock(Lock lock, boolean isAcquired) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && isAcquired && isThreadLock(lock)) {
            context.getRun().crashes.addResource(context, lock, () -> releaseLock(lock));
        }
        return isAcquired;
    }

    /** Call it before {@code lock} is released. */
    public static void recordUnlock(@Nullable Lock lock) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && lock != null && isThreadLock(lock)) {
            context.getRun().crashes.removeResource(lock);
        } else {
            skipBlock();
        }
    }

    /** Any other lock stands for a remote one, which a crash leaves held. */
    private static boolean isThreadLock(Lock lock) {
        return isJdkLock(lock) || (!Instrumenter.isProjectClass(lock.getClass()) && wrapsJdkLock(lock));
    }

    private static boolean isJdkLock(@Nullable Object object) {
        return object instanceof ReentrantLock
                || object instanceof ReentrantReadWriteLock.ReadLock
                || object instanceof ReentrantReadWriteLock.WriteLock
                || (object instanceof Lock && object.getClass().getClassLoader() == null);
    }

    /** The wrapper's calls of that lock have no hooks, unless it is the project's. */
    private static boolean wrapsJdkLock(Lock lock) {
        return Stream.of(lock.getClass().getDeclaredFields())
                .anyMatch(field -> field.trySetAccessible() && isJdkLock(Fields.readField(lock, field.getName())));
    }

    private static void releaseLock(Lock lock) {
        try {
            lock.unlock();
        } catch (IllegalMonitorStateException | MidRunCrashes.CrashError e) {
            // A library or a method reference has released it without a hook, or a subclass has used its context.
        }
    }
}
