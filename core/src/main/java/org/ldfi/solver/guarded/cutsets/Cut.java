package org.ldfi.solver.guarded.cutsets;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A product of cut sets: the faults that some runs of a span need.
 *
 * @param additionCount the most additions that these runs make to one counter, or the negated fewest
 * @param pathFaultCount the fewest path faults in the span
 * @param groups the fault set holds a distinct fault of each
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared with equals.
record Cut(
        int additionCount,
        int pathFaultCount,
        FaultGroup[] groups,
        @Nullable Blame blame) {
    static final FaultGroup[] NO_GROUPS = {};

    /** Returns whether this has at least the additions of {@code other}, and at most its numbers of faults. */
    boolean coversCounts(Cut other) {
        return additionCount >= other.additionCount
                && pathFaultCount <= other.pathFaultCount
                && groups.length <= other.groups.length;
    }

    boolean hasSameCounts(Cut other) {
        return additionCount == other.additionCount
                && pathFaultCount == other.pathFaultCount
                && groups.length == other.groups.length;
    }

    /** Returns whether each run of {@code other} is one of these. */
    boolean covers(Cut other) {
        return coversCounts(other) && containsGroups(other.groups, 0, 0);
    }

    /** Returns the number of sets of shared faults, if the groups are disjoint. */
    double countSets() {
        double count = 1;
        for (FaultGroup group : groups) {
            count *= group.size;
        }
        return count;
    }

    /** Returns the exact union with a cut of the same counts, or null if the two differ in more than one group. */
    @Nullable
    Cut findUnion(Cut other) {
        int matchedMask = 0;
        int differentIndex = -1;
        for (int index = 0; index < groups.length; index++) {
            int match = 0;
            while (match < groups.length
                    && ((matchedMask >> match & 1) != 0 || !groups[index].hasSameFaults(other.groups[match]))) {
                match++;
            }
            if (match < groups.length) {
                matchedMask |= 1 << match;
            } else if (differentIndex >= 0) {
                return null;
            } else {
                differentIndex = index;
            }
        }
        FaultGroup[] united = groups.clone();
        if (differentIndex >= 0) {
            united[differentIndex] =
                    groups[differentIndex].union(other.groups[Integer.numberOfTrailingZeros(~matchedMask)]);
        }
        Blame both = blame == null || other.blame == null ? null : Blame.union(blame, other.blame);
        return new Cut(additionCount, pathFaultCount, united, both);
    }

    /** Returns a cut that covers this one and {@code other}, which has as many groups and path faults. */
    Cut widen(Cut other) {
        FaultGroup[] united = new FaultGroup[groups.length];
        Arrays.setAll(united, index -> groups[index].union(other.groups[index]));
        return new Cut(
                Math.max(additionCount, other.additionCount), pathFaultCount, united, Blame.union(blame, other.blame));
    }

    /** Returns the sets that hold none of {@code faults}, or null if there are none. */
    @Nullable
    Cut removeFaults(FaultGroup faults) {
        FaultGroup[] remaining = groups;
        for (int index = 0; index < groups.length; index++) {
            FaultGroup group = groups[index].subtract(faults);
            if (group == null) {
                return null;
            } else if (group != groups[index]) {
                remaining = remaining == groups ? groups.clone() : remaining;
                remaining[index] = group;
            }
        }
        return remaining == groups ? this : new Cut(additionCount, pathFaultCount, remaining, blame);
    }

    /** Takes the fault of each group of one out of the other groups. It changes {@code groups}, and returns false if one becomes empty. */
    static boolean separateGroups(FaultGroup[] groups) {
        for (int single = 0; single < groups.length; single++) {
            for (int index = 0; groups[single].size == 1 && index < groups.length; index++) {
                FaultGroup remaining = index == single ? groups[index] : groups[index].subtract(groups[single]);
                if (remaining == null) {
                    return false;
                }
                groups[index] = remaining;
            }
        }
        return true;
    }

    /** Returns whether each group from {@code index} on contains a distinct one of {@code others} that is not in {@code usedMask}. */
    private boolean containsGroups(FaultGroup[] others, int index, int usedMask) {
        if (index == groups.length) {
            return true;
        }
        for (int match = 0; match < others.length; match++) {
            if ((usedMask >> match & 1) == 0
                    && groups[index].containsAll(others[match])
                    && containsGroups(others, index + 1, usedMask | 1 << match)) {
                return true;
            }
        }
        return false;
    }
}
