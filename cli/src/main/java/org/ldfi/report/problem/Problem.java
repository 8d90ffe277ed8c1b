package org.ldfi.report.problem;

import java.util.Comparator;
import java.util.List;
import org.ldfi.report.store.FindingRecord;

/**
 * The findings that one change removes.
 *
 * @param id a digest of the place to change, stable across campaigns
 * @param title what goes wrong, without a full stop
 * @param change what to change, as a sentence
 * @param findingIds the most important first
 * @param faultCount the size of the smallest fault set of its findings
 * @param affectedRequestCount the sampled requests that some of its findings affect
 * @param accepted whether all its findings are accepted
 */
public record Problem(
        String id,
        ProblemKind kind,
        boolean brokenInvariant,
        String title,
        String change,
        List<String> findingIds,
        int faultCount,
        int affectedRequestCount,
        double requestShare,
        boolean accepted) {
    public Problem {
        FindingRecord.checkId(id);
        findingIds.forEach(FindingRecord::checkId);
        if (findingIds.isEmpty()) {
            throw new IllegalArgumentException("finding_ids of problem " + id + " is empty");
        }
    }

    public Problem withText(boolean isInvariantBroken, String newTitle, String newChange, boolean isAccepted) {
        return new Problem(
                id,
                kind,
                isInvariantBroken,
                newTitle,
                newChange,
                findingIds,
                faultCount,
                affectedRequestCount,
                requestShare,
                isAccepted);
    }

    public static final String ID_PREFIX = "p-";

    /** The number of problems that the terminal, summary.md and the first screen of report.html show. */
    public static final int TOP_COUNT = 10;

    public static final Comparator<Problem> RANK_ORDER = Comparator.comparing(Problem::accepted)
            .thenComparing(problem -> !problem.brokenInvariant())
            .thenComparingInt(Problem::faultCount)
            .thenComparingInt(problem -> -problem.affectedRequestCount())
            .thenComparingInt(problem -> -problem.findingIds().size())
            .thenComparing(Problem::title);
}
