package org.ldfi.targets.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.model.BuildChangedException;
import org.ldfi.targets.external.ProcessTree;
import org.ldfi.targets.external.ShellCommand;

class BuildWatchTest {
    private static final String COMMAND = "LIBRARIES=../library sh ../code/main.sh --routes=routes.csv 'price list.txt'"
            + " --log run.log 2>> errors.txt; java -jar ../target/app.jar";

    @TempDir
    Path directory;

    @BeforeEach
    void writePrograms() throws IOException {
        writeOldFile("code/main.sh");
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, "lib/a.jar");
        Path jar = writeOldFile("target/app.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        Files.setLastModifiedTime(jar, FileTime.fromMillis(0));
    }

    @ParameterizedTest
    @CsvSource({
        "code/main.sh, true, true",
        "system/routes.csv, true, true",
        "system/price list.txt, true, true",
        "system/src/a.py, true, false",
        "code/other.sh, true, false",
        "library/a.jar, true, false",
        "target/other.jar, true, false",
        "target/lib/a.jar, true, false",
        "target/surefire/booter.jar, false, false",
        "system/accepted.yml, false, false",
        "system/cluster/nodes/coordinator-1/raft-meta.conf, false, false",
        "system/run.log, false, false",
        "system/errors.txt, false, false",
        "code/other.py, false, false",
        "unrelated/a.py, false, false"
    })
    void onlyAChangeToAnInputIsAnotherBuild(String name, boolean isInput, boolean isNamed) throws IOException {
        Path file = writeOldFile(name);
        BuildWatch versioned = createWatch();
        Map<String, String> pinnedChecksums = versioned.computeAllChecksums();
        BuildWatch unversioned = createWatch();
        unversioned.checkBuild(true);

        Files.setLastModifiedTime(Files.writeString(file, "newer"), FileTime.fromMillis(0));

        assertThat(hasChanged(versioned)).as("with a version").isEqualTo(isNamed);
        assertThat(hasChanged(unversioned)).as("without a version").isEqualTo(isInput);
        assertThat(!createWatch().computeAllChecksums().equals(pinnedChecksums))
                .as("at a resume")
                .isEqualTo(isInput);
    }

    @Test
    void aFileWithTheSameContentIsTheSameBuild() throws IOException {
        Path file = writeOldFile("system/routes.csv");
        BuildWatch watch = createWatch();
        watch.checkBuild(true);

        Files.writeString(file, Files.readString(file));

        assertThat(watch.checkBuild(true)).containsKey("routes.csv");
    }

    @Test
    void kernelFilesAreNoPartOfABuild() {
        ShellCommand command = new ShellCommand(
                "grep -ls x /proc/$pid/cmdline /proc/uptime /dev/stdout /dev/fd/2", Path.of("/absent"));

        assertThat(NamedPaths.findPaths(List.of(command))).isEmpty();
    }

    @Test
    void aFileIsNamedAlsoThroughTheParentOfALinkedDirectory() throws IOException {
        Path file = writeOldFile("releases/rules.txt");
        Files.createSymbolicLink(directory.resolve("current"), Files.createDirectory(directory.resolve("releases/1")));
        BuildWatch watch = createWatch("cd current && run ../rules.txt");
        watch.checkBuild(false);

        Files.writeString(file, "newer");

        assertThat(hasChanged(watch)).isTrue();
    }

