package org.ldfi.solver.inferred.learn;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.ldfi.solver.inferred.model.Digests;
import org.ldfi.solver.inferred.model.Execution;
import org.ldfi.solver.inferred.model.Script;
import org.ldfi.solver.inferred.model.Simulation;

/**
 * The sessions of a failed batch that went as predicted. One for which the corrected model predicts the same need not run again,
 * so a late correction does not double the cost of a handler.
 */
final class PassedSessions {
    private final Knowledge knowledge;
    private final LongOpenHashSet digests = new LongOpenHashSet();

    PassedSessions(Knowledge knowledge) {
        this.knowledge = knowledge;
    }

    /** {@code reportedIndexes} is sorted. A probe that has reported {@code maxReportCount} sessions checks no later one. */
    void addSessions(int count, IntFunction<Script> sessions, List<Integer> reportedIndexes, int maxReportCount) {
        BitSet passed = new BitSet();
        passed.set(0, count);
        for (int position = 0; position < reportedIndexes.size(); position++) {
            int index = reportedIndexes.get(position);
            boolean mayBeLast = position + 1 >= maxReportCount
                    && index - reportedIndexes.get(position + 1 - maxReportCount) < knowledge.getMaxProbeSpans();
            passed.clear(index, index + (mayBeLast ? knowledge.getMaxProbeSpans() : 1));
        }
        Arrays.stream(passed.stream()
                        .parallel()
                        .mapToLong(index -> digestSession(sessions.apply(index)))
                        .toArray())
                .forEach(digests::add);
    }

    /** Returns the indexes, below {@code count}, of the sessions that have not passed with their current prediction. */
    int[] listUntested(int count, IntFunction<Script> sessions) {
        return IntStream.range(0, count)
                .parallel()
                .filter(index -> digests.isEmpty() || !digests.contains(digestSession(sessions.apply(index))))
                .toArray();
    }

    /** The predicted results and times of the attempts and accesses determine the stubs that took effect. */
    private static long digestSession(Script script) {
        Execution execution = Simulation.predictScript(script);
        long digest = Digests.mixString(execution.getEndMs(), execution.getValue() + execution.listAccesses());
        for (Execution.Attempt attempt : execution.listAttempts()) {
            digest = Digests.mixLong(Digests.mixLong(digest, attempt.getStartMs()), attempt.getEndMs());
            digest = Digests.mixString(
                    digest, attempt.getStep().name() + " " + attempt.getInput() + " " + attempt.getValue());
        }
        return digest;
    }
}
