package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.SiteTree;
import org.ldfi.solver.guarded.HandlerRuns.HandlerRun;

/**
 * A witness whose faults in its target's handler can move to another run of that handler, or of its endpoint on another call path.
 *
 * @param site that of the handler in the witness's own run
 * @param localFaults the faults that act in the handler or below it
 * @param handlers those that have the target's hypothesis
 * @param durationMs the predicted time of the witness's own run
 * @param attributes those that all its faults need
 * @param localAttributes those that the local faults need in a run of the handler
 */
record MovableWitness(
        Candidate candidate,
        Site site,
        IntList localFaults,
        List<Rule> handlers,
        long durationMs,
        RequiredAttributes attributes,
        RequiredAttributes localAttributes) {
    /** @param handlersByBehavior the handlers of the graph by {@link Rule#getBehaviorKey} */
    static MovableWitness locateWitness(
            Workspace workspace,
            HandlerRuns handlerRuns,
            Map<Long, List<Rule>> handlersByBehavior,
            Candidate candidate) {
        workspace.scenario.replaceInjected(candidate.faults());
        Derivation run = workspace.predictRun(candidate.classIndex());
        HandlerRun target = handlerRuns.findHypothesis(run, candidate.target().key());
        RequiredAttributes attributes = new RequiredAttributes(
                workspace, run, workspace.sites.getRoot(), candidate.target().key());
        if (target == null) {
            return new MovableWitness(
                    candidate,
                    workspace.sites.getRoot(),
                    candidate.faults(),
                    List.of(),
                    run.measureExtentMs(),
                    attributes,
                    attributes);
        }
        IntList localFaults = IntArrayList.toList(candidate
                .faults()
                .intStream()
                .filter(fault -> fault >= 0
                        ? target.handler().hasVariable(fault)
                        : workspace.sites.getSite(fault) != target.site()
                                && target.site().contains(workspace.sites.getSite(fault))));
        // A route belongs to one call path, and so does the instance that a crash must hit.
        boolean isShared = localFaults.intStream().allMatch(fault -> fault < 0)
                && handlerRuns.listBorrowedAttempts(target).isEmpty();
        return new MovableWitness(
                candidate,
                target.site(),
                localFaults,
                isShared
                        ? handlersByBehavior.getOrDefault(target.handler().getBehaviorKey(), List.of())
                        : List.of(target.handler()),
                run.measureExtentMs(),
                attributes,
                new RequiredAttributes(
                        workspace,
                        target.run(),
                        target.site(),
                        candidate.target().key()));
    }

    /** Returns the local faults for the handler's run at {@code destination}. */
    IntList moveFaults(Site destination, SiteTree sites) {
        return IntArrayList.toList(localFaults.intStream().map(fault -> sites.moveFault(fault, site, destination)));
    }
}
