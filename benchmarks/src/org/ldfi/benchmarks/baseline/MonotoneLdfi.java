package org.ldfi.benchmarks.baseline;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TraceNode;
import org.ldfi.solver.Interner;
import org.sat4j.core.VecInt;
import org.sat4j.minisat.SolverFactory;
import org.sat4j.specs.ContradictionException;
import org.sat4j.specs.ISolver;
import org.sat4j.specs.TimeoutException;

/**
 * LDFI as Alvaro et al. applied it at Netflix (SoCC 2016). Each passing run adds one clause: the injection points of the
 * calls that supported its success. The candidates are the smallest hitting sets, from one incremental Sat4j solver for
 * each size. It assumes that a set passes if it leaves the support of any earlier success untouched.
 */
final class MonotoneLdfi {
    private static final Set<String> FAILED_RESULTS = Set.of("error", "timeout", "unavailable");

    private final BudgetedRunner runner;
    private final int maxFaults;
    /** The variable of a point is its id plus 1. */
    private final Interner<Fault> points = new Interner<>();

    private final List<int[]> clauses = new ArrayList<>();
    private final List<BitSet> supports = new ArrayList<>();
    private final List<FaultSet> failingSets = new ArrayList<>();
    /** Earlier candidates without one fault, which may have further completions. */
    private final Deque<FaultSet> prefixes = new ArrayDeque<>();

    private final Set<FaultSet> queuedPrefixes = new HashSet<>();

    MonotoneLdfi(BudgetedRunner runner, int maxFaults) {
        this.runner = runner;
        this.maxFaults = maxFaults;
    }

    /** Returns whether the formula became unsatisfiable up to k, which is this method's verdict. */
    boolean runSearch() {
        clauses.add(runCandidate(FaultSet.EMPTY));
        int size = 1;
        while (size <= maxFaults && runner.hasBudget()) {
            if (exhaustSize(size)) {
                size++;
                prefixes.clear();
            }
        }
        return size > maxFaults;
    }

    /** Returns false if the budget ended, or if new points outgrew the cardinality constraint. */
    private boolean exhaustSize(int size) {
        int variableCount = points.size() + points.size() / 4 + 16;
        ISolver solver = SolverFactory.newDefault();
        solver.setTimeoutOnConflicts(Integer.MAX_VALUE);
        solver.newVar(variableCount);
        try {
            solver.addAtMost(new VecInt(IntStream.rangeClosed(1, variableCount).toArray()), size);
            for (int[] clause : clauses) {
                solver.addClause(new VecInt(clause.clone()));
            }
            while (runner.hasBudget() && points.size() <= variableCount) {
                FaultSet candidate = findNeighbour();
                if (candidate == null) {
                    if (!solver.isSatisfiable()) {
                        return true;
                    }
                    candidate = decodeModel(solver.model());
                }
                for (Fault fault : candidate.faults()) {
                    if (queuedPrefixes.add(candidate.without(fault))) {
                        prefixes.push(candidate.without(fault));
                    }
                }
                int[] clause = runCandidate(candidate);
                clauses.add(clause);
                if (points.size() <= variableCount) {
                    solver.addClause(new VecInt(clause.clone()));
                }
            }
            return false;
        } catch (ContradictionException unsatisfiable) {
            return true;
        } catch (TimeoutException exception) {
            throw new IllegalStateException("Sat4j reached its conflict limit", exception);
        }
    }

    /** Returns a solution that differs from an earlier one in one fault, or null. This saves most calls of Sat4j. */
    private FaultSet findNeighbour() {
        for (; !prefixes.isEmpty(); prefixes.pop()) {
            FaultSet prefix = prefixes.peek();
            int[] prefixIds = prefix.faults().stream().mapToInt(points::findId).toArray();
            BitSet completions = new BitSet();
            completions.set(0, points.size());
            for (int index = 0; index < supports.size() && !completions.isEmpty(); index++) {
                if (!containsAny(supports.get(index), prefixIds)) {
                    completions.and(supports.get(index));
                }
            }
            for (int id = completions.nextSetBit(0); id >= 0; id = completions.nextSetBit(id + 1)) {
                FaultSet candidate = prefix.with(points.getValue(id));
                if (failingSets.stream().noneMatch(set -> set.faults().stream().allMatch(candidate::contains))) {
                    return candidate;
                }
            }
        }
        return null;
    }

    private static boolean containsAny(BitSet support, int[] ids) {
        for (int id : ids) {
            if (support.get(id)) {
                return true;
            }
        }
        return false;
    }

    private FaultSet decodeModel(int[] model) {
        return new FaultSet(Arrays.stream(model)
                .filter(literal -> literal > 0 && literal <= points.size())
                .mapToObj(literal -> points.getValue(literal - 1))
                .toList());
    }

    /** Returns the support of a passing run, or the clause that blocks the supersets of a failing one. */
    private int[] runCandidate(FaultSet candidate) {
        CheckedEvidence checked = runner.runSet(candidate);
        if (checked.judgement().outcome() != Outcome.PASS) {
            failingSets.add(candidate);
            return candidate.faults().stream()
                    .mapToInt(fault -> -points.findId(fault) - 1)
                    .toArray();
        }
        Set<Fault> support = new LinkedHashSet<>();
        collectSupport(checked.root(), "", support);
        BitSet ids = new BitSet();
        support.forEach(point -> ids.set(points.internValue(point)));
        supports.add(ids);
        return ids.stream().map(id -> id + 1).toArray();
    }

    private static void collectSupport(TraceNode node, String pathPrefix, Set<Fault> support) {
        String childPrefix = pathPrefix;
        if (node.getKind() instanceof SpanKind.Rpc rpc) {
            if (FAILED_RESULTS.contains(node.getResult())) {
                return;
            }
            String path = pathPrefix + node.getName();
            support.add(new Fault(FaultKind.CRASH, rpc.instance()));
            support.add(new Fault(FaultKind.DROP_REQUEST, path));
            support.add(new Fault(FaultKind.DROP_RESPONSE, path));
            childPrefix = path + "/";
        }
        for (TraceNode child : node.getChildren()) {
            collectSupport(child, childPrefix, support);
        }
    }
}
