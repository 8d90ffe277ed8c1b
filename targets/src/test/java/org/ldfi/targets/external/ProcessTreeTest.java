package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ProcessTreeTest {
    @TempDir
    Path directory;

    /** Runs its argument as a process tree until it is killed. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (ProcessTree tree = ProcessTree.start(new ProcessBuilder("sh", "-c", arguments[0]).inheritIO())) {
            tree.getProcess().waitFor();
        }
    }

    @ParameterizedTest
    @CsvSource({"sh server.sh &, true", "timeout 600 sh server.sh; true, false"})
    void everyProcessOfTheSessionGetsSigterm(String command, boolean exitsAtOnce) throws Exception {
        Files.writeString(
                directory.resolve("server.sh"), "trap ': >terminated; exit' TERM; sleep 600 & echo ready; wait");
        try (ProcessTree tree = ProcessTree.start(new ProcessBuilder("sh", "-c", command)
                .directory(directory.toFile())
                .redirectOutput(directory.resolve("output").toFile()))) {
            await().forever().until(() -> Files.size(directory.resolve("output")) > 0);
            if (exitsAtOnce) {
                tree.getProcess().waitFor();
            }
        }

        assertThat(directory.resolve("terminated")).exists();
    }

    @ParameterizedTest
    @CsvSource({"'', -", "timeout 600, ''", "setsid, ''", "setsid --fork, ''", "env -i setsid, ''"})
    void aTreeEndsWhenItsJvmIsKilled(String wrapper, String groupPrefix) throws Exception {
        assertEndsWithJvm(wrapper, groupPrefix);
    }

    private static void assertEndsWithJvm(String wrapper, String groupPrefix) throws Exception {
        Process jvm = new ProcessBuilder(
                        "setsid",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProcessTreeTest.class.getName(),
                        wrapper + " sh -c 'echo $$; exec sleep 600'; sleep 600")
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        ProcessHandle target =
                ProcessHandle.of(Long.parseLong(jvm.inputReader().readLine())).orElseThrow();
        try {
            assertThat(new ProcessBuilder("sh", "-c", "kill -s KILL -- " + groupPrefix + jvm.pid())
                            .start()
                            .waitFor())
                    .isZero();

            await().atMost(Duration.ofSeconds(30))
                    .until(() -> target.info().commandLine().isEmpty());
        } finally {
            target.destroyForcibly();
            jvm.destroyForcibly();
        }
    }
}
