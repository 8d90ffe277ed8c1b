package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.guarded.family.Family.Factor;
import org.ldfi.solver.guarded.proto.FamilyList;
import org.ldfi.solver.guarded.proto.FamilyMessage;

/**
 * Lists the minimal failing sets of one size, given those of all smaller sizes. It evaluates a {@link Family} as a whole. If no
 * run fails, the family is discarded. If all fail with one cause, it is reported as a product. Otherwise it is divided, and
 * any division is sound. One thread uses an instance.
 */
public final class FamilySearch {
    /** The graphs of all threads together take at most this part of the free heap. Their memo tables take less than that again. */
    private static final int HEAP_DIVISOR = 4;

    /** What the lineage and the program take for each node; journal/worker-memory.md. */
    private static final long BYTES_PER_NODE = 2000;

    /** In ints. A larger graph saves few evaluations, and leaves the processor's caches. */
    private static final int MAX_GRAPH_SIZE = 16 << 20;

    /** One analysis of a system with 5,000 injection points needs about a quarter of this. */
    private static final int MIN_GRAPH_SIZE = 2 << 20;

    /** Filling this many ints of the graph takes about one unit of a {@link WorkMeter}. */
    private static final int INTS_PER_WORK_UNIT = 16;

    /** An undecided family takes further analyses, so its sets are enumerated if that costs less than this many. */
    private static final double ANALYSES_PER_ENUMERATION = 5;

    /** Where the analyses decide less than this share of their families, that number grows in proportion, up to {@link #MAX_ENUMERATION_WORK}. */
    private static final double USUAL_DECIDED_SHARE = 0.15;

    private static final double MIN_DECIDED_SHARE = 0.02;

    /** In ints: about a CPU second. */
    private static final double MAX_ENUMERATION_WORK = 30e6;

    /** The weight of each visit in the moving average of that share. */
    private static final double DECIDED_WEIGHT = 0.05;

    /** The weight of each visit in the moving average of their work. */
    private static final double ANALYSIS_WEIGHT = 0.25;

    private static final int WORK_PER_FAMILY = 50;
    private static final long WORK_PER_REPORTED_FAULT = 4;

    /** Receives what a search finds. Classes are named by their index in the domain. */
    public interface Listener {
        /** Each set with one fault of each of the disjoint {@code factors} is minimal and fails for {@code classes}. */
        void acceptProduct(List<List<Fault>> factors, BitSet classes, Cause cause);

        /** The ranges cannot decide a set, which holds no known one. It must be derived for each of {@code classes}. */
        void deriveSet(FaultSet faults, BitSet classes);
    }

    private final Program program;
    private final WorkMeter meter;
    private final RunGraph graph;
    private final Analyzer analyzer;
    private final List<Family> deferredFamilies = new ArrayList<>();
    private final SetEnumerator enumerator;

    /** By the key of a hypothesis, the number of sets in which the lanes have met it. */
    private final Long2IntOpenHashMap setCountsByKey = new Long2IntOpenHashMap();

    /** The moving averages of the work of a visit, for families without an open pool and for those with one. */
    private final double[] analysisWorks = new double[2];

    private double decidedShare = USUAL_DECIDED_SHARE;
    private boolean usesLanes;

    public FamilySearch(Program program, WorkMeter meter) {
        this.program = program;
        this.meter = meter;
        Runtime runtime = Runtime.getRuntime();
        long freeBytes = runtime.maxMemory() - BYTES_PER_NODE * program.nodeCount;
        long maxSize = freeBytes / HEAP_DIVISOR / runtime.availableProcessors() / Integer.BYTES;
        int size = (int) Math.max(MIN_GRAPH_SIZE, Math.min(MAX_GRAPH_SIZE, maxSize));
        graph = new RunGraph(size);
        analyzer = new Analyzer(program, graph);
        enumerator = new SetEnumerator(program, size);
    }

