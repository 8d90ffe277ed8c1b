package org.ldfi.simulation;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides whether a handler can keep state in the objects that it references. It does not see static fields. */
final class Captures {
    private static final Set<Class<?>> VALUE_TYPES = Set.of(
            String.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            Duration.class);
    private static final Set<Class<?>> IMMUTABLE_COLLECTION_TYPES = Set.of(
            List.of().getClass(),
            List.of(1).getClass(),
            Set.of().getClass(),
            Set.of(1).getClass(),
            Map.of().getClass(),
            Map.of(1, 1).getClass());

    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());

    private Captures() {}

    /** Returns true only if every field that is reachable from {@code handler} is known to be final. */
    static boolean isImmutable(Handler handler) {
        return new Captures().isImmutableValue(handler);
    }

    private boolean isImmutableValue(@Nullable Object value) {
        if (value == null
                || value instanceof Enum
                || VALUE_TYPES.contains(value.getClass())
                || !visitedObjects.add(value)) {
            return true;
        }
        if (IMMUTABLE_COLLECTION_TYPES.contains(value.getClass())) {
            return value instanceof Map<?, ?> map
                    ? areImmutable(map.keySet()) && areImmutable(map.values())
                    : areImmutable((Collection<?>) value);
        }
        for (Class<?> type = value.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers()) && !isImmutableField(field, value)) {
                    return false;
                }
            }
        }
        return !value.getClass().isArray();
    }

    private boolean areImmutable(Collection<?> values) {
        return values.stream().allMatch(this::isImmutableValue);
    }

    private boolean isImmutableField(Field field, Object owner) {
        try {
            return Modifier.isFinal(field.getModifiers())
                    && field.trySetAccessible()
                    && isImmutableValue(field.get(owner));
        } catch (IllegalAccessException e) {
            return false;
        }
    }
}
