package org.ldfi.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.map.ServiceMap;
import org.ldfi.report.owner.OwnerView;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultText;
import org.ldfi.report.text.ResultWarnings;

/**
 * Everything that the HTML, Markdown and JUnit files say about one campaign.
 *
 * @param problems by rank
 * @param entries the campaign's findings: accepted ones last, then new ones first, then smallest first
 * @param comparison null without a baseline
 * @param unusedAcceptances those that name no finding of this campaign
 * @param absentFindings the findings of the baseline and of its reruns that this campaign does not list
 * @param expiredAcceptances those that would have accepted a finding
 * @param formerProblems as in {@link org.ldfi.report.problem.ProblemFile}
 * @param learnedModels for each service, the lines that describe its inferred lineage; empty for the other searches
 */
public record Report(
        CampaignResult result,
        List<Problem> problems,
        List<Entry> entries,
        @Nullable Comparison comparison,
        ServiceMap serviceMap,
        List<Acceptance> unusedAcceptances,
        List<Acceptance> expiredAcceptances,
        List<AbsentFinding> absentFindings,
        List<OwnerView> owners,
        Map<String, List<String>> formerProblems,
        SortedMap<String, List<String>> learnedModels) {
    /** A finding that an entry of the accepted-findings file may cover. */
    public sealed interface Item permits Entry, AbsentFinding {
        FindingRecord finding();

        @Nullable
        Acceptance acceptance();

        boolean accepted();

        /** Returns whether its entry is valid, and neither shown to cover it nor to fall short of it. */
        boolean unproven();

        /** Returns why its entry does not cover the finding, and the remedy; otherwise the empty string. */
        String excess();
    }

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
            boolean unproven,
            String excess,
            Diagnosis diagnosis,
            SortedMap<Integer, Long> setCountsBySize,
            List<FaultSet> sampleSets)
            implements Item {}

    /**
     * @param replay the command that runs the finding on this campaign's target if it fails there; otherwise empty
     * @param problemIds the problems under which an earlier report may have listed it
     */
    public record AbsentFinding(
            Comparison.Change change,
            String sentence,
            String replay,
            List<String> problemIds,
            @Nullable Acceptance acceptance,
            boolean accepted,
            boolean unproven,
            String excess)
            implements Item {
        @Override
        public FindingRecord finding() {
            return change.finding();
        }
    }

    /** Returns the campaign's findings, and the absent ones that failed a rerun or lack one. */
    public List<Item> listItems() {
        return Stream.<Item>concat(
                        entries.stream(),
                        absentFindings.stream().filter(absent -> absent.change().needsAcceptance()))
                .toList();
    }

    /** Returns the entry of the most important finding of {@code problem}. */
    public Entry getFirstEntry(Problem problem) {
        return entries.stream()
                .filter(entry ->
                        entry.finding().id().equals(problem.findingIds().get(0)))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the limit that accepted findings put on the verdict, if there are any. */
    public Optional<String> findAcceptanceLimit() {
        return listItems().stream()
                .filter(Item::accepted)
                .findAny()
                .map(
                        item ->
                                "An accepted failure can hide another defect: its fault sets got no further checks, and their supersets were not tested. It also covers equal fault sets and symptoms in other requests.");
    }

    /** Returns whether the campaign passes the build only because its findings are accepted. */
    public boolean passesWithAcceptances() {
        return isComplete() && !listItems().isEmpty() && listItems().stream().allMatch(Item::accepted);
    }

    /** Returns sentences on how the accepted findings decide the exit code. */
    public List<String> describeAcceptanceEffects() {
        if (passesWithAcceptances()) {
            return List.of("Every finding is accepted, so this run does not fail the build.");
        }
        return expiredAcceptances.stream()
                .map(entry -> "The acceptance of " + entry.id() + " (owner " + entry.owner() + ") expired on "
                        + entry.expires() + ", so it fails the build again.")
                .toList();
    }

    /** Returns the warnings of the result, and the limit of its accepted findings. */
    public List<String> listWarnings() {
        return Stream.concat(ResultWarnings.listWarnings(result).stream(), findAcceptanceLimit().stream())
                .toList();
    }

    /** Returns whether the search reached its end, so that the campaign has no findings but the listed ones. */
    public boolean isComplete() {
        return result.stopReason() == StopReason.COMPLETE;
    }

    /** Returns the number of findings that fail the build. */
    public long countUnacceptedFindings() {
        return listItems().stream().filter(item -> !item.accepted()).count() - countUndecidedFindings();
    }

    /** Returns the number of unaccepted findings that are not known to fail the build, and so make it incomplete. */
    public long countUndecidedFindings() {
        return listItems().stream()
                .filter(item -> item.unproven()
                        || (!item.accepted()
                                && item instanceof AbsentFinding absent
                                && absent.change().rerunMissing()))
                .count();
    }

    /** Returns the number of findings outside this campaign's scope that failed a rerun. */
    public long countStillFailingFindings() {
        return absentFindings.stream()
                .filter(absent -> absent.change().status().isFailing())
                .count();
    }

    /** Returns the number of unaccepted earlier findings whose rerun gave no answer. */
    public long countMissingReruns() {
        return absentFindings.stream()
                .filter(absent -> absent.change().rerunMissing() && !absent.accepted())
                .count();
    }

    /** Returns the verdict's line. It never reads as a plain pass while a rerun fails or is missing. */
    public String describeVerdict() {
        return describeVerdict(result, countStillFailingFindings(), countMissingReruns());
    }

    /** Returns that line for a command that reads no accepted findings. */
    public static String describeVerdict(CampaignResult result, List<Comparison.Change> changes) {
        return describeVerdict(
                result,
                changes.stream()
                        .filter(change -> change.status().isFailing()
                                && !result.findings().contains(change.finding()))
                        .count(),
                changes.stream().filter(Comparison.Change::rerunMissing).count());
    }

    private static String describeVerdict(CampaignResult result, long failingCount, long missingCount) {
        String verdict = ResultText.describeVerdict(result);
        List<String> clauses = new ArrayList<>();
        if (failingCount > 0) {
            clauses.add(Formats.formatCount(failingCount, "earlier finding") + " failed again");
        }
        if (missingCount > 0) {
            clauses.add("no rerun gave an answer for " + Formats.formatCount(missingCount, "earlier finding"));
        }
        if (clauses.isEmpty()) {
            return verdict;
        }
        String reruns = String.join(" and ", clauses) + " outside this campaign's scope";
        return result.verdict() == Verdict.NO_BUG
                ? (failingCount > 0 ? "STILL FAILING: " : "INCOMPLETE: ") + reruns + "; within it, "
                        + verdict.substring(verdict.indexOf(':') + 2)
                : verdict + "; " + reruns;
    }
}
