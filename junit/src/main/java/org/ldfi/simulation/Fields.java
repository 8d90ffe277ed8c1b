package org.ldfi.simulation;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.ldfi.simulation.SimulationRun.InvalidUseError;

/** Accesses private members, mostly of Resilience4j, which has no hooks for a virtual clock. */
final class Fields {
    private Fields() {}

    static Object readField(Object owner, String name) {
        try {
            return findField(owner, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw createError(owner, e);
        }
    }

    static void writeField(Object owner, String name, Object value) {
        try {
            findField(owner, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw createError(owner, e);
        }
    }

    static @Nullable Object invokeMethod(Object owner, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            method.setAccessible(true);
            return method.invoke(owner, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private static Field findField(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    private static InvalidUseError createError(Object owner, ReflectiveOperationException cause) {
        return new InvalidUseError(
                "cannot simulate " + owner.getClass().getName() + "; expected Resilience4j 2.1 to 2.4: " + cause);
    }
}
