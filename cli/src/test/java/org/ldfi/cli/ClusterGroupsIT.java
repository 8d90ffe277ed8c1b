package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.GroupSubmitter;
import org.ldfi.cluster.TestCluster;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.JsonNode;

/** What {@code status}, {@code wait} and {@code export} say about a campaign with parts. */
@Timeout(300)
class ClusterGroupsIT {
    @TempDir
    Path directory;

    @Test
    void everyCommandAnswersForAllParts() throws Exception {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), CampaignPartsTest.MESH);
        Path fixedMesh = Files.writeString(
                directory.resolve("fixed.yaml"), CampaignPartsTest.MESH.replace("attempts: 1", "attempts: 3"));
        try (TestCluster cluster = new TestCluster(directory.resolve("nodes"))) {
            cluster.startAll("--coordinators=1", "--workers=1");

            assertThat(runCommand("submit", mesh, "--key=")
                            .assertExitCode(ExitCode.BAD_INPUT)
                            .err())
                    .contains("has 0 characters");
            String passingId = submitCampaign(fixedMesh, "--scope=instances", "--key=night");
            runCommand("wait", passingId).assertExitCode(ExitCode.OK);
            checkMissingPartIsIncomplete(Long.parseLong(passingId));

            String givenId = submitCampaign(
                    mesh, "--flow=play", "--scope=instances", "--given=zone-outage:b", "--key=night#part-2");
            assertThat(runCommand("wait", givenId)
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains("entry result is error: zone-outage:b");

            checkWaitFollowsARun(fixedMesh);

            cluster.runClusterCommand("set-min-workers", "2").assertExitCode(ExitCode.OK);
            String withheldId = submitCampaign(mesh, "--scope=zone-loss");
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(runCommand("status", withheldId).out())
                                    .startsWith("3 parts of " + mesh + ": running")
                                    .containsOnlyOnce("No verdict yet")
                                    .containsPattern("entry result is error: .*zone-outage:c"));
            JsonNode status = readJson("status", withheldId, "--json");
            assertThat(status.path("messages").toString()).contains("min_workers");
            assertThat(status.path("findings").toString()).contains("\"zone-outage:c\"");
            assertThat(readJson("status", "--json")
                            .valueStream()
                            .map(part -> part.at("/part_of/verdict").asString("")))
                    .startsWith("no-bug", "no-bug", "incomplete");
        }
    }

    /** A {@code run} of five parts starts two at a time, so at some moments none of them runs. */
    private void checkWaitFollowsARun(Path mesh) {
        int campaignId = readJson("status", "--json").size() + 1;
        CompletableFuture<CommandResult> run = CompletableFuture.supplyAsync(
                () -> runCommand("run", mesh, "--output", directory.resolve("run")),
                action -> new Thread(action).start());
        try (ClusterConnection connection = new ClusterConnection(directory.resolve("nodes"))) {
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> connection.getClient().listCampaigns().size() >= campaignId);
        }

        CommandResult wait = runCommand("wait", campaignId);

        assertThat(wait.out()).startsWith("5 parts").doesNotContain("submitted");
        wait.assertExitCode(run.join().exitCode());
    }

    /** Submits only the first part of the passing campaign {@code campaignId} again, as a client that is killed does. */
    private void checkMissingPartIsIncomplete(long campaignId) {
        long partialId;
        try (ClusterConnection connection = new ClusterConnection(directory.resolve("nodes"))) {
            GroupStatus group = connection.getClient().getGroup(campaignId);
            partialId = new GroupSubmitter(
                            connection.getClient(),
                            GroupManifests.toDefinition(
                                    GroupManifests.getManifest(group).withSubmissionKey("killed")),
                            false)
                    .submitPart(0, connection.getClient().getDefinition(campaignId))
                    .getCampaignId();
        }
        assertThat(runCommand("wait", partialId)
                        .assertExitCode(ExitCode.INCOMPLETE)
                        .out())
                .contains(": incomplete", ": no-bug", "browse.instances was not submitted");
        assertThat(readJson("status", partialId, "--json").path("verdict").asString())
                .isEqualTo("incomplete");
        runCommand("export", partialId, "--output", directory.resolve("partial"))
                .assertExitCode(ExitCode.INCOMPLETE);
    }

    private String submitCampaign(Path mesh, String... options) {
        return runCommand(Stream.concat(Stream.of("submit", mesh), Stream.of(options))
                        .toArray())
                .assertExitCode(ExitCode.OK)
                .out()
                .strip();
    }

    private JsonNode readJson(Object... arguments) {
        return StoreJson.MAPPER.readTree(
                runCommand(arguments).assertExitCode(ExitCode.OK).out());
    }

    private CommandResult runCommand(Object... arguments) {
        return runLdfi(Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("nodes")))
                .toArray());
    }
}
