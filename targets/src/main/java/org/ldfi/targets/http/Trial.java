package org.ldfi.targets.http;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.TestBed.OutdatedRunException;

/**
 * One attempt to answer an experiment. It ends with an {@link OutdatedRunException} as soon as the names of calls change,
 * late work shows that its runs ended too early, or further runs resolve the unfinished check that it counts as a failure. Thread-safe.
 */
record Trial(TestBed bed, Knowledge knowledge, Experiment experiment, int settleVersion, boolean hasUnfinishedCheck) {
    static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    static Trial beginTrial(TestBed bed, Experiment experiment) {
        return new Trial(
                bed,
                bed.getKnowledge(),
                experiment,
                bed.settleTimes.getVersion(experiment),
                bed.failures.hasUnfinishedCheck(experiment));
    }

    /** Returns the experiment with the same seed and request, and {@code faults}. */
    Experiment deriveExperiment(FaultSet faults) {
        return new Experiment(experiment.seed(), experiment.request(), faults);
    }

    boolean isCurrent() {
        return bed.getKnowledge().version == knowledge.version
                && bed.settleTimes.getVersion(experiment) == settleVersion
                && !(hasUnfinishedCheck && bed.failures.isCheckResolved(experiment));
    }

    void checkCurrent() throws TargetException {
        bed.pool.checkOpen();
        if (!isCurrent()) {
            throw new OutdatedRunException();
        }
    }

    /** Waits for {@code duration}, unless this trial becomes outdated or the services are stopped first. */
    void awaitTime(Duration duration) throws TargetException, InterruptedException {
        for (long endNanos = System.nanoTime() + duration.toNanos(); endNanos - System.nanoTime() > 0; ) {
            TimeUnit.NANOSECONDS.sleep(Math.min(endNanos - System.nanoTime(), POLL_INTERVAL.toNanos()));
            checkCurrent();
        }
    }
}
