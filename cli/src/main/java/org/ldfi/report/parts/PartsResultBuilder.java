package org.ldfi.report.parts;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.format.FindingText;
import org.ldfi.report.parts.PartsResult.PartOutcome;
import org.ldfi.report.parts.PartsResult.SharedProblem;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemGroups;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.Verdict;

/** Combines the reports of a campaign's parts. It keeps only their summaries, so that they need not fit in memory together. */
public final class PartsResultBuilder {
    private static final int MAX_NAMED_PART_COUNT = 3;
    private static final Comparator<SharedProblem> RANK_ORDER = Comparator.comparing(SharedProblem::accepted)
            .thenComparing(problem -> !problem.brokenInvariant())
            .thenComparingInt(problem -> problem.example().faults().size())
            .thenComparingInt(problem -> -problem.flows().size());

    /** @param findings those of all parts, starting with that of the example, which has {@code diagnosis} */
    private record MergedProblem(SharedProblem summary, List<FindingRecord> findings, Diagnosis diagnosis) {}

    private record PartSummary(
            PartOutcome outcome,
            List<MergedProblem> problems,
            List<String> warnings,
            List<String> unusedAcceptanceIds,
            long stillFailingCount,
            long missingRerunCount) {
        static PartSummary ofMissingPart(PartsManifest.Part part) {
            return new PartSummary(
                    new PartOutcome(part, Verdict.INCOMPLETE, null, "INCOMPLETE: it has no result", 0, 0, ""),
                    List.of(),
                    List.of(),
                    List.of(),
                    0,
                    0);
        }
    }

    private final Map<PartsManifest.Part, PartSummary> summariesByPart = new HashMap<>();
    private final Set<String> warnings = new LinkedHashSet<>();
    private boolean isVerdictWithheld;

    /** Parts may be added in any order, and again. The result follows the order of the manifest. */
    public void addPart(PartsManifest.Part part, Report report) {
        PartOutcome outcome = new PartOutcome(
                part,
                report.result().verdict(),
                report.result().stopReason(),
                report.describeVerdict(),
                report.result().findings().size(),
                report.result().experimentCount(),
                report.comparison() == null ? "" : report.comparison().describeCounts());
        List<MergedProblem> problems = new ArrayList<>();
        Map<String, FindingRecord> findingsById =
                report.result().findings().stream().collect(Collectors.toMap(FindingRecord::id, finding -> finding));
        for (Problem problem : report.problems()) {
            Report.Entry entry = report.getFirstEntry(problem);
            SharedProblem summary = new SharedProblem(
                    problem.id(),
                    problem.brokenInvariant(),
                    problem.accepted(),
                    problem.title(),
                    problem.change(),
                    Stream.ofNullable(part.flow()).toList(),
                    List.of(part.name()),
                    new PartsResult.Example(
                            part.name(),
                            entry.finding().id(),
                            entry.sentence(),
                            entry.finding().faults(),
                            entry.diagnosis().assumptions()));
            List<FindingRecord> findings =
                    problem.findingIds().stream().map(findingsById::get).toList();
            problems.add(new MergedProblem(summary, findings, entry.diagnosis()));
        }
        summariesByPart.put(
                part,
                new PartSummary(
                        outcome,
                        problems,
                        Stream.concat(report.listWarnings().stream(), streamFailureCauses(report))
                                .distinct()
                                .toList(),
                        report.unusedAcceptances().stream()
                                .map(Acceptance::id)
                                .distinct()
                                .toList(),
                        report.countStillFailingFindings(),
                        report.countMissingReruns()));
    }

    /** Returns why the part fails the build, as far as its problems do not show that. */
    private static Stream<String> streamFailureCauses(Report report) {
        return Stream.of(
                        report.listItems().stream()
                                .filter(item -> item.acceptance() != null && !item.accepted())
                                .map(item -> item.finding().id() + "  " + FindingText.describeAcceptance(item)),
                        report.passesWithAcceptances()
                                ? Stream.<String>empty()
                                : report.describeAcceptanceEffects().stream(),
                        report.absentFindings().stream()
                                .filter(absent -> !absent.replay().isEmpty())
                                .map(absent -> "still fails: " + absent.replay()))
                .flatMap(lines -> lines);
    }

    /** Flows can fail at different calls of one service, so the title and the change are derived from the findings of both. */
    private static MergedProblem mergeProblems(MergedProblem earlier, MergedProblem later) {
        SharedProblem first = earlier.summary();
        SharedProblem second = later.summary();
        boolean isLaterLeading = RANK_ORDER.compare(second, first) < 0;
        MergedProblem leading = isLaterLeading ? later : earlier;
        List<FindingRecord> findings = Stream.of(leading, isLaterLeading ? earlier : later)
                .flatMap(problem -> problem.findings().stream())
                .toList();
        SharedProblem summary = new SharedProblem(
                first.id(),
                first.brokenInvariant() || second.brokenInvariant(),
                first.accepted() && second.accepted(),
                ProblemGroups.formatSharedTitle(first.id(), findings, leading.diagnosis()),
                ProblemGroups.describeSharedChange(first.id(), findings, leading.diagnosis()),
                Stream.concat(first.flows().stream(), second.flows().stream())
                        .distinct()
                        .toList(),
                Stream.concat(first.parts().stream(), second.parts().stream()).toList(),
                leading.summary().example());
        return new MergedProblem(summary, findings, leading.diagnosis());
    }

