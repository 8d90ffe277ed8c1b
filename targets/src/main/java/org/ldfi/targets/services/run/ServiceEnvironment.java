package org.ldfi.targets.services.run;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Request;
import org.ldfi.model.RunNotes;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.config.ServicesFile;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.history.Call;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.naming.CallAliases;
import org.ldfi.targets.services.naming.CallNames;
import org.ldfi.targets.services.process.ActiveClock;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.process.ResetState;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.services.process.SandboxPool;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.process.ServiceHost;
import org.ldfi.targets.services.profile.BackgroundCommands;
import org.ldfi.targets.services.profile.CoverageGaps;
import org.ldfi.targets.services.profile.FailureLog;
import org.ldfi.targets.services.profile.FirstStartCalls;
import org.ldfi.targets.services.profile.Invalidations;
import org.ldfi.targets.services.profile.LoggedFiles;
import org.ldfi.targets.services.profile.OutdatedRunException;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.profile.ProfileLog;
import org.ldfi.targets.services.profile.ProfileUpdate;
import org.ldfi.targets.services.profile.RunCache;
import org.ldfi.targets.services.profile.SettleTimes;
import org.ldfi.targets.services.profile.SystemProfile;
import org.ldfi.targets.services.profile.UntracedCalls;
import org.ldfi.targets.time.TimeSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies of the system and everything learned about it, which all targets of one process share. Thread-safe. */
public final class ServiceEnvironment implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServiceEnvironment.class);
    private static final int MAX_DISTURBANCE_COUNT = 20;
    private static final int MAX_OVERSIZE_RUN_COUNT = 3;

    public final ServicesFile file;
    public final ServiceHost host;
    public final TimeSource time;
    public final ActiveClock clock;
    public final CallNames names = new CallNames();

    public final ProfileLog profileLog = new ProfileLog();
    public final Invalidations invalidations = new Invalidations(profileLog);
    public final FailureLog failures;
    public final UntracedCalls untraced;
    public final BackgroundCommands backgroundCommands;
    public final FirstStartCalls firstStartCalls;

    /** What the verdict must say about all runs. */
    public final Set<String> notices = new ConcurrentSkipListSet<>();

    public final SettleTimes settleTimes;
    public final CoverageGaps gaps;

    public final SandboxPool pool;
    public final LoggedFiles loggedFiles;
    public final RunExecutor executor;
    public final ExclusiveAccess exclusiveAccess;

    /** Whether the current search holds faults that an earlier process has named. */
    public final AtomicBoolean isResumed = new AtomicBoolean();

    /** The requests of the campaign, where the caller has named them. */
    public volatile List<Request> sampledRequests = List.of();

    private final AtomicReference<SystemProfile> profile = new AtomicReference<>(SystemProfile.EMPTY);

    private final AtomicBoolean hasRun = new AtomicBoolean();

    /** Late calls also reach a process that has no experiment. */
    private final TimeSource.Timer gapTimer;

    private RunCache cache = new RunCache(0, new CallAliases(names, notices));
    private boolean hasAnswered;
    private int restartCount;
    private List<CoverageGap> trafficGaps = List.of();

    /** Work on one copy of the system. */
    public interface LeasedWork<T> {
        T perform(Lease lease)
                throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException;
    }

    public ServiceEnvironment(ServicesFile file) {
        this(file, new ServiceHost.Local());
    }

    public ServiceEnvironment(ServicesFile file, ServiceHost host) {
        this.host = host;
        this.time = host.getTime();
        this.clock = new ActiveClock(time);
        this.file = file;
        this.backgroundCommands = new BackgroundCommands(names, invalidations, notices);
        this.gaps = new CoverageGaps(profileLog, file.waivers());
        this.failures = new FailureLog(profileLog, gaps);
        this.exclusiveAccess = new ExclusiveAccess(this, file);
        this.untraced = new UntracedCalls(
                invalidations,
                failures,
                profileLog,
                notices,
                gaps,
                file.timing().lateWindow());
        this.settleTimes = new SettleTimes(file.timing(), clock, invalidations, failures, profileLog, gaps);

        this.pool = new SandboxPool(file, names, host, exclusiveAccess.getRevocationFile());
        this.loggedFiles = new LoggedFiles(file, pool.getOutsideFiles(), profileLog);
        this.executor = new RunExecutor(file, host, settleTimes, untraced, backgroundCommands, profile::get);
        this.firstStartCalls = new FirstStartCalls(names, profileLog);
        this.gapTimer = time.startTimer("coverage-gaps", ExperimentAttempt.POLL_INTERVAL, this::pollGaps);
    }

    /** Takes account of the late calls, and logs the new gaps that the proxies have shown. */
    private void pollGaps() {
        pool.listCopies().forEach(sandbox -> settleTimes.pollLateCalls(sandbox.getRegistry()));
        names.traffic.listGaps(List.of()).forEach(gaps::openGap);
    }

    /** Continues with the log of {@code campaign}. A first campaign uses none of the answers so far. */
    public synchronized void joinCampaign(CampaignContext campaign) {
        if (!profileLog.hasCampaign()) {
            hasAnswered = false;
            gaps.closeByTest(opened -> opened.gap().kind().equals(GapKind.INVALID_RESULTS.getLabel()), "a new search");
        }
        profileLog.joinCampaign(campaign);
        if (!campaign.isEmbedded() && file.copyCount() == null) {
            // No process can test whether its answers depend on the copies of other workers.
            pool.reduceToOneCopy();
        }
        reportSharedState();
    }

    public SystemProfile getProfile() {
        return Objects.requireNonNull(profile.get());
    }

    /** Adds {@code fact} to the profile, and returns whether it is new. */
    public boolean addFact(ProfileFact fact) {
        if (fact instanceof ProfileUpdate discovery) {
            profileLog.publishUpdate(discovery);
        }
        return !profile.getAndUpdate(current -> current.withFact(fact)).facts().contains(fact);
    }

    public synchronized int getRestartCount() {
        return restartCount;
    }

    /** Returns the run cache of the current version, after taking account of the late calls and of other processes' discoveries. */
    public synchronized RunCache getCache() {
        profileLog.pollUpdates().forEach(this::adoptUpdate);
        pollGaps();
        // The other workers must have a rule before the search that it restarts.
        names.listRules().forEach(rule -> profileLog.publishUpdate(new ProfileUpdate.NamingRule(rule)));
        followInvalidations();
        int version = names.getVersion() + invalidations.getVersion();
        if (cache.version != version) {
            cache = new RunCache(version, new CallAliases(names, notices));
        }
        return cache;
    }

    private void adoptUpdate(ProfileUpdate discovery) {
        if (discovery instanceof ProfileUpdate.FailedRun run) {
            failures.addFailedRun(run);
        } else if (discovery instanceof ProfileUpdate.UnmatchedCalls calls) {
            firstStartCalls.adoptCalls(calls);
        } else if (discovery instanceof ProfileUpdate.ExplainedFailures explained) {
            failures.addExplanation(explained);
        } else if (discovery instanceof ProfileUpdate.SettleTime time) {
            settleTimes.addSettleTime(time.experiment().toExperiment(), Duration.ofMillis(time.timeMs()));
        } else if (discovery instanceof ProfileUpdate.BackgroundCall call) {
            untraced.adoptBackgroundCall(call.callName());
        } else if (discovery instanceof ProfileUpdate.OccasionalInstance occasional) {
            addFact(occasional);
        } else if (discovery instanceof ProfileUpdate.NamingRule naming) {
            names.adoptRule(naming.rule());
        } else if (discovery instanceof ProfileUpdate.OpenedGap opened) {
            gaps.adoptGap(opened);
        } else if (discovery instanceof ProfileUpdate.ClosedGap closed) {
            gaps.adoptClosure(closed);
        } else if (discovery instanceof ProfileUpdate.RareCall rareCall) {
            addFact(rareCall);
            invalidations.invalidateAttempts();
        } else if (discovery instanceof ProfileUpdate.SingleCopy && pool.reduceToOneCopy()) {
            explainByInterference();
        } else if (discovery instanceof ProfileUpdate.WrittenFiles files) {
            loggedFiles.adoptFiles(files);
        } else if (discovery instanceof ProfileUpdate.ColdStarts coldStarts
                && loggedFiles.adoptColdStarts(coldStarts)) {
            invalidations.invalidateAttempts();
        } else if (discovery instanceof ProfileUpdate.Invalidation invalidation) {
            invalidations.adoptInvalidation(invalidation.reason());
        }
    }

    /** Records that an answer is about to be given. A changed name first makes the search start again. */
    public synchronized void recordAnswer() {
        getCache();
        reportSharedState();
        updateTrafficGaps();
        hasAnswered = true;
    }

    /** A longer watch of the idle system may show that it also sends what seemed to be a request's change to a poll. */
    private void updateTrafficGaps() {
        List<CoverageGap> earlierGaps = trafficGaps;
        trafficGaps = names.traffic.listGaps(untraced.listBackgroundCalls());
        trafficGaps.forEach(gaps::openGap);
        gaps.closeByTest(
                opened -> earlierGaps.contains(opened.gap()) && !trafficGaps.contains(opened.gap()),
                "a longer watch of the idle system");
    }

    /** Makes the campaign start its search again if a name has changed, and follows each restart. */
    private void followInvalidations() {
        names.clearMaskedName();
        String name = names.pollChangedName();
        String reason = invalidations.pollReason();
        boolean hasEarlierAnswers = hasAnswered || names.hasAmbiguousFault();
        if (name != null && hasEarlierAnswers) {
            reason = describeChangedName(name);
            profileLog.publishUpdate(new ProfileUpdate.Invalidation(UUID.randomUUID(), reason));
        }
        if (reason != null && profileLog.hasCampaign()) {
            clearAnswers();
        } else if (reason != null && hasEarlierAnswers) {
            // Without a campaign, nothing starts again.
            gaps.openGap(GapKind.INVALID_RESULTS.createGap("", "earlier results are invalid, because " + reason, ""));
        }
    }

    private static String describeChangedName(String name) {
        return "the name " + name + " proved not to identify one call in every run";
    }

    /** Records that a new search begins, which has no answers. */
    private void clearAnswers() {
        restartCount++;
        settleTimes.clearPasses();
        failures.clearAnswers();
    }

    /**
     * Makes the machines of a cluster take turns if only one copy may run. {@code copies: 1} promises that machines share nothing,
     * unless the services hold an undeclared resource.
     */
    void reportSharedState() {
        if (pool.allowsOnlyOneCopy()
                && (file.copyCount() == null || !pool.getOutsideResources().isEmpty())) {
            profileLog.requireOneMachine();
        }
    }

    /** As below, for work that no single experiment awaits. */
    public <T> T withLease(LeaseKind kind, LeasedWork<T> work)
            throws TargetException, IOException, InterruptedException {
        return withLease(kind, Priority.FIRST_RUN, work);
    }

    /** Performs {@code work}, and again with an exclusive lease for as long as it is disturbed. */
    public <T> T withLease(LeaseKind kind, Priority priority, LeasedWork<T> work)
            throws TargetException, IOException, InterruptedException {
        if (Objects.requireNonNullElse(file.copyCount(), pool.countUsableCopies()) > 1) {
            return repeatWork(kind, priority, work);
        }
        reportSharedState();
        return exclusiveAccess.performAction(() -> repeatWork(kind, priority, work));
    }

    private <T> T repeatWork(LeaseKind kind, Priority priority, LeasedWork<T> work)
            throws TargetException, IOException, InterruptedException {
        for (int count = 0; count < MAX_DISTURBANCE_COUNT; count++) {
            try (Lease lease =
                    pool.acquireLease(kind == LeaseKind.SHARED && count > 0 ? LeaseKind.EXCLUSIVE : kind, priority)) {
                try {
                    return work.perform(lease);
                } finally {
                    for (String reason : lease.sandbox().pollUnreportedExits()) {
                        recordUnattributedExit(Failure.ofExit(reason));
                    }
                }
            } catch (ExclusiveLeaseRequiredException e) {
                pool.checkOpen();
                if (e.sharedExit != null) {
                    recordUnattributedExit(e.sharedExit);
                }
            } catch (RuntimeException e) {
                // Commands and proxies also fail because the services are being stopped.
                pool.checkOpen();
                if (e instanceof InputException && !(e instanceof LimitExceededException)) {
                    failures.explainByBrokenServices();
                }
                throw e;
            } finally {
                loggedFiles.logWrittenFiles();
            }
        }
        throw TargetException.ofInfrastructure(file.sourceName()
                + ": every run had new calls without the request's trace context; pass it on, or add 'ignore' globs");
    }

    /** Opens a gap for an {@code exit} that an earlier run on the same processes may have caused. Passes on new processes do not close it. */
    public void recordUnattributedExit(Failure exit) throws TargetException {
        // Processes also exit if a signal has stopped the services.
        pool.checkOpen();
        failures.addUnattributedExit(getCache().version, exit);
    }

    /** Records that only {@code interval} consecutive requests like {@code faultFree} pass after one execution of {@code reset}. */
    public void limitResetInterval(Experiment faultFree, int interval) {
        addFact(new ProfileFact.ResetInterval(faultFree, interval));
        gaps.addLimit(
                new ScopeLimit(
                        "reset-state",
                        "",
                        "what faults leave in the state that 'reset' clears, since consecutive requests without faults fail without that command"));
    }

    /** Performs one run of the request of {@code attempt} under {@code faults}. */
    public RunResult executeRun(ExperimentAttempt attempt, Lease lease, FaultSet faults, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        RunResult result = executeWithinLimits(attempt, lease, faults, mode);
        if (!hasRun.getAndSet(true)) {
            // The first run fills the caches, and this process may be killed long before its lease ends.
            loggedFiles.logWrittenFiles();
        }
        Observation observation = result.run();
        LOGGER.debug(
                "the run of [{}] took {} ms; failure: {}; unexplained timeout: {}",
                faults,
                TimeUnit.NANOSECONDS.toMillis(observation.entry().endNanos()),
                observation.failure(),
                observation.slowPath());
        attempt.checkCurrent();
        return result;
    }

    /** Cold or overloaded processes time out and retry at every level, which can exceed the limits of one run but not of the next. */
    private RunResult executeWithinLimits(ExperimentAttempt attempt, Lease lease, FaultSet faults, RunMode mode)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        for (int runCount = 1; ; runCount++) {
            try {
                ResetState resets = lease.sandbox().getResets();
                int resetCount = resets.getResetCount();
                RunResult result = executor.executeRun(attempt, lease, faults, mode);
                if (file.commands().reset() != null) {
                    resets.recordRun(
                            faults.size() > 0, result.run().failure() == null && resets.getResetCount() == resetCount);
                }
                return result;
            } catch (LimitExceededException e) {
                if (runCount == MAX_OVERSIZE_RUN_COUNT || !file.isStateless()) {
                    throw e;
                }
                LOGGER.debug("the run of [{}] is repeated: {}", faults, e.getMessage());
            }
        }
    }

    /** Records the calls of a passing run without faults that no run of its {@code baseline} made. */
    public void recordUnusualRun(ExperimentAttempt attempt, Observation run, Baseline baseline, boolean followsFaults)
            throws TargetException {
        if (run.failure() == null && run.slowPath() == null && !baseline.containsShape(run)) {
            Map<String, Call> newCalls = run.collectDistinctCalls();
            newCalls.keySet().removeAll(baseline.callKeys());
            if (newCalls.values().removeIf(call -> !names.confirmRareCall(call, run))) {
                attempt.cache().addUnconfirmedCall(attempt.experiment());
            }
            for (Call call : newCalls.values()) {
                extendBaselines(attempt, call.callName());
                if (addFact(new ProfileUpdate.OccasionalInstance(call.instance()))
                        && !baseline.calledServices().contains(call.getService())) {
                    invalidations.invalidateAnswersOnce(
                            "only some later requests call " + call.instance() + ", which now gets faults too");
                }
                if (followsFaults) {
                    notices.add(RunNotes.UNTESTED_PREFIX + call.callName()
                            + " (only requests that followed faults made that call, so it got no faults there)");
                } else {
                    attempt.openGap(GapKind.UNREPEATABLE_CALL.createGap(
                            call.callName(),
                            "a request without faults made the call " + call.callName()
                                    + ", but none that ldfi could repeat, so it got no faults",
                            "Add a step that causes it or, if it has no trace context, list it under 'ignore'"));
                }
            }
        }
    }

    /** Makes the baselines long enough to show the rare call {@code callName}. That outdates {@code attempt} if its baseline is short. */
    public synchronized void extendBaselines(ExperimentAttempt attempt, String callName) throws TargetException {
        if (addFact(new ProfileUpdate.RareCall())) {
            invalidations.invalidateAnswersOnce("only some later requests may make the call " + callName);
        }
        attempt.checkCurrent();
    }

    /** Returns the instances with calls that are no attempts of the runs, but that a fault in the whole instance still meets. */
    public List<String> listBypassedInstances() {
        Stream<String> polled = untraced.listKnownCalls().stream()
                .map(name -> file.getService(name.substring(0, name.indexOf('.'))))
                .filter(service -> !file.isEntry(service))
                .flatMap(service ->
                        IntStream.range(0, service.instances().size()).mapToObj(service::formatInstanceName));
        return Stream.of(names.listBypassedInstances().stream(), getProfile().streamOccasionalInstances(), polled)
                .flatMap(Function.identity())
                .toList();
    }

    /** Goes on with one copy, unless the file sets their number, and returns whether there were more. */
    public boolean reduceToOneCopy() {
        boolean isReducible = pool.isReducible();
        if (isReducible) {
            recordInterference();
        }
        return isReducible;
    }

    /** Invalidates the answers so far, and goes on with one copy. Copies that share a database or a file disturb each other. */
    public void recordInterference() {
        if (pool.reduceToOneCopy()) {
            profileLog.publishUpdate(new ProfileUpdate.SingleCopy());
            reportSharedState();
            explainByInterference();
            invalidations.invalidateAnswersOnce(
                    "the copies of the services disturbed each other, as if they shared state; only one runs from now on");
        }
    }

    /** Withdraws the failures and gaps that other copies may have caused. Those that are real recur with one copy. */
    private synchronized void explainByInterference() {
        failures.explainByInterference();
        gaps.explainByInterference(cache.version);
        invalidations.invalidateAttempts();
    }

    /** Completes a start: awaits its calls, and sends the requests that the services file counts as part of it. */
    public void warmUp(ExperimentAttempt attempt, Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Sandbox sandbox = lease.sandbox();
        if (!sandbox.pollStart()) {
            return;
        }
        try {
            attempt.awaitTime(Collections.max(List.of(untraced.getStartTime(), backgroundCommands.getStartTime())));
            sandbox.discardIdleMessages();
            for (int count = 0; count < file.warmUpCount(); count++) {
                executeRun(attempt, lease, FaultSet.EMPTY, RunMode.PROBING);
            }
        } catch (OutdatedRunException e) {
            // The next attempt must not take an unfinished start for a finished one.
            sandbox.markUnhealthy();
            throw e;
        }
    }

    @Override
    public void close() {
        gapTimer.cancel();
        clock.close();
        pool.close();
        exclusiveAccess.close();
    }
}
