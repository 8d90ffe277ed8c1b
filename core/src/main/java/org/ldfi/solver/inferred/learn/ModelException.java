package org.ldfi.solver.inferred.learn;

/** No model can complete the search. The message is a clause that says why. */
final class ModelException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ModelException(String reason) {
        super(reason);
    }

    ModelException(HandlerRecord record, String reason) {
        this("of " + record.handler.getLabel() + ": " + reason);
    }

    static ModelException ofUnexplainedRuns(HandlerRecord record) {
        return new ModelException(record, "no model of its calls, deadlines and counters explains all of its runs");
    }
}
