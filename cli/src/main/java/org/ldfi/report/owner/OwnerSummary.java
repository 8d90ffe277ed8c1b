package org.ldfi.report.owner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.text.Formats;

/** Unites the stored {@link OwnerView}s of one team or service over the parts of a campaign. */
public final class OwnerSummary {
    /** @param problem as the first of {@code directories} has it, in which it ranks highest */
    public record OwnedProblem(Problem problem, List<CampaignDirectory> directories) {}

    private final Set<String> services = new TreeSet<>();
    private final Map<String, OwnedProblem> problemsById = new LinkedHashMap<>();
    private final Map<CampaignDirectory, Comparison> comparisons = new LinkedHashMap<>();
    private boolean isTeam;

    private OwnerSummary() {}

    /** Returns the summaries by name. */
    public static SortedMap<String, OwnerSummary> collectSummaries(List<CampaignDirectory> directories) {
        SortedMap<String, OwnerSummary> summariesByName = new TreeMap<>();
        for (CampaignDirectory directory : directories) {
            Optional<Comparison> comparison = Comparison.read(directory);
            ProblemFile.read(directory)
                    .ifPresent(file -> file.owners()
                            .forEach(view -> summariesByName
                                    .computeIfAbsent(view.name(), absent -> new OwnerSummary())
                                    .addView(directory, view, file.problems(), comparison)));
        }
        return summariesByName;
    }

    private void addView(
            CampaignDirectory directory, OwnerView view, List<Problem> problems, Optional<Comparison> comparison) {
        isTeam |= view.team();
        services.addAll(view.services());
        Set<String> findingIds = new HashSet<>(view.earlierFindingIds());
        for (Problem problem : problems) {
            if (view.problemIds().contains(problem.id())) {
                findingIds.addAll(problem.findingIds());
                addProblem(directory, problem);
            }
        }
        comparison
                .filter(any -> !findingIds.isEmpty())
                .ifPresent(whole -> comparisons.put(
                        directory,
                        whole.withChanges(whole.changes().stream()
                                .filter(change ->
                                        findingIds.contains(change.finding().id()))
                                .toList())));
    }

    private void addProblem(CampaignDirectory directory, Problem problem) {
        OwnedProblem known =
                problemsById.computeIfAbsent(problem.id(), absent -> new OwnedProblem(problem, new ArrayList<>()));
        if (Problem.RANK_ORDER.compare(problem, known.problem) < 0) {
            known.directories.add(0, directory);
            problemsById.put(problem.id(), new OwnedProblem(problem, known.directories));
        } else {
            known.directories.add(directory);
        }
    }

    public boolean isTeam() {
        return isTeam;
    }

    public Set<String> getServices() {
        return services;
    }

    /** Returns text such as {@code 2 problems}, which is only a lower bound if the campaign's {@code verdict} is incomplete. */
    public String describeCount(Verdict verdict) {
        return Formats.formatCount(problemsById.size(), "problem") + (verdict == Verdict.INCOMPLETE ? " so far" : "");
    }

    /**
     * Returns the problems by rank.
     *
     * @param uniter adds what the other parts know of a problem
     */
    public List<OwnedProblem> listProblems(UnaryOperator<Problem> uniter) {
        return problemsById.values().stream()
                .map(owned -> new OwnedProblem(uniter.apply(owned.problem()), owned.directories()))
                .sorted(Comparator.comparing(OwnedProblem::problem, Problem.RANK_ORDER))
                .toList();
    }

    /** Returns, for each directory that has a baseline and findings of this owner, the changes of those findings. */
    public Map<CampaignDirectory, Comparison> getComparisons() {
        return comparisons;
    }
}
