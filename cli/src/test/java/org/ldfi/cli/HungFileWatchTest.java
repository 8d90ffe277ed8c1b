package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HungFileWatchTest {
    /** A named pipe without a reader blocks its writer as a hung disk does. */
    @Test
    void blockedWriteIsHungUntilItReturns(@TempDir Path directory) throws Exception {
        Path pipe = directory.resolve("result.json");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        FutureTask<Path> write = new FutureTask<>(() -> Files.writeString(pipe, "{}"));
        HungFileWatch watch = new HungFileWatch();
        new Thread(write).start();

        int pollCount = 0;
        while (!watch.pollThreads() && !Thread.currentThread().isInterrupted()) {
            pollCount++;
        }

        assertThat(pollCount).isGreaterThanOrEqualTo(HungFileWatch.HUNG_POLL_COUNT);
        assertThat(Files.readString(pipe)).isEqualTo("{}");
        write.get();
    }
}
