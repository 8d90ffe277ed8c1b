package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.checker.RepeatPolicy;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.FailureKind;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.judge.QuiescenceResult.CheckTimes;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.run.CheckRunner.Check;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.OtherRequests;
import org.ldfi.targets.services.scenario.SandboxDriver;
import org.ldfi.targets.services.scenario.Scenario;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.ldfi.targets.services.scenario.Step;

/**
 * One window for late work on one copy. The first watch runs after a restart, and the others follow it. The copy then stays idle while
 * their checks are repeated, and serves their requests without faults before a last repeat.
 */
final class QuiescenceBatch {
    private static final String SHARED_COPY = "other runs had shared its copy";

    private static final Duration FIRST_CHECK_INTERVAL = Duration.ofSeconds(1);

    private final ServiceEnvironment environment;
    private final Lease lease;
    private final List<QuiescenceCheck> watches;
    private final List<QuiescenceResult> results;
    private final Set<UUID> gapIds;

    /** The watches whose runs have passed, and have shown nothing since. */
    private final List<Member> members = new ArrayList<>();

    private boolean isIsolated;
    private boolean isAlone;

    private record Member(int index, QuiescenceCheck watch, SandboxDriver driver, Observation run, Check check) {}

    /** {@code gapIds} receives the id of each pending gap that is opened. */
    QuiescenceBatch(ServiceEnvironment environment, Lease lease, List<QuiescenceCheck> watches, Set<UUID> gapIds) {
        this.gapIds = gapIds;
        this.environment = environment;
        this.lease = lease;
        this.watches = watches;
        this.results = new ArrayList<>(Collections.nCopies(watches.size(), new QuiescenceResult.Skipped()));
    }

    /** Returns the result of each watch. With {@code isWholeSystem}, the instances that are declared stateless restart too. */
    List<QuiescenceResult> performWatches(boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (RecoveryCheck.accepts(watches.get(0).mode())) {
            return performRecoveryCheck(isWholeSystem);
        }
        for (int index = 0; index < watches.size(); index++) {
            try {
                if (!executeRun(index, isWholeSystem)) {
                    return results;
                }
            } catch (OutdatedRunException e) {
                if (index == 0) {
                    throw e;
                }
            }
        }
        awaitWindow();
        sendFinalRequests();
        if (environment.file.expectation().command() != null && environment.file.usesRunId()) {
            // The final requests may have committed what a run left. This repeat has the next of the doubling times,
            // so a check that fails it without faults keeps all its repeats in the window.
            repeatChecks(environment.file.timing().lateWindow().multipliedBy(2), true);
        }
        for (Member member : members) {
            if (member.watch().attempt().defersCheck()) {
                environment.executor.checks.openTriggeredCallGaps(member.watch().attempt(), member.check());
            }
        }
        boolean isMasked = members.stream().anyMatch(this::mayMaskLateCall);
        members.forEach(member -> results.set(
                member.index(),
                isMasked ? new QuiescenceResult.MaskedByCheck() : new QuiescenceResult.Passed(member.run())));
        return results;
    }

    /** Such a watch shares its copy with no other. */
    private List<QuiescenceResult> performRecoveryCheck(boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        RecoveryCheck check = new RecoveryCheck(watches.get(0), lease, gapIds);
        results.set(0, check.performWatch(isWholeSystem));
        if (results.get(0) instanceof QuiescenceResult.Failed failed && !check.isIsolated()) {
            suspectRuns(1, failed.run());
        }
        return results;
    }

    private boolean mayMaskLateCall(Member member) {
        return !member.watch().attempt().defersCheck()
                && (member.check().hasUnattributedCommand()
                        || !environment
                                .untraced
                                .removeBackgroundCalls(member.check().listUnattributedCalls())
                                .isEmpty());
    }

