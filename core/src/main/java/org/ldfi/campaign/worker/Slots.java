package org.ldfi.campaign.worker;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.EventLoop;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.proto.FailureKind;
import org.ldfi.campaign.proto.TaskReport;
import org.ldfi.solver.Task;

/** Runs queued tasks on the executor, as many at a time as the memory allows. Only the event loop calls it. */
final class Slots {
    private final MemoryGovernor memory;
    private final EventLoop loop;
    private final Executor executor;
    private final BooleanSupplier mayStartTask;
    private final BiConsumer<LoadedCampaign, TaskReport.Builder> onTaskFinished;
    private final Queue<Attempt> queue = new ArrayDeque<>();
    private final Set<Attempt> startedAttempts = new LinkedHashSet<>();
    /** The experiments that have run, and occupy their slot for the rest of the experiment delay. */
    private final Map<Attempt, EventLoop.Timer> delayedAttempts = new LinkedHashMap<>();

    Slots(
            MemoryGovernor memory,
            EventLoop loop,
            Executor executor,
            BooleanSupplier mayStartTask,
            BiConsumer<LoadedCampaign, TaskReport.Builder> onTaskFinished) {
        this.memory = memory;
        this.loop = loop;
        this.executor = executor;
        this.mayStartTask = mayStartTask;
        this.onTaskFinished = onTaskFinished;
    }

    void enqueueAttempt(Attempt attempt) {
        Timeline.recordStep("fetched", attempt.campaign.id, attempt.task.id());
        queue.add(attempt);
    }

    /** Returns whether a slot will soon be idle unless the leader sends more tasks. */
    boolean needsTasks() {
        return queue.isEmpty();
    }

    /** Streams the campaign of each started task, even if that campaign has been unloaded. */
    Stream<LoadedCampaign> streamRunningCampaigns() {
        return startedAttempts.stream().map(attempt -> attempt.campaign);
    }

    /** Drops the tasks among {@code taskIds} that have not started, and interrupts the solver jobs that have. */
    void revokeTasks(LoadedCampaign campaign, LongSet taskIds) {
        queue.removeIf(attempt -> attempt.campaign.equals(campaign)
                && taskIds.contains(attempt.task.id())
                && campaign.taskIds.remove(attempt.task.id()));
        startedAttempts.stream()
                .filter(attempt -> attempt.campaign.equals(campaign)
                        && attempt.task instanceof Task.Solve
                        && taskIds.contains(attempt.task.id()))
                .forEach(Attempt::interrupt);
    }

    /** Drops all the campaign's tasks, and interrupts those that are on a thread. */
    void dropCampaign(LoadedCampaign campaign) {
        queue.removeIf(attempt -> attempt.campaign.equals(campaign));
        delayedAttempts.entrySet().removeIf(entry -> {
            boolean matches = entry.getKey().campaign.equals(campaign);
            if (matches) {
                entry.getValue().cancel();
                startedAttempts.remove(entry.getKey());
            }
            return matches;
        });
        startedAttempts.stream()
                .filter(attempt -> attempt.campaign.equals(campaign))
                .forEach(Attempt::interrupt);
    }

    /** Gives back the campaign's queued tasks, and interrupts the started ones, whose results are then discarded. */
    void abandonTasks(LoadedCampaign campaign) {
        queue.removeIf(attempt -> attempt.campaign.equals(campaign) && campaign.taskIds.remove(attempt.task.id()));
        for (Attempt attempt : startedAttempts) {
            if (attempt.campaign.equals(campaign)) {
                attempt.isAbandoned = true;
                attempt.interrupt();
            }
        }
    }

    /** Gives back the queued tasks, and interrupts all but the first {@code keptCount} of the running solver jobs. */
    void shedTasks(int keptCount) {
        queue.forEach(attempt -> attempt.campaign.taskIds.remove(attempt.task.id()));
        queue.clear();
        startedAttempts.stream()
                .filter(attempt -> attempt.task instanceof Task.Solve)
                .skip(keptCount)
                .forEach(attempt -> {
                    attempt.isShed = true;
                    attempt.interrupt();
                });
    }

