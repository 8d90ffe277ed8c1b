package org.ldfi.report.compare;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Comparison.Status;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.solver.SearchOptions;

/** Corrects, by fault sets and symptoms, the statuses that {@link CampaignComparer} derives from ids. */
public final class ProfileComparer {
    private final FindingJudge judge;
    private final List<FindingProfile> earlierProfiles;
    private final Predicate<FaultSet> isInBaselineScope;

    public ProfileComparer(CampaignProfiles baseline, FindingJudge judge) {
        this.judge = judge;
        this.earlierProfiles = listComparableFindings(Comparison.createPending(baseline.getDirectory())).stream()
                .map(baseline::createProfile)
                .toList();
        SearchOptions options = baseline.getOptions();
        Coverage coverage = new Coverage(baseline.getResult(), options);
        boolean hasGivenFaults = judge.getProfiles()
                .getOptions()
                .filter()
                .given()
                .containsAll(options.filter().given());
        this.isInBaselineScope = faults ->
                hasGivenFaults && coverage.countFaults(faults) <= options.maxFaults() && coverage.canInject(faults);
    }

    /** Returns the findings of {@code pending} but those of releases before 0.4.0, which named calls and causes differently. */
    public static List<FindingRecord> listComparableFindings(Comparison pending) {
        return pending.changes().stream()
                .map(Change::finding)
                .filter(finding -> !finding.cause().hasEarlierFormat())
                .toList();
    }

    public Comparison refineComparison(Comparison comparison) {
        Map<String, Change> changesById = new LinkedHashMap<>();
        comparison.changes().forEach(change -> changesById.put(change.finding().id(), change));
        Set<String> renamedIds = new HashSet<>();
        CampaignProfiles profiles = judge.getProfiles();
        for (Change change : comparison.changes()) {
            if (!change.status().isFailing()) {
                continue;
            }
            FindingRecord finding = change.finding();
            List<FindingProfile> own = earlierProfiles.stream()
                    .filter(earlier -> earlier.id().equals(finding.id())
                            || change.inheritedIds().contains(earlier.id()))
                    .toList();
            List<FindingProfile> renamed = profiles.selectRenamedProfiles(finding, earlierProfiles);
            Decision decision = judge.compareProfiles(
                    finding,
                    new FindingJudge.Reference(
                            own, renamed, false, own.isEmpty() ? faults -> true : isInBaselineScope));
            if (change.status() != Status.NEW && !own.isEmpty()) {
                boolean isListed = profiles.getResult().findings().contains(finding);
                changesById.put(finding.id(), change.applyDecision("the baseline", decision, isListed));
            } else if (change.status() == Status.NEW && decision.isCovered()) {
                String earlierId = renamed.get(0).id();
                renamed.forEach(earlier -> renamedIds.add(earlier.id()));
                changesById.put(
                        finding.id(),
                        new Change(
                                Status.ONGOING,
                                finding,
                                changesById.getOrDefault(earlierId, change).firstSeenAt(),
                                "The baseline has its fault sets and symptoms under the id " + earlierId + "."));
            }
        }
        changesById
                .values()
                .removeIf(change -> renamedIds.contains(change.finding().id()) && !change.needsAcceptance());
        return comparison.withChanges(changesById.values());
    }
}
