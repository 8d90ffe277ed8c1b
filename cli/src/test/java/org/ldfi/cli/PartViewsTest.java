package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.report.parts.PartsResult;
import org.ldfi.report.store.PartsDirectory;

/** Commands answer for every part, and with the given fault. */
class PartViewsTest {
    private static final String MESH = """
            version: 2
            flows:
              play: {entry: {call: edge.play}}
              browse: {entry: {call: edge.browse}}
            scopes:
              dependencies: {fault_kinds: [outage], exclude: ['outage:edge'], max_faults: 1}
            services:
              edge:
                owner: front
                endpoints:
                  play: {steps: [{call: license.get}]}
                  browse: {steps: [{call: catalog.get}]}
              license: {endpoints: {get: {}}}
              catalog: {endpoints: {get: {}}}
            """;

    @TempDir
    Path directory;

    private Path mesh;
    private Path output;

    @BeforeEach
    void resolvePaths() {
        mesh = directory.resolve("mesh.yaml");
        output = directory.resolve("output");
    }

    private CommandResult runMesh(String text, String... options) throws IOException {
        return runLdfi(Stream.concat(Stream.of("run", Files.writeString(mesh, text), "-o", output), Stream.of(options))
                .toArray());
    }

    private PartsResult.SharedProblem readProblem() {
        return PartsResult.read(PartsDirectory.find(output).orElseThrow())
                .problems()
                .get(0);
    }

    @Test
    void ownerAndProblemNameTheCallsOfEveryPart() throws IOException {
        runMesh(MESH).assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("show", output, "--owner=front").out()).contains("catalog.get", "license.get");
        assertThat(runLdfi("show", output, readProblem().id()).out())
                .contains("catalog.get or license.get", "In play.dependencies:", "In browse.dependencies:");
        assertThat(Files.readString(output.resolve("report.html")).split("id=\"owner-front\"", -1)[1])
                .contains("catalog.get and license.get");
    }

    @Test
    void ownerOfAnIncompleteCampaignHasOnlyACountSoFar() throws IOException {
        runMesh(MESH, "--max-experiments=1", "--no-probes");

        assertThat(runLdfi("show", output, "--owner=front").out()).contains("has 0 problems so far");
        assertThat(output.resolve("report.html")).content().contains("front has 0 problems so far");
    }

    @Test
    void replayReproducesAFindingThatAnyPartStillHas() throws IOException {
        String text = MESH.replace("call: license.get", "call: catalog.get")
                .replace("call: edge.play", "call: edge.browse, timeout_ms: 9000");
        runMesh(text).assertExitCode(ExitCode.FINDINGS);
        Files.writeString(
                mesh,
                text.replace("call: edge.browse, timeout_ms: 9000", "call: edge.play")
                        .replace("play: {steps: [{call: catalog.get}]}", "play: {}"));

        assertThat(runLdfi("replay", output, readProblem().example().findingId(), mesh)
                        .assertExitCode(ExitCode.OK)
                        .out())
                .containsSubsequence("Part play", "NOT REPRODUCED", "Part browse", "REPRODUCED");
    }

    @Test
    void replayOnANamedMeshKeepsTheServiceDelay() throws IOException {
        runMesh(
                        MESH.replace("{call: license.get}", "{call: license.get, timeout_ms: 1000}")
                                .replace("{call: edge.play}", "{call: edge.play, timeout_ms: 200}")
                                .replace("version: 2", "version: 2\nservice_delay_ms: 10"),
                        "--fault-kinds=service-delay",
                        "--include=*license",
                        "--max-faults=1",
                        "--service-delay=250ms")
                .assertExitCode(ExitCode.FINDINGS);

        runLdfi("replay", output, readProblem().example().findingId(), mesh).assertExitCode(ExitCode.OK);
    }

    @Test
    void formulaAndExplainIncludeTheGivenFault() throws IOException {
        runMesh(
                        CampaignPartsTest.MESH.replace("attempts: 1", "attempts: 2"),
                        "--flow=play",
                        "--scope=zone-loss",
                        "--given=zone-outage:a")
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("formula", output).out().lines()).contains("c var 1 zone-outage:a", "1 0");
        assertThat(runLdfi("explain", output, "--fault=crash:db.1")
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("[crash:db.1 zone-outage:a]");
        runLdfi("explain", output, "--fault=crash:edge.1", "--fault=zone-outage:a")
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void setWithAGivenFaultIsListedOnce() throws IOException {
        runMesh(
                        CampaignPartsTest.MESH.replace("attempts: 1", "attempts: 2"),
                        "--flow=play",
                        "--scope=zone-loss",
                        "--given=zone-outage:a")
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("fault-sets", output).out().lines()).isNotEmpty().doesNotHaveDuplicates();
    }

    @Test
    void flowIsNotRefusedForTheGivenFaultOfAnother() throws IOException {
        String text = MESH.replace("scopes:", "scopes:\n  unlicensed: {given: 'outage:license', max_faults: 1}");

        runMesh(text, "--flow=browse", "--scope=unlicensed").assertExitCode(ExitCode.BAD_INPUT);
        assertThat(runMesh(text, "--flow=browse")
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("complete in 1 part", "the scopes unlicensed");
    }

    @Test
    void requestWithEscapedControlCharactersRunsInEveryPart() throws IOException {
        runMesh(MESH.replace("{entry:", "{requests: [{title: \"it\\u0092s\\x7f\\u2028\\u0085\"}], entry:"))
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(PartsDirectory.listCampaigns(output))
                .allMatch(part -> part.readManifest()
                        .options()
                        .requests()
                        .get(0)
                        .attributes()
                        .containsValue("it\u0092s\u007f\u2028\u0085"));
    }

    @Test
    void partsPastTheLimitAreRefusedBeforeAllAreCreated() throws IOException {
        runMesh(MESH.replace("owner: front", "replicas: 1000"), "--given=crash:*")
                .assertRefused("more than 1000 parts");
    }
}
