package org.ldfi.report;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.CampaignProfiles;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Decision;
import org.ldfi.report.compare.FindingJudge;
import org.ldfi.report.compare.FindingProfile;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.compare.PinEvidence;
import org.ldfi.report.compare.ProfileComparer;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.FindingRecord;

/** Decides which findings are accepted: an id only selects an entry, and the entry's {@link Pin} must cover the finding. */
public final class PinnedAcceptances {
    /**
     * @param acceptance the finding's entry, even if it has expired
     * @param decision null unless a valid entry selects the finding
     */
    record Selection(
            @Nullable Acceptance acceptance, @Nullable Decision decision) {
        static final Selection NONE = new Selection(null, null);

        boolean hasDecision(Decision.Kind kind) {
            return decision != null && decision.kind() == kind;
        }
    }

    private final List<Acceptance> validAcceptances;
    private final Map<String, Pin> pinsById;
    private final FindingJudge judge;

    PinnedAcceptances(StoredAcceptances stored, FindingJudge judge, LocalDate today) {
        this.validAcceptances = stored.accepted().stream()
                .filter(acceptance -> !acceptance.isExpired(today))
                .toList();
        this.pinsById = new TreeMap<>(stored.pins());
        this.judge = judge;
    }

    /** Returns, by the id of each entry that selects any, a pin of the findings that are open in a campaign. */
    public static Map<String, Pin> createPins(CampaignProfiles profiles, List<Acceptance> acceptances) {
        Comparison pending = Comparison.createPending(profiles.getDirectory());
        List<FindingRecord> findings = ProfileComparer.listComparableFindings(pending);
        return findings.isEmpty()
                ? Map.of()
                : createPins(createTable(profiles, pending, acceptances), findings, profiles, Set.of());
    }

    /** Returns the pin that {@code ldfi accept} writes for {@code entry}. It does not depend on the other entries. */
    public static Pin createExplicitPin(CampaignProfiles profiles, Acceptance entry) {
        Comparison pending = Comparison.createPending(profiles.getDirectory());
        List<FindingRecord> findings = ProfileComparer.listComparableFindings(pending);
        // The findings of counters may be accepted later, and those that depend on them count only from then on.
        List<Acceptance> entries = Stream.concat(
                        findings.stream()
                                .flatMap(finding -> ProblemGroups.findCounterFinding(finding, findings).stream())
                                .map(counter -> new Acceptance(counter.id(), "", "", LocalDate.MAX)),
                        Stream.of(entry))
                .toList();
        AcceptanceTable table = createTable(profiles, pending, entries);
        PinEvidence evidence = PinEvidence.read(profiles.getDirectory());
        Pin pin = createPin(
                findings.stream()
                        .filter(finding -> table.listValidAcceptances(finding).contains(entry))
                        .sorted(Comparator.comparing(FindingRecord::id))
                        .toList(),
                findings,
                profiles);
        return new Pin(
                true,
                pin.findings().stream()
                        .map(profile -> evidence.addWitnesses(profile, profiles))
                        .toList(),
                pin.counterFindingIds());
    }

    private static AcceptanceTable createTable(
            CampaignProfiles profiles, Comparison pending, List<Acceptance> entries) {
        return new AcceptanceTable(
                new StoredAcceptances(entries, Map.of()),
                ProfileComparer.listComparableFindings(pending),
                pending.changes().stream()
                        .collect(Collectors.toMap(change -> change.finding().id(), change -> change)),
                profiles.getFacts().modelCalls(),
                LocalDate.MIN);
    }

    /** Returns the pins of the entries whose id is not in {@code pinnedIds}. */
    private static Map<String, Pin> createPins(
            AcceptanceTable table, List<FindingRecord> findings, CampaignProfiles profiles, Set<String> pinnedIds) {
        Function<FindingRecord, String> toEntryId =
                finding -> table.listValidAcceptances(finding).get(0).id();
        return findings.stream()
                .filter(finding -> table.isAccepted(finding) && !pinnedIds.contains(toEntryId.apply(finding)))
                .collect(Collectors.groupingBy(
                        toEntryId,
                        Collectors.collectingAndThen(
                                Collectors.toList(), pinned -> createPin(pinned, findings, profiles))));
    }

    private static Pin createPin(
            List<FindingRecord> pinned, List<FindingRecord> allFindings, CampaignProfiles profiles) {
        Map<String, String> counterFindingIds = new TreeMap<>();
        pinned.forEach(finding -> ProblemGroups.findCounterFinding(finding, allFindings)
                .ifPresent(counter -> counterFindingIds.put(finding.id(), counter.id())));
        return new Pin(false, profiles.createPinnedProfiles(pinned), counterFindingIds);
    }

    /** Pins each entry that has no pin yet to the findings that it selects. */
    void addMissingPins(AcceptanceTable table, List<FindingRecord> findings) {
        pinsById.putAll(createPins(table, findings, judge.getProfiles(), pinsById.keySet()));
    }

    Map<String, Pin> getPins() {
        return pinsById;
    }

    /** @param isFailing false if the finding is the baseline's, and its rerun gave no answer */
    Selection decideAcceptance(AcceptanceTable table, FindingRecord finding, boolean isFailing) {
        List<Acceptance> entries = table.listValidAcceptances(finding);
        List<FindingProfile> own = entries.stream()
                .flatMap(entry -> selectOwnProfiles(entry, finding).stream())
                .distinct()
                .toList();
        List<Acceptance> coveringEntries = new ArrayList<>(entries);
        List<FindingProfile> renamed = new ArrayList<>();
        for (Acceptance other : AcceptanceTable.hasTwoDefects(finding) ? List.<Acceptance>of() : validAcceptances) {
            if (renamed.addAll(judge.getProfiles().selectRenamedProfiles(finding, getProfiles(other)))) {
                coveringEntries.add(other);
            }
        }
        if (!coveringEntries.isEmpty()) {
            Decision decision = judge.comparePins(finding, own, renamed, isFailing)
                    .combineWith(judge.compareCounterPins(finding, own, listCounterProfiles(table, finding)));
            if (!entries.isEmpty() || decision.isCovered()) {
                return new Selection(coveringEntries.get(0), decision);
            }
        }
        return new Selection(table.findAcceptance(finding), null);
    }

    private List<FindingProfile> listCounterProfiles(AcceptanceTable table, FindingRecord finding) {
        return table.findCounterFinding(finding).stream()
                .flatMap(counter -> table.listValidAcceptances(counter).stream()
                        .flatMap(entry -> selectOwnProfiles(entry, counter).stream()))
                .toList();
    }

    private List<FindingProfile> selectOwnProfiles(Acceptance entry, FindingRecord finding) {
        List<String> ids = List.of(
                finding.id(), ExceededMaximum.removeCounter(finding.cause()).computeId());
        return getProfiles(entry).stream()
                .filter(profile -> !entry.id().startsWith(Problem.ID_PREFIX) || ids.contains(profile.id()))
                .toList();
    }

    private List<FindingProfile> getProfiles(Acceptance entry) {
        Pin pin = pinsById.get(entry.id());
        return pin == null ? List.of() : pin.findings();
    }
}
