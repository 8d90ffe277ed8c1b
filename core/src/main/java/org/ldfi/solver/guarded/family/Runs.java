package org.ldfi.solver.guarded.family;

import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;

/**
 * A set of runs of some spans, as an expression over the runs of their parts, with ranges that cover all of them. Times count
 * from the start of the runs. The expression names no absolute path, so all attempts of a call can share it. Only the method
 * that creates a node changes it, apart from the memos.
 */
abstract sealed class Runs {
    /** How many faults of each region the runs reach; see {@link Family#getFullMask}. */
    int mask;

    long minMs;
    long maxMs;

    /** See {@link Counts}. */
    long[] counts = Counts.NONE;

    /** The request classes for which there may be such a run. */
    long[] classes = ClassSets.ALL;

    /** The fewest undecided shared faults and true undecided counter tests that a run needs, counted with repetition. */
    int assumptionCount;

    /** Whether each run with so few assumptions also needs a long duration or an unusual count that may not occur. */
    boolean needsSelection;

    /** Whether the runs reach a hypothesis. */
    boolean undetermined;

    /** Whether some run has an attempt whose result is not that of the fault-free case, {@code ok}. */
    boolean mayHaveFailedCall;

    /** A filter of the counters that have an undecided test in some run. */
    long testFilter;

    /** Filters of the counters that some run adds to, and of those that every run tests as true. */
    long addFilter;

    long trueFilter;

    /** It is greater than the height of each operand. */
    int height;

    AdditionTimes @Nullable [] additionTimes;

    /** See {@link RunCache}. */
    int cacheMark;

    static long addTimes(long firstMs, long secondMs) {
        return Math.min(Derivation.NEVER_MS, firstMs + secondMs);
    }

    /** How a {@link Pair} combines its operands. */
    enum Operator {
        /** The right runs start when the left ones end. */
        SEQUENCE,
        /** Both start together, and the result ends with the later one. */
        PARALLEL,
        /** The runs of either. */
        UNION
    }

    /** Two operands. */
    static final class Pair extends Runs {
        final Operator operator;
        final Runs left;
        final Runs right;

        private Pair(Operator operator, Runs left, Runs right, long[] classes) {
            this.operator = operator;
            this.left = left;
            this.right = right;
            this.classes = classes;
            undetermined = left.undetermined || right.undetermined;
            mayHaveFailedCall = left.mayHaveFailedCall || right.mayHaveFailedCall;
            testFilter = left.testFilter | right.testFilter;
            addFilter = left.addFilter | right.addFilter;
            trueFilter = operator == Operator.UNION
                    ? left.trueFilter & right.trueFilter
                    : left.trueFilter | right.trueFilter;
            height = Math.max(left.height, right.height) + 1;
        }

        /** Returns null if no class has runs of both. */
        static @Nullable Pair compose(Operator operator, Runs left, Runs right) {
            long[] classes = ClassSets.intersect(left.classes, right.classes);
            if (classes == ClassSets.NONE) {
                return null;
            }
            Pair pair = new Pair(operator, left, right, classes);
            boolean isSequence = operator == Operator.SEQUENCE;
            pair.mask = left.mask + right.mask;
            pair.minMs = isSequence ? addTimes(left.minMs, right.minMs) : Math.max(left.minMs, right.minMs);
            pair.maxMs = isSequence ? addTimes(left.maxMs, right.maxMs) : Math.max(left.maxMs, right.maxMs);
            pair.counts = Counts.add(left.counts, right.counts);
            pair.assumptionCount = Math.min(Short.MAX_VALUE, left.assumptionCount + right.assumptionCount);
            pair.needsSelection = left.needsSelection || right.needsSelection;
            return pair;
        }

        /** Requires operands with the same mask. */
        static Pair unite(Runs left, Runs right) {
            Pair pair = new Pair(Operator.UNION, left, right, ClassSets.unite(left.classes, right.classes));
            pair.mask = left.mask;
            pair.minMs = Math.min(left.minMs, right.minMs);
            pair.maxMs = Math.max(left.maxMs, right.maxMs);
            pair.counts = Counts.unite(left.counts, right.counts);
            pair.assumptionCount = Math.min(left.assumptionCount, right.assumptionCount);
            pair.needsSelection = (left.needsSelection || left.assumptionCount > pair.assumptionCount)
                    && (right.needsSelection || right.assumptionCount > pair.assumptionCount);
            return pair;
        }
    }

