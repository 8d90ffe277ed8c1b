package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Browser.DESKTOP_WIDTH;
import static org.ldfi.cli.report.Browser.PHONE_WIDTH;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Shell;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.problem.Problem;

/** Opens the reports of each kind of target and verdict in each browser. */
class ReportVariantsIT extends BrowserTestBase {
    private static final String LONG_NAME = "recommendation-ranking-feature-store-europe-west-primary";
    private static final String MESH = """
            version: 1
            entry: {call: shop.buy, attempts: 2, timeout_ms: 5000}
            services:
              shop: {replicas: 2, endpoints: {buy: {steps: [{call: NAME.get, attempts: 2}]}}}
              NAME: {replicas: 2, endpoints: {get: {}}}
            """.replace("NAME", LONG_NAME);

    private static Path root;
    private static String earlierAnchor;
    private static String earlierProblemAnchor;
    private static List<Problem> manyProblems;

    @BeforeAll
    static void runCampaigns(@TempDir Path directory) throws Exception {
        root = directory;
        Campaigns campaigns = new Campaigns(root);
        Run baseline = campaigns.runMesh("long-names", MESH, "--max-faults=2", "--include=crash:reco*");
        earlierAnchor = "#finding-" + baseline.readResult().findings().get(0).id();
        earlierProblemAnchor = "#problem-" + baseline.readProblems().get(0).id();
        campaigns.runMesh("still-failing", MESH, "--max-faults=1", "--baseline", baseline.path());
        String fixedMesh = MESH.replace("get, attempts: 2", "get, attempts: 2, map: {unavailable: degraded}");
        campaigns.runMesh(
                "resolved", fixedMesh, "--max-faults=2", "--include=crash:reco*", "--baseline", baseline.path());
        campaigns.runMesh("incomplete", fixedMesh, "--search=whole-run", "--fault-kinds=crash", "--max-experiments=3");
        campaigns.runMarkupTarget("markup");
        runManyProblems(campaigns);
        campaigns.run("services", "--services=examples/tutorial/services.yaml", "--max-faults=1");
        Shell shell = Shell.createInCheckout(root);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 1")
                    .assertExitCode(ExitCode.OK);
            campaigns.run("cluster", "examples/example.yaml", "--max-faults=1", "--cluster", root.resolve("nodes"));
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }

    /** Runs a chain of 12 services, each with a problem of its own, and then again with the first problem accepted. */
    private static void runManyProblems(Campaigns campaigns) {
        StringBuilder mesh =
                new StringBuilder("version: 1\nentry: {call: s0.get}\nservices:\n  db: {endpoints: {get: {}}}\n");
        for (int index = 0; index < 12; index++) {
            mesh.append(
                    "  s%d: {endpoints: {get: {steps: [{call: db.get, name: own, timeout_ms: 5}, {call: %s.get, timeout_ms: %d}]}}}\n"
                            .formatted(index, index == 11 ? "db" : "s" + (index + 1), 900 - 50 * index));
        }
        Run first = campaigns.runMesh(
                "many",
                mesh.toString(),
                "--max-faults=1",
                "--fault-kinds=crash,drop-request",
                "--exclude=crash:unused.0");
        manyProblems = first.readProblems();
        Path file = campaigns.writeFile(
                "known.yaml",
                "version: 1\naccepted: [{id: %s, reason: known, owner: a, expires: 2999-01-01}]"
                        .formatted(manyProblems.get(0).id()));
        campaigns.runMesh(
                "accepted",
                mesh.toString(),
                "--max-faults=1",
                "--fault-kinds=crash,drop-request",
                "--baseline",
                first.path(),
                "--accepted",
                file);
    }

    @Test
    void firstScreenShowsTheTopTenProblemsAndALinkRevealsAnother() {
        browser.openReport(root.resolve("many"), DESKTOP_WIDTH, "");
        String lastAnchor = "#finding-" + manyProblems.get(12).findingIds().get(0);

        assertThat(browser.isOnScreen(".fault-scope")).isTrue();
        assertThat(browser.getText(".fault-scope"))
                .contains("crash, drop-request;", "except crash:unused.0", "not injected: drop-response");
        assertThat(manyProblems.subList(0, 10)).allMatch(problem -> browser.isOnScreen("#problem-" + problem.id()));
        assertThat(browser.findElement("#problem-" + manyProblems.get(10).id()).isDisplayed())
                .isFalse();
        browser.clickElement("#problems footer button");
        assertThat(browser.findElement("#problem-" + manyProblems.get(12).id()).isDisplayed())
                .isTrue();

        browser.openReport(root.resolve("many"), PHONE_WIDTH, lastAnchor);
        assertThat(browser.isOnScreen(lastAnchor)).isTrue();
    }

    @Test
    void acceptedFindingsKeepTheStatusThatTheSummaryCounts() {
        browser.openReport(root.resolve("accepted"), DESKTOP_WIDTH, "");
        int findingCount = manyProblems.stream()
                .mapToInt(problem -> problem.findingIds().size())
                .sum();
        int acceptedCount = manyProblems.get(0).findingIds().size();

        assertThat(browser.getText(".statistics").replace('\n', ' '))
                .contains(findingCount + " ongoing", acceptedCount + " accepted");
        assertThat(root.resolve("accepted/summary.md")).content().contains(findingCount + " ongoing");
    }

