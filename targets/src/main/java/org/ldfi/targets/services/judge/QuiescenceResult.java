package org.ldfi.targets.services.judge;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;

/** What one window has shown about one {@link QuiescenceCheck}. */
sealed interface QuiescenceResult {
    /** Nothing failed. */
    record Passed(Observation run) implements QuiescenceResult {}

    /**
     * The run failed while it had a new system to itself.
     *
     * @param isLate whether late work may be the cause, so that it does not contradict the earlier passes
     * @param checkTimes set if only its check has failed, in a window or after one
     */
    record Failed(Observation run, boolean isLate, @Nullable CheckTimes checkTimes) implements QuiescenceResult {}

    /** A check last passed {@code lifetime} after its run, and failed {@code failureAge} after its request began. */
    record CheckTimes(Duration lifetime, Duration failureAge) {}

    /**
     * Something happened that any of {@code suspectCount} runs may have caused: a {@code failure}, or else a command.
     *
     * @param isCausedByGroup whether delays, and runs from before the group, are ruled out as its cause
     */
    record Suspected(int suspectCount, @Nullable Failure failure, boolean isCausedByGroup)
            implements QuiescenceResult {}

    /** The failure of {@code run} showed in one window of its group, and did not recur when the group was repeated. */
    record Unexplained(Observation run) implements QuiescenceResult {}

    /** Nothing failed, but a TCP command or a call without trace context came during only some executions of the check, and so may be late work. */
    record MaskedByCheck() implements QuiescenceResult {}

    /** The run was not like its passes. */
    record Deviated() implements QuiescenceResult {}

    /** The group ended before the run, or the attempt became outdated. */
    record Skipped() implements QuiescenceResult {}
}
