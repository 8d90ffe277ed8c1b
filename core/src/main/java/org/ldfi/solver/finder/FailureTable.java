package org.ldfi.solver.finder;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;

/** The failures that the finder has seen, from which it decides which further ones are worth shrinking. */
final class FailureTable {
    private final int maxFaults;
    private final Consumer<RunResult> reporter;
    private final Set<FaultSet> minimalSets = new HashSet<>();
    private final Map<Fault, List<FaultSet>> minimalSetsByFault = new HashMap<>();
    private final Set<String> findingIds = new HashSet<>();
    private final Object2IntOpenHashMap<String> guessCounts = new Object2IntOpenHashMap<>();
    private final Object2IntOpenHashMap<String> searchCounts = new Object2IntOpenHashMap<>();

    /** {@code reporter} gets the failing run of each set that is shown to be minimal. */
    FailureTable(int maxFaults, Consumer<RunResult> reporter) {
        this.maxFaults = maxFaults;
        this.reporter = reporter;
    }

    int getMaxFaults() {
        return maxFaults;
    }

    int getFindingCount() {
        return findingIds.size();
    }

    void addMinimalSet(RunResult failing) {
        reporter.accept(failing);
    }

    /** Records a minimal failing set of any request, whichever search found it. */
    void addKnownSet(FaultSet faults, Cause cause) {
        findingIds.add(cause.computeId());
        if (minimalSets.add(faults)) {
            for (Fault fault : faults.faults()) {
                minimalSetsByFault
                        .computeIfAbsent(fault, unused -> new ArrayList<>())
                        .add(faults);
            }
        }
    }

    /** Returns whether {@code faults} has a known failing subset with {@code fault}, which would hide other failures. */
    boolean containsKnownSet(Set<Fault> faults, Fault fault) {
        return minimalSetsByFault.getOrDefault(fault, List.of()).stream()
                .anyMatch(set -> faults.containsAll(set.faults()));
    }

    /** Returns whether to run the k likeliest faults of {@code failing} alone. */
    boolean admitGuess(RunResult failing) {
        return failing.observation().getOriginFaultCount() <= maxFaults
                && (!findingIds.contains(failing.getCause().computeId()) || countFailure(guessCounts, failing));
    }

    /** Returns whether to search the other subsets of {@code failing}, after its k likeliest faults passed. */
    boolean admitSearch(RunResult failing) {
        return failing.observation().getOriginFaultCount() < maxFaults && countFailure(searchCounts, failing);
    }

    /**
     * Returns true for the 1st, 2nd, 4th, 8th... failure of a cause. Most failures repeat a known defect or need more than k
     * faults, but one cause can also hide a smaller set or another defect.
     */
    private static boolean countFailure(Object2IntOpenHashMap<String> countsByCause, RunResult failing) {
        return Integer.bitCount(countsByCause.addTo(failing.getCause().computeId(), 1) + 1) == 1;
    }
}
