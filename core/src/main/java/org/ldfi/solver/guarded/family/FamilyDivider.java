package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.model.Cause;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.guarded.family.Blame.Preference;

/** Decides one family, or divides it so that its parts are nearer to a decision. */
final class FamilyDivider {
    /** The two drops of one attempt have the same delay. */
    private static final int MAX_HALVED_SIZE = 2;

    /** A division by delays must separate this part of a region, or else a long chain of them would peel it. */
    private static final int MIN_PART_DIVISOR = 24;

    private final Analysis analysis;
    private final GraphIndex index;
    private final WorkMeter meter;
    private final KnownFailures known;
    private final FamilySearch.Listener listener;
    private final int fullMask;

    /** The analysed family, without the classes that cannot fail. */
    private Family family;

    /** The failing runs of the root that reach all faults. */
    private List<Runs> failing = List.of();

    private boolean hasTriedModules;

    FamilyDivider(Analysis analysis, KnownFailures known, FamilySearch.Listener listener) {
        this.analysis = analysis;
        this.known = known;
        this.listener = listener;
        index = analysis.evaluator.index;
        meter = analysis.evaluator.meter;
        family = analysis.family;
        fullMask = family.getFullMask();
    }

    /** Returns the parts that are left to search. */
    List<Family> divideFamily() {
        while (true) {
            failing = analysis.listFailing(fullMask);
            if (failing.isEmpty()) {
                return List.of();
            } else if (!analysis.closeUnreachedCounters()) {
                if (analysis.evaluator.witnessed == null && !hasTriedModules && addModules()) {
                    continue;
                }
                Runs target = analysis.findSimplestFailure();
                for (Runs runs : failing) {
                    CounterModule module = analysis.findModule(runs);
                    List<Family> parts = module == null ? null : module.splitFamily(family);
                    if (parts != null) {
                        return parts;
                    }
                }
                Blame blame = new Blame(meter, family.classes()).addRuns(target, Preference.FEWEST_ASSUMPTIONS);
                if (!analysis.narrowForBlame(blame)) {
                    family = family.withClasses(analysis.listClasses(failing));
                    return divideByTarget(target, blame);
                }
            }
        }
    }

    /** Returns whether it has found further modules for the failing runs. */
    private boolean addModules() {
        hasTriedModules = true;
        boolean hasFound = false;
        BitSet tried = new BitSet();
        for (Runs runs : analysis.advice.startModuleTrial() ? failing : List.<Runs>of()) {
            CounterModule module = CounterModule.findModule(analysis, runs, tried);
            if (module != null) {
                analysis.addModule(module);
                hasFound = true;
            }
        }
        return hasFound;
    }

    private List<Family> divideByTarget(Runs target, Blame blame) {
        if (analysis.isTooCostly()) {
            List<Family> parts = PoolSplits.splitByBlame(family, blame);
            return parts == null ? PoolSplits.halveLargest(family) : parts;
        }
        Analysis subsets = target.mask != fullMask || !family.pools().isEmpty()
                ? findUndecidedSubsets(target.mask != fullMask)
                : analysis;
        List<Family> parts = subsets == analysis ? null : divideForSubsets(subsets);
        parts = parts == null ? PoolSplits.splitByBlame(family, blame) : parts;
        if (parts == null) {
            parts = target.mask == fullMask ? restrictToFailing() : separateReached(analysis.listFailing(target.mask));
        }
        if (parts != null) {
            return parts;
        }
        List<Runs> others = analysis.listOthers(fullMask);
        long[] undecidedClasses = ClassSets.intersect(family.classes(), analysis.listClasses(others));
        if (family.pools().isEmpty() && undecidedClasses == ClassSets.NONE) {
            return analysis.evaluator.witnessed == null ? reportFamily() : splitBlindly();
        } else if (family.pools().isEmpty() && !ClassSets.containsAll(undecidedClasses, family.classes())) {
            return family.splitClasses(undecidedClasses);
        }
        if (target.mask == fullMask && blame.counters.isEmpty()) {
            parts = separateReached(others);
        } else if (target.mask != fullMask && !blame.counters.isEmpty() && subsets == analysis) {
            parts = splitForTests(blame);
        }
        if (parts != null) {
            return parts;
        }
        analysis.listOthers(target.mask).forEach(runs -> blame.addRuns(runs, Preference.FEWEST_ASSUMPTIONS));
        parts = splitByBlame(blame, target.mask);
        if (parts == null && target.mask != fullMask) {
            // The runs that reach fewer faults are only a guess, and may fail for no reason that the family has.
            analysis.listRuns(fullMask).forEach(runs -> blame.addRuns(runs, Preference.FEWEST_ASSUMPTIONS));
            parts = splitByBlame(blame, fullMask);
        }
        return parts == null ? splitBlindly() : parts;
    }

