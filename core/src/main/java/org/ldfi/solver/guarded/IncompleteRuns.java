package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.ContractViolationException;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.lineage.graph.proto.LostSpans;
import org.ldfi.model.FaultSet;

/**
 * The runs of one domain that gave incomplete evidence. Each fails its own fault set and teaches nothing, so the
 * hypotheses that it reached stay open.
 *
 * <p>Such a run stands for its whole request class only if lineage derives the spans that it lost. Otherwise they may
 * hold an attribute test that nobody has seen, and the set must run for each distinct request of the class. {@link SharedRuns}
 * extends a run to other classes.
 */
final class IncompleteRuns {
    /** A hypothesis gets this many more witnesses for each one that gave incomplete evidence. */
    private static final int WITNESSES_PER_FAILURE = 32;
    /** The hypotheses of an incomplete run are tried again in packs that are this many times smaller. */
    private static final int PACK_DIVISOR = 16;

    /** A fault set in the campaign's scope, for one class. */
    record Key(int classIndex, IntSet faults) {}

    /**
     * The requests for which a run shows that its set fails. Those of a single group are in {@code listedRequests}, since a
     * bit set for each group would take quadratic space.
     */
    record Coverage(IncompleteRun run, BitSet requests, IntList listedRequests) {}

    /** A set that fails for {@code classes}. Either {@code sharedRun} stands for all of them, or {@code coverages} hold each request of the only one. */
    record FailingSet(
            IntSet faults,
            IntList classes,
            List<Coverage> coverages,
            @Nullable IncompleteRun sharedRun) {
        /** @param requests gives those of the classes that are of interest */
        List<Coverage> listCoverages(Supplier<BitSet> requests) {
            return sharedRun == null ? coverages : List.of(new Coverage(sharedRun, requests.get(), IntList.of()));
        }
    }

    private final Map<Key, List<Coverage>> coverages = new HashMap<>();
    private final Map<Key, List<Coverage>> failingRuns = new LinkedHashMap<>();
    private final Set<Key> incompletePacks = new HashSet<>();
    private final Map<Key, BitSet> uncoveredRequests = new HashMap<>();
    private final Long2IntOpenHashMap failureCounts = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap packLimits = new Long2IntOpenHashMap();
    private final Workspace workspace;
    private final SharedRuns sharedRuns;

    IncompleteRuns(Workspace workspace) {
        this.workspace = workspace;
        sharedRuns = new SharedRuns(workspace);
    }

    /** @throws ContractViolationException if complete runs have since shown that one of these must pass */
    void loadRuns() {
        for (IncompleteRun run : workspace.domain.incompleteRuns()) {
            FaultSet faultSet = FaultSet.parse(run.getFaultsList());
            IntList faults = workspace.sites.toNumbers(faultSet);
            int classIndex = workspace.findClass(run.getRequestIndex());
            boolean isCandidate = faults.size() == faultSet.size()
                    && workspace.isInScope(faults, workspace.options.maxFaults())
                    && faults.intStream().allMatch(workspace.scenario::isUndecided);
            workspace.scenario.replaceInjected(faults);
            Derivation predicted = workspace.predictRun(classIndex);
            // A pack may simply be too large for the target to answer.
            if (predicted.isPass() && (isCandidate || run.hasLostSpans())) {
                throw new ContractViolationException(
                        "a run gave incomplete evidence, although its spans follow rules that were seen to pass");
            }
            List<Derivation.Hypothesis> hypotheses = predicted.listHypotheses();
            for (Derivation.Hypothesis hypothesis : hypotheses) {
                packLimits.mergeInt(hypothesis.key(), hypotheses.size() / PACK_DIVISOR, Math::min);
                failureCounts.addTo(hypothesis.key(), isCandidate ? 1 : 0);
            }
            if (isCandidate) {
                addCandidateRun(new Key(classIndex, new IntOpenHashSet(faults)), run);
            } else if (faults.size() == faultSet.size()) {
                incompletePacks.add(new Key(classIndex, new IntOpenHashSet(faults)));
            }
            workspace.scenario.replaceInjected(IntList.of());
        }
    }

    /** Returns the sets that fail for whole classes. No two of them have the same faults and a class in common. */
    List<FailingSet> listFailingSets() {
        List<FailingSet> sets = new ArrayList<>();
        failingRuns.forEach(
                (key, runs) -> sets.add(new FailingSet(key.faults(), IntList.of(key.classIndex()), runs, null)));
        sharedRuns.getRuns().forEach((faults, runs) -> {
            BitSet listed = new BitSet();
            for (SharedRuns.SharedRun shared : runs) {
                IntList classes = IntArrayList.toList(shared.classes().stream()
                        .filter(classIndex ->
                                !listed.get(classIndex) && !failingRuns.containsKey(new Key(classIndex, faults))));
                listed.or(shared.classes());
                if (!classes.isEmpty()) {
                    sets.add(new FailingSet(faults, classes, List.of(), shared.run()));
                }
            }
        });
        return sets;
    }

