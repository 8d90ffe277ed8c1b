package org.ldfi.solver.guarded.cutsets;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Operations on the durations of spans. A duration is an array with a {@link Delay} for the runs that have at most each number of path
 * faults. For a run that reaches a hypothesis, it bounds the time until then.
 *
 * <p>A delay that needs several shared faults together is not linear. They become one of the {@link Interactions}.
 */
final class Durations {
    /** The weights of the heaviest fault of a late run are divided into this many ranges, each with its own partners. */
    private static final int WEIGHT_RANGE_COUNT = 3;

    private final Budget budget;
    private final long[] emptySet;
    private final Interactions interactions;

    /**
     * One way in which a span can run.
     *
     * @param condition what the span needs for it
     * @param reach what the enclosing rule needs before the span
     */
    record Alternative(Delay delay, int pathFaultCount, Cuts condition, Cuts reach) {}

    Durations(Budget budget, long[] emptySet, Interactions interactions) {
        this.interactions = interactions;
        this.budget = budget;
        this.emptySet = emptySet;
    }

    Delay[] createConstant(long durationMs) {
        Delay[] duration = new Delay[budget.pathFaultCount() + 1];
        Arrays.fill(duration, Delay.of(durationMs, null));
        return duration;
    }

    static Delay[] addTime(Delay[] duration, long addedMs) {
        return addedMs == 0
                ? duration
                : Arrays.stream(duration).map(delay -> delay.addTime(addedMs)).toArray(Delay[]::new);
    }

    /** Returns the duration of two spans that start together. */
    Delay[] joinSpans(Delay[] first, Delay[] second) {
        Delay[] joined = new Delay[first.length];
        Arrays.setAll(joined, count -> first[count].union(second[count], budget.sharedCount()));
        budget.meter().addWork(1 + joined[0].variables().length / 8);
        return joined;
    }

    /** Returns a duration that covers {@code alternatives}, of which one must need no fault. */
    Delay[] unionAlternatives(List<Alternative> alternatives) {
        Delay[] duration = new Delay[budget.pathFaultCount() + 1];
        for (int count = 0; count < duration.length; count++) {
            Delay base = count == 0 ? Delay.ZERO : duration[count - 1];
            for (Alternative alternative : alternatives) {
                Cut free = alternative.pathFaultCount == count ? alternative.condition.findWithoutSharedFault(count) : null;
                base = free == null ? base : base.union(alternative.delay.addBlame(free.blame()), budget.sharedCount());
            }
            for (Alternative alternative : alternatives) {
                if (alternative.pathFaultCount == count && alternative.condition.findWithoutSharedFault(count) == null) {
                    base = chargeAlternative(base, alternative);
                }
            }
            budget.meter().addWork(alternatives.size() * (1L + base.variables().length / 8));
            duration[count] = base;
        }
        return duration;
    }

    private Delay chargeAlternative(Delay base, Alternative alternative) {
        if (base.computeExcessMs(alternative.delay, budget.sharedCount()) <= 0) {
            return base;
        }
        FaultGroup causes = null;
        for (Cut cut : budget.combine(alternative.reach, alternative.condition).alternatives) {
            if (!interactions.acceptCut(cut)) {
                causes = causes == null ? cut.groups()[0] : causes.union(cut.groups()[0]);
            }
        }
        return causes == null ? base : base.chargeFaults(alternative.delay, causes, budget.sharedCount());
    }

    /** Returns the condition for a span with {@code duration} to take longer than {@code limitMs}. */
    Cuts findLateness(Delay[] duration, long limitMs) {
        Cuts.Builder lateness = new Cuts.Builder();
        for (int count = 0; count < duration.length; count++) {
            Delay delay = duration[count];
            addLateCuts(delay, limitMs - delay.baseMs(), Long.MAX_VALUE, new Cut(0, count, Cut.NO_GROUPS, delay.blame()), lateness);
        }
        return lateness.build();
    }

    /** Extends {@code chosen} by faults, heaviest first and of at most {@code maxWeightMs}, until their weights exceed {@code slackMs}. */
    private void addLateCuts(Delay delay, long slackMs, long maxWeightMs, Cut chosen, Cuts.Builder lateness) {
        int spareCount = budget.sharedCount() - chosen.groups().length;
        if (slackMs < 0) {
            FaultGroup[] groups = chosen.groups().clone();
            if (Cut.separateGroups(groups)) {
                lateness.add(new Cut(0, chosen.pathFaultCount(), groups, chosen.blame()));
            }
            return;
        }
        long upperMs = spareCount == 0 ? 0 : delay.findWeightMs(maxWeightMs);
        long stepMs = Math.max(1, (slackMs - slackMs / Math.max(1, spareCount)) / WEIGHT_RANGE_COUNT);
        while (upperMs > 0 && upperMs > slackMs / spareCount) {
            long lowerMs = upperMs > slackMs ? slackMs : Math.max(slackMs / spareCount, upperMs - stepMs);
            FaultGroup group = delay.selectFaults(lowerMs, upperMs, emptySet);
            FaultGroup[] extended = Arrays.copyOf(chosen.groups(), chosen.groups().length + 1);
            extended[chosen.groups().length] = Objects.requireNonNull(group);
            addLateCuts(delay, slackMs - upperMs, upperMs, new Cut(0, chosen.pathFaultCount(), extended, chosen.blame()), lateness);
            upperMs = delay.findWeightMs(lowerMs);
        }
    }
}
