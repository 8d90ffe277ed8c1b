package org.ldfi.solver.guarded.family;

import java.util.BitSet;
import org.ldfi.lineage.graph.Keys;

/** Operations on sets of request classes. None changes its arguments. */
final class ClassSets {
    private ClassSets() {}

    static BitSet ofClass(int classIndex) {
        BitSet classes = new BitSet();
        classes.set(classIndex);
        return classes;
    }

    static BitSet intersect(BitSet left, BitSet right) {
        BitSet common = (BitSet) left.clone();
        common.and(right);
        return common;
    }

    static BitSet unite(BitSet left, BitSet right) {
        BitSet union = (BitSet) left.clone();
        union.or(right);
        return union;
    }

    static BitSet subtract(BitSet left, BitSet right) {
        BitSet remaining = (BitSet) left.clone();
        remaining.andNot(right);
        return remaining;
    }

    static boolean containsAll(BitSet superset, BitSet subset) {
        return subtract(subset, superset).isEmpty();
    }

    static long hashClasses(BitSet classes) {
        long hash = 0;
        for (long word : classes.toLongArray()) {
            hash = Keys.combine(hash, word);
        }
        return hash;
    }
}
