package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.readExpectedSets;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.JsonNode;

/** The launcher and the release archive, as real processes. */
class LauncherIT {
    @TempDir
    Path directory;

    @Test
    void runWithNoOptionWorksTwiceAndKeepsBothResults() throws Exception {
        Shell shell = Shell.createInCheckout(directory);

        for (String name : List.of("example", "example-2")) {
            CommandResult run = shell.runCommand("./ldfi run examples/example.yaml");
            assertThat(run.assertExitCode(ExitCode.FINDINGS).out()).contains("ldfi-output/" + name + "/report.html");
            assertThat(run.err()).doesNotContain("\033");
        }
        assertThat(shell.runCommand("./ldfi fault-sets ldfi-output/example").out())
                .isEqualTo(readExpectedSets("example"));
    }

    @Test
    void meshPastTheLimitOfValuesIsRefusedOnASmallHeap() throws Exception {
        Path mesh = Files.writeString(
                directory.resolve("large.yaml"), "requests:\n" + "- {tier: gold}\n".repeat(2_100_000));

        Shell.createInCheckout(directory)
                .runCommand("LDFI_JAVA_OPTIONS='-Xmx512m -XX:+ExitOnOutOfMemoryError' ./ldfi validate '" + mesh + "'")
                .assertRefused("exceeds the limit of 4000000 values");
    }

    @Test
    void killedRunResumesWithTheSameCommand() throws Exception {
        Shell shell = Shell.createInCheckout(directory);
        String command = "exec ./ldfi run examples/playback-small.yaml --workers 4 --pack off --experiment-delay 40ms";
        Path log = directory.resolve("log");
        Process first = shell.createBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Pattern progress = Pattern.compile(", ([1-9][0-9,]+) experiments, ");
        try {
            await().atMost(Duration.ofMinutes(5))
                    .until(() -> progress.matcher(Files.readString(log)).find());
        } finally {
            first.destroyForcibly().waitFor();
        }
        assertThat(directory.resolve("ldfi-output/playback-small/result.json")).doesNotExist();
        int savedCount = Integer.parseInt(progress.matcher(Files.readString(log))
                .results()
                .findFirst()
                .orElseThrow()
                .group(1)
                .replace(",", ""));

        CommandResult report = shell.runCommand("./ldfi report ldfi-output/playback-small");
        assertThat(report.out()).contains("INCOMPLETE");
        assertThat(shell.runCommand("./ldfi experiments ldfi-output/playback-small")
                        .out()
                        .lines())
                .hasSizeGreaterThanOrEqualTo(savedCount);

        // With a budget that is already spent, the result holds only what the killed process saved.
        shell.runCommand(command + " --max-experiments 1");
        CampaignDirectory output = CampaignDirectory.open(directory.resolve("ldfi-output/playback-small"));
        assertThat(output.readResult().experimentCount()).isGreaterThanOrEqualTo(savedCount);

        CommandResult last = shell.runCommand(command + " --output ldfi-output/playback-small");
        assertThat(last.assertExitCode(ExitCode.FINDINGS).err()).contains("Resuming");
        assertThat(runLdfi("fault-sets", output.getPath()).out()).isEqualTo(readExpectedSets("playback-small"));
        assertThat(runLdfi("experiments", output.getPath()).out().lines())
                .hasSize((int) output.readResult().experimentCount())
                .doesNotHaveDuplicates();
    }

    @Test
    void interruptedRunSaysHowToResume() throws Exception {
        Path log = directory.resolve("log");
        Process process = Shell.createInCheckout(directory)
                .createBuilder("exec ./ldfi run examples/example.yaml --experiment-delay 1h")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            await().atMost(Duration.ofMinutes(5))
                    .until(() -> Files.readString(log).contains("Running the campaign"));
        } finally {
            process.destroy();
            process.waitFor();
        }

