package org.ldfi.solver.guarded.family;

import java.util.BitSet;
import org.ldfi.solver.guarded.family.LaneRun.Step;

/** Chooses a few lanes of a run that together reach most of the hypotheses that any lane does. It cannot change an answer. */
final class LaneSamples {
    private static final int MAX_COUNT = 32;

    private final BitSet samples = new BitSet();

    private LaneSamples() {}

    /** Returns at least one of {@code lanes}, each of which must reach a hypothesis in {@code run}. */
    static BitSet selectSamples(LaneRun run, LaneMask lanes) {
        LaneSamples selector = new LaneSamples();
        selector.visitSpan(run, lanes);
        return selector.samples;
    }

    private void visitSpan(LaneRun run, LaneMask lanes) {
        LaneMask own = lanes;
        for (Step step = run.steps; step != null && !isFull(); step = step.previous()) {
            LaneMask below = step.run().hypotheses.intersect(step.lanes()).intersect(lanes);
            if (!below.isEmpty()) {
                visitSpan(step.run(), below);
                own = own.subtract(below);
            }
        }
        while (!own.isEmpty() && !isFull()) {
            int lane = own.getFirstLane();
            LaneMask alike = selectSameHistory(run, own, lane);
            if (samples.stream().noneMatch(alike::hasLane)) {
                samples.set(lane);
            }
            own = own.subtract(alike);
        }
    }

    private boolean isFull() {
        return samples.cardinality() == MAX_COUNT;
    }

    /** Returns those of {@code lanes} in which the children that {@code lane} starts have the same results. */
    private static LaneMask selectSameHistory(LaneRun run, LaneMask lanes, int lane) {
        LaneMask alike = lanes;
        for (Step step = run.steps; step != null; step = step.previous()) {
            if (step.lanes().hasLane(lane)) {
                LaneRun child = step.run();
                alike = alike.intersect(child.getLanes(child.getResult(lane)));
            }
        }
        return alike;
    }
}
