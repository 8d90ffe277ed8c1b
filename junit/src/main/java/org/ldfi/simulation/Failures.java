package org.ldfi.simulation;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Inspects what a handler has thrown. */
final class Failures {
    /** Compiled code throws these without a message once they are frequent. */
    private static final Set<Class<?>> IMPLICIT_EXCEPTION_TYPES = Set.of(
            NullPointerException.class,
            ArithmeticException.class,
            ArrayIndexOutOfBoundsException.class,
            ArrayStoreException.class,
            ClassCastException.class);

    private Failures() {}

    /** Returns {@code failure} with its causes and suppressed exceptions, each once. */
    static List<Throwable> listThrowables(Throwable failure) {
        List<Throwable> throwables = new ArrayList<>(List.of(failure));
        for (int index = 0; index < throwables.size(); index++) {
            Throwable throwable = throwables.get(index);
            // The getSuppressed of a mocked exception returns null.
            Stream.concat(
                            Stream.ofNullable(throwable.getCause()),
                            Stream.ofNullable(throwable.getSuppressed()).flatMap(Stream::of))
                    .filter(related -> !throwables.contains(related))
                    .forEachOrdered(throwables::add);
        }
        return throwables;
    }

    /** Returns a text that is equal in each run with this failure. */
    static String describeFailure(Throwable failure) {
        return failure.getClass().getSimpleName()
                + (failure.getMessage() == null || IMPLICIT_EXCEPTION_TYPES.contains(failure.getClass())
                        ? ""
                        : ": " + failure.getMessage().strip());
    }

    /** As {@link #describeFailure}, with all of {@link #listThrowables}. */
    static String describeChain(Throwable failure) {
        return listThrowables(failure).stream().map(Failures::describeFailure).collect(Collectors.joining("; "));
    }

    /** Returns whether {@code failure} may hold data that {@link #describeChain} omits, such as a status code. */
    static boolean hasOwnFields(Throwable failure) {
        return listThrowables(failure).stream()
                .flatMap(throwable -> Stream.<Class<?>>iterate(
                        throwable.getClass(), type -> type != Throwable.class, Class::getSuperclass))
                .flatMap(type -> Stream.of(type.getDeclaredFields()))
                .anyMatch(field -> !Modifier.isStatic(field.getModifiers()));
    }
}
