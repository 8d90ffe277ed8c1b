package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.JobAnswer;
import org.ldfi.solver.guarded.proto.JobKind;
import org.ldfi.solver.guarded.proto.Packing;
import org.ldfi.solver.guarded.proto.Subproblem;

/** Finds the witnesses of one job: first by planning, and then by a search for each rule that still has hypotheses. */
final class WitnessSearch {
    /** A probe reaches the same hypothesis without waiting for long timeouts. */
    private static final long MAX_WITNESSED_PROBE_MS = 3000;

    /** So few hypotheses of one rule cost little to observe, however few the sets are. */
    private static final int MIN_HYPOTHESIS_LIMIT = 1000;

    /** More counter tests have far more combinations than that limit. */
    private static final int MAX_COMBINED_TEST_COUNT = 16;

    /** A rule that ends at the first unexpected result of a test has fewer hypotheses. */
    private static final int MAX_HYPOTHESES_PER_TEST = 8;

    /** For each state, the bytes of the lineage, and of the bounds for one budget; journal/worker-memory.md. */
    private static final long LINEAGE_BYTES = 350;

    private static final long BOUNDS_BYTES = 250;
    private static final double MAX_HEAP_SHARE = 0.7;

    private final Workspace workspace;
    private final Job job;
    private final CandidateSet candidates;

    WitnessSearch(Workspace workspace, Job job, CandidateSet candidates) {
        this.workspace = workspace;
        this.job = job;
        this.candidates = candidates;
    }

    /**
     * Returns the subproblems that are left to other jobs.
     *
     * @param isSmall whether the sets are so few that a proof is quick, and larger witnesses would only add rounds
     * @param answer receives the probes
     */
    List<Subproblem> findWitnesses(boolean isSmall, JobAnswer.Builder answer) {
        ListedWitnesses.addCandidates(workspace, job, candidates);
        job.getWitnessedKeysList().forEach(candidates::markWitnessed);
        if (job.getPlansOnly() && (job.getPacking().getPacksOnly() || !workspace.usesBounds(job))) {
            return List.of();
        } else if (!workspace.usesBounds(job)) {
            return BranchAndBound.search(
                    workspace, new AnyHypothesisGoal(workspace, job, candidates), job, workspace.getAllClasses());
        }
        try {
            return findWithBounds(isSmall, answer);
        } catch (BoundsTooLargeException exception) {
            // A plan proves nothing, and still packs the listed witnesses.
            answer.clearProbes().clearProbedKeys().setIsAbandoned(!job.getPlansOnly());
            return List.of();
        }
    }

    private List<Subproblem> findWithBounds(boolean isSmall, JobAnswer.Builder answer) {
        WitnessPathMap witnessPaths = WitnessPathMap.getWitnessPathMap(workspace, job);
        if (job.hasSubproblem()) {
            return searchRules(job, witnessPaths, rule -> true);
        }
        answer.setHasWidenedGuards(
                answer.getHasWidenedGuards() || !witnessPaths.getWidenedRules().isEmpty());
        if (job.hasPacking()) {
            checkHypothesisCounts(witnessPaths);
        }
        ProbePlanner probes = new ProbePlanner(workspace, job);
        Set<Rule> listedRules = findListedRules(witnessPaths);
        List<WitnessPathMap.Proposal> proposals = witnessPaths.getProposals().stream()
                .filter(proposal -> !listedRules.contains(proposal.rule()))
                .toList();
        if (proposals.stream().anyMatch(probes::isProbed)) {
            // The searches wait for a later round, which knows more.
            probes.planProbes(proposals, answer);
            // A probe shows a new result to one handler in each round. Real faults show it to all callers at once.
            boolean witnessesProbed = probes.leavesRoomForPacks();
            new WitnessPlanner(workspace, job, witnessPaths)
                    .planWitnesses(
                            candidates,
                            proposal -> Parts.containsHypothesis(job, proposal)
                                    && !listedRules.contains(proposal.rule())
                                    && ((witnessesProbed
                                                    && proposal.witnessPath().isCheap()
                                                    && proposal.witnessPath().timeMs <= MAX_WITNESSED_PROBE_MS)
                                            || !probes.isProbed(proposal)));
            return List.of();
        } else if (!listedRules.isEmpty() && !job.getPlansOnly()) {
            throw new BoundsTooLargeException("the counter tests of one rule have too many hypotheses");
        }
        WitnessPlanner planner = new WitnessPlanner(
                workspace,
                isSmall && !job.getPlansOnly() ? job.toBuilder().clearPacking().build() : job,
                witnessPaths);
        // Jobs divide the witnesses by hypothesis, so that the combinations of one large rule spread over all their
        // packs.
        planner.planWitnesses(
                candidates,
                proposal -> Parts.containsHypothesis(job, proposal) && !listedRules.contains(proposal.rule()));
        // The larger witnesses may never end, so the searches do not wait for them.
        long requiredCount = candidates.getCandidates().stream()
                .filter(candidate -> candidate.faults().size() <= job.getSize())
                .count();
        if (job.getPlansOnly()
                || (job.getKind() == JobKind.PROVE
                        && !candidates.getCandidates().isEmpty())) {
            return List.of();
        } else if (job.hasPacking() && requiredCount > job.getPacking().getSearchDeferralCount()) {
            searchUrgentRules(planner, witnessPaths);
            return List.of();
        }
        return searchAllRules(planner, witnessPaths);
    }

