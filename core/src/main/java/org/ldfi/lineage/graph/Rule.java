package org.ldfi.lineage.graph;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One {@code internal} span under one input: a tree of states, with one branch for each observed alternative. */
public final class Rule {
    /** Both ends are inclusive. */
    public record DurationRange(long minMs, long maxMs) {
        public static final List<DurationRange> WHOLE = List.of(new DurationRange(0, Long.MAX_VALUE - 1));
    }

    public final long key;
    /** The position in {@link LineageGraph#getRules}. */
    public final int index;
    /** The distinct children of all states. A child's {@link Child#index} is its position here. */
    public final List<Child> children = new ArrayList<>(2);
    /** The rules that start this one. */
    public final List<Rule> parents = new ArrayList<>(1);

    /** The first state, or null if the rule has never run. */
    public @Nullable State initialState;
    /** The variables that occur in this rule or below it. */
    long[] variables = {};
    /** Bit {@code nameId % 64} is set for the first path segment of each rpc of this rule or its nested rules. */
    long rpcNameMask;
    /** Bit {@code index % 64} is set for each counter that is tested in this rule or below it. */
    public long testFilter;

    /** Whether the behaviour depends on the history of the enclosing spans. */
    public boolean contextual;

    /** Whether spans of the same instance may go on after this one has ended. */
    public boolean abandonsWork;

    /** Whether a {@link Child.BulkheadTest} occurs in this rule or below it. */
    boolean hasBulkhead;

    /** The last revision of the graph that changed this rule or one below it. */
    int revision;

    /** The names of the spans from below the handler down to this rule, each followed by {@code /}. */
    String pathPrefix = "";

    /** Equal for the rules of one span of one endpoint and payload, under {@code endpoint_behavior}; otherwise 0. */
    long endpointKey;

    /** The number of states that {@link RuleSharing} has copied into this rule. */
    int copyCount;

    final RuleScope scope;

    Rule(RuleScope scope, int index) {
        this.scope = scope;
        this.key = scope.key();
        this.index = index;
    }

    /** Returns a rank that is greater than that of each rule that starts this one. */
    public long getTopologicalRank() {
        return (long) scope.depth() << Integer.SIZE | index;
    }

    public String getService() {
        return scope.service();
    }

    /** Returns the number of enclosing attempts. */
    public int getDepth() {
        return scope.depth();
    }

    /** Returns the handler that this rule is nested in, which may be this rule, or else the root. */
    public Rule getHandler() {
        return parents.isEmpty() || parents.get(0).scope.depth() < scope.depth()
                ? this
                : parents.get(0).getHandler();
    }

    /** Returns the distinct counters that this rule's own children test. */
    public List<Counter> listTestedCounters() {
        return children.stream()
                .filter(Child.CounterTest.class::isInstance)
                .map(child -> ((Child.CounterTest) child).counter)
                .distinct()
                .toList();
    }

    /** Returns a key that is equal for the rules that the target promises to behave alike. */
    public long getBehaviorKey() {
        return endpointKey == 0 ? key : endpointKey;
    }

    boolean hasChild(Child child) {
        return child.index < children.size() && children.get(child.index) == child;
    }

    /** Returns whether {@code variable} occurs in this rule or below it. */
    public boolean hasVariable(int variable) {
        return Bits.get(variables, variable);
    }

    /** Returns the bit set of those variables. Callers do not change it. */
    public long[] getVariables() {
        return variables;
    }

    /** Returns the ranges that cover all durations of the first child, and in each of which every {@link Child.LatencyTest} has one result. */
    public List<DurationRange> listEntryRanges() {
        if (getDepth() > 0) {
            return DurationRange.WHOLE;
        }
        long[] startsMs = LongStream.concat(
                        LongStream.of(0, Long.MAX_VALUE),
                        children.stream()
                                .mapToLong(child ->
                                        child instanceof Child.LatencyTest test ? Math.max(0, test.atLeastMs) : 0))
                .sorted()
                .distinct()
                .toArray();
        return IntStream.range(1, startsMs.length)
                .mapToObj(index -> new DurationRange(startsMs[index - 1], startsMs[index] - 1))
                .toList();
    }

    public boolean isOpaque() {
        return initialState != null && initialState.action instanceof Action.SelectByContext;
    }
}
