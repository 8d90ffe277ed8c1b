package org.ldfi.report;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.ldfi.model.Experiment;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.CallGraph;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.Trace;
import org.ldfi.report.trace.TraceSource;

/**
 * Fetches the traces that a directory's {@link DiagnosisFile} lacks. A real target only repeats experiments that the
 * campaign has run: one for each finding and one fault-free run for each of their requests.
 */
final class DiagnosisFileUpdater {
    private static final int MAX_EMULATED_DIAGNOSIS_COUNT = 100;
    /** A pin takes symptoms from the diagnosis, and {@code ldfi accept} can run only a mesh to get a missing one. */
    private static final int MAX_REAL_DIAGNOSIS_COUNT = 1_000;

    private DiagnosisFileUpdater() {}

    /** Returns the updated file. {@code findings} are in order of importance. */
    static DiagnosisFile updateFile(
            CampaignDirectory directory,
            List<FindingRecord> findings,
            TraceSource source,
            List<Experiment> faultFreeExperiments) {
        // An emulated target gives every trace again.
        DiagnosisFile stored = source.isEmulated() ? DiagnosisFile.EMPTY : DiagnosisFile.read(directory);
        CallGraph graph = new CallGraph(stored.calls());
        List<FindingRecord> missingFindings = findings.stream()
                .limit(source.isEmulated() ? MAX_EMULATED_DIAGNOSIS_COUNT : MAX_REAL_DIAGNOSIS_COUNT)
                .filter(finding -> source.isEmulated()
                        || stored.findDiagnosis(finding).map(Diagnosis::root).isEmpty())
                .toList();
        // The calls of an emulated target come from its mesh.
        Consumer<Trace> observer = source.isEmulated() ? trace -> {} : graph::addTrace;
        Map<String, Diagnosis> newDiagnoses =
                Diagnoses.collectDiagnoses(missingFindings, faultFreeExperiments, source, observer);
        Map<String, Diagnosis> diagnosesByKey = new TreeMap<>();
        for (FindingRecord finding : findings) {
            Optional.ofNullable(newDiagnoses.get(finding.id()))
                    .or(() -> stored.findDiagnosis(finding))
                    .ifPresent(diagnosis -> diagnosesByKey.put(DiagnosisFile.toKey(finding), diagnosis));
        }
        if (!source.isEmulated() && graph.getCalls().isEmpty()) {
            source.mapTraces(faultFreeExperiments.stream().limit(1).toList(), Function.identity())
                    .forEach(observer);
        }
        DiagnosisFile updated = new DiagnosisFile(diagnosesByKey, graph.getCalls());
        updated.write(directory);
        return updated;
    }
}
