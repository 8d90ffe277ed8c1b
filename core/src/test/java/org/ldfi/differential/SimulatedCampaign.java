package org.ldfi.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.ldfi.model.Target;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/**
 * Runs a search on one thread under a seeded, adversarial schedule: tasks run out of priority order and twice, on workers
 * whose lineage is stale or rebuilt, and results arrive late, out of order and twice.
 */
public final class SimulatedCampaign {
    private static final int MAX_JOB_COUNT = 100_000;
    private static final int[] CONCURRENCY_LEVELS = {1, 3, 16, 200};
    private static final long[] EXPERIMENT_DURATIONS_MS = {0, 36_000};

    private final Search search;
    private final Supplier<Target> targets;
    private final SplittableRandom random;
    private final int concurrency;
    private final long experimentMs;
    private final SearchWorker[] workers;
    private final TaskQueue queue = new TaskQueue();
    private final List<TaskResult> undeliveredResults = new ArrayList<>();
    private final List<TaskResult> appliedResults = new ArrayList<>();
    /** The results and the delays, in the order in which the search got them. */
    private final List<Consumer<Search>> appliedInputs = new ArrayList<>();
    /** The results of delayed experiments, each with the lineage version at its delay. */
    private final List<DelayedResult> delayedResults = new ArrayList<>();

    private boolean delaysExperiments;
    private int overtakenResultCount;
    private int jobCount;
    private JobLimits jobLimits = JobLimits.DEFAULT;

    private record DelayedResult(TaskResult result, Purpose purpose, int lineageVersion) {}

    public SimulatedCampaign(Search search, Supplier<Target> targets, long scheduleSeed) {
        this.search = search;
        this.targets = targets;
        random = new SplittableRandom(scheduleSeed);
        concurrency = CONCURRENCY_LEVELS[random.nextInt(CONCURRENCY_LEVELS.length)];
        experimentMs = EXPERIMENT_DURATIONS_MS[random.nextInt(EXPERIMENT_DURATIONS_MS.length)];
        workers = new SearchWorker[1 + random.nextInt(3)];
        search.setTaskListener(queue);
    }

    public SimulatedCampaign setJobLimits(JobLimits jobLimits) {
        this.jobLimits = jobLimits;
        return this;
    }

    /** Marks some experiments as delayed, and withholds most of their results until the search needs them. */
    public SimulatedCampaign delayExperiments() {
        delaysExperiments = true;
        return this;
    }

    /** Returns the number of delayed results that arrived after a later round had started. */
    public int getOvertakenResultCount() {
        return overtakenResultCount;
    }

    /** Runs until the search stops and every result has arrived. {@code observer} is called after each result. */
    public void runToEnd(Consumer<Search> observer) {
        while (search.getStatus() == Search.Status.RUNNING
                || !undeliveredResults.isEmpty()
                || !delayedResults.isEmpty()) {
            if (jobCount > MAX_JOB_COUNT || Thread.currentThread().isInterrupted()) {
                throw new AssertionError(
                        "the search has not ended after " + jobCount + " jobs: " + search.getProgress());
            }
            boolean canDispatch = search.getStatus() == Search.Status.RUNNING && !queue.isEmpty();
            boolean isIdle = !canDispatch && undeliveredResults.isEmpty();
            if (!delayedResults.isEmpty() && (isIdle || random.nextInt(100) == 0)) {
                DelayedResult delayed = delayedResults.remove(random.nextInt(delayedResults.size()));
                overtakenResultCount += isOvertaken(delayed) ? 1 : 0;
                undeliveredResults.add(delayed.result());
            } else if (canDispatch && undeliveredResults.size() < concurrency) {
                dispatchTask(random.nextInt(10) == 0 ? queue.takeLast() : queue.takeFirst());
            } else if (!undeliveredResults.isEmpty()) {
                deliverResult();
                observer.accept(search);
            } else {
                throw new AssertionError("the search is running with no open task: " + search.getProgress());
            }
        }
    }

    /** Returns every result that the search got, in order. */
    public List<TaskResult> getAppliedResults() {
        return appliedResults;
    }

    /** Gives {@code replica} the inputs that the search has got, as a replay of the log does. */
    public void replayInputs(Search replica) {
        appliedInputs.forEach(input -> input.accept(replica));
    }

    private void applyInput(Consumer<Search> input) {
        appliedInputs.add(input);
        input.accept(search);
    }

    private void dispatchTask(Task task) {
        jobCount += task instanceof Task.Solve ? 1 : 0;
        do {
            TaskResult result =
                    TaskExecutor.executeTask(prepareWorker(task), targets, jobLimits.editTask(task), experimentMs);
            undeliveredResults.add(SolverCodec.decodeResult(SolverCodec.encodeResult(result)));
        } while (random.nextInt(20) == 0);
        if (delaysExperiments && task instanceof Task.Run run && random.nextInt(6) == 0) {
            delayedResults.add(new DelayedResult(
                    undeliveredResults.remove(undeliveredResults.size() - 1),
                    run.purpose(),
                    search.getLineageVersion()));
            applyInput(receiver -> receiver.markDelayed(task.id()));
        }
    }

    /** No round waits for an audit or a confirmation, and the script of a probe starts no round. */
    private boolean isOvertaken(DelayedResult delayed) {
        return search.getOptions().mode() == SearchOptions.Mode.GUARDED
                && (delayed.purpose() == Purpose.CANDIDATE || delayed.purpose() == Purpose.PACK)
                && IntStream.range(delayed.lineageVersion(), search.getLineageVersion())
                        .anyMatch(index -> !search.getSharedDelta(index).isEmpty());
    }

    private SearchWorker prepareWorker(Task task) {
        int index = random.nextInt(workers.length);
        if (workers[index] == null || random.nextInt(200) == 0) {
            workers[index] = new SearchWorker(search.getOptions());
        }
        SearchWorker worker = workers[index];
        int version = random.nextInt(task.lineageVersion(), search.getLineageVersion() + 1);
        if (version > worker.getLineageVersion()) {
            int fromVersion = Math.max(0, worker.getLineageVersion() - random.nextInt(3));
            worker.mergeDeltas(fromVersion, search.getDeltas(fromVersion, version));
        }
        return worker;
    }

    private void deliverResult() {
        int lastIndex = undeliveredResults.size() - 1;
        Collections.swap(undeliveredResults, random.nextInt(lastIndex + 1), lastIndex);
        TaskResult result =
                random.nextInt(10) == 0 ? undeliveredResults.get(lastIndex) : undeliveredResults.remove(lastIndex);
        appliedResults.add(result);
        applyInput(receiver -> receiver.applyResult(result));
    }
}
