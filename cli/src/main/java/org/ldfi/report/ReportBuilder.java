package org.ldfi.report;

import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.PinnedAcceptances.Selection;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.CampaignProfiles;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.compare.Decision;
import org.ldfi.report.compare.FindingJudge;
import org.ldfi.report.compare.ProfileComparer;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.compare.StoredAcceptances;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.CallGraph;
import org.ldfi.report.map.ServiceMap;
import org.ldfi.report.map.ServiceMapBuilder;
import org.ldfi.report.owner.OwnerViewBuilder;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.problem.ProblemLocator;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.InferredLineageText;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.TargetModel;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Assembles a {@link Report} from an output directory, and stores there its diagnoses, comparison and pins. */
public final class ReportBuilder {
    private static final int MAX_SAMPLE_SET_COUNT = 12;
    private static final Diagnosis NO_DIAGNOSIS =
            Diagnosis.withoutTrace("The report holds traces for its first findings only; replay prints this one's.");

    /** The minimal sets of one finding for its own seed and request. */
    private static final class SetSummary {
        final FindingRecord finding;
        final SortedMap<Integer, Long> countsBySize = new TreeMap<>();
        final TreeSet<FaultSet> smallestSets = new TreeSet<>();

        SetSummary(FindingRecord finding) {
            this.finding = finding;
        }

        void addSample(FaultSet faults) {
            if (smallestSets.add(faults) && smallestSets.size() > MAX_SAMPLE_SET_COUNT) {
                smallestSets.pollLast();
            }
        }
    }

    private final Map<String, Change> changesById = new LinkedHashMap<>();
    private final StoredAcceptances acceptances;
    private final @Nullable CampaignDirectory baseline;
    private @Nullable Comparison comparison;
    private final LocalDate today;
    private final Map<String, Selection> selectionsById = new HashMap<>();

    /**
     * @param baseline null if only its findings are known, from {@code comparison}
     * @param today the date, in UTC, against which acceptances expire
     */
    public ReportBuilder(
            @Nullable Comparison comparison,
            @Nullable CampaignDirectory baseline,
            StoredAcceptances acceptances,
            LocalDate today) {
        this.baseline = baseline;
        this.comparison = comparison;
        this.today = today;
        if (comparison != null) {
            comparison
                    .changes()
                    .forEach(change -> changesById.put(change.finding().id(), change));
        }
        this.acceptances = acceptances;
    }

