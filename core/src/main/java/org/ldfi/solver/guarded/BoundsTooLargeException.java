package org.ldfi.solver.guarded;

/** The bounds, or the probes of their hypotheses, have passed a limit. Listings must find the witnesses instead. */
final class BoundsTooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    BoundsTooLargeException(String message) {
        super(message, null, false, false);
    }
}
