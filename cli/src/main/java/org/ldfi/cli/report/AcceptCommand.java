package org.ldfi.cli.report;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Subcommand;
import org.ldfi.model.InputException;
import org.ldfi.report.PinnedAcceptances;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.FindingProfile;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.store.AtomicFiles;
import org.ldfi.report.text.Formats;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "accept",
        description = "Accept a finding or a problem with its present fault sets and symptoms.",
        footer = {
            "",
            "It writes the entry to FILE, and the fault sets and symptoms to FILE.lock. Commit both.",
            "A new entry needs --reason, --owner and --expires. An existing one keeps the values that you omit,",
            "and what it covered before."
        })
public final class AcceptCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Parameters(
            index = "1",
            paramLabel = "ID",
            description = "The id of a finding, of a problem, or of an obsolete request.")
    private String id;

    @Option(
            names = "--accepted",
            paramLabel = "FILE",
            required = true,
            description = "The file of accepted findings. It is created if it is missing.")
    private Path acceptedFile;

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why the finding does not fail the build.")
    private @Nullable String reason;

    @Option(names = "--owner", paramLabel = "NAME", description = "Who is responsible for it.")
    private @Nullable String owner;

    @Option(
            names = "--expires",
            paramLabel = "YYYY-MM-DD",
            description = "The last day, in UTC, on which the entry applies.")
    private @Nullable String expires;

    @Override
    public Integer call() {
        AcceptableIds ids = new AcceptableIds(StoredParts.open(path, getErr()).parts());
        ids.resolveId(path, id.toLowerCase(Locale.ROOT), readEntries()).forEach(entryId -> writeEntry(entryId, ids));
        return ExitCode.OK;
    }

    private List<Acceptance> readEntries() {
        return Files.exists(acceptedFile) ? AcceptedFindingsFile.read(acceptedFile) : List.of();
    }

    private void writeEntry(String entryId, AcceptableIds ids) {
        Acceptance acceptance = createEntry(
                entryId,
                readEntries().stream()
                        .filter(entry -> entry.id().equals(entryId))
                        .findFirst()
                        .orElse(null));
        Pin pin = ids.listParts(entryId).stream()
                .map(part -> PinnedAcceptances.createExplicitPin(DirectoryProfiles.open(part), acceptance))
                .reduce(new Pin(true, List.of(), Map.of()), Pin::mergePin);
        if (pin.findings().isEmpty() && !ids.isRequestId(entryId)) {
            throw new InputException(
                    path + ": no finding of release 0.4.0 or later belongs to the id '" + entryId + "'");
        }
        runExclusively(() -> writeFiles(acceptance, pin));
        long findingCount =
                pin.findings().stream().map(FindingProfile::id).distinct().count();
        getOut().println("Accepted " + entryId + " ("
                + (findingCount == 0 ? "an obsolete request" : Formats.formatCount(findingCount, "finding"))
                + ") until "
                + acceptance.expires() + ". Commit " + acceptedFile + " and " + LockFile.getPath(acceptedFile) + ".");
        if (pin.findings().stream().anyMatch(profile -> profile.knownSize() != null)) {
            getOut().println("The campaign has not searched all of its fault sets. If a later night finds others,"
                    + " accept it again from that night.");
        }
    }

    private void writeFiles(Acceptance acceptance, Pin pin) {
        LockFile lockFile = LockFile.read(acceptedFile, readEntries());
        lockFile.pins().merge(acceptance.id(), pin, Pin::mergePin);
        String text = AcceptedFindingsFile.formatWithEntry(acceptedFile, acceptance);
        // A pin without an entry has no effect, so the lock file is written first.
        lockFile.write(resolveLinks(LockFile.getPath(acceptedFile)));
        AtomicFiles.write(resolveLinks(acceptedFile), output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** Waits for this user's other {@code accept} commands. Both files are replaced, and no third belongs in the user's repository. */
    private static synchronized void runExclusively(Runnable action) {
        Path file = Path.of(
                System.getProperty("java.io.tmpdir"),
                "ldfi-accept-" + System.getProperty("user.name").hashCode());
        try (FileChannel channel = FileChannel.open(
                file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
            channel.lock();
            action.run();
        } catch (IOException e) {
            // One command needs no temporary directory. The action throws no checked exception, and may be repeated.
            action.run();
        }
    }

    /** An atomic write would replace a symbolic link, and leave the file that it names unchanged. */
    private static Path resolveLinks(Path file) {
        Path absolute = file.toAbsolutePath();
        try {
            return Files.exists(absolute)
                    ? absolute.toRealPath()
                    : absolute.resolveSibling(".").toRealPath().resolve(absolute.getFileName());
        } catch (IOException e) {
            throw new InputException(file + ": its directory is missing or cannot be read", e);
        }
    }

    private Acceptance createEntry(String entryId, @Nullable Acceptance existing) {
        Optional<Acceptance> defaults = Optional.ofNullable(existing);
        String entryReason = requireValue("--reason", reason, defaults.map(Acceptance::reason));
        String entryOwner = requireValue("--owner", owner, defaults.map(Acceptance::owner));
        String date = requireValue(
                "--expires", expires, defaults.map(entry -> entry.expires().toString()));
        try {
            Acceptance acceptance = new Acceptance(entryId, entryReason, entryOwner, LocalDate.parse(date));
            if (acceptance.isExpired(LocalDate.now(ZoneOffset.UTC))) {
                throw new InputException("--expires must be today or later, but the entry would expire on " + date);
            }
            return acceptance;
        } catch (DateTimeParseException e) {
            throw new InputException("--expires must be a date as YYYY-MM-DD, but is '" + date + "'", e);
        }
    }

    private static String requireValue(String option, @Nullable String value, Optional<String> defaultValue) {
        return Optional.ofNullable(value)
                .or(() -> defaultValue)
                .map(String::strip)
                .filter(text -> !text.isEmpty())
                .orElseThrow(() -> new InputException(
                        option + " is missing or empty; an entry needs --reason, --owner and --expires"));
    }
}