    /** @param profilesOpener gives the profiles of {@code directory} and of the baseline */
    public Report build(
            CampaignDirectory directory,
            TraceSource source,
            Rerunner rerunner,
            Function<CampaignDirectory, CampaignProfiles> profilesOpener,
            TargetModel model) {
        CampaignResult result = directory.readResult();
        List<CallSite> modelCalls = source.modelCalls().get();
        ProblemGroups groups = new ProblemGroups(result.findings(), modelCalls);
        AcceptanceTable accepted = new AcceptanceTable(acceptances, result.findings(), changesById, modelCalls, today);
        List<FindingRecord> findings = sortFindings(result.findings(), accepted::isAccepted);
        FailingSetDiagram sets = directory.readFailingSets();
        Map<String, SetSummary> summariesById = new LinkedHashMap<>();
        findings.forEach(finding -> summariesById.put(finding.id(), new SetSummary(finding)));
        // On millions of sets each of these takes about as long as the diagnoses, which they do not need.
        CompletableFuture<Void> summarizing = CompletableFuture.runAsync(() -> summarizeSets(sets, summariesById));
        CompletableFuture<FailingSetDiagram> setsOfAnyRequest = CompletableFuture.supplyAsync(sets::withoutRequests);
        ExperimentScan scan = ExperimentScan.read(directory);
        DiagnosisFile diagnoses = DiagnosisFileUpdater.updateFile(
                directory, groups.sortByProblem(findings), source, scan.faultFreeExperiments());
        summarizing.join();
        // Symptoms come from the diagnoses, so the statuses by id are final only now.
        CampaignProfiles baselineProfiles = baseline == null ? null : profilesOpener.apply(baseline);
        FindingJudge judge = new FindingJudge(profilesOpener.apply(directory), baselineProfiles, source, rerunner);
        if (comparison != null && baselineProfiles != null) {
            changesById.clear();
            new ProfileComparer(baselineProfiles, judge)
                    .refineComparison(comparison)
                    .changes()
                    .forEach(change -> changesById.put(change.finding().id(), change));
        }
        PinnedAcceptances pinned = new PinnedAcceptances(acceptances, judge, today);
        decideAcceptances(pinned, accepted, findings, true);
        List<Report.AbsentFinding> absentFindings = listAbsentFindings(directory, result, modelCalls, pinned);
        new StoredAcceptances(acceptances.accepted(), pinned.getPins()).write(directory);
        judge.writeEvidence(pinned.getPins().values());
        if (comparison != null) {
            comparison = comparison.withChanges(changesById.values());
            comparison.write(directory);
        }
        Predicate<FindingRecord> isAccepted = finding -> getSelection(finding).hasDecision(Decision.Kind.COVERED);
        findings = sortFindings(findings, isAccepted);
        List<Report.Entry> entries = findings.stream()
                .map(finding ->
                        createEntry(Objects.requireNonNull(summariesById.get(finding.id())), diagnoses, directory))
                .toList();
        CallGraph graph = new CallGraph(Stream.of(modelCalls, diagnoses.calls(), scan.realCalls())
                .flatMap(Collection::stream)
                .toList());

        List<Acceptance> unusedAcceptances = new ArrayList<>(accepted.getUnusedAcceptances());
        selectionsById.values().forEach(selection -> unusedAcceptances.remove(selection.acceptance()));
        List<Problem> problems = groups.rankProblems(
                findings,
                sets,
                result.scope().requestCount(),
                isAccepted,
                finding -> diagnoses.findDiagnosis(finding).orElse(NO_DIAGNOSIS));
        ProblemLocator locator = new ProblemLocator(model, modelCalls);
        Map<String, Report.Entry> entriesById = entries.stream()
                .collect(Collectors.toMap(entry -> entry.finding().id(), entry -> entry));
        Map<Problem, List<String>> servicesByProblem = new LinkedHashMap<>();
        for (Problem problem : problems) {
            servicesByProblem.put(
                    problem,
                    problem.findingIds().stream()
                            .map(id -> Objects.requireNonNull(entriesById.get(id)))
                            .flatMap(entry -> locator.listServices(groups, entry.finding(), entry.diagnosis()).stream())
                            .distinct()
                            .toList());
        }
        ServiceMap map = buildMap(directory, result, graph, setsOfAnyRequest.join(), scan, servicesByProblem);
        OwnerViewBuilder owners = new OwnerViewBuilder(
                model, map.services().stream().map(ServiceMap.Service::name).toList());
        servicesByProblem.forEach((problem, services) -> owners.addProblem(problem.id(), services));
        ProblemGroups allGroups = new ProblemGroups(
                changesById.values().stream().map(Change::finding).toList(), modelCalls);
        absentFindings.forEach(absent -> owners.addEarlierFinding(
                absent.finding().id(), locator.listServices(allGroups, absent.finding(), NO_DIAGNOSIS)));
        return new Report(
                result,
                problems,
                entries,
                comparison,
                map,
                unusedAcceptances,
                selectionsById.values().stream()
                        .map(Selection::acceptance)
                        .filter(acceptance -> acceptance != null && acceptance.isExpired(today))
                        .distinct()
                        .sorted(Comparator.comparing(Acceptance::id))
                        .toList(),
                absentFindings,
                owners.build(),
                groups.collectFormerProblems(Stream.of(baseline, directory)
                        .filter(Objects::nonNull)
                        .flatMap(known -> ProblemFile.readIfIntact(known).stream())
                        .toList()),
                InferredLineageText.describeServices(directory));
    }

    private List<FindingRecord> sortFindings(List<FindingRecord> findings, Predicate<FindingRecord> isAccepted) {
        return findings.stream()
                .sorted(Comparator.comparing(isAccepted::test)
                        .thenComparing(finding -> !isNewOrWorse(finding))
                        .thenComparingInt(finding -> finding.faults().size())
                        .thenComparingInt(finding -> -finding.affectedRequestCount()))
                .toList();
    }

    /**
     * Decides the findings that have no decision yet. That of a valid entry replaces the baseline's as the status, unless it is
     * unproven and the finding is worse than the baseline's.
     */
    private void decideAcceptances(
            PinnedAcceptances pinned, AcceptanceTable table, List<FindingRecord> findings, boolean isListed) {
        pinned.addMissingPins(table, findings);
        for (FindingRecord finding : findings) {
            if (selectionsById.containsKey(finding.id())) {
                continue;
            }
            Change change = changesById.get(finding.id());
            boolean isFailing = isListed || (change != null && change.status().isFailing());
            Selection selection = pinned.decideAcceptance(table, finding, isFailing);
            Decision decision = selection.decision();
            if (decision != null && change != null && isFailing) {
                if (decision.kind() == Decision.Kind.UNPROVEN && change.status() == Comparison.Status.WORSE) {
                    decision = Decision.ofExcess(decision.clause());
                    selection = new Selection(selection.acceptance(), decision);
                }
                changesById.put(finding.id(), change.applyDecision("its acceptance", decision, isListed));
            }
            selectionsById.put(finding.id(), selection);
        }
    }

