package org.ldfi.report;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.model.Cause;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.CallSite;

/** Selects, by ids, each finding's entry in the accepted-findings file. {@link PinnedAcceptances} checks what the entry covers. */
final class AcceptanceTable {
    private final Map<String, List<Acceptance>> acceptancesByFindingId = new HashMap<>();
    /** The entries that name a former id which other defects may share. They accept nothing, and must be renewed. */
    private final Map<String, Acceptance> ambiguousAcceptancesByFindingId = new HashMap<>();

    private final Map<String, Acceptance> acceptancesById = new LinkedHashMap<>();
    private final Map<String, FindingRecord> counterFindingsById = new HashMap<>();
    private final Map<String, Pin> pinsById;
    private final Set<String> usedIds = new HashSet<>();
    private final LocalDate today;

    /**
     * A finding takes the entries for its id, for its problem, for a former id that is known to stand for its defect, and those whose
     * pin has it.
     *
     * @param changesById the comparison with the baseline, by finding id
     * @param calls every call that the target can make, or none if some are unknown
     */
    AcceptanceTable(
            StoredAcceptances stored,
            List<FindingRecord> findings,
            Map<String, Change> changesById,
            List<CallSite> calls,
            LocalDate today) {
        this.today = today;
        pinsById = stored.pins();
        ProblemGroups problems = new ProblemGroups(findings, calls);
        stored.accepted().forEach(acceptance -> acceptancesById.put(acceptance.id(), acceptance));
        Set<String> findingIds = findings.stream().map(FindingRecord::id).collect(Collectors.toSet());
        Map<String, String> renamedIdsById = findRenamedIds(findings, calls);
        // A finding with an exceeded maximum depends on the finding of that counter, so it comes later.
        for (FindingRecord finding : findings.stream()
                .sorted(Comparator.comparing(AcceptanceTable::hasTwoDefects))
                .toList()) {
            String entryId = ExceededMaximum.removeCounter(finding.cause()).computeId();
            List<String> ids = new ArrayList<>(List.of(finding.id(), entryId));
            Change change = changesById.get(finding.id());
            String formerProblemId = ProblemGroups.computeFormerProblemId(finding.cause());
            if (change != null && !change.inheritedIds().isEmpty()) {
                ids.addAll(change.inheritedIds());
                ids.add(formerProblemId);
            }
            Stream.ofNullable(renamedIdsById.get(entryId))
                    .filter(id -> !findingIds.contains(id))
                    .forEach(ids::add);
            // The problem of a finding depends on the campaign's other findings, and its pin does not.
            streamPinningEntries(finding.id()).map(Acceptance::id).forEach(ids::add);
            ids.addAll(problems.listProblemIds(finding));
            usedIds.addAll(ids);
            if (finding.faults().size() == 0) {
                streamEntries(ids)
                        .forEach(acceptance -> ambiguousAcceptancesByFindingId.putIfAbsent(finding.id(), acceptance));
                ids.clear();
                ids.add(Acceptance.computeFaultFreeId(finding));
                usedIds.addAll(ids);
            } else if (hasTwoDefects(finding)) {
                List<String> ownIds = List.of(finding.id(), ProblemGroups.computeOwnProblemId(finding));
                Optional<FindingRecord> counterFinding = ProblemGroups.findCounterFinding(finding, findings);
                counterFinding.ifPresent(counter -> counterFindingsById.put(finding.id(), counter));
                ids.removeIf(id -> !ownIds.contains(id)
                        && !counterFinding.map(this::isAccepted).orElseGet(() -> isPinnedWithCounter(id, finding)));
            }
            for (String id : finding.cause().withFormerId(formerProblemId).listFormerIds()) {
                Acceptance ambiguous = acceptancesById.get(id);
                if (ambiguous != null
                        && !findingIds.contains(id)
                        && ids.stream().noneMatch(acceptancesById::containsKey)) {
                    ambiguousAcceptancesByFindingId.put(finding.id(), ambiguous);
                    usedIds.add(id);
                }
            }
            acceptancesByFindingId.put(
                    finding.id(),
                    streamEntries(ids)
                            .sorted(Comparator.comparing(acceptance -> acceptance.isExpired(today)))
                            .toList());
        }
    }

