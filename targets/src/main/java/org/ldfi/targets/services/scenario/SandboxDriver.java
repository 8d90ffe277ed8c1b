package org.ldfi.targets.services.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.config.ServicesFile.Service;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.HiddenStateException;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.Deployment;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.profile.ReplicaRouting;
import org.ldfi.targets.services.run.CheckRunner;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;

/**
 * Brings one leased copy into the state that a run of an attempt starts from, and sends the requests that follow the run. Phase 0 is
 * the first request after a start, and phase n follows the n-th of the baseline's predecessors. Each further phase is one of its rare runs,
 * and the last may follow idle time.
 */
public final class SandboxDriver {
    /** How long requests may fail after a fault that closed connections. Common clients reconnect within 2 s. */
    private static final Duration RECONNECTION_TIME = Duration.ofSeconds(3);

    /** A busy machine may delay each request for a while, but rarely one call alone for this long. */
    private static final Duration MIN_LASTING_TIMEOUT_TIME = Duration.ofSeconds(10);

    /** How long a breaker that several requests have opened may stay open. It exceeds the 60 s that are resilience4j's default. */
    private static final Duration MAX_BREAKER_TIME = Duration.ofSeconds(65);
    /** A message without a trace id is named after its instance. */
    private static final Pattern MESSAGE_LOCATION = Pattern.compile("[^./]+\\.[0-9]+\\..+");

    private final ServiceEnvironment environment;
    private final ExperimentAttempt attempt;
    private final Baseline baseline;
    private final boolean isOwnBaseline;
    private final Lease lease;
    private final SplittableRandom random;

    /** The instances that may hold state, and that ldfi can restart. */
    private final Set<String> suspectInstances;

    private final RepeatComparison repeatComparison = new RepeatComparison();

    private @Nullable Observation latestRun;
    private @Nullable RunResult latestResult;
    private final List<RunResult> polledResults = new ArrayList<>();
    private int requestCount;

    private boolean isIsolated;
    /** The reasons for which the latest test of a recovery has seen requests fail. */
    private final Set<String> polledReasons = new HashSet<>();
    /** Whether a crashed instance has restarted alone since the latest restart by this driver. */
    private boolean hasLostMemory;

    public SandboxDriver(ExperimentAttempt attempt, Baseline baseline, Lease lease) {
        this(attempt, baseline, lease, true);
    }

