package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.HiddenStateException;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.profile.ProfileUpdate.ExperimentKey;
import org.ldfi.targets.services.profile.ProfileUpdate.UnverifiedAnswer;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.BaselineRecorder;
import org.ldfi.targets.services.scenario.SandboxDriver;

/**
 * Tests whether outcomes depend on a database or a file that copies of the system share. The answers to test are logged, so that a
 * resumed campaign also tests those of its earlier processes. Thread-safe.
 */
public final class InterferenceCheck {
    /** How many passes, and how many failures, are verified. They run one after another, before the verdict. */
    private static final int MAX_ANSWER_COUNT = 8;

    private final ServiceEnvironment environment;
    private final ExperimentJudge judge;
    private final Map<List<Object>, Answer> answersByKind = new LinkedHashMap<>();
    private final Set<UUID> verifiedIds = ConcurrentHashMap.newKeySet();
    private int cacheVersion;
    private @Nullable Answer firstFlakyAnswer;

    /** {@code isLate} says that the experiment failed only in a window. Only the process that saw that has its {@code lateWatch}. */
    private record Answer(
            UUID id,
            Experiment experiment,
            int phase,
            boolean hasFailed,
            boolean isLate,
            @Nullable QuiescenceCheck lateWatch) {
        Answer(Experiment experiment, int phase, boolean hasFailed, @Nullable QuiescenceCheck lateWatch) {
            this(UUID.randomUUID(), experiment, phase, hasFailed, lateWatch != null, lateWatch);
        }

        Answer(UnverifiedAnswer logged) {
            this(
                    logged.id(),
                    logged.experiment().toExperiment(),
                    logged.phase(),
                    logged.hasFailed(),
                    logged.isLate(),
                    null);
        }

        UnverifiedAnswer toUpdate() {
            return new UnverifiedAnswer(id, ExperimentKey.of(experiment), phase, hasFailed, isLate);
        }
    }

    InterferenceCheck(ServiceEnvironment environment, ExperimentJudge judge) {
        this.environment = environment;
        this.judge = judge;
    }

    /**
     * Keeps the first failure with each reason and faulted services, and the first pass of each kind of fault in each service. A
     * request without a response is left out, since its repeat would cost the whole timeout.
     */
    synchronized void addAnswer(
            RunCache cache, Experiment experiment, Decision decision, @Nullable QuiescenceCheck lateWatch) {
        if (cache.version > cacheVersion) {
            cacheVersion = cache.version;
            answersByKind.clear();
            firstFlakyAnswer = null;
        }
        keepAnswer(experiment, decision, lateWatch);
        if (environment.pool.hasUndeclaredCopies()) {
            listAnswers().forEach(answer -> environment.profileLog.publishUpdate(answer.toUpdate()));
        }
    }

    private void keepAnswer(Experiment experiment, Decision decision, @Nullable QuiescenceCheck lateWatch) {
        Sample sample = decision.sample();
        if (decision.flakiness() != null) {
            firstFlakyAnswer = firstFlakyAnswer == null
                    ? new Answer(experiment, sample.phase(), true, lateWatch)
                    : firstFlakyAnswer;
            return;
        }
        List<Fault> faults = experiment.faults().faults();
        Failure failure = sample.run().failure();
        long count = answersByKind.values().stream()
                .filter(answer -> answer.hasFailed() == sample.hasFailed())
                .count();
        if (count < MAX_ANSWER_COUNT && !sample.run().hasHung()) {
            answersByKind.putIfAbsent(
                    List.of(
                            failure == null ? faults.get(0).kind() : failure,
                            faults.stream().map(Fault::getRealService).collect(Collectors.toSet())),
                    new Answer(experiment, sample.phase(), sample.hasFailed(), lateWatch));
        }
    }

    public boolean hasUnverifiedAnswers() {
        return !listUnverifiedAnswers().isEmpty();
    }

    private List<Answer> listUnverifiedAnswers() {
        Map<UUID, Answer> answersById = new LinkedHashMap<>();
        environment.profileLog.listUnverifiedAnswers().stream()
                .filter(logged -> !verifiedIds.contains(logged.id()))
                .forEach(logged -> answersById.put(logged.id(), new Answer(logged)));
        boolean hasCopies = environment.pool.hasUndeclaredCopies();
        listAnswers().stream()
                .filter(answer -> hasCopies || answersById.containsKey(answer.id()))
                .forEach(answer -> answersById.put(answer.id(), answer));
        return List.copyOf(answersById.values());
    }

