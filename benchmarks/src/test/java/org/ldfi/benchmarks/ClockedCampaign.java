package org.ldfi.benchmarks;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.ldfi.campaign.scheduler.RoundDurations;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.model.Target;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/**
 * Runs a search on a simulated clock. A worker runs one experiment for its full price, and beside it one solver job for a multiple of its CPU time.
 * The workers share one lineage and its caches, and messages take no time, so a cluster is somewhat slower.
 */
final class ClockedCampaign {
    /** A task that has held a worker from {@code startMs} to {@code endMs}. */
    record Execution(Task task, TaskResult result, long startMs, long endMs, long cpuNanos) {}

    /** Workers get tasks at multiples of this interval, so that several tasks execute at once. */
    private static final long TICK_MS = 100;

    private static final long MAX_STEP_MS = 500;

    private final Search search;
    private final Target target;
    private final double jobTimeFactor;
    private final SearchWorker worker;
    private final LongSet startedIds = new LongOpenHashSet();
    private final LongSet lateIds = new LongOpenHashSet();
    private final RoundDurations roundDurations = new RoundDurations();
    private final PriorityQueue<Execution> executions = new PriorityQueue<>(Comparator.comparingLong(Execution::endMs)
            .thenComparingLong(execution -> execution.task().id()));
    private long nowMs;

    /** @param jobTimeFactor the simulated time of a job divided by its CPU time. With 0 the outcome is deterministic. */
    ClockedCampaign(Search search, Target target, double jobTimeFactor) {
        this.search = search;
        this.target = target;
        this.jobTimeFactor = jobTimeFactor;
        worker = new SearchWorker(search.getOptions());
    }

    /** Runs until the search stops or {@code isTimeUp} accepts the clock. {@code observer} is called after each result. */
    void runToEnd(int threadCount, LongPredicate isTimeUp, Consumer<Execution> observer) {
        ExecutorService executor = Executors.newFixedThreadPool(threadCount);
        try {
            while (search.getStatus() == Search.Status.RUNNING && !isTimeUp.test(nowMs)) {
                startTasks(executor);
                long nextMs = Math.min(executions.element().endMs(), nowMs + MAX_STEP_MS);
                nowMs = (nextMs + TICK_MS - 1) / TICK_MS * TICK_MS;
                while (!executions.isEmpty() && executions.element().endMs() <= nowMs) {
                    Execution execution = executions.remove();
                    if (execution.result() instanceof TaskResult.Ran ran) {
                        roundDurations.recordClosing(search.getRound(ran.taskId()), 1000 * ran.elapsedMs());
                    }
                    search.applyResult(execution.result());
                    observer.accept(execution);
                }
                markLateRuns();
                executions.removeIf(execution -> execution.task() instanceof Task.Solve
                        && search.findOpenTask(execution.task().id()) == null);
            }
        } finally {
            executor.shutdownNow();
        }
    }

    private void markLateRuns() {
        for (Execution execution : executions) {
            long taskId = execution.task().id();
            if (execution.task() instanceof Task.Run
                    && roundDurations.isLate(search.getRound(taskId), 1000 * (nowMs - execution.startMs()))
                    && lateIds.add(taskId)) {
                search.markDelayed(taskId);
            }
        }
    }

    private void startTasks(ExecutorService executor) {
        int version = worker.getLineageVersion();
        worker.mergeDeltas(version, search.getDeltas(version, search.getLineageVersion()));
        List<CompletableFuture<Execution>> started = new ArrayList<>();
        for (Class<? extends Task> type : List.of(Task.Solve.class, Task.Run.class)) {
            long busyCount = executions.stream()
                    .map(Execution::task)
                    .filter(type::isInstance)
                    .count();
            search.getOpenTasks().stream()
                    .filter(task -> type.isInstance(task) && !startedIds.contains(task.id()))
                    .limit(search.getOptions().workerCount() - busyCount)
                    .forEach(task -> {
                        startedIds.add(task.id());
                        if (task instanceof Task.Run) {
                            roundDurations.recordOpening(search.getRound(task.id()));
                        }
                        started.add(CompletableFuture.supplyAsync(() -> executeTask(task), executor));
                    });
        }
        started.forEach(future -> executions.add(future.join()));
    }

    private Execution executeTask(Task task) {
        long startNanos = ParallelCampaign.getThreadCpuNanos();
        TaskResult result = TaskExecutor.executeTask(worker, () -> target, task, ExperimentPrice.FULL_DELAY_MS);
        long cpuNanos = ParallelCampaign.getThreadCpuNanos() - startNanos;
        long durationMs =
                result instanceof TaskResult.Ran ran ? ran.elapsedMs() : Math.round(jobTimeFactor * cpuNanos / 1e6);
        return new Execution(task, result, nowMs, nowMs + durationMs, cpuNanos);
    }
}
