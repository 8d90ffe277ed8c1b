package org.ldfi.targets.http;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.Observation.Failure;
import org.ldfi.targets.http.RunExecutor.PassedCheck;
import org.ldfi.targets.http.RunExecutor.Sleeper;

/** Repeats checks that have passed, at doubling intervals. That finds late work that makes no call, such as a write from a queue. */
final class Recheck {
    private static final Duration FIRST_INTERVAL = Duration.ofSeconds(1);

    private final RunExecutor executor;
    private final List<PassedCheck> passingChecks;
    private final Deque<PassedCheck> dueChecks = new ArrayDeque<>();
    private final Duration duration;
    private final long startNanos = System.nanoTime();
    private Duration dueTime = Duration.ZERO;

    /** {@code check} has failed at most {@code delay} after its first pass. */
    record LateFailure(PassedCheck check, Failure failure, Duration delay) {}

    Recheck(RunExecutor executor, Collection<PassedCheck> checks, Duration duration) {
        this.executor = executor;
        this.passingChecks = new ArrayList<>(checks);
        this.duration = duration;
    }

    /** Returns the next failure, or null once the duration has passed or no check is left. */
    @Nullable
    LateFailure awaitFailure(Sleeper sleeper) throws TargetException, IOException, InterruptedException {
        while (!dueChecks.isEmpty() || (!passingChecks.isEmpty() && dueTime.compareTo(duration) < 0)) {
            if (dueChecks.isEmpty()) {
                dueTime = Collections.min(
                        List.of(duration, dueTime.multipliedBy(2).plus(FIRST_INTERVAL)));
                sleeper.sleep(dueTime.minusNanos(System.nanoTime() - startNanos));
                dueChecks.addAll(passingChecks);
            }
            PassedCheck check = dueChecks.remove();
            Failure failure = executor.repeatCheck(check);
            if (failure != null && failure.result() != null) {
                passingChecks.remove(check);
                return new LateFailure(check, failure, dueTime);
            }
        }
        return null;
    }
}
