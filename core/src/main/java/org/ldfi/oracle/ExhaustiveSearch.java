package org.ldfi.oracle;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.ldfi.model.CodePointOrder;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.RunJudge;
import org.ldfi.model.Target;

/**
 * Finds every minimal failing set by running every passing set plus each point that it reached, smallest first.
 *
 * <p>This is complete by determinism alone. Take a minimal failing set M and a proper subset G that ran. G passes, so
 * its run differs from M's, so it reached a point of M that it lacks; G plus that point runs too. By induction from the
 * empty set, M runs.
 *
 * @param targetOpener opens one target instance for each thread; thread-safe
 */
public record ExhaustiveSearch(
        Supplier<Target> targetOpener,
        RunJudge judge,
        FaultFilter filter,
        int maxFaults,
        int maxCrashes,
        int threadCount) {
    /** The minimal failing sets in the order of their printed lines, and the number of sets that ran. */
    public record Answer(List<FaultSet> failingSets, long experimentCount) {}

    /** @throws java.util.concurrent.CancellationException if the calling thread is interrupted */
    public Answer findFailingSets(long seed, Request request) {
        return findFailingSets(seed, request, List.of(FaultSet.EMPTY));
    }

    /**
     * Repeats the search for each of {@code givenSets}, whose faults are in every run and in every reported set. They count toward neither
     * {@code maxFaults} nor {@code maxCrashes}, and a reported set is minimal among the supersets of its given set.
     */
    public Answer findFailingSets(long seed, Request request, List<FaultSet> givenSets) {
        Set<FaultSet> sets = new TreeSet<>(Comparator.comparing(FaultSet::toString, CodePointOrder::compare));
        long experimentCount = 0;
        for (FaultSet given : givenSets) {
            Traversal traversal = new Traversal(this, seed, request, given);
            traversal.runAllSizes();
            traversal.getFailingSets().forEach(set -> sets.add(set.withAll(given)));
            experimentCount += traversal.getExperimentCount();
        }
        return new Answer(List.copyOf(sets), experimentCount);
    }
}
