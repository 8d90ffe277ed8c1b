package org.ldfi.report.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.ldfi.files.SyncedFiles;

/** Writes the files of an output directory. A failure, such as a full disk, is an {@link UncheckedIOException}. */
public final class AtomicFiles {
    private AtomicFiles() {}

    public static void write(Path file, SyncedFiles.ContentWriter content) {
        try {
            SyncedFiles.deleteTemporaryFiles(file);
            SyncedFiles.writeFile(file, content);
        } catch (IOException e) {
            throw createWriteError(file, e);
        }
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
