package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RetryBudgets;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.checker.RunClassifier.DiscardReason;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.History.Event;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.ldfi.targets.services.scenario.Step;

/**
 * Runs one experiment on one copy of the system until its {@link RunAccumulator} decides. Each {@linkplain SandboxDriver phase} first runs on a
 * newly started system. Its repeats need no restart as long as they are like that run. journal/evidence-for-a-pass.md has the reasons.
 */
final class PhaseRunner {
    private final ServiceEnvironment environment;
    private final ExperimentAttempt attempt;
    private final Step experimentStep;

    private final Baseline baseline;
    private final Lease lease;
    private final ScenarioExecutor executor;
    private final SandboxDriver driver;
    private final ControlRuns controls;
    private final RunAccumulator accumulator;

    /** The passes on a new system. */
    private final List<Sample> verifiedPasses = new ArrayList<>();

    private final Map<Integer, Sample> latestSamplesByPhase = new HashMap<>();

    /** The runs after idle time, including the void ones. */
    private final List<Observation> idleRuns = new ArrayList<>();

    /** The phases whose repeats cannot run on used processes. */
    private final Set<Integer> restartedPhases = new HashSet<>();

    private int failureCount;

    /** How many requests without faults a new system serves before one fails, as it does under a rate limit. */
    private int requestLimit = Integer.MAX_VALUE;

    PhaseRunner(ExperimentAttempt attempt, Baseline baseline, Lease lease, RunAccumulator accumulator) {
        this.environment = attempt.environment();
        this.attempt = attempt;
        this.experimentStep = new Step.SendAndVerify(attempt.experiment().faults());

        this.executor = new ScenarioExecutor(attempt, baseline, lease);
        this.driver = executor.getDriver();
        this.controls = new ControlRuns(attempt, executor);
        this.accumulator = accumulator;
        this.baseline = baseline;
        this.lease = lease;
        if (!baseline.isUniform(false) || environment.getProfile().hasCumulativeCheck(attempt.experiment())) {
            restartedPhases.add(0);
        }
    }

    ControlRuns getControls() {
        return controls;
    }

    /** Returns one run that gets no repeats, apart from one if a delay may have caused its failure. */
    static Observation runOnce(ExperimentAttempt attempt, Baseline baseline, Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        SandboxDriver driver = new SandboxDriver(attempt, baseline, lease);
        FaultSet faults = attempt.experiment().faults();
        for (int runCount = 1; ; runCount++) {
            if (attempt.environment().file.isStateless() && lease.sandbox().isHealthy()) {
                attempt.environment().warmUp(attempt, lease);
            } else {
                driver.restartInPhase(baseline.isUniform(false) || faults.hashCode() % 2 != 0 ? 0 : 1, false);
            }
            Observation run = driver.executeRun(faults, RunMode.EXPLORATORY);
            if (runCount > 1
                    || run.failure() == null
                    || new RunClassifier(Set.of()).classifyRun(0, run, true).isCounted()) {
                return run;
            }
        }
    }

