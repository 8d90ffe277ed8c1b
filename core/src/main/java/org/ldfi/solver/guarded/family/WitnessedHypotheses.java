package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

    /** The rules that share their alternatives, and so their hypotheses. */
    private final Map<Long, List<Rule>> rulesBySharedKey;

    /** Hashes of the pairs of a rule and a hypothesis that {@link #hashesByRule} covers. */
    private final LongSet markedPairs = new LongOpenHashSet();

    public WitnessedHypotheses(LineageGraph graph) {
        hashesByRule = new long[graph.getRules().size()];
        rulesBySharedKey = graph.getRules().stream().collect(Collectors.groupingBy(WitnessedHypotheses::getSharedKey));
    }

    private static long getSharedKey(Rule rule) {
        return rule.initialState == null ? rule.key : rule.initialState.getHypothesisKey(0);
    }

    /** Returns whether the hypothesis {@code key} is new for {@code rule}. */
    public boolean addHypothesis(Rule rule, long key) {
        keys.add(key);
        boolean isNew = markedPairs.add(Keys.combine(getSharedKey(rule), key));
        if (isNew) {
            BitSet visited = new BitSet();
            for (Rule sharing : rulesBySharedKey.getOrDefault(getSharedKey(rule), List.of())) {
                addToHashes(sharing, Keys.combine(key, getSharedKey(rule)), visited);
            }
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
