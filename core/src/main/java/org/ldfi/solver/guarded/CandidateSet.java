package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Rule;

/** The witnesses that one job has found: one for each hypothesis, or more where witnesses gave incomplete evidence. */
final class CandidateSet {
    private static final int MAX_REJECTED_SETS = 500;

    private final Workspace workspace;
    private boolean packing;
    private int rejectedCount;
    private final List<Candidate> candidates = new ArrayList<>();
    private final Set<IncompleteRuns.Key> candidateKeys = new HashSet<>();
    /** What the runs of the witnesses will probably stand for, so that it needs no witness of its own. */
    private final Set<SharedRuns.Key> sharedKeys = new HashSet<>();

    private final Long2IntOpenHashMap witnessCounts = new Long2IntOpenHashMap();
    private @Nullable Candidate blocking;

    CandidateSet(Workspace workspace, boolean packing) {
        this.workspace = workspace;
        this.packing = packing;
    }

    /** Returns the witnesses. The list is empty only if no search met an undetermined set that is worth a run. */
    List<Candidate> getCandidates() {
        return candidates.isEmpty() && blocking != null ? List.of(blocking) : candidates;
    }

    /** Records that the injected faults are undetermined because of a hypothesis that another search covers. */
    void recordBlocking(int classIndex) {
        if (blocking == null) {
            Rule root = workspace.graph.getRoot();
            blocking = new Candidate(
                    classIndex,
                    new IntArrayList(workspace.scenario.getInjectedFaults()),
                    LongList.of(),
                    new Derivation.Hypothesis(0, root, 0),
                    root,
                    false,
                    false);
        }
    }

    /** Accepts, from now on, witnesses that hold a failing set. */
    void allowLargeWitnesses() {
        packing = true;
    }

    boolean needsWitness(long hypothesisKey) {
        return witnessCounts.get(hypothesisKey) < workspace.incompleteRuns.getWitnessQuota(hypothesisKey);
    }

    /** Records that another job proposes the witness of a hypothesis. */
    void markWitnessed(long hypothesisKey) {
        witnessCounts.addTo(hypothesisKey, 1);
    }

    /** Returns whether the injected faults, which reach {@code hypotheses}, are worth a run. */
    boolean isWorthRunning(int classIndex, List<Derivation.Hypothesis> hypotheses) {
        if (workspace.incompleteRuns.isIncompletePack(classIndex, workspace.scenario.getInjectedFaults())
                || (!sharedKeys.isEmpty()
                        && sharedKeys.contains(workspace.incompleteRuns.predictSharedKey(classIndex)))) {
            return false;
        }
        if (workspace.mayHideOpaqueChild(workspace.scenario.getInjectedFaults())
                && workspace.subsets.hasSubset(classIndex, status -> status == Workspace.Status.UNDETERMINED)) {
            return false;
        }
        boolean mayLoseEvidence = hypotheses.stream()
                .anyMatch(hypothesis -> workspace.incompleteRuns.getWitnessQuota(hypothesis.key()) > 1);
        // A superset of a failing set costs nothing in a pack. Alone, it is worth a run once the search for a better
        // witness has become long.
        if (!mayLoseEvidence && (packing || rejectedCount > MAX_REJECTED_SETS)) {
            return true;
        }
        boolean isRejected = workspace.subsets.hasSubset(classIndex, status -> status == Workspace.Status.FAIL)
                || workspace.incompleteRuns.contains(classIndex, workspace.scenario.getInjectedFaults());
        rejectedCount += isRejected ? 1 : 0;
        return !isRejected;
    }

    /** Adds the injected faults as the witness of those of {@code hypotheses} that still need one, if any do. */
    boolean addInjected(int classIndex, List<Derivation.Hypothesis> hypotheses) {
        return addInjected(classIndex, hypotheses, workspace.graph.getRoot());
    }

    /** The same with a {@link Candidate#anchor}. The first of the claims is the target. */
    boolean addInjected(int classIndex, List<Derivation.Hypothesis> hypotheses, Rule anchor) {
        IntList faults = new IntArrayList(workspace.scenario.getInjectedFaults());
        LongList claims = LongArrayList.toList(hypotheses.stream()
                .mapToLong(Derivation.Hypothesis::key)
                .distinct()
                .filter(this::needsWitness));
        if (claims.isEmpty() || !candidateKeys.add(new IncompleteRuns.Key(classIndex, new IntOpenHashSet(faults)))) {
            return false;
        }
        claims.forEach(this::markWitnessed);
        SharedRuns.Key sharedKey = workspace.incompleteRuns.predictSharedKey(classIndex);
        if (sharedKey != null) {
            sharedKeys.add(sharedKey);
        }
        return candidates.add(new Candidate(
                classIndex,
                faults,
                claims,
                hypotheses.stream()
                        .filter(hypothesis -> hypothesis.key() == claims.getLong(0))
                        .findFirst()
                        .orElseThrow(),
                anchor,
                hypotheses.stream().anyMatch(hypothesis -> workspace.followsRequest(hypothesis.rule())),
                faults.size() == 1
                        && hypotheses.stream()
                                .anyMatch(hypothesis -> hypothesis.rule().getHandler() == workspace.graph.getRoot()
                                        && claims.contains(hypothesis.key()))));
    }
}
