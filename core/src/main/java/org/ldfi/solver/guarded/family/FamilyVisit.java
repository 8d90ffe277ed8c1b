package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Cause;
import org.ldfi.solver.guarded.family.AttributeRanking.Ranking;

/**
 * Decides one family for as many of its classes as it can. It evaluates a <em>cell</em> of classes as a whole, and halves an undecided
 * cell on an attribute test. The faults are divided only once a single class is undecided, and then for all remaining classes together.
 */
final class FamilyVisit {
    /** @param ranking that of the cell which this one is a half of */
    private record Cell(
            BitSet classes, Windows windows, @Nullable Ranking ranking) {}

    /** The classes for which every set is minimal and fails, by cause. */
    final Map<Cause, BitSet> failingClasses = new LinkedHashMap<>();

    /** The classes for which the ranges cannot decide the family's only set. */
    final BitSet undecidedClasses = new BitSet();

    /** The classes for which the decision was a {@link Decision.Deferral}. */
    final BitSet deferredClasses = new BitSet();

    private final Analyzer analyzer;
    private final Program program;
    private final FamilyJudge judge;
    private final FamilyDivider divider;
    private final Deque<Cell> cells = new ArrayDeque<>();

    /** It has the classes that are not decided yet. */
    private Family family;

    FamilyVisit(Analyzer analyzer, DivisionMemo divisions, Family family) {
        this.analyzer = analyzer;
        this.family = family;
        program = analyzer.evaluator.program;
        judge = new FamilyJudge(analyzer);
        divider = new FamilyDivider(analyzer, divisions);
    }

    /** Returns the parts that are left to search. */
    List<Family> decideClasses() {
        List<Family> parts = divider.divideWithoutAnalysis(family);
        cells.push(new Cell(family.classes(), family.windows(), null));
        boolean hadEmptyGraph = analyzer.evaluator.graph.isEmpty();
        try {
            while (parts == null && !cells.isEmpty()) {
                // A witness for these classes usually settles the others.
                parts = analyzer.seeksHypotheses && !undecidedClasses.isEmpty()
                        ? List.of(family)
                        : visitCell(cells.pop());
            }
        } catch (RunGraph.TooLargeException exception) {
            analyzer.evaluator.clearTables();
            if (!hadEmptyGraph) {
                return List.of(family);
            } else if (!family.isSingleSet()) {
                return divider.halveLargestFactor(family);
            }
            undecidedClasses.or(family.classes());
        }
        return parts == null ? List.of() : parts;
    }

    /** Returns null unless the faults have been divided. */
    private @Nullable List<Family> visitCell(Cell cell) {
        if (analyzer.evaluator.graph.isNearlyFull()) {
            analyzer.evaluator.clearTables();
        }
        boolean isLastCell = cells.isEmpty();
        // The goal can depend on a window in a way that no tracer sees. Halving would then go on to single classes, so
        // halves narrow all windows.
        Analysis analysis = analyzeClasses(cell.classes, cell.windows, cell.ranking != null);
        Windows windows = analysis.isCover() ? analysis.windows() : cell.windows;
        if (isLastCell && analysis.isCover()) {
            family = family.withWindows(windows);
        }
        if (isLastCell && analysis.isCover() && analysis.mayReachGoal()) {
            Family restricted = divider.restrictToGoal(family, analysis);
            if (!restricted.factors().equals(family.factors())) {
                return List.of(restricted);
            }
        }
        Decision decision = judge.decideFamily(family, cell.classes, analysis);
        if (recordDecision(decision, cell.classes)) {
            if (cell.ranking != null) {
                cell.ranking.recordDecidedHalf(cell.classes.cardinality());
            }
            return null;
        } else if (decision instanceof Decision.Division division) {
            return division.parts();
        } else if (program.hasOpenAttribute(cell.classes)) {
            return halveCell(cell.classes, windows, decision);
        } else if (!hasSeveralAttempts()) {
            decision = judge.decideFamily(
                    family, cell.classes, analyzer.analyzeFactors(family.factors(), cell.classes, windows, true));
        }
        return recordDecision(decision, cell.classes) ? null : divideFaults(decision, cell.classes);
    }

