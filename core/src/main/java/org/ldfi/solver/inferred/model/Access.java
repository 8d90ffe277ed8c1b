package org.ldfi.solver.inferred.model;

import org.jspecify.annotations.Nullable;
import org.ldfi.model.SpanKind;

/**
 * A test of a shared counter, or an addition to one, that a handler may make.
 *
 * @param name the name of its span
 * @param feature the feature that holds its result
 * @param decision whether it is made, and after which delay
 */
public record Access(String name, Operation operation, int feature, Decision decision) {
    /** What an access does to the counter {@code key}. A test is true if that has had {@code atLeast} additions. */
    public record Operation(Kind kind, String key, int atLeast) {
        /** Returns the operation of a span, or null if it is no access. */
        public static @Nullable Operation fromSpanKind(SpanKind kind) {
            if (kind instanceof SpanKind.CounterTest test) {
                return new Operation(test.isFinal() ? Kind.FINAL_TEST : Kind.TEST, test.key(), test.atLeast());
            }
            return kind instanceof SpanKind.CounterAdd addition
                    ? new Operation(Kind.ADDITION, addition.key(), 0)
                    : null;
        }

        SpanKind toSpanKind() {
            return kind == Kind.ADDITION
                    ? new SpanKind.CounterAdd(key)
                    : new SpanKind.CounterTest(key, atLeast, kind == Kind.FINAL_TEST);
        }
    }

    /** The kinds of operation. */
    public enum Kind {
        ADDITION,
        /** Sees the additions of strictly earlier milliseconds. */
        TEST,
        /** Belongs to the {@link FinalCheck}, and sees all additions of the run. */
        FINAL_TEST
    }

    public boolean isTest() {
        return operation.kind() == Kind.TEST;
    }
}