    /** As {@link SharedRuns#findRun}. */
    Optional<IncompleteRun> findSharedRun(int classIndex, IntList faults) {
        return sharedRuns.findRun(classIndex, faults);
    }

    /** As {@link SharedRuns#predictKey}. */
    SharedRuns.@Nullable Key predictSharedKey(int classIndex) {
        return sharedRuns.predictKey(classIndex);
    }

    /** Returns whether {@code faults} lie outside the campaign's scope and have given incomplete evidence. */
    boolean isIncompletePack(int classIndex, IntList faults) {
        return !incompletePacks.isEmpty() && incompletePacks.contains(new Key(classIndex, new IntOpenHashSet(faults)));
    }

    boolean contains(int classIndex, IntList faults) {
        return findSharedRun(classIndex, faults).isPresent()
                || (!failingRuns.isEmpty() && failingRuns.containsKey(new Key(classIndex, new IntOpenHashSet(faults))));
    }

    /** Returns the requests for which to run a set next: its class's first, or twice as many as have run, and the audit of a shared run. */
    IntList listRequestsToRun(int classIndex, IntList faults, SplittableRandom random) {
        Key key = new Key(classIndex, new IntOpenHashSet(faults));
        BitSet uncovered =
                (BitSet) uncoveredRequests.getOrDefault(key, new BitSet()).clone();
        IntList requests =
                uncovered.isEmpty() ? IntArrayList.of(workspace.getRequestIndex(classIndex)) : new IntArrayList();
        while (!uncovered.isEmpty()
                && requests.size() < 2 * coverages.getOrDefault(key, List.of()).size()) {
            requests.add(uncovered.nextSetBit(0));
            uncovered.andNot(workspace.requestGroups.expandRequest(uncovered.nextSetBit(0)));
        }
        if (workspace.isInScope(faults, workspace.options.maxFaults())) {
            workspace.scenario.replaceInjected(faults);
            requests.addAll(sharedRuns.chooseAuditRequests(classIndex, random));
        }
        return requests;
    }

    /** Returns how many witnesses of a hypothesis may run in one round. */
    int getWitnessQuota(long hypothesisKey) {
        return Math.max(1, WITNESSES_PER_FAILURE * failureCounts.get(hypothesisKey));
    }

    /** Returns how many hypotheses a pack may reach if it reaches this one. */
    int getPackLimit(long hypothesisKey) {
        return packLimits.getOrDefault(hypothesisKey, Integer.MAX_VALUE);
    }

    private void addCandidateRun(Key key, IncompleteRun run) {
        BitSet uncovered = uncoveredRequests.computeIfAbsent(key, absent ->
                (BitSet) workspace.domain.classes().get(key.classIndex()).clone());
        BitSet covered = (BitSet) uncovered.clone();
        Derivation derived = workspace.deriveRun(key.classIndex());
        boolean coversOneGroup =
                derived.undetermined && !(run.hasLostSpans() && isDerived(run.getLostSpans(), derived));
        sharedRuns.addRun(run, derived, !coversOneGroup);
        if (coversOneGroup) {
            covered.and(workspace.requestGroups.expandRequest(run.getRequestIndex()));
        }
        if (covered.isEmpty()) {
            // An earlier run of this set stands for the same requests.
            return;
        }
        uncovered.andNot(covered);
        List<Coverage> runs = coverages.computeIfAbsent(key, absent -> new ArrayList<>());
        runs.add(
                coversOneGroup
                        ? new Coverage(run, new BitSet(), IntArrayList.toList(covered.stream()))
                        : new Coverage(run, covered, IntList.of()));
        if (uncovered.isEmpty()) {
            failingRuns.put(key, runs);
        }
    }

    /** Returns whether the attempts that lost spans are derived, and cannot have been changed by a hypothesis. */
    private static boolean isDerived(LostSpans lost, Derivation root) {
        long hypothesisMs = root.listHypotheses().stream()
                .mapToLong(Derivation.Hypothesis::timeMs)
                .min()
                .orElseThrow();
        Set<String> underived = new HashSet<>(lost.getAttemptsList());
        removeDerivedAttempts(root, hypothesisMs, underived);
        return underived.isEmpty();
    }

    private static void removeDerivedAttempts(Derivation run, long hypothesisMs, Set<String> attempts) {
        for (Derivation.Step step : run.steps) {
            long remainingMs = hypothesisMs - step.startMs();
            if (!(step.child() instanceof Child.Rpc)) {
                removeDerivedAttempts(step.run(), remainingMs, attempts);
            } else if (remainingMs > 0
                    && !step.run().undetermined
                    && !step.run().hasCounterTestAfter(remainingMs)) {
                attempts.remove(step.child().spec.name());
            }
        }
    }
}
