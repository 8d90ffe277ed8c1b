package org.ldfi.solver.guarded.cutsets;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A union of {@link Cut}s: a necessary condition, on the fault set, for some runs of a span. It is immutable. */
@SuppressWarnings("ReferenceEquality") // FREE and IMPOSSIBLE are singletons.
final class Cuts {
    static final Cuts FREE = of(new Cut(0, 0, Cut.NO_GROUPS, null));
    static final Cuts IMPOSSIBLE = new Cuts(new Cut[0]);

    /** A combination takes time in proportion to the product of two sizes. Past this one, neighbouring cuts are widened into one. */
    private static final int MAX_SIZE = 48;

    /** The same for cuts with additions, which are combined once for each counter. */
    private static final int MAX_COUNTING_SIZE = 12;

    /** The faults of one attempt form at most this many cuts. */
    private static final int MAX_EXACT_SUMMARY_SIZE = 3;

    final Cut[] alternatives;

    private @Nullable Cuts summary;

    private Cuts(Cut[] alternatives) {
        this.alternatives = alternatives;
    }

    static Cuts of(Cut cut) {
        return new Cuts(new Cut[] {cut});
    }

    boolean isPossible() {
        return alternatives.length > 0;
    }

    /** Returns an alternative with no shared fault and at most {@code pathFaultCount} path faults, or null. */
    @Nullable
    Cut findWithoutSharedFault(int pathFaultCount) {
        for (Cut cut : alternatives) {
            if (cut.groups().length == 0 && cut.pathFaultCount() <= pathFaultCount) {
                return cut;
            }
        }
        return null;
    }

    Cuts union(Cuts other) {
        if (this == other || other == IMPOSSIBLE || this == IMPOSSIBLE) {
            return this == IMPOSSIBLE ? other : this;
        }
        Builder union = null;
        for (Cut cut : other.alternatives) {
            if (union == null && (cut.blame() != null || !covers(cut))) {
                union = new Builder();
                union.cuts.addAll(Arrays.asList(alternatives));
            }
            if (union != null) {
                union.add(cut);
            }
        }
        return union == null ? this : union.build();
    }

    /** Returns whether each alternative of {@code other} is covered by one of these. */
    boolean covers(Cuts other) {
        return this == other || Arrays.stream(other.alternatives).allMatch(this::covers);
    }

    /** Returns a condition that covers this one, with one cut for each number of shared faults and path faults. */
    Cuts summarize() {
        if (alternatives.length <= MAX_EXACT_SUMMARY_SIZE) {
            return this;
        }
        Cuts known = summary;
        if (known == null) {
            Map<Integer, Cut> cutsByCounts = new LinkedHashMap<>();
            for (Cut cut : alternatives) {
                cutsByCounts.merge(cut.groups().length << Short.SIZE | cut.pathFaultCount(), cut, Cut::widen);
            }
            known = new Cuts(cutsByCounts.values().toArray(Cut[]::new));
            summary = known;
        }
        return known;
    }

    int countFaults() {
        int count = 0;
        for (Cut cut : alternatives) {
            for (FaultGroup group : cut.groups()) {
                count += group.size;
            }
        }
        return count;
    }

    Cuts filter(Predicate<Cut> isKept) {
        Cut[] kept = new Cut[alternatives.length];
        int size = 0;
        for (Cut cut : alternatives) {
            if (isKept.test(cut)) {
                kept[size++] = cut;
            }
        }
        return size == alternatives.length ? this : size == 0 ? IMPOSSIBLE : new Cuts(Arrays.copyOf(kept, size));
    }

    /**
     * Returns the shared faults of the runs with at least {@code minAdditionCount} additions. That condition holds in any span, while a
     * count of path faults belongs to one.
     */
    Cuts toCondition(int minAdditionCount) {
        if (this == FREE || this == IMPOSSIBLE) {
            return minAdditionCount <= 0 ? this : IMPOSSIBLE;
        }
        Builder condition = new Builder();
        for (Cut cut : alternatives) {
            if (cut.additionCount() >= minAdditionCount) {
                condition.add(new Cut(0, 0, cut.groups(), cut.blame()));
            }
        }
        return condition.build();
    }

