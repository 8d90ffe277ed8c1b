package org.ldfi.report;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.CallGraph;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.CallSite;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.solver.diagram.FailingSetDiagram;

/**
 * Fetches the traces that a directory's {@link DiagnosisFile} lacks. A real target only repeats experiments that the
 * campaign has run: one for each finding and one fault-free run for each of their requests.
 */
final class DiagnosisFileUpdater {
    private static final int MAX_EMULATED_DIAGNOSIS_COUNT = 100;
    private static final int MAX_REAL_DIAGNOSIS_COUNT = 25;
    /** The limit for each of the emulator's passes that only complete the call graph. */
    private static final int MAX_EXPLORATION_COUNT = 64;

    private final CampaignDirectory directory;
    private final TraceSource source;
    private final CallGraph graph;
    private final List<Experiment> faultFreeExperiments = new ArrayList<>();
    private final Map<String, Experiment> experimentsByCrashedService = new LinkedHashMap<>();

    private DiagnosisFileUpdater(CampaignDirectory directory, TraceSource source, DiagnosisFile stored) {
        this.directory = directory;
        this.source = source;
        this.graph = new CallGraph(stored.calls());
    }

    /** Returns the updated file. {@code findings} are in order of importance. */
    static DiagnosisFile updateFile(CampaignDirectory directory, List<FindingRecord> findings, TraceSource source) {
        DiagnosisFile stored = DiagnosisFile.read(directory);
        DiagnosisFileUpdater updater = new DiagnosisFileUpdater(directory, source, stored);
        updater.scanExperiments();
        List<FindingRecord> missingFindings = findings.stream()
                .limit(source.isEmulated() ? MAX_EMULATED_DIAGNOSIS_COUNT : MAX_REAL_DIAGNOSIS_COUNT)
                .filter(finding -> source.isEmulated()
                        || stored.findDiagnosis(finding).map(Diagnosis::root).isEmpty())
                .toList();
        Map<String, Diagnosis> newDiagnoses = Diagnoses.collectDiagnoses(
                missingFindings, updater.faultFreeExperiments, source, updater.graph::addTrace);
        Map<String, Diagnosis> diagnosesByKey = new TreeMap<>();
        for (FindingRecord finding : findings) {
            stored.findDiagnosis(finding)
                    .ifPresent(diagnosis -> diagnosesByKey.put(DiagnosisFile.toKey(finding), diagnosis));
            if (newDiagnoses.containsKey(finding.id())) {
                diagnosesByKey.put(DiagnosisFile.toKey(finding), newDiagnoses.get(finding.id()));
            }
        }
        updater.completeCallGraph();
        DiagnosisFile updated = new DiagnosisFile(diagnosesByKey, updater.graph.getCalls());
        // The emulator gives its calls again in less time than it takes to read them.
        (source.isEmulated() ? new DiagnosisFile(diagnosesByKey, List.of()) : updated).write(directory);
        return updated;
    }

    private void scanExperiments() {
        directory.forEachExperiment(record -> {
            if (record.faults().size() == 0
                    && record.outcome() == Outcome.PASS
                    && !record.toExperiment().isProbe()) {
                faultFreeExperiments.add(record.toExperiment());
            }
            for (Fault fault : record.faults().faults()) {
                if (fault.kind() == FaultKind.CRASH) {
                    experimentsByCrashedService.putIfAbsent(
                            SpanNames.getServiceName(fault.subject()), record.toExperiment());
                }
            }
        });
    }

    private void completeCallGraph() {
        if (!source.isEmulated()) {
            addTraces(faultFreeExperiments.stream()
                    .limit(graph.getCalls().isEmpty() ? 1 : 0)
                    .toList());
            return;
        }
        addTraces(faultFreeExperiments.stream().limit(MAX_EXPLORATION_COUNT / 4).toList());

        // Some services, and some calls of the failing sets, are reached only on a fallback path.
        graph.getCalls().forEach(call -> experimentsByCrashedService.remove(call.toService()));
        addTraces(experimentsByCrashedService.values().stream()
                .distinct()
                .limit(MAX_EXPLORATION_COUNT)
                .toList());
        List<Request> requests = directory.readManifest().options().requests();
        FailingSetDiagram sets = directory.readFailingSets();
        Set<String> unknownCallPaths = new HashSet<>();
        List<Experiment> experiments = sets.getFaults().stream()
                .sorted()
                .filter(fault -> graph.findService(fault).isEmpty()
                        && unknownCallPaths.add(CallGraph.toCallPath(CallSite.getAttemptPath(fault))))
                .flatMap(fault -> sets.findSetWith(fault).stream())
                .map(set ->
                        new Experiment(set.seed(), requests.get(set.requests().nextSetBit(0)), set.faults()))
                .distinct()
                .limit(MAX_EXPLORATION_COUNT)
                .toList();
        addTraces(experiments);
    }

    private void addTraces(List<Experiment> experiments) {
        source.mapTraces(experiments, trace -> {
            graph.addTrace(trace);
            return trace.experiment();
        });
    }
}
