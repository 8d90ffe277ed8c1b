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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.CallGraph;
import org.ldfi.report.map.ServiceMap;
import org.ldfi.report.map.ServiceMapBuilder;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.InferredLineageText;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Assembles a {@link Report} from an output directory, and stores there what it learns from traces. */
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

    private final Map<String, Change> changesById = new HashMap<>();
    private final List<Acceptance> acceptances;
    private final @Nullable Comparison comparison;
    private final LocalDate today;

    /** @param today the date, in UTC, against which acceptances expire */
    public ReportBuilder(@Nullable Comparison comparison, List<Acceptance> acceptances, LocalDate today) {
        this.comparison = comparison;
        this.today = today;
        if (comparison != null) {
            comparison
                    .changes()
                    .forEach(change -> changesById.put(change.finding().id(), change));
        }
        this.acceptances = acceptances;
    }

    public Report build(CampaignDirectory directory, TraceSource source) {
        CampaignResult result = directory.readResult();
        List<CallSite> modelCalls = source.modelCalls().get();
        ProblemGroups groups = new ProblemGroups(result.findings(), modelCalls);
        AcceptanceTable accepted = new AcceptanceTable(acceptances, result.findings(), changesById, modelCalls, today);
        List<FindingRecord> findings = result.findings().stream()
                .sorted(Comparator.comparing(accepted::isAccepted)
                        .thenComparing(finding -> !isNew(finding))
                        .thenComparingInt(finding -> finding.faults().size())
                        .thenComparingInt(finding -> -finding.affectedRequestCount()))
                .toList();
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
        List<Report.Entry> entries = summariesById.values().stream()
                .map(summary -> createEntry(summary, diagnoses, accepted, directory))
                .toList();
        CallGraph graph = new CallGraph(Stream.of(modelCalls, diagnoses.calls(), scan.realCalls())
                .flatMap(Collection::stream)
                .toList());
        List<Report.AbsentFinding> absentFindings = listAbsentFindings(directory, result, modelCalls);
        List<Acceptance> unusedAcceptances = new ArrayList<>(accepted.getUnusedAcceptances());
        absentFindings.forEach(absent -> unusedAcceptances.remove(absent.acceptance()));
        return new Report(
                result,
                groups.rankProblems(
                        findings,
                        sets,
                        result.scope().requestCount(),
                        accepted::isAccepted,
                        finding -> diagnoses.findDiagnosis(finding).orElse(NO_DIAGNOSIS)),
                entries,
                comparison,
                buildMap(directory, result, graph, setsOfAnyRequest.join(), scan, entries),
                unusedAcceptances,
                absentFindings,
                InferredLineageText.describeServices(directory));
    }

    private static ServiceMap buildMap(
            CampaignDirectory directory,
            CampaignResult result,
            CallGraph graph,
            FailingSetDiagram sets,
            ExperimentScan scan,
            List<Report.Entry> entries) {
        ServiceMapBuilder builder = new ServiceMapBuilder(
                graph, directory.readManifest().options().filter().toPredicate());
        builder.addFailingSets(sets);
        scan.crashedServices().forEach(builder::addService);
        for (Report.Entry entry : entries) {
            // The final check of a counter belongs to no service; the services that add to it hold the cause.
            String service = entry.finding().cause().service();
            (service.isEmpty() ? entry.diagnosis().findCountingServices() : Set.of(service))
                    .forEach(origin -> builder.addOrigin(origin, entry.finding().id()));
        }
        return builder.build(result);
    }

    private List<Report.AbsentFinding> listAbsentFindings(
            CampaignDirectory directory, CampaignResult result, List<CallSite> modelCalls) {
        List<Change> changes = comparison == null ? List.of() : comparison.changes();
        List<FindingRecord> openFindings = changes.stream()
                .filter(Change::needsAcceptance)
                .map(Change::finding)
                .toList();
        AcceptanceTable accepted = new AcceptanceTable(acceptances, openFindings, changesById, modelCalls, today);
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
                        isAcceptable(change) ? accepted.findAcceptance(change.finding()) : null,
                        isAcceptable(change) && accepted.isAccepted(change.finding())))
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

    private Report.Entry createEntry(
            SetSummary summary, DiagnosisFile diagnosisFile, AcceptanceTable accepted, CampaignDirectory directory) {
        FindingRecord finding = summary.finding;
        return new Report.Entry(
                finding,
                CauseSentence.formatTitle(finding.cause()),
                CauseSentence.describeCause(finding),
                Formats.formatReplayCommand(directory.getPath(), finding.id()),
                changesById.get(finding.id()),
                accepted.findAcceptance(finding),
                accepted.isAccepted(finding),
                diagnosisFile.findDiagnosis(finding).orElse(NO_DIAGNOSIS),
                summary.countsBySize,
                List.copyOf(summary.smallestSets));
    }

    private boolean isNew(FindingRecord finding) {
        Change change = changesById.get(finding.id());
        return change != null && change.status() == Comparison.Status.NEW;
    }
}
