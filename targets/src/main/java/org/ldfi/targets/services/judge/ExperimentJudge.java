package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.Flakiness;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier.DiscardReason;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.HiddenStateException;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.naming.CallAliases;
import org.ldfi.targets.services.naming.EntryEndpoint;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.profile.RunCache.CallSite;
import org.ldfi.targets.services.profile.RunCache.ReachedPoints;
import org.ldfi.targets.services.run.EvidenceBuilder;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.BaselineRecorder;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.ScenarioExecutor;

/** Turns runs of real services into one answer, with the evidence and the injection points of its runs. Thread-safe. */
public final class ExperimentJudge {
    /** Each discovery about names or late work repeats the experiments in progress, and a system has few. */
    private static final int MAX_OUTDATED_COUNT = 50;

    public final InterferenceCheck interference;

    private final ServiceEnvironment environment;
    private final ColdStartCheck coldStarts;
    private final ReachCollector reachCollector;
    private final SubsetRuns subsets;
    private final LateWorkWatch lateWork;

    private final ScopeLimits limits;

    /** The search confirms each failure by a second experiment, which needs neither these passes nor the other windows again. */
    private final Map<Experiment, LateAnswer> lateAnswersByExperiment = new ConcurrentHashMap<>();

    /** What an answer is for. */
    public enum AnswerMode {
        /** Its faults aim at calls that smaller sets have made, so the absence of one may invalidate the other answers. */
        REQUIRED,

        /** Its set may lack the faults that lead to one of its calls. */
        TENTATIVE,

        /** It needs no window for late work, and no fault has to fire. */
        UNWATCHED
    }

    private interface Judging {
        Evidence judge(ExperimentAttempt attempt) throws TargetException, IOException, InterruptedException;
    }

    /**
     * The runs of one experiment, without their late work.
     *
     * @param unfiredFaults the faults of a pass that have met no call
     */
    private record Runs(Decision decision, List<Sample> samples, List<Fault> unfiredFaults) {
        List<Observation> listObservations() {
            return samples.stream().map(Sample::run).toList();
        }
    }

    /** The {@code runs} of an experiment that has failed only in a window. */
    private record LateAnswer(Runs runs, LateWorkWatch.LateFailure failure) {}

    public ExperimentJudge(ServiceEnvironment environment) {
        this.environment = environment;
        this.interference = new InterferenceCheck(environment, this);
        this.coldStarts = new ColdStartCheck(environment);
        this.reachCollector = new ReachCollector(environment);
        this.lateWork = new LateWorkWatch(environment);
        this.subsets = new SubsetRuns(environment, this, lateWork.delayedRuns);
        this.limits = new ScopeLimits(environment.file, environment.gaps);
    }

    /**
     * Returns the answer to {@code experiment}. It is a pass only if its faults have fired on a new system, the {@link RepeatPolicy}
     * accepts its runs, and nothing fails in the window for late work.
     */
    Evidence judgeExperiment(Experiment experiment, AnswerMode mode)
            throws TargetException, IOException, InterruptedException {
        return repeatAttempts(experiment, attempt -> {
            BaselineRecorder.verifyBaseline(attempt);
            return judgeAttempt(attempt, mode);
        });
    }

    /** Returns the evidence of one run, on which no verdict relies. If the file says {@code stateless}, any recorded baseline is reused. */
    public Evidence exploreExperiment(Experiment experiment) throws TargetException, IOException, InterruptedException {
        return repeatAttempts(experiment, attempt -> {
            RunCache cache = attempt.cache();
            Experiment faultFree = experiment.withoutFaults();
            Experiment reference =
                    environment.file.isStateless() ? cache.chooseRecordedExperiment(faultFree) : faultFree;
            Baseline baseline = BaselineRecorder.getBaseline(environment, reference);
            Observation run = environment.withLease(
                    environment.file.isStateless() ? LeaseKind.SHARED : LeaseKind.EXCLUSIVE,
                    lease -> PhaseRunner.runOnce(attempt, baseline, lease));
            ReachedPoints reach = reachCollector.getBaselineReach(reference, cache, baseline);
            List<CallSite> refusedCalls = experiment.faults().faults().stream()
                    .filter(fault -> run.failure() != null && fault.isRefusal())
                    .flatMap(fault -> ReachCollector.streamRefusedCalls(fault, reach))
                    .toList();
            return buildEvidence(experiment, cache, baseline, run, refusedCalls, RunNotes.NONE);
        });
    }

