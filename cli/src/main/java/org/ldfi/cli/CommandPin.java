package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.DirectoryLock;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.http.CodeFiles;

/**
 * Keeps the results of a target command's earlier code out of its verdict. A {@code version} may be a constant, so it never
 * justifies repeating a verdict, and a campaign resumes only if the files that the command names are unchanged too.
 *
 * @param version what the target reports now, if anything
 */
record CommandPin(TargetSpec.Command command, @Nullable String version) {
    private static final String PIN_FILE = "command-pin";
    private static final int FORMAT_VERSION = 3;
    private static final String ARCHIVE_PREFIX = "earlier-";

    /** Moves the results in {@code directory} aside unless they may be resumed, and pins the present code. */
    void prepareDirectory(Path directory, Path stateDirectory, boolean isFinished, PrintWriter err) {
        String checksum = CodeFiles.ofCommand(Path.of(command.workingDirectory()), command.command())
                .computeChecksum();
        byte[] pin = (FORMAT_VERSION + " " + checksum + " " + version).getBytes(StandardCharsets.UTF_8);
        Path pinFile = stateDirectory.resolve(PIN_FILE);
        try {
            boolean isUnchanged = Files.exists(pinFile) && Arrays.equals(Files.readAllBytes(pinFile), pin);
            if (isFinished || (Files.exists(stateDirectory) && (version == null || !isUnchanged))) {
                Path archive = archiveResults(directory, stateDirectory);
                err.println(
                        "Starting the search again: the target's code may have changed since the earlier results, which are now in "
                                + Formats.quotePath(archive)
                                + (version == null && !isFinished
                                        ? "; a target that reports a 'version' can resume."
                                        : "."));
            }
            Files.createDirectories(stateDirectory);
            SyncedFiles.writeFile(pinFile, output -> output.write(pin));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The state moves first, so that an interruption never leaves a finished search to be resumed. */
    private static Path archiveResults(Path directory, Path stateDirectory) throws IOException {
        int number = 1;
        while (Files.exists(directory.resolve(ARCHIVE_PREFIX + number))) {
            number++;
        }
        List<Path> entries;
        try (Stream<Path> listing = Files.list(directory)) {
            entries = listing.sorted(Comparator.comparing(entry -> !entry.equals(stateDirectory)))
                    .toList();
        }
        Path archive = Files.createDirectory(directory.resolve(ARCHIVE_PREFIX + number));
        for (Path entry : entries) {
            String name = entry.getFileName().toString();
            if (name.equals(CampaignDirectory.MANIFEST_FILE)) {
                Files.copy(entry, archive.resolve(name));
            } else if (!name.equals(DirectoryLock.FILE_NAME) && !name.startsWith(ARCHIVE_PREFIX)) {
                SyncedFiles.moveFile(entry, archive.resolve(name));
            }
        }
        return archive;
    }
}
