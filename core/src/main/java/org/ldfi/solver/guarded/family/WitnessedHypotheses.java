package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.LineageGraph;
import org.ldfi.lineage.graph.Rule;

/**
 * The hypotheses that have a witness in this round. A search for further witnesses leaves out every run that reaches one. That can
 * hide other hypotheses until the next round, so only a search that ends with none of these proves that no set reaches any.
 */
public final class WitnessedHypotheses {
    private final LongSet keys = new LongOpenHashSet();
    private final long[] hashesByRule;

    public WitnessedHypotheses(LineageGraph graph) {
        hashesByRule = new long[graph.getRules().size()];
    }

    /** Returns whether the hypothesis {@code key} of {@code rule} is new. */
    public boolean addHypothesis(Rule rule, long key) {
        boolean isNew = keys.add(key);
        if (isNew) {
            addToHashes(rule, Keys.combine(key, 0), new BitSet());
        }
        return isNew;
    }

    private void addToHashes(Rule rule, long term, BitSet visited) {
        if (!visited.get(rule.index)) {
            visited.set(rule.index);
            hashesByRule[rule.index] += term;
            rule.parents.forEach(parent -> addToHashes(parent, term, visited));
        }
    }

    boolean contains(long key) {
        return keys.contains(key);
    }

    /** Returns a hash of the hypotheses in {@code rule} and below it, which is 0 if there is none. */
    long hashHypotheses(Rule rule) {
        return hashesByRule[rule.index];
    }
}
