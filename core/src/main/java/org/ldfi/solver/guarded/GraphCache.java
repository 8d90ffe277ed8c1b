package org.ldfi.solver.guarded;

import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.SharedRuleCache;
import org.ldfi.lineage.graph.proto.IncompleteRun;
import org.ldfi.solver.guarded.bounds.Bound;
import org.ldfi.solver.guarded.bounds.ConditionAnalysis;
import org.ldfi.solver.guarded.bounds.TestConditions;
import org.ldfi.solver.guarded.family.KnownSets;
import org.ldfi.solver.guarded.family.Program;
import org.ldfi.solver.guarded.proto.Job;

/** What the jobs of one process share about one graph. No value depends on which job has computed it. */
final class GraphCache {
    final WarmScripts warmScripts;
    final SharedRuleCache<Derivation> derivedRuns = new SharedRuleCache<>();
    final SharedRuleCache<Derivation> predictedRuns = new SharedRuleCache<>();

    private final int maxBudget;

    /** The bounds can take more memory than the lineage. The family search does not read them, so the collector may evict them while it runs. */
    private volatile SoftReference<BoundCaches> boundCaches = new SoftReference<>(null);

    private final Map<List<Integer>, KnownSets> knownSets = new ConcurrentHashMap<>();
    private final Map<Integer, Program> programsByDomain = new ConcurrentHashMap<>();
    private final Map<Integer, Double> derivedSetCountsBySize = new ConcurrentHashMap<>();
    private final Map<IncompleteRun, BitSet> sharedClassesByRun = new ConcurrentHashMap<>();
    private int reachedFaultCount = -1;
    private @Nullable ConditionAnalysis conditionAnalysis;
    private @Nullable TestConditions countersOnlyConditions;

    private static final class BoundCaches {
        final List<SharedRuleCache<Bound[]>> boundsByBudget = new ArrayList<>();
        final List<SharedRuleCache<RuleSummary>> summariesByBudget = new ArrayList<>();
        final Map<Integer, WitnessPathMap> witnessPathMapsBySize = new ConcurrentHashMap<>();

        BoundCaches(int maxBudget) {
            for (int budget = 0; budget <= maxBudget; budget++) {
                boundsByBudget.add(new SharedRuleCache<>());
                summariesByBudget.add(new SharedRuleCache<>());
            }
        }
    }

    GraphCache(int maxBudget, WarmScripts warmScripts) {
        this.maxBudget = maxBudget;
        this.warmScripts = warmScripts;
    }

    private BoundCaches getBoundCaches() {
        BoundCaches current = boundCaches.get();
        return current == null ? createBoundCaches() : current;
    }

    private synchronized BoundCaches createBoundCaches() {
        BoundCaches current = boundCaches.get();
        if (current == null) {
            current = new BoundCaches(maxBudget);
            boundCaches = new SoftReference<>(current);
        }
        return current;
    }

    SharedRuleCache<Bound[]> getBounds(int budget) {
        return getBoundCaches().boundsByBudget.get(budget);
    }

    SharedRuleCache<RuleSummary> getSummaries(int budget) {
        return getBoundCaches().summariesByBudget.get(budget);
    }

    WitnessPathMap getWitnessPathMap(int size, Supplier<WitnessPathMap> builder) {
        return getBoundCaches().witnessPathMapsBySize.computeIfAbsent(size, absent -> builder.get());
    }

    /** Returns the number of faults that the fault-free run of the first class reaches. */
    synchronized int getReachedFaultCount(IntSupplier counter) {
        if (reachedFaultCount < 0) {
            reachedFaultCount = counter.getAsInt();
        }
        return reachedFaultCount;
    }

    double getDerivedSetCount(int size, DoubleSupplier estimator) {
        return derivedSetCountsBySize.computeIfAbsent(size, absent -> estimator.getAsDouble());
    }

    synchronized ConditionAnalysis getConditionAnalysis(Supplier<ConditionAnalysis> builder) {
        if (conditionAnalysis == null) {
            conditionAnalysis = builder.get();
        }
        return conditionAnalysis;
    }

    synchronized TestConditions getCountersOnlyConditions(Supplier<TestConditions> builder) {
        if (countersOnlyConditions == null) {
            countersOnlyConditions = builder.get();
        }
        return countersOnlyConditions;
    }

    Program getProgram(int domainIndex, Supplier<Program> compiler) {
        return programsByDomain.computeIfAbsent(domainIndex, absent -> compiler.get());
    }

    /** Returns the sets that the family search of {@code job} leaves out. Other threads wait while one loads them. */
    KnownSets getKnownSets(int domainIndex, Job job, Supplier<KnownSets> loader) {
        return knownSets.computeIfAbsent(
                List.of(domainIndex, job.getSize(), job.getKnowsSmallerSets() ? 1 : 0), absent -> loader.get());
    }

    /** Returns the classes that {@code run} stands for. Callers do not change them. */
    BitSet getSharedClasses(IncompleteRun run, Supplier<BitSet> deriver) {
        return sharedClassesByRun.computeIfAbsent(run, absent -> deriver.get());
    }

    /** Forgets what depends on the whole graph. Call it after each merge. */
    synchronized void clearGraphValues() {
        getBoundCaches().witnessPathMapsBySize.clear();
        derivedSetCountsBySize.clear();
        knownSets.clear();
        sharedClassesByRun.clear();
        programsByDomain.clear();
        conditionAnalysis = null;
        countersOnlyConditions = null;
        reachedFaultCount = -1;
    }
}
