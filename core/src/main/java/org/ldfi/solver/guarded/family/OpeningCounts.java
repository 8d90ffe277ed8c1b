package org.ldfi.solver.guarded.family;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.solver.guarded.family.Program.Threshold;

/**
 * The <em>opening count</em> of a threshold is the fewest additions of a run that takes a true test for false. It is one more than the
 * threshold if an addition follows each false test, as with a retry budget. So a budget that is used up exactly opens no window.
 */
final class OpeningCounts {
    private final long falseKey;

    /** The thresholds with a test whose false result may start no addition. */
    private final BitSet plainThresholds = new BitSet();

    private OpeningCounts(long falseKey) {
        this.falseKey = falseKey;
    }

    /** @param falseKey the hash of the result of a false test */
    static int[] computeCounts(Shape[] shapes, List<Threshold> thresholds, long falseKey) {
        OpeningCounts finder = new OpeningCounts(falseKey);
        BitSet ruleThresholds = new BitSet();
        for (Shape shape : shapes) {
            for (Shape child : shape.children) {
                if (isThresholdTest(child)) {
                    (shape.initialState == null ? finder.plainThresholds : ruleThresholds).set(child.subject);
                }
            }
            if (shape.initialState != null) {
                finder.visitState(shape, shape.initialState);
            }
        }
        ruleThresholds.andNot(finder.plainThresholds);
        int[] counts = new int[thresholds.size()];
        Arrays.setAll(counts, index -> (int)
                Math.min(Integer.MAX_VALUE, thresholds.get(index).atLeast() + (ruleThresholds.get(index) ? 1L : 0L)));
        return counts;
    }

    private void visitState(Shape rule, Shape.State state) {
        for (int childIndex : state.childIndexes()) {
            Shape child = rule.children[childIndex];
            if (isThresholdTest(child) && !startsAddition(rule, state, child)) {
                plainThresholds.set(child.subject);
            }
        }
        for (Shape.State successor : state.successors()) {
            visitState(rule, successor);
        }
    }

    private boolean startsAddition(Shape rule, Shape.State state, Shape test) {
        Shape.State next = state.findSuccessor(Keys.getGuardTerm(state.slotKeys()[0], falseKey));
        if (state.childIndexes().length > 1 || test.isFinalTest() || next == null || next.childIndexes().length != 1) {
            return false;
        }
        Shape child = rule.children[next.childIndexes()[0]];
        return child.kind == Shape.Kind.COUNTER_ADD
                && child.counterIndex == test.counterIndex
                && next.offsetsMs()[0] == 0;
    }

    private static boolean isThresholdTest(Shape shape) {
        return shape.kind == Shape.Kind.COUNTER_TEST && shape.subject != Shape.NO_ID;
    }
}
