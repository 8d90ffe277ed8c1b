package org.ldfi.solver.guarded;

import org.ldfi.solver.guarded.proto.Job;

/** Ends the searches of one job if the bounds turn out not to suit the graph, and another method can take over. */
final class SearchTrial {
    /** A few hard rules are no reason to give up. Past its work, the trial goes on while it is predicted to end within this multiple. */
    private static final int MAX_WORK_FACTOR = 4;

    private final Workspace workspace;
    private final long startCount;
    private final long maxWork;
    private final long ruleCount;
    private int searchedCount;
    private boolean hasFailed;

    SearchTrial(Workspace workspace, Job job, WitnessPathMap witnessPaths, CandidateSet candidates) {
        this.workspace = workspace;
        startCount = workspace.getWorkCount();
        maxWork = job.getMaxTrialWork() > 0 && workspace.suspectSearch != null ? job.getMaxTrialWork() : Long.MAX_VALUE;
        ruleCount = workspace.graph.getRules().stream()
                .filter(rule -> Parts.containsRule(job, rule)
                        && witnessPaths.getHypothesisKeys(rule).longStream().anyMatch(candidates::needsWitness))
                .count();
    }

    /** Returns whether the next rule may be searched. */
    boolean allowsSearch() {
        double work = workspace.getWorkCount() - startCount;
        hasFailed |= work > maxWork
                && work * Math.max(ruleCount, searchedCount) / Math.max(1, searchedCount)
                        > (double) MAX_WORK_FACTOR * maxWork;
        searchedCount++;
        return !hasFailed;
    }

    /** Returns whether a rule has been left unsearched. */
    boolean hasFailed() {
        return hasFailed;
    }
}
