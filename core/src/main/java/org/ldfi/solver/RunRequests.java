package org.ldfi.solver;

import java.util.BitSet;
import java.util.function.IntSupplier;
import org.ldfi.model.Experiment;

/** The runs that the current strategy and its findings have requested, so that each is requested and delivered once. */
final class RunRequests implements FindingTable.ConfirmationRequester {
    private static final int CONFIRMATION_PRIORITY = Integer.MIN_VALUE;

    private final ExperimentTable experiments;
    private final TaskTable tasks;
    private final IntSupplier lineageVersion;
    private final BitSet requestedRows = new BitSet();
    private final BitSet freshRequestedRows = new BitSet();
    private final BitSet deliveredRows = new BitSet();
    private int freeConfirmationCount = Integer.MAX_VALUE;

    RunRequests(ExperimentTable experiments, TaskTable tasks, IntSupplier lineageVersion) {
        this.experiments = experiments;
        this.tasks = tasks;
        this.lineageVersion = lineageVersion;
    }

    void requestRun(int row, Experiment experiment, Purpose purpose, int priority, int round, long planDigest) {
        if (!requestedRows.get(row)) {
            requestedRows.set(row);
            tasks.addRun(row, round, priority, lineageVersion.getAsInt(), experiment, purpose, false, planDigest);
        }
    }

    /** Sets how many further runs {@link #requestConfirmation} should open. */
    void limitConfirmations(int runCount) {
        freeConfirmationCount = runCount;
    }

    @Override
    public boolean hasFreeRun() {
        return freeConfirmationCount > 0;
    }

    @Override
    public void requestConfirmation(int row, Experiment experiment, int round, boolean needsFreshRun) {
        int previousCount = tasks.countRequestedRuns();
        if (!experiments.hasResult(row)) {
            requestRun(row, experiment, Purpose.CONFIRMATION, CONFIRMATION_PRIORITY, round, 0);
        }
        if (needsFreshRun && !freshRequestedRows.get(row)) {
            freshRequestedRows.set(row);
            tasks.addRun(
                    row,
                    round,
                    CONFIRMATION_PRIORITY,
                    lineageVersion.getAsInt(),
                    experiment,
                    Purpose.CONFIRMATION,
                    true,
                    0);
        }
        freeConfirmationCount -= tasks.countRequestedRuns() - previousCount;
    }

    /** Records that the strategy gets a result of {@code row}, and returns whether it is the first. */
    boolean markDelivered(int row) {
        boolean isFirst = !deliveredRows.get(row);
        deliveredRows.set(row);
        return isFirst;
    }

    /** Cancels every task of a strategy that is being replaced. Its successor may request the same runs again. */
    void cancelRequests() {
        tasks.cancelAllTasks();
        requestedRows.clear();
        freshRequestedRows.clear();
        deliveredRows.clear();
        freeConfirmationCount = Integer.MAX_VALUE;
    }
}
