package org.ldfi.cli.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class LocalHostPoolIT {
    @Test
    void aHostThatIsPausedDuringItsStartIsLeftOut() throws Exception {
        try (LocalHostPool pool = new LocalHostPool(2)) {
            FutureTask<List<InetSocketAddress>> addresses = new FutureTask<>(pool::getAddresses);
            new Thread(addresses).start();
            ProcessHandle host = await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(1))
                    .until(LocalHostPoolIT::findHost, Optional::isPresent)
                    .orElseThrow();
            try {
                new ProcessBuilder("sh", "-c", "kill -s STOP " + host.pid())
                        .start()
                        .waitFor();

                assertThat(addresses).succeedsWithin(Duration.ofMinutes(1));
                assertThat(addresses.get()).isNotEmpty();
            } finally {
                host.destroyForcibly();
            }
        }
    }

    private static Optional<ProcessHandle> findHost() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.info().commandLine().orElse("").contains("-XX:MaxRAMPercentage"))
                .findFirst();
    }
}
