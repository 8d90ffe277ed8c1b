package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.objects.Reference2LongMap;
import it.unimi.dsi.fastutil.objects.Reference2LongOpenHashMap;
import it.unimi.dsi.fastutil.objects.ReferenceOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Counter;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.WorkMeter;
import org.ldfi.solver.guarded.family.Runs.Operator;
import org.ldfi.solver.guarded.family.Runs.Pair;
import org.ldfi.solver.guarded.family.Runs.Span;

/**
 * Follows one abstract run, and scores the undecided variables and regions by how much that run depends on them. The search
 * divides a family on the highest score, so the scores affect only the time.
 */
final class Blame {
    /** A score is in milliseconds. An addition outweighs any usual delay, and a necessary assumption many additions. */
    private static final double ADDITION_SCORE = 1e5;

    private static final double NECESSARY_SCORE = 1e9;

    /** Each counter repeats the walk, and the first few explain a run well enough. */
    private static final int MAX_COUNTER_COUNT = 6;

    /** The counters whose undecided tests the run takes as true. */
    final List<Counter> counters = new ArrayList<>();

    final double[] regionScores = new double[Family.MAX_SIZE];

    private final Int2DoubleMap variableScores = new Int2DoubleOpenHashMap();
    private final Reference2LongMap<Runs> visitsByRuns = new Reference2LongOpenHashMap<>();
    private final Set<Runs> timedRuns = new ReferenceOpenHashSet<>();
    private final WorkMeter meter;
    private final long[] classes;
    private boolean isWalkingTimes;

    /** Which alternative of a union the walk prefers. */
    enum Preference {
        FEWEST_ASSUMPTIONS,
        LONGEST,
        SHORTEST,
        MOST_ADDITIONS,
        FEWEST_ADDITIONS
    }

    Blame(WorkMeter meter, long[] classes) {
        this.meter = meter;
        this.classes = classes;
    }

    Blame addRuns(Runs runs, Preference preference) {
        walkRuns(runs, preference, -1, NECESSARY_SCORE);
        return this;
    }

    /** Returns the accepted variable with the highest score, or -1. */
    int chooseVariable(IntPredicate isAccepted) {
        int best = -1;
        for (Int2DoubleMap.Entry entry : variableScores.int2DoubleEntrySet()) {
            if (isAccepted.test(entry.getIntKey()) && (best < 0 || entry.getDoubleValue() > getScore(best))) {
                best = entry.getIntKey();
            }
        }
        return best;
    }

