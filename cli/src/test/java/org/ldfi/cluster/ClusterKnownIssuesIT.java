package org.ldfi.cluster;

import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.launch.ClusterReport;

/** The README's known issues of restores and upgrades. */
class ClusterKnownIssuesIT {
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
    void backupOfFormatOneWithARaisedTermIsRefused() throws IOException {
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(ExitCode.OK);
        byte[] content = Files.readAllBytes(RestoreGuardsIT.OLD_BACKUP);
        // The length and tag of the part, the length of the position and the tag of the term precede the term.
        content["ldfi backup, format 1\n".length() + 4] ^= 0x40;

        cluster.runClusterCommand("restore", Files.write(directory.resolve("flipped"), content))
                .assertRefused("damaged");
    }

    private <T> T callWithCoordinators(Supplier<T> action) throws IOException {
        try (InProcessNodes nodes = new InProcessNodes(cluster.getDirectory())) {
            cluster.getDirectory().readConfig().listCoordinatorNames().forEach(nodes::startNode);
            cluster.awaitReport(ClusterReport::areCoordinatorsActive);
            return action.get();
        }
    }
}
