package org.ldfi.solver.finder;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/**
 * Runs the subsets of a small failing set, smallest first. The first that fails is minimal, because each of its own subsets
 * has passed. That holds even if adding a fault can repair a run.
 *
 * @param indexes the subset of {@code faults} that runs next, in ascending order
 */
record MinimalityCheck(FailureTable failures, RunResult failing, List<Fault> faults, List<Integer> indexes)
        implements Procedure {
    /** Returns the first step for {@code failing}, whose set is {@code faults}. The empty set has passed. */
    static List<Procedure> startCheck(FailureTable failures, RunResult failing, List<Fault> faults) {
        return new MinimalityCheck(failures, failing, faults, List.of()).selectNextSubset();
    }

    @Override
    public FaultSet getFaults() {
        return new FaultSet(indexes.stream().map(faults::get).toList());
    }

    @Override
    public List<Procedure> acceptResult(RunResult result) {
        if (result.hasPassed()) {
            return selectNextSubset();
        }
        failures.addMinimalSet(result);
        return List.of();
    }

    private List<Procedure> selectNextSubset() {
        int size = indexes.size();
        int position = size - 1;
        while (position >= 0 && indexes.get(position) == faults.size() - size + position) {
            position--;
        }
        List<Integer> next = new ArrayList<>(indexes.subList(0, Math.max(position, 0)));
        int first = position < 0 ? 0 : indexes.get(position) + 1;
        IntStream.range(first, first + size - position).forEach(next::add);
        if (next.size() < faults.size()) {
            return List.of(new MinimalityCheck(failures, failing, faults, next));
        }
        failures.addMinimalSet(failing);
        return List.of();
    }
}