    @ParameterizedTest
    @CsvSource({
        "services, the handler's result was 200",
        "cluster, charges += 1",
        "markup, <b>call|*a*@1",
        "long-names, " + LONG_NAME + ".get@2"
    })
    void everyKindOfTargetGivesAReadableDiagnosis(String name, String expectedText) {
        for (int width : new int[] {DESKTOP_WIDTH, PHONE_WIDTH}) {
            browser.openReport(root.resolve(name), width, "");

            browser.assertReadable();

            assertThat(browser.getText(".timeline")).contains(expectedText, "Failing run", "Passing run");
        }
    }

    @Test
    void findingOnRealServicesShowsWhatTheClientAndEachCallerSent() {
        browser.openReport(root.resolve("services"), DESKTOP_WIDTH, "");

        browser.clickElement(".problem > summary");

        assertThat(browser.getText(".problem")).contains("broken invariant", "In shop,", "idempotency key");
        assertThat(browser.getText(".client-step")).contains("sent POST /checkout?order=", "and got 200");
        assertThat(browser.getText(".timeline")).contains("shop sent POST /charge");
    }

    @Test
    void entryServiceOfRealServicesHasItsOwnView() {
        browser.openReport(root.resolve("services"), DESKTOP_WIDTH, "#service-shop");

        assertThat(browser.getText(".service-details")).contains("In shop,");
        browser.clickElement(".owner-link");

        assertThat(browser.getText("#problems")).contains("In shop,", "idempotency key");
        assertThat(browser.getText("#dependency-shop")).contains("not tested");
    }

    @Test
    void markupInNamesReasonsAndRequestsAppearsAsText() {
        browser.openReport(root.resolve("markup"), DESKTOP_WIDTH, "");

        browser.clickElement(".problem > summary");
        browser.clickElement(".hardening a.service");

        assertThat(browser.getText(".finding-body"))
                .contains(
                        "crash:<img src=x onerror=console.error(1)>.0",
                        "</script><script>console.error(1)</script>",
                        "<i>device</i>=<svg onload=console.error(1)>");
        assertThat(browser.getText(".service-details h3")).contains("<img src=x");
        assertThat(browser.evaluateExpression("document.querySelectorAll('img, script').length"))
                .isEqualTo(2L);
    }

    @Test
    void linkToAResolvedFindingShowsItUnderAPassWithItsScope() {
        browser.openReport(root.resolve("resolved"), PHONE_WIDTH, earlierAnchor);

        assertThat(browser.isOnScreen(earlierAnchor)).isTrue();
        assertThat(browser.getText(earlierAnchor)).contains("resolved");
        assertThat(browser.getText("#verdict.good")).contains("no bug up to 2 faults", "only crash:reco*");
        browser.assertReadable();
    }

    @Test
    void linkToAResolvedProblemShowsItsFinding() {
        browser.openReport(root.resolve("resolved"), PHONE_WIDTH, earlierProblemAnchor);

        assertThat(browser.evaluateExpression("document.querySelector('.unknown-finding')"))
                .isNull();
        assertThat(browser.isOnScreen(earlierAnchor)).isTrue();
    }

    @Test
    void backRemovesTheNoticeOfAnUnknownFinding() {
        browser.openReport(root.resolve("resolved"), DESKTOP_WIDTH, "");
        String countExpression = "document.querySelectorAll('.unknown-finding').length";
        browser.evaluateExpression("location.hash = '#finding-0123456789ab'");
        Browser.waitUntil(
                () -> assertThat(browser.evaluateExpression(countExpression)).isEqualTo(1L));

        browser.evaluateExpression("history.back()");

        Browser.waitUntil(
                () -> assertThat(browser.evaluateExpression(countExpression)).isEqualTo(0L));
    }

    @Test
    void linkToAnUnknownFindingSaysSo() {
        browser.openReport(root.resolve("resolved"), DESKTOP_WIDTH, "#finding-0123456789ab");

        assertThat(browser.getText(".unknown-finding")).contains("0123456789ab, which is not in this report");
    }

    @Test
    void earlierFindingThatFailsAgainReplacesThePass() {
        browser.openReport(root.resolve("still-failing"), DESKTOP_WIDTH, "");

        assertThat(browser.getText("#verdict.bad h1"))
                .startsWith("STILL FAILING")
                .doesNotContain("PASS");
        assertThat(browser.getText(earlierAnchor)).contains("still fails");
        assertThat(browser.getText(earlierAnchor + " .command code")).contains(" replay ", "still-failing");
    }

    @Test
    void incompleteRunWithoutFindingsShowsNothingGreen() {
        browser.openReport(root.resolve("incomplete"), DESKTOP_WIDTH, "");

        assertThat(browser.getText("#verdict.impaired h1"))
                .contains("complete up to 1 fault, no verdict")
                .doesNotContain("0 findings");
        assertThat(browser.getText(".callout")).contains("The budget of experiments ran out", "up to 1 fault");
        assertThat(browser.getText(".legend")).contains("more were not checked");
        assertThat(browser.evaluateExpression("document.querySelector('.good')"))
                .isNull();
        browser.assertReadable();
    }
}
