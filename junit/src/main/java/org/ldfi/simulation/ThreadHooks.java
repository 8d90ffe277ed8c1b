package org.ldfi.simulation;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Refuses a handler that gives work to another thread, or waits on the real clock. The {@link JdkRewriter} inserts these hooks. */
final class ThreadHooks {
    private ThreadHooks() {}

    static void refuseSubmission() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context == null) {
            return;
        }
        Optional<JdkCall> call = JdkCall.findSimulatedCall();
        if (call.isPresent() && !isInitializingClass()) {
            throw context.getRun()
                    .recordInvalidUse(
                            "a handler calls " + call.get().getMethodName() + " at " + findCaller()
                                    + ", and a simulation cannot see work on another thread; use runParallel, runWithDeadline or startBranch"
                                    + " of CallContext, or give that code an executor that runs its tasks at once, such as Runnable::run");
        }
    }

    /** Returns how long the JDK is to park. Only a direct call is a sleep, since a lock or a future would park again until its real deadline. */
    static long resolveParkNanos(long durationNanos) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        JdkCall call = context == null || durationNanos <= 0
                ? null
                : JdkCall.findSimulatedCall().orElse(null);
        if (context == null || call == null || call.isFromInitializer()) {
            return durationNanos;
        } else if (call.callee().getDeclaringClass() != LockSupport.class) {
            refuseTimedWait(call.getMethodName());
            return durationNanos;
        }
        context.sleep(TimeUnit.NANOSECONDS.toMillis(durationNanos - 1) + 1);
        return 0;
    }

    static void refuseTimedWait() {
        if (SimulationRun.CURRENT_CONTEXT.get() != null) {
            JdkCall.findSimulatedCall().ifPresent(call -> refuseTimedWait(call.getMethodName()));
        }
    }

    /** The run fails when it ends. An error at this point would leave the thread in the queue of a lock that other tests may use. */
    static void refuseTimedWait(String methodName) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && !isInitializingClass()) {
            context.getRun()
                    .recordInvalidUse(
                            "a handler has blocked in " + methodName
                                    + ", whose timeout is on the real clock; use sleep, runWithDeadline or startBranch of CallContext");
        }
    }

    /** A thread that a static initializer starts belongs to no run, and an error there would break the class for all other tests. */
    private static boolean isInitializingClass() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    }

    /** Unlike {@link JdkCall#caller}, the result is no method reference, which has no line. */
    private static String findCaller() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.filter(frame -> Instrumenter.isSimulatedClass(frame.getDeclaringClass()))
                        .findFirst())
                .map(Object::toString)
                .orElse("an unknown line");
    }
}
