package org.ldfi.solver.guarded.family;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Separates the slow faults of a region from the quick ones. The delays of drops cluster around a few timeouts, so this narrows a
 * range of durations in fewer steps than halving along the call tree.
 */
final class DurationSplits extends Descent<Boolean> {
    /** A range that is narrower than its end divided by this comes from request classes rather than from timeouts. */
    private static final int MIN_WIDTH_DIVISOR = 8;

    private final int regionIndex;
    private @Nullable Runs widest;
    private AttemptPath widestPath = AttemptPath.ROOT;

    private DurationSplits(WorkMeter meter, int regionIndex) {
        super(meter);
        this.regionIndex = regionIndex;
    }

    /** Returns the faults that can make the widest range of one fault's runs long. They may be all or none. */
    static PathTree findSlowFaults(WorkMeter meter, List<Runs> roots, int regionIndex, long[] classes) {
        DurationSplits splits = new DurationSplits(meter, regionIndex);
        roots.forEach(root -> splits.addOperand(root, AttemptPath.ROOT));
        splits.runVisits();
        Runs widest = splits.widest;
        return widest == null
                ? PathTree.EMPTY
                : PathTree.ofFaults(FaultCollector.collectSlowFaults(
                        meter, widest, splits.widestPath, regionIndex, classes, (widest.minMs + widest.maxMs + 1) / 2));
    }

    private static long getWidthMs(@Nullable Runs runs) {
        return runs == null ? 0 : runs.maxMs - runs.minMs;
    }

    private void addOperand(@Nullable Runs runs, AttemptPath path) {
        if (runs != null && Family.getCount(runs.mask, regionIndex) > 0) {
            addVisit(runs, path, true);
        }
    }

    @Override
    Boolean joinContexts(Boolean left, Boolean right) {
        return left;
    }

    @Override
    void visitRuns(Runs runs, AttemptPath path, Boolean unused) {
        if (runs.mask == Family.getUnitMask(regionIndex)
                && runs instanceof Pair union
                && union.operator == Runs.Operator.UNION
                && runs.maxMs < Derivation.NEVER_MS
                && MIN_WIDTH_DIVISOR * getWidthMs(runs) > runs.maxMs) {
            if (getWidthMs(runs) > getWidthMs(widest)) {
                widest = runs;
                widestPath = path;
            }
        } else if (runs instanceof Pair pair) {
            addOperand(pair.left, path);
            addOperand(pair.right, path);
        } else if (runs instanceof Span span) {
            addOperand(span.operand, span.enterPath(path));
        }
    }
}
