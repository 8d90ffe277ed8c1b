package org.ldfi.targets.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junit.platform.commons.support.ReflectionSupport;
import org.ldfi.targets.external.Watchdogs;

class OverlayTest {
    @TempDir
    Path directory;

    /** A terminal sends these signals to the whole process group, and the {@code stop} command runs afterwards. */
    @ParameterizedTest
    @ValueSource(strings = {"INT", "TERM", "HUP"})
    void aCommandEntersTheNamespaceAfterASignal(String signalName) throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "unshare -Urm true").start().waitFor() == 0);
        Path system = Files.createDirectory(directory.resolve("system")).toRealPath();
        try (Overlay overlay = Overlay.create(
                new Overlay.Layout(List.of(system), Set.of()), Files.createDirectory(directory.resolve("copy")))) {
            overlay.attachLayers();
            ProcessBuilder command = new ProcessBuilder("touch", "stopped").directory(system.toFile());
            overlay.wrapCommand(command);
            String holderPid = command.command().get(command.command().indexOf("-t") + 1);

            assertThat(new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + holderPid)
                            .start()
                            .waitFor())
                    .isZero();

            assertThat(command.start().waitFor()).isZero();
            assertThat(system.resolve("stopped")).doesNotExist();
        }
    }

    /** The end of a JVM closes the standard input of the namespace's process and of the watchdog. */
    @Test
    void aCommandAfterAKillReadsTheFilesOfTheNamespace() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "unshare -Urm true").start().waitFor() == 0);
        Path system = Files.createDirectory(directory.resolve("system")).toRealPath();
        Path copy = Files.createDirectory(directory.resolve("copy"));
        try (Overlay overlay = Overlay.create(new Overlay.Layout(List.of(system), Set.of()), copy)) {
            overlay.attachLayers();
            ProcessBuilder start = new ProcessBuilder("touch", "container.id").directory(system.toFile());
            ProcessBuilder stop = new ProcessBuilder("cp", "container.id", copy.toString()).directory(system.toFile());
            overlay.wrapCommand(start);
            overlay.wrapCommand(stop);
            overlay.retainFor(stop);
            Process watchdog = Watchdogs.runAfterKill(stop, directory + "/stop.", Duration.ofMinutes(10));
            assertThat(start.start().waitFor()).isZero();
            Process holder =
                    (Process) ReflectionSupport.tryToReadFieldValue(Overlay.class.getDeclaredField("holder"), overlay)
                            .get();

            holder.getOutputStream().close();
            watchdog.getOutputStream().close();
            holder.waitFor();

            assertThat(copy.resolve("container.id")).exists();
        }
    }
}
