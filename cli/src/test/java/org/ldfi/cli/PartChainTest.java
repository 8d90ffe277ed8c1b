package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.store.VersionedJson;
import org.ldfi.targets.TargetSpec;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What the parts of a campaign pass on to a resume, to later commands and to later nights. */
class PartChainTest {
    /** Only the smaller flow, which starts last, has a defect, and only for one device. */
    private static final String MESH = """
            version: 2
            flows:
              browse: {entry: {call: edge.browse}}
              play: {entry: {call: edge.play}, requests: [{device: tv}]}
            scopes:
              dependencies: {fault_kinds: [outage], exclude: ['outage:edge'], max_faults: 1}
            services:
              edge:
                endpoints:
                  browse:
                    steps:
                      - {name: first, call: art.get, map: {unavailable: degraded}}
                      - {name: second, call: art.get, map: {unavailable: degraded}}
                      - {name: third, call: art.get, map: {unavailable: degraded}}
                      - {name: fourth, call: art.get, map: {unavailable: degraded}}
                  play: {steps: [{call: art.get, map: {unavailable: degraded}}, {call: drm.get, when: {attribute: device, in: [tv]}}]}
              art: {endpoints: {get: {}}}
              drm: {endpoints: {get: {}}}
            """;

    @TempDir
    Path directory;

    private Path mesh;
    private Path monday;
    private String phoneOption;

    @BeforeEach
    void writeInputs() throws IOException {
        mesh = Files.writeString(directory.resolve("mesh.yaml"), MESH);
        monday = directory.resolve("monday");
        phoneOption = "--requests=" + Files.writeString(directory.resolve("phone.jsonl"), "{\"device\": \"phone\"}\n");
    }

    private CommandResult runNight(String name, String... options) {
        return runLdfi(Stream.concat(Stream.of("run", mesh, "--output", directory.resolve(name)), Stream.of(options))
                .toArray());
    }

    private String formatBaseline(String name) {
        return "--baseline=" + directory.resolve(name);
    }

    private String acceptFinding() {
        Path file = directory.resolve("accepted.yaml");
        String id = CampaignDirectory.open(monday.resolve("parts/play.dependencies"))
                .readResult()
                .findings()
                .get(0)
                .id();
        runLdfi("accept", monday, id, "--accepted", file, "--reason=known", "--owner=shop", "--expires=2999-01-01")
                .assertExitCode(ExitCode.OK);
        return "--accepted=" + file;
    }

