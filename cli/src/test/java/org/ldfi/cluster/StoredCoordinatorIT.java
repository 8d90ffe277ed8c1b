package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.proto.StoreHeader;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.VersionedJson;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Upgrades the data directory that each release left behind. See scripts/write-coordinator-fixture for its campaigns. */
class StoredCoordinatorIT {
    private static final String MESH = "examples/example.yaml";
    private static final int RUNNING_CAMPAIGN_ID = 6;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "1, killed",
        "1, stopped",
        "2, killed",
        "2, stopped",
        "3, killed",
        "3, stopped",
        "4, killed",
        "4, stopped",
        "5, killed",
        "5, stopped",
        "6, killed",
        "6, stopped",
        "7, killed",
        "7, stopped"
    })
    void anUpgradeKeepsCampaignsVerdictsAndExperiments(int formatVersion, String shutdown) throws IOException {
        boolean isReconstructed = formatVersion < 4 && shutdown.equals("killed");
        Path archive = Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v" + formatVersion + ".zip");
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"));
                FileSystem fixture = FileSystems.newFileSystem(archive)) {
            installFixture(cluster, fixture, shutdown);
            if (formatVersion == 1) {
                renameGroupDirectory(cluster.getDirectory());
            }
            if (isReconstructed) {
                cluster.startNode("coordinator", "coordinator-0", "--allow-lossy-upgrade");
                cluster.awaitLeader();
            } else {
                cluster.startAll();
            }

            try (RemoteCluster remote = RemoteCluster.connect(cluster.getRoot())) {
                // Its budget is spent, so a new search could not confirm its findings again.
                CampaignClient client = new CampaignClient(remote.getClient());
                client.submitOrResume(client.getDefinition(4));
            }
            for (int id = 1; id <= RUNNING_CAMPAIGN_ID; id++) {
                assertThat(selectKeptFields(runOnCluster("status", id, "--json").out()))
                        .isEqualTo(selectKeptFields(Files.readString(fixture.getPath("status-" + id + ".json"))));
            }
            assertThat(runOnCluster("submit", MESH, "--max-faults", 1).out().strip())
                    .isEqualTo("7");

            cluster.runClusterCommand("register-target", "--name", "example", MESH)
                    .assertExitCode(ExitCode.OK);
            cluster.startNode("worker", "worker-1", "--slots", "8");
            assertThat(exportFailingSets(2)).isEqualTo(readExpectedSets(2));
            assertThat(exportFailingSets(4)).isNotEmpty().isSubsetOf(readExpectedSets(2));
            assertThat(CampaignDirectory.open(directory.resolve("export-4"))
                            .readResult()
                            .completeUpTo())
                    .isEqualTo(isReconstructed ? null : 1);
            if (isReconstructed) {
                CommandResult export = runOnCluster("export", 5, "--output", directory.resolve("refused"));
                assertThat(export.assertExitCode(ExitCode.BAD_INPUT).err()).contains("--key registered --resume");
                runOnCluster("submit", "--target", "example", "--max-faults", 1, "--key", "registered", "--resume")
                        .assertExitCode(ExitCode.OK);
                runOnCluster("wait", 5).assertExitCode(ExitCode.FINDINGS);
            }
            assertThat(exportFailingSets(5)).isEqualTo(readExpectedSets(1));
        }
    }

    @Test
    void aReconstructedEndReplacesOnlyTheResultOfAnEarlierEnd() throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        Path output = directory.resolve("out");
        try (FileSystem fixture = FileSystems.newFileSystem(
                        Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v3.zip"));
                InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            installFixture(cluster, fixture, "killed");
            nodes.startNode("coordinator-0");
            cluster.awaitLeader();
            runOnCluster("export", 4, "--output", output).assertExitCode(ExitCode.FINDINGS);
            Path resultFile = output.resolve("result.json");
            ObjectNode result = parseObject(Files.readString(resultFile)).without("checksum");

            Files.writeString(resultFile, result.toString());
            runOnCluster("export", 4, "--output", output).assertExitCode(ExitCode.FINDINGS);
            assertThat(resultFile).hasContent(result.toString());

            // A smaller --max-experiments ended the campaign before, with the same findings.
            VersionedJson.writeDocument(resultFile, result.put("experiment_count", 29));
            runOnCluster("export", 4, "--output", output).assertExitCode(ExitCode.FINDINGS);
            assertThat(CampaignDirectory.open(output).readResult().experimentCount())
                    .isEqualTo(30);
        }
    }

    static void installFixture(TestCluster cluster, FileSystem fixture, String shutdown) throws IOException {
        installFixture(cluster, fixture, shutdown, 1);
    }

    static void installFixture(TestCluster cluster, FileSystem fixture, String shutdown, int coordinatorCount)
            throws IOException {
        cluster.runClusterCommand("init", "--coordinators", coordinatorCount, "--workers", 0)
                .assertExitCode(ExitCode.OK);
        Path configFile = cluster.getRoot().resolve("cluster.json");
        ObjectNode config = parseObject(Files.readString(configFile)).without("checksum");
        config.set(
                "cluster_id",
                parseObject(Files.readString(fixture.getPath("cluster.json"))).get("cluster_id"));
        Files.writeString(configFile, config.toString());
        Path dataDirectory = cluster.getDirectory().getDataDirectory("coordinator-0");
        Files.createDirectories(dataDirectory.getParent());
        TestCluster.copyTree(fixture.getPath(shutdown), dataDirectory);
    }

    /** Release 0.1.0 named this directory after the coordinators' ports, which are chosen anew for each test. */
    private static void renameGroupDirectory(ClusterDirectory cluster) throws IOException {
        Path log = cluster.getDataDirectory("coordinator-0").resolve("log");
        ClusterConfig config = cluster.readConfig();
        String hashed = config.describeNodes(config.coordinators())
                + StoreHeader.parseFrom(Files.readAllBytes(log.resolve("header")))
                        .getEpoch()
                        .getNumber();
        try (Stream<Path> groups = Files.list(log.resolve("raft"))) {
            Path group = groups.findFirst().orElseThrow();
            Files.move(
                    group,
                    group.resolveSibling(UUID.nameUUIDFromBytes(hashed.getBytes(StandardCharsets.UTF_8))
                            .toString()));
        }
    }

    /** A running campaign confirms its findings again, and no report holds the round of its experiment. */
    private static JsonNode selectKeptFields(String status) {
        ObjectNode fields = parseObject(status);
        fields.putIfAbsent("team", fields.stringNode(""));
        fields.putIfAbsent("priority", fields.stringNode("normal"));
        return fields.get("id").asInt() == RUNNING_CAMPAIGN_ID
                ? fields.retain("key", "state", "experiment_count")
                : fields.remove(List.of("round_count", "duplicate_result_count", "messages"));
    }

    private static ObjectNode parseObject(String json) {
        return (ObjectNode) JsonMapper.shared().readTree(json);
    }

    private static List<String> readExpectedSets(int maxFaults) throws IOException {
        return Files.readAllLines(Path.of("examples/expected/example.seed1.request0.k3.txt")).stream()
                .filter(line ->
                        line.chars().filter(character -> character == ' ').count() < maxFaults)
                .toList();
    }

    private List<String> exportFailingSets(int campaignId) {
        Path output = directory.resolve("export-" + campaignId);
        runOnCluster("export", campaignId, "--output", output).assertExitCode(ExitCode.FINDINGS);
        return runLdfi("fault-sets", output).out().lines().toList();
    }

    private CommandResult runOnCluster(Object... arguments) {
        return runLdfi(Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("cluster")))
                .toArray());
    }
}
