package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;

class RootSpanNameIT {
    /** The root fails because of a result that is not itself a failure, so it is the origin of the violation. */
    private static final String TARGET = """
            from ldfi_target import Span, serve_experiments

            def run_experiment(experiment):
                root = Span("internal", "checkout", 0)
                step = root.add_child("internal", "is-entitled", 0)
                rpc = step.add_child("rpc", "rights@1", 0, instance="rights.0", timeout_ms=50, latency_ms=1, input="get")
                if "crash:rights.0" in experiment.faults:
                    rpc.set_result("unavailable", 2)
                    step.set_result("false", 2)
                    return root.set_result("refused", 2)
                rpc.add_child("internal", "handler", 1).set_result("ok", 1)
                rpc.set_result("ok", 2)
                step.set_result("true", 2)
                return root.set_result("pass", 2)

            serve_experiments(run_experiment, "1", ["structured", "attributes_traced"])
            """;

    @Test
    void aRootWithItsOwnNameKeepsTheGuardedSearchAndTheIdThatWasAcceptedBefore(@TempDir Path directory)
            throws IOException {
        Path script = Files.writeString(directory.resolve("target.py"), TARGET);
        String formerId = new Cause(Outcome.VIOLATION, "", "checkout", "refused").computeId();
        Path accepted = Files.writeString(
                directory.resolve("accepted.yaml"),
                "{version: 1, accepted: [{id: " + formerId + ", reason: Known., owner: team, expires: 2999-01-01}]}");
        Path output = directory.resolve("output");

        runLdfi(
                        "run",
                        "--target-command",
                        "PYTHONPATH=examples/targets python3 -B " + script,
                        "--fault-kinds",
                        "crash",
                        "--workers",
                        1,
                        "--accepted",
                        accepted,
                        "--output",
                        output)
                .assertExitCode(0);

        CampaignResult result = CampaignDirectory.open(output).readResult();
        assertThat(result.findings()).hasSize(1);
        assertThat(result.notices()).isEmpty();
    }
}
