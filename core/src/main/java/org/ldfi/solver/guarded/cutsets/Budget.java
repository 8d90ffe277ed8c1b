package org.ldfi.solver.guarded.cutsets;

import java.util.Arrays;
import org.ldfi.lineage.graph.WorkMeter;

/**
 * The most faults of each sort in a set, and the operations on {@link Cuts} that depend on them.
 *
 * @param maxAdditionCount the number of additions past which no test can tell a difference
 */
@SuppressWarnings("ReferenceEquality") // Cuts.FREE is a singleton.
record Budget(int sharedCount, int pathFaultCount, int maxAdditionCount, WorkMeter meter) {
    /** Returns the condition for runs of two different spans together. */
    Cuts combine(Cuts first, Cuts second) {
        return combine(first, second, true);
    }

    /** Returns the condition for the runs that meet both conditions, which may count the same path faults. */
    Cuts intersect(Cuts first, Cuts second) {
        return combine(first, second, false);
    }

    private Cuts combine(Cuts first, Cuts second, boolean addsPathFaults) {
        if (first == Cuts.FREE || second == Cuts.FREE) {
            return first == Cuts.FREE ? second : first;
        } else if (!first.isPossible() || !second.isPossible()) {
            return Cuts.IMPOSSIBLE;
        }
        meter.addWork((long) first.alternatives.length * second.alternatives.length);
        Cuts.Builder combined = new Cuts.Builder();
        for (Cut left : first.alternatives) {
            for (Cut right : second.alternatives) {
                int pathCount = addsPathFaults
                        ? left.pathFaultCount() + right.pathFaultCount()
                        : Math.max(left.pathFaultCount(), right.pathFaultCount());
                if (pathCount <= pathFaultCount) {
                    addMatches(left, right, pathCount, left.groups(), 0, 0, combined);
                }
            }
        }
        return combined.build();
    }

    /** The fault of each group of {@code right} from {@code index} on is either a further one, or that of a group of {@code left}. */
    private void addMatches(
            Cut left, Cut right, int pathCount, FaultGroup[] groups, int index, int usedMask, Cuts.Builder combined) {
        if (index == right.groups().length) {
            FaultGroup[] separated = groups.length > 1 ? groups.clone() : groups;
            if (groups.length < 2 || Cut.separateGroups(separated)) {
                int sum = left.additionCount() + right.additionCount();
                int additionCount = Math.max(-maxAdditionCount, Math.min(maxAdditionCount, sum));
                combined.add(new Cut(additionCount, pathCount, separated, Blame.union(left.blame(), right.blame())));
            }
            return;
        }
        for (int match = 0; match < left.groups().length; match++) {
            FaultGroup common = (usedMask >> match & 1) == 0 ? groups[match].intersect(right.groups()[index]) : null;
            if (common != null) {
                FaultGroup[] matched = groups.clone();
                matched[match] = common;
                addMatches(left, right, pathCount, matched, index + 1, usedMask | 1 << match, combined);
            }
        }
        if (groups.length < sharedCount) {
            FaultGroup[] extended = Arrays.copyOf(groups, groups.length + 1);
            extended[groups.length] = right.groups()[index];
            addMatches(left, right, pathCount, extended, index + 1, usedMask, combined);
        }
    }
}
