package org.ldfi.solver.inferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.TaskExecutor;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.Task;
import org.ldfi.solver.TaskResult;

/** Compares the inferred search with the oracle. A search that ends in the inferred mode has needed no fallback. */
class InferredDifferentialTest {
    private static final int SYSTEM_COUNT = 200;

    @Test
    void mostRandomSystemsCompleteByInferenceAndAllEqualTheOracle() {
        List<Search> searches = LongStream.range(0, SYSTEM_COUNT)
                .parallel()
                .mapToObj(InferredCase::generateSystem)
                .map(generated ->
                        generated.checkSearch(search -> runInOrder(search, generated, UnaryOperator.identity())))
                .toList();

        assertThat(searches).allMatch(search -> search.getStatus() == Search.Status.COMPLETE);
        assertThat(searches)
                .filteredOn(search -> search.getMode() == SearchOptions.Mode.INFERRED)
                .hasSizeGreaterThan(SYSTEM_COUNT * 3 / 4);
    }

    @Test
    void lateRepeatedAndReorderedResultsChangeNoAnswer() {
        assertThat(LongStream.range(SYSTEM_COUNT, SYSTEM_COUNT + 12)
                        .parallel()
                        .mapToObj(seed ->
                                InferredCase.generateSystem(seed).checkSearch().getMode()))
                .contains(SearchOptions.Mode.INFERRED);
    }

    @Test
    void learnersInSeparateJvmsMakeEqualPlans() throws IOException {
        try (WorkerProcess first = new WorkerProcess();
                WorkerProcess second = new WorkerProcess()) {
            List<WorkerProcess> workers = List.of(first, second);
            List<Search> searches = LongStream.range(0, 10)
                    .mapToObj(seed -> InferredCase.generateSystem(seed)
                            .checkSearch(search -> runInProcesses(search, seed, workers)))
                    .toList();

            assertThat(searches).flatMap(Search::getNotices).noneMatch(notice -> notice.contains("plan of the probe"));
            assertThat(searches)
                    .filteredOn(search -> search.getMode() == SearchOptions.Mode.INFERRED)
                    .hasSizeGreaterThan(5);
        }
    }

    @Test
    void resultFromAnotherPlanIsNoPass() {
        InferredCase generated = InferredCase.generatePrograms(2);

        Search search = generated.checkSearch(each -> runInOrder(
                each,
                generated,
                result -> result instanceof TaskResult.Ran ran && ran.planDigest() != 0
                        ? new TaskResult.Ran(
                                ran.taskId(),
                                ran.judgement(),
                                ran.observation(),
                                ran.elapsedMs(),
                                null,
                                ran.planDigest() + 1,
                                ran.wholeRun())
                        : result));

        assertThat(search.getMode()).isEqualTo(SearchOptions.Mode.WHOLE_RUN);
        assertThat(search.getNotices())
                .singleElement()
                .asString()
                .contains("a worker does not have the plan of the probe");
    }

    @Test
    void probeThatAWorkerDoesNotKnowIsNoPass() {
        InferredCase generated = InferredCase.generatePrograms(2);
        Experiment unknown = new Experiment(1, Request.EMPTY, FaultSet.EMPTY, 7);

        TaskResult result = TaskExecutor.executeTask(
                new SearchWorker(generated.options()),
                generated::target,
                new Task.Run(1, 0, 0, unknown, Purpose.PROBE, false),
                1);

        assertThat(((TaskResult.Ran) result).judgement().outcome()).isEqualTo(Outcome.MISSING_EVIDENCE);
    }

    private static void runInOrder(Search search, InferredCase generated, UnaryOperator<TaskResult> editResult) {
        SearchWorker worker = new SearchWorker(generated.options());
        while (search.getStatus() == Search.Status.RUNNING) {
            worker.mergeDeltas(
                    worker.getLineageVersion(),
                    search.getDeltas(worker.getLineageVersion(), search.getLineageVersion()));
            search.applyResult(editResult.apply(TaskExecutor.executeTask(
                    worker, generated::target, search.getOpenTasks().iterator().next(), 1)));
        }
    }

    private static void runInProcesses(Search search, long seed, List<WorkerProcess> workers) {
        workers.forEach(WorkerProcess::resetLineage);
        try {
            for (int turn = 0; search.getStatus() == Search.Status.RUNNING; turn++) {
                search.applyResult(workers.get(turn % workers.size())
                        .executeTask(
                                seed, search, search.getOpenTasks().iterator().next()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