    /** Returns the accepted variables that have a score, from the highest down. */
    int[] listVariables(IntPredicate isAccepted) {
        return variableScores
                .keySet()
                .intStream()
                .filter(isAccepted)
                .boxed()
                .sorted((left, right) -> Double.compare(getScore(right), getScore(left)))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    double getScore(int variable) {
        return variableScores.get(variable);
    }

    /** Returns a mask of the indexes in {@link #counters} of the true tests in the chosen run. */
    private int walkRuns(Runs runs, Preference preferred, int counterIndex, double score) {
        Preference preference = isSettled(runs, preferred, counterIndex) ? Preference.FEWEST_ASSUMPTIONS : preferred;
        if (preference == Preference.FEWEST_ASSUMPTIONS
                && runs.assumptionCount == 0
                && !runs.needsSelection
                && runs.classes == ClassSets.ALL) {
            return 0;
        }
        long visitBit = 1L << (preference.ordinal() + 5 * (counterIndex + 1)) % 61;
        if ((visitsByRuns.put(runs, visitsByRuns.getLong(runs) | visitBit) & visitBit) != 0) {
            return 0;
        }
        meter.addWork(1);
        if (runs instanceof Span span) {
            return walkSpan(span, preference, counterIndex, score);
        }
        Pair pair = (Pair) runs;
        if (pair.operator == Operator.UNION) {
            return walkUnion(pair, preference, counterIndex, score);
        }
        boolean isParallel = pair.operator == Operator.PARALLEL;
        Preference leftPreference = isParallel && isHidden(pair.left, pair.right, preference) ? null : preference;
        Preference rightPreference = isParallel && isHidden(pair.right, pair.left, preference) ? null : preference;
        int leftTests = walkOperand(pair.left, leftPreference, counterIndex, score);
        int rightTests = walkOperand(pair.right, rightPreference, counterIndex, score);
        return leftTests
                | rightTests
                | walkPreceding(pair.left, rightTests)
                | (isParallel ? walkPreceding(pair.right, leftTests) : 0);
    }

    private int walkOperand(Runs operand, @Nullable Preference preference, int counterIndex, double score) {
        return walkRuns(operand, preference == null ? Preference.FEWEST_ASSUMPTIONS : preference, counterIndex, score);
    }

    private static boolean isSettled(Runs runs, Preference preference, int counterIndex) {
        if (preference == Preference.LONGEST || preference == Preference.SHORTEST) {
            return runs.minMs == runs.maxMs;
        }
        long range = counterIndex < 0 ? 0 : Counts.getRange(runs.counts, counterIndex);
        return Counts.getMin(range) == Counts.getMax(range);
    }

    /** Returns whether a parallel {@code sibling} decides the preferred duration. */
    private static boolean isHidden(Runs runs, Runs sibling, Preference preference) {
        return (preference == Preference.LONGEST && runs.maxMs < sibling.maxMs)
                || (preference == Preference.SHORTEST && runs.maxMs <= sibling.minMs);
    }

    /** Blames what {@code runs} may add before the true {@code tests}, and what makes its times uncertain. */
    private int walkPreceding(Runs runs, int tests) {
        int further = 0;
        for (int index = 0; tests >> index != 0; index++) {
            int counterIndex = counters.get(index).index;
            if ((tests >> index & 1) != 0 && Counts.getMax(Counts.getRange(runs.counts, counterIndex)) > 0) {
                further |= walkRuns(runs, Preference.MOST_ADDITIONS, counterIndex, ADDITION_SCORE);
            }
        }
        if (tests != 0 && runs.minMs != runs.maxMs && !isWalkingTimes) {
            isWalkingTimes = true;
            walkRuns(runs, Preference.LONGEST, -1, 1);
            isWalkingTimes = false;
        }
        return further;
    }

    /** Blames the delays before each addition that follows an undecided test of its counter, such as two writes that may tie. */
    private void walkAdditionTimes(@Nullable Runs runs, int counterIndex, boolean holdsAll) {
        if (runs == null
                || (runs.testFilter >>> counterIndex & 1) == 0
                || Counts.getMax(Counts.getRange(runs.counts, counterIndex)) == 0
                || ClassSets.intersect(runs.classes, classes) == ClassSets.NONE
                || !timedRuns.add(runs)) {
            return;
        }
        meter.addWork(1);
        if (runs instanceof Pair pair) {
            boolean addsLeft = Counts.getMax(Counts.getRange(pair.left.counts, counterIndex)) > 0;
            boolean addsRight = Counts.getMax(Counts.getRange(pair.right.counts, counterIndex)) > 0;
            boolean operandHoldsAll = holdsAll && (pair.operator == Operator.UNION || addsLeft != addsRight);
            // A delay before all additions does not change their order.
            if (pair.operator == Operator.SEQUENCE && addsRight && !operandHoldsAll) {
                walkRuns(pair.left, Preference.LONGEST, -1, 1);
            }
            walkAdditionTimes(pair.left, counterIndex, operandHoldsAll);
            walkAdditionTimes(pair.right, counterIndex, operandHoldsAll);
        } else if (runs instanceof Span span) {
            walkAdditionTimes(span.operand, counterIndex, holdsAll);
        }
    }

    private int walkUnion(Pair pair, Preference preference, int counterIndex, double score) {
        boolean hasLeft = ClassSets.intersect(pair.left.classes, classes) != ClassSets.NONE;
        if (!hasLeft || ClassSets.intersect(pair.right.classes, classes) == ClassSets.NONE) {
            return walkRuns(hasLeft ? pair.left : pair.right, preference, counterIndex, score);
        }
        double gain =
                measureRuns(pair.left, preference, counterIndex) - measureRuns(pair.right, preference, counterIndex);
        if (preference == Preference.FEWEST_ASSUMPTIONS) {
            return walkRuns(gain >= 0 ? pair.left : pair.right, preference, counterIndex, score / 2);
        }
        if (pair.mask != 0 && ClassSets.intersect(pair.left.classes, pair.right.classes) != ClassSets.NONE) {
            Preference opposite = Preference.values()[preference.ordinal() + (preference.ordinal() % 2 == 1 ? 1 : -1)];
            double spread = Math.max(
                    Math.abs(gain),
                    Math.abs(measureRuns(pair.left, opposite, counterIndex)
                            - measureRuns(pair.right, opposite, counterIndex)));
            for (int region = 0; region < regionScores.length; region++) {
                if (Family.getCount(pair.mask, region) > 0) {
                    regionScores[region] = Math.max(regionScores[region], spread);
                }
            }
        }
        boolean takesLeft = gain > 0 || (gain == 0 && pair.left.assumptionCount <= pair.right.assumptionCount);
        return walkRuns(takesLeft ? pair.left : pair.right, preference, counterIndex, Math.abs(gain) + 0.5);
    }

    private static double measureRuns(Runs runs, Preference preference, int counterIndex) {
        return switch (preference) {
            case FEWEST_ASSUMPTIONS -> -runs.assumptionCount - (runs.needsSelection ? 0.5 : 0);
            case LONGEST -> runs.maxMs;
            case SHORTEST -> -runs.minMs;
            case MOST_ADDITIONS -> ADDITION_SCORE * Counts.getMax(Counts.getRange(runs.counts, counterIndex));
            case FEWEST_ADDITIONS -> -ADDITION_SCORE * Counts.getMin(Counts.getRange(runs.counts, counterIndex));
        };
    }

    private int walkSpan(Span span, Preference preference, int counterIndex, double score) {
        if (span.child instanceof Child.CounterTest test) {
            if (span.variable == Span.NO_VARIABLE || span.result != ResultTable.TRUE) {
                return 0;
            } else if (!counters.contains(test.counter) && counters.size() < MAX_COUNTER_COUNT) {
                counters.add(test.counter);
            }
            return counters.contains(test.counter) ? 1 << counters.indexOf(test.counter) : 0;
        } else if (span.variable != Span.NO_VARIABLE) {
            // The sets of classes already separate the runs by the attribute tests that they need.
            boolean isSeparated = span.child instanceof Child.AttributeTest && score > 100 * ADDITION_SCORE;
            variableScores.mergeDouble(span.variable, isSeparated ? 0.1 : score, Double::sum);
        }
        Runs operand = span.operand;
        if (operand == null) {
            return 0;
        }
        boolean prefersTime = preference == Preference.LONGEST || preference == Preference.SHORTEST;
        if (span.selectedCounts != 0) {
            long selected = span.selectedCounts & Long.MAX_VALUE;
            int index = Counts.getCounterIndex(selected);
            boolean needsMore = Counts.getMin(selected) > Counts.getMin(Counts.getRange(operand.counts, index));
            if (needsMore && Counts.getMin(selected) > 1) {
                walkAdditionTimes(operand, index, true);
            }
            return walkRuns(operand, preference, counterIndex, score)
                    | walkRuns(
                            operand,
                            needsMore ? Preference.MOST_ADDITIONS : Preference.FEWEST_ADDITIONS,
                            index,
                            ADDITION_SCORE);
        } else if (span.operandMinMs > operand.minMs && (preference == Preference.FEWEST_ASSUMPTIONS || prefersTime)) {
            return walkRuns(operand, Preference.LONGEST, -1, score);
        } else if (span.operandMaxMs < operand.maxMs && preference == Preference.SHORTEST) {
            return walkRuns(operand, Preference.SHORTEST, -1, score);
        }
        return walkOperand(operand, prefersTime && span.isDetached ? null : preference, counterIndex, score);
    }
}