    /** The blamed tests may be true only because of faults that the blamed run does not reach. */
    private @Nullable List<Family> splitForTests(Blame blame) {
        for (Counter counter : blame.counters) {
            List<Family> parts = separateAdding(counter);
            if (parts != null) {
                return parts;
            }
        }
        return divideRegion(fullMask);
    }

    /**
     * Returns the analysis of subsets that may fail too, without as many pools and regions as possible, or else {@link #analysis}.
     * The subsets are known to pass or fail, so dividing the faults that they lack would not decide the family.
     */
    private Analysis findUndecidedSubsets(boolean hasPartialFailure) {
        Advice advice = analysis.advice;
        Analysis smallest = analysis;
        int droppedParts = 0;
        for (int part = -1; part < family.regions().size(); part++) {
            Family smaller = (advice.neededParts & Advice.getPartBit(part)) != 0
                    ? null
                    : dropPart(smallest.family, part, hasPartialFailure);
            if (smaller != null) {
                int mask = smaller.getFullMask();
                int parts = droppedParts | Advice.getPartBit(part);
                Analysis subsets =
                        new Analysis(analysis.evaluator, smaller, each -> each == mask, advice.subsetHints.get(parts));
                if (subsets.mayFailAfterNarrowing()) {
                    smallest = subsets;
                    droppedParts = parts;
                    advice.subsetHints.put(parts, subsets.getHint());
                } else if (smallest == analysis) {
                    advice.neededParts |= Advice.getPartBit(part);
                }
            }
        }
        return smallest;
    }

    /** Returns {@code larger} without its pools or a region of several faults, or null if that is not worth an analysis. */
    private @Nullable Family dropPart(Family larger, int part, boolean hasPartialFailure) {
        // With candidates that open many counters, evaluating the subsets costs more than it saves.
        boolean isDropped = part < 0
                ? !larger.pools().isEmpty()
                : larger.getFaults(part).size > 1
                        && (larger.pools().isEmpty() || (hasPartialFailure && analysis.hasFewOpenCounters()));
        if (!isDropped) {
            return null;
        }
        Family smaller = part < 0 ? larger.withPools(List.of()) : larger.withoutRegion(part);
        return smaller.injected().length + smaller.pools().size() + smaller.getFullMask() == 0 ? null : smaller;
    }

    /** Returns null if nothing in {@code subsets} is worth dividing. */
    private @Nullable List<Family> divideForSubsets(Analysis subsets) {
        int mask = subsets.family.getFullMask();
        List<Runs> failingSubsets = subsets.listFailing(mask);
        Blame blame = new Blame(meter, family.classes());
        failingSubsets.forEach(runs -> blame.addRuns(runs, Preference.FEWEST_ASSUMPTIONS));
        List<Family> parts = PoolSplits.splitByBlame(family, blame);
        parts = parts == null ? separateReached(failingSubsets) : parts;
        if (parts != null) {
            return parts;
        }
        for (List<Runs> runs : List.of(failingSubsets, subsets.listOthers(mask))) {
            long[] classes = ClassSets.intersect(family.classes(), subsets.listClasses(runs));
            if (classes != ClassSets.NONE && !ClassSets.containsAll(classes, family.classes())) {
                return family.splitClasses(classes);
            }
        }
        parts = blame.counters.isEmpty() ? separateReached(subsets.listOthers(mask)) : null;
        if (parts != null) {
            return parts;
        }
        subsets.listOthers(mask).forEach(runs -> blame.addRuns(runs, Preference.FEWEST_ASSUMPTIONS));
        return splitByBlame(blame, mask);
    }

    private Map<FaultRef, long[]> collectFaults(List<Runs> runs, int regionIndex, long[] counts) {
        return FaultCollector.collectFaults(meter, runs, regionIndex, family.classes(), counts);
    }

