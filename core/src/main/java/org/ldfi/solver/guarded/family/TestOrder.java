package org.ldfi.solver.guarded.family;

import static org.ldfi.solver.guarded.family.AdditionTimes.NO_TIMES;
import static org.ldfi.solver.guarded.family.AdditionTimes.getTimes;
import static org.ldfi.solver.guarded.family.AdditionTimes.mergeTimes;
import static org.ldfi.solver.guarded.family.AdditionTimes.shiftTimes;
import static org.ldfi.solver.guarded.family.AdditionTimes.takeEarlier;
import static org.ldfi.solver.guarded.family.AdditionTimes.takeLater;

import java.util.Arrays;
import java.util.List;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Decides the undecided tests of one counter by the additions that may precede them and those that must. A test and an addition
 * are compared from the start of their innermost common span, so a delay before both costs no precision.
 */
final class TestOrder extends Descent<TestOrder.Outside> {
    private final Counter counter;
    private final int limit;
    private final int maxVisitCount;
    private final long[] classes;
    private final PathTree.Builder possibleResults = new PathTree.Builder();

    /**
     * The additions outside some runs, from the start of these; see {@link AdditionTimes}.
     *
     * @param followingMs the earliest times of those that follow the end of the runs, which only abandoned work can see
     */
    record Outside(long[] earliestMs, long[] followingMs, long[] latestMs) {
        Outside startLater(long minDelayMs, long maxDelayMs) {
            return maxDelayMs == 0
                    ? this
                    : new Outside(
                            shiftTimes(earliestMs, -maxDelayMs),
                            shiftTimes(followingMs, -maxDelayMs),
                            shiftTimes(latestMs, -minDelayMs));
        }
    }

    private TestOrder(WorkMeter meter, Counter counter, long[] classes, int maxVisitCount) {
        super(meter);
        this.maxVisitCount = maxVisitCount;
        this.counter = counter;
        this.classes = classes;
        limit = AdditionTimes.getLimit(counter);
    }

    /** Returns a subset of {@code testResults}, given {@code roots} that were evaluated with them and cover all real runs. */
    static PathTree narrowResults(
            WorkMeter meter,
            List<Runs> roots,
            long[] classes,
            Counter counter,
            PathTree testResults,
            int maxVisitCount) {
        TestOrder order = new TestOrder(meter, counter, classes, maxVisitCount);
        for (Runs root : roots) {
            if (order.hasTest(root)) {
                order.addVisit(root, AttemptPath.ROOT, new Outside(NO_TIMES, NO_TIMES, NO_TIMES));
            }
        }
        order.runVisits();
        // No run makes a test that has no possible result, so either result is right for it.
        return testResults.combine(
                order.possibleResults.build(),
                (known, found) -> known != PathTree.BOTH_BITS ? known : Math.max(Evaluator.MAY_BE_FALSE, found));
    }

    private boolean hasTest(Runs runs) {
        return (runs.testFilter & counter.getFilterBit()) != 0
                && !(runs instanceof Span span && span.isWithout(counter))
                && ClassSets.intersect(classes, runs.classes) != ClassSets.NONE;
    }

    @Override
    Outside joinContexts(Outside left, Outside right) {
        return left.equals(right)
                ? left
                : new Outside(
                        takeEarlier(left.earliestMs, right.earliestMs),
                        takeEarlier(left.followingMs, right.followingMs),
                        takeLater(left.latestMs, right.latestMs));
    }

    @Override
    void visitRuns(Runs runs, AttemptPath path, Outside outside) {
        if (runs instanceof Span span) {
            visitSpan(span, path, outside);
            return;
        }
        Pair pair = (Pair) runs;
        if (hasTest(pair.left)) {
            enterRuns(pair.left, path, getOutsideOfLeft(pair, outside));
        }
        if (hasTest(pair.right)) {
            enterRuns(pair.right, path, getOutsideOfRight(pair, outside));
        }
    }

    /** A span has one operand, so visiting it once for each parent costs less than queueing it. */
    private void enterRuns(Runs runs, AttemptPath path, Outside outside) {
        if (runs instanceof Span span) {
            visitSpan(span, path, outside);
        } else {
            addVisit(runs, path, outside);
        }
    }

