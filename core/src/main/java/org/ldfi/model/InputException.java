package org.ldfi.model;

/** Invalid user input. The message names the source, line and cause; the exit code is 2. */
public sealed class InputException extends RuntimeException
        permits BuildChangedException, CapacityException, InvalidRequestException, LimitExceededException {
    private static final long serialVersionUID = 1L;

    public InputException(String message) {
        super(message);
    }

    public InputException(String message, Throwable cause) {
        super(message, cause);
    }
}
