package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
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
    private final int classIndex;
    private final Int2IntMap variablesByFault = new Int2IntOpenHashMap();
    private final List<Fault> faults = new ArrayList<>();
    private final List<int[]> clauses = new ArrayList<>();

    private FormulaGoal(Workspace workspace, int classIndex) {
        this.workspace = workspace;
        this.classIndex = classIndex;
    }

    /** Requires that no set of at most {@code size} faults still needs an experiment. */
    static Formula buildFormula(Workspace workspace, int classIndex, int size) {
        FormulaGoal goal = new FormulaGoal(workspace, classIndex);
        BitSet classes = new BitSet();
        classes.set(classIndex);
        Job job = Job.newBuilder()
                .setSize(size)
                .setWorkLimit(Long.MAX_VALUE / 2)
                .setWorkPerSet(JobPlanner.WORK_PER_SET)
                .build();
        BranchAndBound.search(workspace, goal, job, classes);

        int[] all = IntStream.rangeClosed(1, goal.faults.size()).toArray();
        int[] crashes = Arrays.stream(all)
                .filter(variable -> goal.faults.get(variable - 1).kind().isCrash())
                .toArray();
        int variableCount = goal.limitCount(all, size, all.length);
        if (workspace.options.maxCrashes() < size) {
            variableCount = goal.limitCount(crashes, workspace.options.maxCrashes(), variableCount);
        }
        return new Formula(goal.faults, variableCount, goal.clauses);
    }

    @Override
    public @Nullable Bound findCounterexample(int budget) {
        return FailureGoal.findFailure(workspace, budget);
    }

    /** Sets that gave incomplete evidence fail without deriving failure, so the bounds raise no counterexample for them. */
    @Override
    public IntList listRequiredBranches() {
        IntSortedSet required = new IntRBTreeSet();
        for (IncompleteRuns.Key key : workspace.incompleteRuns.getRuns().keySet()) {
            if (key.classIndex() == classIndex && key.faults().containsAll(workspace.scenario.getInjectedFaults())) {
                key.faults().intStream().filter(workspace.scenario::isUndecided).forEach(required::add);
            }
        }
        return new IntArrayList(required);
    }

    @Override
    public void acceptProof(IntList excluded) {
        IntStream someIsOff = workspace.scenario.getInjectedFaults().intStream().map(fault -> -getVariable(fault));
        // At the crash limit, the variables of instances are excluded too. They are no faults, and limitCount covers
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

    /**
     * Adds a sequential counter that lets at most {@code limit} of {@code inputs} be on, and returns the new number of
     * variables. The variable {@code base + index * limit + count} is on if more than {@code count} inputs up to
     * {@code index} are.
     */
    private int limitCount(int[] inputs, int limit, int variableCount) {
        int base = variableCount + 1;
        for (int index = 0; index < inputs.length; index++) {
            int input = inputs[index];
            int current = base + index * limit;
            clauses.add(limit == 0 ? new int[] {-input} : new int[] {-input, current});
            for (int count = 0; count < limit && index > 0; count++) {
                int previous = current - limit + count;
                clauses.add(new int[] {-previous, current + count});
                clauses.add(
                        count + 1 < limit
                                ? new int[] {-input, -previous, current + count + 1}
                                : new int[] {-input, -previous});
            }
        }
        return variableCount + inputs.length * limit;
    }
}
