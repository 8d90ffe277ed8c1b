package org.ldfi.model;

/** The target runs, but no experiment can use one request: it cannot be sent, or it fails without faults. */
public final class InvalidRequestException extends InputException {
    private static final long serialVersionUID = 1L;

    public InvalidRequestException(InputException cause) {
        super(String.valueOf(cause.getMessage()), cause);
    }
}
