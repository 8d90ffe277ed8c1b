package org.ldfi.solver.guarded.cutsets;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Rule;

/**
 * What the analysis knows about the runs of one child or rule. It is immutable.
 *
 * @param results for each result, the condition for it. That of a hypothesis is left out: such runs only have to be followed until then,
 *     and are never failures.
 * @param duration see {@link Durations}
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared with equals.
record Span(Int2ObjectMap<Cuts> results, Delay[] duration, Body body) {
    /** The parts of a span. */
    sealed interface Body {}

    /** An addition or a test, or with null a branch of a race that nobody has seen to start. */
    record Leaf(@Nullable Child child) implements Body {}

    /**
     * An attempt, or a deadline if {@code rpc} is null.
     *
     * @param lateness the condition for the operand to miss the timeout
     * @param responseLoss the condition for losing the response of an operand that runs
     * @param skippedResults the results with which the operand does not run
     */
    record Timer(
            Child.@Nullable Rpc rpc,
            Span operand,
            Cuts lateness,
            Cuts responseLoss,
            Int2ObjectMap<Cuts> skippedResults)
            implements Body {}

    /** A rule, with the joins that it can reach. Each precedes those that can follow it, and a race is one join. */
    static final class Flow implements Body {
        final Rule rule;
        final List<Join> joins;

        /** The size of an array that is indexed by {@link Join#index}. */
        final int stageCount;

        Flow(Rule rule, List<Join> joins, int stageCount) {
            this.rule = rule;
            this.joins = joins;
            this.stageCount = stageCount;
        }
    }

    /** Children that start together. */
    record Join(int index, List<Branch> branches, List<Edge> edges) {}

    /**
     * @param start the condition for the branch to start with its join, or null if it always does
     * @param abandonment the condition for the join to end before the branch does
     */
    record Branch(Span span, @Nullable Cuts start, Cuts abandonment) {}

    /**
     * @param childResult the result of the join's only child, or {@link #ANY_RESULT}
     * @param condition what the join needs to take this edge
     */
    record Edge(int childResult, Cuts condition, Stage target) {
        static final int ANY_RESULT = Integer.MIN_VALUE;
    }

    /** Returns whether {@code variable} is a counter that this span may add to or test. */
    boolean hasCounter(int variable) {
        if (body instanceof Flow flow) {
            return flow.rule.hasVariable(variable);
        } else if (body instanceof Timer timer) {
            return timer.operand.hasCounter(variable);
        }
        Child child = ((Leaf) body).child;
        return (child instanceof Child.CounterAdd add && add.counter.variable == variable)
                || (child instanceof Child.CounterTest test && test.counter.variable == variable);
    }

    static void addResult(Int2ObjectMap<Cuts> results, int result, Cuts condition) {
        if (condition.isPossible()) {
            results.put(result, results.getOrDefault(result, Cuts.IMPOSSIBLE).union(condition));
        }
    }
}
