package org.ldfi.simulation;

import io.github.resilience4j.core.EventProcessor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a handler can keep state in the objects that it references. {@link StateHooks} sees static fields and mocks. */
final class Captures {
    /** After a mutable object, the traversal only looks for further shared objects, among this many. */
    private static final int MAX_VISITED_COUNT = 10_000;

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
            BigDecimal.class,
            BigInteger.class,
            Duration.class,
            Instant.class,
            Pattern.class,
            UUID.class,
            Class.class);
    private static final Set<Class<?>> IMMUTABLE_COLLECTION_TYPES = Set.of(
            List.of().getClass(),
            List.of(1).getClass(),
            Set.of().getClass(),
            Set.of(1).getClass(),
            Map.of().getClass(),
            Map.of(1, 1).getClass());
    /** These keep at most metrics between calls. The value lists the fields that may hold the user's state. */
    private static final Map<String, List<String>> FIELDS_BY_POLICY_CLASS = Map.of(
            "io.github.resilience4j.retry.internal.RetryImpl",
            List.of("intervalBiFunction", "consumeResultBeforeRetryAttempt"),
            "io.github.resilience4j.timelimiter.internal.TimeLimiterImpl",
            List.of(),
            "io.github.resilience4j.retry.RetryConfig",
            List.of("intervalFunction", "intervalBiFunction", "consumeResultBeforeRetryAttempt"),
            "io.github.resilience4j.timelimiter.TimeLimiterConfig",
            List.of());

    private final Set<Object> visitedObjects = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> pendingObjects = new ArrayDeque<>();
    private boolean hasHiddenState;

    private Captures() {}

    /**
     * Returns true only if every field that is reachable from {@code root} is known to be final.
     *
     * @param visibilityTest gets each object, and returns true if the evidence shows its state
     */
    static boolean hasOnlyVisibleState(Object root, Predicate<Object> visibilityTest) {
        Captures captures = new Captures();
        captures.enqueueValue(root);
        while (!captures.pendingObjects.isEmpty()) {
            Object object = captures.pendingObjects.remove();
            if (!visibilityTest.test(object)) {
                try {
                    captures.visitObject(object);
                } catch (NullPointerException | ConcurrentModificationException e) {
                    // The mock of a collection has no fields, and another thread may be changing a real one.
                    captures.hasHiddenState = true;
                }
            }
        }
        return !captures.hasHiddenState;
    }

    /** {@code policy} is an object of Resilience4j that publishes events. */
    static boolean hasEventConsumers(Object policy) {
        return ((EventProcessor<?>) Fields.readField(policy, "eventProcessor")).hasConsumers();
    }

    private void enqueueValue(@Nullable Object value) {
        if (value != null
                && !(value instanceof Enum && value.getClass().getClassLoader() == null)
                && !VALUE_TYPES.contains(value.getClass())
                && !(hasHiddenState && visitedObjects.size() >= MAX_VISITED_COUNT)
                && visitedObjects.add(value)) {
            pendingObjects.add(value);
        }
    }

    private void visitObject(Object object) {
        Class<?> objectType = object.getClass();
        List<String> policyFields = FIELDS_BY_POLICY_CLASS.get(objectType.getName());
        if (policyFields != null) {
            hasHiddenState |= objectType.getName().endsWith("Impl") && hasEventConsumers(object);
            policyFields.forEach(name -> enqueueValue(Fields.readField(object, name)));
        } else if (object instanceof CallContext
                || object instanceof Simulation
                || object instanceof ThreadLocal
                || objectType.isArray()) {
            hasHiddenState = true;
            if (object instanceof Object[] elements) {
                Stream.of(elements).forEach(this::enqueueValue);
            }
        } else if (objectType.getPackageName().startsWith("java.util") && object instanceof Map<?, ?> map) {
            hasHiddenState |= !IMMUTABLE_COLLECTION_TYPES.contains(objectType);
            map.keySet().forEach(this::enqueueValue);
            map.values().forEach(this::enqueueValue);
        } else if (objectType.getPackageName().startsWith("java.util") && object instanceof Collection<?> elements) {
            hasHiddenState |= !IMMUTABLE_COLLECTION_TYPES.contains(objectType);
            elements.forEach(this::enqueueValue);
        } else {
            for (Class<?> type = objectType; type != null && type != Enum.class; type = type.getSuperclass()) {
                Stream.of(type.getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .forEach(field -> visitField(field, object));
            }
        }
    }

    private void visitField(Field field, Object owner) {
        boolean isAccessible = field.trySetAccessible();
        hasHiddenState |= !isAccessible || !Modifier.isFinal(field.getModifiers());
        try {
            enqueueValue(isAccessible ? field.get(owner) : null);
        } catch (IllegalAccessException e) {
            hasHiddenState = true;
        }
    }
}
