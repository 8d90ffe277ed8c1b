package org.ldfi.solver.wholerun;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.solver.IntSequenceTable;

/**
 * Enumerates the minimal solutions of the whole-run clauses, one size at a time. A solution is a passing set of the
 * previous size (a parent) plus one point that the parent reached, so a cursor over these pairs is the whole solver
 * state, and the cost of a candidate does not depend on the number of clauses. Sets are sorted arrays of points.
 */
final class CandidateGenerator {
    /** The passing sets of one size, with their clauses. */
    private record Level(IntSequenceTable sets, IntArrayList clauseIds) {
        static Level createEmpty() {
            return new Level(new IntSequenceTable(), new IntArrayList());
        }
    }

    private final ClauseTable clauses;
    private final int maxFaults;
    private final int maxCrashes;
    private IntSequenceTable failingSets = new IntSequenceTable();
    private Level parents = Level.createEmpty();
    private Level passingSets = Level.createEmpty();
    private int nextParentId;
    private int[] parent = new int[0];
    private BitSet parentPoints = new BitSet();
    private int nextPoint;
    private long remainingPairCount;

    CandidateGenerator(ClauseTable clauses, int maxFaults, int maxCrashes) {
        this.clauses = clauses;
        this.maxFaults = maxFaults;
        this.maxCrashes = maxCrashes;
    }

    /** Returns an independent generator in the same state. It shares what neither of them modifies. */
    CandidateGenerator copyGenerator() {
        CandidateGenerator copy = new CandidateGenerator(clauses, maxFaults, maxCrashes);
        copy.failingSets = failingSets.copyTable();
        copy.parents = parents;
        copy.passingSets = new Level(
                passingSets.sets().copyTable(), passingSets.clauseIds().clone());
        copy.nextParentId = nextParentId;
        copy.parent = parent;
        copy.parentPoints = parentPoints;
        copy.nextPoint = nextPoint;
        copy.remainingPairCount = remainingPairCount;
        return copy;
    }

    void addPassingSet(int[] set, int clauseId) {
        passingSets.sets().internSequence(set);
        passingSets.clauseIds().add(clauseId);
    }

    void addFailingSet(int[] set) {
        failingSets.internSequence(set);
    }

    /** Starts the next size. Every candidate of the current size must have been added as passing or failing. */
    void advanceSize() {
        parents = passingSets;
        passingSets = Level.createEmpty();
        nextParentId = 0;
        remainingPairCount = parents.clauseIds()
                .intStream()
                .mapToLong(clauses::getPointCount)
                .sum();
    }

    /** Returns the number of (parent, point) pairs that are left. A set of size n occurs in up to n of them. */
    long getRemainingPairCount() {
        return remainingPairCount;
    }

    /** Returns whether {@code set}, of the previous size, is a parent whose run disagrees with {@code isReached} about {@code point}. */
    boolean contradictsParent(int[] set, int point, boolean isReached) {
        int parentId = parents.sets().findId(set);
        return parentId != IntSequenceTable.ABSENT
                && isReached
                        != (point >= 0
                                && clauses.containsPoint(parents.clauseIds().getInt(parentId), point));
    }

    /** Returns the next set of the current size that must run, or null if there is none left. */
    int @Nullable [] findNextCandidate() {
        while (true) {
            int point = parentPoints.nextSetBit(nextPoint);
            if (point >= 0) {
                nextPoint = point + 1;
                remainingPairCount--;
                int[] candidate = extendParent(point);
                if (candidate != null) {
                    return candidate;
                }
            } else if (nextParentId < parents.sets().size()) {
                parent = parents.sets().getSequence(nextParentId);
                parentPoints = clauses.getPoints(parents.clauseIds().getInt(nextParentId));
                nextParentId++;
                nextPoint = 0;
            } else {
                return null;
            }
        }
    }

    /** Returns the parent plus {@code point}, unless that set is settled or another parent generates it. */
    private int @Nullable [] extendParent(int point) {
        int pointIndex = -Arrays.binarySearch(parent, point) - 1;
        if (pointIndex < 0) {
            return null;
        }
        int[] set = new int[parent.length + 1];
        System.arraycopy(parent, 0, set, 0, pointIndex);
        set[pointIndex] = point;
        System.arraycopy(parent, pointIndex, set, pointIndex + 1, parent.length - pointIndex);
        int settlingClauseId = -1;
        for (int index = set.length - 1; index >= 0; index--) {
            int otherId = index == pointIndex
                    ? IntSequenceTable.ABSENT
                    : parents.sets().findId(removeElement(set, index));
            if (otherId == IntSequenceTable.ABSENT) {
                continue;
            }
            int clauseId = parents.clauseIds().getInt(otherId);
            if (!clauses.containsPoint(clauseId, set[index])) {
                settlingClauseId = clauseId;
            } else if (index > pointIndex) {
                // Of the parents that reach the set, the one that lacks the largest point generates it.
                return null;
            }
        }
        if (countCrashes(set) > maxCrashes || hasFailingSubset(set)) {
            return null;
        }
        if (settlingClauseId < 0) {
            return set;
        }
        // The set adds an unreached point to another parent, so it has that parent's run.
        if (set.length < maxFaults) {
            addPassingSet(set, settlingClauseId);
        }
        return null;
    }

    private int countCrashes(int[] set) {
        int crashCount = 0;
        for (int point : set) {
            crashCount += clauses.isCrash(point) ? 1 : 0;
        }
        return crashCount;
    }

    /** A parent has no failing subset, so only the subsets that are not parents need a search. */
    private boolean hasFailingSubset(int[] set) {
        return failingSets.size() > 0 && hasFailingSubset(set, 0);
    }

    private boolean hasFailingSubset(int[] set, int firstRemovableIndex) {
        for (int index = firstRemovableIndex; index < set.length; index++) {
            int[] subset = removeElement(set, index);
            if (parents.sets().findId(subset) == IntSequenceTable.ABSENT
                    && (failingSets.findId(subset) != IntSequenceTable.ABSENT || hasFailingSubset(subset, index))) {
                return true;
            }
        }
        return false;
    }

    private static int[] removeElement(int[] set, int index) {
        int[] subset = Arrays.copyOf(set, set.length - 1);
        System.arraycopy(set, index + 1, subset, index, subset.length - index);
        return subset;
    }
}