    private Stream<Acceptance> streamEntries(List<String> ids) {
        return ids.stream().distinct().map(acceptancesById::get).filter(Objects::nonNull);
    }

    private Stream<Acceptance> streamPinningEntries(String findingId) {
        return acceptancesById.values().stream()
                .filter(acceptance ->
                        Stream.ofNullable(pinsById.get(acceptance.id())).anyMatch(pin -> pin.hasFinding(findingId)));
    }

    /** Returns whether the entry has pinned {@code finding}, and another entry the finding of its counter, which this campaign lacks. */
    private boolean isPinnedWithCounter(String entryId, FindingRecord finding) {
        Pin pin = pinsById.get(entryId);
        return pin != null
                && pin.hasFinding(finding.id())
                && Stream.ofNullable(pin.counterFindingIds().get(finding.id()))
                        .allMatch(id -> streamPinningEntries(id).anyMatch(entry -> !entry.isExpired(today)));
    }

    /** An entry for the failure of the request covers such a finding only if the counter's finding is accepted too. */
    static boolean hasTwoDefects(FindingRecord finding) {
        return ExceededMaximum.findCounter(finding.cause().mechanism()).isPresent();
    }

    /** Returns, by their ids, the former ids of the causes that were only renamed: in the root span, or in a service with one endpoint. */
    private static Map<String, String> findRenamedIds(List<FindingRecord> findings, List<CallSite> calls) {
        Map<String, Set<String>> endpointsByService = calls.stream()
                .collect(Collectors.groupingBy(
                        CallSite::toService, Collectors.mapping(CallSite::endpoint, Collectors.toSet())));
        Map<String, String> renamedIdsById = new HashMap<>();
        for (FindingRecord finding : findings) {
            Cause cause = ExceededMaximum.removeCounter(finding.cause());
            if (endpointsByService.getOrDefault(cause.service(), Set.of()).size() == 1) {
                renamedIdsById.put(cause.computeId(), cause.refineEndpoint("").computeId());
            } else if (cause.service().isEmpty()
                    && cause.subject().equals(FailurePath.ROOT_STEP)
                    && cause.formerId() != null) {
                renamedIdsById.put(cause.computeId(), cause.formerId());
            }
        }
        List<String> formerIds = List.copyOf(renamedIdsById.values());
        renamedIdsById.values().removeIf(id -> Collections.frequency(formerIds, id) > 1);
        return renamedIdsById;
    }

    /** Returns the first entry for {@code finding}, even if it has expired or may have been written for another defect. */
    @Nullable
    Acceptance findAcceptance(FindingRecord finding) {
        return acceptancesByFindingId.getOrDefault(finding.id(), List.of()).stream()
                .findFirst()
                .orElse(ambiguousAcceptancesByFindingId.get(finding.id()));
    }

    /** Returns the entries for {@code finding} that have not expired. */
    List<Acceptance> listValidAcceptances(FindingRecord finding) {
        return acceptancesByFindingId.getOrDefault(finding.id(), List.of()).stream()
                .filter(acceptance -> !acceptance.isExpired(today))
                .toList();
    }

    /** Returns the finding of the counter that {@code finding} also exceeds. */
    Optional<FindingRecord> findCounterFinding(FindingRecord finding) {
        return Optional.ofNullable(counterFindingsById.get(finding.id()));
    }

    boolean isAccepted(FindingRecord finding) {
        return !listValidAcceptances(finding).isEmpty();
    }

    List<Acceptance> getUnusedAcceptances() {
        return acceptancesById.values().stream()
                .filter(acceptance -> !usedIds.contains(acceptance.id()))
                .toList();
    }
}
