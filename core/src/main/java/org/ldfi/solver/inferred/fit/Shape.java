package org.ldfi.solver.inferred.fit;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The order of a handler's attempts, before any decision is fitted. */
sealed interface Shape {
    /** Consecutive attempts of one call. */
    record Call(String name, List<String> attemptNames) implements Shape {}

    record Group(List<Shape> children, boolean isParallel) implements Shape {}

    record Deadline(Shape child, long timeoutMs) implements Shape {}

    /** Streams this shape and all those in it, inner ones first. */
    default Stream<Shape> streamShapes() {
        Stream<Shape> inner = Stream.empty();
        if (this instanceof Group group) {
            inner = group.children().stream().flatMap(Shape::streamShapes);
        } else if (this instanceof Deadline deadline) {
            inner = deadline.child().streamShapes();
        }
        return Stream.concat(inner, Stream.of(this));
    }

    default Stream<String> streamAttemptNames() {
        return streamShapes()
                .flatMap(each -> each instanceof Call call ? call.attemptNames().stream() : Stream.empty());
    }

    default Shape replaceShape(Shape replaced, Shape replacement) {
        if (equals(replaced)) {
            return replacement;
        }
        UnaryOperator<Shape> replace = child -> child.replaceShape(replaced, replacement);
        if (this instanceof Group group) {
            return new Group(group.children().stream().map(replace).toList(), group.isParallel());
        }
        return this instanceof Deadline deadline
                ? new Deadline(replace.apply(deadline.child()), deadline.timeoutMs())
                : this;
    }
}
