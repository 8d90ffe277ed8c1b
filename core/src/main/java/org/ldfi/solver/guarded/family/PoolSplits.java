package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Divides the pools of a family. An evaluation lets all candidates act together, so a division separates those that it blames. */
final class PoolSplits {
    /** Of the candidates whose score is within this factor of the highest, the one in the largest pool is separated. */
    private static final int SIMILAR_SCORE_FACTOR = 8;

    /** In a pool of at most this size a lone blamed candidate is taken out; a larger pool is halved. */
    private static final int MAX_PEELED_SIZE = 4;

    private PoolSplits() {}

    /** Returns null if no candidate is blamed. */
    static @Nullable List<Family> splitByBlame(Family family, Blame blame) {
        Int2IntMap poolIndexes = new Int2IntOpenHashMap();
        for (int pool = 0; pool < family.pools().size(); pool++) {
            for (int variable : family.pools().get(pool).variables()) {
                poolIndexes.put(variable, pool);
            }
        }
        int[] blamed = blame.listVariables(poolIndexes::containsKey);
        if (blamed.length == 0) {
            return null;
        }
        int chosen = poolIndexes.get(blamed[0]);
        for (int variable : blamed) {
            if (SIMILAR_SCORE_FACTOR * blame.getScore(variable) >= blame.getScore(blamed[0])
                    && getSize(family, poolIndexes.get(variable)) > getSize(family, chosen)) {
                chosen = poolIndexes.get(variable);
            }
        }
        int poolIndex = chosen;
        return separateCandidates(
                family,
                poolIndex,
                Arrays.stream(blamed)
                        .filter(variable -> poolIndexes.get(variable) == poolIndex)
                        .toArray());
    }

    /** Requires a family with a pool. */
    static List<Family> halveLargest(Family family) {
        int largest = 0;
        for (int pool = 1; pool < family.pools().size(); pool++) {
            largest = getSize(family, pool) > getSize(family, largest) ? pool : largest;
        }
        return separateCandidates(family, largest, new int[0]);
    }

    private static int getSize(Family family, int poolIndex) {
        return family.pools().get(poolIndex).variables().length;
    }

    /** Deals the {@code blamed} candidates to the two parts in turn, and then the others. */
    private static List<Family> separateCandidates(Family family, int poolIndex, int[] blamed) {
        int[] members = family.pools().get(poolIndex).variables();
        BitSet dealt = new BitSet();
        BitSet selected = new BitSet();
        int dealtCount = 0;
        for (int[] variables :
                List.of(blamed, blamed.length == 1 && members.length <= MAX_PEELED_SIZE ? blamed : members)) {
            for (int variable : variables) {
                if (!dealt.get(variable)) {
                    dealt.set(variable);
                    selected.set(variable, dealtCount++ % 2 == 0);
                }
            }
        }
        return family.splitPool(poolIndex, selected::get);
    }
}
