package org.ldfi.report;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.ServiceMap;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultText;

/**
 * Everything that the HTML, Markdown and JUnit files say about one campaign.
 *
 * @param problems by rank
 * @param entries the campaign's findings: accepted ones last, then new ones first, then smallest first
 * @param comparison null without a baseline
 * @param unusedAcceptances those that name no finding of this campaign
 * @param absentFindings the baseline's findings that this campaign does not list
 * @param learnedModels for each service, the lines that describe its inferred lineage; empty for the other searches
 */
public record Report(
        CampaignResult result,
        List<Problem> problems,
        List<Entry> entries,
        @Nullable Comparison comparison,
        ServiceMap serviceMap,
        List<Acceptance> unusedAcceptances,
        List<AbsentFinding> absentFindings,
        SortedMap<String, List<String>> learnedModels) {

    /**
     * @param replay the command for the directory's present path, which may differ from the one in {@code finding}
     * @param acceptance the finding's entry in the accepted-findings file, even if it has expired
     * @param accepted whether {@code acceptance} applies today
     * @param setCountsBySize the minimal sets for the finding's own seed and request
     * @param sampleSets the smallest few of those sets
     */
    public record Entry(
            FindingRecord finding,
            String title,
            String sentence,
            String replay,
            Comparison.@Nullable Change change,
            @Nullable Acceptance acceptance,
            boolean accepted,
            Diagnosis diagnosis,
            SortedMap<Integer, Long> setCountsBySize,
            List<FaultSet> sampleSets) {}

    /** @param replay the command that runs the finding on this campaign's target if it still fails there; otherwise empty */
    public record AbsentFinding(Comparison.Change change, String sentence, String replay) {}

    /** Returns the entry of the most important finding of {@code problem}. */
    public Entry getFirstEntry(Problem problem) {
        return entries.stream()
                .filter(entry ->
                        entry.finding().id().equals(problem.findingIds().get(0)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns whether the search reached its end, so that the campaign has no findings but the listed ones. */
    public boolean isComplete() {
        return result.stopReason() == StopReason.COMPLETE;
    }

    /** Returns the number of findings that fail the build. */
    public int countUnacceptedFindings() {
        return (int) entries.stream().filter(entry -> !entry.accepted()).count();
    }

    /** Returns the number of earlier findings that are outside this campaign's scope, and failed when they ran again. */
    public long countStillFailingFindings() {
        return absentFindings.stream()
                .filter(absent -> absent.change().status() == Comparison.Status.ONGOING)
                .count();
    }

    /** Returns the verdict's line. It never reads as a plain pass while an earlier finding still fails. */
    public String describeVerdict() {
        String verdict = ResultText.describeVerdict(result);
        long count = countStillFailingFindings();
        if (count == 0) {
            return verdict;
        }
        String failures = Formats.formatCount(count, "earlier finding") + " failed again outside this campaign's scope";
        return result.verdict() == Verdict.NO_BUG
                ? "STILL FAILING: " + failures + "; within it, " + verdict.substring(verdict.indexOf(':') + 2)
                : verdict + "; " + failures;
    }
}
