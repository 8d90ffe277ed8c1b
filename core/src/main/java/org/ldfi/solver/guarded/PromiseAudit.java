package org.ldfi.solver.guarded;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.Keys;
import org.ldfi.lineage.graph.Lineage;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.lineage.graph.Site;
import org.ldfi.lineage.graph.State;
import org.ldfi.solver.SearchOptions;

/**
 * Chooses the passing sets that test the most of what no run has shown: the states that rest on a promise, or on a baseline's digests. A uniform
 * sample hardly ever has two faults on one call. Where packs are allowed, one run joins several such sets.
 */
final class PromiseAudit {
    /** For each chosen set, the sampled ones have about this many spans in all: 25 runs of a system with 5,000 injection points. */
    private static final double SAMPLED_SPANS_PER_SET = 150_000;

    /** The sampling ends sooner at this multiple of the samples that it took to find the last new state. */
    private static final int SATURATION_FACTOR = 3;

    private static final int MIN_SAMPLE_COUNT = 50;
    private static final int MAX_TRIED_JOINS = 24;

    /** A pack may have this many times the spans of its first set, and take this much longer. */
    private static final int MAX_SPAN_GROWTH = 2;

    private static final long MAX_ADDED_MS = 1000;

    private static final Comparator<AuditSet> BY_COVERAGE = Comparator.comparingInt(
                    (AuditSet set) -> set.historyKeys.size())
            .thenComparingInt(set -> set.stateKeys.size());

    /**
     * A passing set with the unobserved states of its derivation.
     *
     * @param historyKeys those histories of results that no run has shown in their service, on any call path
     */
    private record AuditSet(
            IncompleteRuns.Key set, float spanCount, long durationMs, LongSet historyKeys, LongSet stateKeys) {}

    private final Workspace workspace;
    private final Long2LongMap historyKeysByCopy = new Long2LongOpenHashMap();
    private final LongSet observedHistoryKeys = new LongOpenHashSet();

    /** The copies that a chosen set tests, or a run without faults. */
    private final LongSet testedKeys = new LongOpenHashSet();

    private PromiseAudit(Workspace workspace) {
        this.workspace = workspace;
        for (Rule rule : workspace.graph.getRules()) {
            State first = rule.initialState;
            if (first != null) {
                indexState(first, Keys.hashText(rule.getService()));
            }
        }
    }

    /** Returns up to {@code count} sets or packs of sets of at most {@code size} faults, each of which tests a state that the earlier ones do not. */
    static List<IncompleteRuns.Key> chooseSets(Workspace workspace, int size, int count, SplittableRandom random) {
        PromiseAudit audit = new PromiseAudit(workspace);
        List<AuditSet> candidates =
                audit.historyKeysByCopy.isEmpty() ? List.of() : audit.sampleSets(size, count, random);
        List<IncompleteRuns.Key> sets = new ArrayList<>();
        while (sets.size() < count && !candidates.isEmpty()) {
            candidates.sort(BY_COVERAGE.reversed());
            // It stays a candidate, since the faults that join it may hide some of its states.
            AuditSet best = candidates.get(0);
            if (workspace.options.packing() != SearchOptions.Packing.OFF) {
                best = audit.extendSet(best, candidates.subList(1, Math.min(MAX_TRIED_JOINS, candidates.size())));
            }
            sets.add(best.set);
            audit.testedKeys.addAll(best.stateKeys);
            audit.observedHistoryKeys.addAll(best.historyKeys);
            for (AuditSet candidate : candidates) {
                candidate.historyKeys.removeIf((long key) -> audit.observedHistoryKeys.contains(key));
                candidate.stateKeys.removeIf((long key) -> audit.testedKeys.contains(key));
            }
            candidates.removeIf(candidate -> candidate.stateKeys.isEmpty());
        }
        return sets;
    }

    /** Returns a hash of what an audit tests: the rules of {@code domains}, and their states that no run has shown. */
    static long computeDigest(List<Lineage.Domain> domains) {
        long digest = 0;
        Deque<State> states = new ArrayDeque<>();
        for (Lineage.Domain domain : domains) {
            for (Rule rule : domain.graph().getRules()) {
                digest += Keys.combine(domain.index(), rule.key);
                Optional.ofNullable(rule.initialState).ifPresent(states::push);
            }
            while (!states.isEmpty()) {
                State state = states.pop();
                digest += state.getObservedKey() == state.key ? 0 : Keys.combine(domain.index(), state.key);
                states.addAll(state.getSuccessors().values());
            }
        }
        return digest;
    }

