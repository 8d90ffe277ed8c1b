package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;

/** The ids that the reports of a campaign's parts offer for acceptance: those of findings, of problems and of earlier requests. */
final class AcceptableIds {
    private final List<CampaignDirectory> parts;
    /** An id differs from its entry's only for a finding that needs no fault. One that needs none in only some parts has two. */
    private final Map<String, Set<String>> entryIdsById = new TreeMap<>();

    private final Map<String, Set<CampaignDirectory>> partsByEntryId = new HashMap<>();
    private final Set<String> requestIds = new HashSet<>();

    AcceptableIds(List<CampaignDirectory> parts) {
        this.parts = parts;
        parts.forEach(this::addIds);
    }

    private void addIds(CampaignDirectory part) {
        List<FindingRecord> carried = Comparison.read(part).stream()
                .flatMap(comparison -> comparison.changes().stream())
                .filter(Change::needsAcceptance)
                .map(Change::finding)
                .toList();
        Stream.concat(part.readResult().findings().stream(), carried.stream()).forEach(finding -> {
            String entryId = finding.faults().size() == 0 ? Acceptance.computeFaultFreeId(finding) : finding.id();
            entryIdsById.computeIfAbsent(finding.id(), id -> new TreeSet<>()).add(entryId);
            addId(entryId, part);
        });
        ProblemFile.read(part).ifPresent(file -> file.problems().forEach(problem -> addId(problem.id(), part)));
        for (FindingRecord finding : carried) {
            String id = Acceptance.computeRequestId(finding.request());
            requestIds.add(id);
            addId(id, part);
        }
    }

    private void addId(String id, CampaignDirectory part) {
        entryIdsById.computeIfAbsent(id, key -> new TreeSet<>()).add(id);
        partsByEntryId.computeIfAbsent(id, key -> new LinkedHashSet<>()).add(part);
    }

    /**
     * Returns the ids of the entries for the only id that starts with {@code prefix}. A problem, or one of {@code entries}, may also
     * have an id of an earlier night.
     */
    Set<String> resolveId(Path path, String prefix, List<Acceptance> entries) {
        List<Set<String>> matches = entryIdsById.entrySet().stream()
                .filter(entry -> !prefix.isEmpty() && entry.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .distinct()
                .toList();
        if (matches.size() == 1) {
            return matches.get(0);
        }
        if (matches.isEmpty()
                && (prefix.startsWith(Problem.ID_PREFIX)
                        || entries.stream().map(Acceptance::id).anyMatch(prefix::equals))) {
            return Set.of(prefix);
        }
        throw new InputException(path + ": " + (matches.isEmpty() ? "unknown" : "ambiguous") + " id '" + prefix + "'; '"
                + Formats.formatShortCommand("show", path) + "' lists the problems");
    }

    /** Returns the parts that offer {@code entryId}, or all if none does. */
    List<CampaignDirectory> listParts(String entryId) {
        return List.copyOf(partsByEntryId.getOrDefault(entryId, new LinkedHashSet<>(parts)));
    }

    boolean isRequestId(String entryId) {
        return requestIds.contains(entryId);
    }
}
