package org.ldfi.report;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.ExceededMaximum;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.CampaignProfiles;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.FindingProfile;
import org.ldfi.report.compare.Pin;
import org.ldfi.report.compare.ProfileComparer;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.CallSite;

/** Decides which findings are accepted: an id only selects an entry, and the entry's {@link Pin} must cover the finding. */
public final class PinnedAcceptances {
    /**
     * @param acceptance the finding's entry, even if it has expired
     * @param excess how the finding exceeds the pin of {@code acceptance}; otherwise empty
     */
    record Decision(@Nullable Acceptance acceptance, boolean accepted, String excess) {}

    private final List<Acceptance> validAcceptances;
    private final Map<String, Pin> pinsById;
    private final CampaignProfiles profiles;

    PinnedAcceptances(StoredAcceptances stored, CampaignProfiles profiles, LocalDate today) {
        this.validAcceptances = stored.accepted().stream()
                .filter(acceptance -> !acceptance.isExpired(today))
                .toList();
        this.pinsById = new TreeMap<>(stored.pins());
        this.profiles = profiles;
    }

    /** Returns, by the id of each entry that selects any, a pin of the findings that are open in {@code directory}. */
    public static Map<String, Pin> createPins(
            CampaignDirectory directory, List<Acceptance> acceptances, List<CallSite> modelCalls) {
        Comparison pending = Comparison.createPending(directory);
        List<FindingRecord> findings = ProfileComparer.listComparableFindings(pending);
        Map<String, Change> changesById = pending.changes().stream()
                .collect(Collectors.toMap(change -> change.finding().id(), change -> change));
        AcceptanceTable table = new AcceptanceTable(acceptances, findings, changesById, modelCalls, LocalDate.MIN);
        return createPins(table, findings, new CampaignProfiles(directory));
    }

    private static Map<String, Pin> createPins(
            AcceptanceTable table, List<FindingRecord> findings, CampaignProfiles profiles) {
        return findings.stream()
                .filter(table::isAccepted)
                .collect(Collectors.groupingBy(
                        finding -> Objects.requireNonNull(table.findAcceptance(finding))
                                .id(),
                        Collectors.collectingAndThen(
                                Collectors.mapping(profiles::createProfile, Collectors.toList()),
                                pinned -> new Pin(false, pinned))));
    }

    /** Pins each entry that has no pin yet to the findings that it selects. */
    void addMissingPins(AcceptanceTable table, List<FindingRecord> findings) {
        createPins(table, findings, profiles).forEach(pinsById::putIfAbsent);
    }

    Map<String, Pin> getPins() {
        return pinsById;
    }

    Decision decideAcceptance(AcceptanceTable table, FindingRecord finding) {
        Acceptance entry = table.findAcceptance(finding);
        boolean isSelected = table.isAccepted(finding);
        List<FindingProfile> own = entry != null && isSelected ? selectOwnProfiles(entry, finding) : List.of();
        Acceptance coveringEntry = isSelected ? entry : null;
        List<FindingProfile> renamed = new ArrayList<>();
        for (Acceptance other : AcceptanceTable.hasTwoDefects(finding) ? List.<Acceptance>of() : validAcceptances) {
            if (renamed.addAll(profiles.selectRenamedProfiles(finding, getProfiles(other))) && coveringEntry == null) {
                coveringEntry = other;
            }
        }
        if (coveringEntry == null) {
            return new Decision(entry, false, "");
        }
        return profiles.findExcess(finding, own, renamed, faults -> true)
                .map(excess -> new Decision(entry, false, isSelected ? excess : ""))
                .orElse(new Decision(coveringEntry, true, ""));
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
