package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/** Halves a region along the call tree, where the faults that some runs reach first part. */
final class RegionSplits {
    private final int regionIndex;
    private final Set<Runs> visited = new ReferenceOpenHashSet<>();

    /** By name, in the order of the runs, the attempts of one handler that reach a fault of the region. */
    private final Map<Integer, List<Span>> attemptsByName = new LinkedHashMap<>();

    private RegionSplits(int regionIndex) {
        this.regionIndex = regionIndex;
    }

    /** Returns a tree that holds some of the reached faults and not all, or null if {@code runs} reach at most one. */
    static @Nullable PathTree findHalf(List<? extends Runs> runs, int regionIndex) {
        return findHalf(runs, regionIndex, 0);
    }

    /** @param ownBits the reached faults of the attempt that {@code handlers} belong to */
    private static @Nullable PathTree findHalf(List<? extends Runs> handlers, int regionIndex, int ownBits) {
        RegionSplits splits = new RegionSplits(regionIndex);
        handlers.forEach(splits::collectAttempts);
        Int2ObjectSortedMap<PathTree> selected = new Int2ObjectAVLTreeMap<>();
        List<Integer> names = List.copyOf(splits.attemptsByName.keySet());
        if (names.isEmpty() || ownBits != 0) {
            int bits = names.isEmpty() ? FaultRef.REQUEST : PathTree.BOTH_BITS;
            return names.isEmpty() && ownBits != PathTree.BOTH_BITS ? null : PathTree.create(bits, 0, selected);
        } else if (names.size() > 1) {
            names.subList(0, names.size() / 2)
                    .forEach(name -> selected.put((int) name, PathTree.ofUniform(PathTree.BOTH_BITS)));
            return PathTree.create(0, 0, selected);
        }
        List<Runs> below = new ArrayList<>();
        int bits = 0;
        for (Span attempt : splits.attemptsByName.getOrDefault(names.get(0), List.of())) {
            bits |= attempt.faultMask == Family.getUnitMask(regionIndex) ? attempt.faultBit : 0;
            if (attempt.operand != null) {
                below.add(attempt.operand);
            }
        }
        PathTree half = findHalf(below, regionIndex, bits);
        if (half == null) {
            return null;
        }
        selected.put((int) names.get(0), half);
        return PathTree.create(0, 0, selected);
    }

    private void collectAttempts(Runs runs) {
        if (Family.getCount(runs.mask, regionIndex) == 0 || !visited.add(runs)) {
            return;
        }
        if (runs instanceof Pair pair) {
            collectAttempts(pair.left);
            collectAttempts(pair.right);
        } else if (runs instanceof Span span && span.child instanceof Child.Rpc rpc) {
            attemptsByName
                    .computeIfAbsent(rpc.nameId, absent -> new ArrayList<>())
                    .add(span);
        } else if (runs instanceof Span span && span.operand != null) {
            collectAttempts(span.operand);
        }
    }
}
