package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.State;
import org.ldfi.solver.guarded.family.LaneRun.History;
import org.ldfi.solver.guarded.family.LaneRun.Hypothesis;
import org.ldfi.solver.guarded.family.LaneRun.Step;
import org.ldfi.solver.guarded.family.Program.Node;

/** Names the hypotheses of a run, and chooses a lane that reaches each. It decides only which witness is found first, so it cannot change an answer. */
final class LaneSamples {
    private static final int MAX_COUNT = 32;

    private final Long2IntMap lanesByKey = new Long2IntLinkedOpenHashMap();

    private LaneSamples() {}

    /** Returns one of {@code lanes} by the key of each hypothesis that they reach in {@code run}, which is that of {@code root}. */
    static Long2IntMap selectSamples(Node root, LaneRun run, LaneMask lanes) {
        LaneSamples selector = new LaneSamples();
        selector.visitSpan(root, run, lanes);
        return selector.lanesByKey;
    }

    private void visitSpan(Node node, LaneRun run, LaneMask lanes) {
        for (Hypothesis own = run.ownHypotheses; own != null && lanesByKey.size() < MAX_COUNT; own = own.next()) {
            LaneMask reaching = own.lanes().intersect(lanes);
            if (!reaching.isEmpty()) {
                lanesByKey.putIfAbsent(
                        computeKey(Objects.requireNonNull(node.rule()), own.history()), reaching.getFirstLane());
            }
        }
        for (Step step = run.steps; step != null && lanesByKey.size() < MAX_COUNT; step = step.previous()) {
            LaneMask below = step.run().hypotheses.intersect(step.lanes()).intersect(lanes);
            for (int index = 0; !below.isEmpty() && index < node.children().length; index++) {
                if (node.children()[index].shape() == step.shape()) {
                    visitSpan(node.children()[index], step.run(), below);
                }
            }
        }
    }

    private static long computeKey(Rule rule, @Nullable History history) {
        return history == null ? rule.key : findState(rule, history.previous()).getHypothesisKey(history.guard());
    }

    private static State findState(Rule rule, @Nullable History history) {
        return Objects.requireNonNull(
                history == null
                        ? rule.initialState
                        : findState(rule, history.previous()).getSuccessor(history.guard()));
    }
}
