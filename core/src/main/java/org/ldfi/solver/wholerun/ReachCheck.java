package org.ldfi.solver.wholerun;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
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
    private record OtherRun(Experiment experiment, FaultSet unreachedFaults) {}

    private final StrategyContext context;
    private final RequestGroups groups;
    private final ClauseTable clauses;

    /** A fault outside the scope counts as unreached, such as the crash in a pack of a campaign that allows none. */
    private final Predicate<Experiment> isInScope;

    /** The passing runs of the finder and of earlier strategies. */
    private final Map<Integer, List<OtherRun>> otherRunsBySize = new HashMap<>();

    private boolean hasContradiction;

    ReachCheck(SearchOptions options, StrategyContext context, RequestGroups groups, ClauseTable clauses) {
        this.context = context;
        this.groups = groups;
        this.clauses = clauses;
        isInScope = options.createScopePredicate();
        context.collectUnreachedFaults().forEach(this::addOtherRun);
    }

    void addOtherRun(Experiment run, FaultSet unreachedFaults) {
        if (isInScope.test(run)) {
            otherRunsBySize
                    .computeIfAbsent(run.faults().size(), size -> new ArrayList<>())
                    .add(new OtherRun(run, unreachedFaults));
        }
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

    /** Returns whether the other runs of {@code size} faults agree with each parent on whether the fault that it lacks is reached. */
    boolean checkOtherRuns(int size, Function<Experiment, RequestClass> classFinder) {
        for (OtherRun other : otherRunsBySize.getOrDefault(size, List.of())) {
            Experiment run = other.experiment();
            RequestClass requestClass = classFinder.apply(run);
            if (run.request().equals(groups.getFirstRequest(requestClass.getFirstGroup()))) {
                checkParents(requestClass, run, other.unreachedFaults());
            }
        }
        otherRunsBySize.remove(size);
        return !hasContradiction;
    }

    private void checkParents(RequestClass requestClass, Experiment run, FaultSet unreachedFaults) {
        for (Fault fault : run.faults().faults()) {
            int point = clauses.findPoints(FaultSet.of(fault))[0];
            boolean isReached = !unreachedFaults.contains(fault);
            if (requestClass.generator.contradictsParent(
                    clauses.findPoints(run.faults().without(fault)), point, isReached)) {
                reportContradiction(
                        requestClass,
                        run,
                        isReached
                                ? "the trace has an attempt for its fault " + fault.getId()
                                        + ", although a run without that fault has none. "
                                        + RunJudge.CONTRADICTION_CAUSES
                                : RunJudge.describeUnreachedFault(fault));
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