    /**
     * The bounds let each counter test have both results, so a rule with many tests has exponentially many hypotheses. The family search
     * knows the counts, and lists the few that faults reach.
     */
    private Set<Rule> findListedRules(WitnessPathMap witnessPaths) {
        return workspace.graph.getRules().stream()
                .filter(rule -> witnessPaths.getHypothesisKeys(rule).size() > chooseHypothesisLimit(rule)
                        && rule.listTestedCounters().size() > 1
                        && workspace.supportsFamilies(job.getSize()))
                .collect(Collectors.toSet());
    }

    /** Each observed combination of results slows every later evaluation of {@code rule}, so a tree that cannot be finished is left early. */
    private static long chooseHypothesisLimit(Rule rule) {
        long testCount = rule.children.stream()
                .filter(Child.CounterTest.class::isInstance)
                .count();
        return testCount > MAX_COMBINED_TEST_COUNT
                ? Math.min(MIN_HYPOTHESIS_LIMIT, MAX_HYPOTHESES_PER_TEST * testCount)
                : MIN_HYPOTHESIS_LIMIT;
    }

    /**
     * Probes and packs observe hypotheses that no set in scope reaches, and each reveals further ones. If a rule has more of them
     * than there are sets, running every set costs less. A widened rule has its own limit.
     */
    private void checkHypothesisCounts(WitnessPathMap witnessPaths) {
        double maxCount =
                MIN_HYPOTHESIS_LIMIT + workspace.domain.classes().size() * workspace.estimateSetCount(job.getSize());
        for (Rule rule : workspace.graph.getRules()) {
            if (witnessPaths.getHypothesisKeys(rule).size() > maxCount
                    && !witnessPaths.getWidenedRules().contains(rule)) {
                throw new BoundsTooLargeException("the hypotheses of one rule exceed " + maxCount);
            }
        }
    }

    /** The first findings depend on the client's rules, and each set that loses its evidence takes a run of its own. */
    private void searchUrgentRules(WitnessPlanner planner, WitnessPathMap witnessPaths) {
        Predicate<Rule> isInClient = rule -> rule.getHandler() == workspace.graph.getRoot();
        planner.markOtherWitnesses(candidates, isInClient);
        Job single = job.toBuilder().setSize(Math.min(1, job.getSize())).build();
        searchRules(single, witnessPaths, isInClient);
        searchRules(
                job,
                witnessPaths,
                rule -> witnessPaths
                        .getHypothesisKeys(rule)
                        .longStream()
                        .anyMatch(key -> workspace.incompleteRuns.getWitnessQuota(key) > 1));
    }

    private List<Subproblem> searchAllRules(WitnessPlanner planner, WitnessPathMap witnessPaths) {
        planner.markOtherWitnesses(candidates, rule -> true);
        fillBaseBounds();
        List<Subproblem> subproblems = searchRules(job, witnessPaths, rule -> true);
        if (!subproblems.isEmpty() && !job.hasPacking() && job.getKind() == JobKind.GATHER) {
            planLargeWitnesses(witnessPaths, subproblems);
        }
        return subproblems;
    }

    /** @throws BoundsTooLargeException if the searches pass the job's trial */
    private List<Subproblem> searchRules(Job searched, WitnessPathMap witnessPaths, Predicate<Rule> isSelected) {
        List<Subproblem> subproblems = new ArrayList<>();
        if (!workspace.runTrial(
                job,
                () -> subproblems.addAll(
                        HypothesisGoal.searchRules(workspace, searched, witnessPaths, candidates, isSelected)))) {
            throw new BoundsTooLargeException("the work of the searches exceeds " + job.getMaxTrialWork());
        }
        return subproblems;
    }

    /** The searches need the bounds of nearly every rule for each smaller budget. If those do not fit the heap, listings replace the searches. */
    private void fillBaseBounds() {
        long byteCount = workspace.graph.getStateCount() * (LINEAGE_BYTES + BOUNDS_BYTES * job.getSize());
        if (byteCount > MAX_HEAP_SHARE * Runtime.getRuntime().maxMemory()
                && workspace.supportsFamilies(job.getSize())) {
            throw new BoundsTooLargeException(
                    "the lineage and its bounds would take " + byteCount + " bytes of the heap");
        }
        workspace.scenario.replaceInjected(IntList.of());
        for (int budget = 1; budget < job.getSize(); budget++) {
            int visitedBudget = budget;
            workspace.visitSharedRules(
                    job, (rule, site) -> workspace.evaluator.boundRule(rule, site, 0, visitedBudget));
        }
    }

    /** One run with a few more faults can save hours of proving that fewer do not reach a hypothesis. */
    private void planLargeWitnesses(WitnessPathMap witnessPaths, List<Subproblem> subproblems) {
        Set<Long> ruleKeys = subproblems.stream().map(Subproblem::getRuleKey).collect(Collectors.toSet());
        candidates.allowLargeWitnesses();
        Job large = job.toBuilder()
                .setRules(Parts.createPart(0, 1))
                .setPacking(Packing.getDefaultInstance())
                .build();
        new WitnessPlanner(workspace, large, witnessPaths)
                .planWitnesses(candidates, proposal -> ruleKeys.contains(proposal.rule().key));
    }
}