    /**
     * Makes failures the goal.
     *
     * @param isDetermined whether it is known that no set of the size reaches a hypothesis
     * @param avoidsLanes whether small families are analyzed too
     */
    public void selectFailureGoal(boolean isDetermined, boolean avoidsLanes) {
        usesLanes = !avoidsLanes;
        analyzer.seeksHypotheses = false;
        analyzer.evaluator.selectHypotheses(isDetermined, null);
    }

    /** The search then gives each set that may reach one of {@code sought} to {@link Listener#deriveSet}, and lists no failure. */
    public void selectHypothesisGoal(SoughtHypotheses sought, boolean avoidsLanes) {
        usesLanes = !avoidsLanes;
        analyzer.seeksHypotheses = true;
        analyzer.evaluator.selectHypotheses(false, sought);
    }

    /** Returns a family for each number of shared faults, crashing instances and other path faults in sets of {@code size} faults. */
    public List<FamilyMessage> listRoots(int size) {
        Family all = createTemplate();
        List<Family> roots = new ArrayList<>();
        for (int crashCount = size; crashCount >= 0; crashCount--) {
            for (int instanceCount = Math.min(1, crashCount); instanceCount <= crashCount; instanceCount++) {
                for (int sharedCount = size - crashCount; sharedCount >= 0; sharedCount--) {
                    List<Factor> factors = new ArrayList<>(List.of(
                            new Factor(program.sharedFaults.allInstances, instanceCount),
                            new Factor(program.sharedFaults.allFaults, sharedCount),
                            new Factor(program.pathFaults.allFaults, size - crashCount - sharedCount)));
                    factors.removeIf(factor -> factor.count() == 0);
                    roots.add(all.withFactors(factors));
                }
            }
        }
        return encodeFamilies(all.divideShare(roots));
    }

    /** Returns the families that {@link #encodeDeferredFamilies} has returned at an earlier lineage version. */
    public List<FamilyMessage> listRoots(FamilyList deferred) {
        return encodeFamilies(FamilyListCodec.decodeFamilies(deferred, program, createTemplate()));
    }

    /**
     * Returns families that hold each set which the last search for witnesses has {@linkplain SoughtHypotheses deferred} or derived. Requires
     * a program without mid-run crashes.
     */
    public FamilyList encodeDeferredFamilies() {
        return FamilyListCodec.encodeFamilies(deferredFamilies, program);
    }

    private Family createTemplate() {
        Windows windows = Windows.createUnbounded(program.targetThresholdCount);
        return new Family(List.of(), program.getAllClasses(), windows, true, -1, false, List.of(), 1);
    }

    private List<FamilyMessage> encodeFamilies(Collection<Family> families) {
        return families.stream()
                .map(family -> FamilyCodec.encodeFamily(family, program))
                .toList();
    }

    /** Searches {@code families} of sets with {@code size} faults, the last one first, and returns those that are left once {@code workLimit} is spent. */
    public List<FamilyMessage> searchFamilies(
            List<FamilyMessage> families, int size, KnownSets known, long workLimit, Listener listener) {
        Deque<Family> stack = new ArrayDeque<>();
        families.forEach(family -> stack.addLast(FamilyCodec.decodeFamily(family, program, known.products)));
        deferredFamilies.clear();
        long startCount = meter.getCount();
        // Each job resolves the conflicts of its families anew, so one that ends among those steps may have gained
        // nothing.
        boolean hasProgress = false;
        while (!stack.isEmpty() && (!hasProgress || meter.getCount() - startCount <= workLimit)) {
            long startWork = getWork();
            Family family = stack.removeLast();
            startCount = hasProgress ? startCount : meter.getCount();
            hasProgress |= family.conflicts().isEmpty();
            stack.addAll(visitFamily(family, size, known, listener));
            meter.addWork(WORK_PER_FAMILY + family.conflicts().size() + (getWork() - startWork) / INTS_PER_WORK_UNIT);
        }
        return encodeFamilies(stack);
    }

