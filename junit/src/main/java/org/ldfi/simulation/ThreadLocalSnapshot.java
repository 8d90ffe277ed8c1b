package org.ldfi.simulation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Stack;
import org.jspecify.annotations.Nullable;

/** The {@link ThreadLocal} values of this thread, with the elements of those that are stacks. No public API lists them, or reads one without its initializer. */
final class ThreadLocalSnapshot {
    private static final List<VarHandle> MAP_FIELDS =
            List.of(findField("Thread", "threadLocals"), findField("Thread", "inheritableThreadLocals"));
    private static final VarHandle TABLE_FIELD = findField("ThreadLocal$ThreadLocalMap", "table");
    private static final VarHandle VALUE_FIELD = findField("ThreadLocal$ThreadLocalMap$Entry", "value");

    private final IdentityHashMap<ThreadLocal<@Nullable Object>, @Nullable Object> valuesByVariable = readValues();
    private final IdentityHashMap<Collection<Object>, List<Object>> elementsByStack = new IdentityHashMap<>();

    @SuppressWarnings("unchecked")
    ThreadLocalSnapshot() {
        for (Object value : valuesByVariable.values()) {
            // Any other object may be a store that the test shares among its handlers.
            if (value instanceof Deque || value instanceof Stack) {
                Collection<Object> stack = (Collection<Object>) value;
                elementsByStack.put(stack, new ArrayList<>(stack));
            }
        }
    }

    void restoreValues() {
        readValues().keySet().stream()
                .filter(variable -> !valuesByVariable.containsKey(variable))
                .forEach(ThreadLocal::remove);
        valuesByVariable.forEach(ThreadLocal::set);
        elementsByStack.forEach((stack, elements) -> {
            if (!elements.equals(new ArrayList<>(stack))) {
                stack.clear();
                stack.addAll(elements);
            }
        });
    }

    @SuppressWarnings("unchecked")
    private static IdentityHashMap<ThreadLocal<@Nullable Object>, @Nullable Object> readValues() {
        IdentityHashMap<ThreadLocal<@Nullable Object>, @Nullable Object> values = new IdentityHashMap<>();
        for (VarHandle field : MAP_FIELDS) {
            Object map = field.get(Thread.currentThread());
            for (Reference<?> entry : map == null ? new Reference<?>[0] : (Reference<?>[]) TABLE_FIELD.get(map)) {
                Object variable = entry == null ? null : entry.get();
                if (variable != null) {
                    values.put((ThreadLocal<@Nullable Object>) variable, VALUE_FIELD.get(entry));
                }
            }
        }
        return values;
    }

    private static VarHandle findField(String className, String name) {
        try {
            Class<?> owner = Class.forName("java.lang." + className);
            return MethodHandles.privateLookupIn(owner, Objects.requireNonNull(JdkRewriter.baseLookup))
                    .unreflectVarHandle(owner.getDeclaredField(name));
        } catch (ReflectiveOperationException e) {
            throw new SimulationRun.InvalidUseError("cannot simulate a mid-run crash on JDK " + Runtime.version() + ": "
                    + e + "; use an earlier JDK, or upgrade ldfi");
        }
    }
}
