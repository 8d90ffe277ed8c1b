package org.ldfi.simulation;

import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The call of the JDK's method {@code callee} that has led to a hook of the {@link JdkRewriter}. */
record JdkCall(StackFrame callee, StackFrame caller) {
    private static final StackWalker STACK_WALKER =
            StackWalker.getInstance(Set.of(Option.SHOW_HIDDEN_FRAMES, Option.RETAIN_CLASS_REFERENCE));

    /** These act for their caller. The rest of the JDK, such as its loggers and its input and output, keeps its threads and the real clock. */
    private static final Pattern API_CLASS = Pattern.compile(
            "java\\.(time\\.|util\\.(concurrent\\.|stream\\.|function\\.|[A-Z])|lang\\.((Virtual)?Thread|Iterable|System\\$)).*"
                    + "|sun\\.util\\.(locale\\.|Buddhist).*|jdk\\.internal\\.misc\\.ThreadFlock.*");

    private static final Pattern REFLECTION_CLASS =
            Pattern.compile("(java\\.lang\\.(invoke|reflect)|jdk\\.internal\\.reflect)\\..*");

    /** Call it from a hook. The result is empty unless the caller is {@linkplain Instrumenter#isSimulatedClass simulated}. */
    static Optional<JdkCall> findSimulatedCall() {
        return STACK_WALKER
                .walk(JdkCall::findCall)
                .filter(call -> Instrumenter.isSimulatedClass(call.caller.getDeclaringClass()));
    }

    private static Optional<JdkCall> findCall(Stream<StackFrame> stack) {
        Iterator<StackFrame> frames = stack.dropWhile(
                        frame -> frame.getDeclaringClass().getClassLoader() != null)
                .filter(frame -> !REFLECTION_CLASS.matcher(frame.getClassName()).matches())
                .iterator();
        StackFrame callee = frames.next();
        while (frames.hasNext()) {
            StackFrame frame = frames.next();
            if (frame.getMethodName().equals("unpark") && frame.getDeclaringClass() == LockSupport.class) {
                // The release of a lock submits a virtual thread that waits for it.
                return Optional.empty();
            } else if (!API_CLASS.matcher(frame.getClassName()).matches()) {
                return Optional.of(new JdkCall(callee, frame));
            }
            callee = frame;
        }
        return Optional.empty();
    }

    String getMethodName() {
        return callee.getClassName() + "." + callee.getMethodName();
    }

    /** A static initializer runs once in a JVM, so it belongs to no run. */
    boolean isFromInitializer() {
        return caller.getMethodName().equals("<clinit>");
    }
}
