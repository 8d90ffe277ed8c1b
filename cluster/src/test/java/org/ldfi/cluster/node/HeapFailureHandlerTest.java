package org.ldfi.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.apache.ratis.util.ExitUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapFailureHandlerTest {
    @ParameterizedTest
    @CsvSource({"FULL_HEAP, 4", "WRAPPED_ERROR, 4", "OTHER_EXCEPTION, 0"})
    void onlyAThreadThatRunsOutOfMemoryHaltsTheProcess(Failure failure, int expectedExitCode)
            throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx16m",
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Failure.class.getName(),
                        failure.name())
                .redirectErrorStream(true)
                .start();

        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isEqualTo(expectedExitCode);
    }

    /** The main class of a process that starts as a coordinator does, and then loses one thread. */
    enum Failure {
        FULL_HEAP,
        WRAPPED_ERROR,
        OTHER_EXCEPTION;

        private static Object[] retainedList = {};

        public static void main(String[] arguments) throws InterruptedException {
            HeapFailureHandler.installHandler();
            ExitUtils.disableSystemExit();
            Thread thread = new Thread(valueOf(arguments[0])::throwFailure);
            thread.start();
            thread.join();
            retainedList = null;
        }

        private void throwFailure() {
            while (this == FULL_HEAP) {
                retainedList = new Object[] {retainedList};
            }
            throw new IllegalStateException("injected", this == WRAPPED_ERROR ? new OutOfMemoryError() : null);
        }
    }
}
