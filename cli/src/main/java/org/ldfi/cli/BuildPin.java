package org.ldfi.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.text.Formats;
import org.ldfi.targets.TargetSpec;
import org.ldfi.targets.build.BuildWatch;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * Keeps the results of an earlier build of a command or of services out of a verdict. Checksums can show that the code has
 * changed, but never that it has not: a library or an image may be anywhere. So results are reused only if the target also reports
 * the same version.
 */
final class BuildPin {
    private static final String PIN_FILE = "build-pin.json";
    private static final int FORMAT_VERSION = 4;

    private final boolean isCommand;
    private final BuildWatch watch;
    private final Content content;

    /** The keys of {@code readChecksums} are files that the target has read, and that its version does not cover. Its values are unused. */
    private record Content(
            int formatVersion,
            @Nullable String targetVersion,
            Map<String, String> checksums,
            Map<String, String> readChecksums) {}

    /** Pins the present build, which has just reported {@code version}. */
    BuildPin(TargetSpec spec, BuildWatch watch, @Nullable String version) {
        this.isCommand = spec instanceof TargetSpec.Command;
        this.watch = watch;
        watch.checkBuild(version == null);
        this.content = new Content(
                FORMAT_VERSION, version, version == null ? Map.of() : watch.computeAllChecksums(), Map.of());
    }

    /** A target that gave no answer shows no change of its build, so a search that it may resume must not be discarded. */
    static void checkNoVersionPinned(Path stateDirectory) {
        Content pinned = readContent(stateDirectory.resolve(PIN_FILE));
        if (pinned != null && pinned.targetVersion() != null) {
            throw new IncompleteException("the campaign resumes only after the target has reported its version;"
                    + " repeat the command, or choose another --output");
        }
    }

    /** Moves the results of {@code writer} aside unless they may be reused. A verdict on other services is refused. */
    void prepareDirectory(CampaignDirectoryWriter writer, Path stateDirectory, PrintWriter err) {
        CampaignDirectory directory = writer.getDirectory();
        CampaignResult result = directory.hasResult() ? directory.readResult() : null;
        if (result == null && !Files.exists(stateDirectory)) {
            return;
        }
        boolean isFinished = result != null && result.stopReason() == StopReason.COMPLETE;
        // A command's version may be a constant, so it never justifies repeating a verdict.
        String change = isCommand && isFinished
                ? "the target's code may have changed"
                : findChange(stateDirectory.resolve(PIN_FILE));
        if (change == null) {
            return;
        }
        if (!isCommand
                && result != null
                && (isFinished || isOtherVersion(result.scope().targetVersion()))) {
            throw new InputException(directory.getPath() + ": the directory holds a " + (isFinished ? "finished " : "")
                    + "campaign, but " + change + "; choose another --output");
        }
        err.println("Starting the search again: " + Formats.sanitizeText(change) + ". The earlier results are now in "
                + Formats.quotePath(writer.archiveCampaign()) + ".");
    }

    /** Stores the pin beside the results of a search, before that saves any, and again before the first result with {@code read_files}. */
    void writePin(Path stateDirectory) {
        watch.setInputListener(path -> writeContent(
                stateDirectory,
                new Content(
                        FORMAT_VERSION,
                        content.targetVersion(),
                        content.checksums(),
                        path == null ? Map.of() : Map.of(path, ""))));
    }

    /** Returns null if {@code pinFile} is missing or malformed. */
    private static @Nullable Content readContent(Path pinFile) {
        try {
            return JsonMapper.shared().readValue(pinFile, Content.class);
        } catch (JacksonException e) {
            return null;
        }
    }

    private static void writeContent(Path stateDirectory, Content content) {
        try {
            SyncedFiles.writeFile(
                    Files.createDirectories(stateDirectory).resolve(PIN_FILE),
                    output -> output.write(JsonMapper.shared().writeValueAsBytes(content)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isOtherVersion(@Nullable String version) {
        return version != null && content.targetVersion() != null && !version.equals(content.targetVersion());
    }

    private @Nullable String findChange(Path pinFile) {
        if (content.targetVersion() == null) {
            return isCommand
                    ? "the target's code may have changed; a target that reports a 'version' can resume"
                    : "the services' code may have changed; a 'build_id' command lets campaigns resume";
        }
        if (!Files.exists(pinFile)) {
            return "the earlier results are from a cluster or from another release of ldfi";
        }
        Content pinned = readContent(pinFile);
        if (pinned == null
                || pinned.checksums() == null
                || pinned.readChecksums() == null
                || pinned.formatVersion() != FORMAT_VERSION) {
            return pinFile + " is damaged";
        }
        if (!Objects.equals(pinned.targetVersion(), content.targetVersion())) {
            return "the target's version was '" + Objects.toString(pinned.targetVersion(), "") + "' and is '"
                    + content.targetVersion() + "'";
        }
        Map<String, String> checksums = pinned.checksums();
        return Stream.concat(checksums.keySet().stream(), content.checksums().keySet().stream())
                .filter(name ->
                        !Objects.equals(checksums.get(name), content.checksums().get(name)))
                .map(name -> name + " has changed")
                .findFirst()
                .or(() -> Stream.concat(
                                pinned.readChecksums().keySet().stream(),
                                Stream.ofNullable(watch.getUnversionedInput()))
                        .map(path -> "the target's version does not cover " + path + ", which it lists in 'read_files'")
                        .findFirst())
                .orElse(null);
    }
}