    /** Unless {@code isOwnBaseline}, {@code baseline} belongs to another request than that of {@code attempt}, so no calls are compared with it. */
    SandboxDriver(ExperimentAttempt attempt, Baseline baseline, Lease lease, boolean isOwnBaseline) {
        this.isOwnBaseline = isOwnBaseline;
        this.environment = attempt.environment();
        this.attempt = attempt;
        this.baseline = baseline;
        this.lease = lease;
        this.random = new SplittableRandom(attempt.experiment().seed());
        this.suspectInstances = lease.sandbox().getDeployment().instances().stream()
                .filter(instance -> isSuspect(environment.file, baseline, instance.service()))
                .map(Deployment.Instance::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether runs may share a copy: none needs a restart, and none moves a cursor that another depends on. */
    public static boolean canShareCopy(ServicesFile file, Baseline baseline) {
        return baseline.isUniform(true) && !hasRestartableState(file, baseline);
    }

    /** As {@link #hasRestartableState()}, before a copy is leased. */
    public static boolean hasRestartableState(ServicesFile file, Baseline baseline) {
        return file.services().stream().anyMatch(service -> isSuspect(file, baseline, service));
    }

    /** A first request that differs from later ones disproves a promise of {@code stateless}. */
    private static boolean isSuspect(ServicesFile file, Baseline baseline, Service service) {
        return file.canRestart(service) && !(service.isStateless() && baseline.isUniform(false));
    }

    /** Returns whether a restart clears anything that runs may leave. */
    public boolean hasRestartableState() {
        return !suspectInstances.isEmpty();
    }

    /** Returns whether this driver has restarted the whole system, so that no other experiment's late work is left in it. */
    public boolean isIsolated() {
        return isIsolated;
    }

    /** Returns how many requests this driver has sent since its latest restart. */
    public int getRequestCount() {
        return requestCount;
    }

    /** Returns the result of the latest request that this driver has sent. */
    public RunResult getLatestResult() {
        return Objects.requireNonNull(latestResult);
    }

    /** Records that requests which this driver does not send may move the balancers. */
    void clearLatestRun() {
        latestRun = null;
    }

    public int countPhases() {
        return countUsualPhases()
                + (hasRestartableState() ? baseline.rareRunIndexes().size() : 0)
                + (baseline.hasIdleRun() ? 1 : 0);
    }

    public boolean isIdlePhase(int phase) {
        return baseline.hasIdleRun() && phase == countPhases() - 1;
    }

    /** Returns whether only idle time, or a fixed number of requests after a restart, leads to {@code phase}. */
    public boolean isRarePhase(int phase) {
        return phase > baseline.predecessors().size();
    }

    private int countUsualPhases() {
        return baseline.isUniform(true) && environment.file.isStateless()
                ? 1
                : 1 + baseline.predecessors().size();
    }

    public Observation executeRun(FaultSet faults, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return executeRun(attempt, faults, mode, !mode.keepsHungConnections());
    }

    /** Sends a request of a burst after its first. It meets what the earlier ones have left. */
    public Observation continueBurst(FaultSet faults)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return executeRun(
                environment.getProfile().hasGlobalCheck(attempt.experiment()) ? attempt : attempt.omitReset(),
                faults,
                RunMode.BURST,
                false);
    }

    /** {@code comparesCalls} says whether the state before the run is one in which the baseline's calls are expected. */
    private Observation executeRun(ExperimentAttempt runAttempt, FaultSet faults, RunMode mode, boolean comparesCalls)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        boolean omitsReset = omitsReset(runAttempt);
        boolean meetsEarlierState =
                hasLostMemory || (omitsReset && lease.sandbox().getResets().hasFaults());
        requestCount++;
        latestResult = environment.executeRun(runAttempt, lease, faults, mode);
        latestRun = latestResult.run();
        if (omitsReset
                && latestRun.failure() != null
                && !lease.sandbox().getResets().hasFaults()) {
            learnRequiredReset();
        }
        if (meetsEarlierState) {
            learnCheckScope(latestResult);
        }
        if (omitsReset || !comparesCalls) {
            return latestRun;
        }
        if (faults.size() > 0 && latestRun.failure() == null && latestRun.slowPath() == null) {
            repeatComparison.compareRepeat(attempt, baseline, faults, latestRun);
        }
        if (faults.size() == 0 && isOwnBaseline) {
            if (requestCount > 1 && !lease.sandbox().getRegistry().hasServedFaults()) {
                environment.names.endpointWords.addRun(attempt.experiment().request(), latestRun, false);
            }
            if (latestRun.failure() == null) {
                // A known call with a new value in its name is no rare call.
                environment.names.learnMasks(baseline.getLastRun(), latestRun);
            }
            attempt.checkCurrent();
            environment.recordUnusualRun(
                    attempt, latestRun, baseline, lease.sandbox().getRegistry().hasServedFaults());
        }
        return latestRun;
    }

