package org.ldfi.targets.build;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.BuildChangedException;
import org.ldfi.targets.external.ShellCommand;

/** The README's known issue in which a verdict mixes two builds. */
class BuildKnownIssuesTest {
    @Test
    @ExpectedFailure
    void deploymentBeforeTheFirstAnswerIsAnotherBuild(@TempDir Path directory) throws IOException {
        Path program = Files.writeString(directory.resolve("main.sh"), "old");
        Files.setLastModifiedTime(program, FileTime.fromMillis(0));
        BuildWatch watch = new BuildWatch(List.of(new ShellCommand("sh main.sh", directory)), List.of(), List.of());
        long deploymentTimeMs = System.currentTimeMillis() + 1;
        while (System.currentTimeMillis() < deploymentTimeMs) {
            Thread.onSpinWait();
        }

        Files.setLastModifiedTime(Files.writeString(program, "newer"), FileTime.fromMillis(deploymentTimeMs));

        assertThatThrownBy(() -> watch.checkBuild(true)).isInstanceOf(BuildChangedException.class);
    }
}
