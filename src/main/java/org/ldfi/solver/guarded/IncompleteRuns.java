package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.ldfi.lineage.graph.BrokenPromiseException;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.model.FaultSet;

/**
 * The runs of one domain that gave incomplete evidence. Each fails its own fault set and teaches nothing, so the
 * hypotheses that it reached stay open.
 */
final class IncompleteRuns {
    /** A hypothesis gets this many more witnesses for each one that gave incomplete evidence. */
    private static final int WITNESSES_PER_FAILURE = 32;
    /** The hypotheses of an incomplete run are tried again in packs that are this many times smaller. */
    private static final int PACK_DIVISOR = 16;

    /** A fault set in the campaign's scope, for one class. */
    record Key(int classIndex, IntSet faults) {}

    private final Map<Key, IncompleteRun> runs = new LinkedHashMap<>();
    private final Long2IntOpenHashMap failureCounts = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap packLimits = new Long2IntOpenHashMap();

    /** @throws BrokenPromiseException if complete runs have since shown that one of these must pass */
    void loadRuns(Workspace workspace) {
        for (IncompleteRun run : workspace.domain.incompleteRuns()) {
            FaultSet faultSet = FaultSet.parse(run.getFaultsList());
            IntList faults = workspace.sites.toNumbers(faultSet);
            int classIndex = workspace.findClass(run.getRequestIndex());
            boolean isCandidate = faults.size() == faultSet.size()
                    && workspace.isInScope(faults, workspace.options.maxFaults())
                    && faults.intStream().allMatch(workspace.scenario::isUndecided);
            workspace.scenario.replaceInjected(faults);
            Derivation predicted = workspace.predictRun(classIndex);
            workspace.scenario.replaceInjected(IntList.of());
            if (predicted.isPass()) {
                throw new BrokenPromiseException(
                        "a run gave incomplete evidence, although its spans follow rules that were seen to pass");
            }
            List<Derivation.Hypothesis> hypotheses = predicted.listHypotheses();
            for (Derivation.Hypothesis hypothesis : hypotheses) {
                packLimits.mergeInt(hypothesis.key(), hypotheses.size() / PACK_DIVISOR, Math::min);
                failureCounts.addTo(hypothesis.key(), isCandidate ? 1 : 0);
            }
            if (isCandidate) {
                runs.putIfAbsent(new Key(classIndex, new IntOpenHashSet(faults)), run);
            }
        }
    }

    Map<Key, IncompleteRun> getRuns() {
        return runs;
    }

    boolean contains(int classIndex, IntList faults) {
        return !runs.isEmpty() && runs.containsKey(new Key(classIndex, new IntOpenHashSet(faults)));
    }

    /** Returns how many witnesses of a hypothesis may run in one round. */
    int getWitnessQuota(long hypothesisKey) {
        return Math.max(1, WITNESSES_PER_FAILURE * failureCounts.get(hypothesisKey));
    }

    /** Returns how many hypotheses a pack may reach if it reaches this one. */
    int getPackLimit(long hypothesisKey) {
        return packLimits.getOrDefault(hypothesisKey, Integer.MAX_VALUE);
    }
}
