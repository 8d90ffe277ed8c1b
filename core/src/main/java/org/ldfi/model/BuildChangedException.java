package org.ldfi.model;

/** A target's build has changed since its first answer, so its answers must not be counted together. */
public final class BuildChangedException extends InputException {
    private static final long serialVersionUID = 1L;

    public BuildChangedException(String message) {
        super(message);
    }
}
