package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Optional;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.family.SoughtHypotheses;
import org.ldfi.solver.guarded.proto.HypothesisGroup;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Collects the hypotheses that the bounds cannot rule out, which are the goal of one family search. Separate searches for parts of them would each
 * repeat the divisions of the same busy instances, and the lanes decide a set for all hypotheses at once; journal/one-goal.md.
 */
final class HypothesisGroups {
    private HypothesisGroups() {}

    /** Returns a group with the earliest hypothesis of each set of the job's size that the job does not name as witnessed, unless there is none. */
    static Optional<HypothesisGroup> findGroup(Workspace workspace, Job job) {
        Optional<HypothesisGroup> allHypotheses = Optional.of(HypothesisGroup.getDefaultInstance());
        if (!workspace.allowsBounds || !workspace.sites.isUniform()) {
            return allHypotheses;
        }
        try {
            WitnessPathMap witnessPaths = WitnessPathMap.getWitnessPathMap(workspace, job);
            return witnessPaths.isComplete() ? collectKeys(workspace, job, witnessPaths) : allHypotheses;
        } catch (BoundsTooLargeException exception) {
            return allHypotheses;
        }
    }

    private static Optional<HypothesisGroup> collectKeys(Workspace workspace, Job job, WitnessPathMap witnessPaths) {
        LongSet witnessedKeys = new LongOpenHashSet(job.getWitnessedKeysList());
        HypothesisGroup.Builder group = HypothesisGroup.newBuilder();
        for (Rule rule : workspace.graph.getRules()) {
            LongSet keys = witnessPaths.getHypothesisKeys(rule);
            boolean hasInexactKeys = !keys.isEmpty()
                    && (rule.contextual || witnessPaths.getWidenedRules().contains(rule));
            for (long key : hasInexactKeys ? LongSet.of(SoughtHypotheses.ANY_KEY) : keys) {
                if (hasInexactKeys || !witnessedKeys.contains(key)) {
                    group.addRuleIndexes(rule.index).addKeys(key);
                }
            }
        }
        return group.getKeysCount() == 0 ? Optional.empty() : Optional.of(group.build());
    }
}
