package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.solver.guarded.bounds.TestResult;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Finds witnesses for most hypotheses without a search: it tries the route that the bounds propose, and adds faults
 * until the counter tests on that route give the assumed results. {@link HypothesisGoal} handles what it misses.
 */
final class WitnessPlanner {
    private static final int MAX_RETRY_ROUTES = 3;

    private final Workspace workspace;
    private final Job job;
    private final RouteMap routes;

    private WitnessPlanner(Workspace workspace, Job job) {
        this.workspace = workspace;
        this.job = job;
        routes = new RouteMap(
                workspace,
                job.getSize(),
                (rule, key) -> Parts.containsRule(job, rule)
                        || (job.getRuleKeysCount() == 0 && Parts.contains(job.getRules(), key)));
    }

    /**
     * Jobs divide the witnesses by hypothesis, so that the combinations of one large rule spread over all their packs.
     * They divide the searches by rule, so each job also checks the other witnesses of its own rules.
     */
    static void planWitnesses(Workspace workspace, Job job, CandidateSet candidates) {
        WitnessPlanner planner = new WitnessPlanner(workspace, job);
        for (RouteMap.Proposal proposal : planner.routes.getProposals()) {
            if (candidates.needsWitness(proposal.hypothesisKey())) {
                planner.checkProposal(proposal, candidates);
            }
        }
    }

    private void checkProposal(RouteMap.Proposal proposal, CandidateSet candidates) {
        long key = proposal.hypothesisKey();
        int classIndex = workspace.chooseClass(
                workspace.getAllClasses(), proposal.route().assumptions());
        if (!injectWitness(key, proposal.route())) {
            return;
        }
        List<Derivation.Hypothesis> hypotheses =
                workspace.predictRun(classIndex).listHypotheses();
        if (!candidates.isWorthRunning(classIndex, hypotheses)) {
            return;
        }
        if (Parts.contains(job.getRules(), key)) {
            hypotheses.removeIf(hypothesis -> !Parts.contains(job.getRules(), hypothesis.key()));
            candidates.addInjected(classIndex, hypotheses);
        } else {
            candidates.markWitnessed(key);
        }
    }

    /** Returns whether it found faults that reach the hypothesis {@code key}, and leaves them injected if so. */
    private boolean injectWitness(long key, Route route) {
        if (tryFaults(key, route.faults(), route.assumptions())
                || (!route.separateFaults().equals(route.faults())
                        && tryFaults(key, route.separateFaults(), route.assumptions()))) {
            return true;
        }
        if (route.assumptions().stream().noneMatch(test -> test.result() && test.test() instanceof Child.CounterTest)) {
            return false;
        }
        // A test may come too early to see any addition. In the retry of an enclosing call it comes later.
        int tryCount = 0;
        for (Route.HandlerRoute caller = route.caller();
                caller != null && tryCount < MAX_RETRY_ROUTES;
                caller = caller.route().caller()) {
            Route retry = routes.findRetryRoute(caller.rule());
            if (retry != null) {
                tryCount++;
                if (tryInRetry(key, route, caller.route().site(), retry)) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean tryInRetry(long key, Route route, Site firstSite, Route retry) {
        SiteTree sites = workspace.sites;
        IntList moved = IntArrayList.toList(
                route.separateFaults().intStream().map(fault -> sites.moveFault(fault, firstSite, retry.site())));
        List<TestResult> assumptions = route.assumptions().stream()
                .map(test -> new TestResult(
                        sites.moveSite(test.site(), firstSite, retry.site()), test.test(), test.result()))
                .toList();
        return tryFaults(key, Route.unionFaults(retry.faults(), moved), assumptions);
    }

    private boolean tryFaults(long key, IntList faults, List<TestResult> assumptions) {
        return new CounterRepair(workspace, routes, job, key, assumptions).injectWitness(faults);
    }
}