    private Evidence repeatAttempts(Experiment experiment, Judging judging)
            throws TargetException, IOException, InterruptedException {
        environment.names.adoptNames(experiment.faults());
        int count = 0;
        while (count < MAX_OUTDATED_COUNT) {
            int generation = environment.file.buildWatch().beginStart();
            CallAliases aliases = environment.getCache().aliases;
            ExperimentAttempt attempt =
                    ExperimentAttempt.beginAttempt(environment, aliases.resolveExperiment(experiment));
            try {
                Evidence answer = aliases.acceptEvidence(experiment, attempt.experiment(), judging.judge(attempt));
                if (answer == null) {
                    continue;
                }
                if (environment.file.buildWatch().confirmStart(generation)) {
                    if (Boolean.TRUE.equals(answer.passed())
                            && environment.settleTimes.hasPassed(attempt.experiment())) {
                        aliases.listAliases(experiment)
                                .forEach(alias -> alias.findGap(collectPorts()).ifPresent(environment.gaps::openGap));
                    }
                    return answer;
                }
                // The baselines are those of processes that may have missed a deployment.
                environment.invalidations.invalidateAttempts();
            } catch (OutdatedRunException e) {
                environment.pool.checkOpen();
            } catch (HiddenStateException e) {
                if (!environment.reduceToOneCopy() && attempt.isCurrent()) {
                    return new Evidence(null, null, null, false, false, List.of(), e.getMessage(), RunNotes.NONE);
                }
            }
            count++;
        }
        throw TargetException.ofInfrastructure(environment.file.sourceName()
                + ": the names of calls keep changing; add 'routes' for the paths with generated parts");
    }

    private Set<String> collectPorts() {
        return environment.pool.listCopies().stream()
                .flatMap(sandbox -> sandbox.getDeployment().instances().stream())
                .flatMap(instance -> Stream.of(instance.address(), instance.upstream()))
                .map(address -> Integer.toString(address.getPort()))
                .collect(Collectors.toSet());
    }

    private Evidence judgeAttempt(ExperimentAttempt attempt, AnswerMode mode)
            throws TargetException, IOException, InterruptedException {
        Experiment experiment = attempt.experiment();
        RunCache cache = attempt.cache();
        Baseline baseline = BaselineRecorder.getBaseline(environment, experiment);
        if (experiment.faults().size() == 0) {
            return judgeBaseline(attempt, baseline, mode != AnswerMode.UNWATCHED);
        }
        reachCollector.getBaselineReach(experiment, cache, baseline);
        LateAnswer earlier = mode == AnswerMode.UNWATCHED ? null : lateAnswersByExperiment.remove(experiment);
        if (earlier != null
                && earlier.failure().watch().attempt().isCurrent()
                && environment.failures.countUnexplainedFailures(experiment) > 0) {
            LateWorkWatch.LateFailure repeated = lateWork.repeatFailure(earlier.failure());
            // No window follows a test of the recovery, so late work meets it only by chance. The windows then decide.
            if (repeated.decision().isFailure()
                    || !RecoveryCheck.accepts(repeated.watch().mode())) {
                return buildAnswer(
                        attempt,
                        baseline,
                        earlier.runs(),
                        acceptLateFailure(attempt, baseline, earlier.runs(), repeated));
            }
        }
        Runs runs = runExperiment(
                        attempt, baseline, Collections.min(List.of(attempt.getPriority(), Priority.FIRST_RUN)))
                .orElse(null);
        runs = runs != null
                ? runs
                : runExperiment(attempt, baseline, attempt.getPriority()).orElseThrow();
        List<Observation> observations = runs.listObservations();
        Decision decision = runs.decision();
        if (decision.isPass()) {
            if (cache.extraMessages.learnCounts(experiment)) {
                throw new OutdatedRunException();
            }
            coldStarts.verifyPass(attempt, observations);
            cache.addReach(experiment, reachCollector.collectReach(experiment, observations, baseline, cache.routing));
        }
        if (mode == AnswerMode.UNWATCHED) {
            return buildEvidence(experiment, cache, baseline, decision.sample().run(), List.of(), RunNotes.NONE);
        }
        return buildAnswer(attempt, baseline, runs, confirmDecision(attempt, baseline, runs, mode));
    }

