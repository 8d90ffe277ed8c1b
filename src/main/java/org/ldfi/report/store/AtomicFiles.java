package org.ldfi.report.store;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.ldfi.model.InputException;

/** Replaces a file so that a crash leaves either the old content or the new. */
public final class AtomicFiles {
    static final String TEMPORARY_SUFFIX = ".ldfi-tmp";

    private AtomicFiles() {}

    /** Writes a file's content. It does not close the stream. */
    @FunctionalInterface
    public interface Content {
        void writeTo(OutputStream output) throws IOException;
    }

    public static void write(Path file, Content content) {
        Path temporaryFile = file.resolveSibling(
                "." + file.getFileName() + "." + ProcessHandle.current().pid() + TEMPORARY_SUFFIX);
        try {
            try (FileChannel channel = FileChannel.open(
                    temporaryFile,
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.WRITE)) {
                OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 16);
                content.writeTo(output);
                output.flush();
                channel.force(true);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
            try (FileChannel directory = FileChannel.open(file.toAbsolutePath().getParent())) {
                directory.force(true);
            }
        } catch (IOException e) {
            throw new InputException(file + ": cannot write the file: " + e, e);
        }
    }
}