    /** Drops the faults that no failing run reaches, and separates those that it reaches for different classes. */
    private @Nullable List<Family> restrictToFailing() {
        Family reduced = family;
        for (int region = 0; region < family.regions().size(); region++) {
            Map<FaultRef, long[]> reached = collectFaults(failing, region, Counts.NONE);
            if (reached.isEmpty()) {
                return List.of();
            }
            Map<Long, List<FaultRef>> groups = new LinkedHashMap<>();
            reached.forEach((fault, classes) -> groups.computeIfAbsent(
                            ClassSets.hashClasses(classes), absent -> new ArrayList<>())
                    .add(fault));
            if (family.regions().get(region).count() == 1
                    && (groups.size() > 1
                            || !ClassSets.containsAll(
                                    reached.values().iterator().next(), family.classes()))) {
                List<Family> parts = new ArrayList<>();
                for (List<FaultRef> group : groups.values()) {
                    parts.add(reduced.withFaults(region, PathTree.ofFaults(group))
                            .withClasses(reached.getOrDefault(group.get(0), ClassSets.NONE)));
                }
                return family.divideShare(parts);
            } else if (reached.size() < family.getFaults(region).size) {
                reduced = reduced.withFaults(region, PathTree.ofFaults(reached.keySet()));
            }
        }
        return reduced.equals(family) ? null : List.of(reduced);
    }

    /** Separates the faults that {@code runs}, which have one mask, reach from the other faults of a region. */
    private @Nullable List<Family> separateReached(List<Runs> runs) {
        for (int region = 0; region < family.regions().size() && !runs.isEmpty(); region++) {
            int size = family.getFaults(region).size;
            if (Family.getCount(runs.get(0).mask, region) > 0 && size > 1) {
                Map<FaultRef, long[]> reached = collectFaults(runs, region, Counts.NONE);
                if (!reached.isEmpty() && reached.size() < size) {
                    return family.splitRegion(region, PathTree.ofFaults(reached.keySet()));
                }
            }
        }
        return null;
    }

    /** Separates the faults of a region that cause further additions to {@code counter}. */
    private @Nullable List<Family> separateAdding(Counter counter) {
        int baseMask = family.getCertainMask();
        int baseCount = 0;
        for (Runs runs : analysis.listRuns(baseMask)) {
            baseCount = Math.max(baseCount, Counts.getMax(Counts.getRange(runs.counts, counter.index)));
        }
        long[] counts = {Counts.packRange(counter.index, baseCount + 1, Counts.SATURATED)};
        for (int region = 0; region < family.regions().size(); region++) {
            int size = family.getFaults(region).size;
            if (size > 1) {
                Map<FaultRef, long[]> adding =
                        collectFaults(analysis.listRuns(baseMask + Family.getUnitMask(region)), region, counts);
                if (!adding.isEmpty() && adding.size() < size) {
                    return family.splitRegion(region, PathTree.ofFaults(adding.keySet()));
                }
            }
        }
        return null;
    }

    private boolean isOpenAttribute(int variable) {
        return index.isOpenAttribute(variable, family.classes());
    }

    /** Divides on the candidate, attribute test or region of {@code mask} that has the highest score. Returns null if there is none. */
    private @Nullable List<Family> splitByBlame(Blame blame, int mask) {
        List<Family> parts = PoolSplits.splitByBlame(family, blame);
        if (parts != null) {
            return parts;
        }
        int attribute = blame.chooseVariable(this::isOpenAttribute);
        double bestScore = attribute < 0 ? -1 : blame.getScore(attribute);
        int bestMask = 0;
        for (int region = 0; region < family.regions().size(); region++) {
            double score = family.regions().get(region).count() > 1 ? Double.MAX_VALUE : blame.regionScores[region];
            if (Family.getCount(mask, region) > 0 && family.getFaults(region).size > 1 && score > bestScore) {
                bestMask = Family.getUnitMask(region);
                bestScore = score;
            }
        }
        parts = divideRegion(bestMask);
        return parts == null && attribute >= 0 ? splitOnAttribute(attribute) : parts;
    }

    private List<Family> splitOnAttribute(int variable) {
        return family.splitClasses(index.trueClasses[variable]);
    }

    /** Divides a region of {@code mask} by its delays, or else halves the largest. Returns null if each has one fault. */
    private @Nullable List<Family> divideRegion(int mask) {
        for (int region = 0; region < family.regions().size(); region++) {
            int size = family.getFaults(region).size;
            if (Family.getCount(mask, region) > 0 && size > MAX_HALVED_SIZE && size < PathTree.UNBOUNDED) {
                PathTree slow = DurationSplits.findSlowFaults(meter, failing, region, family.classes());
                if (Math.min(slow.size, size - slow.size) > size / MIN_PART_DIVISOR) {
                    return splitByDelay(region, slow);
                }
            }
        }
        return halveRegion(mask);
    }

