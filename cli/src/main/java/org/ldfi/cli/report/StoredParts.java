package org.ldfi.cli.report;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ldfi.cli.InterruptedRuns;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;

/**
 * An output directory of either layout, for the commands that read all its parts.
 *
 * @param parts those that have a result, in the order of the manifest
 */
public record StoredParts(Path path, List<CampaignDirectory> parts) {
    /** After an interrupted run, it first fetches the saved results and writes their reports. It starts no command. */
    public static StoredParts open(Path path, PrintWriter err) {
        Path campaignPath = InterruptedRuns.resolveCampaign(path);
        if (InterruptedRuns.recoverResults(campaignPath, err)) {
            InterruptedRuns.rewriteReports(campaignPath, err);
        }
        return new StoredParts(path, PartsDirectory.listCampaigns(path));
    }

    public Optional<PartsDirectory> findPartsDirectory() {
        return PartsDirectory.find(path);
    }

    /**
     * Returns every part that has the finding or the problem whose id starts with {@code idPrefix}; never none. The only part of an
     * undivided campaign is returned unchecked, since its own error lists the ids.
     *
     * @throws InputException unless exactly one id matches
     */
    public List<CampaignDirectory> listPartsWithId(String idPrefix) {
        if (findPartsDirectory().isEmpty()) {
            return parts;
        }
        Map<String, List<CampaignDirectory>> partsById = new TreeMap<>();
        for (CampaignDirectory part : parts) {
            streamIds(part)
                    .filter(id -> !idPrefix.isEmpty() && id.startsWith(idPrefix.toLowerCase(Locale.ROOT)))
                    .distinct()
                    .forEach(id -> partsById
                            .computeIfAbsent(id, key -> new ArrayList<>())
                            .add(part));
        }
        if (partsById.size() != 1) {
            throw new InputException(path + ": " + (partsById.isEmpty() ? "unknown" : "ambiguous") + " id '" + idPrefix
                    + "'; '" + Formats.formatShortCommand("show", path) + "' lists the problems");
        }
        return partsById.values().iterator().next();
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