    @Test
    void aSecondIdIsReportedEvenAfterTheFirstHasReturned() throws IOException {
        BuildWatch watch = createWatch();

        List.of("first", "second", "first").forEach(id -> watch.recordId("build_id", id));

        assertThatThrownBy(() -> watch.checkBuild(false)).hasMessageContainingAll("build_id", "'first'", "'second'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cd app && run rules.json",
                "cd 'app'; cd ../app/. && run rules.json",
                "APP=app; run \"${APP}/rules.json\"",
                "run $HOME/%s",
                "run ~/%s"
            })
    void aFileIsNamedAlsoAfterCdOrThroughAVariable(String command) throws IOException {
        Path file = writeOldFile("app/rules.json");
        BuildWatch watch = createWatch(
                command.formatted(Path.of(System.getenv("HOME")).toRealPath().relativize(file)));
        watch.checkBuild(false);

        Files.writeString(file, "newer");

        assertThat(hasChanged(watch)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({">>, trace.jsonl, false", ">>, current/trace.jsonl, false", "<, trace.jsonl, true"})
    void aFileThatTheTargetHoldsOpenIsAnInputUnlessItIsOpenForWriting(String redirection, String name, boolean isInput)
            throws IOException {
        Path file = writeOldFile("trace.jsonl");
        Files.createSymbolicLink(directory.resolve("current"), directory);
        BuildWatch watch = createWatch("run " + name);
        try (ProcessTree target = ProcessTree.start(
                new ProcessBuilder("sh", "-c", "exec 3" + redirection + file + "; echo; read -r line"))) {
            target.getProcess().inputReader().readLine();
            watch.checkBuild(false);
        }

        Files.writeString(file, "flushed at the exit");

        assertThat(hasChanged(watch)).isEqualTo(isInput);
    }

    @ParameterizedTest
    @CsvSource({"SQLite format 3, true, false", "SQLite format 3, false, true", "rules, true, true"})
    void aDatabaseThatOnlyTheFirstStartWritesIsOutput(String header, boolean isWrittenAtStart, boolean isInput)
            throws IOException {
        Path file = Files.writeString(directory.resolve("outbox.db"), header + "\0old");
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        BuildWatch watch = createWatch("run outbox.db");
        int generation = watch.beginStart();
        if (isWrittenAtStart) {
            Files.writeString(file, header + "\0migrated");
        }
        assertThat(watch.confirmStart(generation)).isEqualTo(!isWrittenAtStart);
        assertThat(watch.confirmStart(watch.beginStart())).isTrue();

        Files.writeString(file, header + "\0migrated, with a row");

        assertThat(hasChanged(watch)).isEqualTo(isInput);
    }

    @Test
    @ExpectedFailure
    void aNamedFileThatOnlyRunsWithFaultsWriteIsOutput() throws IOException {
        Path file = writeOldFile("outbox.txt");
        BuildWatch watch = createWatch("run outbox.txt");
        watch.checkBuild(false);

        try (ProcessTree target =
                ProcessTree.start(new ProcessBuilder("sh", "-c", "echo row >>" + file + "; echo; read -r line"))) {
            target.getProcess().inputReader().readLine();

            assertThat(hasChanged(watch)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacedDatabaseIsADeploymentUnlessEachStartWritesIt(boolean isWrittenByEachStart) throws IOException {
        Path file = Files.writeString(directory.resolve("prices.db"), "SQLite format 3\0old");
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        BuildWatch watch = createWatch("run prices.db");
        int generation = watch.beginStart();
        Files.writeString(file, "SQLite format 3\0first deployment");
        watch.confirmStart(generation);
        if (isWrittenByEachStart) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
        }
        assertThat(watch.confirmStart(watch.beginStart())).isTrue();

        Path newFile = Files.writeString(directory.resolve("new.db"), "SQLite format 3\0second deployment");
        Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);

        assertThat(hasChanged(watch)).isEqualTo(!isWrittenByEachStart);
    }

    private BuildWatch createWatch(String command) {
        return new BuildWatch(List.of(new ShellCommand(command, directory)), List.of(), List.of());
    }

    private static boolean hasChanged(BuildWatch watch) {
        return catchThrowableOfType(BuildChangedException.class, () -> watch.checkBuild(false)) != null;
    }

    private Path writeOldFile(String name) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.setLastModifiedTime(Files.writeString(file, "old"), FileTime.fromMillis(0));
    }

    private BuildWatch createWatch() throws IOException {
        Path system = Files.createDirectories(directory.resolve("system"));
        return new BuildWatch(List.of(new ShellCommand(COMMAND, system)), List.of(), List.of(system));
    }
}
