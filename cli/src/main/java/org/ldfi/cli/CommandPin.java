package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.store.CampaignDirectoryWriter;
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

    /** Moves the results of {@code writer} aside unless they may be resumed, and pins the present code. */
    void prepareDirectory(CampaignDirectoryWriter writer, Path stateDirectory, boolean isFinished, PrintWriter err) {
        String checksum = CodeFiles.ofCommand(Path.of(command.workingDirectory()), command.command())
                .computeChecksum();
        byte[] pin = (FORMAT_VERSION + " " + checksum + " " + version).getBytes(StandardCharsets.UTF_8);
        Path pinFile = stateDirectory.resolve(PIN_FILE);
        try {
            boolean isUnchanged = Files.exists(pinFile) && Arrays.equals(Files.readAllBytes(pinFile), pin);
            if (isFinished || (Files.exists(stateDirectory) && (version == null || !isUnchanged))) {
                Path archive = writer.archiveCampaign();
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
}
