package org.ldfi.differential;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.ldfi.model.Target;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/** Runs a search on a pool of threads that share one lineage, and measures where the CPU time goes. */
public final class ParallelCampaign {
    /** When tasks are dispatched. Both modes keep at most {@code SearchOptions.workerCount} tasks in progress. */
    public enum Schedule {
        /**
         * As if experiments were slow and jobs instantaneous: all jobs finish before a batch of experiments starts, and the
         * whole batch is applied, in order, before anything else starts. The outcome is deterministic.
         */
        LOCK_STEP,
        /** Each task starts as soon as a worker is idle. */
        FREE_RUNNING
    }

    /** CPU times are in nanoseconds. {@code batchCount} is 0 unless the schedule is {@link Schedule#LOCK_STEP}.
     *
     * @param batchMs the sum over the batches of the price of the slowest experiment
     * @param experimentMs the sum of the prices of all experiments
     */
    public record Statistics(
            int batchCount,
            long batchMs,
            long experimentMs,
            long jobCount,
            long runNanos,
            long jobNanos,
            long applyNanos,
            long resultBytes) {}

    private final Search search;
    private final Supplier<Target> targets;
    private final long experimentMs;
    private final SearchWorker worker;
    private final LongAdder runNanos = new LongAdder();
    private final LongAdder jobNanos = new LongAdder();
    private Consumer<Search> observer = unused -> {};
    private int batchCount;
    private long batchMs;
    private long totalPriceMs;
    private long jobCount;
    private long applyNanos;
    private long resultBytes;

    /** Each result claims that its experiment took {@code experimentMs}. */
    public ParallelCampaign(Search search, Supplier<Target> targets, long experimentMs) {
        this.search = search;
        this.targets = targets;
        this.experimentMs = experimentMs;
        this.worker = new SearchWorker(search.getOptions());
    }

    /** Runs until the search stops. {@code resultObserver} is called after each result. */
    public Statistics runToEnd(Schedule schedule, int threadCount, Consumer<Search> resultObserver)
            throws InterruptedException {
        observer = resultObserver;
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            if (schedule == Schedule.LOCK_STEP) {
                runInLockStep(executor);
            } else {
                runFreely(executor);
            }
        } finally {
            executor.shutdownNow();
        }
        return getStatistics();
    }

    public Statistics getStatistics() {
        return new Statistics(
                batchCount, batchMs, totalPriceMs, jobCount, runNanos.sum(), jobNanos.sum(), applyNanos, resultBytes);
    }

    private void runInLockStep(ExecutorService executor) {
        while (search.getStatus() == Search.Status.RUNNING) {
            requireOpenTask();
            boolean hasJob = search.getOpenTasks().stream().anyMatch(Task.Solve.class::isInstance);
            batchCount += hasJob ? 0 : 1;
            mergeDeltas();
            Deque<CompletableFuture<TaskResult>> batch = new ArrayDeque<>();
            search.getOpenTasks().stream()
                    .filter(task -> hasJob == task instanceof Task.Solve)
                    .limit(search.getOptions().workerCount())
                    .forEach(task -> batch.add(startTask(task, executor)));
            long batchStartMs = batchMs;
            while (!batch.isEmpty()) {
                TaskResult result = batch.remove().join();
                batchMs =
                        Math.max(batchMs, batchStartMs + (result instanceof TaskResult.Ran ran ? ran.elapsedMs() : 0));
                applyResult(result);
            }
        }
    }

    private void runFreely(ExecutorService executor) throws InterruptedException {
        TaskQueue queue = new TaskQueue();
        search.setTaskListener(queue);
        LinkedBlockingQueue<CompletableFuture<TaskResult>> finishedTasks = new LinkedBlockingQueue<>();
        int busyWorkerCount = 0;
        while (search.getStatus() == Search.Status.RUNNING) {
            requireOpenTask();
            for (; busyWorkerCount < search.getOptions().workerCount() && !queue.isEmpty(); busyWorkerCount++) {
                Task task = queue.takeFirst();
                if (task.lineageVersion() > worker.getLineageVersion()) {
                    mergeDeltas();
                }
                CompletableFuture<TaskResult> future = startTask(task, executor);
                future.whenComplete((result, failure) -> finishedTasks.add(future));
            }
            applyResult(finishedTasks.take().join());
            busyWorkerCount--;
        }
    }

    private void requireOpenTask() {
        if (search.getOpenTasks().isEmpty()) {
            throw new AssertionError("the search is running with no open task: " + search.getProgress());
        }
    }

    private void mergeDeltas() {
        int version = worker.getLineageVersion();
        worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
    }

    private CompletableFuture<TaskResult> startTask(Task task, ExecutorService executor) {
        return CompletableFuture.supplyAsync(
                () -> {
                    long startNanos = getThreadCpuNanos();
                    TaskResult result = TaskExecutor.executeTask(worker, targets, task, experimentMs);
                    (task instanceof Task.Solve ? jobNanos : runNanos).add(getThreadCpuNanos() - startNanos);
                    return result;
                },
                executor);
    }

    private void applyResult(TaskResult result) {
        if (result instanceof TaskResult.Solved solved) {
            jobCount++;
            resultBytes += solved.answer().size();
        } else {
            resultBytes += ((TaskResult.Ran) result).observation().size();
            totalPriceMs += ((TaskResult.Ran) result).elapsedMs();
        }
        long startNanos = getThreadCpuNanos();
        search.applyResult(result);
        applyNanos += getThreadCpuNanos() - startNanos;
        observer.accept(search);
    }

    public static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
