package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.proto.Job;
import org.ldfi.solver.guarded.proto.Subproblem;
import org.ldfi.solver.guarded.proto.UndeterminedGroup;

/**
 * Collects witnesses without the bounds, and lists on the way each set of the job's size that fails, and each set that is undetermined.
 * Only the latter and their supersets can change with the lineage, so later rounds search only those.
 */
final class ListingGoal implements Goal {
    private final Workspace workspace;
    private final AnyHypothesisGoal witnesses;
    private final FailureGoal failures;
    private final Map<IntList, BitSet> classesBySet = new LinkedHashMap<>();

    private ListingGoal(Workspace workspace, Job job, CandidateSet candidates) {
        this.workspace = workspace;
        witnesses = new AnyHypothesisGoal(workspace, job, candidates);
        failures = new FailureGoal(workspace, job.getSize());
    }

    /** Adds the job's failing and undetermined sets to {@code answer}, and returns the subproblems that it leaves. */
    static List<Subproblem> listSets(Workspace workspace, Job job, CandidateSet candidates, AnswerBuilder answer) {
        ListingGoal goal = new ListingGoal(workspace, job, candidates);
        List<Subproblem> subproblems = BranchAndBound.search(workspace, goal, job, workspace.getAllClasses());
        goal.failures.addDerivedSets(answer);
        goal.addUndeterminedSets(answer);
        return subproblems;
    }

    @Override
    public Bound findCounterexample(int budget) {
        return witnesses.findCounterexample(budget);
    }

    @Override
    public void acceptSet(int classIndex, Derivation run, Workspace.Status status) {
        witnesses.acceptSet(classIndex, run, status);
        failures.acceptSet(classIndex, run, status);
        if (status == Workspace.Status.UNDETERMINED
                && !workspace.subsets.hasSubset(classIndex, subset -> subset == Workspace.Status.FAIL)) {
            IntList faults = new IntArrayList(workspace.scenario.getInjectedFaults());
            classesBySet.computeIfAbsent(faults, absent -> new BitSet()).set(classIndex);
        }
    }

    @Override
    public boolean isSatisfied() {
        return false;
    }

    private void addUndeterminedSets(AnswerBuilder answer) {
        record GroupKey(int size, BitSet classes) {}
        Map<GroupKey, UndeterminedGroup.Builder> groups = new HashMap<>();
        classesBySet.forEach((faults, classes) -> groups.computeIfAbsent(
                        new GroupKey(faults.size(), classes),
                        absent -> answer.message
                                .addUndeterminedGroupsBuilder()
                                .setSize(faults.size())
                                .setSeed(workspace.domain.seed())
                                .setRequests(SolverCodec.encodeBitSet(workspace.listRequests(classes))))
                .addAllFaults(answer.encodeFaults(workspace, faults)));
    }
}
