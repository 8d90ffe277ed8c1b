package org.ldfi.report.compare;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.ldfi.model.Experiment;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.Comparison.Status;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * Compares a campaign with its baseline. A finding is resolved only on evidence that its fault set now passes: a
 * complete search that covers the set, or a rerun. Absence alone gives {@link Status#UNKNOWN}.
 */
public final class CampaignComparer {
    private static final Comparator<Change> CHANGE_ORDER = Comparator.comparing(Change::status)
            .thenComparing(change -> change.finding().faults());

    private final CampaignDirectory baseline;
    private final CampaignResult baselineResult;
    private final CampaignResult result;
    private final Coverage coverage;
    private final long coldExperimentCount;
    private final List<Change> presentChanges = new ArrayList<>();
    /** The baseline's open findings that the current campaign does not list. */
    private final List<Change> absentChanges;

    private final Set<String> failingSetIds = new HashSet<>();
    /** For an absent finding, the finding that now fails the request with a subset of its faults. */
    private final Map<String, String> maskingIdsById = new HashMap<>();

    private CampaignComparer(CampaignDirectory baseline, CampaignDirectory current) {
        this.baseline = baseline;
        this.baselineResult = baseline.readResult();
        this.result = current.readResult();
        SearchOptions options = current.readManifest().options();
        this.coverage = new Coverage(result, options);
        this.coldExperimentCount =
                WarmStart.readColdExperimentCount(options.warmStart().isEmpty() ? current : baseline);

        Map<String, Change> openChangesById = readOpenChanges();
        Coverage baselineCoverage =
                new Coverage(baselineResult, baseline.readManifest().options());
        Map<String, String> formerIdsById = FormerIds.findFormerIds(baseline, current);
        Set<String> presentIds = new HashSet<>(formerIdsById.values());
        for (FindingRecord finding : result.findings()) {
            presentIds.add(finding.id());
            Change earlier =
                    openChangesById.getOrDefault(finding.id(), openChangesById.get(formerIdsById.get(finding.id())));
            presentChanges.add(
                    earlier == null
                            ? createNewChange(finding, baselineCoverage)
                            : new Change(Status.ONGOING, finding, earlier.firstSeenAt(), ""));
        }
        openChangesById.keySet().removeAll(presentIds);
        this.absentChanges = List.copyOf(openChangesById.values());
        if (!absentChanges.isEmpty()) {
            FailingSetDiagram sets = current.readFailingSets();
            sets.countSets((label, size, count) -> failingSetIds.add(label.findingId()));
            absentChanges.forEach(change -> recordMaskingId(change.finding(), sets, options.requests()));
        }
    }

    /** Compares the campaigns. Reruns come from {@code current}'s stored comparison, or else from {@code source}. */
    public static Comparison compareCampaigns(
            CampaignDirectory baseline, CampaignDirectory current, TraceSource source) {
        CampaignComparer comparer = new CampaignComparer(baseline, current);
        List<Rerun> reruns =
                new ArrayList<>(Comparison.read(current).map(Comparison::reruns).orElse(List.of()));
        List<Experiment> experiments = new ArrayList<>(comparer.selectReruns());
        reruns.forEach(rerun -> experiments.remove(rerun.experiment()));
        String targetVersion = comparer.result.scope().targetVersion();
        source.mapTraces(experiments, trace -> Rerun.of(trace, targetVersion))
                .forEach(rerun -> rerun.ifPresent(reruns::add));
        return comparer.createComparison(reruns);
    }

    /**
     * Returns the experiments whose rerun would settle an unknown status. There are none after a budget or a cancellation
     * ended the campaign, and none with a fault that its options exclude.
     */
    private List<Experiment> selectReruns() {
        if (result.stopReason() != StopReason.COMPLETE) {
            return List.of();
        }
        return absentChanges.stream()
                .map(change -> change.finding().toExperiment())
                .filter(experiment -> coverage.findGap(experiment).isPresent()
                        && coverage.findExclusion(experiment.faults()).isEmpty())
                .toList();
    }

    private Comparison createComparison(List<Rerun> reruns) {
        List<Change> changes = new ArrayList<>(presentChanges);
        for (Change earlier : absentChanges) {
            Experiment experiment = earlier.finding().toExperiment();
            Optional<Rerun> rerun = reruns.stream()
                    .filter(candidate -> candidate.experiment().equals(experiment))
                    .findFirst();
            changes.add(judgeAbsence(earlier, rerun));
        }
        changes.sort(CHANGE_ORDER);
        return new Comparison(
                baseline.getPath().toString(),
                baselineResult.startedAt(),
                result.experimentCount(),
                coldExperimentCount,
                changes,
                reruns);
    }

    /** Returns the baseline's findings, with those of earlier campaigns that it did not show to be resolved. */
    private Map<String, Change> readOpenChanges() {
        Map<String, Change> changesById = new LinkedHashMap<>();
        Comparison.read(baseline).stream()
                .flatMap(comparison -> comparison.changes().stream())
                .filter(change -> change.status() != Status.RESOLVED)
                .forEach(change -> changesById.put(change.finding().id(), change));
        for (FindingRecord finding : baselineResult.findings()) {
            changesById.putIfAbsent(finding.id(), new Change(Status.NEW, finding, baselineResult.startedAt(), ""));
        }
        return changesById;
    }

    private Change createNewChange(FindingRecord finding, Coverage baselineCoverage) {
        String explanation = baselineCoverage
                .findGap(finding.toExperiment())
                .map(gap -> "The baseline may have missed it: " + gap + ".")
                .orElse("");
        return new Change(Status.NEW, finding, result.startedAt(), explanation);
    }

    private void recordMaskingId(FindingRecord finding, FailingSetDiagram sets, List<Request> requests) {
        int requestIndex = requests.indexOf(finding.request());
        sets.findSubsets(finding.faults()).stream()
                .filter(set -> requestIndex >= 0 && set.matchesRequest(finding.seed(), requestIndex))
                .findFirst()
                .ifPresent(set -> maskingIdsById.put(finding.id(), set.findingId()));
    }

    private Change judgeAbsence(Change earlier, Optional<Rerun> rerun) {
        FindingRecord finding = earlier.finding();
        if (rerun.isPresent() && rerun.get().findingId().equals(finding.id())) {
            Rerun run = rerun.get();
            return new Change(
                    Status.ONGOING,
                    run.evidenceDigest().isEmpty() ? finding : finding.withFailure(run.reason(), run.evidenceDigest()),
                    earlier.firstSeenAt(),
                    "It is outside this campaign's scope, and a rerun still fails.");
        }
        if (failingSetIds.contains(finding.id())) {
            return withStatus(earlier, Status.UNKNOWN, "This campaign predicted it, and ended before confirming it.");
        }
        String maskingId = maskingIdsById.getOrDefault(
                finding.id(), rerun.map(Rerun::findingId).orElse(""));
        if (!maskingId.isEmpty()) {
            return withStatus(
                    earlier, Status.UNKNOWN, "Its faults now trigger finding " + maskingId + ", which may hide it.");
        }
        Optional<String> gap = coverage.findGap(finding.toExperiment());
        if (gap.isEmpty()) {
            return withStatus(
                    earlier,
                    Status.RESOLVED,
                    "This campaign is complete up to size " + result.completeUpTo()
                            + " for its seed and request, and its fault set no longer fails.");
        }
        // A renamed step also makes the old set pass. Only a complete search would find the renamed set.
        if (rerun.isPresent()
                && (rerun.get().allFaultsInjected()
                        || coverage.findSizeGap(finding.faults()).isEmpty())) {
            return withStatus(earlier, Status.RESOLVED, "Its fault set, seed and request ran again and passed.");
        }
        return withStatus(earlier, Status.UNKNOWN, "This campaign does not cover it: " + gap.get() + ".");
    }

    private static Change withStatus(Change earlier, Status status, String explanation) {
        return new Change(status, earlier.finding(), earlier.firstSeenAt(), explanation);
    }
}
