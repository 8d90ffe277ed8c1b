package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.RandomAccessFile;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.commons.lang3.function.Failable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.meshfile.MeshFile;

class RunDeadlineTest {
    private long elapsedMs;

    @ParameterizedTest
    @CsvSource({"40000, 32000, 36000", "300000, 287000, 293500", "28800000, 28502000, 28651000"})
    void theSearchAndItsLastCallEndBeforeTheDuration(long durationMs, long searchEndMs, long callEndMs) {
        RunDeadline deadline = new RunDeadline(durationMs, () -> elapsedMs);

        elapsedMs = searchEndMs - 1;
        assertThat(deadline.isExpired()).isFalse();
        elapsedMs = searchEndMs;
        assertThat(deadline.isExpired()).isTrue();
        assertThat(elapsedMs + deadline.getCallTimeoutMs()).isEqualTo(callEndMs);
    }

    @Test
    void aLargeAnswerEndsTheSearchEarlier() {
        RunDeadline deadline = new RunDeadline(300_000, () -> 250_000);

        deadline.reserveExportTime(1_000_000);
        assertThat(deadline.isExpired()).isFalse();
        deadline.reserveExportTime(20_000_000);
        assertThat(deadline.isExpired()).isTrue();
    }

    @Test
    void aCallAfterTheDurationStillHasTimeForAnAnswer() {
        assertThat(new RunDeadline(1, () -> 60_000).getCallTimeoutMs()).isEqualTo(4_000);
    }

    @Test
    void theRunsWithoutFaultsEndWhenTheSearchMust() {
        assertThat(new RunDeadline(40_000, () -> 2_000).getStartTimeoutMs()).isEqualTo(30_000);
        assertThat(new RunDeadline(40_000, () -> 39_000).getStartTimeoutMs()).isEqualTo(4_000);
        assertThat(new RunDeadline(0, () -> 2_000).getStartTimeoutMs()).isZero();
    }

    /** The clock stops where the polls must begin to end the read within the duration. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBlockedReadEndsWithinAShortDuration() throws IOException {
        Pipe pipe = Pipe.open();
        AtomicLong clockMs = new AtomicLong();
        RunDeadline deadline = new RunDeadline(5_000, clockMs::get);

        try (Pipe.SourceChannel source = pipe.source();
                Pipe.SinkChannel unused = pipe.sink()) {
            assertThatThrownBy(() -> deadline.readInput(() -> {
                        clockMs.set(5_000 - BlockingCall.DETECTION_TIME_MS);
                        return Failable.call(() -> source.read(ByteBuffer.allocate(1)));
                    }))
                    .hasMessageContaining("before the input files");
        }
    }

    /** A named pipe without a writer blocks its reader in the call that opens it. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBlockedOpenEndsWithinAShortDuration(@TempDir Path directory) throws IOException, InterruptedException {
        Path pipe = directory.resolve("mesh.yaml");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        AtomicLong clockMs = new AtomicLong();
        RunDeadline deadline = new RunDeadline(5_000, clockMs::get);

        assertThatThrownBy(() -> deadline.readInput(() -> {
                    clockMs.set(5_000 - BlockingCall.DETECTION_TIME_MS);
                    return MeshFile.readText(pipe);
                }))
                .hasMessageContaining("before the input files");

        // A writer releases the abandoned thread.
        new RandomAccessFile(pipe.toFile(), "rw").close();
    }

    @Test
    void aReaderThatIsNotBlockedMayOutlastAShortDuration() {
        Semaphore clockReads = new Semaphore(0);
        RunDeadline deadline = new RunDeadline(5_000, () -> {
            clockReads.release();
            return clockReads.availablePermits() <= 2 ? 0 : 19_000;
        });

        assertThat(deadline.readInput(() -> {
                    clockReads.acquireUninterruptibly(30);
                    return "text";
                }))
                .isEqualTo("text");
    }

    /** The clock advances by the interval of the polls at each of them. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aBlockedWriteFailsAtTheEndOfTheDuration() {
        CompletableFuture<Boolean> isWritable = new CompletableFuture<>();
        DeadlineWriter writer = new DeadlineWriter(new PrintWriter(new StringWriter() {
            @Override
            public void write(String text, int offset, int length) {
                assertThat(isWritable.join()).isTrue();
            }
        }));
        new RunDeadline(1_500, () -> elapsedMs += 100).limitWrites(writer);

        writer.println("result");

        assertThat(writer.checkError()).isTrue();
        assertThat(elapsedMs).isBetween(1_400L, 1_500L);
        isWritable.complete(true);
    }

    @Test
    void aWriteAfterTheDurationLosesNoText() {
        StringWriter text = new StringWriter();
        DeadlineWriter writer = new DeadlineWriter(new PrintWriter(text));
        new RunDeadline(1, () -> 60_000).limitWrites(writer);

        Thread.currentThread().interrupt();
        writer.print("result");

        assertThat(Thread.interrupted()).isTrue();
        assertThat(writer.checkError()).isFalse();
        assertThat(text).hasToString("result");
    }

    @Test
    void aDurationOfZeroNeverExpires() {
        assertThat(new RunDeadline(0, () -> Long.MAX_VALUE / 4).isExpired()).isFalse();
    }

    @Test
    void firstCallIsRepeatedThroughAnOutageUntilTheSearchMustEnd() {
        assertThat(callThroughOutage(600_000, 300_000)).isEqualTo(300_000);
        assertThatThrownBy(() -> callThroughOutage(600_000, 700_000)).isInstanceOf(UnavailableException.class);
        assertThatThrownBy(() -> callThroughOutage(0, 40_000)).isInstanceOf(UnavailableException.class);
    }

    /** Returns the time of the answer, if each call takes 20 s. */
    private static long callThroughOutage(long durationMs, long outageMs) {
        AtomicLong timeMs = new AtomicLong();
        return new RunDeadline(durationMs, timeMs::get)
                .repeatFirstCall(
                        () -> {
                            if (timeMs.addAndGet(20_000) < outageMs) {
                                throw new UnavailableException("no leader");
                            }
                            return timeMs.get();
                        },
                        () -> true,
                        new PrintWriter(Writer.nullWriter()));
    }
}
