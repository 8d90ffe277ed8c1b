package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Finds the faults of one region that some run reaches, and for which classes. It passes down the durations and counts that the
 * enclosing spans select, so it skips a fault that is too quick for a timeout.
 */
final class FaultCollector extends Descent<FaultCollector.Selection> {
    private final int regionIndex;
    private final Map<FaultRef, long[]> classesByFault = new LinkedHashMap<>();

    /** @param counts ranges, in any order. An absent counter may have any count. */
    record Selection(long minMs, long maxMs, long[] counts, long[] classes) {}

    private FaultCollector(WorkMeter meter, int regionIndex) {
        super(meter);
        this.regionIndex = regionIndex;
    }

    /** @param counts ranges that the runs' additions must lie in */
    static Map<FaultRef, long[]> collectFaults(
            WorkMeter meter, List<Runs> roots, int regionIndex, long[] classes, long[] counts) {
        FaultCollector collector = new FaultCollector(meter, regionIndex);
        roots.forEach(root -> collector.selectRuns(root, AttemptPath.ROOT, 0, Derivation.NEVER_MS, counts, classes));
        collector.runVisits();
        // A union that fills every word is the constant for all classes, which no family may hold.
        collector.classesByFault.replaceAll((fault, reached) -> ClassSets.intersect(classes, reached));
        return collector.classesByFault;
    }

    /** Returns the faults with which {@code runs}, in the handler at {@code path}, may take {@code minMs} or longer. */
    static Set<FaultRef> collectSlowFaults(
            WorkMeter meter, Runs runs, AttemptPath path, int regionIndex, long[] classes, long minMs) {
        FaultCollector collector = new FaultCollector(meter, regionIndex);
        collector.selectRuns(runs, path, minMs, Derivation.NEVER_MS, Counts.NONE, classes);
        collector.runVisits();
        return collector.classesByFault.keySet();
    }

    private void selectRuns(Runs runs, AttemptPath path, long minMs, long maxMs, long[] counts, long[] classes) {
        if (Family.getCount(runs.mask, regionIndex) == 0 || runs.maxMs < minMs || runs.minMs > maxMs) {
            return;
        }
        for (long selected : counts) {
            long range = Counts.getRange(runs.counts, Counts.getCounterIndex(selected));
            if (Counts.getMax(range) < Counts.getMin(selected) || Counts.getMin(range) > Counts.getMax(selected)) {
                return;
            }
        }
        long[] common = ClassSets.intersect(classes, runs.classes);
        if (common != ClassSets.NONE) {
            addVisit(runs, path, new Selection(minMs, maxMs, counts, common));
        }
    }

    @Override
    Selection joinContexts(Selection left, Selection right) {
        long[] counts = left.counts == right.counts ? left.counts : new long[left.counts.length];
        int count = counts == left.counts ? counts.length : 0;
        for (int index = 0; counts != left.counts && index < left.counts.length; index++) {
            long first = left.counts[index];
            for (long second : right.counts) {
                if (Counts.getCounterIndex(first) == Counts.getCounterIndex(second)) {
                    counts[count++] = Counts.unite(new long[] {first}, new long[] {second})[0];
                }
            }
        }
        return new Selection(
                Math.min(left.minMs, right.minMs),
                Math.max(left.maxMs, right.maxMs),
                count == counts.length ? counts : Arrays.copyOf(counts, count),
                ClassSets.unite(left.classes, right.classes));
    }

    @Override
    void visitRuns(Runs runs, AttemptPath path, Selection selection) {
        if (runs instanceof Span span) {
            visitSpan(span, span.enterPath(path), selection);
        } else if (runs instanceof Pair pair) {
            visitOperand(pair.operator, pair.left, pair.right, path, selection);
            visitOperand(pair.operator, pair.right, pair.left, path, selection);
        }
    }

    private void visitOperand(Runs.Operator operator, Runs operand, Runs other, AttemptPath path, Selection selection) {
        long minMs = selection.minMs;
        long maxMs = selection.maxMs;
        long[] counts = selection.counts;
        if (operator == Runs.Operator.SEQUENCE) {
            minMs -= other.maxMs;
            maxMs -= maxMs >= Derivation.NEVER_MS ? 0 : other.minMs;
        } else if (operator == Runs.Operator.PARALLEL && other.maxMs >= minMs) {
            minMs = 0;
        }
        if (operator != Runs.Operator.UNION && counts.length > 0 && other.counts.length > 0) {
            counts = new long[counts.length];
            for (int index = 0; index < counts.length; index++) {
                long selected = selection.counts[index];
                long range = Counts.getRange(other.counts, Counts.getCounterIndex(selected));
                int maxCount = Counts.getMax(selected);
                counts[index] = Counts.packRange(
                        Counts.getCounterIndex(selected),
                        Math.max(0, Counts.getMin(selected) - Counts.getMax(range)),
                        maxCount == Counts.SATURATED ? maxCount : Math.max(0, maxCount - Counts.getMin(range)));
            }
        }
        selectRuns(operand, path, Math.max(0, minMs), maxMs, counts, selection.classes);
    }

    private void visitSpan(Span span, AttemptPath path, Selection selection) {
        if (span.faultMask == Family.getUnitMask(regionIndex)) {
            classesByFault.merge(FaultRef.ofPath(path, span.faultBit), selection.classes, ClassSets::unite);
        }
        if (span.operand == null) {
            return;
        }
        long minMs = span.operandMinMs;
        long maxMs = span.operandMaxMs;
        if (!span.isDetached && span.maxMs < Derivation.NEVER_MS) {
            minMs = Math.max(minMs, selection.minMs - span.offsetMs - span.getTailMs());
            maxMs = Math.min(maxMs, selection.maxMs - span.offsetMs - span.getTailMs());
        }
        long[] counts = selection.counts;
        if (span.selectedCounts != 0) {
            long selected = span.selectedCounts & Long.MAX_VALUE;
            // An outer selection of the same counter lies within this one.
            if (Arrays.stream(counts)
                    .noneMatch(range -> Counts.getCounterIndex(range) == Counts.getCounterIndex(selected))) {
                counts = Arrays.copyOf(counts, counts.length + 1);
                counts[counts.length - 1] = selected;
            }
        }
        selectRuns(span.operand, path, minMs, maxMs, counts, selection.classes);
    }
}