    /** Repeats the kept answers after all other copies have been stopped. Returns whether {@code cache} still holds. */
    public boolean verifyAnswers(RunCache cache) throws TargetException, IOException, InterruptedException {
        List<Answer> answers = listUnverifiedAnswers();
        if (answers.isEmpty()) {
            return true;
        }
        environment.pool.forceSingleCopy(true);
        try {
            for (Answer answer : answers) {
                repeatAnswer(answer);
                if (environment.getCache().version != cache.version) {
                    return false;
                }
                verifiedIds.add(answer.id());
            }
            return true;
        } catch (HiddenStateException e) {
            environment.recordInterference();
            return false;
        } catch (OutdatedRunException e) {
            return false;
        } finally {
            environment.pool.forceSingleCopy(false);
        }
    }

    private void repeatAnswer(Answer answer) throws TargetException, IOException, InterruptedException {
        if (answer.isLate() && answer.lateWatch() == null) {
            Evidence evidence = judge.judgeExperiment(answer.experiment(), ExperimentJudge.AnswerMode.REQUIRED);
            if (!Boolean.FALSE.equals(evidence.passed())
                    || Objects.requireNonNull(evidence.notes()).flakiness() != null) {
                environment.recordInterference();
            }
            return;
        }
        environment.names.adoptNames(answer.experiment().faults());
        ExperimentAttempt attempt = ExperimentAttempt.beginAttempt(environment, answer.experiment());
        Baseline baseline = BaselineRecorder.getBaseline(environment, answer.experiment());
        environment.withLease(LeaseKind.EXCLUSIVE, lease -> verifyAnswer(answer, attempt, baseline, lease));
    }

    /** Other copies explain a flaky set only if requests without faults have failed too. Otherwise its failure may just be rare. */
    private synchronized List<Answer> listAnswers() {
        return Stream.concat(
                        Stream.ofNullable(environment.getProfile().hasBrokenRequest() ? firstFlakyAnswer : null),
                        answersByKind.values().stream())
                .toList();
    }

    /** One run with the same outcome suffices. Otherwise the experiment is decided anew. */
    private boolean verifyAnswer(Answer answer, ExperimentAttempt attempt, Baseline baseline, Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        QuiescenceCheck late = answer.lateWatch();
        if (late != null) {
            return verifyLateFailure(
                    new QuiescenceCheck(attempt, late.baseline(), late.phase(), late.passes(), late.mode()), lease);
        }
        RunAccumulator accumulator =
                new RunAccumulator(attempt, baseline, RepeatPolicy.MAJORITY_RUN_COUNT, 0, answer.hasFailed());
        PhaseRunner runner = new PhaseRunner(attempt, baseline, lease, accumulator);
        runner.addVerifiedRun(Math.min(answer.phase(), new SandboxDriver(attempt, baseline, lease).countPhases() - 1));
        if (accumulator.listSamples().stream().anyMatch(sample -> sample.hasFailed() == answer.hasFailed())) {
            return true;
        }
        Decision decision = Objects.requireNonNull(runner.runUntilDecided(() -> false));
        if (decision.flakiness() != null && !answer.hasFailed()) {
            environment.invalidations.invalidateAnswers(
                    "further runs of [" + answer.experiment().faults() + "] contradict its pass: "
                            + decision.flakiness().description());
        } else if (decision.flakiness() == null && decision.isPass() == answer.hasFailed()) {
            environment.recordInterference();
        }
        return false;
    }

    private boolean verifyLateFailure(QuiescenceCheck watch, Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = 0; count < RepeatPolicy.MAJORITY_RUN_COUNT; count++) {
            if (!(new QuiescenceBatch(environment, lease, List.of(watch), new HashSet<>())
                            .performWatches(true)
                            .get(0)
                    instanceof QuiescenceResult.Passed)) {
                return true;
            }
        }
        environment.recordInterference();
        return false;
    }
}
