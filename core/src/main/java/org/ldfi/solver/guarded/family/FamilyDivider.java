package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.solver.guarded.family.Family.Factor;

/** Divides the faults of an undecided family so that its parts are nearer to a decision. Any division is sound. */
final class FamilyDivider {
    /** All faults of a pool may act together in an evaluation, so a larger pool is hardly ever decided. */
    private static final int MAX_POOL_SIZE = 160;

    /** With more leads, each division would separate only a few faults from a large region. */
    private static final int MAX_LEAD_COUNT = 24;

    private record Split(Factor factor, FaultTrie part) {
        boolean isProper() {
            return !part.isEmpty() && !part.equals(factor.faults());
        }
    }

    private final Analyzer analyzer;
    private final Program program;
    private final RunGraph graph;
    private final DivisionMemo memo;

    FamilyDivider(Analyzer analyzer, DivisionMemo memo) {
        this.analyzer = analyzer;
        this.memo = memo;
        program = analyzer.evaluator.program;
        graph = analyzer.evaluator.graph;
    }

    /** Returns null unless an evaluation of {@code family} would almost certainly leave it undecided. */
    @Nullable
    List<Family> divideWithoutAnalysis(Family family) {
        for (Factor factor : family.factors()) {
            if (factor.isPool() && factor.faults().size > MAX_POOL_SIZE) {
                return applySplit(family, halveFactor(factor));
            }
        }
        return memo.repeatDivision(family);
    }

    /** Requires a family with several sets. */
    List<Family> halveLargestFactor(Family family) {
        return applySplit(family, halveFactor(listOpenFactors(family.factors()).get(0)));
    }

    /** Returns {@code family} without the path faults that no run in the goal slots or the deferred slots of its {@code analysis} reaches. */
    Family restrictToGoal(Family family, Analysis analysis) {
        Family restricted = family;
        IntList slots = analyzer.listDeferredSlots(analysis);
        slots.addAll(analysis.goalSlots());
        for (int index = 0; index < family.factors().size(); index++) {
            Factor factor = family.factors().get(index);
            if (!factor.isPool() && !factor.isFixed()) {
                restricted = restricted.withFaults(
                        index, createCollector(analysis, factor).collectFaults(slots));
            }
        }
        return restricted;
    }

    /**
     * If the family is undecided without some factor too, no division of that factor decides it. So this divides a factor of the
     * smallest undecided subfamily that it finds.
     *
     * @param analysis that of {@code family} for {@code classes}
     */
    List<Family> divideUndecided(Family family, BitSet classes, Analysis analysis) {
        List<Factor> open = listOpenFactors(family.factors());
        List<Factor> candidates = new ArrayList<>(open);
        family.factors().stream().filter(Factor::isFixed).forEach(candidates::add);
        Analysis smallest = analysis;
        for (Factor candidate : family.needsAllFactors() ? List.<Factor>of() : candidates) {
            List<Factor> factors = new ArrayList<>(smallest.factors());
            factors.remove(candidate);
            if ((open.size() > 1 || !open.contains(candidate)) && !memo.havePassed(factors)) {
                Analysis subfamily = smallest.isCover() && !Family.hasOpenPool(smallest.factors())
                        ? analyzer.analyzeFactors(factors, classes, smallest.windows(), false)
                        : analyzer.analyzeFromNoWindow(factors, classes, family.windows());
                if (subfamily.mayReachGoal()) {
                    smallest = subfamily;
                    open.remove(candidate);
                } else {
                    memo.addPassingFactors(factors);
                }
            }
        }
        Split split = chooseSplit(smallest, open);
        boolean needsAllFactors = smallest.factors().size() == family.factors().size();
        if (!needsAllFactors) {
            memo.addDivision(smallest.factors(), family.sampleClass(), split.factor, split.part);
        }
        return applySplit(family.withSample(family.sampleClass(), needsAllFactors), split);
    }

    /** Divides the largest region with bits in {@code differingUsage}. A cause usually names the call that its fault has hit. */
    List<Family> divideByCause(Family family, Analysis analysis, int differingUsage) {
        for (Factor factor : listOpenFactors(family.factors())) {
            if (analysis.regions().usesRegion(differingUsage, analysis.getRegion(factor))) {
                int index = family.factors().indexOf(factor);
                List<Family> parts = program.pathFaults.groupByCall(factor.faults()).stream()
                        .map(group -> family.withFaults(index, group))
                        .toList();
                return parts.size() > 1 ? family.divideShare(parts) : applySplit(family, halveFactor(factor));
            }
        }
        return halveLargestFactor(family);
    }

    private Split chooseSplit(Analysis analysis, List<Factor> open) {
        if (open.get(0).isPool()) {
            return splitPool(analysis, open.stream().filter(Factor::isPool).toList());
        }
        for (IntList slots : List.of(analysis.goalSlots(), analysis.otherSlots())) {
            for (Factor factor : open) {
                Split split =
                        new Split(factor, createCollector(analysis, factor).collectFaults(slots));
                if (split.isProper()) {
                    return split;
                }
            }
        }
        GoalTracer tracer = new GoalTracer(analyzer, analysis, false);
        Split split = splitByCount(analysis, open, tracer.listThresholds());
        if (split != null) {
            return split;
        }
        split = splitByDelay(analysis, open, tracer.delays);
        if (split != null) {
            return split;
        }
        tracer.traceCounters();
        split = separateLeads(analysis, open, tracer.additions);
        if (split != null) {
            return split;
        }
        split = splitByDelay(analysis, open, tracer.delays);
        return split == null ? halveFactor(open.get(0)) : split;
    }