    private Outside getOutsideOfLeft(Pair pair, Outside outside) {
        if (pair.operator != Runs.Operator.SEQUENCE) {
            return pair.operator == Runs.Operator.UNION ? outside : addConcurrent(outside, pair.right);
        }
        AdditionTimes right = getTimes(pair.right, counter);
        if (right.isEmpty()) {
            return outside;
        }
        return new Outside(
                outside.earliestMs,
                mergeTimes(outside.followingMs, shiftTimes(right.earliestMs(), pair.left.minMs), limit),
                mergeTimes(outside.latestMs, shiftTimes(right.latestMs(), pair.left.maxMs), limit));
    }

    private Outside getOutsideOfRight(Pair pair, Outside outside) {
        if (pair.operator != Runs.Operator.SEQUENCE) {
            return pair.operator == Runs.Operator.UNION ? outside : addConcurrent(outside, pair.left);
        }
        AdditionTimes left = getTimes(pair.left, counter);
        Outside shifted = outside.startLater(pair.left.minMs, pair.left.maxMs);
        return new Outside(
                mergeTimes(shifted.earliestMs, shiftTimes(left.earliestMs(), -pair.left.maxMs), limit),
                shifted.followingMs,
                mergeTimes(shifted.latestMs, left.latestFromEndMs(), limit));
    }

    private Outside addConcurrent(Outside outside, Runs sibling) {
        AdditionTimes times = getTimes(sibling, counter);
        return times.isEmpty()
                ? outside
                : new Outside(
                        mergeTimes(outside.earliestMs, times.earliestMs(), limit),
                        outside.followingMs,
                        mergeTimes(outside.latestMs, times.latestMs(), limit));
    }

    private void visitSpan(Span span, AttemptPath path, Outside outside) {
        if (span.child instanceof Child.CounterTest test && test.counter == counter) {
            int bits = (isReachedBeforeStart(outside.earliestMs, Math.min(limit, test.atLeast))
                            ? Evaluator.MAY_BE_TRUE
                            : 0)
                    | (isReachedBeforeStart(outside.latestMs, test.atLeast) ? 0 : Evaluator.MAY_BE_FALSE);
            possibleResults.addBits(path.getChild(GraphIndex.getTestName(test)), bits, bits);
        }
        Runs operand = span.operand;
        if (operand == null || !hasTest(operand)) {
            return;
        }
        Outside inner = outside;
        // The operand of a dropped response that ends in time is not abandoned.
        if (span.isDetached && outside.followingMs.length > 0 && span.offsetMs + span.operandMaxMs > span.minMs) {
            long[] followingMs = Arrays.stream(outside.followingMs)
                    .map(timeMs -> Math.max(timeMs, span.minMs))
                    .toArray();
            inner = new Outside(mergeTimes(outside.earliestMs, followingMs, limit), NO_TIMES, outside.latestMs);
        }
        inner = inner.startLater(span.offsetMs, span.offsetMs);
        int bits = span.child instanceof Child.Rpc ? findUniformResults(operand, inner) : 0;
        if (bits == 0) {
            enterRuns(operand, span.enterPath(path), inner);
        } else {
            possibleResults.addBits(span.enterPath(path), bits, bits);
        }
    }

    /** Returns the possible results of all tests in {@code runs} if these do not depend on the test's position, or else 0. */
    private int findUniformResults(Runs runs, Outside outside) {
        AdditionTimes inside = getTimes(runs, counter);
        int maxCount = outside.earliestMs.length + outside.followingMs.length + inside.earliestMs().length;
        if (maxCount < Math.min(limit, counter.getMinTimedThreshold())) {
            return Evaluator.MAY_BE_FALSE;
        } else if (isReachedBeforeStart(outside.latestMs, counter.getMaxThreshold())) {
            return Evaluator.MAY_BE_TRUE;
        }
        boolean isOpen = isReachedBeforeStart(outside.earliestMs, limit)
                && outside.latestMs.length + inside.earliestMs().length < counter.getMinTimedThreshold();
        return isOpen || countVisits() > maxVisitCount ? PathTree.BOTH_BITS : 0;
    }

    private static boolean isReachedBeforeStart(long[] timesMs, int threshold) {
        return timesMs.length >= threshold && timesMs[threshold - 1] < 0;
    }
}
