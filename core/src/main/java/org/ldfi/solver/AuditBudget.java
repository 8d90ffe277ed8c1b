package org.ldfi.solver;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * Converts {@link SearchOptions#auditBudgetMs} into a number of experiments, once. It reads only the elapsed times of
 * logged results, so every replay of the log gets the same number.
 */
final class AuditBudget {
    /** A sample proves less than a run of every set, so it gets only the budget divided by this. */
    private static final int SAMPLE_BUDGET_DIVISOR = 6;

    private static final long MAX_CHEAP_EXPERIMENT_MS = 1000;

    /** What a worker spends on an experiment besides the call of the target. */
    private static final long EXPERIMENT_OVERHEAD_MS = 2;

    /** With many workers the coordinator's throughput is the limit. */
    private static final long MAX_EXPERIMENTS_PER_MS = 1;

    private static final int MAX_TIMING_COUNT = 10_000;

    private final long budgetMs;
    private final LongList elapsedTimesMs = new LongArrayList();
    private @Nullable AuditExtension extension;

    AuditBudget(long budgetMs) {
        this.budgetMs = budgetMs;
    }

    void recordExperiment(long elapsedMs) {
        if (budgetMs > 0 && elapsedTimesMs.size() < MAX_TIMING_COUNT) {
            elapsedTimesMs.add(elapsedMs);
        }
    }

    /** Returns the extension that the first call has chosen. It takes at most half of {@code remainingExperimentCount}. */
    AuditExtension chooseExtension(int workerCount, long remainingExperimentCount) {
        if (extension == null) {
            long count = countAffordableExperiments(workerCount);
            long maxCount = Math.max(0, remainingExperimentCount / 2);
            extension = new AuditExtension(
                    (int) Math.min(count, maxCount), (int) Math.min(count / SAMPLE_BUDGET_DIVISOR, maxCount));
        }
        return extension;
    }

    private long countAffordableExperiments(int workerCount) {
        if (elapsedTimesMs.isEmpty()) {
            return 0;
        }
        // The mean would include the start of each process of the target.
        elapsedTimesMs.sort(null);
        long medianMs = elapsedTimesMs.getLong((elapsedTimesMs.size() - 1) / 2);
        return medianMs > MAX_CHEAP_EXPERIMENT_MS
                ? 0
                : Math.min(
                        budgetMs * MAX_EXPERIMENTS_PER_MS,
                        budgetMs * workerCount / (medianMs + EXPERIMENT_OVERHEAD_MS));
    }
}
