package org.ldfi.targets.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.http.proxy.Run;
import org.ldfi.targets.http.proxy.RunPlan;

/**
 * Tells apart the calls that carry no run's trace context. A <em>background</em> call, such as a poll, also arrives
 * while a system that has just started serves no request, and is disregarded. Any other was caused by a request whose
 * context was lost. Thread-safe.
 */
final class UntracedCalls {
    /** Long enough for frequent polls. A slower one is recognised when it arrives outside a run with faults. */
    static final Duration SHORT_WATCH_TIME = Duration.ofSeconds(3);

    private static final long POLL_INTERVAL_MS = 100;

    /** For each call that is not background, how long an idle system was watched for it. */
    private final Map<String, Duration> watchTimesByCall = new HashMap<>();

    private final Set<String> backgroundCalls = new HashSet<>();
    private final Invalidations invalidations;

    UntracedCalls(Invalidations invalidations) {
        this.invalidations = invalidations;
    }

    synchronized List<String> listBackgroundCalls() {
        return backgroundCalls.stream().sorted().toList();
    }

    synchronized List<String> removeBackgroundCalls(Collection<String> names) {
        return names.stream().filter(name -> !backgroundCalls.contains(name)).toList();
    }

    /** Returns the calls that are not known to be background, and were watched for less than {@code watchTime}. */
    synchronized List<String> findUnclassifiedCalls(Collection<String> names, Duration watchTime) {
        return removeBackgroundCalls(names).stream()
                .filter(name -> !watchTimesByCall.containsKey(name)
                        || watchTimesByCall.get(name).compareTo(watchTime) < 0)
                .toList();
    }

    /** Restarts {@code copy}, which ends the work of earlier runs, and watches whether it makes the calls on its own. */
    void classifyCalls(SystemCopy copy, List<String> names, Duration watchTime)
            throws IOException, InterruptedException {
        copy.restartSystem();
        Run emptyRun = copy.getRegistry().beginRun(new RunPlan(FaultSet.EMPTY, true));
        try {
            long endNanos = System.nanoTime() + watchTime.toNanos();
            while (!removeBackgroundCalls(names).isEmpty() && endNanos - System.nanoTime() > 0) {
                TimeUnit.MILLISECONDS.sleep(POLL_INTERVAL_MS);
                addBackgroundCalls(emptyRun.getRecord().getUntracedCalls());
            }
        } finally {
            copy.getRegistry().removeRun(emptyRun);
        }
        synchronized (this) {
            names.forEach(name -> watchTimesByCall.put(name, watchTime));
        }
    }

    private synchronized void addBackgroundCalls(Set<String> names) {
        for (String name : names) {
            if (backgroundCalls.add(name) && watchTimesByCall.containsKey(name)) {
                invalidations.invalidateAnswers("the call " + name + " proved to be background traffic");
            }
        }
    }
}
