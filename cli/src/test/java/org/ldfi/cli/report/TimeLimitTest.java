package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Main;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.Report;
import org.ldfi.report.store.CampaignDirectory;
import picocli.CommandLine;

/** The parts of {@code run} before and after the search keep {@code --max-duration}. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimeLimitTest {
    @TempDir
    Path root;

    @Test
    void blockedReadOfAnInputFileEnds() throws Exception {
        int maxDurationSeconds = 25;
        Path pipe = root.resolve("mesh.yaml");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();

        // A read of the pipe blocks until this writer closes it.
        try (RandomAccessFile unused = new RandomAccessFile(pipe.toFile(), "rw")) {
            long startNanos = System.nanoTime();
            Run run = new Campaigns(root).run("out", pipe, "--max-duration=" + maxDurationSeconds + "s");

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isLessThan(Duration.ofSeconds(maxDurationSeconds + 2L));

            assertThat(run.invocation().assertExitCode(ExitCode.INCOMPLETE).err())
                    .contains("before the input files");
        }
    }

    /** {@code RunDeadlineTest} has the time at which the write is abandoned. */
    @Test
    void blockedWriteOfTheResultEnds() {
        CompletableFuture<Boolean> isWritable = new CompletableFuture<>();
        PrintWriter out = new PrintWriter(new StringWriter() {
            @Override
            public void write(String text, int offset, int length) {
                assertThat(isWritable.join()).isTrue();
            }
        });

        Main.execute(
                out,
                new PrintWriter(Writer.nullWriter()),
                "run",
                "examples/example.yaml",
                "--max-duration=5s",
                "--output=" + root.resolve("out"));

        isWritable.complete(true);
        assertThat(CampaignDirectory.findResult(root.resolve("out"))).isPresent();
    }

    /** The command ends only when the temporary directory is deleted. */
    @Test
    void slowStopCommandEnds() throws Exception {
        Path file = Files.writeString(
                Files.createDirectory(root.resolve("system")).resolve("services.yaml"), """
                version: 1
                start: echo $LDFI_SCRATCH_DIRECTORY/container-id > %1$s/id-path; touch $LDFI_SCRATCH_DIRECTORY/container-id
                stop: while test -e %1$s && test -e %1$s/id-path; do sleep 0.1; done
                start_timeout_ms: 600000
                stateless: true
                request: {service: front, path: /}
                services:
                  front: {start: 'exec python3 -m http.server --bind 127.0.0.1 $PORT'}
                """.formatted(root));

        Run run = new Campaigns(root).run("out", "--services", file, "--max-duration=5s");

        assertThat(run.invocation().assertExitCode(ExitCode.INCOMPLETE).out()).contains("INCOMPLETE (max-duration)");
        // On a slow machine the duration ends before the start command.
        Path idPathFile = root.resolve("id-path");
        if (Files.exists(idPathFile)) {
            assertThat(Path.of(Files.readString(idPathFile).strip())).exists();
        }
    }

    /** With one copy, the window of the baseline precedes the campaign. */
    @Test
    void baselineOfServicesEndsWithTheDuration() throws Exception {
        Run run = assertLongWindowEnds(1);

        assertThat(run.invocation().err())
                .contains("--max-duration ended before the target had finished its runs with no faults");
    }

    /** With several copies it is part of the campaign, so the duration ends in it or, on a slow machine, before the campaign. */
    @Test
    void deferredWindowOfServicesEndsWithTheDuration() throws Exception {
        assertLongWindowEnds(2);
    }

    private Run assertLongWindowEnds(int copyCount) throws Exception {
        Path file = Files.writeString(
                Files.createDirectory(root.resolve("system")).resolve("services.yaml"), """
                version: 1
                late_window_ms: 600000
                copies: %d
                request: {service: front, path: /}
                services:
                  front: {start: 'exec python3 -m http.server --bind 127.0.0.1 $PORT'}
                """.formatted(copyCount));

        Run run = new Campaigns(root).run("out", "--services", file, "--max-duration=3s");

        assertThat(run.invocation().assertExitCode(ExitCode.INCOMPLETE).err()).doesNotContain("no usable answer");
        assertThat(run.invocation().out()).contains("INCOMPLETE (max-duration)");
        return run;
    }

    @ParameterizedTest
    @CsvSource({
        "examples/example.yaml",
        "--target-command=env PYTHONPATH=examples/targets python3 -B cli/src/test/resources/targets/two_replica_target.py error"
    })
    void noDiagnosisRunsAfterTheDeadline(String target) throws Exception {
        Run run = new Campaigns(root).run("out", target, "--max-faults=2");
        Files.delete(run.path().resolve("diagnoses.json"));
        ReportOptions options =
                (ReportOptions) new CommandLine(new ReportCommand()).getMixins().get("reportOptions");

        Report report =
                options.writeReports(CampaignDirectory.open(run.path()), () -> -60_000, UnaryOperator.identity());

        assertThat(report.entries())
                .isNotEmpty()
                .allSatisfy(entry -> assertThat(entry.diagnosis().root()).isNull());
    }
}