    /** Returns sets of which each has a state that the earlier ones lack. */
    private List<AuditSet> sampleSets(int size, int chosenCount, SplittableRandom random) {
        workspace.scenario.replaceInjected(IntList.of());
        long maxCount = (long) (chosenCount * SAMPLED_SPANS_PER_SET / workspace.deriveRun(0).spanCount);
        List<AuditSet> sets = new ArrayList<>();
        LongSet sampledKeys = new LongOpenHashSet();
        long saturatedCount = MIN_SAMPLE_COUNT;
        for (long index = 0; index < Math.min(maxCount, saturatedCount); index++) {
            AuditSet set = sampleSet(size, random);
            if (set != null && sampledKeys.addAll(set.stateKeys)) {
                sets.add(set);
                saturatedCount = MIN_SAMPLE_COUNT + SATURATION_FACTOR * index;
            }
        }
        return sets;
    }

    /** Adds the faults of each of {@code others} with which the run still derives success, and tests more. */
    private AuditSet extendSet(AuditSet first, List<AuditSet> others) {
        AuditSet pack = first;
        for (AuditSet other : others) {
            workspace.scenario.replaceInjected(
                    WitnessPath.unionFaults(new IntArrayList(pack.set.faults()), new IntArrayList(other.set.faults())));
            Derivation run = workspace.deriveRun(first.set.classIndex());
            if (run.isPass()
                    && run.spanCount <= MAX_SPAN_GROWTH * first.spanCount
                    && run.durationMs <= first.durationMs + MAX_ADDED_MS) {
                AuditSet joined = describeSet(first.set.classIndex(), run);
                pack = BY_COVERAGE.compare(joined, pack) > 0 ? joined : pack;
            }
        }
        return pack;
    }

    private void indexState(State state, long historyKey) {
        if (state.getObservedKey() == state.key) {
            observedHistoryKeys.add(historyKey);
        } else {
            historyKeysByCopy.put(state.key, historyKey);
        }
        for (Long2ObjectMap.Entry<State> successor : state.getSuccessors().long2ObjectEntrySet()) {
            indexState(successor.getValue(), Keys.combine(historyKey, successor.getLongKey()));
        }
    }

    /** Puts each fault on an attempt that the faults before it have caused. Returns null if the set does not pass. */
    private @Nullable AuditSet sampleSet(int size, SplittableRandom random) {
        int classIndex = random.nextInt(workspace.domain.classes().size());
        workspace.scenario.replaceInjected(IntList.of());
        IntList injected = workspace.scenario.getInjectedFaults();
        Derivation run = workspace.deriveRun(classIndex);
        testedKeys.addAll(describeSet(classIndex, run).stateKeys);
        Set<Site> earlierSites = new HashSet<>();
        while (run.isPass() && injected.size() < size) {
            IntList faults = new IntArrayList();
            collectNewFaults(run, workspace.sites.getRoot(), earlierSites, faults);
            boolean mayCrash = workspace.countCrashes(injected) < workspace.options.maxCrashes();
            faults.removeIf(
                    (int fault) -> !workspace.scenario.isUndecided(fault) || (!mayCrash && workspace.isCrash(fault)));
            if (faults.isEmpty()) {
                break;
            }
            workspace.scenario.setInjected(faults.getInt(random.nextInt(faults.size())), true);
            run = workspace.deriveRun(classIndex);
        }
        return run.isPass() ? describeSet(classIndex, run) : null;
    }

    private AuditSet describeSet(int classIndex, Derivation run) {
        AuditSet set = new AuditSet(
                new IncompleteRuns.Key(classIndex, new IntOpenHashSet(workspace.scenario.getInjectedFaults())),
                run.spanCount,
                run.durationMs,
                new LongOpenHashSet(),
                new LongOpenHashSet());
        collectCopies(run, set);
        return set;
    }

    /** Adds the faults of each attempt that is not in {@code earlierSites}, so a crash once for each attempt that it would hit. */
    private void collectNewFaults(Derivation run, Site site, Set<Site> earlierSites, IntList faults) {
        for (Derivation.Step step : run.steps) {
            Site inner = site;
            if (step.child() instanceof Child.Rpc rpc) {
                inner = workspace.sites.getChild(site, rpc.nameId);
                if (earlierSites.add(inner)) {
                    faults.addElements(faults.size(), rpc.faults.variables());
                    faults.addAll(IntList.of(
                            inner.getFault(Site.REQUEST), inner.getFault(Site.RESPONSE), inner.getFault(Site.ERROR)));
                }
            }
            collectNewFaults(step.run(), inner, earlierSites, faults);
        }
    }

    private void collectCopies(Derivation run, AuditSet set) {
        addCopy(run.finalState, set);
        for (Derivation.Step step : run.steps) {
            addCopy(step.state(), set);
            collectCopies(step.run(), set);
        }
    }

    private void addCopy(@Nullable State state, AuditSet set) {
        if (state != null && state.getObservedKey() != state.key && !testedKeys.contains(state.key)) {
            set.stateKeys.add(state.key);
            long historyKey = historyKeysByCopy.get(state.key);
            if (!observedHistoryKeys.contains(historyKey)) {
                set.historyKeys.add(historyKey);
            }
        }
    }
}
