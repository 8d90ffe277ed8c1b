package org.ldfi.solver.inferred.model;

import org.ldfi.model.Results;

/** The check that follows a whole run in which the client saw no failure: a decision tree over tests of the final counts. */
public sealed interface FinalCheck {
    FinalCheck NONE = new Verdict(Results.PASS);

    /** Ends the check. {@code result} is that of the run's root span. */
    record Verdict(String result) implements FinalCheck {}

    /** Goes on with {@code ifTrue} if the test {@code name} is true. */
    record Branch(String name, Access.Operation test, FinalCheck ifFalse, FinalCheck ifTrue) implements FinalCheck {}
}
