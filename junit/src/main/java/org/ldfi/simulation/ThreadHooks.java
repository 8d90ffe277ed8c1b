package org.ldfi.simulation;

import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.Objects;
import java.util.Timer;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Refuses a handler that gives work to another thread, or waits on the real clock. It is public only for instrumented code. */
public final class ThreadHooks {
    private static final Pattern METHOD_NAME = Pattern.compile(
            "execute|submit.*|schedule.*|invoke(All|Any)?|start.*|fork|.*Async|.*Timeout|parallel(Stream)?"
                    + "|await.*|poll.*|offer.*|try(Acquire|Lock)|get|wait|join|park(Nanos|Until)");
    private static final Pattern TASK_METHOD = Pattern.compile(
            "java/util/(concurrent/\\w+|Timer)\\.(execute|submit.*|schedule.*|invoke(All|Any)?|fork|\\w+Async|(or|completeOn)Timeout)\\(.*"
                    + "|java/lang/Thread[\\w$]*\\.start.*"
                    + "|java/util/[\\w/]+\\.parallel(Stream)?\\(.*"
                    // These may be inherited from a class of the JDK.
                    + "|.*\\.start\\(\\)V"
                    + "|.*\\.(execute|submit|schedule\\w*)\\(Ljava/(lang/Runnable|util/concurrent/Callable|util/TimerTask);.*");
    private static final Pattern TIMED_WAIT_METHOD = Pattern.compile(
            "java/util/concurrent/.*(\\(.*JLjava/util/concurrent/TimeUnit;\\)|\\.(await|park)(Nanos|Until)\\().*"
                    + "|.*\\.wait\\(JI?\\)V|java/lang/Thread\\.join\\([JL].*");
    private static final Pattern TIMED_WAIT_NAME =
            Pattern.compile(".*\\.((await|poll|offer)\\w*|try(Acquire|Lock)|get|wait|join|park(Nanos|Until))");

    private ThreadHooks() {}

    /** A call that may have blocked. {@code waitCount} is that of its thread before the call. */
    record TimedWait(String methodName, long waitCount) {
        boolean hasBlocked() {
            return getWaitCount() > waitCount;
        }
    }

    static boolean needsCheck(String owner, String name, String descriptor) {
        if (!METHOD_NAME.matcher(name).matches()) {
            return false;
        }
        String signature = owner + "." + name + descriptor;
        return TASK_METHOD.matcher(signature).matches()
                || TIMED_WAIT_METHOD.matcher(signature).matches();
    }

    /** Precedes each call of a method that {@link #needsCheck}. {@code operands} start with the receiver, and are null for primitives. */
    public static void checkCall(@Nullable Object[] operands, String methodName) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context == null) {
            return;
        }
        SimulationRun run = context.getRun();
        if (TIMED_WAIT_NAME.matcher(methodName).matches()) {
            run.checkTimedWait();
            if (operands.length == 0 || mayBlock(operands[0])) {
                run.timedWait = new TimedWait(methodName, getWaitCount());
            }
        } else if (usesOtherThread(operands, methodName) && !isInitializingClass()) {
            throw run.recordInvalidUse(
                    "a handler calls " + methodName + " at " + findCaller()
                            + ", and a simulation cannot see work on another thread; use runParallel, runWithDeadline or startBranch"
                            + " of CallContext, or give that code an executor that runs its tasks at once, such as Runnable::run");
        }
    }

    /** Follows each checked call that returns, so that a later wait, such as for a logger's lock, is not attributed to it. */
    public static void checkReturn() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null) {
            context.getRun().checkTimedWait();
        }
    }

    /** A completed future that throws its failure does not reach {@link #checkReturn}. */
    private static boolean mayBlock(@Nullable Object receiver) {
        return !(receiver instanceof BranchFuture
                || receiver instanceof SimulatedSemaphore
                || (receiver instanceof Future<?> future && future.isDone()));
    }

    /** Returns {@code function}, a method reference that has captured {@code operands}, with {@link #checkCall} before each call. */
    public static Object wrapReference(@Nullable Object[] operands, String methodName, Object function) {
        if (VirtualClock.CURRENT.get() == null) {
            return function;
        }
        return Proxy.newProxyInstance(
                function.getClass().getClassLoader(),
                function.getClass().getInterfaces(),
                (proxy, method, arguments) -> {
                    if (method.getName().equals("equals") && method.getDeclaringClass() == Object.class) {
                        return proxy == arguments[0];
                    } else if (method.getDeclaringClass() != Object.class) {
                        Stream<Object> passed = arguments == null ? Stream.empty() : Stream.of(arguments);
                        checkCall(Stream.concat(Stream.of(operands), passed).toArray(), methodName);
                    }
                    Object result = Fields.invokeMethod(function, method, arguments);
                    checkReturn();
                    return result;
                });
    }

    /** An executor that is not of the JDK either runs the task itself, or makes another checked call. */
    private static boolean usesOtherThread(@Nullable Object[] operands, String methodName) {
        Object receiver = operands.length == 0 ? null : operands[0];
        if (receiver instanceof Thread || receiver instanceof Timer) {
            return true;
        } else if (!methodName.startsWith("java.")) {
            return receiver instanceof Executor && isThreadPool(receiver.getClass());
        }
        return Stream.of(operands)
                .filter(Executor.class::isInstance)
                .findFirst()
                .map(executor -> isThreadPool(Objects.requireNonNull(executor).getClass()))
                .orElse(true);
    }

    private static boolean isThreadPool(Class<?> type) {
        return type.getClassLoader() == null
                ? Executor.class.isAssignableFrom(type) && type != AbstractExecutorService.class
                : isThreadPool(type.getSuperclass());
    }

    /** A thread that a static initializer starts belongs to no run, and an error there would break the class for all other tests. */
    private static boolean isInitializingClass() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
    }

    private static String findCaller() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> !frame.getClassName().equals(ThreadHooks.class.getName())
                                && frame.getFileName() != null)
                        .findFirst())
                .map(Object::toString)
                .orElse("an unknown line");
    }

    private static long getWaitCount() {
        return ManagementFactory.getThreadMXBean()
                .getThreadInfo(Thread.currentThread().getId())
                .getWaitedCount();
    }
}
