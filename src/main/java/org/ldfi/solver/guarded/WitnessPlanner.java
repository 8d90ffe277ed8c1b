package org.ldfi.solver.guarded;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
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
        CounterRepair witness = injectWitness(key, proposal.route());
        if (witness == null) {
            return;
        }
        List<Derivation.Hypothesis> hypotheses = witness.getHypotheses();
        if (!candidates.isWorthRunning(witness.classIndex, hypotheses)) {
            return;
        }
        if (Parts.contains(job.getRules(), key)) {
            hypotheses.removeIf(hypothesis -> !Parts.contains(job.getRules(), hypothesis.key()));
            candidates.addInjected(witness.classIndex, hypotheses);
        } else {
            candidates.markWitnessed(key);
        }
    }

    /** Returns the repair that has reached the hypothesis {@code key} and left its faults injected, or null. */
    private @Nullable CounterRepair injectWitness(long key, Route route) {
        Set<IntList> tried = new HashSet<>();
        for (Route.Variant variant : Route.Variant.values()) {
            Route.Plan plan = route.getPlan(variant, workspace.scenario);
            CounterRepair witness = tried.add(plan.faults()) ? tryFaults(key, plan.faults(), plan.assumptions()) : null;
            if (witness != null) {
                return witness;
            }
        }
        Route.Plan plan = route.getPlan(Route.Variant.DIRECT, workspace.scenario);
        if (workspace.options.filter().kinds().contains(FaultKind.CRASH_DURING) && !plan.refusals().isEmpty()) {
            int classIndex = workspace.chooseClass(workspace.getAllClasses(), plan.assumptions());
            IntList faults = DeathPlanner.replaceCrashes(workspace, classIndex, plan);
            CounterRepair witness = tried.add(faults) ? tryFaults(key, faults, plan.assumptions()) : null;
            if (witness != null) {
                return witness;
            }
        }
        boolean needsAdditions =
                plan.assumptions().stream().anyMatch(test -> test.result() && test.test() instanceof Child.CounterTest);
        return needsAdditions ? tryInRetries(key, route, plan) : null;
    }

    /** A test may come too early to see any addition. In the retry of an enclosing call it comes later. */
    private @Nullable CounterRepair tryInRetries(long key, Route route, Route.Plan plan) {
        CounterRepair witness = null;
        int tryCount = 0;
        for (Route.HandlerRoute caller = route.caller;
                caller != null && tryCount < MAX_RETRY_ROUTES && witness == null;
                caller = caller.route().caller) {
            Route retry = routes.findRetryRoute(caller.rule());
            if (retry != null) {
                tryCount++;
                witness = tryInRetry(key, plan, caller.route().site, retry);
            }
        }
        return witness;
    }

    private @Nullable CounterRepair tryInRetry(long key, Route.Plan plan, Site firstSite, Route retry) {
        SiteTree sites = workspace.sites;
        IntList moved =
                IntArrayList.toList(plan.faults().intStream().map(fault -> sites.moveFault(fault, firstSite, retry.site)));
        List<TestResult> assumptions = plan.assumptions().stream()
                .map(test -> new TestResult(sites.moveSite(test.site(), firstSite, retry.site), test.test(), test.result()))
                .toList();
        IntList retryFaults = retry.getPlan(Route.Variant.DIRECT, workspace.scenario).faults();
        return tryFaults(key, Route.unionFaults(retryFaults, moved), assumptions);
    }

    private @Nullable CounterRepair tryFaults(long key, IntList faults, List<TestResult> assumptions) {
        CounterRepair repair = new CounterRepair(workspace, routes, job, key, assumptions);
        return repair.injectWitness(faults) ? repair : null;
    }
}
