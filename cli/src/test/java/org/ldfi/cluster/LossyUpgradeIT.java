package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.proto.VoterSet;
import org.ldfi.cluster.store.CommitMark;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.store.TrialUpgrade;
import org.ldfi.files.SyncedFiles;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Starts the killed coordinators of earlier releases, whose last results only a snapshot would hold. */
class LossyUpgradeIT {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theLogIsRefusedAndUnchanged(int formatVersion) throws IOException {
        TestCluster cluster = installKilledCoordinator(formatVersion);
        Path dataDirectory = cluster.getDirectory().getDataDirectory("coordinator-0");
        Map<Path, ByteString> expected = readTree(dataDirectory);
        // An interrupted 'cluster up --allow-lossy-upgrade' of release 0.6.0 leaves this file.
        Files.createFile(Files.createDirectories(cluster.getDirectory().getRunDirectory())
                .resolve("lossy-upgrade-allowed"));
        try {
            cluster.runClusterCommand("up").assertRefused("campaigns [1, 2, 3, 4, 5]");
            runLdfi("coordinator", "--dir", cluster.getRoot(), "--name", "coordinator-0")
                    .assertRefused("ldfi cluster down --dir " + cluster.getRoot());

            assertThat(readTree(dataDirectory)).isEqualTo(expected);
        } finally {
            cluster.runClusterCommand("down");
        }
    }

    /** See scripts/write-unanswered-coordinator-fixture. The stop is the remedy that the refusal names. */
    @ParameterizedTest
    @ValueSource(strings = {"killed", "stopped"})
    void aFindingWithoutAnAnswerIsKeptOrItsLogIsRefused(String shutdown) throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"));
                FileSystem fixture = FileSystems.newFileSystem(
                        Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-unanswered-v6.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, shutdown);
            if (shutdown.equals("killed")) {
                Path dataDirectory = cluster.getDirectory().getDataDirectory("coordinator-0");
                Map<Path, ByteString> expected = readTree(dataDirectory);
                cluster.runClusterCommand("up").assertRefused("campaigns [1]");
                assertThat(readTree(dataDirectory)).isEqualTo(expected);
                assertUncommittedAttemptsAreIgnored(cluster, dataDirectory);
                return;
            }
            cluster.startNode("coordinator", "coordinator-0");
            cluster.awaitLeader();

