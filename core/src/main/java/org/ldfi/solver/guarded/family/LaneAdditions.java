package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.solver.guarded.family.LaneRun.Step;

/**
 * Summarizes the additions of a {@link LaneRun}.
 *
 * @param counters a bit set of the counters that some lane may add to
 * @param fields for each of those in order, an upper bound on the additions of one lane, and a hash of their lanes and times
 */
record LaneAdditions(long[] counters, long[] fields) {
    static final LaneAdditions NONE = new LaneAdditions(LaneRun.NO_WORDS, LaneRun.NO_WORDS);

    static LaneAdditions ofCounter(int counterIndex, int counterCount) {
        long[] counters = new long[(counterCount + Long.SIZE - 1) / Long.SIZE];
        Bits.set(counters, counterIndex, true);
        return new LaneAdditions(counters, new long[] {1, 1});
    }

    /** Computes the summary of a run from those of its steps. One thread uses an instance. */
    static final class Merger {
        /** The fields by counter, which are zero between two calls. */
        private final long[] sums;

        Merger(int counterCount) {
            sums = new long[2 * counterCount];
        }

        void mergeSteps(LaneRun run) {
            Step first = findAddingStep(run.steps);
            if (first == null) {
                return;
            } else if (findAddingStep(first.previous()) == null) {
                run.additions = first.run().additions;
                run.additionsSalt = computeSalt(first);
                return;
            }
            long[] counters = new long[first.run().additions.counters.length];
            for (Step step = first; step != null; step = findAddingStep(step.previous())) {
                addStep(step, counters);
            }
            int counterCount = 0;
            for (long word : counters) {
                counterCount += Long.bitCount(word);
            }
            long[] fields = new long[2 * counterCount];
            int field = 0;
            for (int index = 0; index < counters.length; index++) {
                for (long bits = counters[index]; bits != 0; bits &= bits - 1) {
                    int sum = 2 * (index * Long.SIZE + Long.numberOfTrailingZeros(bits));
                    fields[field++] = Math.min(sums[sum], Integer.MAX_VALUE);
                    fields[field++] = sums[sum + 1];
                    sums[sum] = 0;
                    sums[sum + 1] = 0;
                }
            }
            run.additions = new LaneAdditions(counters, fields);
        }

        private void addStep(Step step, long[] counters) {
            LaneAdditions additions = step.run().additions;
            long salt = computeSalt(step);
            int field = 0;
            for (int index = 0; index < counters.length; index++) {
                counters[index] |= additions.counters[index];
                for (long bits = additions.counters[index]; bits != 0; bits &= bits - 1) {
                    int sum = 2 * (index * Long.SIZE + Long.numberOfTrailingZeros(bits));
                    sums[sum] += additions.fields[field++];
                    sums[sum + 1] += HashCommon.murmurHash3(additions.fields[field++] + salt);
                }
            }
        }

        private static long computeSalt(Step step) {
            return step.run().additionsSalt + step.start().getHash() + step.lanes().hash;
        }

        private static @Nullable Step findAddingStep(@Nullable Step steps) {
            Step step = steps;
            while (step != null && step.run().additions.fields.length == 0) {
                step = step.previous();
            }
            return step;
        }
    }
}