    @Test
    void partThatNeverStartsPassesOnItsOpenFindings() {
        runNight("monday").assertExitCode(ExitCode.FINDINGS);
        runNight("tuesday", phoneOption, formatBaseline("monday"), "--max-duration=1ms")
                .assertExitCode(ExitCode.INCOMPLETE);
        runNight("wednesday", phoneOption, formatBaseline("tuesday"), "--max-duration=1ms")
                .assertExitCode(ExitCode.INCOMPLETE);
        assertThat(directory.resolve("wednesday/parts/play.dependencies/result.json"))
                .doesNotExist();

        assertThat(runNight("thursday", phoneOption, formatBaseline("wednesday"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("STILL FAILING", "still fails: ");
    }

    @Test
    void partWithoutPointsInTheSampleStillTestsItsOpenFindings() throws IOException {
        Files.writeString(
                mesh, MESH.replace("[{call: art.get, map: {unavailable: degraded}}, {call: drm", "[{call: drm"));
        runNight("monday").assertExitCode(ExitCode.FINDINGS);

        assertThat(runNight("alone", phoneOption).assertExitCode(ExitCode.OK).out())
                .contains("no injection point in scope: play");
        assertThat(runNight("tuesday", phoneOption, formatBaseline("monday"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("1 ongoing");
    }

    @Test
    void reportGivesABaselineToAPartThatNeverStarted() {
        runNight("monday").assertExitCode(ExitCode.FINDINGS);
        runNight("tuesday", phoneOption, "--max-duration=1ms").assertExitCode(ExitCode.INCOMPLETE);
        runLdfi("report", directory.resolve("tuesday"), formatBaseline("monday"))
                .assertExitCode(ExitCode.INCOMPLETE);
        runLdfi("report", directory.resolve("tuesday")).assertExitCode(ExitCode.INCOMPLETE);

        assertThat(runNight("wednesday", phoneOption, formatBaseline("tuesday"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("STILL FAILING");
    }

    @Test
    void scopeOfOptionsInheritsTheOpenFindingsOfEveryScope() throws IOException {
        Files.writeString(
                mesh,
                MESH.replace(
                        "\nservices:",
                        "\n  art: {fault_kinds: [crash], include: ['crash:art*'], max_faults: 1}\nservices:"));
        runNight("monday", "--flow=play").assertExitCode(ExitCode.FINDINGS);

        CommandResult tuesday = runNight(
                "tuesday",
                "--flow=play",
                "--fault-kinds=outage",
                "--exclude=outage:edge",
                phoneOption,
                formatBaseline("monday"));

        assertThat(tuesday.assertExitCode(ExitCode.FINDINGS).out())
                .contains("STILL FAILING")
                .doesNotContain("no part of this campaign");
    }

    @Test
    void findingOfTwoScopesStaysOpenUntilBothSetsPass() throws IOException {
        String text = """
                version: 2
                entry: {call: shop.page, timeout_ms: 5000}
                scopes:
                  messages: {fault_kinds: [drop-request], include: ["*db*"], max_faults: 2}
                  replicas: {max_faults: 3, fault_kinds: [crash], include: ["*db*"]}
                services:
                  shop: {endpoints: {page: {steps: [{call: db.get, attempts: %d, timeout_ms: 50}]}}}
                  db: {replicas: %d, endpoints: {get: {}}}
                """;
        Files.writeString(mesh, text.formatted(2, 1));
        runNight("monday").assertExitCode(ExitCode.FINDINGS);

        Files.writeString(mesh, text.formatted(2, 2));
        CommandResult tuesday = runNight("tuesday", "--max-faults=1", "--include=*db*", formatBaseline("monday"));
        Files.writeString(mesh, text.formatted(3, 3));
        CommandResult wednesday = runNight("wednesday", "--max-faults=1", "--include=*db*", formatBaseline("tuesday"));

        assertThat(tuesday.assertExitCode(ExitCode.FINDINGS).out()).contains("1 ongoing");
        assertThat(wednesday.assertExitCode(ExitCode.OK).out()).contains("1 resolved");
    }

    @ParameterizedTest
    @CsvSource({"crash, unavailable", "drop-request, timeout"})
    void setOfAnExcludedScopeStaysOpenBesideASetOfEqualSize(String faultKind, String retriedResult) throws IOException {
        String text = """
                version: 2
                entry: {call: shop.page, timeout_ms: 5000}
                scopes:
                  messages: {fault_kinds: [drop-request], include: ["*db*"], max_faults: 1}
                  replicas: {fault_kinds: [crash], include: ["*db*"], max_faults: 1}
                services:
                  shop: {endpoints: {page: {steps: [{call: db.get, attempts: 2, timeout_ms: 50, retry_on: [%s]}]}}}
                  db: {replicas: 2, endpoints: {get: {}}}
                """;
        Files.writeString(mesh, text.formatted("error"));
        runNight("monday").assertExitCode(ExitCode.FINDINGS);
        runNight("tuesday", "--max-faults=1", "--include=*db*", "--fault-kinds=" + faultKind, formatBaseline("monday"))
                .assertExitCode(ExitCode.FINDINGS);

        Files.writeString(mesh, text.formatted(retriedResult));
        CommandResult wednesday = runNight(
                "wednesday",
                "--max-faults=1",
                "--include=*db*",
                "--fault-kinds=" + faultKind,
                formatBaseline("tuesday"));
        CommandResult thursday = runNight("thursday", "--max-faults=1", "--include=*db*", formatBaseline("wednesday"));

        assertThat(wednesday.assertExitCode(ExitCode.OK).out()).contains("1 unknown, 0 resolved");
        assertThat(thursday.assertExitCode(ExitCode.FINDINGS).out()).contains("0 new");
    }

    @Test
    void addedScopeLeavesTheBaselineToItsOwnScope() throws IOException {
        runNight("monday", "--flow=play").assertExitCode(ExitCode.FINDINGS);
        Files.writeString(
                mesh,
                MESH.replace(
                        "scopes:", "scopes:\n  art: {fault_kinds: [crash], include: ['crash:art*'], max_faults: 2}"));

        assertThat(runNight("tuesday", "--flow=play", phoneOption, formatBaseline("monday"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("STILL FAILING");
    }

    @Test
    void otherFlowResolvesNoFinding() {
        runNight("monday", "--flow=play").assertExitCode(ExitCode.FINDINGS);

        assertThat(runNight("tuesday", "--flow=browse", formatBaseline("monday"))
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("The baseline has open findings in " + monday)
                .doesNotContain("resolved");
    }

    @Test
    void baselineThatWasKilledIsRefusedUntilItsLogIsRead() throws IOException {
        runNight("monday").assertExitCode(ExitCode.FINDINGS);
        deleteResults(monday);

        runNight("tuesday", formatBaseline("monday")).assertRefused("ldfi report");
        runLdfi("report", monday).assertExitCode(ExitCode.FINDINGS);
        assertThat(runNight("tuesday", formatBaseline("monday")).out()).contains("1 ongoing");
    }

    @ParameterizedTest
    @CsvSource({"parts", "parts/play.dependencies", "parts/play.dependencies/result.json"})
    void baselineThatHasLostAPartIsRefused(String lostName) throws IOException {
        runNight("monday");
        SyncedFiles.deleteTree(monday.resolve(lostName));

        runNight("tuesday", phoneOption, formatBaseline("monday")).assertRefused("lacks the result of this part");
    }

    @Test
    @ExpectedFailure
    void baselineThatWasReportedWithoutItsPartKeepsItsFinding() throws IOException {
        runNight("monday");
        SyncedFiles.deleteTree(monday.resolve("parts/play.dependencies"));
        runLdfi("report", monday);

        assertThat(runNight("tuesday", phoneOption, formatBaseline("monday")).exitCode())
                .isNotEqualTo(ExitCode.OK);
    }

    private static void deleteResults(Path output) throws IOException {
        for (String name : List.of("result.json", "report.html", "parts/play.dependencies/result.json")) {
            Files.delete(output.resolve(name));
        }
        UnfinishedRun.of(UnfinishedRun.ResultLocation.EMBEDDED_LOG).write(output);
    }

    @Test
    void interruptedRunStaysResumableAfterAReport() throws IOException {
        runNight("monday");
        assertThat(OutputLayout.read(monday).holdsInterruptedRun()).isFalse();
        deleteResults(monday);

        runLdfi("report", monday).assertExitCode(ExitCode.FINDINGS);

        assertThat(OutputLayout.read(monday).holdsInterruptedRun()).isTrue();
    }

    @Test
    void directoryOfAPartReadsTheLogOfItsOwnCampaignOnly() throws IOException {
        runNight("monday");
        deleteResults(monday);
        Files.writeString(directory.resolve("parts.json"), "[\"another program's file\"]");

        assertThat(runLdfi("fault-sets", monday.resolve("parts/play.dependencies"))
                        .out())
                .isEqualTo("outage:drm\n");
        runNight("nights/tuesday", "--flow=play").assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void reportAfterAKillKeepsTheBaselineAndTheAcceptances() throws IOException {
        runNight("monday");
        String acceptedOption = acceptFinding();
        Path tuesday = directory.resolve("tuesday");
        Path killed = directory.resolve("killed");
        runNight("tuesday", formatBaseline("monday"), acceptedOption, "--max-duration=1ms");
        // The part's directory as it is before its export, beside a log in which it has run.
        Files.move(tuesday.resolve("parts/play.dependencies"), killed);
        runNight("tuesday");
        deleteResults(tuesday);
        SyncedFiles.deleteTree(tuesday.resolve("parts/play.dependencies"));
        Files.move(killed, tuesday.resolve("parts/play.dependencies"));

        assertThat(runLdfi("report", tuesday).assertExitCode(ExitCode.OK).out()).contains("1 ongoing", "(1 accepted)");
    }

    @Test
    void topReportsSayWhyAnAcceptedFindingFailsTheBuild() throws IOException {
        runNight("monday");
        String acceptedOption = acceptFinding();
        Path file = directory.resolve("accepted.yaml");
        Files.writeString(file, Files.readString(file).replace("2999", "2020"));

        assertThat(runNight("tuesday", acceptedOption)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("expired on 2020-01-01");
        assertThat(directory.resolve("tuesday/summary.md")).content().contains("2020-01-01");
    }

    @Test
    void resumeAcceptsOtherLimitsAndReportsThem() throws IOException {
        runNight("monday", "--scope=dependencies", "--max-experiments=1");
        Files.writeString(mesh, MESH.replace("scopes:", "scopes:\n  instances: {fault_kinds: [crash]}"));

        for (int repeatCount = 0; repeatCount < 2; repeatCount++) {
            runNight("monday", "--scope=dependencies").assertExitCode(ExitCode.FINDINGS);
        }

        assertThat(runLdfi("report", monday).out()).contains("complete in 2 parts", "the scopes instances");
    }

    @Test
    void noCommandStartsTheTargetThatADirectoryHolds() throws IOException {
        runNight("monday").assertExitCode(ExitCode.FINDINGS);
        Path marker = directory.resolve("marker");
        Path manifestFile = monday.resolve("parts/play.dependencies/campaign.json");

        for (List<?> arguments :
                List.of(List.of("report", monday), List.of("show", monday), List.of("run", mesh, "-o", monday))) {
            deleteResults(monday);
            Files.delete(monday.resolve("parts/play.dependencies/diagnoses.json"));
            ObjectNode manifest = (ObjectNode) JsonMapper.shared().readTree(manifestFile);
            manifest.put("target_spec", new TargetSpec.Command("touch marker", directory.toString(), 5000).toJson())
                    .remove("checksum");
            VersionedJson.writeDocument(manifestFile, manifest);

            assertThat(runLdfi(arguments.toArray()).out()).contains("BUGS FOUND");
            assertThat(marker).doesNotExist();
        }
    }
}
