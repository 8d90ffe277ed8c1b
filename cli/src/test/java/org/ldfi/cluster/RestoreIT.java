package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.CommandResult;
import org.ldfi.files.SyncedFiles;

/** A restore takes effect, or says why it cannot. */
class RestoreIT {
    private static final String NAME = "coordinator-0";

    @TempDir
    Path directory;

    @Test
    void aRestoreFindsTheDataDirectoryOfTheCoordinatorOrStopsItsStart() throws IOException {
        Path backup = directory.resolve("backup");
        String dataDirectory = directory.resolve("var").toString();
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(0);
            cluster.startNode("coordinator", NAME, "--data-dir", dataDirectory);
            List<String> keys = Submissions.submitAll(cluster, "before", 1);
            cluster.runClusterCommand("backup", backup).assertExitCode(0);
            Submissions.submitAll(cluster, "after", 1);
            cluster.killNodes(NAME);

            assertThat(cluster.runClusterCommand("restore", backup)
                            .assertExitCode(0)
                            .out())
                    .contains(dataDirectory);
            cluster.startNode("coordinator", NAME, "--data-dir", dataDirectory);
            assertThat(Submissions.listKeys(cluster)).isEqualTo(keys);

            cluster.killNodes(NAME);
            cluster.runClusterCommand("restore", backup, "--data-dir", directory.resolve("misspelt"))
                    .assertExitCode(0);
            CommandResult.runLdfi(
                            "coordinator", "--dir", cluster.getRoot(), "--name", NAME, "--data-dir", dataDirectory)
                    .assertRefused("a backup was restored into", "misspelt");
        }
    }

    @Test
    void aRestoreKeepsMinWorkersOnlyFromABackupOfTheSameCluster() throws IOException {
        Path backup = directory.resolve("backup");
        try (TestCluster original = new TestCluster(directory.resolve("original"));
                TestCluster other = new TestCluster(directory.resolve("other"))) {
            original.runClusterCommand("init", "--coordinators", 1, "--min-workers", 3)
                    .assertExitCode(0);
            original.startNode("coordinator", NAME);
            original.runClusterCommand("set-min-workers", 2).assertExitCode(0);
            original.runClusterCommand("backup", backup).assertExitCode(0);
            original.killNodes(NAME);
            SyncedFiles.deleteTree(original.getDirectory().getDataDirectory(NAME));
            original.runClusterCommand("restore", backup).assertExitCode(0);
            assertThat(startAndReadMinWorkers(original)).isEqualTo(2);

            other.runClusterCommand("init", "--coordinators", 1, "--min-workers", 4)
                    .assertExitCode(0);
            other.runClusterCommand("restore", backup).assertExitCode(0);
            assertThat(startAndReadMinWorkers(other)).isEqualTo(4);

            other.runClusterCommand("set-min-workers", 5).assertExitCode(0);
            other.killNodes(NAME);
            assertThat(startAndReadMinWorkers(other)).isEqualTo(5);
        }
    }

    @Test
    void aRestoreKeepsAMinWorkersThatClusterJsonHasGainedSinceTheBackup() throws IOException {
        Path backup = directory.resolve("backup");
        try (TestCluster cluster = new TestCluster(directory.resolve("cluster"))) {
            cluster.runClusterCommand("init", "--coordinators", 1, "--workers", 0, "--min-workers", 1)
                    .assertExitCode(0);
            cluster.startNode("coordinator", NAME);
            cluster.runClusterCommand("set-min-workers", 1).assertExitCode(0);
            cluster.runClusterCommand("backup", backup).assertExitCode(0);
            cluster.startAll("--min-workers", 3);
            cluster.killNodes(NAME);

            cluster.runClusterCommand("restore", backup).assertExitCode(0);

            assertThat(startAndReadMinWorkers(cluster)).isEqualTo(3);
        }
    }

    private static Integer startAndReadMinWorkers(TestCluster cluster) throws IOException {
        cluster.startNode("coordinator", NAME);
        return cluster.awaitReport(report -> report.minWorkers() != null).minWorkers();
    }

    @Test
    void aRestoreOverADamagedSegmentPrintsNoLogOfRatis() throws IOException, InterruptedException {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        try (FileSystem fixture =
                FileSystems.newFileSystem(Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v4.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "killed");
        }
        try (Stream<Path> paths = Files.walk(cluster.getDirectory().getDataDirectory(NAME))) {
            for (Path segment : paths.filter(
                            path -> path.getFileName().toString().startsWith("log_"))
                    .toList()) {
                byte[] content = Files.readAllBytes(segment);
                content[0] ^= 1;
                Files.write(segment, content);
            }
        }

        Process restore = new ProcessBuilder(cluster.createJavaCommand(
                        "cluster",
                        "restore",
                        "--dir",
                        cluster.getRoot().toString(),
                        RestoreGuardsIT.OLD_BACKUP.toString()))
                .start();

        assertThat(restore.errorReader().lines()).noneMatch(line -> line.contains("ratis"));
        assertThat(restore.waitFor()).isZero();
    }

    @Test
    void aRestoreOnAMachineWithoutACoordinatorIsRefused() throws IOException {
        TestCluster cluster = new TestCluster(directory);
        cluster.runClusterCommand("init", "--hosts", "192.0.2.1").assertExitCode(0);
        // Without certificates the command can open no connection, whatever it does.
        SyncedFiles.deleteTree(cluster.getDirectory().getTlsDirectory());

        cluster.runClusterCommand("restore", "backup").assertRefused("no coordinator has an address of this machine");
    }
}
