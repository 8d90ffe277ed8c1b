package org.ldfi.report.parts;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.ScopeLimit;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.store.VersionedJson;

/**
 * The content of {@code result.json} of a campaign with several parts.
 *
 * @param summary the verdict's line
 * @param problems by rank
 * @param warnings what qualifies the verdict
 */
public record PartsResult(
        Verdict verdict,
        String summary,
        String target,
        List<PartOutcome> parts,
        List<SharedProblem> problems,
        List<String> warnings,
        List<ScopeLimit> limits) {
    /**
     * @param stopReason null if the part has no result
     * @param summary its verdict's line
     * @param changes its findings by their status since the baseline; empty without one
     */
    public record PartOutcome(
            PartsManifest.Part part,
            Verdict verdict,
            @Nullable StopReason stopReason,
            String summary,
            int findingCount,
            long experimentCount,
            String changes) {}

    /**
     * A problem of one or more parts.
     *
     * @param accepted whether it is accepted in all of them
     * @param example its most important finding
     */
    public record SharedProblem(
            String id,
            boolean brokenInvariant,
            boolean accepted,
            String title,
            String change,
            List<String> flows,
            List<String> parts,
            Example example) {
        public SharedProblem {
            FindingRecord.checkId(id);
            FindingRecord.checkId(example.findingId());
        }

        public String describeTitle() {
            return (accepted ? "Accepted. " : "") + (brokenInvariant ? "Broken invariant. " : "") + title + ".";
        }
    }

    /** @param part the name of the part that has the finding */
    public record Example(
            String part,
            String findingId,
            String cause,
            FaultSet faults,

            @OptionalKey @JsonInclude(JsonInclude.Include.NON_EMPTY)
            List<String> assumptions) {}

    /** Returns a part's {@code problem} with what all parts together say about it, so that its change removes it from each. */
    public Problem uniteProblem(Problem problem) {
        return problems.stream()
                .filter(shared -> shared.id().equals(problem.id()))
                .findFirst()
                .map(shared ->
                        problem.withText(shared.brokenInvariant(), shared.title(), shared.change(), shared.accepted()))
                .orElse(problem);
    }

    public static PartsResult read(PartsDirectory directory) {
        if (!Files.exists(directory.getResultFile())) {
            throw CampaignDirectory.createNoResultError(directory.path());
        }
        return VersionedJson.readDocument(directory.getResultFile(), PartsResult.class);
    }
}
