package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SurvivingTrace;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.DerivedTrace;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.proto.Job;

/** Finds the minimal failing sets of one size. The list is complete once no set of that size reaches a hypothesis. */
final class FailureGoal implements Goal {
    private record CausedSet(Cause cause, IntList faults) {}

    private final Workspace workspace;
    private final int size;
    private final Map<CausedSet, BitSet> classesBySet = new LinkedHashMap<>();

    FailureGoal(Workspace workspace, int size) {
        this.workspace = workspace;
        this.size = size;
    }

    /** Adds the job's failing sets to {@code answer}, with the subproblems that it leaves to other jobs. */
    static void enumerateSets(Workspace workspace, Job job, AnswerBuilder answer) {
        FailureGoal goal = new FailureGoal(workspace, job.getSize());
        answer.message.addAllSubproblems(BranchAndBound.search(workspace, goal, job, workspace.getAllClasses()));
        goal.addSets(job, answer);
    }

    /** Adds the accepted sets to {@code answer}. The first job of a search also adds those that gave incomplete evidence. */
    void addSets(Job job, AnswerBuilder answer) {
        addDerivedSets(answer);
        if (!job.hasSubproblem()) {
            workspace.incompleteRuns.listFailingSets().forEach(set -> addIncompleteSet(set, answer));
        }
    }

    @Override
    public @Nullable Bound findCounterexample(int budget) {

        return findFailure(workspace, budget);
    }

    static @Nullable Bound findFailure(Workspace workspace, int budget) {

        return Goal.findCheapest(
                workspace.boundRoot(budget),
                bound -> bound.getTag() != ResultTable.PASS
                        && bound.getTag() != Bound.UNKNOWN
                        && !bound.needsAdditions()
                        && workspace.midRunCrashes.countMissingMidRunCrashes(bound) == 0);
    }

    @Override
    public void acceptSet(int classIndex, Derivation run, Workspace.Status status) {
        IntList faults = workspace.scenario.getInjectedFaults();
        if (!run.undetermined && !workspace.incompleteRuns.contains(classIndex, faults) && isMinimal(classIndex)) {
            Cause cause = FailurePath.traceFailure(
                            new SurvivingTrace(DerivedTrace.ofRoot(run, workspace.graph), workspace.domain.exports())
                                    .getRoot())
                    .cause();
            classesBySet
                    .computeIfAbsent(new CausedSet(cause, new IntArrayList(faults)), absent -> new BitSet())
                    .set(classIndex);
        }
    }

    @Override
    public boolean isSatisfied() {
        return false;
    }

    private boolean isMinimal(int classIndex) {
        return workspace.scenario.getInjectedFaults().size() == size
                && !workspace.subsets.hasSubset(classIndex, status -> status != Workspace.Status.PASS);
    }

    void addDerivedSets(AnswerBuilder answer) {
        Map<BitSet, BitSet> requestsByClasses = new HashMap<>();
        classesBySet.forEach((set, classes) -> answer.failingSets.addSet(
                workspace.domain.seed(),
                requestsByClasses.computeIfAbsent(classes, workspace::listRequests),
                new FaultSet(set.faults()
                        .intStream()
                        .mapToObj(workspace.sites::toFault)
                        .toList()),
                set.cause()));
    }

    private void addIncompleteSet(IncompleteRuns.FailingSet set, AnswerBuilder answer) {
        IntList faults = new IntArrayList(set.faults());
        workspace.scenario.replaceInjected(faults);
        BitSet classes = new BitSet();
        set.classes().intStream().filter(this::isMinimal).forEach(classes::set);
        if (!classes.isEmpty()) {
            set.listCoverages(() -> workspace.listRequests(classes))
                    .forEach(coverage -> answer.message
                            .addIncompleteSetsBuilder()
                            .setSeed(workspace.domain.seed())
                            .setRequests(SolverCodec.encodeBitSet(coverage.requests()))
                            .addAllListedRequests(coverage.listedRequests())
                            .setRequestIndex(coverage.run().getRequestIndex())
                            .addAllFaults(answer.encodeFaults(workspace, faults)));
        }
    }
}
