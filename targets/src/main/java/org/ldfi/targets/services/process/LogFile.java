package org.ldfi.targets.services.process;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.ldfi.targets.external.ProcessTree;

/**
 * The output of a command, in which no secret is masked. The file loses its name once the command has it open, so that not even a
 * power loss leaves it behind. Thread-safe.
 */
final class LogFile implements AutoCloseable {
    private static final long MAX_LOG_BYTES = 64 << 20;

    private final Path path;
    /** An interrupt of one reader would close a channel for all. */
    private final RandomAccessFile file;

    private boolean isClosed;

    LogFile(Path directory) throws IOException {
        path = Files.createTempFile(directory, "output", ".log");
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Call it once. */
    ProcessTree startWriter(ProcessBuilder builder) throws IOException {
        try {
            return ProcessTree.start(
                    builder.redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(path.toFile())));
        } finally {
            Files.deleteIfExists(path);
        }
    }

    synchronized void limitSize() {
        try {
            if (!isClosed && file.length() > MAX_LOG_BYTES) {
                file.setLength(0);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns no bytes if another thread has stopped the command meanwhile. */
    synchronized byte[] readEnd(int maxByteCount) throws IOException {
        if (isClosed) {
            return new byte[0];
        }
        long length = file.length();
        byte[] bytes = new byte[(int) Math.min(length, maxByteCount)];
        file.seek(length - bytes.length);
        // The command truncates the file if it redirects to /dev/stderr.
        return Arrays.copyOf(bytes, Math.max(0, file.read(bytes)));
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