    private boolean covers(Cut other) {
        for (Cut cut : alternatives) {
            if (cut.covers(other)) {
                return true;
            }
        }
        return false;
    }

    /** Unites cuts where that is exact, and leaves out those that another one covers. */
    static final class Builder {
        private final List<Cut> cuts = new ArrayList<>();

        void add(Cut added) {
            int unitedIndex = -1;
            Cut united = null;
            for (int index = 0; index < cuts.size(); index++) {
                Cut cut = cuts.get(index);
                boolean hasSameCounts = cut.hasSameCounts(added);
                if (cut.covers(added) && !(hasSameCounts && cut.blame() != null)) {
                    return;
                } else if (hasSameCounts && united == null) {
                    united = cut.findUnion(added);
                    unitedIndex = index;
                }
            }
            if (united == null) {
                cuts.add(added);
            } else {
                cuts.remove(unitedIndex);
                add(united);
            }
        }

        Cuts build() {
            for (int index = cuts.size() - 1; index >= 0 && cuts.size() > 1; index--) {
                Cut remainder = removeCovered(index);
                if (remainder == null) {
                    cuts.remove(index);
                } else {
                    cuts.set(index, remainder);
                }
            }
            boolean mergesAdditions = false;
            int maxSize = cuts.size() > MAX_COUNTING_SIZE && cuts.stream().anyMatch(cut -> cut.additionCount() != 0)
                    ? MAX_COUNTING_SIZE
                    : MAX_SIZE;
            while (cuts.size() > maxSize) {
                int size = cuts.size();
                widenNeighbours(maxSize * 3 / 4, mergesAdditions);
                if (cuts.size() == size && mergesAdditions) {
                    break;
                }
                mergesAdditions = cuts.size() == size;
            }
            if (cuts.size() == 1 && FREE.alternatives[0].hasSameCounts(cuts.get(0)) && cuts.get(0).blame() == null) {
                return FREE;
            }
            return cuts.isEmpty() ? IMPOSSIBLE : new Cuts(cuts.toArray(Cut[]::new));
        }

        /** A shared fault that is enough by itself is also removed from the cuts that need further faults. */
        private @Nullable Cut removeCovered(int index) {
            Cut remainder = cuts.get(index);
            for (int otherIndex = 0; otherIndex < cuts.size() && remainder != null; otherIndex++) {
                Cut other = cuts.get(otherIndex);
                if (otherIndex != index && other.coversCounts(remainder)) {
                    remainder = other.groups().length == 1
                            ? remainder.removeFaults(other.groups()[0])
                            : other.covers(remainder) ? null : remainder;
                }
            }
            return remainder;
        }

        /** Starts with the cuts of the most groups, whose sets leave the fewest faults free. Neighbours usually come from one subtree. */
        private void widenNeighbours(int targetSize, boolean mergesAdditions) {
            for (int groupCount = cuts.stream().mapToInt(cut -> cut.groups().length).max().orElse(0);
                    groupCount >= 0 && cuts.size() > targetSize;
                    groupCount--) {
                for (int index = 0; index < cuts.size() && cuts.size() > targetSize; index++) {
                    Cut cut = cuts.get(index);
                    for (int later = index + 1; cut.groups().length == groupCount && later < cuts.size(); later++) {
                        Cut other = cuts.get(later);
                        if (other.groups().length == groupCount
                                && other.pathFaultCount() == cut.pathFaultCount()
                                && (mergesAdditions || other.additionCount() == cut.additionCount())) {
                            cuts.set(index, cut.widen(cuts.remove(later)));
                            break;
                        }
                    }
                }
            }
        }
    }
}