    private Analysis analyzeClasses(BitSet classes, Windows windows, boolean narrowsAll) {
        return family.hasNewPools() || family.hasOpenPool()
                ? analyzer.analyzeFromNoWindow(family.factors(), classes, windows)
                : analyzer.analyzeFactors(family.factors(), classes, windows, narrowsAll);
    }

    /** Divides the faults instead, and returns their parts, if a sample of the undecided {@code classes} is undecided too. */
    private @Nullable List<Family> halveCell(BitSet classes, Windows windows, Decision decision) {
        BitSet remaining = classes;
        Ranking ranking = hasSeveralAttempts() && holdsSample(classes) ? null : rankAttributes(decision, classes);
        if (hasSeveralAttempts()) {
            BitSet sample = ClassSets.ofClass(
                    ranking == null ? family.sampleClass() : chooseSample(classes, ranking.attributes()));
            Decision sampleDecision = judge.decideFamily(family, sample, analyzeClasses(sample, windows, false));
            if (!recordDecision(sampleDecision, sample)) {
                return divideFaults(sampleDecision, sample);
            }
            remaining = ClassSets.subtract(remaining, sample);
        }
        ranking = ranking == null ? rankAttributes(decision, classes) : ranking;
        int attribute = ranking.attributes().getInt(0);
        for (BitSet half : List.of(program.falseClasses[attribute], program.trueClasses[attribute])) {
            if (remaining.intersects(half)) {
                cells.push(new Cell(ClassSets.intersect(remaining, half), windows, ranking));
            }
        }
        return null;
    }

    private Ranking rankAttributes(Decision decision, BitSet classes) {
        return analyzer.attributeRanking.rankAttributes(
                analyzer,
                getAnalysis(decision),
                classes,
                decision instanceof Decision.VariousCauses various
                        ? various.outcome().tiedSlots()
                        : IntList.of());
    }

    /** Returns whether {@code classes} have the one for which an enclosing family was undecided. */
    private boolean holdsSample(BitSet classes) {
        return family.sampleClass() >= 0 && classes.get(family.sampleClass());
    }

    /** Returns whether {@code decision} settles {@code classes}. */
    private boolean recordDecision(Decision decision, BitSet classes) {
        if (decision instanceof Decision.Failure failure) {
            failingClasses.merge(failure.cause(), classes, ClassSets::unite);
        } else if (decision instanceof Decision.Deferral) {
            deferredClasses.or(classes);
        } else if (!(decision instanceof Decision.Pass)) {
            return false;
        }
        family = family.withClasses(ClassSets.subtract(family.classes(), classes));
        return true;
    }

    private static Analysis getAnalysis(Decision decision) {
        return decision instanceof Decision.VariousCauses various
                ? various.analysis()
                : ((Decision.Undecided) decision).analysis();
    }

    private boolean hasSeveralAttempts() {
        return Family.hasSeveralAttempts(family.factors());
    }

    /** Returns a class for which the most important attribute tests are true. */
    private int chooseSample(BitSet classes, IntList attributes) {
        BitSet candidates = (BitSet) classes.clone();
        for (int attribute : attributes) {
            if (candidates.intersects(program.trueClasses[attribute])) {
                candidates.and(program.trueClasses[attribute]);
            }
        }
        return candidates.nextSetBit(0);
    }

    /** Takes the decision for {@code classes}, which no attribute test tells apart. Returns null if the family has one set. */
    private @Nullable List<Family> divideFaults(Decision decision, BitSet classes) {
        if (decision instanceof Decision.Division division) {
            return division.parts();
        } else if (family.isSingleSet()) {
            undecidedClasses.or(classes);
            family = family.withClasses(ClassSets.subtract(family.classes(), classes));
            return null;
        }
        if (!holdsSample(classes)) {
            family = family.withSample(classes.nextSetBit(0), false);
        }
        return decision instanceof Decision.VariousCauses various
                ? divider.divideByCause(
                        family, various.analysis(), various.outcome().differingUsage())
                : divider.divideUndecided(family, classes, getAnalysis(decision));
    }
}
