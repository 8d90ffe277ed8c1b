package org.ldfi.cli.report;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.Subcommand;
import org.ldfi.model.InputException;
import org.ldfi.report.PinnedAcceptances;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.FindingProfile;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.AtomicFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;
import org.ldfi.report.trace.CallSite;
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

    @Parameters(index = "1", paramLabel = "ID", description = "The id of a finding or of a problem.")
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
        StoredParts.open(path, getErr()).listPartsWithId(id).forEach(this::acceptFindings);
        return ExitCode.OK;
    }

    private void acceptFindings(CampaignDirectory directory) {
        List<Acceptance> entries =
                new ArrayList<>(Files.exists(acceptedFile) ? AcceptedFindingsFile.read(acceptedFile) : List.of());
        LockFile lockFile = LockFile.read(acceptedFile, entries);
        String entryId = resolveEntryId(directory, entries);
        Acceptance existing = entries.stream()
                .filter(entry -> entry.id().equals(entryId))
                .findFirst()
                .orElse(null);
        Acceptance acceptance = createEntry(entryId, existing);
        entries.remove(existing);
        // A finding takes one entry, so other entries for the same findings must not compete with this one.
        List<CallSite> modelCalls = DirectoryTraces.listModelCalls(directory);
        Map<String, FindingProfile> profilesById = new TreeMap<>();
        entries.add(acceptance);
        for (List<Acceptance> candidates : List.of(List.of(acceptance), entries)) {
            Stream.ofNullable(PinnedAcceptances.createPins(directory, candidates, modelCalls)
                            .get(entryId))
                    .flatMap(pin -> pin.findings().stream())
                    .forEach(profile -> profilesById.put(profile.id(), profile));
        }
        if (profilesById.isEmpty()) {
            throw new InputException(
                    path + ": no finding of release 0.4.0 or later belongs to the id '" + entryId + "'");
        }
        lockFile.pins().merge(entryId, new Pin(true, List.copyOf(profilesById.values())), Pin::mergePin);
        String text = AcceptedFindingsFile.formatWithEntry(acceptedFile, acceptance);
        // A pin without an entry has no effect, so the lock file is written first.
        lockFile.write(acceptedFile);
        AtomicFiles.write(acceptedFile.toAbsolutePath(), output -> output.write(text.getBytes(StandardCharsets.UTF_8)));
        getOut().println("Accepted " + entryId + " (" + Formats.formatCount(profilesById.size(), "finding") + ") until "
                + acceptance.expires() + ". Commit " + acceptedFile + " and " + LockFile.getPath(acceptedFile) + ".");
    }

    private String resolveEntryId(CampaignDirectory directory, List<Acceptance> entries) {
        String givenId = id.toLowerCase(Locale.ROOT);
        if (givenId.startsWith(Problem.ID_PREFIX)
                || directory.readResult().findings().stream()
                        .map(Acceptance::computeFaultFreeId)
                        .anyMatch(givenId::equals)) {
            return givenId;
        }
        // An entry may have an id that its finding had on an earlier night.
        if (entries.stream().map(Acceptance::id).anyMatch(givenId::equals)
                && directory.readResult().findings().stream()
                        .map(FindingRecord::id)
                        .noneMatch(givenId::equals)) {
            return givenId;
        }
        FindingRecord finding = Comparison.readFinding(directory, givenId);
        return finding.faults().size() == 0 ? Acceptance.computeFaultFreeId(finding) : finding.id();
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
