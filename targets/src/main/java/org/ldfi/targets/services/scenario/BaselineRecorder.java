package org.ldfi.targets.services.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.InvalidRequestException;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.checker.RunClassifier;
import org.ldfi.targets.services.checker.RunClassifier.Sample;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.CallIntervals;
import org.ldfi.targets.services.history.CausedMessages;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.HiddenStateException;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;

/** Records the {@link Baseline} of a seed and request, once for each version of the run cache and of its settle time. */
public record BaselineRecorder(ServiceEnvironment environment, ExperimentAttempt attempt, Experiment experiment) {
    private static final int MAX_START_COUNT = 3;
    /** For a failure that follows several passes. A rare one is likely to come in some run of a long sequence. */
    private static final int MAX_TRANSIENT_START_COUNT = 8;

    /** How often a pause discards the runs of a baseline. A process that keeps pausing must still make progress. */
    private static final int MAX_PAUSE_COUNT = 2;

    /** The first request, and enough later ones to show which parts of their calls' names vary. */
    private static final int RUN_COUNT = 4;

    /** How often random routing may pass for fixed routing. Every answer relies on that, so it is below the rates of one answer. */
    private static final double ROUTING_ERROR_PROBABILITY = 0.001;
    /** Random choices between two replicas look like a rotation with less than that probability in so many runs. */
    private static final int REPLICATED_RUN_COUNT = 16;

    private static final int MAX_RUN_COUNT = 64;
    /** More requests than the repeats of one fault set send between two restarts, so that each call of those comes again. */
    private static final int RARE_CALL_RUN_COUNT = 128;

    /**
     * Returns the baseline for the seed and request of {@code experiment}.
     *
     * @throws InputException if requests without faults keep failing
     */
    public static Baseline getBaseline(ServiceEnvironment environment, Experiment experiment)
            throws TargetException, IOException, InterruptedException {
        Experiment faultFree = experiment.withoutFaults();
        ExperimentAttempt attempt = ExperimentAttempt.beginAttempt(environment, faultFree);
        RunCache.BaselineSlot slot = attempt.cache().getBaselineSlot(faultFree);
        synchronized (slot) {
            attempt.checkCurrent();
            Baseline baseline = slot.baseline;
            if (baseline == null || slot.settleVersion != attempt.settleVersion()) {
                baseline = environment.withLease(
                        environment.file.isStateless() ? LeaseKind.SHARED : LeaseKind.EXCLUSIVE,
                        new BaselineRecorder(environment, attempt, faultFree)::recordBaseline);
                slot.baseline = baseline;
                slot.settleVersion = attempt.settleVersion();
                attempt.cache().removeReach(faultFree);
            }
            return baseline;
        }
    }

