package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.store.CampaignDirectory;

/** A baseline's findings that are outside tonight's scope. */
@Timeout(240)
class EarlierFindingsTest {
    private static final String MESH = """
            version: 1
            entry: {call: bank.pay, attempts: 2, timeout_ms: 50}
            services: {bank: {replicas: 2, endpoints: {pay: {}}}}
            """;

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @Test
    void findingThatStillFailsFailsTheBuildUnlessItIsAccepted() {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults", 2);
        Run tuesday = runSmallerNight("tuesday", monday);

        tuesday.invocation().assertExitCode(ExitCode.FINDINGS);
        assertThat(tuesday.path().resolve("junit.xml")).content().contains("failures=\"1\"", "<failure");
        assertThat(execute("show", tuesday.path()).out()).startsWith("STILL FAILING");
        assertThat(execute("compare", monday.path(), tuesday.path()).out()).contains("STILL FAILING");
        for (String id :
                List.of(getFindingId(monday), monday.readProblems().get(0).id())) {
            CommandResult report = execute("report", tuesday.path(), "--accepted", writeAcceptance(id));
            assertThat(report.assertExitCode(ExitCode.OK).out()).doesNotContain("not among the findings");
            assertThat(tuesday.path().resolve("junit.xml")).content().contains("failures=\"0\"", "<skipped");
        }
    }

