package org.ldfi.model;

/** A cluster has refused a campaign because of the others that it runs. The same submission can succeed after one has ended. */
public final class CapacityException extends InputException {
    private static final long serialVersionUID = 1L;

    public CapacityException(String message) {
        super(message);
    }
}
