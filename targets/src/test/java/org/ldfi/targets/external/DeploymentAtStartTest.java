package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.model.BuildChangedException;
import org.ldfi.model.CounterNameCheck;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.targets.build.BuildWatch;

/** A named file that changes between a command's first start and its first answer. */
class DeploymentAtStartTest {
    @TempDir
    Path directory;

    private BuildWatch watch;

    @Test
    void deployedFileGivesTheFirstAnswerAndIsWatched() throws Exception {
        Evidence evidence = runTarget("[ $rules = newer ] || echo newer >$1");

        assertThat(evidence.reason()).isEqualTo("newer");
        assertThat(watch.checkBuild(true)).containsKey("rules.txt");
        Files.writeString(directory.resolve("rules.txt"), "the newest");
        assertThatThrownBy(() -> watch.checkBuild(true)).isInstanceOf(BuildChangedException.class);
    }

    @Test
    void fileThatEachStartWritesIsOutput() throws Exception {
        runTarget("echo more >>$1");

        Files.writeString(directory.resolve("rules.txt"), "the newest");

        assertThat(watch.checkBuild(true)).containsOnlyKeys("main.sh");
    }

    /** Runs a target that reads rules.txt, runs {@code step}, and answers with what it has read. */
    private Evidence runTarget(String step) throws Exception {
        String program = """
                read -r rules <$1
                %s
                read -r line
                id=$(echo "$line" | sed 's/.*"id":\\([0-9]*\\).*/\\1/')
                echo '{"id": '$id', "outcome": "fail", "reason": "'$rules'", "spans": []}'
                """.formatted(step);
        Files.writeString(directory.resolve("main.sh"), program);
        Files.setLastModifiedTime(Files.writeString(directory.resolve("rules.txt"), "old\n"), FileTime.fromMillis(0));
        ShellCommand command = new ShellCommand("sh main.sh rules.txt", directory);
        watch = new BuildWatch(List.of(command), List.of(), List.of());
        try (ExternalTarget target = new ExternalTarget(
                command,
                Duration.ofMinutes(1),
                watch,
                new CounterNameCheck(),
                new SecondAnswerCheck(),
                new RetainedStateCheck(() -> 0))) {
            return target.run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY));
        }
    }
}
