package org.ldfi.report.problem;

import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.ldfi.model.InputException;
import org.ldfi.report.owner.OwnerView;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of {@code problems.json}, which is written with the reports.
 *
 * @param problems by rank
 * @param owners by name
 * @param formerProblems by the id of a problem that the findings were listed under before, the ids of those findings
 */
public record ProblemFile(
        List<Problem> problems,
        @OptionalKey List<OwnerView> owners,
        @OptionalKey Map<String, List<String>> formerProblems) {
    private static final String FILE_NAME = CampaignDirectory.PROBLEMS_FILE;

    /** Returns nothing if the reports of {@code directory} were last written by a release before 0.3.0. */
    public static Optional<ProblemFile> read(CampaignDirectory directory) {
        return Optional.of(directory.getPath().resolve(FILE_NAME))
                .filter(Files::exists)
                .map(file -> VersionedJson.readDocument(file, ProblemFile.class));
    }

    /** As {@link #read}, but nothing for a damaged file, which the next reports replace. */
    public static Optional<ProblemFile> readIfIntact(CampaignDirectory directory) {
        try {
            return read(directory);
        } catch (InputException e) {
            return Optional.empty();
        }
    }

    public void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }

    /** Streams the id of each present or former problem with the id of each of its findings. */
    public Stream<Map.Entry<String, String>> streamMemberships() {
        return Stream.concat(
                        problems.stream().map(problem -> Map.entry(problem.id(), problem.findingIds())),
                        formerProblems.entrySet().stream())
                .flatMap(entry -> entry.getValue().stream().map(id -> Map.entry(entry.getKey(), id)));
    }

    public Optional<Problem> findProblemOf(FindingRecord finding) {
        return problems.stream()
                .filter(problem -> problem.findingIds().contains(finding.id()))
                .findFirst();
    }
}
