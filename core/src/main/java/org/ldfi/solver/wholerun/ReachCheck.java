package org.ldfi.solver.wholerun;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.model.RunJudge;
import org.ldfi.solver.DeterminismCheck;
import org.ldfi.solver.Handover;
import org.ldfi.solver.RequestGroups;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.StrategyContext;

/**
 * Checks what the enumeration rests on. A fault changes nothing until it fires, so a run reaches it if and only if the run without it does.
 * Runs that differ in this have lost spans, or come from a target that keeps state, and no size is complete after them.
 */
final class ReachCheck {
    private final StrategyContext context;
    private final RequestGroups groups;
    private final ClauseTable clauses;

    /** The passing runs of the finder and of earlier strategies that have reached all their faults. */
    private final Map<Integer, List<Experiment>> otherRunsBySize = new HashMap<>();

    private boolean hasContradiction;

    ReachCheck(SearchOptions options, StrategyContext context, RequestGroups groups, ClauseTable clauses) {
        this.context = context;
        this.groups = groups;
        this.clauses = clauses;
        context.listReachingRuns().stream()
                .filter(options.createScopePredicate())
                .forEach(this::addOtherRun);
    }

    void addOtherRun(Experiment run) {
        otherRunsBySize
                .computeIfAbsent(run.faults().size(), size -> new ArrayList<>())
                .add(run);
    }

    /**
     * Returns whether the run of a candidate has reached all its {@code faults}. A set with an unreached fault has the run of one of its
     * parents, which settles it, so it is never a candidate.
     */
    boolean checkCandidate(RequestClass requestClass, FaultSet faults, Judgement judgement) {
        FaultSet unreachedFaults = judgement.unreachedFaults();
        if (unreachedFaults == null || unreachedFaults.size() == 0) {
            return true;
        }
        Experiment run =
                new Experiment(requestClass.seed, groups.getFirstRequest(requestClass.getFirstGroup()), faults);
        reportContradiction(
                requestClass,
                run,
                RunJudge.describeUnreachedFault(unreachedFaults.faults().get(0)));
        return false;
    }

    /** Returns whether each parent of the other runs of {@code size} faults has reached the fault that it lacks. */
    boolean checkOtherRuns(int size, Function<Experiment, RequestClass> classFinder) {
        for (Experiment run : otherRunsBySize.getOrDefault(size, List.of())) {
            RequestClass requestClass = classFinder.apply(run);
            if (run.request().equals(groups.getFirstRequest(requestClass.getFirstGroup()))) {
                checkParents(requestClass, run);
            }
        }
        otherRunsBySize.remove(size);
        return !hasContradiction;
    }

    private void checkParents(RequestClass requestClass, Experiment run) {
        for (Fault fault : run.faults().faults()) {
            int point = clauses.findPoints(FaultSet.of(fault))[0];
            if (requestClass.generator.isUnreachedByParent(
                    clauses.findPoints(run.faults().without(fault)), point)) {
                reportContradiction(
                        requestClass,
                        run,
                        "the trace has an attempt for its fault " + fault.getId()
                                + ", although a run without that fault has none. " + RunJudge.CONTRADICTION_CAUSES);
            }
        }
    }

    private void reportContradiction(RequestClass requestClass, Experiment run, String description) {
        hasContradiction = true;
        String runText = DeterminismCheck.describeExperiment(run);
        if (requestClass.hasInheritedRuns) {
            context.requestHandover(
                    new Handover.BrokenPromise(runText + " makes other attempts than an equivalent request"));
        } else {
            context.reportNondeterminism(
                    "the target's runs contradict each other: under " + runText + ", " + description);
        }
    }
}
