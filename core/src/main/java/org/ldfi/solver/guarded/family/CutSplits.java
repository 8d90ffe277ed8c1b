package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.solver.guarded.cutsets.CutSets;

/**
 * Replaces a family of several shared faults by the parts of it that hold one of its {@link CutSets}. The parts can overlap, and the
 * stored answer unites what they report.
 */
final class CutSplits {
    private final Family family;
    private final int count;
    private final List<Family> parts = new ArrayList<>();

    private CutSplits(Family family) {
        this.family = family;
        count = family.pools().get(0).count();
    }

    /** Requires a family with one pool, no injected fault, and at most one region. */
    static List<Family> selectParts(Family root, CutSets cutSets, GraphIndex index) {
        List<Family> parts = new ArrayList<>();
        Family covered = root;
        if (!cutSets.pathFaults().isEmpty()) {
            PathTree uncovered = PathTree.ofFaults(
                    cutSets.pathFaults().stream().map(index::toReference).toList());
            covered = root.withFaults(0, root.getFaults(0).subtract(uncovered));
            root.splitRegion(0, uncovered).stream()
                    .filter(part -> !part.getFaults(part.regions().size() - 1).intersect(uncovered).isEmpty())
                    .forEach(parts::add);
        }
        CutSplits splits = new CutSplits(covered);
        int[] candidates = root.pools().get(0).variables();
        for (List<long[]> product : cutSets.products()) {
            splits.addProduct(product, candidates);
            if (product.size() == 1) {
                candidates = Arrays.stream(candidates)
                        .filter(variable -> !Bits.get(product.get(0), variable))
                        .toArray();
            }
        }
        parts.addAll(splits.parts);
        return root.divideShare(parts);
    }

    /** The candidates that are in the same groups of {@code product} form a pool. */
    private void addProduct(List<long[]> product, int[] candidates) {
        Int2ObjectMap<IntList> candidatesByMask = new Int2ObjectLinkedOpenHashMap<>();
        for (int variable : candidates) {
            int mask = 0;
            for (int group = 0; group < product.size(); group++) {
                mask |= Bits.get(product.get(group), variable) ? 1 << group : 0;
            }
            candidatesByMask.computeIfAbsent(mask, absent -> new IntArrayList()).add(variable);
        }
        addChoices(product.size(), candidatesByMask.keySet().toIntArray(), candidatesByMask, 0, new IntArrayList());
    }

    /** Extends {@code chosen}, which has the mask of each chosen fault, by the masks from {@code start} on. */
    private void addChoices(
            int groupCount, int[] masks, Int2ObjectMap<IntList> candidatesByMask, int start, IntArrayList chosen) {
        if (chosen.size() < count) {
            for (int index = start; index < masks.length; index++) {
                chosen.push(masks[index]);
                addChoices(groupCount, masks, candidatesByMask, index, chosen);
                chosen.popInt();
            }
        } else if (fillsGroups(chosen, 0, (1 << groupCount) - 1)) {
            parts.add(family.withPools(Arrays.stream(masks)
                    .mapToObj(mask -> new Family.Pool(candidatesByMask.get(mask).toIntArray(), (int)
                            chosen.intStream().filter(each -> each == mask).count()))
                    .toList()));
        }
    }

    /** Returns whether the chosen faults from {@code index} on give a distinct one to each group of {@code openMask}. */
    private static boolean fillsGroups(IntList chosen, int index, int openMask) {
        if (openMask == 0 || index == chosen.size()) {
            return openMask == 0;
        }
        for (int bits = chosen.getInt(index) & openMask; bits != 0; bits &= bits - 1) {
            if (fillsGroups(chosen, index + 1, openMask & ~Integer.lowestOneBit(bits))) {
                return true;
            }
        }
        return fillsGroups(chosen, index + 1, openMask);
    }
}
