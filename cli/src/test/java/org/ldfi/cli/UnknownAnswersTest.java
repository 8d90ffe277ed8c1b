package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands claim no more than the campaign has shown. */
@Timeout(300)
class UnknownAnswersTest {
    @TempDir
    Path directory;

    @Test
    void supersetOfAFailingSetThatDidNotRunIsUnknown() throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 1
                entry: {call: bank.pay, attempts: 2, map: {timeout: degraded}}
                expect: {counters: {payments: {max: 1}}}
                services:
                  bank: {replicas: 2, endpoints: {pay: {steps: [{increment: payments}]}}}
                """);
        runLdfi("run", mesh, "--search=whole-run", "--max-faults=2", "-o", getOutput())
                .assertExitCode(ExitCode.FINDINGS);

        runLdfi("explain", getOutput(), "--fault", "drop-response:bank.pay@1").assertExitCode(ExitCode.FINDINGS);
        runLdfi("explain", getOutput(), "--fault", "drop-response:bank.pay@1", "drop-request:bank.pay@2")
                .assertExitCode(ExitCode.INCOMPLETE);
    }

    @Test
    void nondeterministicCampaignCallsNoSetSafe() throws IOException {
        Path wrapper = Files.writeString(directory.resolve("wrapper.py"), """
                import json, subprocess, sys
                target = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                for line in sys.stdin:
                    print(line, end="", file=target.stdin, flush=True)
                    answer = json.loads(target.stdout.readline())
                    if len(json.loads(line)["faults"]) == 2:
                        answer["nondeterminism"] = "two runs differed"
                    print(json.dumps(answer), flush=True)
                """);
        String command = "python3 '" + wrapper + "' " + Examples.CHECKOUT_COMMAND + " --idempotent";
        CommandResult run = runLdfi(
                "run", "--target-command", command, "--max-faults=2", "--pack=off", "--workers=1", "-o", getOutput());
        assertThat(run.out()).contains("INCOMPLETE (nondeterministic)");

        runLdfi("explain", getOutput(), "--fault", "crash:payment.0", "crash:stock.0")
                .assertExitCode(ExitCode.INCOMPLETE);
    }

    @Test
    void differingRunsOfACommandNameTheFirstSpan() throws IOException {
        Path wrapper = Files.writeString(directory.resolve("wrapper.py"), """
                import json, subprocess, sys, uuid
                target = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                for line in sys.stdin:
                    print(line, end="", file=target.stdin, flush=True)
                    answer = json.loads(target.stdout.readline())
                    for span in answer["spans"]:
                        if span["name"] == "payment.charge@2":
                            span["input"] = str(uuid.uuid4())
                    print(json.dumps(answer), flush=True)
                """);
        String command = "python3 '" + wrapper + "' " + Examples.CHECKOUT_COMMAND;

        CommandResult run = runLdfi(
                "run", "--target-command", command, "--max-faults=1", "--pack=off", "--workers=1", "-o", getOutput());

        assertThat(run.out().replaceAll("\\s+", " "))
                .contains("INCOMPLETE (nondeterministic)")
                .containsPattern("in one run \\S+/payment.charge@2 started at");
    }

    @Test
    void shareOfAnIncompleteCampaignIsALowerBound() {
        runLdfi(
                        "run",
                        Examples.EXAMPLE,
                        "--search=whole-run",
                        "--workers=1",
                        "--max-experiments=150",
                        "-o",
                        getOutput())
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(getOutput().resolve("report.html")).content().contains("\"share_text\":\"at least 50%\"");
        assertThat(getOutput().resolve("summary.md"))
                .content()
                .contains("| at least 50% |")
                .doesNotContain("| 50% |");
    }

    private Path getOutput() {
        return directory.resolve("output");
    }
}
