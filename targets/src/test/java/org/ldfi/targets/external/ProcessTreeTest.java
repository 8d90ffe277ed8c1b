package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ProcessTreeTest {
    private static final String JAVA =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    @TempDir
    Path directory;

    /** Runs its argument as a process tree until it is killed, or until the file {@code close} exists. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        try (ProcessTree tree = ProcessTree.start(new ProcessBuilder("sh", "-c", arguments[0]).inheritIO())) {
            tree.getProcess().waitFor();
            await().forever().until(() -> !tree.hasOwnSession());
            Files.writeString(Path.of("ended"), "");
            await().forever().until(() -> Files.exists(Path.of("close")));
        }
    }

    /** In a pid namespace of its own, the script can choose the next pid. */
    @Test
    void aSessionThatReusesThePidSurvivesTheKillOfTheJvm() throws Exception {
        assertUnrelatedSessionSurvives("""
                "$@" 'setsid --fork sh -c "echo \\$\\$ >daemon; exec sleep 600"; sleep 1; echo $$ >leader' & jvm=$!
                until [ -s daemon ] && [ -s leader ] && [ ! -e "/proc/$(cat leader)" ]; do sleep 0.1; done
                leader=$(cat leader)
                until [ "$!" = "$leader" ]; do echo $((leader - 1)) >/proc/sys/kernel/ns_last_pid; setsid sleep 600 & done
                until grep -q ^sleep "/proc/$leader/cmdline"; do sleep 0.1; done
                kill -s KILL $jvm
                while grep -qs . "/proc/$(cat daemon)/cmdline"; do sleep 0.1; done
                kill -s TERM $leader
                wait $leader
                """);
    }

    /** The unrelated session is that of a daemon, whose leader has exited. */
    @ParameterizedTest
    @ValueSource(strings = {"kill -s KILL $jvm", "touch close"})
    void aSessionWithoutALeaderThatReusesThePidGetsNoSignal(String endCommand) throws Exception {
        assertUnrelatedSessionSurvives("""
                "$@" 'echo $$ >leader' & jvm=$!
                until [ -e ended ]; do sleep 0.1; done
                # Start times have a resolution of 10 ms.
                sleep 0.1
                leader=$(cat leader)
                mkfifo input
                until [ -e started ]; do
                  echo $((leader - 1)) >/proc/sys/kernel/ns_last_pid
                  setsid sh -c '[ $$ = $0 ] && { (read -r line <input; echo "$line" >output) & touch started; }' $leader
                done
                exec 3>input
                %s
                wait $jvm
                while grep -qs 'LDFI_PROCESS_TRE[E]' /proc/[0-9]*/cmdline; do sleep 0.1; done
                (echo 143 >&3) || exit 1
                until [ -s output ]; do sleep 0.1; done
                exit $(cat output)
                """.formatted(endCommand));
    }

    /** {@code scriptText} gets the command of {@link #main}, and must exit with 143. */
    private void assertUnrelatedSessionSurvives(String scriptText) throws Exception {
        String unshare = "unshare --map-root-user --pid --kill-child --mount-proc ";
        assumeTrue(new ProcessBuilder("sh", "-c", unshare + "sh -c 'echo 9 >/proc/sys/kernel/ns_last_pid'")
                        .start()
                        .waitFor()
                == 0);
        Files.writeString(directory.resolve("reuse.sh"), scriptText);

        Process script = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec " + unshare + "sh reuse.sh \"$@\"",
                        "sh",
                        JAVA,
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ProcessTreeTest.class.getName())
                .directory(directory.toFile())
                .start();
        try {
            assertThat(script.waitFor())
                    .as("128 + the signal that ended the unrelated session")
                    .isEqualTo(143);
        } finally {
            script.destroyForcibly();
        }
    }

    @ParameterizedTest
    @CsvSource({
        "sh server.sh &, true",
        "env -i sh server.sh &, true",
        "(sleep 0.5; sh server.sh &) &, true",
        "timeout 600 sh server.sh; true, false"
    })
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
                        JAVA,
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
