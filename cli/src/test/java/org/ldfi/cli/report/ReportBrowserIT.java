package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Browser.DESKTOP_WIDTH;
import static org.ldfi.cli.report.Browser.PHONE_WIDTH;
import static org.ldfi.cli.report.Browser.waitUntil;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.model.FaultKind;
import org.ldfi.report.store.FindingRecord;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** Uses the report of one mesh in each browser. */
class ReportBrowserIT extends BrowserTestBase {
    private static Run run;
    private static FindingRecord finding;
    private static String anchor;

    @BeforeAll
    static void runCampaign(@TempDir Path root) {
        run = new Campaigns(root).run("out", "examples/playback-small.yaml");
        finding = run.findBySubject("tv-cert");
        anchor = "#finding-" + finding.id();
    }

    @Test
    void findingOpensWithItsFaultsLineageTimelineAndReplayCommand() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "");
        assertThat(browser.getText("h1")).startsWith("BUGS FOUND");

        browser.clickElement(".problem:has(" + anchor + ") > summary");
        browser.clickElement(anchor + " > summary");

        assertThat(browser.getText(anchor)).contains("crash: One instance is down");
        assertThat(browser.getText(anchor + " .fault"))
                .isEqualTo(finding.faults().toString());
        assertThat(browser.getText(anchor + " .lineage .cut-mark")).contains("crash");
        assertThat(browser.getText(anchor + " .timeline"))
                .contains("Failing run", "Passing run", "tv-cert@1", "unavailable");
        assertThat(browser.getText(anchor + " .command code")).isEqualTo(finding.replay());
    }

    @Test
    void firstScreenOfAPhoneShowsABrokenInvariantWithItsChange() {
        browser.openReport(run.path(), PHONE_WIDTH, "");

        assertThat(browser.isOnScreen(".problem:nth-child(2) .change")).isTrue();
        assertThat(browser.getText(".problem")).contains("broken invariant", "slots", "idempotent");
    }

    @Test
    void headerLinkMovesTheFocusToItsSection() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "");

        browser.findElement(".masthead a[href='#terms']").sendKeys(Keys.ENTER);

        assertThat(browser.evaluateExpression("document.activeElement.textContent"))
                .isEqualTo("Terms");
        assertThat(browser.getText("#terms")).contains("Missing evidence", "drop-response", "outage");
    }

    @Test
    void everyKindOfFaultIsExplained() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "");

        assertThat(FaultKind.values())
                .allMatch(kind -> browser.evaluateExpression("describeFaultKind('" + kind.getLabel() + "')") != null);
    }

    @Test
    void copyButtonConfirmsAndResets() {
        browser.openReport(run.path(), DESKTOP_WIDTH, anchor);
        browser.evaluateExpression("""
                new MutationObserver(records => window.labels = [...window.labels ?? [],
                    ...records.map(record => record.addedNodes[0].textContent)])
                  .observe(document.querySelector('.command button'), {childList: true})
                """);

        browser.clickElement(".command button");

        waitUntil(() -> assertThat(browser.evaluateExpression("window.labels")).isEqualTo(List.of("Copied", "Copy")));
    }

    @Test
    void addressNamesTheOpenFindingAndAReloadKeepsIt() {
        String firstAnchor = "#finding-" + run.findBySubject("hints").id();
        browser.openReport(run.path(), DESKTOP_WIDTH, firstAnchor);

        browser.clickElement(".problem:has(" + firstAnchor + ") > summary");
        waitUntil(() -> assertThat(browser.getDriver().getCurrentUrl()).endsWith("report.html"));
        browser.clickElement(".problem:has(" + anchor + ") > summary");
        browser.clickElement(anchor + " > summary");
        waitUntil(() -> assertThat(browser.getDriver().getCurrentUrl()).endsWith(anchor));
        browser.getDriver().navigate().refresh();

        assertThat(listOpenAnchors()).isEqualTo(List.of(anchor));
        assertThat(browser.isOnScreen(anchor)).isTrue();
    }

    @Test
    void backRestoresThePositionAndALinkWorksEveryTime() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "");
        String link = ".hardening a[href='" + anchor + "']";
        browser.clickElement(".hardening details:has(a[href='" + anchor + "']) > summary");
        browser.clickElement(link);
        assertThat(browser.isOnScreen(anchor)).isTrue();

        browser.getDriver().navigate().back();
        waitUntil(() -> assertThat(browser.isOnScreen(link)).isTrue());
        assertThat(listOpenAnchors()).isEqualTo(List.of());

        for (int repeat = 0; repeat < 2; repeat++) {
            browser.clickElement(link);
            assertThat(browser.isOnScreen(anchor)).isTrue();
            assertThat(listOpenAnchors()).isEqualTo(List.of(anchor));
        }
    }

    @Test
    void hardeningTableSortsByRemovedFindingsAndCanShowAll() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "");
        String listRows = "[...document.querySelectorAll('.hardening tbody tr:not([hidden])')]"
                + ".map(row => Math.max(0, ...[...row.querySelectorAll('summary')].map(cell => parseInt(cell.textContent))))";
        List<Long> removedCounts = ((List<?>) browser.evaluateExpression(listRows))
                .stream().map(Long.class::cast).toList();
        assertThat(removedCounts).startsWith(2L).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat((List<?>) browser.evaluateExpression(listRows)).hasSize(10);

        browser.clickElement(".hardening footer button");

        long expectedRowCount = run.readPageData()
                .at("/service_map/services")
                .valueStream()
                .filter(service -> service.get("failing_set_count").asLong() > 0
                        || !service.get("origin_finding_ids").isEmpty())
                .count();
        assertThat((List<?>) browser.evaluateExpression(listRows)).hasSize((int) expectedRowCount);
    }

    @Test
    void keyboardLeadsFromTheSearchBoxToAFindingOnAPhone() {
        browser.openReport(run.path(), PHONE_WIDTH, "");

        browser.findElement(".toolbar input").sendKeys("drm-stand", Keys.ENTER);

        assertThat(browser.isOnScreen(".service.selected")).isTrue();
        assertThat(browser.isOnScreen(".service-details .finding-link")).isTrue();
        assertThat(browser.getText(".service-details"))
                .contains("no fault", "every attempt of call tv-cert in drm fails");
        new Actions(browser.getDriver())
                .sendKeys(Keys.TAB, Keys.TAB, Keys.ENTER)
                .perform();
        assertThat(listOpenAnchors()).isEqualTo(List.of(anchor));
    }

    @Test
    void callEdgesFollowTheirTilesAfterAResize() {
        browser.openReport(run.path(), DESKTOP_WIDTH, "#service-drm-standby");

        browser.setWidth(PHONE_WIDTH);

        waitUntil(() -> assertThat(browser.getDriver().executeScript("""
                const edge = document.querySelector('.call-edges path');
                const end = edge.getPointAtLength(edge.getTotalLength());
                const [map, tile] = ['.service-map', '.service.selected']
                  .map(selector => document.querySelector(selector).getBoundingClientRect());
                return Math.round(Math.hypot(map.x + end.x - tile.x - tile.width / 2, map.y + end.y - tile.y));
                """)).isEqualTo(0L));
    }

    @ParameterizedTest
    @ValueSource(ints = {DESKTOP_WIDTH, PHONE_WIDTH})
    void allTextIsReadableAndFreeOfInternalTerms(int width) {
        browser.openReport(run.path(), width, "");

        browser.assertReadable();

        assertThat((String) browser.evaluateExpression("document.querySelector('main').innerText"))
                .contains("rule: returns invalid when hint-")
                .doesNotContain("guarded", "structured", "attributes_traced", "derived", "classes", "child_count");
    }

    private static Object listOpenAnchors() {
        return browser.evaluateExpression("[...document.querySelectorAll('.finding[open]')].map(({id}) => '#' + id)");
    }
}
