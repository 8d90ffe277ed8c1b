package org.ldfi.differential;

import java.util.function.Supplier;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.ExperimentPrice;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.TargetAnswer;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/** Executes one task as a worker does, in a target instance of its own. */
public final class TaskExecutor {
    private TaskExecutor() {}

    /** The result claims that the experiment took its {@link ExperimentPrice} with the delay {@code experimentMs}. A target failure counts at once. */
    public static TaskResult executeTask(SearchWorker worker, Supplier<Target> targets, Task task, long experimentMs) {
        if (task instanceof Task.Solve job) {
            return worker.solveJob(job);
        }
        Task.Run run = (Task.Run) task;
        try (Target target = targets.get()) {
            TargetAnswer answer = worker.callTarget(run.experiment(), run.purpose(), target);
            return worker.reduceAnswer(run, answer, ExperimentPrice.computePriceMs(experimentMs, answer));
        } catch (TargetException exception) {
            return SearchWorker.reduceTargetFailure(run.id(), exception.getMessage(), experimentMs);
        }
    }
}