    /** Returns false if the run has shown something that ends the group. */
    private boolean executeRun(int index, boolean isWholeSystem)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        QuiescenceCheck watch = watches.get(index);
        watch.attempt().checkCurrent();
        ScenarioExecutor executor = new ScenarioExecutor(watch.attempt(), watch.baseline(), lease);
        SandboxDriver driver = executor.getDriver();
        if (index == 0) {
            executor.executeScenario(watch.createSetup(isWholeSystem, driver.hasRestartableState()));
            isIsolated = driver.isIsolated();
            isAlone = watches.size() == 1 && isIsolated;
        } else if (driver.isRarePhase(watch.phase())) {
            results.set(index, new QuiescenceResult.Deviated());
            return true;
        } else {
            Observation deviation = driver.continueInPhase(watch.phase());
            if (deviation != null) {
                return deviation.failure() != null && suspectRuns(index + 1, deviation);
            }
        }
        Observation run = sendRequest(watch, executor, watch.mode());

        if (run.failure() != null
                && watch.mode() == RunMode.DELAYED
                && environment.file.commands().reset() != null) {
            run = repeatIfResetExpired(watch, executor, run);
        }
        // If responses after idle time also fail without faults, the delayed request may be repeated as later ones are.
        for (int count = 0;
                count < RepeatPolicy.MAJORITY_RUN_COUNT
                        && watch.mode() == RunMode.DELAYED
                        && environment.getProfile().hasIdleFailure()
                        && run.isFinalFailure()
                        && lease.sandbox().isHealthy();
                count++) {
            run = sendRequest(watch, executor, RunMode.JUDGED);
        }
        if (run.failure() != null && isAlone) {
            boolean isLate = watch.mode() != RunMode.JUDGED
                    || !run.isFinalFailure()
                    || run.failure().isUntraced();
            boolean mayHaveExpired = watch.mode() == RunMode.HELD
                    && !run.isFinalFailure()
                    && run.failure().kind() == FailureKind.CHECK;
            results.set(
                    0,
                    new QuiescenceResult.Failed(
                            run,
                            isLate,
                            mayHaveExpired
                                    ? new CheckTimes(
                                            Duration.ZERO,
                                            environment
                                                    .file
                                                    .timing()
                                                    .lateWindow()
                                                    .plusNanos(run.entry().endNanos()))
                                    : null));
            return false;
        }
        if (run.failure() != null) {
            return suspectRuns(index + 1, run);
        }
        if (index == 0 ? watch.hasFiredFaults(run) : watch.passes().stream().anyMatch(run::isLike)) {
            members.add(new Member(
                    index, watch, driver, run, executor.getCheckedRun().check()));
        } else {
            results.set(index, new QuiescenceResult.Deviated());
        }
        return true;
    }

    private static Observation sendRequest(QuiescenceCheck watch, ScenarioExecutor executor, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return executor.executeSteps(new Step.Send(watch.getFaults(), mode)).getLastRun();
    }

    /**
     * What {@code reset} creates may expire before a delayed request. Returns {@code failedRun} if such a request passes without faults,
     * and otherwise a run that directly follows a delayed one.
     */
    private Observation repeatIfResetExpired(QuiescenceCheck watch, ScenarioExecutor executor, Observation failedRun)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Scenario scenario = watch.createIsolatedRun(RunMode.DELAYED);
        Failure failure = executor.executeScenario(scenario.removeAllFaults()).findFailure();
        if (failure == null) {
            return failedRun;
        }
        environment.failures.addFailure(
                watch.attempt().experiment().withoutFaults(),
                failure,
                "its request came late_window_ms after the reset command");
        Observation run = executor.executeScenario(scenario).getLastRun();
        return lease.sandbox().isHealthy() ? sendRequest(watch, executor, RunMode.JUDGED) : run;
    }

    /** Ends the group, of whose watches the first {@code runCount} have run, and returns false. */
    private boolean suspectRuns(int runCount, @Nullable Observation failedRun) throws TargetException {
        QuiescenceResult.Suspected suspected = new QuiescenceResult.Suspected(
                Math.max(2, runCount),
                failedRun == null ? null : failedRun.failure(),
                isIsolated && failedRun != null && !failedRun.mayBeDecidedByStall() && !failedRun.hasDelaySymptom());
        for (int index = 0; index < runCount; index++) {
            suspectRun(index, suspected);
        }
        members.clear();
        return false;
    }

    private void suspectRun(int index, QuiescenceResult.Suspected suspected) throws TargetException {
        results.set(index, suspected);
        Failure failure = suspected.failure();
        if (failure == null) {
            return;
        }
        // Processes also exit, and requests fail, if a signal has stopped the services.
        environment.pool.checkOpen();
        ExperimentAttempt attempt = watches.get(index).attempt();
        environment.failures.addFailure(attempt.experiment(), failure, SHARED_COPY);
        if (isAlone) {
            return;
        }
        if (failure.isExit()) {
            environment.failures.addUnattributedExit(attempt.cache().version, failure);
        } else if (attempt.experiment().faults().size() > 0) {
            gapIds.add(environment.gaps.openPendingGap(
                    GapKind.INTERRUPTED_WINDOW, attempt.experiment(), failure.reason(), 0));
        }
    }

    private void awaitWindow()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Duration window = environment.file.timing().lateWindow();
        long startNanos = environment.clock.getNanos();
        Duration checkedTime = Duration.ZERO;
        while (!members.isEmpty() && checkedTime.compareTo(window) < 0) {
            environment.time.sleep(ExperimentAttempt.POLL_INTERVAL);
            Duration elapsed = Duration.ofNanos(environment.clock.getNanos() - startNanos);
            pollIdleCopy();
            boolean defersCheck = watches.get(0).attempt().defersCheck();
            Duration nextCheckTime = defersCheck
                    ? window
                    : Collections.min(
                            List.of(window, checkedTime.multipliedBy(2).plus(FIRST_CHECK_INTERVAL)));
            if (elapsed.compareTo(nextCheckTime) >= 0) {
                repeatChecks(defersCheck ? window : checkedTime, false);
                checkedTime = elapsed;
            }
        }
    }

    private void pollIdleCopy()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        environment.pool.checkOpen();
        members.removeIf(member -> !member.watch().attempt().isCurrent());
        if (members.isEmpty()) {
            return;
        }
        Member first = members.get(0);
        Failure failure = environment.executor.findUntracedFailure(
                lease, null, lease.sandbox().pollIdleCalls());
        boolean hasCommand = !lease.sandbox().getRegistry().pollIdleCommands().isEmpty();
        if (failure != null) {
            failGroup(first.run().withFailure(failure), null);
        } else if (hasCommand && watches.size() == 1) {
            environment.settleTimes.requireHold(first.watch().attempt().experiment());
        } else if (hasCommand) {
            suspectRuns(watches.size(), null);
        }
    }

    /** The checks last passed {@code checkedTime} after the runs. */
    private void repeatChecks(Duration checkedTime, boolean followsRequests)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Map<Integer, Failure> failuresByIndex = new HashMap<>();
        Duration age =
                members.isEmpty() ? Duration.ZERO : members.get(0).check().getAge();
        for (Member member : members) {
            if (environment.getProfile().mayHaveExpiredCheck(member.check().experiment(), checkedTime)
                    || member.watch()
                            .attempt()
                            .hasExpiredCheck(
                                    member.watch().mode(), member.check().getAge())) {
                continue;
            }
            Failure failure = followsRequests
                    ? environment.executor.checks.repeatCheck(member.watch().attempt(), member.check())
                    : environment.executor.checks.runCheck(member.check());
            if (failure != null) {
                failuresByIndex.put(member.index(), failure);
            }
        }
        // An exit or a rejected late call during the checks would explain their failure.
        pollIdleCopy();
        if (!failuresByIndex.isEmpty()) {
            environment.executor.crashRecovery.requireRestarts(
                    lease.sandbox(), failuresByIndex.values().iterator().next());
        }
        for (Member member : List.copyOf(members)) {
            Failure failure = failuresByIndex.get(member.index());
            if (failure != null && isAlone) {
                failGroup(member.run().withFailure(failure), new CheckTimes(checkedTime, age));
            } else if (failure != null) {
                boolean isCausedByGroup = isIsolated || environment.file.keepsStatePerRun();

                suspectRun(
                        member.index(),
                        new QuiescenceResult.Suspected(failuresByIndex.size(), failure, isCausedByGroup));
            }
        }
        members.removeIf(member -> failuresByIndex.containsKey(member.index()));
    }

    private void sendFinalRequests()
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        boolean awaitsReconnection =
                members.stream().anyMatch(member -> member.driver().closesConnections());
        Set<Experiment> sentRequests = new HashSet<>();
        for (Member member : List.copyOf(members)) {
            Experiment faultFree = member.watch().attempt().experiment().withoutFaults();
            try {
                Observation laterRun = sentRequests.contains(faultFree)
                        ? null
                        : member.driver()
                                .findLastingFailure(
                                        RunMode.JUDGED,
                                        awaitsReconnection
                                                || environment.getProfile().hasIdleFailure());
                if (laterRun == null
                        && !sentRequests.contains(faultFree)
                        && member.driver().hasRestartableState()) {
                    laterRun = findFailingOtherRequest(
                            member.watch(),
                            awaitsReconnection || environment.getProfile().hasIdleFailure());
                }
                if (laterRun != null) {
                    failGroup(member.run().withLaterFailure(laterRun), null);
                    return;
                }
                sentRequests.add(faultFree);
            } catch (OutdatedRunException e) {
                members.removeIf(other -> other.index() == member.index());
            }
        }
    }

    /** Returns null also if {@code watch} has no faults and is alone: it then shows which requests fail anyway. */
    private @Nullable Observation findFailingOtherRequest(QuiescenceCheck watch, boolean awaitsReconnection)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (!isAlone || watch.getFaults().size() > 0) {
            OtherRequests.FailedRequest other = sendOtherRequests(watch, awaitsReconnection, Set.of());
            return other == null ? null : other.run();
        }
        Set<Request> failedRequests = collectFailedRequests(watch, awaitsReconnection);
        if (!failedRequests.isEmpty()) {
            // A conflict is disregarded in all later runs, so it must occur twice.
            new ScenarioExecutor(watch.attempt(), watch.baseline(), lease)
                    .executeSteps(
                            new Step.RestartInPhase(watch.phase(), true),
                            new Step.TolerateFailure(new Step.Send(FaultSet.EMPTY, RunMode.PROBING)),
                            new Step.Wait(environment.file.timing().lateWindow()),
                            new Step.SendLater(RunMode.JUDGED));
            failedRequests.retainAll(collectFailedRequests(watch, awaitsReconnection));
            failedRequests.forEach(request -> new OtherRequests(environment)
                    .addConflict(watch.attempt().experiment().request(), request));
        }
        return null;
    }

    private Set<Request> collectFailedRequests(QuiescenceCheck watch, boolean awaitsReconnection)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Set<Request> failedRequests = new HashSet<>();
        while (true) {
            OtherRequests.FailedRequest other = sendOtherRequests(watch, awaitsReconnection, failedRequests);
            if (other == null) {
                return failedRequests;
            }
            failedRequests.add(other.request());
            environment.failures.addFailure(
                    watch.attempt().experiment(),
                    Objects.requireNonNull(other.run().failure()),
                    "no fault was injected");
        }
    }

    private OtherRequests.@Nullable FailedRequest sendOtherRequests(
            QuiescenceCheck watch, boolean awaitsReconnection, Set<Request> skippedRequests)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        return new OtherRequests(environment)
                .findFailedRequest(
                        watch.attempt(), watch.baseline(), lease, RunMode.JUDGED, awaitsReconnection, skippedRequests);
    }

    private void failGroup(Observation run, @Nullable CheckTimes checkTimes) throws TargetException {
        suspectRuns(watches.size(), run);
        if (isAlone) {
            results.set(0, new QuiescenceResult.Failed(run, true, checkTimes));
        }
    }
}
