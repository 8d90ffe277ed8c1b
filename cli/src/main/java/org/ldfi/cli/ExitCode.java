package org.ldfi.cli;

import java.util.List;
import org.ldfi.report.Report;
import org.ldfi.report.store.StopReason;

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

    /** Returns the exit code of a command that has written {@code report}. */
    public static int ofReport(Report report) {
        int exitCode = ofCampaign(report.result().stopReason(), report.countUnacceptedFindings());
        return exitCode == OK && report.countUndecidedFindings() > 0 ? INCOMPLETE : exitCode;
    }

    /** Returns the exit code of a campaign whose parts have the codes {@code first} and {@code second}. */
    static int combineCodes(int first, int second) {
        List<Integer> precedence = List.of(OK, INCOMPLETE, FINDINGS, INTERNAL_ERROR);
        return precedence.indexOf(first) >= precedence.indexOf(second) ? first : second;
    }

    /** Returns the exit code of a campaign that has ended with {@code findingCount} findings that fail the build. */
    public static int ofCampaign(StopReason stopReason, long findingCount) {
        if (stopReason == StopReason.INTERNAL_ERROR) {
            return INTERNAL_ERROR;
        }
        if (findingCount > 0) {
            return FINDINGS;
        }
        return stopReason == StopReason.COMPLETE ? OK : INCOMPLETE;
    }
}
