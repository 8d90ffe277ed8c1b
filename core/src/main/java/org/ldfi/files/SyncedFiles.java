package org.ldfi.files;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** File operations that survive a power loss. */
public final class SyncedFiles {
    /** Ends the name of the file that a crash during {@link #writeFile} leaves. */
    public static final String TEMPORARY_SUFFIX = ".tmp";

    private static final int BUFFER_BYTES = 1 << 16;

    private SyncedFiles() {}

    /** Writes the content of a file. */
    public interface ContentWriter {
        void write(OutputStream output) throws IOException;
    }

    /**
     * Replaces {@code file} atomically. After a failure, the previous content remains. Overlapping calls use separate
     * temporary files.
     */
    public static void writeFile(Path file, ContentWriter writer) throws IOException {
        writeAndRename(createTemporaryFile(file), file, writer, StandardCopyOption.ATOMIC_MOVE);
    }

    /**
     * Creates {@code file} with its whole content, readable by its owner alone.
     *
     * @throws FileAlreadyExistsException if {@code file} exists when the content has been written
     */
    public static void createPrivateFile(Path file, ContentWriter writer) throws IOException {
        writeAndRename(createTemporaryFile(file, toAttribute("rw-------")), file, writer);
    }

    private static void writeAndRename(Path temporaryFile, Path file, ContentWriter writer, CopyOption... options)
            throws IOException {
        try {
            try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile), BUFFER_BYTES)) {
                writer.write(output);
            }
            syncFile(temporaryFile);
            Files.move(temporaryFile, file, options);
        } catch (IOException | RuntimeException | Error e) {
            // After a successful rename, the temporary name may belong to another writer.
            Files.deleteIfExists(temporaryFile);
            throw e;
        }
        syncFile(getParent(file));
    }

    /** Creates the first of {@code FILE.tmp}, {@code FILE.1.tmp} and so on that does not exist. */
    private static Path createTemporaryFile(Path file, FileAttribute<?>... attributes) throws IOException {
        for (int index = 0; ; index++) {
            String name = file.getFileName() + (index == 0 ? "" : "." + index) + TEMPORARY_SUFFIX;
            try {
                return Files.createFile(file.resolveSibling(name), attributes);
            } catch (FileAlreadyExistsException e) {
                // Another writer uses this name, or a crash has left it.
            }
        }
    }

    /** Returns whether {@code name} is that of a temporary file for the file named {@code fileName}. */
    public static boolean isTemporaryName(String name, String fileName) {
        return name.matches(Pattern.quote(fileName) + "(\\.\\d+)?" + Pattern.quote(TEMPORARY_SUFFIX));
    }

    /** Deletes what interrupted writes of {@code file} have left. The caller must exclude other writers. */
    public static void deleteTemporaryFiles(Path file) throws IOException {
        String fileName = file.getFileName().toString();
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(
                getParent(file), path -> isTemporaryName(path.getFileName().toString(), fileName))) {
            for (Path path : paths) {
                Files.delete(path);
            }
        }
    }

    /** Creates {@code directory} and its missing ancestors, and syncs the parent of each. Returns {@code directory}. */
    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(directory)) {
            Path parent = getParent(directory);
            if (!Files.exists(parent)) {
                createDirectories(parent);
            }
            Files.createDirectories(directory, attributes);
            syncFile(parent);
        }
        return directory;
    }

    /** Like {@link #createDirectories}; a new {@code directory} is accessible to its owner alone. */
    public static Path createPrivateDirectory(Path directory) throws IOException {
        return createDirectories(directory, toAttribute("rwx------"));
    }

    private static FileAttribute<?> toAttribute(String permissions) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    }

    private static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    /** Renames {@code source} atomically and syncs the directory of {@code destination}. */
    public static void moveFile(Path source, Path destination) throws IOException {
        Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
        syncFile(getParent(destination));
    }

    /** Syncs one file or directory. */
    public static void syncFile(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Syncs {@code root} and everything under it. */
    public static void syncTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                syncFile(path);
            }
        }
    }

    /** Deletes {@code root} and everything under it, if it exists. */
    public static void deleteTree(Path root) throws IOException {
        if (!Files.exists(root)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