    /** Returns the parts of a family that are left to search. */
    private List<Family> visitFamily(Family family, int size, KnownSets known, Listener listener) {
        if (family.isEmpty() || countMinCrashes(family, size) > program.sharedFaults.maxCrashes) {
            return List.of();
        } else if (!family.conflicts().isEmpty()) {
            return ConflictResolver.resolveConflicts(family);
        }
        List<Family> withPoints = CrashFamilies.replaceInstance(program, family, size, known);
        if (withPoints != null) {
            return withPoints;
        } else if (usesLanes && enumerateSets(family, listener)) {
            return List.of();
        }
        FamilyVisit visit = new FamilyVisit(analyzer, known.getDivisions(analyzer.evaluator.sought), family);
        long startSize = graph.getAllocatedSize();
        List<Family> parts = visit.decideClasses();
        if (graph.getAllocatedSize() > startSize) {
            int kind = family.hasOpenPool() ? 1 : 0;
            analysisWorks[kind] += ANALYSIS_WEIGHT * (graph.getAllocatedSize() - startSize - analysisWorks[kind]);
            decidedShare += DECIDED_WEIGHT * ((parts.isEmpty() ? 1 : 0) - decidedShare);
        }
        visit.failingClasses.forEach((cause, classes) -> reportProducts(family, classes, cause, listener));
        deferClasses(family, ClassSets.unite(visit.deferredClasses, visit.undecidedClasses));
        if (!visit.undecidedClasses.isEmpty()) {
            FaultSet set =
                    toFaultSet(family.factors().stream().map(Factor::faults).toList());
            // Two instances that can serve one path each have a point for its fault.
            if (set.size() == size) {
                listener.deriveSet(set, visit.undecidedClasses);
            }
        }
        return usesLanes && parts.size() > 1 ? ReachDivider.refineDivision(enumerator, family.factors(), parts) : parts;
    }

    /** Returns false if an analysis would probably be quicker. */
    private boolean enumerateSets(Family family, Listener listener) {
        double analysisCount =
                ANALYSES_PER_ENUMERATION * Math.max(1, USUAL_DECIDED_SHARE / Math.max(MIN_DECIDED_SHARE, decidedShare));
        SetEnumerator.Result result = enumerator.enumerateSets(
                family,
                analyzer.seeksHypotheses,
                Math.min(MAX_ENUMERATION_WORK, analysisCount * analysisWorks[family.hasOpenPool() ? 1 : 0]));
        if (result == null) {
            return false;
        }
        for (SetEnumerator.Product product : result.products()) {
            reportProduct(
                    product.factors().stream().map(this::listFaults).toList(),
                    product.classes(),
                    product.cause(),
                    listener);
        }
        result.untracedSets().forEach(set -> listener.deriveSet(toFaultSet(set.faults()), set.classes()));
        result.undeterminedSets().forEach(set -> deriveSamples(set, listener));
        deferSets(family, result.undeterminedSets());
        return true;
    }

    /** Derives {@code set} for a class of each hypothesis that has no witness. Millions of sets may reach the others. */
    private void deriveSamples(SetEnumerator.UndeterminedSet set, Listener listener) {
        SoughtHypotheses sought = Objects.requireNonNull(analyzer.evaluator.sought);
        BitSet samples = new BitSet();
        for (Long2IntMap.Entry sample : set.samplesByKey().long2IntEntrySet()) {
            // A few further sets may be predicted to reach other hypotheses after this one, which saves a round.
            if (Integer.bitCount(setCountsByKey.addTo(sample.getLongKey(), 1) + 1) == 1
                    || !sought.isWitnessed(sample.getLongKey())) {
                samples.set(sample.getIntValue());
            }
        }
        if (!samples.isEmpty()) {
            listener.deriveSet(toFaultSet(set.faults()), samples);
        }
        // Without a witness the size would count as determined, so no class may be left out.
        if (!sought.hasWitness()) {
            listener.deriveSet(toFaultSet(set.faults()), ClassSets.subtract(set.classes(), samples));
        }
    }

