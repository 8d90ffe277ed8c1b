package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.model.Fault;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Turns the search for failing sets into clauses. Each node of the search proves that the sets with its injected faults
 * and none of its excluded ones derive success, and its clause says that a solution is not one of those sets.
 */
final class FormulaGoal implements Goal {
    private final Workspace workspace;
    private final List<IntSet> incompleteSets;
    private final Int2IntMap variablesByFault = new Int2IntOpenHashMap();
    private final List<Fault> faults = new ArrayList<>();
    private final List<int[]> clauses = new ArrayList<>();

    private FormulaGoal(Workspace workspace, int classIndex) {
        this.workspace = workspace;
        incompleteSets = workspace.incompleteRuns.listFailingSets().stream()
                .filter(set -> set.classes().contains(classIndex))
                .map(IncompleteRuns.FailingSet::faults)
                .toList();
    }

    /** Requires that no set of at most {@code size} faults still needs an experiment. Returns nothing past {@code workLimit}. */
    static Optional<Formula> buildFormula(Workspace workspace, int classIndex, int size, long workLimit) {
        FormulaGoal goal = new FormulaGoal(workspace, classIndex);
        BitSet classes = new BitSet();
        classes.set(classIndex);
        Job job = Job.newBuilder()
                .setSize(size)
                .setWorkLimit(workLimit)
                .setWorkPerSet(JobPlanner.WORK_PER_SET)
                .build();
        return BranchAndBound.search(workspace, goal, job, classes).isEmpty()
                ? Optional.of(new Formula(goal.faults, goal.faults.size(), goal.clauses)
                        .limitFaults(size, workspace.options.maxCrashes()))
                : Optional.empty();
    }

    @Override
    public @Nullable Bound findCounterexample(int budget) {
        return FailureGoal.findFailure(workspace, budget);
    }

    /** Sets that gave incomplete evidence fail without deriving failure, so the bounds raise no counterexample for them. */
    @Override
    public IntList listRequiredBranches() {
        IntSortedSet required = new IntRBTreeSet();
        for (IntSet set : incompleteSets) {
            if (set.containsAll(workspace.scenario.getInjectedFaults())) {
                set.intStream().filter(workspace.scenario::isUndecided).forEach(required::add);
            }
        }
        return new IntArrayList(required);
    }

    @Override
    public void acceptProof(IntList excluded) {
        IntStream someIsOff = workspace.scenario.getInjectedFaults().intStream().map(fault -> -getVariable(fault));
        // At the crash limit, the variables of instances are excluded too. They are no faults, and limitFaults covers
        // their crashes.
        IntStream someIsOn = excluded.intStream()
                .filter(fault -> workspace.graph.findCrashCounter(fault) == null)
                .map(this::getVariable);
        clauses.add(IntStream.concat(someIsOff, someIsOn).toArray());
    }

    @Override
    public void acceptSet(int setClassIndex, Derivation run, Workspace.Status status) {}

    /** A node under an assumption proves no clause by itself. */
    @Override
    public boolean allowsAssumptions() {
        return false;
    }

    @Override
    public boolean isSatisfied() {
        return false;
    }

    private int getVariable(int fault) {
        return variablesByFault.computeIfAbsent(fault, absent -> {
            faults.add(workspace.sites.toFault(fault));
            return faults.size();
        });
    }
}
