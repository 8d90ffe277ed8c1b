package org.ldfi.targets.services.process;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.ldfi.targets.external.ProcessTable;
import org.ldfi.targets.external.ProcessTree;
import org.ldfi.targets.services.proxy.Secrets;

/**
 * A command of the services file, whose output goes to a file. The file is emptied whenever it grows too large; a pipe
 * would close when the command exits, and end a daemon that it left running.
 *
 * @param label what the command is, such as {@code billing.0} or {@code reset}
 */
public record LoggedProcess(String label, ProcessTree tree, LogFile log, Future<?> truncation)
        implements AutoCloseable {
    private static final int MAX_EXCERPT_BYTES = 2000;
    /** The name of a credential may come long before the excerpt that holds the end of its value. */
    private static final int MAX_REDACTED_BYTES = 64 << 10;

    private static final long PAGE_BYTES = 4096;
    private static final long TRUNCATION_INTERVAL_MS = 100;
    private static final ScheduledExecutorService TRUNCATOR =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("log-truncator", true));

    public static LoggedProcess start(String label, ProcessBuilder builder, Path logDirectory) throws IOException {
        LogFile log = new LogFile(logDirectory);
        try {
            return new LoggedProcess(
                    label,
                    log.startWriter(builder),
                    log,
                    TRUNCATOR.scheduleWithFixedDelay(
                            log::limitSize, TRUNCATION_INTERVAL_MS, TRUNCATION_INTERVAL_MS, TimeUnit.MILLISECONDS));
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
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
        return ("the command of '" + label + "'" + state + "\n" + readRedactedLogEnd()).strip();
    }

    /** Returns the end of the output for a message. */
    String readRedactedLogEnd() throws IOException {
        String text = Secrets.maskCredentials(readLogEnd(MAX_REDACTED_BYTES));
        int excessCount = text.codePointCount(0, text.length()) - MAX_EXCERPT_BYTES;
        return text.substring(text.offsetByCodePoints(0, Math.max(0, excessCount)));
    }

    /** Returns the end of the output for a comparison, as of two build ids. Only values from the environment are masked. */
    public String readLogEnd() throws IOException {
        return readLogEnd(MAX_EXCERPT_BYTES);
    }

    private String readLogEnd(int maxByteCount) throws IOException {
        // The margin lets a secret be recognized that the start of the excerpt would cut in two.
        int byteCount = maxByteCount + Secrets.getMaxEncodedLength();
        byte[] bytes = log.readEnd(byteCount + 1);
        int skippedCount = bytes.length > byteCount ? 1 : 0;
        String text = new String(bytes, skippedCount, bytes.length - skippedCount, StandardCharsets.UTF_8);
        return Secrets.maskSecretsFrom(text, skippedCount == 0 ? 0 : Secrets.getMaxEncodedLength())
                .strip();
    }

    /** Returns the whole output, with its secrets. */
    public byte[] readLog() throws IOException {
        return log.readEnd(Integer.MAX_VALUE);
    }

    /** Returns the resident memory of the process and its children, or 0 where {@code /proc} does not tell. */
    long measureMemoryBytes() {
        return streamHandles().mapToLong(LoggedProcess::readResidentBytes).sum();
    }

    Stream<ProcessHandle> streamHandles() {
        Process process = tree.getProcess();
        return Stream.concat(Stream.of(process.toHandle()), ProcessTable.listDescendants(process).stream());
    }

    private static long readResidentBytes(ProcessHandle process) {
        try {
            String pageCounts = Files.readString(Path.of("/proc", Long.toString(process.pid()), "statm"));
            return Long.parseLong(pageCounts.split(" ", 3)[1]) * PAGE_BYTES;
        } catch (IOException e) {
            return 0;
        }
    }

    @Override
    public void close() {
        tree.close();
        truncation.cancel(false);
        log.close();
    }
}
