package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.CHECKOUT_COMMAND;
import static org.ldfi.cli.Examples.CLEAN_SMALL;
import static org.ldfi.cli.Examples.EXAMPLE;
import static org.ldfi.cli.Examples.readExpectedSets;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.TestCluster;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.JsonNode;

/** The campaign commands against a small cluster of real processes. */
@Timeout(600)
class ClusterCampaignIT {
    private static Shell shell;
    private static Path cluster;

    @TempDir
    Path output;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        shell = Shell.createInCheckout(directory);
        cluster = directory.resolve("cluster");
        shell.runCommand("ldfi cluster up --dir cluster --coordinators 1 --workers 2")
                .assertExitCode(ExitCode.OK);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        shell.runCommand("ldfi cluster down --dir cluster").assertExitCode(ExitCode.OK);
    }

    @Test
    void runFindsTheExpectedSetsAndARepeatedRunSubmitsNothing() {
        runOnCluster("run", EXAMPLE, "--output", output).assertExitCode(ExitCode.FINDINGS);
        String campaigns = runOnCluster("status").out();

        runOnCluster("run", EXAMPLE, "--output", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("fault-sets", output).out()).isEqualTo(readExpectedSets("example"));
        assertThat(runOnCluster("status").out()).isEqualTo(campaigns).contains("bugs-found");
    }

    @Test
    void stepsGiveTheResultOfRun() {
        String id = submitCampaign(EXAMPLE, "--key", "steps");
        assertThat(submitCampaign(EXAMPLE, "--key", "steps")).isEqualTo(id);
        runOnCluster("submit", CLEAN_SMALL, "--key", "steps").assertRefused("steps");

        runOnCluster("wait", id).assertExitCode(ExitCode.FINDINGS);
        runOnCluster("export", id, "--output", output).assertExitCode(ExitCode.FINDINGS);

        JsonNode status =
                StoreJson.MAPPER.readTree(runOnCluster("status", id, "--json").out());
        assertThat(status.get("verdict").asString()).isEqualTo("bugs-found");
        assertThat(status.at("/findings/0/faults/0").asString()).isEqualTo("drop-response:gateway.play@1");
        assertThat(runLdfi("fault-sets", output).out()).isEqualTo(readExpectedSets("example"));
        runLdfi("replay", output, status.at("/findings/0/id").asString()).assertExitCode(ExitCode.OK);

        String otherId = submitCampaign(EXAMPLE);
        runOnCluster("wait", otherId);
        runOnCluster("export", otherId, "--output", output).assertRefused("holds another campaign");
    }

    @Test
    void cancelledCampaignIsIncomplete() {
        String id = submitCampaign(EXAMPLE, "--experiment-delay", "1h");
        assertThat(runOnCluster("status", id).out()).contains("running");
        assertThat(runOnCluster("export", id, "--output", output)
                        .assertExitCode(ExitCode.INCOMPLETE)
                        .err())
                .contains("still running");

        runOnCluster("cancel", id).assertExitCode(ExitCode.OK);

        runOnCluster("wait", id).assertExitCode(ExitCode.INCOMPLETE);
        runOnCluster("export", id, "--output", output).assertExitCode(ExitCode.INCOMPLETE);
        assertThat(CampaignDirectory.open(output).readResult().stopReason()).isEqualTo(StopReason.CANCELLED);
        runOnCluster("wait", 1_000_000).assertRefused("1000000");
    }

    @Test
    void commandRunsOnlyUnderItsRegisteredNameAndReplays() {
        runOnCluster("submit", "--target-command", CHECKOUT_COMMAND).assertRefused("register-target");
        runOnCluster("submit", "--target", "checkout").assertRefused("not registered");
        runLdfi(
                        "cluster",
                        "register-target",
                        "--dir",
                        cluster,
                        "--name",
                        "checkout",
                        "--target-command",
                        CHECKOUT_COMMAND)
                .assertExitCode(ExitCode.OK);

        runOnCluster("run", "--target", "checkout", "--max-faults", 1, "--output", output)
                .assertExitCode(ExitCode.FINDINGS);

        FindingRecord finding =
                CampaignDirectory.open(output).readResult().findings().get(0);
        runLdfi("replay", output, finding.id()).assertExitCode(ExitCode.OK);
    }

    @Test
    void commandRunsFromAClientMachineThatLacksItsRegistration(@TempDir Path client) throws IOException {
        Files.createDirectory(client.resolve("tls"));
        for (String name : List.of("cluster.json", "tls/ca.crt", "tls/client.crt", "tls/client.key")) {
            Files.copy(cluster.resolve(name), client.resolve(name));
        }
        runLdfi(
                        "cluster",
                        "register-target",
                        "--dir",
                        cluster,
                        "--name",
                        "remote",
                        "--target-command",
                        CHECKOUT_COMMAND)
                .assertExitCode(ExitCode.OK);

        // The workers name the command in their next poll.
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> runLdfi(
                                "run", "--cluster", client, "--target", "remote", "--max-faults", 1, "--output", output)
                        .assertExitCode(ExitCode.FINDINGS));
    }

    @Test
    void findingsOfARegisteredMeshReplayAfterANewerOneHasItsName(@TempDir Path directory) throws IOException {
        Path mesh = Files.copy(EXAMPLE, directory.resolve("mesh.yaml"));
        Object[] register = {"cluster", "register-target", "--dir", cluster, "--name", "edited", mesh};
        runLdfi(register).assertExitCode(ExitCode.OK);
        String id = submitCampaign("--target", "edited", "--max-faults", 1);
        runOnCluster("wait", id).assertExitCode(ExitCode.FINDINGS);
        Files.writeString(mesh, Files.readString(CLEAN_SMALL));
        runLdfi(register).assertExitCode(ExitCode.OK);

        runOnCluster("export", id, "--output", output).assertExitCode(ExitCode.FINDINGS);

        String findingId =
                CampaignDirectory.open(output).readResult().findings().get(0).id();
        runLdfi("replay", output, findingId).assertExitCode(ExitCode.OK);
    }

    private static String submitCampaign(Object... arguments) {
        return runOnCluster("submit", arguments)
                .assertExitCode(ExitCode.OK)
                .out()
                .strip();
    }

    private static CommandResult runOnCluster(String command, Object... arguments) {
        return runLdfi(Stream.concat(Stream.of(command, "--cluster", cluster), Arrays.stream(arguments))
                .toArray());
    }
}
