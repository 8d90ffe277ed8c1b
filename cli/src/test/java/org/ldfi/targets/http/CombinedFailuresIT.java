package org.ldfi.targets.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;

/** A run that also violates the check must have another finding id, or the acceptance of its first failure hides the violation. */
@Execution(ExecutionMode.CONCURRENT)
class CombinedFailuresIT extends CampaignTestBase {
    @Test
    void aViolationBesideALostTraceContextHasItsOwnId() throws IOException {
        assertThat(findId("untraced_fallback", true)).isNotEqualTo(findId("untraced_fallback", false));
    }

    @Test
    @ExpectedFailure
    void aViolationBesideAnExitHasItsOwnId() throws IOException {
        assertThat(findId("late_exit", true)).isNotEqualTo(findId("late_exit", false));
    }

    private String findId(String role, boolean hasViolation) throws IOException {
        boolean isExit = role.equals("late_exit");
        String outputName = "out-" + hasViolation;
        runCampaign(
                        outputName,
                        (isExit ? formatService("front", role, 1) : formatVerdictService("front", role))
                                + formatService("store", "leaf", 1)
                                + formatService("backup", "leaf", 1)
                                + (isExit ? "settle_ms: 2000\n" : "")
                                + "stateless: true\nrepeats: 1\ncopies: 1\nexpect: {command: 'echo charged twice; test -z \"$LDFI_FAULTS\" || "
                                + !hasViolation + "'}",
                        isExit ? "--fault-kinds=crash" : "--fault-kinds=error")
                .assertExitCode(ExitCode.FINDINGS);
        return readResult(outputName).findings().get(0).id();
    }
}
