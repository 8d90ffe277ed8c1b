package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Shell;

/** Whole campaigns on the processes of {@code protocols.py}. They mostly wait for timeouts, so they run side by side. */
@Execution(ExecutionMode.CONCURRENT)
class ProtocolFaultsIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/services/protocols.py")
            .toAbsolutePath();
    private static final String REQUEST = "request: {service: front, path: '/page?${run_id}'}\n";
    /** The client must be told the state of its booking. Without a file, nothing is booked. */
    private static final String CHECK = "f=$LDFI_SCRATCH_DIRECTORY/$LDFI_RUN_ID; test ! -e $f || cmp -s - $f";

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            reader        | feed  | replicas: 2   | crash-mid-response | crash-mid-response:store.get.feed.0@1#3
            saga          | hotel | replicas: 1   | delay-request      | delay-request:store.get.book._@1
            socket_client | leaf  | replicas: 1   | default            | crash-during:store.0.ws.receive@1
            split_writer  | mongo | protocol: tcp | drop-request       | drop-request:store.0.tcp.insert@1
            """)
    void defectIsFoundAndItsCorrectionPasses(
            String frontRole, String storeRole, String storeKeys, String kinds, String expectedSet) throws IOException {
        for (String option : List.of("", " --fixed")) {
            Path file = writeServices(
                    frontRole + option,
                    storeRole + option,
                    storeKeys,
                    REQUEST + "expect: {body_contains: ok"
                            + (storeRole.equals("hotel") ? ", command: '" + CHECK + "'}" : "}"));
            runLdfi(
                            "run",
                            "--services",
                            file,
                            "--max-faults=1",
                            "--fault-kinds=" + kinds,
                            "--output",
                            directory.resolve("out" + option))
                    .assertExitCode(option.isEmpty() ? ExitCode.FINDINGS : ExitCode.OK);
        }

        assertThat(runLdfi("fault-sets", directory.resolve("out")).out().lines())
                .containsExactly(expectedSet);
    }

    @Test
    void aMessageThatFollowsEachStartOnceIsNoLateWork() throws IOException {
        Path file = writeServices("subscriber", "broker", "protocol: tcp", REQUEST);
        Files.writeString(file, Files.readString(file).replace("late_window_ms: 0", "late_window_ms: 3000"));

        CommandResult run =
                runLdfi("run", "--services", file, "--fault-kinds=crash", "--output", directory.resolve("out"));

        assertThat(run.assertExitCode(ExitCode.OK).out())
                .containsIgnoringWhitespaces("messages that follow each start");
    }

    @Test
    void verdictNamesIgnoredCallsAndALongStreamOffersEveryCut() throws IOException {
        Path file = writeServices("context_loser", "long_stream", "ignore: [/convert, /metrics]", REQUEST);

        CommandResult run =
                runLdfi("run", "--services", file, "--fault-kinds=error", "--output", directory.resolve("out"));

        assertThat(run.assertExitCode(ExitCode.OK).out())
                .containsIgnoringWhitespaces("not tested: the calls to /convert of store")
                .doesNotContain("/metrics");
        assertThat(runLdfi("validate", "--services", file, "--list-points").out())
                .contains("crash-mid-response:store.get.list@1#9");
    }

    @Test
    void valueFromTheEnvironmentIsSentAndIsNeitherStoredNorPrinted() throws Exception {
        String request = "request: {service: front, path: '/page?key=${env.TOKEN}'}\n";
        Path file = writeServices(
                "token_leaker",
                "leaf",
                "replicas: 1",
                request + "expect: {command: 'tee /dev/stderr | grep -q \"^ok key=dummy%2B\"'}");
        Shell shell = Shell.createInCheckout(directory);
        String prefix = "TOKEN=dummy+Quixote ldfi ";

        CommandResult run = shell.runCommand(
                        prefix + "run --max-faults 1 --fault-kinds error --output out --services " + file)
                .assertExitCode(ExitCode.FINDINGS);
        shell.runCommand("ldfi validate --services " + file).assertRefused("TOKEN is not set");
        writeServices("token_leaker", "leaf", "replicas: 1", request + "expect: {status: 204}");
        CommandResult refusal = shell.runCommand(prefix + "validate --services " + file);

        assertThat(run.out()).containsIgnoringWhitespaces("failed key=${env.TOKEN}");
        assertThat(refusal.err()).contains("query key=${env.TOKEN}");
        assertThat(run.out() + run.err() + refusal.out() + refusal.err()).doesNotContain("Quixote");
        shell.runCommand("grep -r Quixote out").assertExitCode(1);
    }

    private Path writeServices(String frontArguments, String storeArguments, String storeKeys, String settings)
            throws IOException {
        return Files.writeString(
                Files.createDirectories(directory.resolve("system")).resolve("services.yaml"),
                """
                version: 1
                late_window_ms: 0
                copies: 1
                stateless: true
                services:
                  front: {start: 'exec python3 -S %s %s'}
                  store: {start: 'exec python3 -S %1$s %3$s', %4$s}
                """.formatted(PROGRAM, frontArguments, storeArguments, storeKeys) + settings);
    }
}