            assertCancellationKeepsFindings(cluster, fixture);
        }
    }

    /** The log of the stopped coordinator continues that of the killed one, and its snapshot has the finding. */
    @Test
    void onlyTheLogThatTheClusterContinuesFromIsRefused() throws IOException {
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"));
                FileSystem fixture = FileSystems.newFileSystem(
                        Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-unanswered-v6.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "killed", 3);
            for (String name : List.of("coordinator-1", "coordinator-2")) {
                TestCluster.copyTree(
                        fixture.getPath("killed"), cluster.getDirectory().getDataDirectory(name));
                cluster.startNode("coordinator", name);
            }
            runLdfi("coordinator", "--dir", cluster.getRoot(), "--name", "coordinator-0")
                    .assertRefused("campaigns [1]");

            cluster.killNodes("coordinator-2");
            Path laterDirectory = cluster.getDirectory().getDataDirectory("coordinator-2");
            SyncedFiles.deleteTree(laterDirectory);
            TestCluster.copyTree(fixture.getPath("stopped"), laterDirectory);
            try {
                cluster.runClusterCommand("up").assertExitCode(ExitCode.OK);

                assertCancellationKeepsFindings(cluster, fixture);
            } finally {
                cluster.runClusterCommand("down");
            }
        }
    }

    private void assertCancellationKeepsFindings(TestCluster cluster, FileSystem fixture) throws IOException {
        runLdfi("cancel", 1, "--cluster", cluster.getRoot()).assertExitCode(ExitCode.OK);

        String status =
                runLdfi("status", 1, "--cluster", cluster.getRoot(), "--json").out();
        JsonNode findings = JsonMapper.shared().readTree(status).get("findings");
        assertThat(findings)
                .containsExactlyInAnyOrderElementsOf(JsonMapper.shared()
                        .readTree(Files.readString(fixture.getPath("status-1.json")))
                        .get("findings"))
                .anyMatch(finding -> finding.get("kind").asString().equals("missing-evidence"));

        Path output = directory.resolve("output");
        runLdfi("export", 1, "--cluster", cluster.getRoot(), "--output", output);
        for (JsonNode finding : findings) {
            assertThat(runLdfi(
                                    "fault-sets",
                                    output,
                                    "--finding",
                                    finding.get("id").asString())
                            .out()
                            .lines())
                    .containsExactly(finding.get("faults")
                            .valueStream()
                            .map(JsonNode::asString)
                            .collect(Collectors.joining(" ")));
        }
    }

    @Test
    void theOptionIsNeededOnlyForTheFirstStart() throws IOException {
        TestCluster cluster = installKilledCoordinator(3);
        try {
            cluster.runClusterCommand("up", "--workers", 1, "--allow-lossy-upgrade")
                    .assertExitCode(ExitCode.OK);
            cluster.runClusterCommand("up").assertExitCode(ExitCode.OK);
        } finally {
            cluster.runClusterCommand("down");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLogThatAStandbyOrARestoreHasSupersededIsNotRefused(boolean isReplaced) throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        try (FileSystem fixture =
                FileSystems.newFileSystem(Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v3.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "killed", 3);
        }
        Path oldDirectory = cluster.getDirectory().getDataDirectory("coordinator-0");
        try {
            cluster.runClusterCommand("up").assertRefused("an upgrade would lose");
            if (isReplaced) {
                ClusterConfig config = cluster.getDirectory().readConfig();
                try (LogStore store = new LogStore(oldDirectory, config)) {
                    store.writeHeader(
                            LogStore.findHeader(oldDirectory, config)
                                    .orElseThrow()
                                    .getEpoch(),
                            VoterSet.newBuilder()
                                    .setGeneration(1)
                                    .addAllNames(List.of("standby-0", "coordinator-1", "coordinator-2"))
                                    .build());
                }
                cluster.startNode("coordinator", "coordinator-0");
                cluster.awaitReport(report ->
                        report.nodes().stream().anyMatch(node -> node.state().equals("replaced")));
            } else {
                cluster.runClusterCommand("restore", RestoreGuardsIT.OLD_BACKUP, "--name", "coordinator-1");
                cluster.startAll();
            }
        } finally {
            cluster.runClusterCommand("down");
        }
    }

    private static void assertUncommittedAttemptsAreIgnored(TestCluster cluster, Path dataDirectory)
            throws IOException {
        Files.delete(dataDirectory.resolve("log/commit"));
        try (LogStore store = new LogStore(dataDirectory, cluster.getDirectory().readConfig());
                CommitMark mark = store.openCommitMark()) {
            mark.advanceMark(1, 3);
        }
        assertThat(TrialUpgrade.findAffectedCampaigns(dataDirectory, false)).isEmpty();
        assertThat(TrialUpgrade.findAffectedCampaigns(dataDirectory, true))
                .as("the log of a follower")
                .containsExactly(1L);
    }

    private TestCluster installKilledCoordinator(int formatVersion) throws IOException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        try (FileSystem fixture = FileSystems.newFileSystem(
                Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v" + formatVersion + ".zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "killed");
        }
        return cluster;
    }

    private static Map<Path, ByteString> readTree(Path root) throws IOException {
        Map<Path, ByteString> contents = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                contents.put(
                        path,
                        Files.isDirectory(path) ? ByteString.EMPTY : ByteString.copyFrom(Files.readAllBytes(path)));
            }
        }
        return contents;
    }
}