    /** Records {@code decision} as the answer of {@code attempt}, and returns its evidence. */
    private Evidence buildAnswer(ExperimentAttempt attempt, Baseline baseline, Runs runs, Decision decision)
            throws TargetException, IOException, InterruptedException {
        Experiment experiment = attempt.experiment();
        List<Observation> observations = runs.listObservations();
        RepeatedCallCheck.verifyCalls(attempt, baseline);
        List<CallSite> refusedCalls = decision.isPass() ? List.of() : subsets.findRefusedCalls(attempt);
        observations.forEach(environment.names::publishNames);
        attempt.checkCurrent();
        environment.failures.addAnswer(experiment, decision.isPass());
        Stream.ofNullable(decision.sample().run().failure())
                .forEach(failure -> environment.failures.addFinding(experiment, failure));
        List<RunNotes.Remark> remarks = new ArrayList<>(Remarks.listCommandRemarks(environment));
        Sample sample = decision.sample();
        List<Fault> otherPoints = List.of();
        if (decision.isPass()) {
            environment.executor.checks.closeExplainedGaps(attempt);
            environment.gaps.confirmPendingGaps(experiment);
            environment.settleTimes.addPass(experiment, Set.of());
            limits.addPass(attempt, observations);
            otherPoints = listOtherPoints(attempt, baseline, observations, sample.run());
            remarks.addAll(Remarks.listNameRemarks(observations));
        } else if (decision.isFailure()
                && sample.phase() > 0
                && runs.samples().stream().anyMatch(other -> other.phase() == 0 && !other.hasFailed())) {
            remarks.add(Remarks.createRemark("some fault sets fail a later request, but not the first after a start"));
        }
        RunNotes notes = new RunNotes(
                remarks, otherPoints, describeFlakiness(experiment, decision), decision.hasUnreachedFault(), List.of());
        attempt.cache().addAnswer(experiment, attempt.settleVersion());
        return buildEvidence(experiment, attempt.cache(), baseline, sample.run(), refusedCalls, notes);
    }

    private Evidence judgeBaseline(ExperimentAttempt attempt, Baseline baseline, boolean isWatched)
            throws TargetException, IOException, InterruptedException {
        if (isWatched) {
            lateWork.watchBaseline(attempt, baseline);
        }
        coldStarts.verifyPass(attempt, baseline.runs());
        baseline.runs().forEach(environment.names::publishNames);
        attempt.checkCurrent();
        environment.failures.addAnswer(attempt.experiment(), true);
        limits.addBaseline(baseline.runs(), environment.executor.checks.usesProxy());
        List<RunNotes.Remark> remarks = new ArrayList<>(
                Remarks.listRemarks(environment.file, baseline, environment.pool.getOutsideResources()));
        remarks.addAll(Remarks.listCommandRemarks(environment));
        remarks.addAll(Remarks.listNameRemarks(baseline.runs()));
        Observation run = baseline.getFirstRun();
        RunNotes notes = new RunNotes(remarks, listOtherPoints(attempt, baseline, baseline.runs(), run), null);
        return buildEvidence(attempt.experiment(), attempt.cache(), baseline, run, List.of(), notes);
    }

    /** Returns the points that {@code runs} reached and {@code shownRun} did not. The window may have shown further background traffic. */
    private List<Fault> listOtherPoints(
            ExperimentAttempt attempt, Baseline baseline, List<Observation> runs, Observation shownRun) {
        ReachedPoints reach =
                reachCollector.collectReach(attempt.experiment(), runs, baseline, attempt.cache().routing);
        attempt.cache().addReach(attempt.experiment(), reach);
        Set<Fault> points = new TreeSet<>(reach.points());
        points.addAll(lateWork.delayedRuns.getCoverage(attempt.experiment()).points());
        points.removeAll(EvidenceBuilder.collectPoints(attempt.experiment(), shownRun));
        return List.copyOf(points);
    }

