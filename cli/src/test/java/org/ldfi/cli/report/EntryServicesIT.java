package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.problem.Problem;

/** The reports on a request whose steps go to several services. */
@Timeout(600)
class EntryServicesIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/http/entry_services.py")
            .toAbsolutePath();

    @TempDir
    Path root;

    @Test
    void eachEntryServiceHasItsOwnProblem() {
        Run run = runCampaign(
                "[{service: auth, path: /required/users}, {service: shop, path: /required/stock}]",
                "auth",
                "shop",
                "users",
                "stock");

        assertThat(run.readProblems())
                .extracting(Problem::change)
                .satisfiesExactlyInAnyOrder(
                        change -> assertThat(change)
                                .startsWith("In auth,")
                                .contains("users.get")
                                .doesNotContain("stock"),
                        change -> assertThat(change)
                                .startsWith("In shop,")
                                .contains("stock.get")
                                .doesNotContain("users"));
    }

    @Test
    void diagnosisShowsTheStepThatDidNotReachItsService() {
        Run run =
                runCampaign("[{service: shop, path: /optional/auth}, {service: auth, path: /verify}]", "auth", "shop");

        assertThat(run.readPageData()
                        .at("/entries/0/diagnosis/client_steps/1/request")
                        .asString(""))
                .contains("GET /verify");
    }

    private Run runCampaign(String steps, String... serviceNames) {
        StringBuilder text = new StringBuilder(
                "version: 1\nlate_window_ms: 200\nstateless: true\nrequest: " + steps + "\nservices:\n");
        for (String name : serviceNames) {
            text.append("  %s: {start: 'exec python3 -S %s'}\n".formatted(name, PROGRAM));
        }
        Campaigns campaigns = new Campaigns(root);
        Path file = campaigns.writeFile("services.yaml", text.toString());
        Run run = campaigns.run("output", "--services", file, "--max-faults=1", "--fault-kinds=crash,reset");
        run.invocation().assertExitCode(ExitCode.FINDINGS);
        return run;
    }
}
