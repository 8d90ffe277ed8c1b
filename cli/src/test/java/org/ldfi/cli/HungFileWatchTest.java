package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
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

    /** The kernel may wake a thread that waits for another process's lease, so its CPU time grows. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void openOfALeasedFileIsHung(@TempDir Path directory) throws Exception {
        Path file = Files.writeString(directory.resolve("campaign.json"), "{}");
        Process holder = new ProcessBuilder("python3", "-c", """
                import fcntl, signal, sys
                signal.signal(signal.SIGIO, signal.SIG_IGN)
                with open(sys.argv[1], "r+") as file:
                    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                    print("leased", flush=True)
                    sys.stdin.read()
                """, file.toString()).start();
        FutureTask<String> read = new FutureTask<>(() -> Files.readString(file));
        try (OutputStream unused = holder.getOutputStream()) {
            assertThat(holder.inputReader().readLine()).isEqualTo("leased");
            new Thread(read).start();

            await().forever().until(new HungFileWatch()::pollThreads);
        }

        assertThat(read.get()).isEqualTo("{}");
    }
}
