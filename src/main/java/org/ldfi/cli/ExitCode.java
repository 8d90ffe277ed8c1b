package org.ldfi.cli;

/** The exit codes of every command. */
public final class ExitCode {
    /** Success: no bug up to k or, for {@code replay}, the same failure came back. */
    public static final int OK = 0;

    /** At least one finding or, for {@code replay}, the failure did not reproduce. */
    public static final int FINDINGS = 1;

    public static final int BAD_INPUT = 2;

    /** The campaign ended without a verdict and without a finding. */
    public static final int INCOMPLETE = 3;

    public static final int INTERNAL_ERROR = 4;

    private ExitCode() {}
}
