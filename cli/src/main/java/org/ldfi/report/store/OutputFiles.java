package org.ldfi.report.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.ldfi.files.DirectoryLock;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;

/** The access to an output directory, which may come from someone else. Every writer locks it here, and every reader opens its files here. */
final class OutputFiles {
    private OutputFiles() {}

    /**
     * Creates and locks {@code directory}. A result or a report replaces a link of its name, so only the lock file and ldfi's subdirectories
     * could lead a write out of the directory.
     *
     * @throws InputException if one of those is a symbolic link or a special file, or holds one
     */
    static DirectoryLock acquireLock(Path directory) throws IOException {
        if (Files.isDirectory(directory)) {
            checkCampaignEntries(directory);
        }
        return DirectoryLock.acquire(directory);
    }

    /** Opens {@code file}, or the file that it links to. A device or a pipe might never end. */
    static InputStream openFile(Path file) throws IOException {
        if (!Files.readAttributes(file, BasicFileAttributes.class).isRegularFile()) {
            throw new InputException(file + ": not a regular file");
        }
        return Files.newInputStream(file);
    }

    private static void checkCampaignEntries(Path directory) throws IOException {
        visitEntries(directory, entry -> {
            String name = entry.getFileName().toString();
            if (name.equals(PartsDirectory.PARTS_DIRECTORY)) {
                visitDirectory(
                        entry,
                        parts -> visitEntries(parts, part -> visitDirectory(part, OutputFiles::checkCampaignEntries)));
            } else if (name.equals(DirectoryLock.FILE_NAME)
                    || name.equals(CampaignDirectory.STATE_DIRECTORY)
                    || name.endsWith(SyncedFiles.TEMPORARY_SUFFIX)) {
                checkTree(entry);
            }
        });
    }

    private static void checkTree(Path path) throws IOException {
        visitDirectory(path, directory -> visitEntries(directory, OutputFiles::checkTree));
    }

    private interface PathVisitor {
        void visitPath(Path path) throws IOException;
    }

    /** Visits {@code path} if it is a directory, and refuses it unless it is that or a regular file. */
    private static void visitDirectory(Path path, PathVisitor visitor) throws IOException {
        try {
            BasicFileAttributes attributes =
                    Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            if (attributes.isDirectory()) {
                visitor.visitPath(path);
            } else if (!attributes.isRegularFile()) {
                throw new InputException(
                        path + ": a symbolic link or a special file, through which ldfi does not write;"
                                + " delete it, or replace it with what it stands for");
            }
        } catch (NoSuchFileException e) {
            // The process that holds the lock has removed its temporary file.
        }
    }

    private static void visitEntries(Path directory, PathVisitor visitor) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
            for (Path entry : entries) {
                visitor.visitPath(entry);
            }
        }
    }
}
