package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.TestCluster;
import org.ldfi.report.store.PartsDirectory;

@Timeout(300)
class ClusterPartsIT {
    private static final String VERDICT = "BUGS FOUND: 1 problem, complete in 5 parts";

    @TempDir
    Path directory;

    @Test
    void reportOfAnInterruptedRunFollowsItsCampaignsOnTheCluster() throws Exception {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), CampaignPartsTest.MESH);
        Path nodes = directory.resolve("nodes");
        Shell shell = Shell.createInCheckout(directory);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 0")
                    .assertExitCode(ExitCode.OK);
            Map<String, String> targetsByOutput =
                    Map.of("single", "examples/example.yaml --max-faults 1", "parts", mesh + " --scope instances");
            for (String output : targetsByOutput.keySet()) {
                int campaignCount = countCampaigns(nodes) + (output.equals("parts") ? 2 : 1);
                Process run = shell.createBuilder(
                                "exec ldfi run --cluster nodes --output " + output + " " + targetsByOutput.get(output))
                        .redirectErrorStream(true)
                        .redirectOutput(directory.resolve(output + ".log").toFile())
                        .start();
                try {
                    await().atMost(TestCluster.TIMEOUT)
                            .until(() -> countCampaigns(nodes) == campaignCount
                                    && Files.exists(directory.resolve(output).resolve("unfinished-run.json")));
                } finally {
                    run.destroyForcibly().waitFor();
                }

                assertThat(runLdfi("report", directory.resolve(output))
                                .assertExitCode(ExitCode.INCOMPLETE)
                                .out())
                        .contains("INCOMPLETE (still-running)");
                runLdfi(
                        "experiments",
                        PartsDirectory.listCampaigns(directory.resolve(output))
                                .get(0)
                                .getPath());
                assertThat(directory.resolve(output).resolve("report.html")).exists();
            }

            shell.runCommand("ldfi cluster up --dir nodes --workers 1").assertExitCode(ExitCode.OK);
            for (String campaignId : List.of("1", "2", "3")) {
                runLdfi("wait", campaignId, "--cluster", nodes).assertExitCode(ExitCode.FINDINGS);
            }
            for (String output : targetsByOutput.keySet()) {
                assertThat(runLdfi("report", directory.resolve(output))
                                .assertExitCode(ExitCode.FINDINGS)
                                .out())
                        .contains("BUGS FOUND");
                assertThat(directory.resolve(output).resolve("unfinished-run.json"))
                        .doesNotExist();
            }
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }

    private static int countCampaigns(Path nodes) {
        try (ClusterConnection cluster = new ClusterConnection(nodes)) {
            return cluster.getClient().listCampaigns().size();
        }
    }

    @Test
    void oneIdStandsForEveryPart() throws Exception {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), CampaignPartsTest.MESH);
        Path nodes = directory.resolve("nodes");
        Shell shell = Shell.createInCheckout(directory);
        try {
            shell.runCommand("ldfi cluster up --dir nodes --coordinators 1 --workers 1")
                    .assertExitCode(ExitCode.OK);

            String id = runLdfi(
                            "submit", mesh, "--cluster", nodes, "--key", "night", "--audit", 20, "--max-experiments", 2)
                    .assertExitCode(ExitCode.OK)
                    .out()
                    .strip();
            assertThat(runLdfi("wait", id, "--cluster", nodes).out()).startsWith("5 parts of " + mesh + ": incomplete");
            assertThat(runLdfi(
                                    "submit",
                                    mesh,
                                    "--cluster",
                                    nodes,
                                    "--key",
                                    "night",
                                    "--audit",
                                    20,
                                    "--scope",
                                    "instances")
                            .assertExitCode(ExitCode.BAD_INPUT)
                            .err())
                    .contains("flows, scopes or options differ");
            assertThat(runLdfi("submit", mesh, "--cluster", nodes, "--key", "night", "--audit", 20, "--resume")
                            .out()
                            .strip())
                    .isEqualTo(id);
            runLdfi("wait", id, "--cluster", nodes).assertExitCode(ExitCode.FINDINGS);
            assertThat(runLdfi("status", id, "--cluster", nodes, "--json").out())
                    .contains("\"verdict\":\"bugs-found\",\"parts\":[");
            assertThat(runLdfi("export", id, "--cluster", nodes, "--output", directory.resolve("exported"))
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains(VERDICT);

            assertThat(runLdfi("run", mesh, "--cluster", nodes, "--output", directory.resolve("run"))
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains(VERDICT);

            String slowId = runLdfi("submit", mesh, "--cluster", nodes, "--experiment-delay", "1h")
                    .out()
                    .strip();
            runLdfi("export", slowId, "--cluster", nodes, "--output", directory.resolve("early"))
                    .assertExitCode(ExitCode.INCOMPLETE);
            assertThat(runLdfi("cancel", slowId, "--cluster", nodes)
                            .out()
                            .lines()
                            .filter(line -> line.contains("(cancelled)")))
                    .hasSize(5);
        } finally {
            shell.runCommand("ldfi cluster down --dir nodes").assertExitCode(ExitCode.OK);
        }
    }
}