    public void addWarning(String warning) {
        warnings.add(warning);
    }

    /** Makes the result incomplete even if every part has a stored verdict, which the cluster may have retracted. */
    public void markIncomplete(String reason) {
        isVerdictWithheld = true;
        warnings.add(reason);
    }

    public PartsResult build(PartsManifest manifest) {
        List<PartSummary> summaries = manifest.parts().stream()
                .map(part -> summariesByPart.getOrDefault(part, PartSummary.ofMissingPart(part)))
                .toList();
        List<PartOutcome> outcomes =
                summaries.stream().map(PartSummary::outcome).toList();
        long incompleteCount = outcomes.stream()
                .filter(outcome -> outcome.verdict() == Verdict.INCOMPLETE)
                .count();
        Verdict verdict = isVerdictWithheld
                ? Verdict.INCOMPLETE
                : Verdict.combineVerdicts(
                        outcomes.stream().map(PartOutcome::verdict).toList());
        Map<String, MergedProblem> problemsById = new LinkedHashMap<>();
        summaries.stream()
                .flatMap(summary -> summary.problems().stream())
                .forEach(problem ->
                        problemsById.merge(problem.summary().id(), problem, PartsResultBuilder::mergeProblems));
        return new PartsResult(
                verdict,
                describeVerdict(verdict, summaries, incompleteCount, problemsById),
                manifest.targetSource(),
                outcomes,
                problemsById.values().stream()
                        .map(MergedProblem::summary)
                        .sorted(RANK_ORDER)
                        .toList(),
                listWarnings(summaries),
                manifest.limits());
    }

    private static String describeVerdict(
            Verdict verdict,
            List<PartSummary> summaries,
            long incompleteCount,
            Map<String, MergedProblem> problemsById) {
        String parts = formatCount(summaries.size(), "part");
        long stillFailingCount =
                summaries.stream().mapToLong(PartSummary::stillFailingCount).sum();
        long missingRerunCount =
                summaries.stream().mapToLong(PartSummary::missingRerunCount).sum();
        long acceptedCount = problemsById.values().stream()
                .filter(problem -> problem.summary().accepted())
                .count();
        String problems = formatCount(problemsById.size(), "problem")
                + (acceptedCount == 0 ? "" : " (" + acceptedCount + " accepted)");
        String reruns = (stillFailingCount == 0
                        ? ""
                        : "; " + formatCount(stillFailingCount, "earlier finding")
                                + " failed again outside their scopes")
                + (missingRerunCount == 0
                        ? ""
                        : "; no rerun gave an answer for " + formatCount(missingRerunCount, "earlier finding"));
        String passLabel = missingRerunCount > 0 ? "INCOMPLETE" : "PASS";
        return switch (verdict) {
                    case NO_BUG -> (stillFailingCount > 0 ? "STILL FAILING" : passLabel) + ": no bug in " + parts;
                    case BUGS_FOUND -> "BUGS FOUND: " + problems + ", complete in " + parts;
                    case INCOMPLETE ->
                        "INCOMPLETE: no verdict for " + (incompleteCount == 0 ? "" : incompleteCount + " of ") + parts
                                + (problemsById.isEmpty() ? "" : "; " + problems + " so far");
                }
                + reruns;
    }

    private List<String> listWarnings(List<PartSummary> summaries) {
        List<String> lines = new ArrayList<>(warnings);
        Map<String, List<String>> partNamesByWarning = new LinkedHashMap<>();
        for (PartSummary summary : summaries) {
            summary.warnings().stream()
                    .filter(warning -> !warnings.contains(warning))
                    .forEach(warning -> partNamesByWarning
                            .computeIfAbsent(warning, key -> new ArrayList<>())
                            .add(summary.outcome().part().name()));
        }
        partNamesByWarning.forEach((warning, names) -> lines.add(formatNames(names) + ": " + warning));
        summaries.get(0).unusedAcceptanceIds().stream()
                .filter(id -> summaries.stream()
                        .allMatch(summary -> summary.unusedAcceptanceIds().contains(id)))
                .forEach(id -> lines.add(id + " is accepted, but not among the findings."));
        return lines;
    }

    /** Returns the first few of {@code names}, and the number of the others. */
    public static String formatNames(List<String> names) {
        return names.size() <= MAX_NAMED_PART_COUNT
                ? String.join(", ", names)
                : String.join(", ", names.subList(0, MAX_NAMED_PART_COUNT)) + " and "
                        + (names.size() - MAX_NAMED_PART_COUNT) + " more";
    }
}