    /** A leaf, or a selection of one operand's runs with delays around them. */
    static final class Span extends Runs {
        static final int NO_VARIABLE = -1;

        /** The span that these are runs of, or null if the node only delays or selects. */
        @Nullable
        Child child;

        int result;

        @Nullable
        Runs operand;

        /** For an attempt, the result of its handler. */
        int operandResult;

        /** The range of the operand's durations that is selected. */
        long operandMinMs;

        long operandMaxMs;

        /** When the operand starts. */
        long offsetMs;

        /** Whether the duration is fixed, so that the operand may go on after the end. */
        boolean isDetached;

        /** Whether the operand has missed the timeout of an attempt or a deadline. */
        boolean isLate;

        /** Whether a shared fault loses the attempt's request, so that its path faults have no effect. */
        boolean isBlocked;

        /** The bit of the attempt's own path fault, or 0, and the mask of that fault alone. */
        int faultBit;

        int faultMask;

        /** The undecided shared fault, attribute test or counter that the runs make an assumption about. */
        int variable = NO_VARIABLE;

        /** If it is not 0, only the operand's runs with a count in this range are selected. */
        long selectedCounts;

        /** For a hypothesis, the key that its state will have. */
        long hypothesisKey;

        private Span() {}

        static Span createLeaf(@Nullable Child child, int result, long durationMs) {
            Span span = new Span();
            span.child = child;
            span.result = result;
            span.mayHaveFailedCall = child instanceof Child.Rpc;
            span.minMs = durationMs;
            span.maxMs = durationMs;
            return span;
        }

        static Span createHypothesis(long key) {
            Span span = createLeaf(null, Derivation.UNKNOWN, Derivation.NEVER_MS);
            span.undetermined = true;
            span.hypothesisKey = key;
            return span;
        }

        static Span wrapRuns(@Nullable Child child, int result, Runs operand) {
            return selectRuns(child, result, operand, operand.minMs, operand.maxMs);
        }

        /** Requires a range that intersects the operand's. */
        static Span selectRuns(@Nullable Child child, int result, Runs operand, long fromMs, long toMs) {
            Span span = new Span();
            span.child = child;
            span.result = result;
            span.operand = operand;
            span.operandMinMs = Math.max(fromMs, operand.minMs);
            span.operandMaxMs = Math.min(toMs, operand.maxMs);
            span.minMs = span.operandMinMs;
            span.maxMs = span.operandMaxMs;
            span.mask = operand.mask;
            span.counts = operand.counts;
            span.classes = operand.classes;
            span.assumptionCount = operand.assumptionCount;
            span.needsSelection = operand.needsSelection || fromMs > operand.minMs;
            span.undetermined = operand.undetermined;
            span.mayHaveFailedCall =
                    operand.mayHaveFailedCall || (child instanceof Child.Rpc && result != ResultTable.OK);
            span.testFilter = operand.testFilter;
            span.addFilter = operand.addFilter;
            span.trueFilter = operand.trueFilter;
            span.height = operand.height + 1;
            return span;
        }

        Span addDelays(long beforeMs, long afterMs) {
            offsetMs = beforeMs;
            minMs = addTimes(minMs, beforeMs + afterMs);
            maxMs = addTimes(maxMs, beforeMs + afterMs);
            return this;
        }

        Span detachOperand(long beforeMs, long durationMs) {
            offsetMs = beforeMs;
            isDetached = true;
            minMs = durationMs;
            maxMs = durationMs;
            return this;
        }

        Span addFault(int kindBit, int regionMask) {
            faultBit = kindBit;
            faultMask = regionMask;
            mask += regionMask;
            return this;
        }

        /** Returns the time from the operand's end to this span's. Requires a span that is not detached. */
        long getTailMs() {
            return Math.max(0, minMs - operandMinMs - offsetMs);
        }

        /** Returns whether the span's rule shows that {@code counter} does not occur in it. */
        boolean isWithout(Counter counter) {
            return child instanceof Child.Internal internal
                    ? !internal.rule.hasVariable(counter.variable)
                    : child instanceof Child.Rpc rpc && !rpc.handler.rule.hasVariable(counter.variable);
        }

        /** Returns the path of the operand, given that of the enclosing handler. */
        AttemptPath enterPath(AttemptPath path) {
            return child instanceof Child.Rpc rpc ? path.getChild(rpc.nameId) : path;
        }
    }
}