    void startTasks() {
        while (mayStartTask.getAsBoolean()) {
            Attempt attempt = findStartableAttempt();
            if (attempt == null) {
                return;
            }
            queue.remove(attempt);
            startedAttempts.add(attempt);
            if (startedAttempts.size() > 1) {
                // With more than two, the others have been marked before.
                attempt.hasSharedHeap = true;
                startedAttempts.iterator().next().hasSharedHeap = true;
            }
            attempt.campaign.runningJobCount += attempt.task instanceof Task.Solve ? 1 : 0;
            long startNanos = loop.getTimeNanos();
            executor.execute(() -> {
                TaskReport.Builder report = attempt.run();
                long endNanos = loop.getTimeNanos();
                loop.execute(() -> applyDelay(attempt, report, (endNanos - startNanos) / 1000));
            });
        }
    }

    /** A solver job and an experiment that only waits may share a slot, unless memory is short. */
    private @Nullable Attempt findStartableAttempt() {
        int excessCount = startedAttempts.size() - memory.getSlotLimit();
        if (excessCount < 0 || queue.isEmpty()) {
            return queue.peek();
        }
        if (memory.isShortOfMemory()) {
            return null;
        }
        boolean fitsJob =
                startedAttempts.stream().filter(attempt -> attempt.isWaiting).count() > excessCount;
        boolean fitsWaiting = startedAttempts.stream()
                        .filter(attempt -> attempt.task instanceof Task.Solve)
                        .count()
                > excessCount;
        return queue.stream()
                .filter(attempt -> attempt.task instanceof Task.Solve ? fitsJob : attempt.isWaiting && fitsWaiting)
                .findFirst()
                .orElse(null);
    }

    private void applyDelay(Attempt attempt, TaskReport.Builder report, long elapsedUs) {
        boolean hasDelay =
                report.getResult().hasRan() && !attempt.campaign.unloaded && attempt.runner.getExperimentDelayMs() > 0;
        // The result holds the experiment's price.
        long delayUs = hasDelay
                ? Math.max(
                                attempt.runner.getExperimentDelayMs(),
                                report.getResult().getRan().getElapsedMs())
                        * 1000
                : 0;
        report.setElapsedUs(Math.max(elapsedUs, delayUs));
        if (elapsedUs >= delayUs) {
            finishAttempt(attempt, report);
            return;
        }
        delayedAttempts.put(attempt, loop.schedule((delayUs - elapsedUs + 999) / 1000, () -> {
            delayedAttempts.remove(attempt);
            finishAttempt(attempt, report);
        }));
    }

    private void finishAttempt(Attempt attempt, TaskReport.Builder report) {
        LoadedCampaign campaign = attempt.campaign;
        Timeline.recordStep("finished", campaign.id, attempt.task.id());
        startedAttempts.remove(attempt);
        campaign.runningJobCount -= attempt.task instanceof Task.Solve ? 1 : 0;
        campaign.taskIds.remove(attempt.task.id());
        if (attempt.isAbandoned) {
            report.clearControl()
                    .clearOutcome()
                    .getFailureBuilder()
                    .setKind(FailureKind.FAILURE_KIND_WORKER)
                    .setMessage("the search ended during the task");
        }
        boolean isOutOfMemory = report.getFailure().getKind() == FailureKind.FAILURE_KIND_MEMORY;
        if (isOutOfMemory) {
            memory.lowerLimit();
        }
        if (isOutOfMemory || (attempt.isShed && report.hasFailure())) {
            report.getFailureBuilder()
                    .setKind(attempt.hasSharedHeap ? FailureKind.FAILURE_KIND_WORKER : FailureKind.FAILURE_KIND_MEMORY)
                    .setMessage(isOutOfMemory ? report.getFailure().getMessage() : "the heap is nearly full")
                    .setMaxHeapMib(memory.getMaxHeapMib());
        }
        startTasks();
        onTaskFinished.accept(campaign, report.setCampaignId(campaign.id).setTaskId(attempt.task.id()));
    }
}
