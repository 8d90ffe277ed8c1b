package org.ldfi.report.problem;

import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of {@code problems.json}, which is written with the reports.
 *
 * @param problems by rank
 */
public record ProblemFile(List<Problem> problems) {
    private static final String FILE_NAME = CampaignDirectory.PROBLEMS_FILE;

    /** Returns nothing if the reports of {@code directory} were last written by a release before 0.3.0. */
    public static Optional<ProblemFile> read(CampaignDirectory directory) {
        return Optional.of(directory.getPath().resolve(FILE_NAME))
                .filter(Files::exists)
                .map(file -> VersionedJson.readDocument(file, ProblemFile.class));
    }

    public void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }

    public Optional<Problem> findProblemOf(FindingRecord finding) {
        return problems.stream()
                .filter(problem -> problem.findingIds().contains(finding.id()))
                .findFirst();
    }
}
