package org.ldfi.cli.report;

import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/** Runs a search on the calling thread, and stores nothing. */
public final class SequentialSearch {
    private SequentialSearch() {}

    /** Returns the search once it has stopped. */
    public static Search runSearch(SearchOptions options, long maxExperiments, Target target) {
        Search search = new Search(options, maxExperiments);
        SearchWorker worker = new SearchWorker(options);
        while (search.getStatus() == Search.Status.RUNNING) {
            Task task = search.getOpenTasks().iterator().next();
            worker.mergeDeltas(
                    worker.getLineageVersion(),
                    search.getDeltas(worker.getLineageVersion(), search.getLineageVersion()));
            search.applyResult(
                    task instanceof Task.Run run
                            ? runExperiment(worker, run, target)
                            : worker.solveJob((Task.Solve) task));
        }
        return search;
    }

    private static TaskResult runExperiment(SearchWorker worker, Task.Run run, Target target) {
        try {
            return worker.reduceAnswer(run, worker.callTarget(run.experiment(), run.purpose(), target), 0);
        } catch (LimitExceededException exception) {
            return worker.discardOversizeRun(run, exception, 0);
        } catch (TargetException exception) {
            return SearchWorker.reduceTargetFailure(run.id(), exception.toString(), 0);
        }
    }
}
