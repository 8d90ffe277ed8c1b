package org.ldfi.simulation;

/** A simulated call has failed. The message is {@code error}, {@code timeout} or {@code unavailable}. */
public final class CallFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    CallFailedException(String result) {
        super(result);
    }
}