    @ParameterizedTest
    @CsvSource({"gold, silver", "silver, gold"})
    void setOfARequestThatLeftTheSampleStaysOpen(String firstTier, String laterTier) {
        String mesh = """
                version: 1
                requests: [{tier: %s}]
                entry: {call: shop.page, timeout_ms: 5000}
                services:
                  shop:
                    endpoints:
                      page:
                        steps:
                          - {name: gold, call: cart.get, when: {attribute: tier, in: [gold]}, attempts: %d, timeout_ms: 500}
                          - {name: silver, call: cart.get, when: {attribute: tier, in: [silver]}, attempts: %d, timeout_ms: 500}
                  cart: {endpoints: {get: {steps: [{call: db.get, timeout_ms: 50}]}}}
                  db: {endpoints: {get: {}}}
                """;
        String partlyFixed =
                laterTier.equals("gold") ? mesh.formatted(laterTier, 2, 1) : mesh.formatted(laterTier, 1, 2);
        Run monday = runDatabaseNight("monday", mesh.formatted(firstTier, 1, 1));
        Run tuesday = runDatabaseNight("tuesday", mesh.formatted(laterTier, 1, 1), "--baseline", monday.path());
        Run wednesday = runDatabaseNight("wednesday", partlyFixed, "--baseline", tuesday.path());
        Run thursday = runDatabaseNight("thursday", mesh.formatted(laterTier, 2, 2), "--baseline", wednesday.path());

        assertThat(getFindingId(tuesday)).isEqualTo(getFindingId(monday));
        assertThat(wednesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("1 ongoing");
        assertThat(thursday.invocation().assertExitCode(ExitCode.OK).out()).contains("1 resolved");
    }

    private Run runDatabaseNight(String name, String mesh, Object... options) {
        return campaigns.runMesh(
                name,
                mesh,
                Stream.concat(
                                Stream.of("--max-faults=1", "--fault-kinds=drop-request", "--include=*db*"),
                                Stream.of(options))
                        .toArray());
    }

    @Test
    void nightThatHasLostItsComparisonIsRefused() throws IOException {
        Run tuesday = runSmallerNight("tuesday", campaigns.runMesh("monday", MESH, "--max-faults", 2));
        Files.delete(tuesday.path().resolve(Comparison.FILE_NAME));

        execute("report", tuesday.path()).assertRefused("comparison.json");
        runSmallerNight("wednesday", tuesday).invocation().assertRefused("comparison.json");
        Files.delete(tuesday.path().resolve("result.json"));
        campaigns
                .runMesh(
                        "tuesday",
                        MESH,
                        "--max-faults",
                        1,
                        "--baseline",
                        campaigns.root().resolve("monday"))
                .invocation()
                .assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void baselineWithAnInterruptedResumeIsRefusedUntilItIsReported() throws IOException {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults", 2, "--max-experiments", 1);
        // A file in place of the staging directory ends the resume before its result, as a kill would.
        Path obstruction = Files.createFile(monday.path().resolve("new-result.tmp"));
        CommandResult.runLdfi("run", campaigns.root().resolve("monday.yaml"), "--max-faults=2", "-o", monday.path())
                .assertExitCode(ExitCode.INTERNAL_ERROR);
        Files.deleteIfExists(obstruction);

        runSmallerNight("tuesday", monday).invocation().assertRefused("report");
        Path movedState =
                Files.move(monday.path().resolve("state"), campaigns.root().resolve("state"));
        execute("report", monday.path());
        runSmallerNight("tuesday", monday).invocation().assertRefused("'state'");
        Files.move(movedState, monday.path().resolve("state"));
        execute("report", monday.path()).assertExitCode(ExitCode.FINDINGS);
        runSmallerNight("tuesday", monday).invocation().assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void baselineThatLinksToTheOutputDirectoryIsRefused() throws IOException {
        Run monday = campaigns.runMesh("monday", MESH);
        Path link = Files.createSymbolicLink(campaigns.root().resolve("latest"), monday.path());

        campaigns
                .runMesh("monday", MESH, "--baseline", link)
                .invocation()
                .assertRefused("is the output directory itself");
    }

    @Test
    void resumeWithoutTheBaselineOptionKeepsTheCarriedFindings() {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults", 2);
        campaigns
                .runMesh("tuesday", MESH, "--max-faults", 1, "--max-experiments", 1, "--baseline", monday.path())
                .invocation()
                .assertExitCode(ExitCode.INCOMPLETE);

        Run resumed = campaigns.runMesh("tuesday", MESH, "--max-faults", 1);

        assertThat(resumed.invocation().assertExitCode(ExitCode.FINDINGS).out()).contains("1 ongoing");
    }

    @Test
    void findingThatStillFailsReplaysByAPrefix() {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults", 2);

        execute(
                        "replay",
                        runSmallerNight("tuesday", monday).path(),
                        getFindingId(monday).substring(0, 4))
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void nightThatEndsBeforeItsComparisonCarriesTheFindings() throws IOException {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults", 2);
        // A directory in place of its temporary file makes the write of the comparison fail.
        Run tuesday = campaigns.runMesh("tuesday", MESH, "--max-faults", 1, "--max-experiments", 1);
        Path obstruction = tuesday.path().resolve("comparison.json.tmp");
        Files.createDirectories(obstruction.resolve("entry"));
        CommandResult.runLdfi(
                "run",
                campaigns.root().resolve("tuesday.yaml"),
                "--max-faults",
                1,
                "--baseline",
                monday.path(),
                "-o",
                tuesday.path());
        assertThat(tuesday.readResult().completeUpTo()).isEqualTo(1);

        assertThat(runSmallerNight("wednesday", tuesday).invocation().out()).startsWith("STILL FAILING");

        assertThat(tuesday.path().resolve("junit.xml")).doesNotExist();
        SyncedFiles.deleteTree(obstruction);
        SyncedFiles.deleteTree(monday.path());
        execute("report", tuesday.path()).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void rerunThatMissesItsFaultsResolvesNothingForAnUnsampledRequest() {
        String mesh = """
                version: 1
                entry: {call: gateway.play, attempts: 3, timeout_ms: 900}
                requests: [{device: %s}]
                services:
                  gateway:
                    replicas: 3
                    endpoints:
                      play: {steps: [{call: drm.get, when: {attribute: device, in: [tv]}, attempts: 2, timeout_ms: 50}]}
                  drm: {replicas: %d, endpoints: {get: {}}}
                """;
        Run monday = campaigns.runMesh("monday", mesh.formatted("tv", 2), "--max-faults", 2);

        Run tuesday = campaigns.runMesh(
                "tuesday", mesh.formatted("phone", 5), "--max-faults", 2, "--baseline", monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("0 new, 1 ongoing, 0 unknown, 0 resolved");
        execute("replay", tuesday.path(), getFindingId(monday)).assertExitCode(ExitCode.OK);
    }

    @Test
    void defectOfACommandWhoseFaultsHaveMovedStillFails() {
        Run monday = runCommand("monday", "error", 2);

        Run tuesday = runCommand("tuesday", "moved", 1, "--baseline", monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("0 new, 1 worse, 0 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void findingWhoseCallWasRemovedIsResolvedByASearch() {
        String mesh = """
                version: 1
                entry: {call: shop.pay, attempts: 2, timeout_ms: 900}
                services: {shop: {replicas: 2, endpoints: {pay: {steps: [%s]}}}, bank: {endpoints: {get: {}}}}
                """;
        Run monday = campaigns.runMesh("monday", mesh.formatted("{call: bank.get, timeout_ms: 50}"), "--max-faults=1");

        Run tuesday = campaigns.runMesh("tuesday", mesh.formatted(""), "--max-faults=0", "--baseline", monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.OK).out()).contains("0 unknown, 1 resolved");
        execute("report", tuesday.path()).assertExitCode(ExitCode.OK);
    }

    @Test
    void targetThatExitsAgainStillFails() {
        Run monday = runCommand("monday", "exit", 2);

        Run tuesday = runCommand("tuesday", "exit", 1, "--baseline", monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .startsWith("STILL FAILING")
                .contains("1 ongoing");
    }

    @Test
    void rerunWithAnotherCauseIsANewFindingThatTheOldAcceptanceDoesNotCover() {
        Run monday = runCommand("monday", "error", 2);

        Run tuesday = runCommand(
                "tuesday",
                "renamed",
                1,
                "--baseline",
                monday.path(),
                "--accepted",
                writeAcceptance(getFindingId(monday)));

        assertThat(tuesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .startsWith("STILL FAILING")
                .contains("1 new, 0 ongoing, 1 unknown");
        String newId = tuesday.readPageData()
                .at("/absent_findings/0/change/finding/id")
                .asString();
        execute("replay", tuesday.path(), newId).assertExitCode(ExitCode.OK);
        Run wednesday = runCommand("wednesday", "fixed", 1, "--baseline", tuesday.path());
        assertThat(wednesday.invocation().assertExitCode(ExitCode.OK).out()).contains("0 unknown, 2 resolved");
    }

    @Test
    void rerunThatFailsOnlyOnceGivesNoFinding() {
        Run monday = runCommand("monday", "error", 2);

        Run tuesday = runCommand(
                "tuesday", "fail-once " + campaigns.root().resolve("failed"), 1, "--baseline", monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out())
                .contains("0 new, 0 ongoing, 1 unknown");
    }

    @Test
    void requestThatFailsWithoutFaultsFailsTheBuildUntilItIsDeclaredObsolete() {
        String mesh = """
                version: 1
                entry: {call: shop.pay, timeout_ms: 900}
                requests: [{user: %s}]
                expect: {counters: {charges: {max: %d}}}
                services: {shop: {endpoints: {pay: {steps: [{increment: charges, when: {attribute: user, in: [a]}}]}}}}
                """;
        Run monday = campaigns.runMesh("monday", mesh.formatted("a", 1), "--max-faults=1");

        Run tuesday =
                campaigns.runMesh("tuesday", mesh.formatted("b", 0), "--max-faults=0", "--baseline", monday.path());

        String output = tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out();
        assertThat(output).contains("0 new, 0 ongoing, 1 unknown", "fails with no fault injected");
        Path acceptance = writeAcceptance(output.replaceAll("(?s).*accept the id (\\w+).*", "$1"));
        // The defect remains for the other request, so the entry must not close its finding.
        assertThat(execute("report", tuesday.path(), "--accepted", acceptance)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("0 new, 1 ongoing");

        String fixed = mesh.formatted("b", 0)
                .replace("timeout_ms", "attempts: 2, timeout_ms")
                .replace("{endpoints", "{replicas: 2, endpoints");
        Run wednesday = campaigns.runMesh(
                "wednesday", fixed, "--max-faults=0", "--baseline", monday.path(), "--accepted", acceptance);
        wednesday.invocation().assertExitCode(ExitCode.OK);
        Run thursday = campaigns.runMesh("thursday", fixed, "--max-faults=0", "--baseline", wednesday.path());
        assertThat(thursday.invocation().assertExitCode(ExitCode.OK).out()).contains("0 unknown, 0 resolved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tv", "phone"})
    void nightWithAFailureWithoutFaultsDoesNotResolveTheFindingOfItsCause(String sampledDevice) {
        Run monday = runDeviceNight("monday", "tv", 1, 1);
        Run tuesday = runDeviceNight("tuesday", sampledDevice, 80, 1, "--baseline", monday.path());

        Run wednesday = runDeviceNight("wednesday", "phone", 1, 1, "--baseline", tuesday.path());

        assertThat(wednesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("1 ongoing");
    }

    @ParameterizedTest
    @CsvSource({"80, 1", "1, 80"})
    void acceptanceDoesNotCoverAnUnsampledRequestThatFailsWithoutFaults(int artworkLatencyMs, int drmLatencyMs) {
        Run monday = runDeviceNight("monday", "tv", 1, 1);

        Run tuesday = runDeviceNight(
                "tuesday",
                "phone",
                artworkLatencyMs,
                drmLatencyMs,
                "--baseline",
                monday.path(),
                "--accepted",
                writeAcceptance(getFindingId(monday)));

        assertThat(tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out())
                .startsWith("INCOMPLETE");
        assertThat(tuesday.path().resolve("junit.xml")).content().contains("errors=\"1\"");
    }

    @Test
    void nightWithASmallerFailingSetDoesNotResolveTheLargerOne() {
        Run monday = campaigns.runMesh("monday", MESH, "--max-faults=2");
        Run tuesday = campaigns.runMesh(
                "tuesday", MESH.replace("replicas: 2", "replicas: 1"), "--max-faults=1", "--baseline", monday.path());
        assertThat(getFindingId(tuesday)).isEqualTo(getFindingId(monday));

        Run wednesday = runSmallerNight("wednesday", tuesday);

        assertThat(wednesday.invocation().assertExitCode(ExitCode.FINDINGS).out())
                .contains("1 ongoing");
    }

    @Test
    void compareKeepsAFailedRerunThatAnEarlierReleaseStoredWithoutItsCause() {
        Run monday = runCommand("monday", "error", 2);
        CampaignDirectory tuesday = CampaignDirectory.open(
                runCommand("tuesday", "error", 1, "--baseline", monday.path()).path());
        Comparison stored = Comparison.read(tuesday).orElseThrow();
        List<Rerun> reruns = stored.reruns().stream()
                .map(rerun -> new Rerun(rerun.experiment(), rerun.findingId(), true, "", "", null))
                .toList();
        new Comparison(
                        stored.baseline(),
                        stored.baselineStartedAt(),
                        stored.experimentCount(),
                        stored.coldExperimentCount(),
                        stored.changes(),
                        reruns)
                .write(tuesday);

        assertThat(execute("compare", monday.path(), tuesday.getPath()).out()).contains("1 ongoing, 0 unknown");
    }

    @ParameterizedTest
    @CsvSource({"bank, No rerun gave an answer", "vault, No rerun reached its faults"})
    void rerunOrSearchOnAnotherBuildIsNoAnswer(String service, String explanation) {
        Run monday = runCommand("monday", "error", 2);
        Path program = campaigns.writeFile("deployed.py", """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    if all(context.call_instance("pay", f"%s.{index}", 50) != "ok" for index in range(2)):
                        with open(__file__, "a") as source:
                            source.write("# Only the rerun has both faults, and meets this deployment.")
                    return "pass"

                serve_handlers({"client": run_client, "%1$s": lambda context: "ok"}, "constant")
                """.formatted(service));

        Run tuesday = campaigns.run(
                "tuesday",
                "--target-command",
                "PYTHONPATH=examples/targets python3 -B " + program,
                "--fault-kinds=crash",
                "--max-faults=1",
                "--baseline",
                monday.path());

        assertThat(tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out())
                .containsIgnoringWhitespaces("1 unknown, 0 resolved", explanation);
    }

    @Test
    void maxDurationEndsAHungRerunWithoutAPass() {
        Run monday = runCommand("monday", "error", 2);

        Run tuesday = runCommand(
                "tuesday",
                "hang",
                1,
                "--baseline",
                monday.path(),
                "--max-duration",
                "20s",
                "--experiment-timeout",
                "1h");

        assertThat(tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out())
                .startsWith("INCOMPLETE: no rerun gave an answer");
        assertThat(tuesday.path().resolve("junit.xml")).content().contains("errors=\"1\"", "<error");
        execute("report", tuesday.path()).assertExitCode(ExitCode.INCOMPLETE);
    }

    @Test
    void reportRunsOnlyACommandThatItIsGiven() throws IOException {
        Path marker = campaigns.root().resolve("started");
        String command = "touch '" + marker + "' && " + formatCommand("error");
        Run run = campaigns.run("monday", "--target-command", command, "--max-faults", 2);
        Files.delete(marker);
        Files.delete(run.path().resolve("diagnoses.json"));

        execute("report", run.path()).assertExitCode(ExitCode.FINDINGS);
        assertThat(marker).doesNotExist();

        execute("report", run.path(), "--target-command", command).assertExitCode(ExitCode.FINDINGS);
        assertThat(run.readPageData().at("/entries/0/diagnosis/root").isObject())
                .isTrue();
    }

    /** Only a request from a TV calls the two services, and its one finding is the crash of artwork. */
    private Run runDeviceNight(String name, String device, int artworkLatencyMs, int drmLatencyMs, Object... options) {
        String mesh = """
                version: 1
                entry: {call: gateway.play, attempts: 2, timeout_ms: 900}
                requests: [{device: %s}]
                services:
                  gateway:
                    replicas: 2
                    endpoints:
                      play:
                        steps:
                          - {call: drm.get, when: {attribute: device, in: [tv]}, attempts: 2, timeout_ms: 50}
                          - {call: artwork.get, when: {attribute: device, in: [tv]}, timeout_ms: 50}
                  artwork: {endpoints: {get: {latency_ms: %d}}}
                  drm: {replicas: 2, endpoints: {get: {latency_ms: %d}}}
                """.formatted(device, artworkLatencyMs, drmLatencyMs);
        return campaigns.runMesh(
                name,
                mesh,
                Stream.concat(Stream.of("--fault-kinds=crash", "--max-faults=1"), Stream.of(options))
                        .toArray());
    }

    private Run runSmallerNight(String name, Run baseline) {
        return campaigns.runMesh(name, MESH, "--max-faults", 1, "--baseline", baseline.path());
    }

    private Run runCommand(String name, String mode, int maxFaults, Object... options) {
        Stream<Object> target =
                Stream.of("--target-command", formatCommand(mode), "--fault-kinds", "crash", "--max-faults", maxFaults);
        return campaigns.run(name, Stream.concat(target, Stream.of(options)).toArray());
    }

    private static String formatCommand(String mode) {
        return "env PYTHONPATH=examples/targets python3 -B cli/src/test/resources/targets/two_replica_target.py "
                + mode;
    }

    private Path writeAcceptance(String id) {
        return campaigns.writeFile(
                "accepted.yaml",
                "{version: 1, accepted: [{id: '" + id + "', reason: Known., owner: bank, expires: 2999-01-01}]}");
    }

    private static String getFindingId(Run run) {
        return run.readResult().findings().get(0).id();
    }
}