    /** Returns the decision of {@code runs}, unless a fault has not fired or the window for late work contradicts it. */
    private Decision confirmDecision(ExperimentAttempt attempt, Baseline baseline, Runs runs, AnswerMode mode)
            throws TargetException, IOException, InterruptedException {
        Decision decision = runs.decision();
        List<Fault> missedFaults = new ArrayList<>();
        for (Fault fault : runs.unfiredFaults()) {
            if (!subsets.isUnreachable(attempt, fault)) {
                learnAlias(attempt, fault, baseline, runs);
                missedFaults.add(fault);
            }
        }
        if (!missedFaults.isEmpty()) {
            Fault fault = missedFaults.get(0);
            // A replay, or another worker, has not yet seen the rare call that the fault aims at.
            if (mode == AnswerMode.REQUIRED && fault.getLocation().contains("@")) {
                environment.extendBaselines(attempt, fault.getLocation());
            }
            if (mode == AnswerMode.REQUIRED && environment.isResumed.getAndSet(false)) {
                environment.invalidations.invalidateAnswers(
                        fault + " was reached before the interruption, and is not now");
            }
            return new Decision(
                    decision.sample(),
                    new Flakiness(
                            Flakiness.Kind.UNFIRED_FAULT,
                            fault + " did not fire, since no run made its call"
                                    + (decision.flakiness() == null
                                            ? ""
                                            : "; " + decision.flakiness().description())),
                    decision.isPass());
        }
        if (decision.isPass() && environment.file.isStateless()) {
            subsets.watchSubsets(attempt, baseline);
        }
        // Late work also makes a set look flaky, when it meets the next runs.
        LateWorkWatch.LateFailure late =
                decision.isFailure() ? null : lateWork.watchPasses(attempt, baseline, runs.samples());
        if (late != null && late.decision().isMoreSevereThan(decision)) {
            return acceptLateFailure(attempt, baseline, runs, late);
        }
        for (Fault fault : runs.unfiredFaults()) {
            if (lateWork.delayedRuns.hasMissedFault(attempt.experiment(), fault)) {
                return new Decision(
                        decision.sample(),
                        new Flakiness(
                                Flakiness.Kind.UNFIRED_FAULT,
                                fault + " did not fire, since no delayed request made its call"));
            }
        }
        interference.addAnswer(attempt.cache(), attempt.experiment(), decision, null);
        return new FailedResponseWatch(environment, lateWork, attempt, baseline).refineDecision(decision);
    }

    /** Returns the decision of {@code late}, which follows the passes among {@code runs}, with any failure that it hides. */
    private Decision acceptLateFailure(
            ExperimentAttempt attempt, Baseline baseline, Runs runs, LateWorkWatch.LateFailure late)
            throws TargetException, IOException, InterruptedException {
        interference.addAnswer(attempt.cache(), attempt.experiment(), late.decision(), late.watch());
        if (late.decision().isFailure()) {
            lateAnswersByExperiment.put(attempt.experiment(), new LateAnswer(runs, late));
        }
        return new FailedResponseWatch(environment, lateWork, attempt, baseline)
                .combineFailures(late.decision(), late.watch().mode());
    }

    /** Ends {@code attempt} if it proves to have a fault, such as {@code fault}, whose call has another name in this process. */
    private static void learnAlias(ExperimentAttempt attempt, Fault fault, Baseline baseline, Runs runs)
            throws TargetException {
        CallAliases aliases = attempt.cache().aliases;
        aliases.learnAlias(
                attempt.experiment(),
                fault,
                Stream.concat(baseline.runs().stream(), runs.listObservations().stream())
                        .toList());
        attempt.checkCurrent();
        if (!aliases.resolveExperiment(attempt.experiment()).equals(attempt.experiment())) {
            throw new OutdatedRunException();
        }
    }

    /** Returns nothing if {@code priority} is that of a first run, which has passed while another experiment awaited its own. */
    private Optional<Runs> runExperiment(ExperimentAttempt attempt, Baseline baseline, Priority priority)
            throws TargetException, IOException, InterruptedException {
        Experiment experiment = attempt.experiment();
        int repeatCount = environment.file.repeatCount();
        // An outcome that varies shows mostly under single faults, and the slow ones get no further repeats.
        int passCount = experiment.faults().size() == 1 && repeatCount > 1 ? 2 * repeatCount : repeatCount;
        boolean isShared = SandboxDriver.canShareCopy(environment.file, baseline)
                && experiment.faults().countCrashes() == 0;
        return environment.withLease(isShared ? LeaseKind.SHARED : LeaseKind.EXCLUSIVE, priority, lease -> {
            attempt.checkCurrent();
            RunAccumulator accumulator = new RunAccumulator(
                    attempt,
                    baseline,
                    passCount,
                    environment.failures.countUnexplainedFailures(experiment),
                    environment.failures.needsRefutation(experiment) || environment.gaps.hasPendingGap(experiment));
            PhaseRunner runner = new PhaseRunner(attempt, baseline, lease, accumulator);
            Decision decision = runner.runUntilDecided(() -> priority == Priority.FIRST_RUN
                    && attempt.getPriority() == Priority.REPEAT
                    && environment.pool.hasUrgentRequest());
            if (decision == null) {
                return Optional.empty();
            }
            if (decision.sample().hasFailed() && environment.names.hasSwappedHeader(experiment.faults())) {
                checkCallOrder(attempt, baseline, lease, decision.sample());
            }
            Fault expectedFault = accumulator.findUnfiredFault();
            if (expectedFault != null && decision.sample().discardReason() == DiscardReason.UNFIRED_FAULT) {
                // A value in the call's name may have changed since the baseline.
                environment.names.learnMasks(
                        baseline.getLastRun(), decision.sample().run());
                attempt.checkCurrent();
                checkHiddenState(expectedFault, decision.sample().run(), baseline);
            }
            List<Fault> unfiredFaults = new ArrayList<>();
            // Passes that contradict only an earlier answer may come from a copy that calls another replica, or names
            // the call otherwise.
            boolean hasOnlyPasses = decision.flakiness() != null
                    && accumulator.listSamples().stream().noneMatch(Sample::hasFailed);
            for (Fault fault : experiment.faults().faults()) {
                if ((decision.isPass()
                                || (hasOnlyPasses
                                        && (fault.kind() == FaultKind.CRASH
                                                || !accumulator.listSamples().isEmpty())))
                        && !hasFired(fault, attempt, baseline, accumulator.listSamples(), runner)) {
                    unfiredFaults.add(fault);
                }
            }
            if (attempt.getPriority() == Priority.FAILURE) {
                environment.pool.reserveCopy(lease);
            }
            return Optional.of(new Runs(decision, accumulator.listSamples(), unfiredFaults));
        });
    }

