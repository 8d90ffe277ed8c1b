package org.ldfi.solver.guarded.cutsets;

import java.util.HashSet;
import java.util.Set;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Scenario;
import org.ldfi.lineage.graph.Site;

/** Excludes the path faults of a {@link Blame} at the sites that a run without faults can reach. */
@SuppressWarnings("ReferenceEquality") // Cuts.FREE is a singleton.
final class BlamedFaults {
    private final Scenario scenario;
    private final Set<Blame.PathFault> faults;
    private final Set<Visit> visited = new HashSet<>();

    private record Visit(Span.Flow flow, Site site) {}

    private BlamedFaults(Scenario scenario, Blame blame) {
        this.scenario = scenario;
        faults = blame.collectFaults();
    }

    /** Returns whether it has excluded a fault. */
    static boolean excludeFaults(Scenario scenario, Span root, Blame blame) {
        int excludedCount = scenario.getExcludedFaults().size();
        new BlamedFaults(scenario, blame).visitSpan(root, scenario.getSites().getRoot());
        return scenario.getExcludedFaults().size() > excludedCount;
    }

    private void visitSpan(Span span, Site site) {
        scenario.getMeter().addWork(1);
        if (span.body() instanceof Span.Timer timer) {
            Child.Rpc rpc = timer.rpc();
            visitSpan(timer.operand(), rpc == null ? site : visitAttempt(rpc, site));
        } else if (span.body() instanceof Span.Flow flow && visited.add(new Visit(flow, site))) {
            visitFlow(flow, site);
        }
    }

    private Site visitAttempt(Child.Rpc rpc, Site caller) {
        Site site = scenario.getSites().getChild(caller, rpc.nameId);
        for (int kindIndex = Site.REQUEST; kindIndex <= Site.RESPONSE; kindIndex++) {
            if (site.isUndecided(kindIndex) && faults.contains(new Blame.PathFault(rpc, kindIndex))) {
                scenario.excludeFault(site.getFault(kindIndex));
            }
        }
        return site;
    }

    private void visitFlow(Span.Flow flow, Site site) {
        boolean[] isReached = new boolean[flow.stageCount];
        isReached[flow.stageCount - 1] = true;
        for (Span.Join join : flow.joins) {
            if (isReached[join.index()]) {
                join.branches().stream()
                        .filter(branch -> branch.start() == null || branch.start() == Cuts.FREE)
                        .forEach(branch -> visitSpan(branch.span(), site));
                join.edges().stream()
                        .filter(edge -> edge.condition() == Cuts.FREE && !edge.target().isEnd())
                        .forEach(edge -> isReached[edge.target().index] = true);
            }
        }
    }
}
