package org.ldfi.target.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.TimeUnit;
import org.ldfi.target.external.ProcessTree;

/**
 * A command of the services file, whose output goes to a file.
 *
 * @param label what the command is, such as {@code billing.0} or {@code reset}
 */
record LoggedProcess(String label, ProcessTree tree, Path logFile) implements AutoCloseable {
    private static final int MAX_EXCERPT_BYTES = 2000;

    static LoggedProcess start(String label, ProcessBuilder builder, Path logFile) throws IOException {
        builder.redirectErrorStream(true).redirectOutput(logFile.toFile());
        return new LoggedProcess(label, ProcessTree.start(builder), logFile);
    }

    /** Returns the exit code, or nothing if the process is still running after {@code timeout}. */
    OptionalInt awaitExit(Duration timeout) throws InterruptedException {
        Process process = tree.getProcess();
        return process.waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS)
                ? OptionalInt.of(process.exitValue())
                : OptionalInt.empty();
    }

    /** Returns whether the command has failed. One that exits with 0 may have left a daemon running. */
    boolean hasFailed() {
        return !tree.getProcess().isAlive() && tree.getProcess().exitValue() != 0;
    }

    /** Returns a first line that is the same whenever this failure repeats, and then the end of the output. */
    String describeFailure() throws IOException {
        Process process = tree.getProcess();
        String state = process.isAlive() ? " did not finish in time" : " exited with code " + process.exitValue();
        return ("the command of '" + label + "'" + state + "\n" + readLogEnd()).strip();
    }

    String readLogEnd() throws IOException {
        try (InputStream input = Files.newInputStream(logFile)) {
            input.skipNBytes(Math.max(0, Files.size(logFile) - MAX_EXCERPT_BYTES));
            return new String(input.readNBytes(MAX_EXCERPT_BYTES), StandardCharsets.UTF_8).strip();
        }
    }

    @Override
    public void close() {
        tree.close();
    }
}
