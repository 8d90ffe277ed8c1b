package org.ldfi.report;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.FindingRecord;

/** Matches the entries of the accepted-findings file with a campaign's findings. */
final class AcceptanceTable {
    private final Map<String, Acceptance> acceptancesByFindingId = new HashMap<>();
    private final List<Acceptance> unusedAcceptances;
    private final LocalDate today;

    /**
     * A finding takes the entry for its id, its former id or its problem, and prefers one that has not expired. While a former
     * id still names a finding, another cause that shared it is not accepted.
     */
    AcceptanceTable(
            List<Acceptance> acceptances, List<FindingRecord> findings, ProblemGroups problems, LocalDate today) {
        this.today = today;
        Map<String, Acceptance> acceptancesById = new HashMap<>();
        acceptances.forEach(acceptance -> acceptancesById.put(acceptance.id(), acceptance));
        Set<String> findingIds = findings.stream().map(FindingRecord::id).collect(Collectors.toSet());
        Set<String> usedIds = new HashSet<>();
        for (FindingRecord finding : findings) {
            List<String> ids = new ArrayList<>(List.of(finding.id()));
            Stream.ofNullable(finding.cause().formerId())
                    .filter(id -> !findingIds.contains(id))
                    .forEach(ids::add);
            ids.addAll(problems.listProblemIds(finding));
            usedIds.addAll(ids);
            ids.stream()
                    .map(acceptancesById::get)
                    .filter(Objects::nonNull)
                    .min(Comparator.comparing(acceptance -> acceptance.isExpired(today)))
                    .ifPresent(acceptance -> acceptancesByFindingId.put(finding.id(), acceptance));
        }
        unusedAcceptances = acceptances.stream()
                .filter(acceptance -> !usedIds.contains(acceptance.id()))
                .toList();
    }

    /** Returns the entry for {@code finding}, even if it has expired. */
    @Nullable
    Acceptance findAcceptance(FindingRecord finding) {
        return acceptancesByFindingId.get(finding.id());
    }

    boolean isAccepted(FindingRecord finding) {
        Acceptance acceptance = findAcceptance(finding);
        return acceptance != null && !acceptance.isExpired(today);
    }

    List<Acceptance> getUnusedAcceptances() {
        return unusedAcceptances;
    }
}
