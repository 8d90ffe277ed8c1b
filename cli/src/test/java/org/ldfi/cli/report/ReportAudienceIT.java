package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Browser.DESKTOP_WIDTH;
import static org.ldfi.cli.report.Browser.PHONE_WIDTH;
import static org.ldfi.cli.report.Browser.waitUntil;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.problem.Problem;
import org.openqa.selenium.chromium.HasCdp;

/** The report for those who act on it: an owner's view, old links, accepted findings and a printed page. */
class ReportAudienceIT extends BrowserTestBase {
    private static final int PAPER_WIDTH = 720;
    /** The change in the shop covers the one required call of the bank. */
    private static final String CHAIN_MESH = """
            version: 1
            entry: {call: shop.buy, timeout_ms: 5000}
            services:
              shop: {endpoints: {buy: {steps: [{call: bank.pay, timeout_ms: 2000}]}}}
              bank: {endpoints: {pay: {steps: [{call: fraud.get}]}}}
              fraud: {endpoints: {get: {}, list: {}}}
            """;

    private static Campaigns campaigns;
    private static Run owned;
    private static Run chain;
    private static Run split;

    @BeforeAll
    static void runCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
        Run baseline = campaigns.runMesh("baseline", OwnersTest.MESH, "--max-faults=1");
        owned = campaigns.runMesh(
                "owned", OwnersTest.MESH.replace("max: 1", "max: 2"), "--max-faults=1", "--baseline", baseline.path());
        campaigns.runMesh("parts", OwnersTest.FLOWS_MESH);
        Object[] options = {"--max-faults=1", "--fault-kinds=crash", "--exclude=crash:shop.0"};
        chain = campaigns.runMesh("chain", CHAIN_MESH, options);
        split = campaigns.runMesh(
                "split",
                CHAIN_MESH,
                options[0],
                options[1],
                options[2],
                "--exclude=crash:bank.0",
                "--baseline",
                chain.path());
        for (String year : List.of("2999", "2020")) {
            Path file = writeEntry(chain.readProblems().get(0).id(), year);
            campaigns.runMesh(year, CHAIN_MESH, options[0], options[1], options[2], "--accepted", file);
        }
    }

    @Test
    void linkToATeamShowsOnlyItsProblemsStatusesAndServices() {
        for (int width : new int[] {DESKTOP_WIDTH, PHONE_WIDTH}) {
            browser.openReport(owned.path(), width, "#owner-payments");

            assertThat(browser.getText("#owner").replace('\n', ' '))
                    .contains("Team payments has 1 problem", "bank, rates", "2 ongoing", "1 resolved");
            assertThat(browser.getText("#problems"))
                    .contains("In bank, add")
                    .doesNotContain("In shop", "In the client");
            assertThat(browser.getText("#earlier-findings")).contains("resolved", "charges");
            assertThat(browser.getText("#dependencies"))
                    .contains("rates", "fails")
                    .doesNotContain("storefront");
            assertThat(browser.findElement("#services").isDisplayed()).isFalse();
        }
        browser.assertReadable();
    }

    @Test
    void ownerStaysInTheAddressUntilTheWholeReportIsChosen() {
        browser.openReport(owned.path(), DESKTOP_WIDTH, "");

        browser.findElement(".masthead option[value='storefront']").click();
        browser.clickElement(".problem:not(.other-owner) > summary");
        browser.getDriver().navigate().refresh();

        assertThat(browser.getDriver().getCurrentUrl()).endsWith("#owner-storefront");
        assertThat(browser.getText("main")).contains("In shop").doesNotContain("In bank", "charges");
        browser.clickElement("#owner a");
        assertThat(browser.getDriver().getCurrentUrl()).endsWith("report.html");
        assertThat(browser.getText("#problems")).contains("In shop", "In bank");
        browser.getDriver().navigate().back();
        waitUntil(() -> assertThat(browser.getText("#problems")).doesNotContain("In bank"));
    }

    @Test
    void serviceNamesItsChangeOnceAndLinksToItsView() {
        browser.openReport(owned.path(), DESKTOP_WIDTH, "#service-bank");

        assertThat(browser.getText(".service-details")).containsOnlyOnce("In bank, add a fallback");
        browser.clickElement(".owner-link");

        assertThat(browser.getText("#owner")).contains("Service bank has 1 problem");
    }

    @Test
    void campaignWithSeveralPartsHasAViewOfEachTeam() {
        browser.openReport(campaigns.root().resolve("parts"), DESKTOP_WIDTH, "");

        browser.clickElement("a[href='#owner-payments']");

        assertThat(browser.getText("body"))
                .contains("payments has 1 problem", "In bank")
                .doesNotContain("In shop");
        browser.clickElement("#owner-payments td a");
        assertThat(browser.getText("#owner")).contains("Team payments has 1 problem");
    }

    @Test
    void reportOfSeveralPartsFitsAPhoneAndEachPartLinksBackToIt() {
        browser.openReport(campaigns.root().resolve("parts"), PHONE_WIDTH, "#owner-nobody");

        assertThat(browser.evaluateExpression("document.documentElement.scrollWidth <= innerWidth"))
                .isEqualTo(true);
        assertThat(browser.findElement("h1").getCssValue("border-left-color"))
                .isNotEqualTo(browser.findElement("body").getCssValue("color"));
        assertThat(browser.getText("body")).contains("names no team or service");
        browser.clickElement("main a[href^='parts/']");
        browser.clickElement("#campaign-link a");
        assertThat(browser.getText("main")).contains("Parts");
        assertThat(browser.getText("body")).doesNotContain("names no team or service");
    }

    @Test
    void linkToAnUnknownOwnerSaysSo() {
        browser.openReport(owned.path(), DESKTOP_WIDTH, "#owner-nobody");

        assertThat(browser.getText("#owner")).contains("nobody, which is no team or service");
    }

    @Test
    void problemsAndServicesCountTheSameFindingsForOneChange() {
        browser.openReport(chain.path(), DESKTOP_WIDTH, "");

        assertThat(browser.getText(".problem > summary")).contains("In shop", "2 findings");
        assertThat(browser.getText(".hardening tr:has(a[href='#service-shop']) td:nth-child(3)"))
                .isEqualTo("2 findings");
    }

    @Test
    void linkToAProblemFollowsItsFindingIntoAnother() {
        Problem joint = chain.readProblems().get(0);
        Problem separate = split.readProblems().get(0);
        String findingAnchor = "#finding-" + separate.findingIds().get(0);
        assertThat(separate.id()).isNotEqualTo(joint.id());

        for (Map.Entry<Run, Problem> link :
                Map.of(split, joint, chain, separate).entrySet()) {
            browser.openReport(
                    link.getKey().path(),
                    DESKTOP_WIDTH,
                    "#problem-" + link.getValue().id());

            assertThat(browser.isOnScreen(findingAnchor)).isTrue();
            assertThat(browser.getText(findingAnchor))
                    .contains("has moved from problem " + link.getValue().id());
        }
    }

    @Test
    void failureWithoutFaultsNamesTheIdThatAcceptsIt() {
        String mesh = CHAIN_MESH.replace("{call: fraud.get}", "{call: fraud.get, map: {ok: error}}");
        Run run = campaigns.runMesh("broken-" + browserName, mesh, "--max-faults=0");
        String problemId = run.readProblems().get(0).id();
        String id = Acceptance.computeFaultFreeId(run.readResult().findings().get(0));
        Campaigns.execute("report", run.path(), "--accepted", writeEntry(problemId, "2999"))
                .assertExitCode(ExitCode.FINDINGS);

        browser.openReport(run.path(), DESKTOP_WIDTH, "#problem-" + problemId);

        assertThat(browser.getText(".problem-body > p"))
                .contains("ldfi accept DIR " + id, "--reason TEXT --owner NAME --expires YYYY-MM-DD")
                .doesNotContain(problemId);
        assertThat(browser.getText("main")).contains("not accepted").doesNotContain("expired");
        Campaigns.execute("report", run.path(), "--accepted", writeEntry(id, "2999"))
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void runWithOnlyAcceptedFindingsDoesNotLookLikeAFailingOne() {
        browser.openReport(campaigns.root().resolve("2999"), DESKTOP_WIDTH, "");

        assertThat(browser.getText("#verdict")).contains("ALL ACCEPTED", "does not fail the build");
        assertThat(browser.evaluateExpression("document.querySelector('#verdict.bad, #verdict .bad')"))
                .isNull();
        browser.assertReadable();
    }

    @Test
    void expiredEntryIsNamedAsTheReasonForTheFailure() {
        browser.openReport(campaigns.root().resolve("2020"), DESKTOP_WIDTH, "");

        assertThat(browser.isOnScreen("#verdict.bad .acceptance-effect")).isTrue();
        assertThat(browser.getText(".acceptance-effect"))
                .contains(chain.readProblems().get(0).id(), "owner shop", "expired on 2020-01-01", "fails the build");
        assertThat(browser.getText(".problem > summary")).contains("acceptance expired");
    }

    @Test
    void printedPageHasAStaticHeaderAWholeGraphAndAColouredLegend() {
        Assumptions.assumeTrue(browserName.equals("chromium"), "only Chromium emulates the print medium");
        HasCdp devTools = (HasCdp) browser.getDriver();
        browser.openReport(
                chain.path(),
                PAPER_WIDTH,
                "#finding-" + chain.findBySubject("fraud.get").id());
        String overflow =
                "(({scrollWidth, clientWidth}) => scrollWidth > clientWidth)(document.querySelector('.lineage'))";
        assertThat(browser.evaluateExpression(overflow)).isEqualTo(true);

        devTools.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", "print"));
        try {
            assertThat(browser.findElement(".masthead").getCssValue("position")).isEqualTo("static");
            assertThat(browser.evaluateExpression(overflow)).isEqualTo(false);
            assertThat(browser.findElement(".legend i").getCssValue("print-color-adjust"))
                    .isEqualTo("exact");
        } finally {
            devTools.executeCdpCommand("Emulation.setEmulatedMedia", Map.of("media", ""));
        }
    }

    private static Path writeEntry(String id, String year) {
        return campaigns.writeFile(
                id + year + ".yaml",
                "{version: 1, accepted: [{id: '%s', reason: known, owner: shop, expires: %s-01-01}]}"
                        .formatted(id, year));
    }
}
