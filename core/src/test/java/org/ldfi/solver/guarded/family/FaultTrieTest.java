package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A fault is modelled as the names of its path, followed by its bit. */
class FaultTrieTest {
    /** Names that are equal modulo 64 share a bit of the name masks. */
    private static final int[] NAMES = {0, 1, 2, 64, 65};

    @Test
    void operationsEqualThoseOfSets() {
        for (int seed = 0; seed < 2000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Set<List<Integer>> left = generateFaults(random);
            Set<List<Integer>> right = random.nextInt(4) == 0 ? selectSubset(left, random) : generateFaults(random);
            Set<List<Integer>> union = new HashSet<>(left);
            union.addAll(right);
            Set<List<Integer>> difference = new HashSet<>(left);
            difference.removeAll(right);
            Set<List<Integer>> common = new HashSet<>(left);
            common.retainAll(right);

            FaultTrie leftTrie = toTrie(left);
            FaultTrie rightTrie = toTrie(right);
            assertThat(List.of(
                            toSet(leftTrie.unite(rightTrie, new Long2ObjectOpenHashMap<>())),
                            toSet(leftTrie.subtract(rightTrie)),
                            toSet(leftTrie.intersect(rightTrie)),
                            leftTrie.intersects(rightTrie),
                            leftTrie.containsAll(rightTrie),
                            leftTrie.equals(rightTrie),
                            (int) leftTrie.size))
                    .as("seed %d", seed)
                    .containsExactly(
                            union,
                            difference,
                            common,
                            !Collections.disjoint(left, right),
                            left.containsAll(right),
                            left.equals(right),
                            left.size());
        }
    }

    @Test
    void aHalfIsAProperSubset() {
        for (int seed = 0; seed < 2000; seed++) {
            Set<List<Integer>> faults = generateFaults(new SplittableRandom(seed));
            if (faults.size() > 1) {
                assertThat(toSet(toTrie(faults).findHalf()))
                        .as("seed %d", seed)
                        .isNotEmpty()
                        .isSubsetOf(faults)
                        .hasSizeLessThan(faults.size());
            }
        }
    }

    private static Set<List<Integer>> generateFaults(SplittableRandom random) {
        Set<List<Integer>> faults = new HashSet<>();
        for (int count = random.nextInt(40); count > 0; count--) {
            List<Integer> fault = new ArrayList<>();
            for (int depth = random.nextInt(3); depth >= 0; depth--) {
                fault.add(NAMES[random.nextInt(NAMES.length)]);
            }
            fault.add(random.nextBoolean() ? FaultTrie.REQUEST : FaultTrie.RESPONSE);
            faults.add(fault);
        }
        return faults;
    }

    private static Set<List<Integer>> selectSubset(Set<List<Integer>> faults, SplittableRandom random) {
        Set<List<Integer>> subset = new HashSet<>(faults);
        subset.removeIf(fault -> random.nextInt(8) == 0);
        return subset;
    }

    private static FaultTrie toTrie(Set<List<Integer>> faults) {
        return faults.stream()
                .map(fault -> FaultTrie.ofPath(
                        new IntArrayList(fault.subList(0, fault.size() - 1)),
                        FaultTrie.ofBits(fault.get(fault.size() - 1))))
                .reduce(FaultTrie.EMPTY, FaultTrie::unite);
    }

    private static Set<List<Integer>> toSet(FaultTrie trie) {
        Set<List<Integer>> faults = new HashSet<>();
        for (int bit : List.of(FaultTrie.REQUEST, FaultTrie.RESPONSE)) {
            if ((trie.bits & bit) != 0) {
                faults.add(List.of(bit));
            }
        }
        for (int index = 0; index < trie.names.length; index++) {
            for (List<Integer> suffix : toSet(trie.children[index])) {
                List<Integer> fault = new ArrayList<>(suffix);
                fault.add(0, trie.names[index]);
                faults.add(fault);
            }
        }
        return faults;
    }
}
