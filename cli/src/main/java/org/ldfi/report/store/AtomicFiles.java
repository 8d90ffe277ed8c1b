package org.ldfi.report.store;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.ldfi.files.SyncedFiles;

/** Writes the files of an output directory. A failure, such as a full disk, is an {@link UncheckedIOException}. */
public final class AtomicFiles {
    /** A larger file takes longer to produce than to sync. */
    private static final long MAX_COMPARED_BYTES = 1 << 20;

    private AtomicFiles() {}

    /** A small file that has that content already only gets a new time, since a resume repeats the reports of up to 1,000 parts. */
    public static void write(Path file, SyncedFiles.ContentWriter content) {
        try {
            SyncedFiles.deleteTemporaryFiles(file);
            if (!Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS) || Files.size(file) > MAX_COMPARED_BYTES) {
                SyncedFiles.writeFile(file, content);
                return;
            }
            ByteArrayOutputStream buffer = new ByteArrayOutputStream();
            content.write(buffer);
            if (!Arrays.equals(buffer.toByteArray(), Files.readAllBytes(file)) || !touchFile(file)) {
                SyncedFiles.writeFile(file, buffer::writeTo);
            }
        } catch (IOException e) {
            throw createWriteError(file, e);
        }
    }

    /** CI servers ignore a test report that is older than their job. Returns false for a file of another user. */
    private static boolean touchFile(Path file) {
        return file.toFile().setLastModified(System.currentTimeMillis());
    }

    /** Deletes those of the files {@code names} that exist, in that order. */
    static void deleteFiles(Path directory, List<String> names) {
        try {
            for (String name : names) {
                Files.deleteIfExists(directory.resolve(name));
            }
            SyncedFiles.syncFile(directory);
        } catch (IOException e) {
            throw createWriteError(directory, e);
        }
    }

    static UncheckedIOException createWriteError(Path path, IOException cause) {
        return new UncheckedIOException("cannot write " + path + ": " + cause, cause);
    }
}