    /** Adds rounds, each with one run of every phase, until the accumulator has a decision. Returns null if {@code mustYield} after the first run. */
    @Nullable
    Decision runUntilDecided(BooleanSupplier mustYield)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        try {
            addVerifiedRun(0);
            return mustYield.getAsBoolean() ? null : addRounds();
        } catch (ExclusiveLeaseRequiredException e) {
            if (e.resumeFailure != null) {
                environment.failures.addResumeFailure(attempt.experiment(), e.resumeFailure);
            }
            throw e;
        }
    }

    /** The first run of the first round has been added. */
    private Decision addRounds()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Decision decision = accumulator.getDecision();
        boolean needsConsecutiveRuns = !baseline.isUniform(false) && environment.file.repeatCount() > 1;
        for (int firstPhase = 1; decision == null; firstPhase = 0, decision = accumulator.getDecision()) {
            for (int phase = firstPhase; phase < driver.countPhases() && accumulator.getDecision() == null; phase++) {
                if (needsRun(phase) && !repeatWithoutRestart(phase)) {
                    addVerifiedRun(phase);
                }
            }
            accumulator.endRound();
            decision = accumulator.getDecision();
            if (decision != null && needsConsecutiveRuns && mayHaveMissedFailure(decision)) {
                needsConsecutiveRuns = false;
                addConsecutiveRuns();
                decision = accumulator.getDecision();
            }
        }
        return decision;
    }

    /** A run after idle time costs a window, so it is repeated only if one has failed, or if no other phase has just passed with its faults. */
    private boolean needsRun(int phase) {
        return !driver.isIdlePhase(phase)
                || idleRuns.isEmpty()
                || idleRuns.stream()
                        .anyMatch(run -> run.failure() != null
                                || latestSamplesByPhase.values().stream()
                                        .noneMatch(pass -> pass.phase() != phase
                                                && pass.isCounted()
                                                && !pass.hasFailed()
                                                && pass.run()
                                                        .firedFaults()
                                                        .faults()
                                                        .containsAll(run.firedFaults()
                                                                .faults())));
    }

    /** Adds runs on a new system, until one is void neither by a delay nor by the late work of other experiments. */
    void addVerifiedRun(int phase)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        boolean isWholeSystem = false;
        while (accumulator.getDecision() == null) {
            Observation run = executor.executeSteps(new Step.RestartInPhase(phase, isWholeSystem), experimentStep)
                    .getLastRun();
            RunResult checkedRun = executor.getCheckedRun();
            Observation otherFailure =
                    run.failure() == null && verifiedPasses.stream().noneMatch(pass -> pass.phase() == phase)
                            ? executor.executeSteps(new Step.SendOthers(RunMode.RECOVERING))
                                    .attributeFailure(run)
                            : null;
            if (otherFailure != null && controls.learnRequestConflict(phase)) {
                continue;
            }
            run = otherFailure == null ? run : otherFailure;
            Failure checkFailure = run.failure() == null ? repeatCheck(checkedRun.check()) : null;
            if (checkFailure != null && !checkFailure.isExit()) {
                if (controls.learnLatestOnlyCheck(phase, checkedRun.check())) {
                    continue;
                }
                environment.notices.add(
                        "after some runs, expect.command passed until later requests had been served; it must accept state that has correctly advanced since the response");
            }
            run = checkFailure == null ? run : run.withFailure(checkFailure);
            executor.setPreviousOutcome(run);
            Failure failure = run.failure();
            isWholeSystem = failure != null && failure.isUntraced() && !driver.isIsolated();
            if (failure != null && failure.isExit() && isWholeSystem) {
                environment.recordUnattributedExit(failure);
            }
            Sample sample = addRun(phase, run, !isWholeSystem);
            if (sample.isCounted() && !sample.hasFailed()) {
                verifiedPasses.add(sample);
            }
            if (sample.isCounted() || sample.discardReason() == DiscardReason.UNFIRED_FAULT) {
                return;
            }
        }
    }

    private @Nullable Failure repeatCheck(Check check)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return driver.hasRestartableState() ? executor.repeatCheckAfterRequests(check) : null;
    }

    /** Returns whether {@code decision} is a pass, or is flaky only by the failures of an earlier experiment. */
    private boolean mayHaveMissedFailure(Decision decision) {
        return decision.isPass()
                || (!decision.sample().hasFailed()
                        && environment.failures.countUnexplainedFailures(attempt.experiment()) > 0);
    }

    /** Adds as many repeats again without phase 0, whose restart in each round keeps the processes from serving many requests. */
    private void addConsecutiveRuns()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = accumulator.listSamples().size(); count > 0; count--) {
            repeatWithoutRestart(1 + count % baseline.predecessors().size());
        }
        accumulator.endRound();
    }

    /** Returns whether a run on the processes as they are has added a pass. */
    private boolean repeatWithoutRestart(int phase)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation earlierRun = executor.getPreviousOutcome();
        List<Observation> expectedRuns = verifiedPasses.stream()
                .filter(sample -> sample.phase() == phase)
                .map(Sample::run)
                .toList();
        if (!driver.hasRestartableState()
                || restartedPhases.contains(phase)
                || driver.isRarePhase(phase)
                || expectedRuns.isEmpty()
                || earlierRun == null
                || earlierRun.failure() != null
                || driver.getRequestCount() + 2 * (driver.countPhases() + 1) > requestLimit) {
            return false;
        }
        Observation deviation = driver.continueInPhase(phase);
        if (deviation != null && deviation.failure() == null) {
            return false;
        }
        int earlierRequestCount = driver.getRequestCount();
        Observation run = deviation == null
                ? executor.executeSteps(experimentStep).getLastRun()
                : earlierRun.withLaterFailure(deviation);
        if (run.failure() != null) {
            explainFailure(phase, run, earlierRequestCount);
            executor.setPreviousOutcome(run);
            return false;
        }
        // The failure that these runs must refute may be one that only a repeated check shows.
        Failure checkFailure = environment.failures.needsRefutation(attempt.experiment())
                ? repeatCheck(executor.getCheckedRun().check())
                : null;
        if (checkFailure != null) {
            executor.setPreviousOutcome(run.withFailure(checkFailure));
            addRun(phase, run.withFailure(checkFailure), false);
            return false;
        }

        if (expectedRuns.stream().anyMatch(run::isLike)) {
            return addRun(phase, run, true).isCounted();
        }
        if (!run.hasDelaySymptom()) {
            restartedPhases.add(phase);
        }
        return false;
    }

    /**
     * Finds out by further runs why {@code run} failed on used processes. Each sends as many requests to a new system: all without
     * faults, or with the faults in only the last, in only the first, or in all.
     */
    private void explainFailure(int phase, Observation run, int earlierRequestCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        int requestCount = driver.getRequestCount();
        if (failureCount == 0 && run.slowPath() != null) {
            addRun(phase, run, false);
            return;
        }
        boolean mayHaveOtherCause = !driver.isIsolated() || run.mayBeDecidedByStall() || run.hasDelaySymptom();
        Failure failure =
                controls.findRecurringFailure(createSeries(requestCount).removeAllFaults());
        if (failure != null) {
            requestLimit = driver.getRequestCount() - 1;
            environment.addFact(
                    new ProfileFact.RequestLimit(attempt.experiment().withoutFaults(), requestLimit));
            environment.failures.addFailure(
                    attempt.experiment().withoutFaults(),
                    failure,
                    "only after earlier requests, so the system was restarted sooner");
            if (!Objects.requireNonNull(run.failure()).isSameAs(failure)) {
                addRun(phase, run, false);
            }
            return;
        }
        addRun(phase, run, false);
        Scenario faultsInLast =
                createSeries(earlierRequestCount).removeAllFaults().appendSteps(experimentStep);
        Scenario faultsInFirst = Scenario.of(
                new Step.Restart(true),
                experimentStep,
                new Step.RepeatUntil(requestCount, experimentStep.removeFaults(fault -> true)));
        if (!addControlFailure(phase, faultsInLast)
                && !addControlFailure(phase, faultsInFirst)
                && accumulator.getDecision() == null
                && !failsWithRepeatedFaults(phase, run, requestCount)
                && !mayHaveOtherCause) {
            addRun(phase, run, true);
        }
    }

    /** Returns the scenario that repeats the experiment on a new system, until that has served {@code requestCount} requests. */
    private Scenario createSeries(int requestCount) {
        return Scenario.of(new Step.Restart(true), new Step.RepeatUntil(requestCount, experimentStep));
    }

    /**
     * Returns whether one of {@code runCount} consecutive runs fails on a new system, as {@code failedRun} has. That is harmless if only a response fails and the
     * system recovers, as under a spent retry budget. Otherwise it decides the experiment, as a leak of connections must.
     */
    private boolean failsWithRepeatedFaults(int phase, Observation failedRun, int runCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Event failure = executor.executeSteps(new Step.Restart(true), new Step.Repeat(runCount, experimentStep))
                .failureEvent();
        if (failure == null && hasOmittedCall(failedRun)) {
            // The requests without faults between those runs may have renewed a budget.
            Step run = new Step.Send(attempt.experiment().faults(), RunMode.JUDGED);
            failure = executor.executeSteps(new Step.Restart(true), new Step.Repeat(RetryBudgets.SURVEY_RUN_COUNT, run))
                    .failureEvent();
            failure = failure != null && hasOmittedCall(failure.run()) ? failure : null;
        }
        if (failure != null
                && (!lease.sandbox().isHealthy()
                        || !failure.getFailure().isFinal()
                        // The burst has the control for a failure that changes.
                        || (executor.executeSteps(new Step.AwaitRecovery()).failureEvent() != null
                                && !driver.hasChangedFailure()))) {
            environment.notices.add(RecoveryCheck.SEVERAL_REQUESTS_NOTICE);
            accumulator.acceptFailure(phase, failure.run().maskVaryingIds(failedRun));
        }
        return failure != null;
    }

    private boolean hasOmittedCall(Observation failedRun) {
        return RetryBudgets.hasOmittedCall(
                failedRun, verifiedPasses.stream().map(Sample::run).toList(), baseline);
    }

    /**
     * Repeats {@code scenario} while it fails after its one run with faults, and returns whether a failure has counted. A failure that keeps recurring depends
     * on the number of the request, as behind a weighted balancer, so it decides the experiment despite the passes of other requests.
     */
    private boolean addControlFailure(int phase, Scenario scenario)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        List<Sample> failures = new ArrayList<>();
        while (accumulator.getDecision() == null) {
            Observation run = executor.executeScenario(scenario).findFailureAfterFaults();
            if (run == null) {
                break;
            }
            Sample sample = addRun(phase, run, true);
            if (sample.isCounted()) {
                failures.add(sample);
            }
            if (failures.size() == Math.max(RepeatPolicy.MAJORITY_RUN_COUNT, environment.file.repeatCount())) {
                accumulator.acceptFailure(
                        phase, RepeatPolicy.chooseSample(failures).sample().run());
            }
        }
        return !failures.isEmpty();
    }

    /** After any failure but a first one with a delay, only runs on a new system can decide. */
    private Sample addRun(int phase, Observation run, boolean isVerified) {
        Sample sample = accumulator.addRun(phase, run, isVerified);
        latestSamplesByPhase.put(phase, sample);
        if (driver.isIdlePhase(phase)) {
            idleRuns.add(run);
        }
        DiscardReason cause = sample.discardReason();
        if (sample.hasFailed() && (++failureCount > 1 || cause == null || !cause.isDelay())) {
            IntStream.range(0, driver.countPhases()).forEach(restartedPhases::add);
        }
        return sample;
    }
}
