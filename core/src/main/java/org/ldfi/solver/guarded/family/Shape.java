package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ChildSpec;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.model.SpanKind;

/**
 * The behaviour of a span, without the instances that its attempts go to. An endpoint usually has one shape on all its call paths,
 * so they share their evaluations. The {@link ProgramCompiler} sets the fields, and nothing changes them afterwards.
 */
final class Shape {
    static final int NO_ID = -1;

    enum Kind {
        RULE,
        RACE,
        RPC,
        DEADLINE,
        /** Its children are the {@code arrival} and the {@code arrivalTest} of a {@link org.ldfi.lineage.graph.Child.BulkheadTest}. */
        BULKHEAD_TEST,
        COUNTER_ADD,
        COUNTER_TEST,
        ATTRIBUTE_TEST,
        LATENCY_TEST
    }

    /**
     * A state of a rule. It starts the children with {@code childIndexes}, or it ends the span with {@code result}.
     *
     * @param slotKeys the {@link org.ldfi.lineage.graph.Child#slotKey} of each started child
     * @param guards sorted; each has the successor at its index
     */
    record State(
            int[] childIndexes,
            int[] offsetsMs,
            long[] slotKeys,
            long[] guards,
            State[] successors,
            boolean isEnd,
            int result,
            int tailMs) {
        @Nullable
        State findSuccessor(long guard) {
            int index = Arrays.binarySearch(guards, guard);
            return index < 0 ? null : successors[index];
        }
    }

    /**
     * A branch of a race.
     *
     * @param childIndex negative if no run has started the branch
     * @param isFailureSource whether its result is that of the race when too few branches succeed
     */
    record Branch(long guard, int childIndex, int offsetMs, boolean isFailureSource) {}

    /**
     * The rule of a race.
     *
     * @param branches in the order of their offsets
     * @param successes the ids of the results that succeed, from best to worst
     * @param failureResult any result if a branch gives it
     */
    record Race(List<Branch> branches, List<Integer> successes, int minSuccess, int failureResult) {}

    final Kind kind;

    /** That of the first span with this shape. Its instance and input may differ from those of the others. */
    final ChildSpec spec;

    final Shape[] children;

    int id;
    long hash;

    /** The name of an attempt in a {@link FaultTrie}, the id of a step that {@code crash-before} can hit, or the index of a threshold or an attribute test. */
    int subject = NO_ID;

    int counterIndex = NO_ID;
    int timeoutMs;
    int latencyMs;
    int serviceDelayMs;

    /** An attempt's children are its handler, this many additions that it always makes, and those that a service-wide fault causes. */
    int additionCount;

    /** For a rule, the {@link Rule#listEntryRanges}. */
    List<Rule.DurationRange> entryRanges = Rule.DurationRange.WHOLE;

    /** Null for a rule that has never run, and for the other kinds. */
    @Nullable
    State initialState;

    @Nullable
    Race race;

    /** The sorted names of the attempts that this span makes in its own handler, and a mask of their bits {@code name % 64}. */
    int[] names = {};

    long nameMask;

    /** Bit sets of what occurs in this span or below it. Counters that only a final test reads are left out. */
    long[] attributes = {};

    long[] thresholds = {};
    long[] counters = {};

    Shape(Kind kind, ChildSpec spec, Shape[] children) {
        this.kind = kind;
        this.spec = spec;
        this.children = children;
    }

    boolean isLeaf() {
        return kind.ordinal() >= Kind.COUNTER_ADD.ordinal();
    }

    boolean isStep() {
        return kind.ordinal() <= Kind.RACE.ordinal() && subject != NO_ID;
    }

    boolean hasName(int name) {
        return (nameMask >> name & 1) != 0 && Arrays.binarySearch(names, name) >= 0;
    }

    boolean hasThreshold(int threshold) {
        return hasBit(thresholds, threshold);
    }

    boolean isFinalTest() {
        return kind == Kind.COUNTER_TEST && (!(spec.kind() instanceof SpanKind.CounterTest test) || test.isFinal());
    }

    private static boolean hasBit(long[] words, int index) {
        return index >> 6 < words.length && (words[index >> 6] >> index & 1) != 0;
    }
}
