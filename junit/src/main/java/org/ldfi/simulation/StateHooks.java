package org.ldfi.simulation;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Shows a run the state that no handler captures, and the assertions whose errors are caught. It is public only for instrumented code. */
public final class StateHooks {
    private static final Pattern ASSERTION_CLASS =
            Pattern.compile("org.(junit.(jupiter.api.)?Assert|assertj.core.|hamcrest.MatcherAssert).*");

    private StateHooks() {}

    public static void recordStaticRead(@Nullable Object value) {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && value != null && !context.isClient()) {
            context.getRun().sharedObjects.checkStaticValue(value);
        }
    }

    /** Any handler may read the field, so a write of the client counts too. */
    public static void recordStaticWrite() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null) {
            context.getRun().isStructured = false;
        }
    }

    /** Mockito keeps the invocations and the stubs of a mock outside its fields. */
    public static void recordMockCall() {
        CallContext context = SimulationRun.CURRENT_CONTEXT.get();
        if (context != null && !context.isClient()) {
            context.getRun().isStructured = false;
        }
    }

    public static void recordThrow(@Nullable Object thrown) {
        if (thrown instanceof AssertionError error) {
            CallContext context = SimulationRun.CURRENT_CONTEXT.get();
            // Only the first throw shows where the assertion is. The enclosing one may throw the error again.
            if (context != null
                    && context.failedAssertion == null
                    && context.thrownAssertions.add(error)
                    && !isInsideOtherAssertion()) {
                context.failedAssertion = error;
            }
        }
    }

    /** {@code name} has dots or slashes. */
    static boolean isAssertionClass(String name) {
        return ASSERTION_CLASS.matcher(name).matches();
    }

    /** An enclosing assertion, such as {@code assertThrows} or {@code anySatisfy}, decides whether the error is a failure. */
    private static boolean isInsideOtherAssertion() {
        return StackWalker.getInstance(StackWalker.Option.SHOW_HIDDEN_FRAMES)
                .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                        .dropWhile(name -> name.equals(StateHooks.class.getName()) || isAssertionClass(name))
                        .takeWhile(name -> !name.equals(SimulationRun.class.getName()))
                        .anyMatch(StateHooks::isAssertionClass));
    }
}