    private Selection getSelection(FindingRecord finding) {
        return selectionsById.getOrDefault(finding.id(), Selection.NONE);
    }

    private String describeExcess(FindingRecord finding, CampaignDirectory directory) {
        Selection selection = getSelection(finding);
        Decision decision = selection.decision();
        return selection.acceptance() == null || decision == null || decision.isCovered()
                ? ""
                : decision.clause() + "; to accept that too, run 'ldfi accept " + Formats.quotePath(directory.getPath())
                        + " " + selection.acceptance().id() + " --accepted FILE'";
    }

    private static ServiceMap buildMap(
            CampaignDirectory directory,
            CampaignResult result,
            CallGraph graph,
            FailingSetDiagram sets,
            ExperimentScan scan,
            Map<Problem, List<String>> servicesByProblem) {
        ServiceMapBuilder builder = new ServiceMapBuilder(
                graph, directory.readManifest().options().filter().toPredicate());
        builder.addFailingSets(sets);
        scan.crashedServices().forEach(builder::addService);
        servicesByProblem.forEach((problem, services) ->
                services.forEach(service -> problem.findingIds().forEach(id -> builder.addOrigin(service, id))));
        return builder.build(result);
    }

    private List<Report.AbsentFinding> listAbsentFindings(
            CampaignDirectory directory, CampaignResult result, List<CallSite> modelCalls, PinnedAcceptances pinned) {
        Collection<Change> changes = changesById.values();
        List<FindingRecord> openFindings = changes.stream()
                .filter(Change::needsAcceptance)
                .map(Change::finding)
                .toList();
        AcceptanceTable accepted = new AcceptanceTable(acceptances, openFindings, changesById, modelCalls, today);
        decideAcceptances(
                pinned,
                accepted,
                changes.stream()
                        .filter(change -> change.needsAcceptance() && isAcceptable(change))
                        .map(Change::finding)
                        .toList(),
                false);
        ProblemGroups groups =
                new ProblemGroups(changes.stream().map(Change::finding).toList(), modelCalls);
        Set<String> ids = result.findings().stream().map(FindingRecord::id).collect(Collectors.toSet());
        return changes.stream()
                .filter(change -> !ids.contains(change.finding().id()))
                .map(change -> new Report.AbsentFinding(
                        change,
                        CauseSentence.describeCause(change.finding()),
                        change.status().isFailing()
                                ? Formats.formatReplayCommand(
                                        directory.getPath(), change.finding().id())
                                : "",
                        groups.listProblemIds(change.finding()),
                        getSelection(change.finding()).acceptance(),
                        getSelection(change.finding()).hasDecision(Decision.Kind.COVERED),
                        getSelection(change.finding()).hasDecision(Decision.Kind.UNPROVEN),
                        describeExcess(change.finding(), directory)))
                .toList();
    }

    private boolean isAcceptable(Change change) {
        return comparison == null || !comparison.hasFailedRequest(change);
    }

    private static void summarizeSets(FailingSetDiagram sets, Map<String, SetSummary> summariesById) {
        FailingSetDiagram ownSets = sets.filterLabels(label -> {
                    SetSummary summary = summariesById.get(label.findingId());
                    return summary != null
                            && label.matchesRequest(summary.finding.seed(), summary.finding.requestIndex());
                })
                .withoutRequests();
        ownSets.countSets((label, size, count) -> Objects.requireNonNull(summariesById.get(label.findingId()))
                .countsBySize
                .merge(size, count, Long::sum));
        ownSets.visitSmallestSets(
                MAX_SAMPLE_SET_COUNT,
                set -> Objects.requireNonNull(summariesById.get(set.findingId()))
                        .addSample(set.faults()));
    }

    private Report.Entry createEntry(SetSummary summary, DiagnosisFile diagnosisFile, CampaignDirectory directory) {
        FindingRecord finding = summary.finding;
        return new Report.Entry(
                finding,
                CauseSentence.formatTitle(finding.cause()),
                CauseSentence.describeCause(finding),
                Formats.formatReplayCommand(directory.getPath(), finding.id()),
                changesById.get(finding.id()),
                getSelection(finding).acceptance(),
                getSelection(finding).hasDecision(Decision.Kind.COVERED),
                getSelection(finding).hasDecision(Decision.Kind.UNPROVEN),
                describeExcess(finding, directory),
                diagnosisFile.findDiagnosis(finding).orElse(NO_DIAGNOSIS),
                summary.countsBySize,
                List.copyOf(summary.smallestSets));
    }

    private boolean isNewOrWorse(FindingRecord finding) {
        Change change = changesById.get(finding.id());
        return change != null
                && (change.status() == Comparison.Status.NEW || change.status() == Comparison.Status.WORSE);
    }
}