        assertThat(log).content().contains("To resume, repeat the command with --output ldfi-output/example");
    }

    /** The service ignores SIGTERM, so the shutdown lasts long enough for the main thread to notice it. */
    @Test
    void runThatIsInterruptedWhileItsServicesStartReportsNoError() throws Exception {
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("system")).resolve("services.yaml"), """
                version: 1
                warm_up_requests: 1000
                request: {service: front, path: /}
                services:
                  front: {start: 'trap "" TERM; exec python3 -m http.server --bind 127.0.0.1 $PORT 2>>../requests'}
                """);
        Path requests = Files.createFile(directory.resolve("requests"));
        Path log = directory.resolve("log");
        Process process = Shell.createInCheckout(directory)
                .createBuilder("exec ./ldfi run --services " + file)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            await().atMost(Duration.ofMinutes(5)).until(() -> Files.size(requests) > 0 || !process.isAlive());
        } finally {
            process.destroy();
        }

        assertThat(process.waitFor()).as(Files.readString(log)).isEqualTo(143);
        assertThat(log).content().doesNotContain("ldfi: ", "Exception");
    }

    /** The service ignores SIGTERM and never listens, so the signal arrives during its readiness check. */
    @ParameterizedTest
    @ValueSource(strings = {"run", "inject"})
    void signalBeforeTheServicesListenIsNoFailureOfTheTarget(String command) throws Exception {
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("system")).resolve("services.yaml"), """
                version: 1
                request: {service: front, path: /}
                services:
                  front: {start: 'trap "" TERM; kill $LDFI_PID; exec sleep 600'}
                """);

        CommandResult result = Shell.createInCheckout(directory)
                .runCommand("export LDFI_PID=$$; exec ldfi " + command + " --services " + file);

        assertThat(result.assertExitCode(143).err()).doesNotContain("no usable answer", "ldfi: ", "Exception");
    }

    @Test
    void aCommandKeepsItsTextInALocaleThatIsNotInstalled() throws Exception {
        Shell.createInCheckout(directory)
                .runCommand("unset LC_ALL LC_CTYPE; LANG=xx_XX.UTF-8 ldfi inject --target-command"
                        + " $'printf Jos\\303\\251 >name; exec python3 examples/targets/checkout.py'")
                .assertExitCode(ExitCode.OK);

        assertThat(Files.readString(directory.resolve("name"))).isEqualTo("José");
    }

    @Test
    void replayLinesSurviveAHostileDirectoryNameInTheCLocale() throws Exception {
        Shell shell = Shell.createInCheckout(directory);
        // The name is "it's $HOME; é", which the shell builds so that this JVM's locale does not matter.
        String prefix = "export LC_ALL=C; name=$'it\\'s $HOME; \\303\\251'; ";
        try {
            CommandResult run = shell.runCommand(prefix + "ldfi run examples/example.yaml --max-faults 1 -o \"$name\"");
            String printedLine = run.assertExitCode(ExitCode.FINDINGS)
                    .out()
                    .lines()
                    .filter(line -> line.startsWith("  replay "))
                    .findFirst()
                    .orElseThrow()
                    .substring("  replay ".length());
            JsonNode result = StoreJson.MAPPER.readTree(
                    shell.runCommand(prefix + "cat \"$name/result.json\"").out());

            Files.writeString(
                    directory.resolve("replay.sh"),
                    printedLine + " && cd / && "
                            + result.at("/findings/0/replay").asString());
            assertThat(printedLine).contains("é");
            shell.runCommand(prefix + "bash replay.sh").assertExitCode(ExitCode.OK);
        } finally {
            shell.runCommand(prefix + "mv \"$name\" output");
        }
    }

    @Test
    void exitCodesReachTheShell() throws Exception {
        Shell shell = Shell.createInCheckout(directory);

        shell.runCommand("./ldfi run examples/playback-clean-small.yaml --max-faults 1")
                .assertExitCode(ExitCode.OK);
        shell.runCommand("./ldfi run missing.yaml").assertRefused("missing.yaml: no such file");
        shell.runCommand("./ldfi run examples/example.yaml --max-experiments 1").assertExitCode(ExitCode.INCOMPLETE);
        shell.runCommand("./ldfi validate examples/example.yaml >/dev/full").assertExitCode(ExitCode.INTERNAL_ERROR);
    }

    @Test
    void completionOffersCommandsAndOptions() throws Exception {
        String complete = "source <(ldfi completion); COMP_WORDS=(%s); COMP_LINE=${COMP_WORDS[*]};"
                + " COMP_CWORD=$((${#COMP_WORDS[@]} - 1)); _complete_ldfi; echo \"${COMPREPLY[@]}\"";
        Shell shell = Shell.createInCheckout(directory);

        assertThat(shell.runCommand(complete.formatted("ldfi vali")).out()).isEqualToIgnoringWhitespace("validate");
        assertThat(shell.runCommand(complete.formatted("ldfi run --max-f")).out())
                .isEqualToIgnoringWhitespace("--max-faults");
    }

    @Test
    void archiveRunsOutsideTheCheckout() throws Exception {
        Shell shell = new Shell(directory);
        shell.runCommand("tar -xzf '" + System.getProperty("ldfi.archive") + "' && mv ldfi-* 'un packed'")
                .assertExitCode(0);

        shell.runCommand("ln -s 'un packed/bin/ldfi' ldfi && ldfi run 'un packed/examples/example.yaml' -o output")
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(shell.runCommand("ldfi fault-sets output").out()).isEqualTo(readExpectedSets("example"));
        shell.runCommand("cd 'un packed' && ./ldfi validate examples/example.yaml")
                .assertExitCode(ExitCode.OK);
        shell.runCommand("mkdir only-java && ln -s \"$(command -v java)\" only-java")
                .assertExitCode(0);
        assertThat(shell.runCommand("PATH=$PWD/only-java ./ldfi --version").out())
                .matches("ldfi \\d+\\.\\d+\\.\\d+\\S*\n");
        shell.runCommand("PATH=$PWD/only-java ./ldfi validate 'un packed/examples/example.yaml' --mesh-processes 1")
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void replayCommandOfAReportWorksAfterAMoveFromAnyDirectoryAndWithoutLdfiOnThePath() throws Exception {
        Shell shell = Shell.createInCheckout(directory);
        shell.runCommand("./ldfi run examples/example.yaml --max-faults 1 --output first; mv first 'moved here'");
        shell.runCommand("./ldfi report 'moved here'").assertExitCode(ExitCode.FINDINGS);
        String command = Files.readAllLines(directory.resolve("moved here/summary.md")).stream()
                .filter(line -> line.contains(" replay "))
                .findFirst()
                .orElseThrow();

        assertThat(directory.resolve("moved here/report.html")).content().contains(command.strip());
        assertThat(shell.runCommand("rm ldfi; cd /; " + command).out()).contains("\nREPRODUCED");
    }

    @Test
    void concurrentCallsBuildOnceAndAChangedSourceBuildsAgain() throws Exception {
        // A checkout whose mvn and Java launcher only record their calls.
        Files.copy(Path.of("ldfi"), directory.resolve("ldfi"));
        Files.writeString(directory.resolve("mvn"), "#!/bin/sh\necho built | tee -a builds; touch target/ldfi.jar\n");
        Shell shell = new Shell(directory);
        shell.runCommand("mkdir -p core/src/main packaging/bin && echo echo result > packaging/bin/ldfi"
                        + " && chmod +x ldfi mvn packaging/bin/ldfi"
                        + " && touch -d yesterday pom.xml core/pom.xml core/src/main")
                .assertExitCode(0);

        CommandResult calls = shell.runCommand("cd /; for call in 1 2 3 4; do ldfi & done; wait");
        assertThat(calls.out()).isEqualTo("result\n".repeat(4));
        assertThat(directory.resolve("builds")).hasContent("built");

        shell.runCommand("touch -d '1 hour ago' target/ldfi.jar; touch core/src/main/Changed.java; ldfi");
        assertThat(directory.resolve("builds")).hasContent("built\nbuilt");

        shell.runCommand("rm target/ldfi.jar; echo 'exit 1' > mvn; ldfi").assertExitCode(ExitCode.INTERNAL_ERROR);
    }
}
