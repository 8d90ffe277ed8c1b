package org.ldfi.solver.guarded.family;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.ldfi.solver.guarded.family.Family.Factor;

/**
 * Divides a family by the faults that the exact run of its fixed factors reaches. Beside an exhausted budget or an open breaker, the ranges
 * allow retries that hardly any run makes, and would divide the faults below them. Each such part costs the lanes a derivation for every
 * reached fault, however few of its own they reach; journal/reached-faults.md.
 */
final class ReachDivider {
    private ReachDivider() {}

    /** Returns {@code parts} or a better division of the same sets. Requires parts that divide {@code factors}, and agree in all else. */
    static List<Family> refineDivision(SetEnumerator enumerator, List<Factor> factors, List<Family> parts) {
        Family family = parts.get(0)
                .withFactors(factors)
                .withShare(parts.stream().mapToDouble(Family::share).sum());
        List<FaultTrie> reached = enumerator.findReachedFactors(family);
        if (reached == null) {
            return parts;
        }
        List<Integer> open = IntStream.range(0, factors.size())
                .filter(index -> !factors.get(index).isFixed())
                .boxed()
                .sorted(Comparator.comparingDouble(index -> -reached.get(index).size))
                .toList();
        int largest = open.get(0);
        if (reached.get(largest).isEmpty()) {
            // Each set has the run of its fixed factors.
            return List.of();
        }
        for (int index : open) {
            Factor factor = factors.get(index);
            if (!reached.get(index).isEmpty() && !reached.get(index).equals(factor.faults())) {
                return open.size() == 1 && factor.count() == 1
                        ? List.of(family.withFaults(index, reached.get(index)))
                        : family.splitFactor(index, reached.get(index));
            }
        }
        boolean dividesUnreached = open.stream()
                .anyMatch(index ->
                        reached.get(index).isEmpty() && !parts.get(0).factors().contains(factors.get(index)));
        return dividesUnreached
                ? family.splitFactor(largest, reached.get(largest).findHalf())
                : parts;
    }
}
