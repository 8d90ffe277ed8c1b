package org.ldfi.report.compare;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.VersionedJson;
import org.ldfi.report.trace.RunNode;
import org.ldfi.report.trace.Trace;
import org.ldfi.solver.Finding;

/**
 * The content of {@code comparison.json}: the status of every finding of a campaign and of its baseline.
 *
 * @param baseline the baseline's directory, as the user named it
 * @param experimentCount that of the compared campaign, which grows when it is resumed
 * @param coldExperimentCount that of the latest campaign without a warm start: this one, or one of its baselines
 * @param changes sorted by status, then by the size of the fault set
 * @param reruns the baseline's experiments that ran again on this campaign's target
 */
public record Comparison(
        String baseline,
        Instant baselineStartedAt,
        long experimentCount,
        long coldExperimentCount,
        List<Change> changes,
        List<Rerun> reruns) {
    public static final String FILE_NAME = CampaignDirectory.COMPARISON_FILE;

    public enum Status {
        NEW,
        ONGOING,
        /** The baseline has the finding, and this campaign has no evidence for or against it. */
        UNKNOWN,
        RESOLVED
    }

    /**
     * @param finding this campaign's record if it has one, otherwise the baseline's
     * @param firstSeenAt the start of the first campaign, in the chain of baselines, that had the finding
     * @param explanation the evidence for {@code status}; empty if the two lists of findings show it
     */
    public record Change(Status status, FindingRecord finding, Instant firstSeenAt, String explanation) {}

    /**
     * @param findingId the id of the run's cause; empty if it passed
     * @param allFaultsInjected whether the run reached every fault of {@code experiment}
     * @param reason that of the run's judgement; empty if a release before 0.3.0 stored the rerun
     * @param evidenceDigest as {@code reason}
     */
    public record Rerun(
            Experiment experiment,
            String findingId,
            boolean allFaultsInjected,
            @OptionalKey String reason,
            @OptionalKey String evidenceDigest) {
        /** Returns nothing if the target gave no answer, or is not the {@code targetVersion} that the campaign pins. */
        static Optional<Rerun> of(Trace trace, @Nullable String targetVersion) {
            Judgement judgement = trace.judgement();
            if (judgement == null || (targetVersion != null && !targetVersion.equals(judgement.targetVersion()))) {
                return Optional.empty();
            }
            RunNode root = trace.root();
            return Optional.of(new Rerun(
                    trace.experiment(),
                    judgement.cause() == null ? "" : Finding.computeId(judgement.cause()),
                    root != null
                            && root.collectFaults().equals(trace.experiment().faults()),
                    judgement.reason(),
                    StoreJson.formatDigest(judgement.evidenceDigest())));
        }
    }

    /** Returns the stored comparison, unless the campaign has gone on since it was written. */
    public static Optional<Comparison> read(CampaignDirectory directory) {
        Path file = directory.getPath().resolve(FILE_NAME);
        return Optional.of(file)
                .filter(Files::exists)
                .map(path -> VersionedJson.readDocument(path, Comparison.class))
                .filter(comparison ->
                        comparison.experimentCount == directory.readResult().experimentCount());
    }

    /** Returns the finding of the campaign that {@code id} names, or else the earlier one that failed again on its target. */
    public static FindingRecord readFinding(CampaignDirectory directory, String id) {
        return read(directory).stream()
                .flatMap(comparison -> comparison.getChanges(Status.ONGOING).stream())
                .map(Change::finding)
                .filter(finding -> finding.id().equals(id))
                .findFirst()
                .orElseGet(() -> directory.readFinding(id));
    }

    public void write(CampaignDirectory directory) {
        VersionedJson.writeDocument(directory.getPath().resolve(FILE_NAME), this);
    }

    public List<Change> getChanges(Status status) {
        return changes.stream().filter(change -> change.status() == status).toList();
    }

    /** Returns text such as {@code 1 new, 8 ongoing, 0 unknown, 1 resolved}. */
    public String describeCounts() {
        return Arrays.stream(Status.values())
                .map(status -> getChanges(status).size() + " " + StoreJson.toLabel(status))
                .collect(Collectors.joining(", "));
    }
}