    /** Ends {@code attempt} if {@code failure} does not recur, so that it may depend on a swapped header and not on the number of a call. */
    private void checkCallOrder(ExperimentAttempt attempt, Baseline baseline, Lease lease, Sample failure)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ScenarioExecutor executor = new ScenarioExecutor(attempt, baseline, lease);
        Scenario scenario = Scenario.ofSingleRun(
                failure.phase(), false, attempt.experiment().faults(), RunMode.JUDGED);
        for (int count = 0; count < 2 * RepeatPolicy.MAJORITY_RUN_COUNT; count++) {

            environment.names.learnMasks(
                    failure.run(), executor.executeScenario(scenario).getLastRun());
            attempt.checkCurrent();
        }
    }

    /** The proxy cannot record a refused connection, so that is inferred from the routing: it misses only if callers choose another replica. */
    private boolean hasFired(
            Fault fault, ExperimentAttempt attempt, Baseline baseline, List<Sample> samples, PhaseRunner runner)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        String service = fault.getRealService();
        if (fault.kind() == FaultKind.OUTAGE
                || environment.listBypassedInstances().contains(fault.subject())
                || samples.stream()
                        .anyMatch(sample -> sample.run().firedFaults().contains(fault))) {
            return true;
        }
        return fault.kind() == FaultKind.CRASH
                && (environment.file.getService(service).instances().size() == 1
                        || attempt.cache().routing.isRandom(baseline, service)
                        || (attempt.experiment().faults().size() == 1
                                && baseline.rotatingServices().contains(service))
                        || runner.getControls().isCalledWithout(fault));
    }

    /** A call that no longer comes shows state in its caller, unless that caller has been restarted. */
    private void checkHiddenState(Fault fault, Observation run, Baseline baseline) {
        String service = run.findCallerService(fault.getLocation().contains("@") ? fault.getLocation() : "");
        if (!baseline.isRandom() && !environment.file.canRestart(environment.file.getService(service))) {
            // The caller of a plain TCP service is unknown.
            throw new HiddenStateException(
                    (environment.file.getService(fault.getRealService()).isOpaque() ? "a service" : service)
                            + " no longer makes the call that " + fault + " needs, although earlier runs made it");
        }
    }

    private @Nullable String describeFlakiness(Experiment experiment, Decision decision) {
        Flakiness flakiness = decision.flakiness();
        if (flakiness == null) {
            return null;
        }
        String reason = decision.hasUnreachedFault() ? "" : environment.failures.getReason(experiment);
        return flakiness.description() + (reason.isEmpty() ? "" : " (" + reason + ")") + ". "
                + flakiness.kind().getRemedy();
    }

    private Evidence buildEvidence(
            Experiment experiment,
            RunCache cache,
            Baseline baseline,
            Observation run,
            List<CallSite> refusedCalls,
            RunNotes notes) {
        return EvidenceBuilder.buildEvidence(
                FailoverCheck.refineFailure(environment.file, baseline, cache.routing, experiment, run, refusedCalls),
                refusedCalls,
                notes,
                baseline.createTableMapper(run, experiment.request()),
                EntryEndpoint.formatEndpoint(environment.file.steps(), experiment.request()));
    }
}