    /** Defers the smallest part of {@code family} that has each of {@code sets}. */
    private void deferSets(Family family, List<SetEnumerator.UndeterminedSet> sets) {
        BitSet classes = new BitSet();
        Set<FaultTrie> faults = new HashSet<>();
        for (SetEnumerator.UndeterminedSet set : sets) {
            classes.or(set.classes());
            faults.addAll(set.faults());
        }
        FaultTrie union = faults.stream().reduce(FaultTrie.EMPTY, FaultTrie::unite);
        deferClasses(
                family.withFactors(family.factors().stream()
                        .map(factor -> new Factor(factor.faults().intersect(union), factor.count()))
                        .toList()),
                classes);
    }

    private void deferClasses(Family family, BitSet classes) {
        if (analyzer.seeksHypotheses && !classes.isEmpty()) {
            deferredFamilies.add(family.withClasses(classes));
        }
    }

    private void reportProduct(List<List<Fault>> factors, BitSet classes, Cause cause, Listener listener) {
        factors.forEach(factor -> meter.addWork(WORK_PER_REPORTED_FAULT * factor.size()));
        listener.acceptProduct(factors, classes, cause);
    }

    private long getWork() {
        return graph.getAllocatedSize() + enumerator.getWork();
    }

    private int countMinCrashes(Family family, int size) {
        int count = size;
        for (Factor factor : family.factors()) {
            if (factor.isPool()) {
                count -= Math.min(factor.count(), program.sharedFaults.countOtherKinds(factor.faults()));
            } else if (!program.crashPoints.holdsPoints(factor.faults())) {
                count -= factor.count();
            }
        }
        return count;
    }

    /** Reports one product for each combination of faults that the same classes can reach. Requires fixed pools. */
    private void reportProducts(Family family, BitSet classes, Cause cause, Listener listener) {
        List<List<Fault>> fixed = new ArrayList<>();
        List<Map<BitSet, List<Fault>>> regions = new ArrayList<>();
        for (Factor factor : family.factors()) {
            if (factor.isPool()) {
                listFaults(factor.faults()).forEach(fault -> fixed.add(List.of(fault)));
            } else {
                Map<BitSet, List<Fault>> groups = new LinkedHashMap<>();
                program.pathFaults
                        .groupByClasses(factor.faults(), classes)
                        .forEach((group, faults) -> groups.put(group, listFaults(faults)));
                regions.add(groups);
            }
        }
        reportCombinations(fixed, regions, classes, cause, listener);
    }

    private void reportCombinations(
            List<List<Fault>> chosen,
            List<Map<BitSet, List<Fault>>> regions,
            BitSet classes,
            Cause cause,
            Listener listener) {
        if (regions.isEmpty()) {
            reportProduct(List.copyOf(chosen), classes, cause, listener);
            return;
        }
        regions.get(0).forEach((group, faults) -> {
            if (group.intersects(classes)) {
                chosen.add(faults);
                reportCombinations(
                        chosen,
                        regions.subList(1, regions.size()),
                        ClassSets.intersect(classes, group),
                        cause,
                        listener);
                chosen.remove(chosen.size() - 1);
            }
        });
    }

    private FaultSet toFaultSet(List<FaultTrie> tries) {
        return new FaultSet(
                tries.stream().flatMap(faults -> listFaults(faults).stream()).toList());
    }

    private List<Fault> listFaults(FaultTrie faults) {
        if (program.crashPoints.holdsPoints(faults)) {
            return program.crashPoints.listFaults(faults);
        }
        return faults.holdsSharedFaults()
                ? Arrays.stream(faults.names)
                        .mapToObj(program.sharedFaults::getFault)
                        .toList()
                : program.pathFaults.listFaults(faults);
    }
}