    /**
     * If the experiment of {@code attempt} has no faults and would be answered from a recorded baseline, sends its request again. That
     * makes a control run show whether the system works now.
     *
     * @throws InputException if the request keeps failing
     */
    public static void verifyBaseline(ExperimentAttempt attempt)
            throws TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = attempt.environment();
        Experiment experiment = attempt.experiment();
        if (experiment.faults().size() == 0 && attempt.cache().getBaselineSlot(experiment).baseline != null) {
            environment.withLease(
                    environment.file.isStateless() ? LeaseKind.SHARED_CONTROL : LeaseKind.CONTROL,
                    new BaselineRecorder(environment, attempt, experiment)::repeatRequest);
        }
    }

    private Observation repeatRequest(Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int startCount = 0; ; startCount++) {
            environment.warmUp(attempt, lease);
            Observation run = environment
                    .executeRun(attempt, lease, FaultSet.EMPTY, startCount == 0 ? RunMode.PROBING : RunMode.JUDGED)
                    .run();
            if (run.failure() == null) {
                return run;
            }
            if (!lease.isExclusive()) {
                throw new ExclusiveLeaseRequiredException();
            }
            if (startCount == MAX_START_COUNT) {
                throw createError(lease.sandbox(), run.failure(), 1, run.slowPath());
            }
            lease.sandbox().restartSystem();
        }
    }

    private Baseline recordBaseline(Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Sandbox sandbox = lease.sandbox();
        boolean isStateless = environment.file.isStateless();
        RunClassifier classifier = new RunClassifier(Set.of());
        int failureCount = 0;
        int pauseCount = 0;
        for (int startCount = 1; ; startCount++) {
            // Runs reach a rare call by its index since a start, even if the services are declared stateless.
            boolean needsRestart = !isStateless || environment.getProfile().hasRareCall() || !sandbox.isHealthy();
            if (needsRestart && !lease.isExclusive()) {
                throw new ExclusiveLeaseRequiredException();
            }
            CallIntervals intervals = new CallIntervals(environment.clock.getNanos());
            if (needsRestart) {
                sandbox.restartSystem();
            }
            if (sandbox.getRegistry().hasUntracedMessages()) {
                environment.backgroundCommands.watchFirstCopy(sandbox);
            }
            environment.warmUp(attempt, lease);
            BooleanSupplier hasPaused = pauseCount < MAX_PAUSE_COUNT ? watchPauses(sandbox) : () -> false;
            CausedMessages messages = new CausedMessages();
            List<Observation> runs = recordRuns(lease, messages, intervals);
            Observation last = runs.get(runs.size() - 1);
            Failure failure = last.failure();
            if (failure == null && hasPaused.getAsBoolean()) {
                pauseCount++;
                recoverFromPause(sandbox);
                continue;
            }
            if (failure == null && environment.backgroundCommands.addCausedCounts(experiment, messages)) {
                return recordBaseline(lease);
            }
            if (failure != null) {
                if (runs.size() > 1
                        && environment.file.hasUnkeyedCheck()
                        && !failure.isFinal()
                        && !failure.isUntraced()
                        && !last.hasDelaySymptom()
                        && recordRepeatedCheckFailure()) {
                    continue;
                }
                Sample sample = classifier.classifyRun(0, last, true);
                environment.failures.addSample(experiment, sample);
                failureCount += sample.isCounted() ? 1 : 0;
                if (failureCount >= (runs.size() > 2 ? MAX_TRANSIENT_START_COUNT : MAX_START_COUNT)
                        || startCount >= RepeatPolicy.DETECTION_PASS_COUNT) {
                    throw createError(sandbox, failure, runs.size(), last.slowPath());
                }
            }
            // A timeout without a fault comes from a cold process or a busy machine, unless it comes every time.
            if (failure == null
                    && (startCount >= MAX_START_COUNT || runs.stream().allMatch(run -> run.slowPath() == null))) {
                List<Observation> typicalRuns = isStateless ? removeStrayRetries(runs) : runs;
                Baseline baseline = Baseline.of(typicalRuns);
                checkFirstRun(baseline);
                learnFirstRunMasks(lease, typicalRuns);
                Duration idleTime =
                        Collections.max(List.of(environment.file.timing().lateWindow(), intervals.getMaxInterval()));
                Observation idleRun = recordIdleRun(lease, typicalRuns, intervals, idleTime);
                if (idleRun != null && hasPaused.getAsBoolean()) {
                    pauseCount++;
                    recoverFromPause(sandbox);
                    continue;
                }
                if (idleRun != null) {
                    baseline = baseline.withIdleRun(typicalRuns, idleRun, idleTime);
                    runs.add(idleRun);
                }
                checkFirstStart(lease);
                learnResetInterval(lease, baseline);
                runs.forEach(environment.names::publishNames);
                runs.forEach(run -> environment.failures.addSample(experiment, new Sample(0, run, null)));
                environment.pool.allowCopies(sandbox);
                return baseline;
            }
        }
    }

    /** Finds how many consecutive requests pass without {@code reset}. It sends as many as a burst and the requests that follow it. */
    private void learnResetInterval(Lease lease, Baseline baseline)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (environment.file.commands().reset() == null
                || environment.getProfile().findResetInterval(experiment).isPresent()) {
            return;
        }
        int requestCount = (environment.file.repeatCount() > 1 ? RepeatPolicy.DETECTION_PASS_COUNT : 1)
                + RepeatPolicy.MAJORITY_RUN_COUNT
                + baseline.predecessors().size();
        for (int passCount = 0; passCount < requestCount; passCount++) {
            ExperimentAttempt probe = attempt.withResetInterval(passCount == 0 ? 1 : Integer.MAX_VALUE);
            if (!lease.sandbox().isHealthy()
                    || environment
                                    .executeRun(probe, lease, FaultSet.EMPTY, RunMode.PROBING)
                                    .run()
                                    .failure()
                            != null) {
                environment.limitResetInterval(experiment, Math.max(1, passCount));
                return;
            }
        }
        environment.addFact(new ProfileFact.ResetInterval(experiment, Integer.MAX_VALUE));
    }

    /** Returns false if the check is already known to be cumulative. That excuses it in all later runs, so it takes two failures. */
    private boolean recordRepeatedCheckFailure() {
        return environment.addFact(new ProfileFact.CheckFailedOnRepeat(experiment))
                || environment.addFact(new ProfileFact.CumulativeCheck(experiment));
    }

    /** Returns whether the runs from now on may have met a pause of this process. Their fallbacks would pass for ordinary calls. */
    private BooleanSupplier watchPauses(Sandbox sandbox) {
        long pausedNanos = environment.clock.getPausedNanos();
        boolean followsPause = environment.executor.followsPause(sandbox, environment.clock);
        return () -> followsPause || environment.clock.getPausedNanos() > pausedNanos;
    }

    private void recoverFromPause(Sandbox sandbox) throws TargetException, InterruptedException {
        sandbox.markUnhealthy();
        if (!environment.file.services().stream().allMatch(environment.file::canRestart)) {
            attempt.awaitTime(environment.file.timing().lateWindow());
        }
    }

    /**
     * Returns a run after {@code idleTime} with a call that may depend on the time since the last request, as the refresh of a token does; or null.
     * A stall has the effect of idle time, so any of {@code runs} may have such a call, and all of them if each was slow.
     */
    private @Nullable Observation recordIdleRun(
            Lease lease, List<Observation> runs, CallIntervals intervals, Duration idleTime)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration window = environment.file.timing().lateWindow();
        List<String> keys = runs.stream()
                .flatMap(run -> run.collectDistinctCalls().keySet().stream())
                .toList();
        Set<String> regularKeys =
                new HashSet<>(intervals.getMinRunInterval().compareTo(window.dividedBy(2)) > 0 ? List.of() : keys);
        runs.stream()
                .skip(1)
                .forEach(run -> regularKeys.retainAll(run.collectDistinctCalls().keySet()));
        if (window.isZero()
                || (regularKeys.containsAll(keys) && !environment.getProfile().hasRareCall())) {
            return null;
        }
        Observation idleRun = executeSecondRun(lease, runs, idleTime);
        if (idleRun == null) {
            return null;
        }
        Set<String> idleKeys = new HashSet<>(idleRun.collectDistinctCalls().keySet());
        idleKeys.removeAll(regularKeys);
        boolean needsIdleTime = idleKeys.stream().anyMatch(key -> 2 * Collections.frequency(keys, key) < runs.size());
        // A stall can also meet a control run.
        for (int startCount = 0; !needsIdleTime && !idleKeys.isEmpty() && startCount < MAX_START_COUNT; startCount++) {
            Observation control = executeSecondRun(lease, runs, Duration.ZERO);
            needsIdleTime =
                    control != null && !control.collectDistinctCalls().keySet().containsAll(idleKeys);
        }
        return needsIdleTime ? idleRun : null;
    }

    /**
     * Returns the second run after a start, which follows the first after {@code idleTime}; or null after a failure or a timeout. After
     * {@code earlierRuns}, a call that depends on the number of requests could pass for one that follows idle time.
     */
    private @Nullable Observation executeSecondRun(Lease lease, List<Observation> earlierRuns, Duration idleTime)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Observation run = executeFirstRun(lease);
        if (run.failure() == null) {
            attempt.awaitTime(idleTime);
            run = executeRun(lease);
        }
        if (run.failure() != null) {
            environment.failures.addFailure(experiment, run.failure(), "no fault was injected");
            return null;
        }
        environment.names.learnMasks(earlierRuns.get(earlierRuns.size() - 1), run);
        attempt.checkCurrent();
        return run.slowPath() == null ? run : null;
    }

    /** If most runs are alike, leaves out those that differ only in retries, as after a timeout that no proxy noticed. */
    private static List<Observation> removeStrayRetries(List<Observation> runs) {
        List<Observation> typical = findMajority(runs, run -> run.getShape(true));
        Set<String> names = typical.get(0).streamCalls().map(Call::callName).collect(Collectors.toSet());
        return Baseline.of(runs).rotatingServices().isEmpty()
                        && runs.stream()
                                .allMatch(run -> run.streamCalls()
                                        .map(Call::callName)
                                        .collect(Collectors.toSet())
                                        .equals(names))
                ? typical
                : runs;
    }

    /** Returns the runs that have the same key as most, or else all. */
    private static List<Observation> findMajority(List<Observation> runs, Function<Observation, Object> keyMapper) {
        return runs.stream().collect(Collectors.groupingBy(keyMapper)).values().stream()
                .filter(group -> 2 * group.size() > runs.size())
                .findFirst()
                .orElse(runs);
    }

    /** Returns the runs up to the first that fails. */
    private List<Observation> recordRuns(Lease lease, CausedMessages messages, CallIntervals intervals)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        List<Observation> runs = new ArrayList<>();
        Set<String> strayPaths = new HashSet<>();
        boolean isUniform = true;
        while (runs.size()
                        < (environment.getProfile().hasRareCall()
                                        && !environment.backgroundCommands.hasEndlessMessages()
                                ? RARE_CALL_RUN_COUNT
                                : countRequiredRuns(runs, isUniform))
                || mayHideRace(runs)
                || messages.needsRun()) {
            Observation run = executeRun(lease);
            if (run.failure() != null && runs.size() >= countRequiredRuns(runs, isUniform)) {
                environment.failures.addFailure(
                        experiment, run.failure(), "only after " + runs.size() + " earlier requests");
                break;
            }
            // The order of equal runs says nothing, so one with a new stray timeout is replaced, unless it must be the
            // first.
            if (run.failure() == null
                    && run.slowPath() != null
                    && isUniform
                    && (environment.file.isStateless() || !runs.isEmpty())
                    && strayPaths.size() < REPLICATED_RUN_COUNT
                    && strayPaths.add(run.slowPath())) {
                continue;
            }
            runs.add(run);
            intervals.addRun(run.collectDistinctCalls().keySet(), environment.clock.getNanos());
            if (run.failure() != null) {
                break;
            }
            environment.names.endpointWords.addRun(experiment.request(), run, runs.size() == 1);
            if (runs.size() > 1) {
                messages.addRun(lease.sandbox().getRegistry().getLatestExemptMessages());
                environment.names.learnMasks(runs.get(runs.size() - 2), run);
                environment.names.separateRacingCalls(run.entry(), run.hasStall());
                attempt.checkCurrent();
            }
            // Without state, the order of the runs matters only if their replicas change.
            isUniform &= environment.file.isStateless()
                    ? Baseline.of(List.of(runs.get(0), run)).rotatingServices().isEmpty()
                    : run.getShape(true).equals(runs.get(0).getShape(true));
        }
        return runs;
    }

    /** Calls that overlap get different names only once they have swapped, which should be before an answer uses their name. */
    private static boolean mayHideRace(List<Observation> runs) {
        return runs.size() < REPLICATED_RUN_COUNT
                && runs.stream().anyMatch(run -> run.slowPath() == null && CallNames.hasOverlappingCalls(run.entry()));
    }

    /** Returns how many runs show every combination of the positions of the balancers that {@code runs} passed through. */
    private int countRequiredRuns(List<Observation> runs, boolean isUniform) {
        int[] replicaCounts = runs.stream()
                .flatMap(Observation::streamCalls)
                .mapToInt(call -> environment
                        .file
                        .getService(call.getService())
                        .instances()
                        .size())
                .filter(count -> count > 1)
                .distinct()
                .sorted()
                .toArray();
        if (replicaCounts.length == 0) {
            return RUN_COUNT;
        }
        if (isUniform) {
            return Math.max(
                    RUN_COUNT, 1 + RepeatPolicy.countRuns(1 - 1.0 / replicaCounts[0], ROUTING_ERROR_PROBABILITY));
        }
        int period = IntStream.rangeClosed(1, MAX_RUN_COUNT)
                .filter(length -> IntStream.of(replicaCounts).allMatch(count -> length % count == 0))
                .findFirst()
                .orElse(MAX_RUN_COUNT);
        return Math.min(
                MAX_RUN_COUNT,
                Math.max(REPLICATED_RUN_COUNT, Math.max(3 * replicaCounts[replicaCounts.length - 1], period + 1)));
    }

    private Observation executeRun(Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return environment
                .executeRun(attempt, lease, FaultSet.EMPTY, RunMode.JUDGED)
                .run();
    }

    private Observation executeFirstRun(Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!lease.isExclusive()) {
            throw new ExclusiveLeaseRequiredException();
        }
        lease.sandbox().restartSystem();
        environment.warmUp(attempt, lease);
        return executeRun(lease);
    }

    /** Only another first request shows which values vary in a call that no later one of {@code runs} makes. */
    private void learnFirstRunMasks(Lease lease, List<Observation> runs)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Set<String> laterNames = runs.stream()
                .skip(1)
                .flatMap(Observation::streamCalls)
                .map(Call::callName)
                .collect(Collectors.toSet());
        if (runs.get(0).streamCalls().map(Call::callName).allMatch(laterNames::contains)) {
            return;
        }
        Observation run = executeFirstRun(lease);
        Failure failure = run.failure();
        if (failure == null) {
            environment.names.endpointWords.addRun(experiment.request(), run, true);
            environment.names.learnMasks(runs.get(0), run);
            attempt.checkCurrent();
        } else {
            environment.failures.addFailure(experiment, failure, "no fault was injected");
        }
    }

    /** Records a coverage gap if neither restarts nor a long baseline repeat the calls of the very first run. */
    private void checkFirstStart(Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int startCount = 0;
                startCount < MAX_START_COUNT
                        && !environment
                                .firstStartCalls
                                .listUnmatchedServices(experiment)
                                .isEmpty();
                startCount++) {
            Failure failure = executeFirstRun(lease).failure();
            if (failure != null) {
                environment.failures.addFailure(experiment, failure, "no fault was injected");
            }
        }
        for (String service : environment.firstStartCalls.listUnmatchedServices(experiment)) {
            environment.extendBaselines(attempt, "to " + service);
            environment.gaps.openGap(
                    GapKind.FIRST_REQUEST_CALL.createGap(
                            service,
                            "the very first request made calls to " + service
                                    + " that no restart brings back, so they got no faults",
                            "Keep the state that prevents them in $LDFI_SCRATCH_DIRECTORY or clear it with 'reset'; set warm_up_requests to leave them untested"));
        }
    }

    /** A first request that differs from all later ones can be searched only if its service can be restarted. */
    private void checkFirstRun(Baseline baseline) {
        Observation first = baseline.getFirstRun();
        List<Observation> laterRuns = baseline.runs().subList(1, baseline.runs().size());
        for (String path : first.getShape(false).keySet()) {
            if (first.slowPath() == null
                    && laterRuns.stream().noneMatch(run -> run.getShape(false).containsKey(path))
                    && !environment.file.canRestart(environment.file.getService(first.findCallerService(path)))) {
                throw new HiddenStateException(first.describeDifference(baseline.getLastRun()));
            }
        }
    }

    private InputException createError(Sandbox sandbox, Failure failure, int runNumber, @Nullable String slowPath)
            throws IOException {
        String remedy = failure.remedy();
        if (slowPath != null) {
            remedy = slowPath
                    + " timed out, so lengthen that timeout or, if only first requests are slow, set warm_up_requests";
        } else if (runNumber > 1) {
            remedy += "; if a request may not be repeated, put ${run_id} in it or add a 'reset' command";
        }
        if (Results.CHECK_FAILED.equals(failure.result()) && !failure.isFinal()) {
            remedy += "; if the check needs work that follows the response, raise late_window_ms or settle_ms";
        }
        String attributes = experiment.request().attributes().isEmpty()
                ? ""
                : " " + experiment.request().attributes();
        return new InvalidRequestException(sandbox.createSetupError(
                "with no fault injected, the request" + attributes + " fails"
                        + (runNumber > 1 ? " in run " + runNumber + " after a start" : "") + ": " + failure.reason(),
                remedy));
    }
}
