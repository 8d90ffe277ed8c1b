package org.ldfi.solver.inferred.model;

import org.ldfi.model.Results;
import org.ldfi.model.Stub;

/**
 * The values of features. A feature is something that a handler can base a decision on: the result of an attempt or of a counter
 * test, the last result of a call, or whether a deadline expired. A value is the result of a span, or a constant below.
 */
public final class Values {
    /** The attempt or the access was not made. */
    public static final String ABSENT = "(not made)";
    /** The value of a deadline that expired, and of every feature inside it. */
    public static final String EXPIRED = "(expired)";
    /** The value of a deadline that did not expire. */
    public static final String IN_TIME = "(in time)";

    /** Stands among the stubs of a {@link Script} for a counter test that is forced to be true. No answer has a negative delay. */
    public static final Stub TRUE_TEST = createStub(Results.TRUE).withDelay(-1);

    private Values() {}

    /** Returns the value of an attempt that {@code stub} answers in time. The stub must not forward the attempt. */
    public static String getValue(Stub stub) {
        String result = stub.result();
        if (result != null) {
            return result;
        }
        return stub.action() == Stub.Action.DROP ? Results.TIMEOUT : Results.UNAVAILABLE;
    }

    public static Stub createStub(String value) {
        return new Stub(Stub.Action.RESPOND, value, 0);
    }
}
