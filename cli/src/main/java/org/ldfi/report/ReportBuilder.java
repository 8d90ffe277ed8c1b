package org.ldfi.report;

import java.time.LocalDate;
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
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.Comparison.Change;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.CallGraph;
import org.ldfi.report.map.ServiceMapBuilder;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.InferredLineageText;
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
    private final Map<String, Acceptance> acceptancesById = new LinkedHashMap<>();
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
        acceptances.forEach(acceptance -> acceptancesById.put(acceptance.id(), acceptance));
    }

    public Report build(CampaignDirectory directory, TraceSource source) {
        CampaignResult result = directory.readResult();
        moveRenamedAcceptances(result.findings());
        List<FindingRecord> findings = result.findings().stream()
                .sorted(Comparator.comparing(this::isAccepted)
                        .thenComparing(finding -> !isNew(finding))
                        .thenComparingInt(finding -> finding.faults().size())
                        .thenComparingInt(finding -> -finding.affectedRequestCount()))
                .toList();
        DiagnosisFile diagnosisFile = DiagnosisFileUpdater.updateFile(directory, findings, source);

        Map<String, SetSummary> summariesById = new LinkedHashMap<>();
        findings.forEach(finding -> summariesById.put(finding.id(), new SetSummary(finding)));
        ServiceMapBuilder mapBuilder = new ServiceMapBuilder(
                new CallGraph(diagnosisFile.calls()),
                directory.readManifest().options().filter().toPredicate());
        mapBuilder.addFailingSets(directory.readFailingSets());
        summarizeSets(directory.readFailingSets(), summariesById);
        List<Report.Entry> entries = summariesById.values().stream()
                .map(summary -> createEntry(summary, diagnosisFile, directory))
                .toList();
        for (Report.Entry entry : entries) {
            // The final check of a counter belongs to no service; the services that add to it hold the cause.
            String service = entry.finding().cause().service();
            (service.isEmpty() ? entry.diagnosis().findCountingServices() : Set.of(service))
                    .forEach(origin ->
                            mapBuilder.addOrigin(origin, entry.finding().id()));
        }
        return new Report(
                result,
                entries,
                comparison,
                mapBuilder.build(result),
                acceptancesById.entrySet().stream()
                        .filter(entry -> !summariesById.containsKey(entry.getKey()))
                        .map(Map.Entry::getValue)
                        .toList(),
                InferredLineageText.describeServices(directory));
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

    /**
     * Passes the acceptance of an id that no finding has to the first finding that had it in release 0.1.0. While the id
     * still names a finding, another cause that shared it is not accepted.
     */
    private void moveRenamedAcceptances(List<FindingRecord> findings) {
        List<String> ids = findings.stream().map(FindingRecord::id).toList();
        for (FindingRecord finding : findings) {
            String formerId = finding.cause().formerId();
            if (acceptancesById.containsKey(formerId) && !ids.contains(formerId)) {
                acceptancesById.putIfAbsent(finding.id(), acceptancesById.remove(formerId));
            }
        }
    }

    private Report.Entry createEntry(SetSummary summary, DiagnosisFile diagnosisFile, CampaignDirectory directory) {
        FindingRecord finding = summary.finding;
        return new Report.Entry(
                finding,
                CauseSentence.formatTitle(finding.cause()),
                CauseSentence.describeCause(finding),
                Formats.formatReplayCommand(directory.getPath(), finding.id()),
                changesById.get(finding.id()),
                acceptancesById.get(finding.id()),
                isAccepted(finding),
                diagnosisFile.findDiagnosis(finding).orElse(NO_DIAGNOSIS),
                summary.countsBySize,
                List.copyOf(summary.smallestSets));
    }

    private boolean isAccepted(FindingRecord finding) {
        Acceptance acceptance = acceptancesById.get(finding.id());
        return acceptance != null && !acceptance.isExpired(today);
    }

    private boolean isNew(FindingRecord finding) {
        Change change = changesById.get(finding.id());
        return change != null && change.status() == Comparison.Status.NEW;
    }
}
