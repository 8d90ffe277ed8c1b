package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.family.Program.Node;
import org.ldfi.solver.guarded.proto.HypothesisGroup;

/**
 * The goal of a search for witnesses: the hypotheses of a group that have no witness yet. One thread uses an instance.
 *
 * <p>A run that reaches a witnessed hypothesis is <em>deferred</em>: it is no goal, whatever else it reaches. What follows that hypothesis is
 * unknown, and may seem to reach the goal for any number of sets. So a search that has found a witness proves nothing about those runs.
 */
public final class SoughtHypotheses {
    /** In a group, it stands for every hypothesis of its rule. */
    public static final long ANY_KEY = 0;

    private static final LongSet ANY_KEYS = LongSet.of(ANY_KEY);
    private static final int DEFERRED_BITS = RunGraph.HYPOTHESIS_BIT | RunGraph.DEFERRED_BIT;

    private final Int2ObjectMap<LongSet> keysByRule = new Int2ObjectOpenHashMap<>();
    private final LongSet witnessedKeys = new LongOpenHashSet();
    private final long[] hashesByNode;
    private final BitSet hashedNodes = new BitSet();

    /** By the index of a rule. Many nodes share one. */
    private final Int2LongMap hashesByRule = new Int2LongOpenHashMap();

    private long witnessedHash;

    public SoughtHypotheses(Program program, HypothesisGroup group) {
        for (int index = 0; index < group.getKeysCount(); index++) {
            addKey(group.getRuleIndexes(index), group.getKeys(index));
        }
        hashesByNode = new long[program.nodeCount];
    }

    /** Defers the runs that reach the hypothesis {@code key}, if it is in the group. */
    public void markWitnessed(long key) {
        if (key != ANY_KEY && witnessedKeys.add(key)) {
            witnessedHash += Keys.combine(key, 0);
            clearHashes();
        }
    }

    /** Defers the runs that reach the hypothesis {@code key} of {@code rule}, which need not be in the group. */
    public void markWitnessed(Rule rule, long key) {
        markWitnessed(key);
        if (key != ANY_KEY && !keysByRule.isEmpty() && addKey(rule.index, key)) {
            clearHashes();
        }
    }

    private void clearHashes() {
        hashedNodes.clear();
        hashesByRule.clear();
    }

    boolean isWitnessed(long key) {
        return witnessedKeys.contains(key);
    }

    boolean hasWitness() {
        return !witnessedKeys.isEmpty();
    }

    /** Returns the bits that the label of a run gets at the hypothesis {@code key} of {@code rule}. */
    int getLabelBits(Rule rule, long key) {
        LongSet keys = getKeys(rule);
        if (!keys.contains(ANY_KEY) && !keys.contains(key)) {
            return 0;
        }
        return witnessedKeys.contains(key) ? DEFERRED_BITS : RunGraph.HYPOTHESIS_BIT;
    }

    /** The same for a run that may be at any hypothesis of {@code rule}. */
    int getLabelBits(Rule rule) {
        LongSet keys = getKeys(rule);
        if (keys.isEmpty()) {
            return 0;
        }
        return witnessedKeys.containsAll(keys) ? DEFERRED_BITS : RunGraph.HYPOTHESIS_BIT;
    }

    /** Returns a hash of the hypotheses at and below {@code node} with their positions, which is 0 if there is none. */
    long hashHypotheses(Node node) {
        if (!hashedNodes.get(node.id())) {
            Rule rule = node.rule();
            Shape.Kind kind = node.shape().kind;
            long hash = rule != null && (kind == Shape.Kind.RULE || kind == Shape.Kind.RACE)
                    ? hashesByRule.computeIfAbsent(rule.index, absent -> hashKeys(rule))
                    : 0;
            for (int index = 0; index < node.children().length; index++) {
                long childHash = hashHypotheses(node.children()[index]);
                hash += childHash == 0 ? 0 : Keys.combine(childHash, index + 1L);
            }
            hashesByNode[node.id()] = hash;
            hashedNodes.set(node.id());
        }
        return hashesByNode[node.id()];
    }

    private boolean addKey(int ruleIndex, long key) {
        return keysByRule
                .computeIfAbsent(ruleIndex, absent -> new LongOpenHashSet())
                .add(key);
    }

    private LongSet getKeys(Rule rule) {
        return keysByRule.isEmpty() ? ANY_KEYS : keysByRule.getOrDefault(rule.index, LongSet.of());
    }

    private long hashKeys(Rule rule) {
        LongSet keys = getKeys(rule);
        if (keys.contains(ANY_KEY)) {
            return witnessedKeys.isEmpty() ? 1 : Keys.combine(rule.key, witnessedHash);
        }
        long hash = 0;
        for (long key : keys) {
            hash += Keys.combine(key, witnessedKeys.contains(key) ? 1 : 0);
        }
        return hash;
    }
}