    /**
     * The check of {@code result} may have failed by what an earlier run has rightly left, or by the records that a restart has erased. It then also
     * fails for an unused run id, but not on a new system. Finding that out ends all attempts, once.
     */
    private void learnCheckScope(RunResult result)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Failure failure = result.run().failure();
        CheckRunner checks = environment.executor.checks;
        if (failure == null
                || failure.kind() != FailureKind.CHECK
                || failure.isFinal()
                || environment.getProfile().findCheckScope(attempt.experiment()).isPresent()
                || !(result.run().faults().size() == 0
                        ? checks.failsByState(result.check())
                        : checks.mayRelyOnReset(result.check()))) {
            return;
        }
        restartInstances(true);
        RunResult control = environment.executeRun(attempt, lease, FaultSet.EMPTY, RunMode.JUDGED);
        boolean isGlobal = control.run().failure() == null && !checks.failsByState(control.check());
        environment.addFact(new ProfileFact.CheckScope(attempt.experiment().withoutFaults(), isGlobal));
        if (isGlobal) {
            environment.gaps.addLimit(CheckRunner.GLOBAL_CHECK_LIMIT);
        }
        environment.invalidations.invalidateAttempts();
        attempt.checkCurrent();
    }

    private boolean omitsReset(ExperimentAttempt runAttempt) {
        return environment.file.commands().reset() != null
                && !lease.sandbox().getResets().needsReset(runAttempt.resetInterval());
    }

    /** Ends all attempts if the request, which has failed with neither faults nor {@code reset}, passes after that command. Its state may expire. */
    private void learnRequiredReset()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (lease.sandbox().isHealthy()
                && environment
                                .executeRun(attempt, lease, FaultSet.EMPTY, RunMode.JUDGED)
                                .run()
                                .failure()
                        == null) {
            environment.limitResetInterval(attempt.experiment().withoutFaults(), 1);
            environment.invalidations.invalidateAttempts();
            attempt.checkCurrent();
        }
    }

    /** Restarts all that may hold state; with {@code isWholeSystem}, also the instances that are declared stateless. */
    void restartInstances(boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Sandbox sandbox = lease.sandbox();
        boolean restartsAll = isWholeSystem
                || !sandbox.isHealthy()
                || (hasRestartableState()
                        && suspectInstances.size()
                                == sandbox.listRestartableInstances().size());
        if ((restartsAll || hasRestartableState()) && !lease.isExclusive()) {
            throw new ExclusiveLeaseRequiredException();
        }
        if (restartsAll) {
            sandbox.restartSystem();
        } else {
            sandbox.restartInstances(suspectInstances);
        }
        isIsolated |= restartsAll;
        hasLostMemory = false;
        latestRun = null;
        requestCount = 0;

        environment.warmUp(attempt, lease);
    }

    /** Restarts the instances as {@link #restartInstances} does, and brings the system into the state of {@code phase}. */
    public void restartInPhase(int phase, boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (isIdlePhase(phase)) {
            restartInPhase(1, isWholeSystem);
            attempt.awaitTime(baseline.idleTime());
            return;
        }
        if (isRarePhase(phase)) {
            restartInstances(true);
            while (requestCount < baseline.rareRunIndexes().get(phase - countUsualPhases())) {
                executeRun(FaultSet.EMPTY, RunMode.PROBING);
            }
            return;
        }
        // What cannot be restarted is at least checked, also before a first request.
        if (phase > 0
                || environment.file.services().stream()
                        .anyMatch(service -> !service.isStateless() && !environment.file.canRestart(service))) {
            int laterPhase = Math.max(1, phase);
            restartInstances(isWholeSystem);
            Observation deviation = findDeviation(laterPhase, true, false);
            if (deviation != null) {
                restartInstances(true);
                deviation = findDeviation(laterPhase, true, false);
            }
            deviation = deviation == null ? null : findDeviation(laterPhase, false, false);
            if (deviation != null) {
                throw new HiddenStateException("with no fault injected, "
                        + baseline.predecessors().get(laterPhase - 1).describeDifference(deviation));
            }
        }
        if (phase == 0) {
            restartInstances(isWholeSystem);
        } else {
            advanceCursors();
        }
    }

    /**
     * Brings the processes, as they are, into the state of {@code phase} and returns null. Otherwise returns the request without faults
     * that failed, or the last one that differed.
     */
    public @Nullable Observation continueInPhase(int phase)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (countPhases() == 1) {
            return null;
        }
        // A varying number of requests between runs keeps them from always missing every n-th request of a process.
        latestRun = random.nextBoolean() ? latestRun : null;
        return findDeviation(Math.max(1, phase), true, true);
    }

    /**
     * Sends requests without faults until one is like the predecessor of {@code phase}, and returns null; or returns the last one. Unless
     * {@code isExact}, any run of the baseline will do, on any replicas.
     */
    private @Nullable Observation findDeviation(int phase, boolean isExact, boolean followsFaults)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation expected = baseline.predecessors().get(phase - 1);
        RunMode mode = followsFaults ? RunMode.RECOVERING : RunMode.JUDGED;
        Observation run =
                latestRun != null && latestRun.faults().size() == 0 ? latestRun : executeRun(FaultSet.EMPTY, mode);
        for (int count = 0; ; count++) {
            environment.names.learnMasks(expected, run);
            attempt.checkCurrent();
            boolean matches = (isExact && !baseline.isRandom())
                    ? run.getShape(true).equals(expected.getShape(true))
                    : baseline.containsShape(run) || (!isExact && baseline.isRandom() && run.failure() == null);
            if (matches) {
                return null;
            }
            Failure failure = run.failure();
            if (failure != null) {
                environment.addFact(new ProfileFact.BrokenRequest());
            }
            if (failure != null && !followsFaults) {
                environment.failures.addFailure(
                        attempt.experiment().withoutFaults(), failure, "the next requests without faults passed");
            }
            if (count > baseline.predecessors().size()
                    || !lease.sandbox().isHealthy()
                    || (failure != null && followsFaults)) {
                return run;
            }
            run = executeRun(FaultSet.EMPTY, mode);
        }
    }

    /**
     * Round robin looks random when anything else varies too, or when only runs with faults move its cursor. A random number of such
     * requests keeps the runs from meeting the cursor at the same position every time.
     */
    private void advanceCursors()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (baseline.isRandom()) {
            sendRequests(
                    FaultSet.EMPTY,
                    baseline.rotatingServices().stream()
                            .mapToInt(this::countReplicas)
                            .max()
                            .orElse(1));
        }
        FaultSet faults = attempt.experiment().faults();
        for (String instance : faults.collectSubjects(FaultKind.CRASH)) {
            String service = Call.getService(instance);
            if (ReplicaRouting.isFallbackService(environment.file, baseline, service)
                    && attempt.cache().routing.mayBeRandom(environment.file, baseline, service)) {
                sendRequests(
                        new FaultSet(faults.faults().stream()
                                .filter(fault -> !fault.getRealService().equals(service))
                                .toList()),
                        countReplicas(service));
            }
        }
    }

    private int countReplicas(String service) {
        return environment.file.getService(service).instances().size();
    }

    private void sendRequests(FaultSet faults, int countBound)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int count = random.nextInt(countBound); count > 0; count--) {
            executeRun(faults, RunMode.PROBING);
        }
    }

    /**
     * Sends a request without faults for each position of the balancers, and returns the first that fails, or null.
     *
     * @param awaitsReconnection whether failed responses are repeated while callers may be replacing their closed connections
     */
    public @Nullable Observation findFailingRequest(RunMode mode, boolean awaitsReconnection)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return pollRequests(mode, 1, RECONNECTION_TIME, true, run -> {
            boolean isReconnecting = awaitsReconnection && mayBeReconnecting(run);
            if (isReconnecting) {
                environment.notices.add(
                        "some requests without faults failed while callers were reconnecting after a fault. That counts only if it lasts for "
                                + RECONNECTION_TIME.toSeconds() + " s");
            }
            return isReconnecting;
        });
    }

    /** As {@link #findFailingRequest}, after the restart of a crashed instance. Its callers get a window to find it again. */
    public @Nullable Observation findFailureAfterRestart()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        hasLostMemory = true;
        return pollRequests(
                environment.getProfile().hasGlobalCheck(attempt.experiment())
                        ? RunMode.CHECK_IGNORED
                        : RunMode.RECOVERING,
                1,
                getReconnectionWindow(),
                false,
                this::mayBeReconnecting);
    }

    /** A check may accept a fallback if it is told faults. Returns null if {@code passCount} consecutive requests pass without that within a window, or else the failure. */
    public @Nullable Observation findLastingFallback(int passCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        boolean ignoresCheck = environment.file.expectation().command() == null
                || (hasLostMemory && environment.getProfile().hasGlobalCheck(attempt.experiment()));
        RunMode mode = ignoresCheck ? RunMode.CHECK_IGNORED : RunMode.JUDGED;
        return ignoresCheck && passCount <= 1
                ? null
                : pollRequests(mode, passCount, getReconnectionWindow(), false, SandboxDriver::mayRecover);
    }

    private static boolean mayRecover(Observation failedRun) {
        return !Objects.requireNonNull(failedRun.failure()).isUntraced();
    }

    private Duration getReconnectionWindow() {
        return Collections.max(
                List.of(RECONNECTION_TIME, environment.file.timing().lateWindow()));
    }

    /** As {@link #findFailingRequest}, after several requests with faults. A failure counts only if it outlasts any breaker that they have opened, or violates the check. */
    public @Nullable Observation findUnrecoveredRequest(RunMode mode, int passCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return pollRequests(mode, passCount, getRecoveryTimeout(), false, SandboxDriver::mayRecover);
    }

    /** Returns whether the requests of the latest test of a recovery failed in several ways. The wait, or those requests, may have caused the last. */
    public boolean hasChangedFailure() {
        return polledReasons.size() > 1;
    }

    /** Returns the requests of the latest test of a recovery, from the first that has passed with its check. */
    public List<RunResult> listPolledResults() {
        return polledResults.stream()
                .dropWhile(result -> result.run().failure() != null)
                .toList();
    }

    public Duration getRecoveryTimeout() {
        return Collections.max(
                List.of(MAX_BREAKER_TIME, environment.file.timing().lateWindow()));
    }

    /** As {@link #findUnrecoveredRequest}, but no failure is tolerated. */
    public @Nullable Observation findImmediateFailure(int passCount)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return pollRequests(RunMode.JUDGED, passCount, Duration.ZERO, false, run -> false);
    }

    /**
     * Sends requests without faults, and if possible without {@code reset}, until {@code minPassCount} consecutive ones have passed, and one at each position of the
     * balancers. Returns null then, or else the first failure that is not {@code isTolerated} or that comes after {@code timeout}.
     */
    private @Nullable Observation pollRequests(
            RunMode mode, int minPassCount, Duration timeout, boolean comparesCalls, Predicate<Observation> isTolerated)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        long startNanos = environment.clock.getNanos();
        polledReasons.clear();
        polledResults.clear();
        int requiredPassCount = Math.max(minPassCount, baseline.predecessors().size());
        // After a restart, a pool may replace each of its connections only when that has failed a request.
        int minFailureCount = RepeatPolicy.MAJORITY_RUN_COUNT
                + (hasLostMemory && minPassCount > 1 ? RepeatPolicy.DETECTION_PASS_COUNT : 0);
        // A check that counts what all runs have left needs the reset, so one further request gets both.
        boolean defersCheck =
                omitsReset(attempt.omitReset()) && environment.getProfile().hasGlobalCheck(attempt.experiment());
        for (int passCount = 0, failureCount = 0; passCount < requiredPassCount; ) {
            Duration elapsed = Duration.ofNanos(environment.clock.getNanos() - startNanos);
            Observation run = executeRun(
                    attempt.omitReset(), FaultSet.EMPTY, defersCheck ? RunMode.CHECK_IGNORED : mode, comparesCalls);
            if (defersCheck && run.failure() == null && passCount == requiredPassCount - 1) {
                run = executeRun(attempt, FaultSet.EMPTY, mode, comparesCalls);
            }
            if (!defersCheck) {
                polledResults.add(getLatestResult());
            }
            if (run.failure() == null) {
                passCount++;
                continue;
            }
            environment.addFact(new ProfileFact.BrokenRequest());
            polledReasons.add(run.failure().reason());
            // The failure of a request that follows idle time is no effect of the faults.
            boolean followsFaults = mode == RunMode.RECOVERING || !comparesCalls;
            if (!lease.sandbox().isHealthy()
                    || (followsFaults && environment.executor.checks.hasViolation(attempt, getLatestResult()))
                    || !isTolerated.test(run)) {
                return run;
            }
            if (++failureCount >= minFailureCount && elapsed.compareTo(timeout) >= 0) {
                return timeout.compareTo(MIN_LASTING_TIMEOUT_TIME) >= 0 ? run.withoutDelays() : run;
            }
            // Only some requests may go on failing, such as those on one connection of a pool.
            passCount = 0;
            requiredPassCount = Math.max(requiredPassCount, RepeatPolicy.MAJORITY_RUN_COUNT);
            attempt.awaitTime(
                    elapsed.compareTo(RECONNECTION_TIME) < 0
                            ? ExperimentAttempt.POLL_INTERVAL
                            : Collections.min(List.of(
                                    elapsed.dividedBy(2),
                                    timeout.minusNanos(environment.clock.getNanos() - startNanos))));
        }
        return null;
    }

    /** A caller that is reconnecting reports an error. A failure under a usual status is a wrong answer. */
    private boolean mayBeReconnecting(Observation failedRun) {
        boolean reportsError = !baseline.hasUsualStatus(failedRun);
        return failedRun.isFinalFailure()
                && !failedRun.hasHung()
                && (reportsError || environment.getProfile().hasIdleFailure());
    }

    /**
     * As {@link #findFailingRequest}, after a window. A failure with a timeout is void, since a busy machine may have caused it, and another
     * window would have to follow. So its request is repeated, and if it keeps failing in that way, the timeout counts as a part of the failure.
     */
    public @Nullable Observation findLastingFailure(RunMode mode, boolean awaitsReconnection)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation firstRun = findFailingRequest(mode, awaitsReconnection);
        if (firstRun == null) {
            return null;
        }
        long endNanos = environment.clock.getNanos() + MIN_LASTING_TIMEOUT_TIME.toNanos();
        Observation run = firstRun;
        for (int runCount = 1;
                run.slowPath() != null
                        && run.isLike(firstRun)
                        && !run.hasHung()
                        && lease.sandbox().isHealthy();
                runCount++) {
            if (runCount >= RunClassifier.DELAYED_RUN_COUNT && environment.clock.getNanos() - endNanos > 0) {
                return run.withoutSlowPath();
            }
            run = executeRun(attempt.omitReset(), FaultSet.EMPTY, mode, true);
        }
        return firstRun;
    }

    /** Returns whether the faults of the attempt, or their end, close connections that callers keep. */
    public boolean closesConnections() {
        FaultSet faults = attempt.experiment().faults();
        return lease.sandbox().getRegistry().hasLastingFault(faults)
                || faults.faults().stream()
                        .anyMatch(fault -> fault.kind() == FaultKind.RESET
                                || MESSAGE_LOCATION.matcher(fault.getLocation()).matches());
    }
}
