package org.ldfi.solver.finder;

import java.util.ArrayList;
import java.util.List;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/**
 * Searches a large failing set for a failing subset of at most k faults. It tries the likeliest faults first. If they pass,
 * it finds the shortest failing prefix of the ranking, whose last fault is necessary, and repeats with the rest.
 *
 * @param failing the latest failing run, which had {@code necessary} and {@code ranked}
 * @param passingLength the longest prefix of {@code ranked} that passed with {@code necessary}, or -1
 */
record Shrinking(FailureTable failures, RunResult failing, List<Fault> necessary, List<Fault> ranked, int passingLength)
        implements Procedure {
    /** Returns the first step for {@code failing}, whose set is {@code faults}, the most recently added first. */
    static List<Procedure> startShrinking(FailureTable failures, RunResult failing, List<Fault> faults) {
        return new Shrinking(failures, failing, List.of(), failing.rankFaults(faults), -1).continueShrinking();
    }

    @Override
    public FaultSet getFaults() {
        List<Fault> faults = new ArrayList<>(necessary);
        faults.addAll(ranked.subList(0, getPrefixLength()));
        return new FaultSet(faults);
    }

    @Override
    public List<Procedure> acceptResult(RunResult result) {
        int length = getPrefixLength();
        if (necessary.isEmpty() && passingLength < 0 && result.hasPassed() && !failures.admitSearch(failing)) {
            return List.of();
        }
        return (result.hasPassed()
                        ? new Shrinking(failures, failing, necessary, ranked, length)
                        : new Shrinking(failures, result, necessary, ranked.subList(0, length), passingLength))
                .continueShrinking();
    }

    /** Grows the prefix geometrically, since the ranking is usually nearly right, and bisects once that is quicker. */
    private int getPrefixLength() {
        return passingLength < 0
                ? failures.getMaxFaults() - necessary.size()
                : Math.min(2 * passingLength + 1, (passingLength + ranked.size()) / 2);
    }

    private List<Procedure> continueShrinking() {
        if (necessary.size() + ranked.size() <= failures.getMaxFaults()) {
            List<Fault> faults = new ArrayList<>(necessary);
            faults.addAll(ranked);
            return MinimalityCheck.startCheck(failures, failing, faults);
        }
        if (passingLength >= 0 && necessary.size() == failures.getMaxFaults()) {
            return List.of();
        }
        if (passingLength < ranked.size() - 1) {
            return List.of(this);
        }
        List<Fault> extended = new ArrayList<>(necessary);
        extended.add(ranked.get(passingLength));
        return new Shrinking(failures, failing, extended, failing.rankFaults(ranked.subList(0, passingLength)), -1)
                .continueShrinking();
    }
}
