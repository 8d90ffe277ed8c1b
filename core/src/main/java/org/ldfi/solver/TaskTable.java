package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;

/** The tasks of a search, and the experiment budget that decides when a requested run opens. */
final class TaskTable {
    private static final int JOB_ROW = -1;

    private final int workerCount;
    private final Long2ObjectOpenHashMap<Task> openTasksById = new Long2ObjectOpenHashMap<>();
    private final TreeSet<Task> openTasks = new TreeSet<>(Task.DISPATCH_ORDER);
    private final PriorityQueue<Task.Run> deferredRuns = new PriorityQueue<>(Task.DISPATCH_ORDER);
    /** Runs of an experiment that the budget has already been charged for, or will be by a deferred run. */
    private final List<Task.Run> repeatedRuns = new ArrayList<>();

    private final IntArrayList rowsByTaskId = new IntArrayList();
    private final IntArrayList roundsByTaskId = new IntArrayList();
    private final BitSet freshTaskIds = new BitSet();
    private final BitSet finishedTaskIds = new BitSet();
    private final BitSet chargedRows = new BitSet();
    private long chargedRowCount;
    private int openRunCount;
    private long maxExperiments;
    private @Nullable TaskListener listener;

    TaskTable(long maxExperiments, int workerCount) {
        this.maxExperiments = maxExperiments;
        this.workerCount = Math.max(1, workerCount);
    }

    void setListener(@Nullable TaskListener listener) {
        this.listener = listener;
        if (listener != null) {
            openTasks.forEach(listener::onTaskOpened);
        }
    }

    /** Returns the part of the budget that no experiment has been charged for. */
    long countRemainingExperiments() {
        return maxExperiments - chargedRowCount;
    }

    /** Defers the open runs that a smaller budget does not cover, the least urgent first. Those of {@code isCounted} rows cost nothing. */
    void setMaxExperiments(long maxExperiments, IntPredicate isCounted) {
        this.maxExperiments = maxExperiments;
        if (chargedRowCount <= maxExperiments) {
            return;
        }
        List<Task.Run> runs = openTasks.descendingSet().stream()
                .filter(Task.Run.class::isInstance)
                .map(Task.Run.class::cast)
                .toList();
        for (Task.Run run : runs) {
            int row = getRow(run.id());
            if (chargedRowCount > maxExperiments && chargedRows.get(row) && !isCounted.test(row)) {
                chargedRows.clear(row);
                chargedRowCount--;
            }
        }
        for (Task.Run run : runs) {
            if (!chargedRows.get(getRow(run.id()))) {
                closeTask(run.id());
                (isFreshRun(run.id()) ? repeatedRuns : deferredRuns).add(run);
            }
        }
    }

    /** Adds a run, which a later {@link #openAffordableRuns} opens. */
    void addRun(
            int row,
            int round,
            int priority,
            int version,
            Experiment experiment,
            Purpose purpose,
            boolean fresh,
            long planDigest) {
        int id = allocateId(row, round);
        if (fresh) {
            freshTaskIds.set(id);
        }
        Task.Run run = new Task.Run(id, priority, version, experiment, purpose, fresh, planDigest);
        if (fresh || chargedRows.get(row)) {
            repeatedRuns.add(run);
        } else {
            deferredRuns.add(run);
        }
    }

    long openJob(int priority, int version, ByteString job) {
        int id = allocateId(JOB_ROW, 0);
        openTask(new Task.Solve(id, priority, version, job));
        return id;
    }

    /**
     * Opens deferred runs in dispatch order. Beyond one run for each worker, open runs never hold more than half of the
     * remaining budget, so that more urgent runs that are requested later still fit.
     */
    void openAffordableRuns() {
        while (!deferredRuns.isEmpty()
                && chargedRowCount < maxExperiments
                && openRunCount < Math.max(workerCount, maxExperiments - chargedRowCount)) {
            Task.Run run = deferredRuns.remove();
            chargeRow(getRow(run.id()));
            openTask(run);
        }
        repeatedRuns.removeIf(run -> {
            boolean isCharged = chargedRows.get(getRow(run.id()));
            if (isCharged) {
                openTask(run);
            }
            return isCharged;
        });
    }

    /** Charges the budget for the experiment {@code row}, at most once. */
    void chargeRow(int row) {
        if (!chargedRows.get(row)) {
            chargedRows.set(row);
            chargedRowCount++;
        }
    }

    /** Closes the task, and returns it if it was open. */
    @Nullable
    Task closeTask(long id) {
        Task task = openTasksById.remove(id);
        if (task != null) {
            openTasks.remove(task);
            openRunCount -= task instanceof Task.Run ? 1 : 0;
            if (listener != null) {
                listener.onTaskClosed(task);
            }
        }
        return task;
    }

    void cancelAllTasks() {
        deferredRuns.clear();
        repeatedRuns.clear();
        List.copyOf(openTasks).forEach(task -> closeTask(task.id()));
    }

    /** Records that the task has a result, and returns whether this is its first. */
    boolean markFinished(long id) {
        boolean isFirst = !finishedTaskIds.get((int) id);
        finishedTaskIds.set((int) id);
        return isFirst;
    }

    /** Returns whether {@code id} belongs to a run whose experiment has been opened at some time. */
    boolean isIssuedRun(long id) {
        return id >= 0 && id < rowsByTaskId.size() && getRow(id) != JOB_ROW && chargedRows.get(getRow(id));
    }

    int getRow(long id) {
        return rowsByTaskId.getInt((int) id);
    }

    int getRound(long id) {
        return roundsByTaskId.getInt((int) id);
    }

    boolean isFreshRun(long id) {
        return freshTaskIds.get((int) id);
    }

    @Nullable
    Task findOpenTask(long id) {
        return openTasksById.get(id);
    }

    Collection<Task> getOpenTasks() {
        return Collections.unmodifiableSet(openTasks);
    }

    int countRequestedRuns() {
        return openRunCount + deferredRuns.size() + repeatedRuns.size();
    }

    boolean isBudgetExhausted() {
        return openTasks.isEmpty() && !deferredRuns.isEmpty();
    }

    private int allocateId(int row, int round) {
        rowsByTaskId.add(row);
        roundsByTaskId.add(round);
        return rowsByTaskId.size() - 1;
    }

    private void openTask(Task task) {
        openTasksById.put(task.id(), task);
        openTasks.add(task);
        openRunCount += task instanceof Task.Run ? 1 : 0;
        if (listener != null) {
            listener.onTaskOpened(task);
        }
    }
}