    /** Divides a pool by group, or else by what the goal depends on most directly: failed attempts, additions, and then delays. */
    private Split splitPool(Analysis analysis, List<Factor> pools) {
        for (Factor pool : pools) {
            if (!program.sharedFaults.holdsOneGroup(pool.faults())) {
                return halveFactor(pool);
            }
        }
        GoalTracer tracer = new GoalTracer(analyzer, analysis, false);
        Split split = separateHittingFaults(pools, tracer.failingShapes);
        if (split == null) {
            tracer.traceCounters();
            split = separateHittingFaults(pools, tracer.addingShapes);
        }
        split = split == null ? separateHittingFaults(pools, tracer.delayingShapes) : split;
        return split == null ? halveFactor(pools.get(0)) : split;
    }

    /** Separates the faults that hit one of {@code shapeIds}, or else halves a pool that has no others. Returns null if there are none. */
    private @Nullable Split separateHittingFaults(List<Factor> pools, BitSet shapeIds) {
        Split half = null;
        for (Factor pool : pools) {
            Split split = new Split(pool, program.sharedFaults.selectHittingFaults(pool.faults(), shapeIds));
            if (split.isProper()) {
                return split;
            } else if (half == null && !split.part.isEmpty()) {
                half = halveFactor(pool);
            }
        }
        return half;
    }

    /** Separates the faults that add the most to the counter of one of {@code thresholds}. Returns null if there are none. */
    private @Nullable Split splitByCount(Analysis analysis, List<Factor> open, IntList thresholds) {
        IntList roots = analysis.otherSlots().isEmpty() ? analysis.goalSlots() : analysis.otherSlots();
        CounterBounds bounds = analyzer.counterBounds;
        for (int threshold : thresholds) {
            bounds.selectThreshold(threshold);
            int maxCount = roots.intStream()
                    .map(root -> bounds.getMaxCount(bounds.summarizeSlot(root)))
                    .max()
                    .orElse(0);
            for (Factor factor : open) {
                int baseUsage =
                        analysis.regions().fullUsage - analysis.regions().getUnit(analysis.getRegion(factor));
                int baseCount = analysis.partialSlots()
                        .intStream()
                        .filter(slot -> graph.getUsage(slot) == baseUsage && graph.getResult(slot) == ResultTable.PASS)
                        .map(slot -> bounds.getMaxCount(bounds.summarizeSlot(slot)))
                        .max()
                        .orElse(0);
                for (int slack = maxCount - baseCount - 1; slack >= 0; slack = slack == 0 ? -1 : slack / 2) {
                    Split split = new Split(
                            factor,
                            createCollector(analysis, factor).collectAddingFaults(roots, bounds, maxCount - slack));
                    if (split.isProper()) {
                        return split;
                    }
                }
            }
        }
        return null;
    }

    /** Separates the faults that delay one of {@code leads} the most. Returns null if there are none. */
    private @Nullable Split splitByDelay(Analysis analysis, List<Factor> open, List<GoalTracer.Lead> leads) {
        leads.sort(Comparator.comparingInt(lead -> lead.limitMs() - graph.getMaxMs(lead.slot())));
        for (GoalTracer.Lead lead : leads.size() > MAX_LEAD_COUNT ? List.<GoalTracer.Lead>of() : leads) {
            for (Factor factor : open) {
                if (!analysis.regions().usesRegion(graph.getUsage(lead.slot()), analysis.getRegion(factor))) {
                    continue;
                }
                FaultCollector collector = createCollector(analysis, factor);
                int maxMs = graph.getMaxMs(lead.slot());
                for (int slackMs = maxMs - lead.limitMs() - 1;
                        slackMs >= 0;
                        slackMs = slackMs == 0 ? -1 : slackMs / 2) {
                    Split split = new Split(factor, collector.collectSlowFaults(lead, maxMs - slackMs));
                    if (split.isProper()) {
                        return split;
                    }
                }
            }
        }
        return null;
    }

    /** Separates the faults that the runs of {@code leads} reach. Returns null if those are none or all. */
    private @Nullable Split separateLeads(Analysis analysis, List<Factor> open, List<GoalTracer.Lead> leads) {
        for (Factor factor : open) {
            FaultCollector collector = createCollector(analysis, factor);
            Split split = new Split(
                    factor,
                    leads.stream()
                            .map(lead -> collector.collectSlowFaults(lead, 0))
                            .reduce(FaultTrie.EMPTY, FaultTrie::unite));
            if (split.isProper()) {
                return split;
            }
        }
        return null;
    }

    private FaultCollector createCollector(Analysis analysis, Factor factor) {
        return new FaultCollector(program, graph, analysis.regions(), analysis.getRegion(factor), false);
    }

    private Split halveFactor(Factor factor) {
        return new Split(
                factor,
                factor.isPool()
                        ? program.sharedFaults.findHalf(factor.faults())
                        : factor.faults().findHalf());
    }

    private static List<Family> applySplit(Family family, Split split) {
        return family.splitFactor(family.factors().indexOf(split.factor), split.part);
    }

    /** Returns the factors that can be divided, the least precise one first. Pools precede regions. */
    private List<Factor> listOpenFactors(List<Factor> factors) {
        List<Factor> open = new ArrayList<>(factors);
        open.removeIf(Factor::isFixed);
        open.sort(Comparator.comparing(Factor::isPool)
                .thenComparingInt(Factor::count)
                .thenComparingDouble(factor ->
                        factor.isPool() ? program.sharedFaults.countAttempts(factor.faults()) : factor.faults().size)
                .reversed());
        return open;
    }
}
