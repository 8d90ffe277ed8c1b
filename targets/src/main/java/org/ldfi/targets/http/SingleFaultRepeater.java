package org.ldfi.targets.http;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.ldfi.model.Experiment;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.LeaseKind;
import org.ldfi.targets.http.RepeatPolicy.Decision;
import org.ldfi.targets.http.RunClassifier.Sample;

/**
 * Repeats the quick single faults that have passed, until each has the passes that would show a failure in one run of ten. Such
 * a failure is mostly in the handler of one fault, and single faults are few. Thread-safe.
 */
final class SingleFaultRepeater {
    /** The time for all repeats of a campaign. */
    private static final Duration BUDGET = Duration.ofSeconds(10);

    /** Slower runs would get too few repeats from the budget to matter. */
    private static final Duration MAX_RUN_TIME = Duration.ofSeconds(1);

    /** The repeats wait for the idle time before the verdict, but no longer than this: a failure starts the search again. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(30);

    private final TestBed bed;
    private final Map<Experiment, Integer> passCountsByExperiment = new ConcurrentHashMap<>();
    private final Set<Experiment> pendingExperiments = new LinkedHashSet<>();
    private long remainingNanos = BUDGET.toNanos();
    private long firstPendingNanos;

    SingleFaultRepeater(TestBed bed) {
        this.bed = bed;
    }

    /** Records the answer to a single fault, and returns whether it will be repeated. {@code samples} are its counted runs. */
    synchronized boolean addAnswer(Experiment experiment, Decision decision, List<Sample> samples) {
        if (!decision.isPass()) {
            removeExperiment(experiment);
            return false;
        }
        int passCount = passCountsByExperiment.merge(experiment, samples.size(), Math::max);
        if (pendingExperiments.isEmpty()) {
            firstPendingNanos = System.nanoTime();
        }
        return passCount < RepeatPolicy.DETECTION_PASS_COUNT
                && remainingNanos > 0
                && bed.file.repeatCount() > 1
                && samples.stream().anyMatch(sample -> sample.run().entry().endNanos() < MAX_RUN_TIME.toNanos())
                && pendingExperiments.add(experiment);
    }

    /** Ends the repeats of an experiment that is no pass. */
    void removeExperiment(Experiment experiment) {
        passCountsByExperiment.remove(experiment);
    }

    synchronized int countPendingExperiments() {
        return pendingExperiments.size();
    }

    synchronized boolean isOverdue() {
        return !pendingExperiments.isEmpty() && System.nanoTime() - firstPendingNanos > MAX_DELAY.toNanos();
    }

    /** Runs the pending repeats. One that is no pass invalidates the answers so far. */
    void repeatExperiments(Knowledge knowledge) throws TargetException, IOException, InterruptedException {
        long startNanos = System.nanoTime();
        List<Experiment> experiments;
        long endNanos;
        synchronized (this) {
            experiments = List.copyOf(pendingExperiments);
            pendingExperiments.clear();
            endNanos = startNanos + remainingNanos;
        }
        try (TaskGroup tasks = new TaskGroup()) {
            experiments.forEach(
                    experiment -> tasks.submitTask(() -> repeatExperiment(experiment, knowledge, endNanos)));
            tasks.awaitTasks();
        }
        boolean isOutdated = bed.getKnowledge().version != knowledge.version;
        synchronized (this) {
            // Repeats that were cut short go on later, and cost no budget.
            pendingExperiments.addAll(isOutdated ? experiments : List.of());
            firstPendingNanos = System.nanoTime();
            remainingNanos -= isOutdated ? 0 : System.nanoTime() - startNanos;
        }
    }

    /** Each round takes a lease of its own, so that experiments that share a copy share the budget too. */
    private void repeatExperiment(Experiment experiment, Knowledge knowledge, long endNanos)
            throws TargetException, IOException, InterruptedException {
        while (passCountsByExperiment.getOrDefault(experiment, Integer.MAX_VALUE) < RepeatPolicy.DETECTION_PASS_COUNT
                && endNanos - System.nanoTime() > 0) {
            Baseline baseline = BaselineRecorder.getBaseline(bed, knowledge, experiment);
            int passCount = bed.withLease(
                    bed.pool.hasSpareCopies(1) ? LeaseKind.WATCH : LeaseKind.EXCLUSIVE,
                    lease -> endNanos - System.nanoTime() > 0
                            ? new PhaseRunner(bed, knowledge, baseline, experiment, lease).repeatPass()
                            : 0);
            passCountsByExperiment.computeIfPresent(experiment, (key, count) -> count + passCount);
        }
    }

    /** States the failure rate that the passes of single faults could have missed; nothing if there is no such pass. */
    Optional<String> describeMissedRate() {
        return passCountsByExperiment.values().stream()
                .min(Comparator.naturalOrder())
                .map(count -> Math.min(count, RepeatPolicy.DETECTION_PASS_COUNT))
                .map(count -> String.format(
                        Locale.ROOT,
                        "rare failures: each passing single fault ran at least %s, and each larger set %s. A failure in under %.0f%% and %.0f%% of their runs may have been missed (95%% confidence)",
                        formatTimes(count),
                        formatTimes(bed.file.repeatCount()),
                        100 * RepeatPolicy.computeMissedRate(count),
                        100 * RepeatPolicy.computeMissedRate(bed.file.repeatCount())));
    }

    private static String formatTimes(int count) {
        return count == 1 ? "once" : count + " times";
    }
}
