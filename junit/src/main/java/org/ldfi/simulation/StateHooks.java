package org.ldfi.simulation;

import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Shows a run the state that no handler captures, and the assertions whose errors are caught. It is public only for instrumented code. */
public final class StateHooks {
    /** The frames between {@link #recordMockCall} and the code that has called a collection or a circuit breaker. */
    private static final Pattern SPY_CLASS = Pattern.compile("(org\\.mockito\\.internal|java\\.util)\\..*|"
            + StateHooks.class.getName() + "|" + SharedObjects.BREAKER_CLASS);

    private static final Pattern INSPECTING_CLASS =
            Pattern.compile(StateHooks.class.getPackageName() + "\\.(Captures|SimulatedBreaker|BreakerReplay)");

    private StateHooks() {}

    public static void recordStaticRead(@Nullable Object value) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && value != null && !context.isClient()) {
            context.getRun().sharedObjects.checkStaticValue(value);
        }
    }

    /** As {@link #recordStaticRead}, for a constant of an enum, or an array or set of them. */
    public static void recordEnumRead(@Nullable Object value) {
        if (SimulationRun.CURRENT_CONTEXT.get() == null) {
            return;
        }
        if (value instanceof Object[] constants) {
            Stream.of(constants).forEach(StateHooks::recordStaticRead);
        } else if (value instanceof Set<?> constants) {
            constants.forEach(StateHooks::recordStaticRead);
        } else {
            recordStaticRead(value);
        }
    }

    /** A future may have caught the error of a crash. Its fallbacks must not run. */
    public static void checkCrash() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && context.hasCrashed()) {
            throw new MidRunCrashes.CrashError();
        }
    }

    /** Any handler may read the field, so a write of the client counts too. */
    public static void recordStaticWrite() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null) {
            context.getRun().isStructured = false;
        }
    }

    /**
     * Mockito keeps the invocations and the stubs of a mock outside its fields. Returns false if ldfi itself reads a spy, which must neither
     * record that call nor answer it with a stub.
     */
    public static boolean recordMockCall() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context == null) {
            return true;
        } else if (isInspectingSpy()) {
            return false;
        }
        context.getRun().isStructured &= context.isClient();
        return true;
    }

    public static void recordThrow(@Nullable Object thrown) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context == null) {
            return;
        }
        if (thrown instanceof AssertionError error) {
            context.failedAssertions.add(error);
        }
        if (thrown instanceof Throwable failure && !context.caughtAssertions.isEmpty()) {
            Failures.listThrowables(failure).stream()
                    .filter(context.caughtAssertions::contains)
                    .forEach(context.failedAssertions::add);
        }
    }

    /** Records {@code failure} as thrown if it has completed a future, and returns {@code hasCompleted}. */
    public static boolean recordCompletion(@Nullable Object failure, boolean hasCompleted) {
        if (hasCompleted) {
            recordThrow(failure);
        }
        return hasCompleted;
    }

    /** Returns a supplier that records the result of {@code supplier} as thrown. */
    public static @Nullable Supplier<?> watchSupplier(@Nullable Supplier<?> supplier) {
        if (supplier == null || SimulationRun.CURRENT_CONTEXT.get() == null) {
            return supplier;
        }
        return () -> {
            Object thrown = supplier.get();
            recordThrow(thrown);
            return thrown;
        };
    }

    /** An assertion such as {@code assertThrows} or {@code anySatisfy} has caught {@code caught}, and throws an error if that is a failure. */
    public static void recordCatch(Object caught) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && !context.failedAssertions.isEmpty()) {
            for (Throwable throwable : Failures.listThrowables((Throwable) caught)) {
                if (context.failedAssertions.remove(throwable)) {
                    context.caughtAssertions.add(throwable);
                }
            }
        }
    }

    /** A method such as {@code assertAll} reads the {@code errors} of soft assertions, or the map entries with those keys, and throws a new error. */
    public static void recordSoftErrorsRead(Iterable<?> errors) {
        errors.forEach(error -> recordCatch(error instanceof Map.Entry<?, ?> entry ? entry.getKey() : error));
    }

    private static boolean isInspectingSpy() {
        return StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .dropWhile(SPY_CLASS.asMatchPredicate())
                        .findFirst())
                .filter(INSPECTING_CLASS.asMatchPredicate())
                .isPresent();
    }
}
