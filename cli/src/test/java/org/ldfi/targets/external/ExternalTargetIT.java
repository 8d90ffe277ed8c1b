package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.services.FakeCampaignLog;

class ExternalTargetIT {
    private static final Experiment NO_FAULTS = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);

    /** Starts an orphaned grandchild that ignores SIGTERM, and writes its process id to the file "pid". */
    private static final String START_ORPHAN = "(trap '' TERM; sleep 600 & echo $! > pid.tmp; mv pid.tmp pid); ";

    @TempDir
    Path directory;

    @Test
    void oneProcessReceivesEachExperimentAsOneLine() throws TargetException, IOException {
        String script = "n=0; while read -r line; do n=$((n+1)); printf '%s\\n' \"$line\" >> input;"
                + " echo \"{\\\"id\\\": $n, \\\"outcome\\\": \\\"pass\\\"}\"; done";
        try (Target target = openTarget(script, LONG_TIMEOUT)) {
            assertThat(target.run(NO_FAULTS).passed()).isTrue();
            target.run(new Experiment(7, new Request(Map.of("é", "a\nb")), FaultSet.parse(List.of("crash:a.0"))));
        }
        assertThat(Files.readAllLines(directory.resolve("input")))
                .containsExactly(
                        "{\"id\":1,\"seed\":1,\"request\":{},\"faults\":[]}",
                        "{\"id\":2,\"seed\":7,\"request\":{\"é\":\"a\\nb\"},\"faults\":[\"crash:a.0\"]}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            exit 3                                           | exited with code 3
            read line; printf '{"id": 1, "outcome": "pass"}' | exited with code 0
            read line; echo starting up; cat                 | answer is malformed
            read line; echo '{"id": 9}'; cat                 | id of another experiment
            """)
    void unusableAnswerIsAFailureOfTheTarget(String script, String expectedMessage) {
        try (Target target = openTarget(script, LONG_TIMEOUT)) {
            assertThatThrownBy(() -> target.run(NO_FAULTS))
                    .hasMessageContaining(expectedMessage)
                    .matches(failure -> !((TargetException) failure).isInfrastructureFailure());
        }
    }

    /** An interrupted campaign asks no further question, and verifies nothing. */
    @Test
    void secondAnswerOfAnIdleProcessIsLoggedAtOnce() throws TargetException {
        String script = """
                read line; echo '{"id": 1, "outcome": "pass"}'; echo checking; echo '{"id": 1, "outcome": "fail"}'; cat""";
        CommandFactory factory = new CommandFactory(new ShellCommand(script, directory), LONG_TIMEOUT);
        FakeCampaignLog log = new FakeCampaignLog();
        factory.joinCampaign(log);
        try (Target target = factory.openTarget()) {
            assertThat(target.run(NO_FAULTS).passed()).isTrue();

            await().until(() -> log.listDiscoveries(0).contains("second answer"));
        }
    }

    @Test
    void endlessLineIsALimitOfLdfiAndNoFailureOfTheTarget() {
        try (Target target = openTarget("read line; cat /dev/zero", LONG_TIMEOUT)) {
            assertThatThrownBy(() -> target.run(NO_FAULTS))
                    .isInstanceOf(LimitExceededException.class)
                    .hasMessageContaining("exceeds the limit of 67108864 bytes");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"sleep 600", "exec >&-; sleep 600", "cat > /dev/null; true"})
    void targetThatDoesNotAnswerTimesOutWhetherOrNotItReads(String script) {
        Request largerThanAPipe = new Request(Map.of("padding", "x".repeat(4 << 20)));
        try (Target target = openTarget(script, SHORT_TIMEOUT)) {
            assertThatThrownBy(() -> target.run(new Experiment(1, largerThanAPipe, FaultSet.EMPTY)))
                    .isInstanceOf(TargetException.class)
                    .hasMessage("the target gave no answer within 300 ms");
        }
    }

    @Test
    void closeFromAnotherThreadEndsTheRunAndEveryDescendant() throws IOException {
        Target target = openTarget(START_ORPHAN + "sleep 600", LONG_TIMEOUT);
        CompletableFuture<Boolean> isInfrastructureFailure = CompletableFuture.supplyAsync(() -> {
            try {
                target.run(NO_FAULTS);
                return false;
            } catch (TargetException e) {
                return e.isInfrastructureFailure();
            }
        });
        String pid = awaitOrphan();
        target.close();
        await().until(() -> !isRunning(pid));
        assertThat(isInfrastructureFailure.join()).isTrue();
    }

    @Test
    void killingTheJvmEndsEveryDescendant() throws IOException {
        Process jvm = startJvm(START_ORPHAN + "sleep 600");
        String pid;
        try {
            pid = awaitOrphan();
        } finally {
            jvm.destroyForcibly();
        }
        await().until(() -> !isRunning(pid));
    }

    /** The command's first action kills the JVM, which may not yet have returned from starting it. */
    @RepeatedTest(5)
    void killingTheJvmWhileItStartsTheCommandEndsTheCommand() throws IOException, InterruptedException {
        startJvm("echo $$ > pid; kill -9 $PPID; exec sleep 30").waitFor();

        String pid = Files.readString(directory.resolve("pid")).strip();
        await().until(() -> !isRunning(pid));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "no-such-program --flag", "./missing.py", "MODE=1 no-such-program"})
    void missingProgramIsAnInputError(String command) {
        assertThatThrownBy(() -> openTarget(command, LONG_TIMEOUT).run(NO_FAULTS))
                .isInstanceOf(InputException.class)
                .hasMessageContaining(command);
    }

    @Test
    void specificationSurvivesItsEncoding() {
        for (TargetSpec spec :
                List.of(TargetSpec.Command.of("a 'b'", LONG_TIMEOUT), new TargetSpec.MeshText("m.yaml", "x: 1\n"))) {
            assertThat(TargetSpec.fromJson(spec.toJson())).isEqualTo(spec);
        }
    }

    /** The JVM of {@link #startJvm}. */
    public static void main(String[] arguments) throws TargetException {
        TargetSpec.Command.of(arguments[0], LONG_TIMEOUT)
                .createFactory()
                .openTarget()
                .run(NO_FAULTS);
    }

    /** The JVM shares one processor with its command, so that the command often runs before the JVM continues. */
    private Process startJvm(String command) throws IOException {
        String firstProcessor =
                Files.readString(Path.of("/proc/self/status")).replaceAll("(?s).*Cpus_allowed_list:\\s*(\\d+).*", "$1");
        return new ProcessBuilder(
                        "taskset",
                        "-c",
                        firstProcessor,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExternalTargetIT.class.getName(),
                        command)
                .directory(directory.toFile())
                .start();
    }

    private Target openTarget(String command, Duration timeout) {
        return new TargetSpec.Command(command, directory.toString(), timeout.toMillis())
                .createFactory()
                .openTarget();
    }

    private String awaitOrphan() throws IOException {
        await().atMost(LONG_TIMEOUT).until(() -> Files.exists(directory.resolve("pid")));
        String pid = Files.readString(directory.resolve("pid")).strip();
        assertThat(isRunning(pid)).isTrue();
        return pid;
    }

    /** A zombie has ended, although {@link ProcessHandle#isAlive} is true until its parent collects it. */
    private static boolean isRunning(String pid) {
        try {
            return !Files.readString(Path.of("/proc", pid, "stat")).contains(") Z ");
        } catch (IOException e) {
            return false;
        }
    }
}