    private List<Family> splitByDelay(int region, PathTree slow) {
        return family.splitRegion(region, slow);
    }

    /** Halves the largest region of {@code mask}. Returns null if each has one fault. */
    private @Nullable List<Family> halveRegion(int mask) {
        int largest = -1;
        int largestSize = 1;
        for (int region = 0; region < family.regions().size(); region++) {
            if (Family.getCount(mask, region) > 0 && family.getFaults(region).size > largestSize) {
                largest = region;
                largestSize = family.getFaults(region).size;
            }
        }
        if (largest < 0) {
            return null;
        }
        PathTree half = RegionSplits.findHalf(failing, largest);
        return half != null
                ? family.splitRegion(largest, half)
                : List.of(family.withFaults(
                        largest,
                        PathTree.ofFaults(
                                collectFaults(failing, largest, Counts.NONE).keySet())));
    }

    private List<Family> splitBlindly() {
        List<Family> parts = divideRegion(fullMask);
        if (parts != null) {
            return parts;
        }
        return family.pools().isEmpty() ? deriveSet() : PoolSplits.halveLargest(family);
    }

    private List<Family> deriveSet() {
        FaultSet faults = new FaultSet(family.listFactors().stream()
                .map(factor -> index.toFault(factor.get(0)))
                .toList());
        listener.deriveSet(faults, BitSet.valueOf(family.classes()));
        return List.of();
    }

    /** Requires that each run which reaches all faults fails. */
    private List<Family> reportFamily() {
        for (int region = 0; region < family.regions().size(); region++) {
            if (!family.regions().get(region).isListed()) {
                List<Family> parts = restrictToFailing();
                parts = parts == null ? halveRegion(Family.getUnitMask(region)) : parts;
                return parts == null ? List.of() : parts;
            }
        }
        CauseFinder.Outcome outcome = new CauseFinder(index.graph.getResults(), meter, family.classes())
                .findCause(analysis.wrapFailing(fullMask, family.classes()));
        Cause cause = outcome.cause();
        if (cause == null) {
            SlowestCalls.Delay delay = outcome.delay();
            List<Family> parts =
                    delay == null ? null : delay.isTied() ? divideRegion(delay.mask()) : halveRegion(delay.mask());
            return parts != null ? parts : splitByDifferences(outcome.differences(), delay == null);
        }
        ReachProof.Gap gap = ReachProof.findGap(analysis.evaluator, family);
        if (gap != null) {
            return splitByGap(gap);
        }
        reportProduct(cause);
        return List.of();
    }

    private void reportProduct(Cause cause) {
        known.visitMinimalParts(family.listFactors(), family.classes(), (factors, classes) -> {
            factors.forEach(factor -> meter.addWork(factor.size()));
            listener.acceptProduct(index.toFaults(factors), BitSet.valueOf(classes), cause);
        });
    }

    private List<Family> splitByGap(ReachProof.Gap gap) {
        List<Family> parts = restrictToFailing();
        if (parts != null) {
            return parts;
        }
        return gap.reached().isEmpty()
                ? splitByDifferences(failing, true)
                : family.splitRegion(gap.regionIndex(), gap.reached());
    }

    /** Divides a failing family so that the runs {@code differences} become more uniform. */
    private List<Family> splitByDifferences(List<Runs> differences, boolean dividesRegions) {
        if (!ClassSets.containsAll(family.classes(), analysis.family.classes())) {
            return List.of(family);
        }
        for (Runs runs : differences) {
            long[] selected = ClassSets.intersect(family.classes(), runs.classes);
            if (selected != ClassSets.NONE && !ClassSets.containsAll(selected, family.classes())) {
                return family.splitClasses(selected);
            }
        }
        Blame blame = new Blame(meter, family.classes());
        for (Runs runs : differences) {
            List<Family> parts = dividesRegions ? divideRegion(runs.mask) : null;
            if (parts != null) {
                return parts;
            } else if (blame.addRuns(runs, Preference.LONGEST).chooseVariable(this::isOpenAttribute) >= 0) {
                break;
            }
        }
        failing.forEach(runs -> blame.addRuns(runs, Preference.FEWEST_ASSUMPTIONS));
        List<Family> parts = splitByBlame(blame, 0);
        return parts == null ? splitBlindly() : parts;
    }
}
