package org.ldfi.report.compare;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Comparison.Rerun;
import org.ldfi.report.compare.Comparison.Status;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * Compares a campaign with its baseline. A finding is resolved only on evidence that its fault set now passes: a
 * complete search that covers the set, or a rerun. Absence alone gives {@link Status#UNKNOWN}.
 */
public final class CampaignComparer {
    static final Comparator<Change> CHANGE_ORDER = Comparator.comparing(Change::status)
            .thenComparing(change -> change.finding().faults());

    private final Comparison pending;
    private final Path path;
    private final CampaignResult result;
    private final Coverage coverage;
    private final FormerIds formerIdMatcher;
    private final long coldExperimentCount;
    private final List<Change> presentChanges = new ArrayList<>();
    /** The baseline's open findings that the current campaign does not list. */
    private final Map<String, Change> absentChangesById = new LinkedHashMap<>();

    private final Set<String> failingSetIds = new HashSet<>();
    /** For an absent finding, the finding that now fails the request with a subset of its faults. */
    private final Map<String, String> maskingIdsById = new HashMap<>();

    /** Read only if a finding is absent. */
    private @Nullable RunSettings settings;

    private CampaignComparer(Comparison pending, @Nullable CampaignDirectory baseline, CampaignDirectory current) {
        this.pending = pending;
        this.path = current.getPath();
        this.result = current.readResult();
        SearchOptions options = current.readManifest().options();
        this.coverage = new Coverage(result, options);
        this.coldExperimentCount =
                options.warmStart().isEmpty() ? result.experimentCount() : pending.coldExperimentCount();
        pending.changes()
                .forEach(change -> absentChangesById.put(change.finding().id(), change));
        Optional<Coverage> baselineCoverage = Optional.ofNullable(baseline)
                .map(directory -> new Coverage(
                        directory.readResult(), directory.readManifest().options()));
        this.formerIdMatcher = new FormerIds(baseline);
        Map<String, List<String>> formerIdsById = formerIdMatcher.findFormerIds(
                pending.changes().stream().map(Change::finding).toList(), current);
        Set<String> presentIds = new HashSet<>();
        for (FindingRecord finding : result.findings()) {
            List<String> formerIds = formerIdsById.getOrDefault(finding.id(), List.of());
            presentIds.add(finding.id());
            presentIds.addAll(formerIds);
            Change earlier = absentChangesById.get(finding.id());
            if (earlier == null && !formerIds.isEmpty()) {
                earlier = Objects.requireNonNull(absentChangesById.get(formerIds.get(0)));
                // A finding that unites several inherits no id, or the acceptance of one would cover the others.
                earlier = formerIds.size() == 1
                        ? earlier
                        : new Change(Status.ONGOING, finding, earlier.firstSeenAt(), "");
            }
            presentChanges.add(
                    earlier == null
                            ? createNewChange(finding, baselineCoverage)
                            : createOngoingChange(earlier, finding));
        }
        if (result.stopReason() != StopReason.COMPLETE) {
            keepFormerFindings(presentIds);
        }
        absentChangesById.keySet().removeAll(presentIds);
        if (!absentChangesById.isEmpty()) {
            settings = RunSettings.read(current.readManifest());
            keepIncomparableFindings(settings);
        }
        if (!absentChangesById.isEmpty()) {
            FailingSetDiagram sets = current.readFailingSets();
            sets.countSets((label, size, count) -> failingSetIds.add(label.findingId()));
            absentChangesById.values().forEach(change -> recordMaskingId(change.finding(), sets, options.requests()));
        }
    }

    /** The fix of {@code finding} says nothing about an earlier set that this campaign does not cover, so that set stays open, with one request. */
    private Change createOngoingChange(Change earlier, FindingRecord finding) {
        Change change = earlier.createSuccessor(Status.ONGOING, finding, "", false);
        if (!earlier.finding().id().equals(finding.id())
                || coverage.findGap(earlier.finding().toExperiment()).isEmpty()) {
            return change;
        }
        Set<FaultSet> openSets = new HashSet<>(Set.of(finding.faults()));
        return change.withOtherScopes(earlier.splitScopes().stream()
                .filter(scope -> openSets.add(scope.finding().faults()))
                .toList());
    }

    private void keepIncomparableFindings(RunSettings settings) {
        for (Change earlier : List.copyOf(absentChangesById.values())) {
            if (earlier.splitScopes().stream()
                    .allMatch(scope -> judgeSettings(scope, settings).isPresent())) {
                absentChangesById.remove(earlier.finding().id());
                presentChanges.add(judgeSettings(earlier, settings).orElseThrow());
            }
        }
    }

    /** Neither a search nor a rerun says anything about a finding of other settings. */
    private static Optional<Change> judgeSettings(Change earlier, RunSettings settings) {
        return Optional.ofNullable(earlier.settings())
                .flatMap(known -> known.findMismatch(settings, earlier.finding().faults()))
                .map(clause -> withStatus(earlier, Status.UNKNOWN, "This campaign does not cover it: " + clause + "."));
    }

    /** A finding of an earlier release among {@code presentIds} may also stand for defects that this campaign has not reached. */
    private void keepFormerFindings(Set<String> presentIds) {
        List<String> currentIds =
                result.findings().stream().map(FindingRecord::id).toList();
        absentChangesById.forEach((id, earlier) -> {
            if (earlier.finding().cause().hasEarlierFormat() && presentIds.contains(id) && !currentIds.contains(id)) {
                presentChanges.add(withStatus(
                        earlier,
                        Status.UNKNOWN,
                        "This former id may also stand for findings that this campaign has not reached."));
            }
        });
    }

    /** Compares the campaigns. Reruns come from {@code current}'s stored comparison, or else from {@code rerunner}. */
    public static Comparison compareCampaigns(
            CampaignDirectory baseline, CampaignDirectory current, Rerunner rerunner) {
        return new CampaignComparer(Comparison.createPending(baseline), baseline, current)
                .createComparison(current, rerunner);
    }

    /**
     * Returns the stored comparison of {@code current}, if it has one. One that is pending, outdated or short of reruns is
     * made again from the findings that it carries, so the baseline's directory need not exist.
     */
    public static Optional<Comparison> completeComparison(CampaignDirectory current, Rerunner rerunner) {
        return Comparison.read(current)
                .filter(stored -> stored.changes().stream().noneMatch(Change::rerunMissing))
                .or(() -> Comparison.readPending(current)
                        .map(pending ->
                                new CampaignComparer(pending, null, current).createComparison(current, rerunner)));
    }

    private Comparison createComparison(CampaignDirectory current, Rerunner rerunner) {
        RerunTable table = new RerunTable(current, coverage);
        table.collectEvidence(
                absentChangesById.values().stream()
                        .flatMap(change -> change.splitScopes().stream())
                        .flatMap(change ->
                                Stream.concat(Stream.of(change.finding()), Stream.ofNullable(change.maskedFinding())))
                        .map(FindingRecord::toExperiment)
                        .toList(),
                rerunner);
        List<Rerun> reruns = table.getReruns();
        Map<String, Change> changesById = new LinkedHashMap<>();
        presentChanges.forEach(change -> changesById.put(change.finding().id(), change));
        for (Change earlier : absentChangesById.values()) {
            RunSettings ownSettings = Objects.requireNonNull(settings);
            // A scope of other settings stays unknown, which must not hide one that still fails.
            List<Change> scopes = earlier.splitScopes().stream()
                    .sorted(Comparator.comparing(
                            scope -> judgeSettings(scope, ownSettings).isPresent()))
                    .toList();
            Change change = judgeScopes(scopes, ownSettings, table);
            changesById.putIfAbsent(change.finding().id(), change);
        }
        for (Rerun rerun : reruns) {
            boolean isListed = changesById.values().stream()
                    .anyMatch(change -> change.status().isFailing()
                            && change.finding().toExperiment().equals(rerun.experiment()));
            if (rerun.cause() != null && !rerun.isFaultFreeFailure() && !isListed) {
                changesById.putIfAbsent(
                        rerun.findingId(),
                        new Change(
                                Status.NEW,
                                createFinding(rerun),
                                result.startedAt(),
                                "It is outside this campaign's scope, and failed the rerun of an earlier finding."));
            }
        }
        return new Comparison(
                pending.baseline(),
                pending.baselineStartedAt(),
                result.experimentCount(),
                coldExperimentCount,
                changesById.values().stream().sorted(CHANGE_ORDER).toList(),
                reruns);
    }

    /** Returns the successor of the first of {@code scopes} that stays open, with the later ones, or else that of the last. */
    private Change judgeScopes(List<Change> scopes, RunSettings settings, RerunTable table) {
        Change earlier = scopes.get(0);
        Change change = judgeSettings(earlier, settings).orElseGet(() -> judgeAbsence(earlier, table));
        FindingRecord masked = earlier.maskedFinding();
        if (masked != null && isClosed(change)) {
            change = judgeAbsence(earlier.createSuccessor(Status.UNKNOWN, masked, "", false), table);
        }
        List<Change> laterScopes = scopes.subList(1, scopes.size());
        return isClosed(change) && !laterScopes.isEmpty()
                ? judgeScopes(laterScopes, settings, table)
                : change.withOtherScopes(laterScopes);
    }

    private static boolean isClosed(Change change) {
        return change.status() == Status.RESOLVED || change.obsolete();
    }

    /** Returns the finding of a failed rerun, which shows one set and one request. */
    private FindingRecord createFinding(Rerun rerun) {
        return createFinding(rerun, Objects.requireNonNull(rerun.cause()));
    }

    private FindingRecord createFinding(Rerun rerun, Cause cause) {
        Experiment experiment = rerun.experiment();
        return new FindingRecord(
                cause.computeId(),
                cause.kind(),
                rerun.reason(),
                cause,
                experiment.faults(),
                experiment.seed(),
                experiment.request(),
                0,
                1,
                1,
                1.0 / result.scope().requestCount(),
                rerun.evidenceDigest(),
                Formats.formatReplayCommand(path, cause.computeId()));
    }

    private Change createNewChange(FindingRecord finding, Optional<Coverage> baselineCoverage) {
        String explanation = baselineCoverage
                .flatMap(known -> known.findGap(finding.toExperiment()))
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

    private Change judgeAbsence(Change earlier, RerunTable table) {
        FindingRecord finding = earlier.finding();
        Experiment experiment = finding.toExperiment();
        List<Rerun> ownReruns = table.findReruns(experiment);
        Predicate<Rerun> isComparable =
                run -> !run.isFaultFreeFailure() || finding.faults().size() == 0;
        // The rerun of another finding can show this cause too.
        Optional<FindingRecord> sameFailure = Stream.concat(ownReruns.stream(), table.getReruns().stream())
                .filter(isComparable)
                .filter(run -> run.findingId().equals(finding.id()))
                .findFirst()
                .map(this::createFinding)
                .or(() -> ownReruns.stream()
                        .filter(isComparable.and(run -> run.cause() != null))
                        .flatMap(run -> findRenamedFailure(finding, run).stream())
                        .findFirst())
                .or(() -> Optional.of(finding).filter(table::hasStoredFailure));
        boolean isObsolete = table.hasObsoleteRequest(experiment);
        if (sameFailure.isPresent()
                && !table.hasObsoleteRequest(sameFailure.get().toExperiment())) {
            return earlier.createSuccessor(
                    Status.ONGOING,
                    sameFailure.get(),
                    "It is outside this campaign's scope, and a rerun still fails."
                            + (sameFailure.get().faults().size() == 0 ? describeRequestRemedy(sameFailure.get()) : ""),
                    false);
        }
        if (failingSetIds.contains(finding.id())) {
            return withStatus(earlier, Status.UNKNOWN, "This campaign predicted it, and ended before confirming it.");
        }
        String maskingId = maskingIdsById.getOrDefault(
                finding.id(),
                ownReruns.stream()
                        .filter(run -> run.cause() != null && !run.isFaultFreeFailure())
                        .map(Rerun::findingId)
                        .findFirst()
                        .orElse(""));
        if (!maskingId.isEmpty()) {
            return withStatus(
                    earlier, Status.UNKNOWN, "Its faults now trigger finding " + maskingId + ", which may hide it.");
        }
        Optional<String> gap = coverage.findGap(experiment);
        if (gap.isEmpty()) {
            return withStatus(
                    earlier,
                    Status.RESOLVED,
                    "This campaign is complete up to size " + result.completeUpTo()
                            + " for its seed and request, and its fault set no longer fails.");
        }
        // A renamed step or other routing also makes the old set pass, while the defect remains under another set.
        if (ownReruns.stream().anyMatch(run -> run.cause() == null && run.allFaultsInjected())) {
            return withStatus(earlier, Status.RESOLVED, "Its fault set, seed and request ran again and passed.");
        }
        if (table.isSearched(experiment)) {
            String search = " up to size " + experiment.faults().size() + " does not find it.";
            return isObsolete
                    ? earlier.markObsolete("Its request is obsolete, and a search of the nearest sampled request"
                            + search + describeProblem(ownReruns) + " Later campaigns do not inherit it.")
                    : withStatus(earlier, Status.RESOLVED, "A search of its seed and request" + search);
        }
        boolean isRerunMissing = table.needsRerun(experiment);
        String explanation = "This campaign does not cover it: " + gap.get() + "."
                + (isRerunMissing ? describeMissingEvidence(finding, table) : "");
        return earlier.createSuccessor(Status.UNKNOWN, finding, explanation, isRerunMissing);
    }

    private static String describeMissingEvidence(FindingRecord finding, RerunTable table) {
        Experiment experiment = finding.toExperiment();
        String problem = describeProblem(table.findReruns(experiment));
        boolean needsSearch = table.hasObsoleteRequest(experiment) || table.hasMissedFault(experiment);
        if (!problem.isEmpty() && !needsSearch) {
            return problem + describeRequestRemedy(finding);
        }
        return (needsSearch
                        ? " No rerun reached its faults, and no search for other sets finished."
                        : " No rerun gave an answer.")
                + (problem.isEmpty() ? " Accept it, or run" : " Run") + " a campaign with this baseline, --seed "
                + finding.seed() + " and --max-faults "
                + finding.faults().size()
                + (table.hasObsoleteRequest(experiment)
                        ? "."
                        : " on the request " + finding.request().attributes() + ".");
    }

    /** Returns a sentence on why the request of {@code reruns} does not work, or the empty string. */
    private static String describeProblem(List<Rerun> reruns) {
        return reruns.stream()
                .filter(Rerun::hasFailedRequest)
                .map(run -> (run.isProblem() ? " It cannot run again: " : " Its request fails with no fault injected: ")
                        + run.reason() + ".")
                .findFirst()
                .orElse("");
    }

    private static String describeRequestRemedy(FindingRecord finding) {
        return " If the request " + finding.request().attributes()
                + " is obsolete, leave it out of the sample and accept the id "
                + Acceptance.computeRequestId(finding.request()) + " for one campaign.";
    }

    /** Returns the record of {@code rerun}, a failed run of the experiment of {@code earlier}, if only its id is another. */
    private Optional<FindingRecord> findRenamedFailure(FindingRecord earlier, Rerun rerun) {
        FindingRecord finding = createFinding(rerun);
        // A single run lacks the model from which the inferred search took its cause.
        return FormerIds.hasFormerId(earlier, finding)
                        && earlier.reason().equals(finding.reason())
                        && !earlier.cause().hasEarlierFormat()
                ? Optional.of(createFinding(rerun, earlier.cause()))
                : Optional.of(finding).filter(successor -> formerIdMatcher.isRenamedRerun(earlier, successor));
    }

    private static Change withStatus(Change earlier, Status status, String explanation) {
        return earlier.createSuccessor(status, earlier.finding(), explanation, false);
    }
}
