package org.ldfi.solver.inferred.model;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * All executions of a handler that have one input, or of the client for one class of requests. The learner changes it
 * between rounds, while no other thread reads it.
 */
public final class Handler {
    private final String input;
    private final String label;
    private FinalCheck finalCheck = FinalCheck.NONE;
    private @Nullable HandlerModel model;
    private @Nullable String normalValue;
    private @Nullable String endpoint;

    /** {@code label} names the handler in messages. */
    public Handler(String input, String label) {
        this.input = input;
        this.label = label;
    }

    public String getInput() {
        return input;
    }

    public String getLabel() {
        return label;
    }

    /** Returns the {@code endpoint} of the attempts that reach this handler, if the target reports one. */
    public @Nullable String findEndpoint() {
        return endpoint;
    }

    public void setEndpoint(String endpoint) {
        this.endpoint = endpoint;
    }

    /** Only the client has one. */
    public FinalCheck getFinalCheck() {
        return finalCheck;
    }

    public void setFinalCheck(FinalCheck finalCheck) {
        this.finalCheck = finalCheck;
    }

    public HandlerModel getModel() {
        return Objects.requireNonNull(model, label);
    }

    public void setModel(HandlerModel model) {
        this.model = model;
    }

    /** Returns the first result that the handler was seen to return, which is what stubs answer by default. */
    public @Nullable String findNormalValue() {
        return normalValue;
    }

    public void setNormalValue(String normalValue) {
        this.normalValue = normalValue;
    }
}
