package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WatchdogsTest {
    @TempDir
    Path directory;

    /** The end of a JVM closes the standard input of its watchdogs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDirectoryIsDeletedOnlyIfItsWatchdogWasNotStopped(boolean isStopped) throws Exception {
        Path logDirectory = Files.createDirectory(directory.resolve("service logs"));
        Files.createFile(logDirectory.resolve("store.log"));
        Process watchdog = Watchdogs.deleteAfterKill(logDirectory);

        if (isStopped) {
            Watchdogs.stopWatchdog(watchdog);
        }
        watchdog.getOutputStream().close();
        watchdog.waitFor();

        assertThat(Files.exists(logDirectory)).isEqualTo(isStopped);
    }

    @Test
    void commandAfterAKillEndsAtItsTimeout() throws Exception {
        String markerPrefix = directory.resolve("stop.").toString();
        Process watchdog =
                Watchdogs.runAfterKill(new ProcessBuilder("sleep", "600"), markerPrefix, Duration.ofMillis(1));
        Path markerFile = Files.createFile(Path.of(markerPrefix + watchdog.pid()));

        watchdog.getOutputStream().close();
        watchdog.waitFor();

        assertThat(markerFile).doesNotExist();
    }

    @Test
    void missedHeartbeatsEndOnlyTheTreesWithThatRevocationFile() throws Exception {
        Path heartbeatFile = Files.createFile(directory.resolve("lock"));
        Path revocationFile = directory.resolve("revoked");
        try (ProcessTree revoked = startTree(revocationFile);
                ProcessTree other = startTree(directory.resolve("other"))) {
            Process watchdog = Watchdogs.revokeAfterPause(heartbeatFile, revocationFile, directory.resolve("start"), 1);

            revoked.getProcess().waitFor();
            Watchdogs.stopWatchdog(watchdog);

            assertThat(revocationFile).exists();
            assertThat(heartbeatFile).doesNotExist();
            assertThat(other.getProcess().isAlive()).isTrue();
        }
    }

    private static ProcessTree startTree(Path revocationFile) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("cat");
        ProcessTree.setRevocationFile(builder, revocationFile);
        return ProcessTree.start(builder);
    }
}
