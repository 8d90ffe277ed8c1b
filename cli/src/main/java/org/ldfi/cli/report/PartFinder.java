package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;

/** Finds the parts of a campaign that have a finding or a problem. */
public final class PartFinder {
    private PartFinder() {}

    /**
     * Returns the directories of the parts in {@code path} that have the id with {@code idPrefix}, or {@code path} itself if it has no parts.
     *
     * @throws InputException unless exactly one id matches
     */
    public static List<Path> listDirectories(Path path, String idPrefix) {
        if (PartsDirectory.find(path).isEmpty()) {
            return List.of(path);
        }
        Map<String, List<Path>> pathsById = new TreeMap<>();
        for (CampaignDirectory part : PartsDirectory.listCampaigns(path)) {
            streamIds(part)
                    .filter(id -> !idPrefix.isEmpty() && id.startsWith(idPrefix.toLowerCase(Locale.ROOT)))
                    .distinct()
                    .forEach(id -> pathsById
                            .computeIfAbsent(id, key -> new ArrayList<>())
                            .add(part.getPath()));
        }
        if (pathsById.size() != 1) {
            throw new InputException(path + ": " + (pathsById.isEmpty() ? "unknown" : "ambiguous") + " id '" + idPrefix
                    + "'; '" + Formats.formatShortCommand("show", path) + "' lists the problems");
        }
        return pathsById.values().iterator().next();
    }

    private static Stream<String> streamIds(CampaignDirectory part) {
        List<FindingRecord> findings = part.readResult().findings();
        return Stream.of(
                        findings.stream().map(FindingRecord::id),
                        findings.stream()
                                .filter(finding -> finding.faults().size() == 0)
                                .map(Acceptance::computeFaultFreeId),
                        Comparison.read(part).stream()
                                .flatMap(comparison -> comparison.changes().stream())
                                .filter(change -> change.status().isFailing())
                                .map(change -> change.finding().id()),
                        ProblemFile.read(part).stream()
                                .flatMap(file -> file.problems().stream())
                                .map(Problem::id))
                .flatMap(ids -> ids);
    }
}
