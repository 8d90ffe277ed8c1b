package org.ldfi.report.trace;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.TargetProvider;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.InvalidRequestException;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;

/**
 * Where a report gets full traces. It is thread-safe.
 *
 * @param concurrency how many traces may be fetched at once
 * @param isEmulated whether a run takes milliseconds and has no side effects, so that a report may run what it likes
 * @param modelCalls gives every call of the target if its model is known, and otherwise none
 * @param assumptions describes the assumed values of an imported mesh on which a failing run rests
 * @param targets lets a campaign run on the same target; null if that is unavailable
 */
public record TraceSource(
        Function<Experiment, Trace> fetcher,
        int concurrency,
        boolean isEmulated,
        Supplier<List<CallSite>> modelCalls,
        Function<RunNode, List<String>> assumptions,
        TargetProvider.@Nullable Factory targets) {
    private static final long EMULATED_GRACE_MS = 4_000;

    /** Returns a source that runs each experiment in a fresh target. */
    public static TraceSource ofTargets(TargetProvider.Factory targets, int concurrency, boolean isEmulated) {
        return new TraceSource(
                experiment -> runExperiment(targets, experiment),
                concurrency,
                isEmulated,
                List::of,
                root -> List.of(),
                targets);
    }

    /** Returns a source that runs nothing. {@code problem} is a clause that says why. */
    public static TraceSource ofUnavailableTarget(String problem) {
        return new TraceSource(
                experiment -> Trace.ofProblem(experiment, problem), 1, false, List::of, root -> List.of(), null);
    }

    /** Returns a source that consults {@code recorder} first. */
    public TraceSource withRecorder(TraceRecorder recorder) {
        return new TraceSource(
                experiment -> recorder.findEvidence(experiment)
                        .map(evidence -> Trace.of(experiment, evidence))
                        .orElseGet(() -> fetcher.apply(experiment)),
                concurrency,
                isEmulated,
                modelCalls,
                assumptions,
                targets);
    }

    /** Returns a source that interrupts a run when the time that {@code remainingMs} gives has passed, and then starts none. */
    public TraceSource withTimeLimit(LongSupplier remainingMs) {
        // An emulated run is short, so it needs no interrupt, and a short campaign keeps its diagnoses.
        Function<Experiment, Trace> limited = isEmulated
                ? experiment -> remainingMs.getAsLong() > -EMULATED_GRACE_MS
                        ? fetcher.apply(experiment)
                        : fetchWithin(experiment, 0)
                : experiment -> fetchWithin(experiment, remainingMs.getAsLong());
        return new TraceSource(limited, concurrency, isEmulated, modelCalls, assumptions, targets);
    }

    /** The run has a thread of its own, since stopping a target cannot be interrupted. */
    private Trace fetchWithin(Experiment experiment, long timeoutMs) {
        Trace timeoutTrace = Trace.ofProblem(experiment, "--max-duration left no time to run it again");
        if (timeoutMs <= 0) {
            return timeoutTrace;
        }
        ExecutorService executor = Executors.newSingleThreadExecutor();
        try {
            return CompletableFuture.supplyAsync(() -> fetcher.apply(experiment), executor)
                    .completeOnTimeout(timeoutTrace, timeoutMs, TimeUnit.MILLISECONDS)
                    .join();
        } finally {
            executor.shutdownNow();
        }
    }

    public TraceSource withModelCalls(Supplier<List<CallSite>> newModelCalls) {
        return new TraceSource(fetcher, concurrency, isEmulated, newModelCalls, assumptions, targets);
    }

    public TraceSource withAssumptions(Function<RunNode, List<String>> newAssumptions) {
        return new TraceSource(fetcher, concurrency, isEmulated, modelCalls, newAssumptions, targets);
    }

    /** Fetches the traces in parallel and reduces each at once, so that few are in memory. Results keep their order. */
    public <T> List<T> mapTraces(Collection<Experiment> experiments, Function<Trace, T> reducer) {
        ExecutorService executor = Executors.newFixedThreadPool(concurrency);
        try {
            List<CompletableFuture<T>> futures = experiments.stream()
                    .map(experiment ->
                            CompletableFuture.supplyAsync(() -> reducer.apply(fetcher.apply(experiment)), executor))
                    .toList();
            return futures.stream().map(CompletableFuture::join).toList();
        } finally {
            executor.shutdownNow();
        }
    }

    private static Trace runExperiment(TargetProvider.Factory targets, Experiment experiment) {
        try (Target target = targets.openTarget()) {
            Trace trace = Trace.runExperiment(target, experiment);
            targets.checkBuild(false);
            return trace;
        } catch (TargetException | InputException e) {
            String firstLine =
                    String.valueOf(e.getMessage()).lines().findFirst().orElse("");
            return e instanceof InvalidRequestException
                    ? Trace.ofInvalidRequest(experiment, firstLine)
                    : Trace.ofProblem(experiment, "the target failed (" + firstLine + ")");
        }
    }
}
