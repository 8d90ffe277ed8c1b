package org.ldfi.targets.services.run;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.proxy.Run;
import org.ldfi.targets.services.proxy.RunRecord;
import org.ldfi.targets.time.TimeSource;

/** Waits for the end of the work that a run has caused. Thread-safe. */
public final class RunSettler {
    /** A caller that closes a dropped call at all does so at once after its timeout. */
    private static final Duration CLOSE_TIMEOUT = Duration.ofMillis(200);

    private static final Pattern ATTEMPT_NUMBER = Pattern.compile("@[0-9]+");

    private final ServicesFile file;
    private final TimeSource time;

    /** The calls, without attempt numbers, whose callers have left a dropped attempt open for a whole window. */
    private final Set<String> unclosedCalls = ConcurrentHashMap.newKeySet();

    RunSettler(ServicesFile file, TimeSource time) {
        this.file = file;
        this.time = time;
    }

    /** Returns whether the caller of an attempt of {@code run} is known to leave it open once it is dropped. */
    public boolean hasUnclosedCall(Observation run) {
        return run.streamCalls().map(call -> removeAttemptNumbers(call.path())).anyMatch(unclosedCalls::contains);
    }

    private static String removeAttemptNumbers(String path) {
        return ATTEMPT_NUMBER.matcher(path).replaceAll("");
    }

    /**
     * Waits until {@code run} has been idle for {@code settleTime}. Some callers give up on a dropped call without closing it, as
     * clients with one shared connection do. Others are still waiting, and will retry. Only a wait for the whole window tells
     * them apart, so each call gets that wait once. Returns false if the run was still making calls at its {@code timeout}.
     */
    boolean awaitWork(Run run, Duration settleTime, Duration timeout, boolean hasPassed) throws InterruptedException {
        long startNanos = time.getNanos();
        Set<String> firstWaitingPaths = null;
        while (!run.awaitIdle(settleTime, CLOSE_TIMEOUT)) {
            RunRecord record = run.getRecord();
            firstWaitingPaths = firstWaitingPaths == null ? record.getWaitingPaths() : firstWaitingPaths;
            List<String> waitingCalls = record.getWaitingPaths().stream()
                    .map(RunSettler::removeAttemptNumbers)
                    .toList();
            Duration elapsed = time.measureTimeSince(startNanos);
            boolean awaitsOnlyCallers = record.getUnfinishedPath() == null
                    && !waitingCalls.isEmpty()
                    && run.getIdleTime().compareTo(settleTime) >= 0;
            if (awaitsOnlyCallers
                    && (unclosedCalls.containsAll(waitingCalls)
                            || (!hasPassed && file.expectation().command() == null))) {
                return true;
            }
            boolean awaitsWindow = hasPassed
                    && !waitingCalls.isEmpty()
                    && elapsed.compareTo(file.timing().lateWindow()) < 0;
            if (elapsed.compareTo(timeout) >= 0 && !awaitsWindow) {
                // Other messages, such as a heartbeat, may have come meanwhile.
                if (awaitsOnlyCallers && hasPassed && firstWaitingPaths.equals(record.getWaitingPaths())) {
                    unclosedCalls.addAll(waitingCalls);
                }
                return run.getIdleTime().compareTo(settleTime) >= 0;
            }
        }
        return true;
    }
}
