package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.family.SoughtHypotheses;
import org.ldfi.solver.guarded.proto.HypothesisGroup;
import org.ldfi.solver.guarded.proto.Job;

/**
 * Divides the hypotheses that the bounds cannot rule out into the goals of separate family searches. A search divides its faults wherever
 * one of its hypotheses is undecided, so the divisions for independent hypotheses would multiply.
 *
 * <p>The hypotheses that need a true counter test are not independent: the same few busy instances leave all of them undecided. Where they
 * are common, that also holds for those that need several shared faults. Each search would repeat those divisions, so the first group has them all.
 */
final class HypothesisGroups {
    /** With more hypotheses that need several shared faults for each one that needs a counter, the counters cause few divisions. */
    private static final int MAX_SHARED_KEYS_PER_COUNTED_KEY = 4;

    /** The job's group size is that for so many shared faults, and for sets of this size. */
    private static final double REFERENCE_SHARED_FAULT_COUNT = 500;

    private static final int REFERENCE_SIZE = 3;

    private HypothesisGroups() {}

    /** Returns groups that hold the earliest hypothesis of each set of the job's size, unless the job names it as witnessed. */
    static List<HypothesisGroup> listGroups(Workspace workspace, Job job) {
        List<HypothesisGroup> allHypotheses = List.of(HypothesisGroup.getDefaultInstance());
        if (!workspace.allowsBounds || !workspace.sites.isUniform()) {
            return allHypotheses;
        }
        try {
            WitnessPathMap witnessPaths = WitnessPathMap.getWitnessPathMap(workspace, job);
            return witnessPaths.isComplete() ? groupByService(workspace, job, witnessPaths) : allHypotheses;
        } catch (BoundsTooLargeException exception) {
            return allHypotheses;
        }
    }

    private static List<HypothesisGroup> groupByService(Workspace workspace, Job job, WitnessPathMap witnessPaths) {
        LongSet witnessedKeys = new LongOpenHashSet(job.getWitnessedKeysList());
        List<Rule> rules = new ArrayList<>(workspace.graph.getRules());
        rules.sort(Comparator.comparing(Rule::getService));
        Map<Long, List<Rule>> rulesByKey = new LinkedHashMap<>();
        for (Rule rule : rules) {
            LongSet keys = witnessPaths.getHypothesisKeys(rule);
            boolean hasInexactKeys = !keys.isEmpty()
                    && (rule.contextual || witnessPaths.getWidenedRules().contains(rule));
            for (long key : hasInexactKeys ? LongSet.of(SoughtHypotheses.ANY_KEY) : keys) {
                if (hasInexactKeys || !witnessedKeys.contains(key)) {
                    rulesByKey.computeIfAbsent(key, absent -> new ArrayList<>()).add(rule);
                }
            }
        }
        LongSet independentKeys = findIndependentKeys(witnessPaths);
        Map<Integer, HypothesisGroup.Builder> groups = new TreeMap<>();
        int independentCount = 0;
        int groupSize = chooseGroupSize(workspace, job);
        for (Map.Entry<Long, List<Rule>> entry : rulesByKey.entrySet()) {
            long key = entry.getKey();
            int groupIndex = independentKeys.contains(key) ? independentCount++ / groupSize : 0;
            HypothesisGroup.Builder group = groups.computeIfAbsent(groupIndex, absent -> HypothesisGroup.newBuilder());
            entry.getValue().forEach(rule -> group.addRuleIndexes(rule.index).addKeys(key));
        }
        return groups.values().stream().map(HypothesisGroup.Builder::build).toList();
    }

    /**
     * A search divides each factor into p parts whatever its goal, and into one more for each of its g hypotheses. So each hypothesis costs about
     * (p + g)^size / g, which is least for g = p / (size - 1). Most of those parts are pools. For single faults there is no limit.
     */
    private static int chooseGroupSize(Workspace workspace, Job job) {
        double poolFactor = Math.max(1, workspace.listUndecidedSharedFaults().size() / REFERENCE_SHARED_FAULT_COUNT);
        return (int) Math.ceil(job.getMaxGroupSize() * poolFactor * (REFERENCE_SIZE - 1) / (job.getSize() - 1.0));
    }

    private static LongSet findIndependentKeys(WitnessPathMap witnessPaths) {
        LongSet allKeys = new LongOpenHashSet();
        LongSet uncountedKeys = new LongOpenHashSet();
        LongSet singleFaultKeys = new LongOpenHashSet();
        for (WitnessPathMap.Proposal proposal : witnessPaths.getProposals()) {
            allKeys.add(proposal.hypothesisKey());
            if (proposal.witnessPath().sumCounts(Bound::getAssumedCount) == 0) {
                uncountedKeys.add(proposal.hypothesisKey());
                if (proposal.witnessPath().sumCounts(Bound::getSharedCount) <= 1) {
                    singleFaultKeys.add(proposal.hypothesisKey());
                }
            }
        }
        int countedKeyCount = allKeys.size() - uncountedKeys.size();
        return MAX_SHARED_KEYS_PER_COUNTED_KEY * countedKeyCount >= uncountedKeys.size() - singleFaultKeys.size()
                ? singleFaultKeys
                : uncountedKeys;
    }

    /** Returns those of {@code keys} that a search for {@code group} needs to know. */
    static List<Long> selectKeys(HypothesisGroup group, LongSet keys) {
        return group.getKeysCount() == 0 || group.getKeysList().contains(SoughtHypotheses.ANY_KEY)
                ? List.copyOf(keys)
                : group.getKeysList().stream()
                        .filter(key -> keys.contains(key.longValue()))
                        .distinct()
                        .toList();
    }
}
