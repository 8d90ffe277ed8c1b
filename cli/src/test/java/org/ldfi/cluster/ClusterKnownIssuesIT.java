package org.ldfi.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;

/** The limits of old backups that the runbook states. */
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
    void backupOfFormatOneWithARaisedTermIsRefused() throws IOException {
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(ExitCode.OK);
        byte[] content = Files.readAllBytes(RestoreGuardsIT.OLD_BACKUP);
        // The length and tag of the part, the length of the position and the tag of the term precede the term.
        content["ldfi backup, format 1\n".length() + 4] ^= 0x40;

        cluster.runClusterCommand("restore", Files.write(directory.resolve("flipped"), content))
                .assertRefused("damaged");
    }
}
