package org.ldfi.solver;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;

/** A strategy that does what a test tells it to, each time as its reaction to the answer of a job. */
final class ScriptedStrategy implements Strategy {
    final List<Experiment> acceptedExperiments = new ArrayList<>();
    int completeSize = -1;

    private final Search search;
    private StrategyContext context;
    private Consumer<StrategyContext> nextAction;

    ScriptedStrategy(SearchOptions options, long maxExperiments) {
        search = new Search(options, maxExperiments, Stream.empty(), (choice, warmOptions, profile, searchContext) -> {
            context = searchContext;
            return this;
        });
    }

    Search getSearch() {
        return search;
    }

    void performAction(Consumer<StrategyContext> action) {
        nextAction = action;
        search.applyResult(new TaskResult.Solved(context.requestJob(ByteString.EMPTY, 0), ByteString.EMPTY));
    }

    @Override
    public void start() {}

    @Override
    public void acceptResult(
            Experiment experiment, Judgement judgement, ByteString observation, int round, long elapsedMs) {
        acceptedExperiments.add(experiment);
    }

    @Override
    public void acceptAnswer(long jobId, ByteString answer) {
        nextAction.accept(context);
    }

    @Override
    public int getCompleteSize() {
        return completeSize;
    }

    @Override
    public List<IntList> getRequestClasses() {
        return List.of();
    }

    @Override
    public long getPendingCandidateCount() {
        return 0;
    }

    @Override
    public List<String> getPromises() {
        return List.of();
    }
}
