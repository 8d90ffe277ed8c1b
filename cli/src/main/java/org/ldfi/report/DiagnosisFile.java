package org.ldfi.report;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.VersionedJson;
import org.ldfi.report.trace.CallSite;

/**
 * The content of {@code diagnoses.json}: what the report learned from full traces, kept so that nothing runs for it twice.
 *
 * @param diagnoses by {@link #toKey}
 */
public record DiagnosisFile(Map<String, Diagnosis> diagnoses, List<CallSite> calls) {
    static final DiagnosisFile EMPTY = new DiagnosisFile(Map.of(), List.of());

    private static final String FILE_NAME = CampaignDirectory.DIAGNOSES_FILE;

    public static DiagnosisFile read(CampaignDirectory directory) {
        Path file = directory.getPath().resolve(FILE_NAME);
        return Files.exists(file) ? VersionedJson.readDocument(file, DiagnosisFile.class) : EMPTY;
    }

    /** A resumed campaign may replace a finding's fault set, so the key names the run too. */
    static String toKey(FindingRecord finding) {
        return finding.id() + "-" + finding.evidenceDigest();
    }

    public Optional<Diagnosis> findDiagnosis(FindingRecord finding) {
        return Optional.ofNullable(diagnoses.get(toKey(finding)));
    }

    void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }
}
