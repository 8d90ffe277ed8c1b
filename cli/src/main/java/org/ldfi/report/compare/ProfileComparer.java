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
    /** The open sets that the baseline has only inherited, so that its profiles lack them. */
    private final List<FindingRecord> inheritedFindings;

    private final Predicate<FaultSet> isInBaselineScope;

    public ProfileComparer(CampaignProfiles baseline, FindingJudge judge) {
        this.judge = judge;
        Comparison pending = Comparison.createPending(baseline.getDirectory());
        this.earlierProfiles = listComparableFindings(pending).stream()
                .map(baseline::createProfile)
                .toList();
        this.inheritedFindings = pending.changes().stream()
                .flatMap(change -> change.otherScopes().stream())
                .map(Change::finding)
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
            FindingRecord finding = change.finding();
            boolean isListed = profiles.getResult().findings().contains(finding);
            if (!change.status().isFailing() || (!isListed && isInherited(finding))) {
                continue;
            }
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
                changesById.put(
                        finding.id(),
                        change.applyDecision("the baseline", decision, isListed).withWitnesses(decision.witnesses()));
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

    private boolean isInherited(FindingRecord finding) {
        return inheritedFindings.stream()
                .anyMatch(earlier -> earlier.id().equals(finding.id())
                        && earlier.toExperiment().equals(finding.toExperiment())
                        && earlier.reason().equals(finding.reason()));
    }
}
