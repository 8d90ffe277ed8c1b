package org.ldfi.targets;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TargetDaemonIT {
    @Test
    void daemonOfATargetEndsWhenLdfiEndsNormally(@TempDir Path directory) throws Exception {
        Path pidFile = directory.resolve("pid");
        Path script = Files.writeString(directory.resolve("target.sh"), """
                setsid --fork sh -c 'echo $$; exec sleep 600' </dev/null 2>/dev/null | head -n 1 >"${0%/*}/pid"
                exec python3 -B examples/targets/shop.py
                """);

        LdfiProcess.runCommand(directory, "./ldfi", "inject", "--target-command", "sh " + script)
                .expectExitCode(0);

        List<ProcessHandle> daemons = ProcessHandle.of(
                        Long.parseLong(Files.readString(pidFile).strip()))
                .stream()
                .toList();
        try {
            await().atMost(Duration.ofSeconds(30))
                    .untilAsserted(() -> assertThat(daemons)
                            .noneMatch(daemon -> daemon.info().commandLine().isPresent()));
        } finally {
            daemons.forEach(ProcessHandle::destroyForcibly);
        }
    }
}
