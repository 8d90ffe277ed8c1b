package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.cluster.proto.Epoch;
import org.ldfi.cluster.store.Epochs;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.files.SyncedFiles;

/** A restore is refused, or stays without effect, wherever it would discard more than it announces. */
class RestoreGuardsIT {
    static final Path OLD_BACKUP = Path.of("cli/src/test/resources/org/ldfi/cluster/backup-v1.bin");
    private static final String NAME = "coordinator-0";
    private static final Epoch EPOCH =
            Epochs.createSuccessor(List.of()).setStart(LogPositions.EMPTY).build();

    @TempDir
    Path directory;

    @Test
    void aCoordinatorThatListensButDoesNotAnswerPreventsARestore() throws IOException {
        TestCluster cluster = createCluster("--coordinators", 1);
        int port = cluster.getDirectory().readConfig().getCoordinator(NAME).port();

        try (ServerSocket unused = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            cluster.runClusterCommand("restore", OLD_BACKUP).assertRefused(NAME + " is running or paused");
        }
    }

    @Test
    void aBackupIsNeverAppliedOnceTheClusterHasRunWithoutIt() throws IOException {
        TestCluster cluster = createCluster("--standbys", 0);
        Path dataDirectory = cluster.getDirectory().getDataDirectory(NAME);
        cluster.runClusterCommand("restore", OLD_BACKUP).assertExitCode(0);
        Path restored = Files.move(dataDirectory, directory.resolve("restored"));
        List<String> names = cluster.getDirectory().readConfig().listCoordinatorNames();
        List<String> keys;
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            names.forEach(nodes::startNode);
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);
            // This is the effect of a restore on a machine that is cut off from the others.
            nodes.stopNode(NAME);
            cluster.wipeDisk(NAME);
            Files.move(restored, dataDirectory);
            nodes.startNode(NAME);
            cluster.awaitReport(report -> report.blockers().stream()
                    .anyMatch(problem -> problem.reason().contains("backup is not in use")));
            keys = Submissions.submitAll(cluster, "later", 1);
        }

        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            names.forEach(nodes::startNode);
            assertThat(Submissions.listKeys(cluster)).isEqualTo(keys);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyTheOperatorDiscardsWhatWasAcknowledgedAfterARestore(boolean isLossAccepted) throws IOException {
        TestCluster cluster = createCluster("--standbys", 0);
        Path dataDirectory = cluster.getDirectory().getDataDirectory(NAME);
        cluster.runClusterCommand("restore", OLD_BACKUP).assertExitCode(0);
        // As behind a partition, the restored disk meets no coordinator until all have stopped.
        Path restored = Files.move(dataDirectory, directory.resolve("restored"));
        List<String> names = cluster.getDirectory().readConfig().listCoordinatorNames();
        List<String> laterKeys;
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            names.forEach(nodes::startNode);
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);
            laterKeys = Submissions.submitAll(cluster, "later", 1);
        }
        cluster.wipeDisk(NAME);
        Files.move(restored, dataDirectory);

        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            names.forEach(nodes::startNode);
            cluster.awaitReport(report -> report.blockers().stream()
                    .anyMatch(problem -> problem.reason().contains("may have acknowledged entries")));
            if (isLossAccepted) {
                assertThat(cluster.runClusterCommand("recover", "--accept-data-loss")
                                .assertExitCode(0)
                                .out())
                        .contains("the backup that was restored on " + NAME);
                assertThat(Submissions.listKeys(cluster)).isNotEmpty().doesNotContainAnyElementsOf(laterKeys);
            } else {
                nodes.stopNode(NAME);
                cluster.wipeDisk(NAME);
                nodes.startNode(NAME);
                assertThat(Submissions.listKeys(cluster)).isEqualTo(laterKeys);
            }
        }
    }

    @Test
    void aRestoreSkipsACoordinatorThatDoesNotKnowOfItsReplacement() throws IOException {
        TestCluster cluster = createCluster();
        writeLogsAfterReplacement(cluster);

        cluster.runClusterCommand("restore", OLD_BACKUP, "--name", NAME).assertRefused("does not vote");
        assertThat(cluster.runClusterCommand("restore", OLD_BACKUP)
                        .assertExitCode(0)
                        .out())
                .contains("Start coordinator-1");
    }

    @Test
    void aBackupShowsThatTheOnlyLocalCoordinatorWasReplaced() throws IOException {
        TestCluster cluster = createCluster();
        List<String> voterNames = writeLogsAfterReplacement(cluster).listNames();
        Path backup = directory.resolve("backup");
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            voterNames.forEach(nodes::startNode);
            cluster.awaitLeader();
            cluster.runClusterCommand("backup", backup).assertExitCode(0);
        }
        // These disks are on other machines.
        for (String name : voterNames) {
            cluster.wipeDisk(name);
        }

        cluster.runClusterCommand("restore", backup, "--name", NAME).assertRefused("does not vote");

        // Without any log, the cluster starts with its first voters again.
        cluster.wipeDisk(NAME);
        cluster.runClusterCommand("restore", backup, "--name", NAME).assertExitCode(0);
    }

    @Test
    void aRestoreOfAnOlderBackupOnAReplacedCoordinatorReportsNoSuccess() throws IOException {
        TestCluster cluster = createCluster();
        writeLogsAfterReplacement(cluster);

        assertThat(restoreOnSeparateMachine(cluster, NAME)
                        .assertExitCode(ExitCode.INCOMPLETE)
                        .err())
                .contains("whether a standby has replaced " + NAME);
    }

    @Test
    @ExpectedFailure
    void aRestoreOfAnOlderBackupOnAReplacedCoordinatorIsRefusedOrApplied() throws IOException {
        TestCluster cluster = createCluster();
        List<String> voterNames = writeLogsAfterReplacement(cluster).listNames();

        int exitCode = restoreOnSeparateMachine(cluster, NAME).exitCode();

        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            voterNames.forEach(nodes::startNode);
            assertThat(Submissions.listKeys(cluster).isEmpty()).isEqualTo(exitCode == ExitCode.BAD_INPUT);
        }
    }

    @Test
    @ExpectedFailure
    void aRestoreOnTheSeparateMachineOfAVoterReportsSuccess() throws IOException {
        TestCluster cluster = createCluster();
        writeLogsAfterReplacement(cluster);

        restoreOnSeparateMachine(cluster, "coordinator-1").assertExitCode(ExitCode.OK);
    }

    @Test
    void aSecondRestoreOnAVoterAppliesAnUnusedBackup() throws IOException {
        TestCluster cluster = createCluster();
        List<String> voterNames = writeLogsAfterReplacement(cluster).listNames();
        restoreOnSeparateMachine(cluster, NAME);
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            nodes.startNode(NAME);
            nodes.startNode("coordinator-1");
            cluster.awaitReport(report ->
                    report.nodes().stream().anyMatch(node -> node.state().equals("unused-backup")));
        }

        cluster.wipeDisk(NAME);
        restoreOnSeparateMachine(cluster, "coordinator-1");

        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            voterNames.forEach(nodes::startNode);
            assertThat(Submissions.listKeys(cluster)).isNotEmpty();
        }
    }

    @Test
    void aRestoreAfterTheLossOfAMajorityOfTheLocalDisksSucceeds() throws IOException {
        try (TestCluster cluster = createCluster("--workers", 0)) {
            cluster.startAll();
            cluster.runClusterCommand("down").assertExitCode(0);
            cluster.wipeDisk("coordinator-1");
            cluster.wipeDisk("coordinator-2");

            cluster.runClusterCommand("restore", OLD_BACKUP).assertExitCode(0);

            cluster.startAll();
            assertThat(Submissions.listKeys(cluster)).isNotEmpty();
        }
    }

    @Test
    void aReplacementOfTheLogThatEndsAtItsCommitLeavesThePreviousLog() throws IOException {
        ClusterConfig config = createCluster().getDirectory().readConfig();
        Voters voters = Voters.ofFirstGeneration(config);
        Path dataDirectory = directory.resolve("data");
        try (LogStore store = new LogStore(dataDirectory, config)) {
            store.replaceLog(Collections.emptyIterator(), last -> EPOCH, voters.set(), false);
            // A directory that is not empty fails the rename that commits the replacement.
            List<Path> destinations =
                    List.of(dataDirectory.resolve("log.ready"), dataDirectory.resolve("log.superseding"));
            for (Path destination : destinations) {
                Files.createDirectories(destination.resolve("entry"));
            }
            assertThatIOException()
                    .isThrownBy(() -> store.replaceLog(Collections.emptyIterator(), last -> EPOCH, voters.set(), true));
            for (Path destination : destinations) {
                SyncedFiles.deleteTree(destination);
            }

            assertThat(store.inspectLog().epoch()).isEqualTo(EPOCH);
        }
    }

    @Test
    void aBackupOfFormatOneWithAFlippedBitInItsIndexIsRefused() throws IOException {
        TestCluster cluster = createCluster("--coordinators", 1);
        // The length and tag of the part, the length of the position, the tag and value of the term, and a tag precede
        // it.
        int indexOffset = "ldfi backup, format 1\n".length() + 6;
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            byte[] content = Files.readAllBytes(OLD_BACKUP);
            content[indexOffset] ^= (byte) (1 << bit);

            cluster.runClusterCommand("restore", Files.write(directory.resolve("flipped"), content))
                    .assertRefused("damaged");
        }
    }

    @Test
    void onlyItsOwnerCanReadABackupOrADataDirectory() throws IOException {
        TestCluster cluster = createCluster("--coordinators", 1);
        Path backup = directory.resolve("backup");
        Path dataDirectory = Files.createDirectories(cluster.getDirectory().getDataDirectory(NAME));
        Files.createDirectories(dataDirectory.resolve("archive"));
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            nodes.startNode(NAME);
            cluster.awaitLeader();
            cluster.runClusterCommand("backup", backup).assertExitCode(0);
        }

        assertThat(readPermissions(backup)).isEqualTo("rw-------");
        assertThat(readPermissions(dataDirectory.resolve("log"))).isEqualTo("rwx------");
        assertThat(readPermissions(dataDirectory.resolve("archive"))).isEqualTo("rwx------");
    }

    /** Returns the voters after the replacement of {@link #NAME}, which only its own log does not name. */
    private static Voters writeLogsAfterReplacement(TestCluster cluster) throws IOException {
        ClusterConfig config = cluster.getDirectory().readConfig();
        Voters first = Voters.ofFirstGeneration(config);
        Voters second = first.replaceVoter(NAME, "standby-0");
        for (String name : config.listCoordinatorNames()) {
            try (LogStore store = new LogStore(cluster.getDirectory().getDataDirectory(name), config)) {
                store.replaceLog(
                        Collections.emptyIterator(), last -> EPOCH, (name.equals(NAME) ? first : second).set(), false);
            }
        }
        return second;
    }

    /** Restores {@link #OLD_BACKUP} while only the data directory of {@code name} is present. */
    private CommandResult restoreOnSeparateMachine(TestCluster cluster, String name) throws IOException {
        List<String> otherNames = cluster.getDirectory().readConfig().listCoordinatorNames().stream()
                .filter(otherName -> !otherName.equals(name)
                        && Files.exists(cluster.getDirectory().getDataDirectory(otherName)))
                .toList();
        for (String otherName : otherNames) {
            Files.move(cluster.getDirectory().getDataDirectory(otherName), directory.resolve(otherName));
        }
        CommandResult result = cluster.runClusterCommand("restore", OLD_BACKUP, "--name", name);
        for (String otherName : otherNames) {
            Files.move(directory.resolve(otherName), cluster.getDirectory().getDataDirectory(otherName));
        }
        return result;
    }

    private static String readPermissions(Path path) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
    }

    private TestCluster createCluster(Object... options) {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand("init", options).assertExitCode(0);
        return cluster;
    }
}
