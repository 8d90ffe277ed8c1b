package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.readText;
import static org.ldfi.cli.report.Campaigns.replaceOnce;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.store.CampaignDirectory;

/** Chains of nights that start with a directory of release 0.3.0, whose one accepted id stands for defects in two endpoints. */
@Timeout(240)
class UpgradedNightsTest {
    private static final Path STORED_NIGHT = Path.of("cli/src/test/resources/org/ldfi/cli/night-v3");
    private static final String STORED_ID =
            CampaignDirectory.open(STORED_NIGHT).readResult().findings().get(0).id();
    private static final String MESH = readText(STORED_NIGHT.resolve("shop.yaml"));
    private static final String REQUIRED_CALL = "{steps: [{call: ratings.get, timeout_ms: 50}]}";
    private static final String RENEWAL = "renew the entry " + STORED_ID;

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @Test
    void acceptanceKeepsCoveringItsDefectsAndNeverANewOne() {
        Run second = runNight("second", MESH, "--baseline", STORED_NIGHT);
        Run third = runNight("third", MESH, "--baseline", second.path());
        Run fourth = runNight("fourth", addDefect(MESH), "--baseline", third.path());
        Run fifth = runNight("fifth", addDefect(MESH.replace(REQUIRED_CALL, "{}")), "--baseline", fourth.path());

        assertNight(second, ExitCode.OK, "0 new, 2 ongoing, 0 unknown, 0 resolved");
        assertNight(third, ExitCode.OK, "0 new, 2 ongoing, 0 unknown, 0 resolved");
        assertNight(fourth, ExitCode.FINDINGS, "1 new, 2 ongoing, 0 unknown, 0 resolved");
        assertNight(fifth, ExitCode.FINDINGS, "0 new, 1 ongoing");
        execute("report", second.path()).assertExitCode(ExitCode.OK);
    }

    /** The new call comes first, so it takes the set {@code crash:ratings.0} over from the stored finding. */
    @Test
    void defectThatArrivesWithTheUpgradeIsNew() {
        Run night = runNight("second", addDefect(MESH), "--baseline", STORED_NIGHT);

        assertNight(night, ExitCode.FINDINGS, "1 new, 2 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void findingWithOnlyACrashSurvivesAnUnrelatedChange() {
        Run night =
                runNight("second", replaceOnce(MESH, "900", "901"), "--baseline", STORED_NIGHT, "--fault-kinds=crash");

        assertNight(night, ExitCode.OK, "0 new, 1 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void acceptanceFollowsTheRerunOfAFindingOutsideTheScope() {
        Run second = runNight("second", MESH, "--baseline", STORED_NIGHT, "--max-faults=0");
        Run third = runNight("third", MESH, "--baseline", second.path(), "--max-faults=0");

        assertNight(second, ExitCode.OK, "0 new, 1 ongoing, 0 unknown, 0 resolved");
        assertNight(third, ExitCode.OK, "0 new, 1 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void incompleteFirstNightKeepsTheFormerIds() {
        Run second = runNight("second", MESH, "--baseline", STORED_NIGHT, "--max-experiments=1");
        Run third = runNight("third", MESH, "--baseline", second.path());

        assertNight(second, ExitCode.INCOMPLETE, "1 unknown");
        assertNight(third, ExitCode.OK, "0 new, 2 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void incompleteFirstNightKeepsTheFormerIdForTheRestOfASplitFinding() {
        Run second = runNight(
                "second",
                MESH,
                "--baseline",
                STORED_NIGHT,
                "--fault-kinds=drop-request",
                "--search=whole-run",
                "--max-experiments=2");
        Run third = runNight("third", MESH, "--baseline", second.path());

        assertNight(second, ExitCode.INCOMPLETE, "0 new, 1 ongoing");
        // The entry selects both findings. The incomplete night has pinned it, so their further sets are unproven.
        assertNight(third, ExitCode.INCOMPLETE, "0 new, 0 ongoing, 2 unknown, 0 resolved");
        execute(
                        "accept",
                        third.path(),
                        STORED_ID,
                        "--accepted",
                        campaigns.root().resolve("accepted.yaml"))
                .assertExitCode(ExitCode.OK);
        assertNight(
                runNight("fourth", MESH, "--baseline", third.path()),
                ExitCode.OK,
                "0 new, 2 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void ambiguousEntryMustBeRenewedWithoutABaseline() {
        Run night = runNight("second", addDefect(MESH.replace(REQUIRED_CALL, "{}")));

        assertNight(night, ExitCode.FINDINGS, RENEWAL);
        assertThat(night.path().resolve("junit.xml"))
                .content()
                .contains(
                        RENEWAL,
                        "change its id to " + night.findBySubject("ratings.get").id());
    }

    @Test
    void entryForAServiceWithOneEndpointNeedsNoBaseline() {
        String mesh = MESH.replaceAll(".*(checkout|search).*\n", "");

        assertNight(runNight("second", mesh), ExitCode.OK, "accepted until");
    }

    @Test
    void findingsWithThePlainEvidenceOfAnEarlierReleaseReplay() {
        Path stored = STORED_NIGHT.resolveSibling("plain-v2");

        assertThat(CampaignDirectory.open(stored).readResult().findings())
                .hasSize(4)
                .allSatisfy(finding -> execute("replay", stored, finding.id()).assertExitCode(ExitCode.OK));
    }

    private Run runNight(String name, String mesh, Object... options) {
        Path accepted = campaigns.writeFile(
                "accepted.yaml",
                "{version: 1, accepted: [{id: " + STORED_ID + ", reason: Known., owner: shop, expires: 2999-01-01}]}");
        Stream<Object> size =
                Stream.of(options).anyMatch("--max-faults=0"::equals) ? Stream.of() : Stream.of("--max-faults=1");
        return campaigns.runMesh(
                name,
                mesh,
                Stream.concat(
                                Stream.concat(size, Stream.of("--include=*ratings*", "--accepted", accepted)),
                                Stream.of(options))
                        .toArray());
    }

    private static String addDefect(String mesh) {
        return replaceOnce(mesh, "checkout: {}", "checkout: " + REQUIRED_CALL);
    }

    private static void assertNight(Run night, int expectedExitCode, String expectedText) {
        assertThat(night.invocation().assertExitCode(expectedExitCode).out()).contains(expectedText);
    }
}
