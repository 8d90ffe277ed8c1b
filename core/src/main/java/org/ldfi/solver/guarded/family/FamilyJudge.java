package org.ldfi.solver.guarded.family;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;

/** Turns the analysis of a family without conflicts into a {@link Decision}. Only this class, and what it calls, can change an answer. */
final class FamilyJudge {
    private final Analyzer analyzer;
    private final Program program;
    private final RunGraph graph;

    FamilyJudge(Analyzer analyzer) {
        this.analyzer = analyzer;
        program = analyzer.evaluator.program;
        graph = analyzer.evaluator.graph;
    }

    /** @param analysis that of {@code family} for {@code classes} */
    Decision decideFamily(Family family, BitSet classes, Analysis analysis) {
        if (!analysis.mayReachGoal()) {
            return analyzer.listDeferredSlots(analysis).isEmpty() ? new Decision.Pass() : new Decision.Deferral();
        } else if (analyzer.seeksHypotheses
                || !analysis.isCover()
                || !analysis.otherSlots().isEmpty()
                || !isProduct(family)) {
            return new Decision.Undecided(analysis);
        }
        Analysis failing = analysis;
        if (!isCertain(analysis)) {
            List<Family> parts = separateUnreached(family, analysis);
            if (parts != null) {
                return new Decision.Division(parts);
            }
            // A set with a fault that its run does not reach has the run of a subset, which passes.
            Analysis everySet = analyzer.analyzeEverySet(family.factors(), classes, analysis.windows());
            if (!everySet.mayReachGoal()) {
                return new Decision.Pass();
            } else if (!everySet.otherSlots().isEmpty()) {
                return new Decision.Undecided(everySet);
            }
            failing = analyzer.analyzeFactors(family.factors(), classes, everySet.windows(), false);
            if (!failing.mayReachGoal()) {
                // The narrower windows show that these classes reach no whole set.
                return new Decision.Pass();
            }
        }
        CauseFinder.Outcome outcome = new CauseFinder(program, graph).findCause(failing.goalSlots());
        Cause cause = outcome.cause();
        return cause == null ? new Decision.VariousCauses(failing, outcome) : new Decision.Failure(cause);
    }

    /** Returns whether the shared faults are fixed, and each region supplies one fault. The cause of a mid-run crash needs its exact time. */
    private boolean isProduct(Family family) {
        return family.factors().stream()
                .allMatch(factor -> factor.isPool()
                        ? factor.isFixed()
                        : factor.count() == 1 && !program.crashPoints.holdsPoints(factor.faults()));
    }

    /** Returns whether the slots with the full usage cover every set, because each set has its faults at known attempts. */
    private static boolean isCertain(Analysis analysis) {
        for (int region = 0; region < analysis.regions().count; region++) {
            if (!analysis.regions().isCertain(region)) {
                return false;
            }
        }
        return analysis.partialSlots().isEmpty() && analysis.factors().stream().allMatch(Family.Factor::isFixed);
    }

    /** Separates the faults that no failing run reaches. Returns null if there are none. */
    private @Nullable List<Family> separateUnreached(Family family, Analysis analysis) {
        for (int index = 0; index < family.factors().size(); index++) {
            Family.Factor factor = family.factors().get(index);
            if (!factor.isPool() && !factor.isFixed()) {
                FaultTrie reached = new FaultCollector(
                                program, graph, analysis.regions(), analysis.getRegion(factor), true)
                        .collectFaults(analysis.goalSlots());
                if (!reached.isEmpty() && !reached.equals(factor.faults())) {
                    return family.splitFactor(index, reached);
                }
            }
        }
        return null;
    }
}
