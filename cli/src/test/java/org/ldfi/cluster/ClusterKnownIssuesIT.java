package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterConfig;
import org.ldfi.cluster.config.Voters;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.cluster.store.LogStore;

/** The README's known issues of restores and upgrades. */
class ClusterKnownIssuesIT {
    private static final String NAME = "coordinator-0";

    @TempDir
    Path directory;

    private TestCluster cluster;

    @BeforeEach
    void createCluster() {
        cluster = new TestCluster(directory.resolve("cluster"));
    }

    @Test
    @ExpectedFailure
    void upgradeOfAKilledCoordinatorKeepsTheFailingSetsOfAVerdict() throws IOException {
        try (FileSystem fixture =
                FileSystems.newFileSystem(Path.of("cli/src/test/resources/org/ldfi/cluster/coordinator-v3.zip"))) {
            StoredCoordinatorIT.installFixture(cluster, fixture, "killed");
        }
        cluster.runClusterCommand("register-target", "--name", "example", "examples/example.yaml")
                .assertExitCode(ExitCode.OK);

        callWithCoordinators(() ->
                        runLdfi("export", 5, "--cluster", cluster.getRoot(), "--output", directory.resolve("out")))
                .assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    @ExpectedFailure
    void restoreOnTheMachineOfAReplacedCoordinatorIsRefusedOrTakesEffect() throws IOException {
        cluster.runClusterCommand("init").assertExitCode(ExitCode.OK);
        Voters staleVoters = Voters.ofFirstGeneration(cluster.getDirectory().readConfig());
        writeEmptyLog(NAME, staleVoters);
        if (cluster.runClusterCommand("restore", RestoreGuardsIT.OLD_BACKUP, "--name", NAME)
                        .exitCode()
                != ExitCode.OK) {
            return;
        }
        // These disks are on other machines, so the restore has not seen them.
        Voters voters = staleVoters.replaceVoter(NAME, "standby-0");
        for (String name : voters.listNames()) {
            writeEmptyLog(name, voters);
        }

        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            voters.listNames().forEach(nodes::startNode);
            cluster.awaitLeader();
            // Voters that meet this node before they are active would wait for the operator.
            nodes.startNode(NAME);
            assertThat(Submissions.listKeys(cluster))
                    .as("campaigns after the restore")
                    .isNotEmpty();
        }
    }

    @Test
    @ExpectedFailure
    void backupOfFormatOneWithARaisedTermIsRefused() throws IOException {
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(ExitCode.OK);
        byte[] content = Files.readAllBytes(RestoreGuardsIT.OLD_BACKUP);
        // The length and tag of the part, the length of the position and the tag of the term precede the term.
        content["ldfi backup, format 1\n".length() + 4] ^= 0x40;

        cluster.runClusterCommand("restore", Files.write(directory.resolve("flipped"), content))
                .assertRefused("damaged");
    }

    private void writeEmptyLog(String name, Voters voters) throws IOException {
        ClusterConfig config = cluster.getDirectory().readConfig();
        try (LogStore store = new LogStore(cluster.getDirectory().getDataDirectory(name), config)) {
            store.replaceLog(Collections.emptyIterator(), last -> RestoreGuardsIT.EPOCH, voters.set(), false);
        }
    }

    private <T> T callWithCoordinators(Supplier<T> action) throws IOException {
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            cluster.getDirectory().readConfig().listCoordinatorNames().forEach(nodes::startNode);
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);
            return action.get();
        }
    }
}
