package org.ldfi.targets.services;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.judge.ExperimentJudge.AnswerMode;
import org.ldfi.targets.services.run.ServiceEnvironment;

/**
 * Judges the single faults of a campaign's first request on further copies, during the window of that request without faults. The search asks
 * for them only after that window. journal/fewer-windows.md has the gain. Thread-safe.
 */
final class EarlyAnswers implements AutoCloseable {
    /** Whether the next experiment precedes its campaign, and may leave its window to that. */
    final AtomicBoolean defersWindow = new AtomicBoolean();

    private final ServiceEnvironment environment;
    private final Judge judge;
    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("early-answer", true));
    private final Map<Experiment, Future<Evidence>> answersByExperiment = new HashMap<>();

    /** Accepts the faults of the campaign, until its first request has claimed it. */
    private @Nullable Predicate<Fault> faultFilter;

    interface Judge {
        Evidence judgeExperiment(Experiment experiment, AnswerMode mode)
                throws TargetException, IOException, InterruptedException;
    }

    EarlyAnswers(ServiceEnvironment environment, Judge judge) {
        this.environment = environment;
        this.judge = judge;
    }

    /** Cancels the answers for an earlier campaign. {@code newFilter} accepts the faults that may begin early. */
    synchronized void resetAnswers(@Nullable Predicate<Fault> newFilter) {
        answersByExperiment.values().forEach(answer -> answer.cancel(true));
        answersByExperiment.clear();
        faultFilter = newFilter;
    }

    /** Returns the answer to {@code experiment}: the early one, unless a discovery has outdated that. */
    Evidence getAnswer(Experiment experiment, AnswerMode mode)
            throws TargetException, IOException, InterruptedException {
        boolean isDeferred = defersWindow.getAndSet(false);
        if (experiment.faults().size() == 0 && mode == AnswerMode.REQUIRED) {
            Predicate<Fault> filter = claimFilter();
            Evidence unwatched = isDeferred || filter != null ? findUnwatchedPass(experiment) : null;
            if (unwatched != null && filter != null) {
                startAnswers(experiment, unwatched, filter);
            } else if (unwatched != null) {
                return unwatched;
            }
        }
        Evidence evidence = awaitAnswer(experiment).orElse(null);
        return evidence != null
                        && environment
                                .getCache()
                                .hasCurrentAnswer(experiment, environment.settleTimes.getVersion(experiment))
                ? evidence
                : judge.judgeExperiment(experiment, mode);
    }

    /** Returns the pass of {@code faultFree} before its window, or null if nothing can run during that window. */
    private @Nullable Evidence findUnwatchedPass(Experiment faultFree)
            throws TargetException, IOException, InterruptedException {
        // A resumed campaign has some answers already. The first answer decides which named files are output.
        if (environment.isResumed.get()
                || environment.file.buildWatch().hasNamedDataFile()
                || environment.pool.allowsOnlyOneCopy()
                || environment.file.timing().lateWindow().isZero()
                || environment.settleTimes.hasPassed(faultFree)) {
            return null;
        }
        Evidence evidence = judge.judgeExperiment(faultFree, AnswerMode.UNWATCHED);
        return Boolean.TRUE.equals(evidence.passed()) && !environment.pool.allowsOnlyOneCopy() ? evidence : null;
    }

    private void startAnswers(Experiment faultFree, Evidence evidence, Predicate<Fault> filter) {
        EvidenceChecker.judgeRun(faultFree, evidence).reachedPoints().apply(FaultKind.PROXIED).stream()
                .filter(filter)
                // The faults of whole instances need the most windows.
                .sorted(Comparator.comparing((Fault fault) -> fault.kind().isOnAttempt())
                        .thenComparing(Comparator.naturalOrder()))
                .limit(ServicesFile.MAX_COPY_COUNT)
                .forEach(fault -> startAnswer(faultFree.withFaults(FaultSet.EMPTY.with(fault))));
    }

    private synchronized @Nullable Predicate<Fault> claimFilter() {
        Predicate<Fault> filter = faultFilter;
        faultFilter = null;
        return filter;
    }

    private synchronized void startAnswer(Experiment experiment) {
        if (!executor.isShutdown()) {
            answersByExperiment.put(
                    experiment, executor.submit(() -> judge.judgeExperiment(experiment, AnswerMode.REQUIRED)));
        }
    }

    private Optional<Evidence> awaitAnswer(Experiment experiment) throws InterruptedException {
        Future<Evidence> answer = removeAnswer(experiment);
        try {
            return answer == null ? Optional.empty() : Optional.of(answer.get());
        } catch (ExecutionException e) {
            // An error that is not transient recurs when the caller judges the experiment.
            return Optional.empty();
        } catch (InterruptedException e) {
            Objects.requireNonNull(answer).cancel(true);
            throw e;
        }
    }

    private synchronized @Nullable Future<Evidence> removeAnswer(Experiment experiment) {
        return answersByExperiment.remove(experiment);
    }

    @Override
    public synchronized void close() {
        executor.shutdownNow();
    }
}
