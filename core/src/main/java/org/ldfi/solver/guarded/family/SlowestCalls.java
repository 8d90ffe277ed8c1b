package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.objects.Reference2ObjectOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.FailurePath;
import org.ldfi.lineage.SpanNames;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Finds the failed call that a late handler waited for, as {@link FailurePath} names it, for all runs of that handler at once: it
 * is the first in the longest child that has one.
 */
final class SlowestCalls {
    /** The name of a call that differs between the runs. No span has it. */
    static final String VARIOUS = "\0";

    private static final Delay NONE = new Delay(null, true, 0, 0, "", 0, false);

    private final ResultTable results;
    private final long[] classes;
    private final Map<Runs, Delay> memo = new Reference2ObjectOpenHashMap<>();

    /**
     * @param callName null if no run has a failed call
     * @param mayBeAbsent whether some run has none
     * @param minMs the range of the durations of the child that holds the call
     * @param childName the name of that child, which breaks ties within a stage
     * @param mask has bits for the regions whose faults may decide the name
     * @param isTied whether the name differs because the ranges do not show which child is the longest
     */
    record Delay(
            @Nullable String callName,
            boolean mayBeAbsent,
            long minMs,
            long maxMs,
            String childName,
            int mask,
            boolean isTied) {
        Delay enterSpan(Span span, String name) {
            return new Delay(callName, mayBeAbsent, span.minMs, span.maxMs, name, mask, isTied);
        }
    }

    SlowestCalls(ResultTable results, long[] classes) {
        this.results = results;
        this.classes = classes;
    }

    /** Returns whether the handler of the attempt {@code span} succeeds too late. */
    boolean hasLateSuccess(Span span) {
        return span.isLate && span.child instanceof Child.Rpc && !isFailure(span.operandResult);
    }

    boolean isFailure(int result) {
        return result == Derivation.UNKNOWN || FailurePath.isFailure(results.getName(result));
    }

    /** Requires the runs of some children of one span. */
    Delay findDelay(Runs runs) {
        if (!runs.mayHaveFailedCall) {
            return NONE;
        }
        Delay delay = memo.get(runs);
        if (delay == null) {
            delay = runs instanceof Span span ? findInSpan(span) : findInPair((Pair) runs);
            memo.put(runs, delay);
        }
        return delay;
    }

    private Delay findInSpan(Span span) {
        if (span.child instanceof Child.Rpc rpc && isFailure(span.result)) {
            String name = SpanNames.getCallName(rpc.spec.name());
            Delay inner = span.operand != null && hasLateSuccess(span) ? findDelay(span.operand) : NONE;
            if (inner.callName != null) {
                name = inner.mayBeAbsent && !inner.callName.equals(name) ? VARIOUS : inner.callName;
            }
            int mask = inner.callName != null ? inner.mask : span.faultMask != 0 ? span.faultMask : span.mask;
            return new Delay(name, false, span.minMs, span.maxMs, rpc.spec.name(), mask, inner.isTied);
        }
        Delay inner = span.operand == null ? NONE : findDelay(span.operand);
        return span.child == null || inner.callName == null ? inner : inner.enterSpan(span, span.child.spec.name());
    }

    private Delay findInPair(Pair pair) {
        boolean isUnion = pair.operator == Runs.Operator.UNION;
        boolean hasLeft = ClassSets.intersect(pair.left.classes, classes) != ClassSets.NONE;
        if (isUnion && (!hasLeft || ClassSets.intersect(pair.right.classes, classes) == ClassSets.NONE)) {
            return findDelay(hasLeft ? pair.left : pair.right);
        }
        Delay left = findDelay(pair.left);
        Delay right = findDelay(pair.right);
        if (left.callName == null || right.callName == null) {
            Delay only = left.callName == null ? right : left;
            return isUnion
                    ? new Delay(only.callName, true, only.minMs, only.maxMs, only.childName, only.mask, only.isTied)
                    : only;
        }
        String name = left.callName.equals(right.callName) ? left.callName : VARIOUS;
        String childName = left.childName.equals(right.childName) ? left.childName : VARIOUS;
        long maxMs = Math.max(left.maxMs, right.maxMs);
        if (isUnion) {
            return new Delay(
                    name,
                    left.mayBeAbsent || right.mayBeAbsent,
                    Math.min(left.minMs, right.minMs),
                    maxMs,
                    childName,
                    left.mask | right.mask,
                    left.isTied || right.isTied);
        }
        boolean hasNames = !left.childName.equals(VARIOUS) && !right.childName.equals(VARIOUS);
        int order =
                pair.operator == Runs.Operator.SEQUENCE ? -1 : hasNames ? left.childName.compareTo(right.childName) : 0;
        if (isSlower(left, right, order < 0)) {
            return left;
        } else if (isSlower(right, left, order > 0)) {
            return right;
        }
        return new Delay(
                name,
                left.mayBeAbsent && right.mayBeAbsent,
                Math.min(left.minMs, right.minMs),
                maxMs,
                childName,
                left.mask | right.mask,
                true);
    }

    private static boolean isSlower(Delay delay, Delay other, boolean winsTies) {
        return !delay.mayBeAbsent && (delay.minMs > other.maxMs || (winsTies && delay.minMs == other.maxMs));
    }
}
