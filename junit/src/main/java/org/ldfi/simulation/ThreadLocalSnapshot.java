package org.ldfi.simulation;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Stack;
import org.jspecify.annotations.Nullable;

/** The {@link ThreadLocal} values of this thread, with the elements of those that are collections of the JDK. No public API lists them, or reads one without its initializer. */
final class ThreadLocalSnapshot {
    private static final List<VarHandle> MAP_FIELDS =
            List.of(findField("Thread", "threadLocals"), findField("Thread", "inheritableThreadLocals"));
    private static final VarHandle TABLE_FIELD = findField("ThreadLocal$ThreadLocalMap", "table");
    private static final VarHandle VALUE_FIELD = findField("ThreadLocal$ThreadLocalMap$Entry", "value");

    private final IdentityHashMap<ThreadLocal<@Nullable Object>, @Nullable Object> valuesByVariable = readValues();
    private final IdentityHashMap<Object, List<?>> elementsByCollection = new IdentityHashMap<>();

    private final Set<ThreadLocal<?>> keptVariables = new HashSet<>();

    ThreadLocalSnapshot() {
        for (Object value : valuesByVariable.values()) {
            if ((value instanceof Collection || value instanceof Map)
                    && value.getClass().getClassLoader() == null) {
                elementsByCollection.put(value, listElements(value));
            }
        }
    }

    /** Returns the variables whose values or elements have changed since this snapshot. */
    @SuppressWarnings("ReferenceEquality")
    List<ThreadLocal<@Nullable Object>> listChangedVariables() {
        return readValues().entrySet().stream()
                .filter(entry -> entry.getValue() != valuesByVariable.get(entry.getKey())
                        || (elementsByCollection.get(entry.getValue()) != null
                                && !listElements(Objects.requireNonNull(entry.getValue()))
                                        .equals(elementsByCollection.get(entry.getValue()))))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Makes {@link #restoreValues} leave {@code variables} as they are. */
    void keepVariables(List<ThreadLocal<@Nullable Object>> variables) {
        keptVariables.addAll(variables);
        variables.forEach(variable -> elementsByCollection.remove(valuesByVariable.remove(variable)));
    }

    /** A collection other than a stack may be a store that the test shares, so it is restored only with {@code hasSkippedBlock}. */
    @SuppressWarnings("unchecked")
    void restoreValues(boolean hasSkippedBlock) {
        readValues().keySet().stream()
                .filter(variable -> !valuesByVariable.containsKey(variable) && !keptVariables.contains(variable))
                .forEach(ThreadLocal::remove);
        valuesByVariable.forEach(ThreadLocal::set);
        elementsByCollection.forEach((collection, elements) -> {
            boolean isRestored = hasSkippedBlock || collection instanceof Deque || collection instanceof Stack;
            if (!isRestored || elements.equals(listElements(collection))) {
                return;
            }
            try {
                if (collection instanceof Map) {
                    Map<Object, Object> map = (Map<Object, Object>) collection;
                    map.clear();
                    ((List<Map.Entry<?, ?>>) elements).forEach(entry -> map.put(entry.getKey(), entry.getValue()));
                } else {
                    ((Collection<Object>) collection).clear();
                    ((Collection<Object>) collection).addAll(elements);
                }
            } catch (UnsupportedOperationException e) {
                // It is a read-only view of a collection that has another owner.
            }
        });
    }

    private static List<?> listElements(Object collection) {
        return collection instanceof Map<?, ?> map
                ? map.entrySet().stream()
                        .map(AbstractMap.SimpleImmutableEntry::new)
                        .toList()
                : new ArrayList<>((Collection<?>) collection);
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
