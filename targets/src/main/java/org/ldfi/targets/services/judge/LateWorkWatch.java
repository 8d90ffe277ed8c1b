package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.checker.Decision;
import org.ldfi.targets.services.checker.Flakiness;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.judge.QuiescenceQueue.Placement;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.profile.SystemProfile;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.OtherRequests;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the passes of an experiment by the window for late work, once in each phase. Those of a stateless system share a window until something shows.
 * A failure counts only if it comes while a run has a new system to itself. Thread-safe.
 */
final class LateWorkWatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(LateWorkWatch.class);

    /** A group in which something has shown is watched again in this many parts. */
    private static final int SPLIT_FACTOR = 4;

    /** Ends a watch whose runs keep being void. It has room for a streak of delayed failures, and for their refutation. */
    private static final int MAX_VOID_COUNT = 2 * RepeatPolicy.MAJORITY_RUN_COUNT;

    private static final Flakiness INTERMITTENT_FAILURE =
            new Flakiness(Flakiness.Kind.VARYING_OUTCOME, "it failed in only some of its waits for late work");

    final DelayedRuns delayedRuns = new DelayedRuns();

    /** The failures that no further one has followed. The search confirms each by a second experiment, which needs no {@link FailedResponseWatch} again. */
    final Map<List<Object>, Failure> soleFailuresByAttempt = new ConcurrentHashMap<>();

    private final ServiceEnvironment environment;
    private final QuiescenceQueue queue;
    private final RecoveryWatches recoveryWatches;
    /** For each version of the run cache, request without faults, mode and phase: how its watch fails, if it does. */
    private final Map<List<Object>, AtomicReference<Optional<Failure>>> controlFailuresByWatch =
            new ConcurrentHashMap<>();

    /** For each request without faults and service, the first experiment that held a fault in that service. */
    private final Map<List<Object>, Experiment> holdersByService = new ConcurrentHashMap<>();

    /** The {@code decision}, a failure or flakiness, that {@code watch} has led to. */
    record LateFailure(QuiescenceCheck watch, Decision decision) {}

    LateWorkWatch(ServiceEnvironment environment) {
        this.environment = environment;
        this.queue = new QuiescenceQueue(environment);
        this.recoveryWatches = new RecoveryWatches(environment);
    }

    /** Watches the request of {@code attempt}, which has no faults, unless that has passed before. */
    void watchBaseline(ExperimentAttempt attempt, Baseline baseline)
            throws TargetException, IOException, InterruptedException {
        synchronized (attempt.cache().getBaselineSlot(attempt.experiment()).watchMonitor) {
            attempt.checkCurrent();
            if (environment.settleTimes.hasPassed(attempt.experiment())) {
                return;
            }
            if (!environment.file.timing().lateWindow().isZero()) {
                new OtherRequests(environment).recordBaselines(attempt);
            }
            List<Sample> samples = IntStream.range(0, environment.file.isStateless() ? 1 : 2)
                    .mapToObj(phase ->
                            new Sample(phase, phase == 0 ? baseline.getFirstRun() : baseline.getLastRun(), null))
                    .toList();
            LateFailure late = watchPasses(attempt, baseline, samples);
            Failure failure = late == null || !late.decision().isFailure()
                    ? null
                    : late.decision().sample().run().failure();
            if (failure != null && !environment.reduceToOneCopy()) {
                throw environment
                        .pool
                        .listCopies()
                        .get(0)
                        .createSetupError(
                                "with no fault injected, the request fails within late_window_ms of its response: "
                                        + failure.reason(),
                                failure.remedy());
            }
            attempt.checkCurrent();
            environment.settleTimes.addPass(
                    attempt.experiment(),
                    baseline.runs().stream()
                            .flatMap(Observation::streamCalls)
                            .map(Call::callName)
                            .collect(Collectors.toSet()));
        }
    }

    /** Returns null if nothing fails after the passes among {@code samples}. */
    @Nullable
    LateFailure watchPasses(ExperimentAttempt attempt, Baseline baseline, List<Sample> samples)
            throws TargetException, IOException, InterruptedException {
        Map<Integer, List<Observation>> passesByPhase = samples.stream()
                .filter(sample -> !sample.hasFailed())
                .collect(Collectors.groupingBy(
                        Sample::phase, TreeMap::new, Collectors.mapping(Sample::run, Collectors.toList())));
        List<QuiescenceCheck> plainWatches = passesByPhase.entrySet().stream()
                .map(entry -> new QuiescenceCheck(attempt, baseline, entry.getKey(), entry.getValue(), RunMode.JUDGED))
                .toList();
        // These need no window, and a failure that they show in seconds would keep several of the other watches
        // waiting.
        boolean hasRepeatedWatch = !environment.file.timing().lateWindow().isZero()
                && !listRepeatedWatches(attempt, plainWatches, QuiescenceCheck::hasQuickPass)
                        .isEmpty();
        List<QuiescenceCheck> recoveries = recoveryWatches.listWatches(plainWatches, hasRepeatedWatch);
        // The window after a restart may run beside the others.
        List<QuiescenceCheck> restarts = recoveries.stream()
                .filter(watch -> environment.pool.countUsableCopies() > 1 && CrashedInstances.needsWindow(watch))
                .toList();
        // This one would also show the late work of the run itself, which the plain watches report.
        List<QuiescenceCheck> followed = recoveries.stream()
                .filter(watch -> watch.mode() == RunMode.FOLLOWED)
                .toList();
        LateFailure unrecovered = chooseFailure(
                performWatches(attempt, removeWatches(removeWatches(recoveries, restarts), followed)),
                RunMode.UNREPAIRED,
                RunMode.BURST);
        if (environment.file.timing().lateWindow().isZero()
                || (unrecovered != null && unrecovered.decision().isFailure())) {
            return unrecovered;
        }
        // With random routing, only some runs meet a crashed replica.
        int runCount = Math.max(
                1,
                attempt.cache()
                                .routing
                                .countRequiredPasses(
                                        environment.file,
                                        baseline,
                                        attempt.experiment().faults(),
                                        List.of())
                        / SPLIT_FACTOR);
        boolean isFirstHolder = claimHold(attempt);
        // These take up to two windows. With one copy or shared windows they would delay the others, so they follow a
        // pass.
        List<QuiescenceCheck> earlyWatches = environment.pool.countUsableCopies() > 1 && !environment.file.isStateless()
                ? Stream.concat(listEarlyWatches(attempt, plainWatches, isFirstHolder).stream(), followed.stream())
                        .toList()
                : List.of();
        List<LateFailure> failures = performWatches(
                attempt,
                Stream.concat(
                                Stream.concat(earlyWatches.stream(), restarts.stream()),
                                plainWatches.stream().flatMap(watch -> Collections.nCopies(runCount, watch).stream()))
                        .toList());
        LateFailure restarted = chooseFailure(failures, RunMode.UNREPAIRED);
        if (restarted != null && restarted.decision().isFailure()) {
            return restarted;
        }
        LateFailure late = chooseFailure(failures, RunMode.JUDGED);
        if (late != null && late.decision().isFailure()) {
            return late;
        }
        failures.addAll(performWatches(
                attempt, removeWatches(listLastingWatches(attempt, plainWatches, isFirstHolder), earlyWatches)));
        LateFailure lasting = chooseFailure(failures, RunMode.HELD, RunMode.DELAYED);
        if (lasting == null) {
            failures.addAll(performWatches(
                    attempt,
                    removeWatches(
                            listRepeatedWatches(
                                    attempt,
                                    plainWatches,
                                    watch -> watch.hasQuickPass() || delayedRuns.hasQuickRun(watch)),
                            earlyWatches)));
            lasting = chooseFailure(failures, RunMode.REPEATED);
        }
        if (lasting != null
                && lasting.watch().mode() != RunMode.HELD
                && lasting.decision().sample().hasFailed()) {
            environment.notices.add("[" + attempt.experiment().faults()
                    + "] failed for a request that was sent once its faults had lasted for late_window_ms");
        }
        if (lasting == null && late == null) {
            failures.addAll(performWatches(attempt, removeWatches(followed, earlyWatches)));
        }
        return Stream.of(lasting, late, unrecovered, restarted, chooseFailure(failures, RunMode.FOLLOWED))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Repeats only the watch of {@code earlier}. The result is flaky unless that fails again. */
    LateFailure repeatFailure(LateFailure earlier) throws TargetException, IOException, InterruptedException {
        Decision decision = decideWatch(earlier.watch());
        return new LateFailure(
                earlier.watch(),
                decision == null ? new Decision(earlier.decision().sample(), INTERMITTENT_FAILURE) : decision);
    }

    /** No delayed request has run yet, so the passes of each phase stand for it. */
    private List<QuiescenceCheck> listEarlyWatches(
            ExperimentAttempt attempt, List<QuiescenceCheck> plainWatches, boolean isFirstHolder) {
        return Stream.concat(
                        listLastingWatches(attempt, plainWatches, isFirstHolder).stream(),
                        listRepeatedWatches(attempt, plainWatches, QuiescenceCheck::hasQuickPass).stream())
                .toList();
    }

    private static List<QuiescenceCheck> removeWatches(
            List<QuiescenceCheck> watches, List<QuiescenceCheck> performedWatches) {
        return watches.stream()
                .filter(watch -> !performedWatches.contains(watch))
                .toList();
    }

    /**
     * Returns whether the faults of {@code attempt} must last for a window, since a caller may give up only after some time. That holds
     * if they take down instances of one service, and for the first other single fault that lasts in each service.
     */
    private boolean claimHold(ExperimentAttempt attempt) {
        FaultSet faults = attempt.experiment().faults();
        List<String> services =
                faults.faults().stream().map(Fault::getRealService).distinct().toList();
        boolean isWholeInstances = DelayedRuns.hasOnlyInstanceFaults(faults);
        if (services.size() != 1
                || (!isWholeInstances && faults.size() > 1)
                || !environment.pool.listCopies().get(0).getRegistry().hasLastingFault(faults)) {
            return false;
        }
        Experiment holder = holdersByService.computeIfAbsent(
                List.of(attempt.experiment().withoutFaults(), services), key -> attempt.experiment());
        return isWholeInstances || holder.equals(attempt.experiment());
    }

    /**
     * Returns whether health checks may notice a fault of {@code experiment}. Their results are state, so in a system that is declared stateless
     * only the first holder needs that, and the supersets of a set whose delayed request made other calls.
     */
    private boolean needsDelayedRequest(Experiment experiment, boolean isFirstHolder) {
        return DelayedRuns.hasInstanceFault(experiment.faults())
                && (isFirstHolder
                        || !environment.file.isStateless()
                        || experiment.faults().faults().stream()
                                .map(fault -> delayedRuns.getCoverage(experiment.withoutFault(fault)))
                                .anyMatch(coverage -> !coverage.points().isEmpty()));
    }

    private boolean canRepeatRequests(ExperimentAttempt attempt) {
        return attempt.experiment().faults().size() > 0
                && DelayedRuns.hasOnlyInstanceFaults(attempt.experiment().faults())
                && environment.file.repeatCount() > 1;
    }

    /**
     * Returns the watches that repeat a delayed request: where that makes other calls, or {@code isQuick}. If the phases differ only in their replicas, one
     * suffices. A used process is then preferred, since a new one may not yet track the health of its callees.
     */
    private List<QuiescenceCheck> listRepeatedWatches(
            ExperimentAttempt attempt, List<QuiescenceCheck> plainWatches, Predicate<QuiescenceCheck> isQuick) {
        if (!canRepeatRequests(attempt) || plainWatches.isEmpty()) {
            return List.of();
        }
        return plainWatches.stream()
                .filter(watch -> delayedRuns.hasOtherCalls(watch) || isQuick.test(watch))
                .sorted(Comparator.comparing((QuiescenceCheck watch) -> !delayedRuns.hasUnrepeatedCall(watch))
                        .thenComparing(watch -> watch.phase() == 0))
                .limit(plainWatches.get(0).baseline().isUniform(false) ? 1 : Long.MAX_VALUE)
                .map(watch -> watch.withMode(RunMode.REPEATED))
                .toList();
    }

    /** Returns the watches in which the faults of {@code attempt} last. A window may show that it needs further ones. */
    private List<QuiescenceCheck> listLastingWatches(
            ExperimentAttempt attempt, List<QuiescenceCheck> plainWatches, boolean isFirstHolder) {
        List<QuiescenceCheck> watches = new ArrayList<>();
        if (isFirstHolder || environment.settleTimes.needsHold(attempt.experiment())) {
            plainWatches.stream()
                    .filter(watch -> !watch.baseline().isUniform(true)
                            || watch.phase() == plainWatches.get(0).phase())
                    .forEach(watch -> watches.add(watch.withMode(RunMode.HELD)));
        }
        // Equal requests may still leave state: a caller may mark an instance down only after an earlier success.
        if (needsDelayedRequest(attempt.experiment(), isFirstHolder)) {
            plainWatches.forEach(watch -> watches.add(watch.withMode(RunMode.DELAYED)));
        }
        return watches;
    }

    private List<LateFailure> performWatches(ExperimentAttempt attempt, List<QuiescenceCheck> watches)
            throws TargetException, IOException, InterruptedException {
        List<LateFailure> failures = new CopyOnWriteArrayList<>();
        try (TaskGroup tasks = new TaskGroup(environment.host.getMaxWatchCount())) {
            watches.forEach(watch -> tasks.submitTask(() -> Stream.ofNullable(decideWatch(watch))
                    .forEach(decision -> failures.add(new LateFailure(watch, decision)))));
            tasks.awaitTasks();
        }
        attempt.checkCurrent();
        return failures;
    }

    /** Returns the most severe of the {@code failures} of the watches with {@code modes}, in the earliest phase. */
    private static @Nullable LateFailure chooseFailure(List<LateFailure> failures, RunMode... modes) {
        return failures.stream()
                .filter(failure -> List.of(modes).contains(failure.watch().mode()))
                .min(Comparator.comparing((LateFailure late) -> late.decision().getSeverity())
                        .reversed()
                        .thenComparingInt(late -> late.watch().phase()))
                .orElse(null);
    }

    /** Repeats {@code firstWatch} until it has passed, and returns null; or until it has failed or proved flaky. */
    private @Nullable Decision decideWatch(QuiescenceCheck firstWatch)
            throws TargetException, IOException, InterruptedException {
        QuiescenceCheck watch = firstWatch;
        Experiment experiment = watch.attempt().experiment();
        Placement placement = choosePlacement(watch);
        RunClassifier classifier = new RunClassifier(Set.of());
        List<Sample> failures = new ArrayList<>();
        int requiredPassCount = 1;
        boolean hasFailed = false;
        boolean hasNewPoint = false;
        int spareDelayedCount = RepeatPolicy.DETECTION_PASS_COUNT;
        int deviationCount = 0;
        int spareDeviationCount = mayMissFaultAtRandom(watch) ? RepeatPolicy.MAX_UNSAMPLED_RUN_COUNT : 0;
        for (int voidCount = 0; voidCount < MAX_VOID_COUNT; ) {
            // A concurrent watch without faults may change the profile before this watch has its result.
            SystemProfile earlierProfile = environment.getProfile();
            QuiescenceResult result = queue.performWatch(watch, placement);
            LOGGER.debug(
                    "the {} watch of [{}] in phase {}: {}",
                    watch.mode(),
                    watch.getFaults(),
                    watch.phase(),
                    result.getClass().getSimpleName());
            watch.attempt().checkCurrent();
            if (result instanceof QuiescenceResult.Passed passed) {
                environment.failures.addSample(experiment, classifier.classifyRun(watch.phase(), passed.run(), true));
                if (!failures.isEmpty()) {
                    return new Decision(failures.get(0), INTERMITTENT_FAILURE);
                }
                if (watch.mode() == RunMode.DELAYED
                        && watch.getFaults().size() > 0
                        && delayedRuns.addRun(watch, passed.run())
                        && !hasNewPoint) {
                    // One repeat shows whether the point recurs.
                    hasNewPoint = true;
                } else if (hasMissedHang(watch) && spareDelayedCount > 0) {
                    spareDelayedCount--;
                } else if (--requiredPassCount == 0) {
                    return null;
                }
            } else if (result instanceof QuiescenceResult.Suspected suspected) {
                placement =
                        new Placement(Math.max(1, suspected.suspectCount() / SPLIT_FACTOR), placement.isFirst(), true);
                requiredPassCount = suspected.suspectCount() == 1 ? RepeatPolicy.MAJORITY_RUN_COUNT : requiredPassCount;
            } else if (result instanceof QuiescenceResult.Failed failed) {
                placement = new Placement(1, true, true);
                Sample sample = classifier.classifyRun(watch.phase(), failed.run(), true);
                if (sample.isCounted() && watch.getFaults().size() == 0 && !hasFailed) {
                    // A failure without faults is disregarded in all later runs, so it must occur twice.
                    environment.failures.addFailure(
                            experiment, Objects.requireNonNull(failed.run().failure()), "no fault was injected");
                    hasFailed = true;
                    continue;
                }
                if (sample.isCounted() && failed.isLate() && failsInLastingControl(watch, failed)) {
                    return null;
                }
                if (sample.isCounted()
                        && failed.isLate()
                        && !RecoveryCheck.accepts(watch.mode())
                        && failsWithoutFaults(watch, failed, earlierProfile)) {
                    if (watch.getFaults().size() > 0 && failed.checkTimes() == null) {
                        // The faults may have caused this failure nevertheless.
                        requiredPassCount = RepeatPolicy.MAJORITY_RUN_COUNT;
                    }
                    voidCount++;
                    continue;
                }
                environment.failures.addSample(watch.attempt().cache().version, experiment, sample);
                if (!sample.isCounted()) {
                    voidCount++;
                    requiredPassCount = RepeatPolicy.MAJORITY_RUN_COUNT;
                } else if (!failed.isLate()) {
                    return new Decision(
                            sample,
                            new Flakiness(
                                    Flakiness.Kind.VARYING_OUTCOME, "it passed in some runs, and failed in another"));
                } else if (failures.add(sample) && failures.size() >= countRequiredFailures(watch, sample)) {
                    return RepeatPolicy.chooseSample(failures);
                }
            } else if (result instanceof QuiescenceResult.Unexplained unexplained) {
                Sample sample = new Sample(watch.phase(), unexplained.run(), null);
                environment.failures.addSample(experiment, sample);
                return new Decision(sample, INTERMITTENT_FAILURE);
            } else if (result instanceof QuiescenceResult.MaskedByCheck) {
                watch = watch.deferCheck();
                placement = new Placement(1, true, placement.isIsolated());
            } else if (result instanceof QuiescenceResult.Deviated) {
                voidCount += ++deviationCount <= spareDeviationCount ? 0 : 1;
                placement = new Placement(placement.maxGroupSize(), true, placement.isIsolated());
            }
        }
        return new Decision(
                new Sample(watch.phase(), watch.passes().get(0), null),
                new Flakiness(
                        deviationCount > 0 ? Flakiness.Kind.UNFIRED_FAULT : Flakiness.Kind.DISCARDED_RUNS,
                        "its waits for late work kept being void, or its faults did not fire in them"));
    }

    /** A missing recovery has taken long to show, and has had its control. The search confirms it by another experiment. */
    private int countRequiredFailures(QuiescenceCheck watch, Sample failure) {
        return RecoveryCheck.accepts(watch.mode())
                        && Objects.requireNonNull(failure.run().failure()).kind() == FailureKind.LATER_REQUEST
                ? 1
                : environment.file.repeatCount();
    }

    /** The baseline's watch is a window shorter than one whose faults last. Returns whether {@code watch} without its faults also ends as {@code failed}. */
    private boolean failsInLastingControl(QuiescenceCheck watch, QuiescenceResult.Failed failed)
            throws TargetException, IOException, InterruptedException {
        if (watch.getFaults().size() == 0
                || failed.checkTimes() != null
                || (watch.mode() != RunMode.HELD && watch.mode() != RunMode.DELAYED)) {
            return false;
        }
        QuiescenceCheck control = watch.createControl();
        watchBaseline(control.attempt(), watch.baseline());
        AtomicReference<Optional<Failure>> slot = controlFailuresByWatch.computeIfAbsent(
                List.of(control.attempt().cache().version, control.attempt().experiment(), watch.mode(), watch.phase()),
                key -> new AtomicReference<>());
        synchronized (slot) {
            if (slot.get() == null) {
                slot.set(Optional.ofNullable(decideWatch(control))
                        .filter(Decision::isFailure)
                        .map(decision -> decision.sample().run().failure()));
            }
            return Objects.requireNonNull(slot.get())
                    .filter(Objects.requireNonNull(failed.run().failure())::isSameAs)
                    .isPresent();
        }
    }

    /** Returns whether the delayed requests of {@code watch} have so far missed a hung replica that they call without its hang. */
    private boolean hasMissedHang(QuiescenceCheck watch) {
        return watch.mode() == RunMode.DELAYED
                && watch.getFaults().faults().stream()
                        .anyMatch(fault -> fault.kind() == FaultKind.HANG
                                && environment
                                                .file
                                                .getService(fault.getRealService())
                                                .instances()
                                                .size()
                                        > 1
                                && delayedRuns.hasMissedFault(watch.attempt().experiment(), fault));
    }

    /** Returns whether a fault of {@code watch} is in a sampled call, or in a replica that callers choose at random. */
    private static boolean mayMissFaultAtRandom(QuiescenceCheck watch) {
        RunCache cache = watch.attempt().cache();
        return !cache.sampledCalls.listSampledFaults(watch.getFaults()).isEmpty()
                || watch.getFaults().faults().stream()
                        .anyMatch(fault -> !fault.kind().isOnAttempt()
                                && cache.routing.isRandom(watch.baseline(), fault.getRealService()));
    }

    /**
     * Runs share a window only in a system that is declared stateless: in any other, a new process may do other late work than a used
     * one, and a later request may cancel it. The check must also see each run after the others, however late it is repeated.
     */
    private Placement choosePlacement(QuiescenceCheck watch) {
        boolean canShare = environment.file.isStateless()
                && watch.baseline().isUniform(false)
                && watch.mode() == RunMode.JUDGED
                && (environment.file.expectation().command() == null || environment.file.keepsStatePerRun())
                && !environment
                        .getProfile()
                        .mayHaveExpiredCheck(
                                watch.attempt().experiment(),
                                environment.file.timing().lateWindow());
        return new Placement(canShare ? Integer.MAX_VALUE : 1, false, false);
    }

    /** Returns whether the watch of the request without faults shows the same as {@code failed}. Later watches allow for that. {@code earlierProfile} is from before {@code watch}. */
    private boolean failsWithoutFaults(
            QuiescenceCheck watch, QuiescenceResult.Failed failed, SystemProfile earlierProfile)
            throws TargetException, IOException, InterruptedException {
        Experiment faultFree = watch.attempt().experiment().withoutFaults();
        Failure failure = Objects.requireNonNull(failed.run().failure());
        QuiescenceResult.CheckTimes checkTimes = failed.checkTimes();
        boolean isFailedResponse = failure.isFinal() && !failure.isUntraced();
        if (watch.getFaults().size() > 0) {
            // On a cluster, another worker may have answered the experiment without faults.
            watchBaseline(ExperimentAttempt.beginAttempt(environment, faultFree), watch.baseline());
        } else if (checkTimes != null) {
            environment.addFact(
                    watch.mode() == RunMode.HELD
                            ? new ProfileFact.CheckExpiry(faultFree, checkTimes.failureAge())
                            : new ProfileFact.CheckLifetime(faultFree, checkTimes.lifetime()));
            environment.notices.add("late work: expect.command also fails some time after a run without faults ("
                    + failure.reason() + "), so it was repeated only until then");
        } else if (isFailedResponse) {
            environment.addFact(new ProfileFact.IdleFailure());
        }
        return checkTimes == null
                ? (isFailedResponse && environment.getProfile().hasIdleFailure() != earlierProfile.hasIdleFailure())
                        || environment.getProfile().countConflicts() > earlierProfile.countConflicts()
                : environment.getProfile().mayHaveExpiredCheck(faultFree, checkTimes.lifetime())
                        || learnCheckExpiry(watch, checkTimes.failureAge());
    }

    /** Returns whether the check of a run without faults also fails at {@code age} since its request began. */
    private boolean learnCheckExpiry(QuiescenceCheck watch, Duration age)
            throws TargetException, IOException, InterruptedException {
        ExperimentAttempt attempt = watch.attempt();
        Duration window = environment.file.timing().lateWindow();
        if (attempt.hasExpiredCheck(watch.mode(), age)) {
            return true;
        }
        boolean hasPassedBaselineWatch = age.compareTo(window) <= 0
                && !environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), window);
        return !hasPassedBaselineWatch
                && environment.withLease(
                        LeaseKind.WATCH,
                        Priority.FAILURE,
                        lease -> new ControlRuns(attempt, new ScenarioExecutor(attempt, watch.baseline(), lease))
                                .learnCheckExpiry(watch.phase(), age));
    }
}
