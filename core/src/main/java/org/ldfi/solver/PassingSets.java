package org.ldfi.solver;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/**
 * Lists the sets that are predicted to pass, and in which each fault is reached by the run of those before it. If each
 * of them runs as predicted, the prediction has missed no minimal failing set.
 */
public final class PassingSets {
    private PassingSets() {}

    /**
     * Returns the sets, smallest first, or nothing if more than {@code maxCount} sets would have to be predicted.
     *
     * @param predictor returns the faults in scope that the run of a set reaches, or nothing unless that run passes
     */
    public static Optional<List<FaultSet>> listSets(
            SearchOptions options, int maxCount, Function<FaultSet, Optional<List<Fault>>> predictor) {
        List<FaultSet> passingSets = new ArrayList<>();
        Set<FaultSet> knownSets = new HashSet<>(List.of(FaultSet.EMPTY));
        Queue<FaultSet> queue = new ArrayDeque<>(knownSets);
        while (!queue.isEmpty() && knownSets.size() <= maxCount) {
            FaultSet faults = queue.remove();
            predictor.apply(faults).ifPresent(reachedFaults -> {
                passingSets.add(faults);
                if (faults.size() < options.maxFaults()) {
                    reachedFaults.stream()
                            .map(faults::with)
                            .filter(superset -> superset.countCrashes() <= options.maxCrashes())
                            .filter(knownSets::add)
                            .forEach(queue::add);
                }
            });
        }
        return queue.isEmpty() ? Optional.of(passingSets) : Optional.empty();
    }
}
