package org.ldfi.targets.http;

import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Experiment;
import org.ldfi.model.LimitExceededException;
import org.ldfi.model.Results;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.CopyPool.LeaseKind;
import org.ldfi.targets.http.RunExecutor.DisturbedRunException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies of the system and everything learned about it, which all targets of one process share. Thread-safe. */
final class TestBed implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TestBed.class);
    private static final int MAX_DISTURBANCE_COUNT = 20;
    private static final int MAX_OVERSIZE_RUN_COUNT = 3;
    private static final long POLL_INTERVAL_MS = 100;

    final ServicesFile file;
    final CallNames names = new CallNames();
    final MessageMasks masks = new MessageMasks();
    final Behaviours behaviours;
    final Invalidations invalidations = new Invalidations();
    final FailureLog failures = new FailureLog();
    final UntracedCalls untraced = new UntracedCalls(invalidations);
    final BackgroundCommands backgroundCommands = new BackgroundCommands(names);
    final InterferenceCheck interference = new InterferenceCheck(this);
    final SingleFaultRepeater repeater = new SingleFaultRepeater(this);

    /** What the verdict must say about all runs. */
    final Set<String> notices = new ConcurrentSkipListSet<>();

    final SettleTimes settleTimes;
    final WatchTable watches;
    final CopyPool pool;
    final RunExecutor executor;

    private final Set<Experiment> experimentsWithExit = ConcurrentHashMap.newKeySet();
    /** Whether answers are given before their window has passed. */
    volatile boolean isDeferred;

    /** Whether a request without faults has failed after runs with faults. */
    volatile boolean hasBrokenRequest;

    private final Set<String> occasionalInstances = ConcurrentHashMap.newKeySet();
    private Knowledge knowledge = new Knowledge(0);

    /** Work on one copy of the system. */
    interface LeasedWork<T> {
        T perform(Lease lease) throws DisturbedRunException, TargetException, IOException, InterruptedException;
    }

    /** Names or settle times have changed, so the runs so far cannot be compared with new ones. */
    static final class OutdatedRunException extends RuntimeException {
        private static final long serialVersionUID = 1L;
    }

    TestBed(ServicesFile file) {
        HttpClient client = StepClient.createHttpClient();
        this.file = file;
        this.behaviours = new Behaviours(masks, file.expectation().command() != null);
        this.settleTimes = new SettleTimes(file.timing(), invalidations, failures);
        this.watches = new WatchTable(file.timing().lateWindow());
        this.pool = new CopyPool(file, names, client);
        this.executor = new RunExecutor(file, client, settleTimes, untraced, names);
    }

    /** Returns the knowledge of the current version, after taking account of the late calls so far. */
    synchronized Knowledge getKnowledge() {
        pool.listCopies().forEach(copy -> copy.getRegistry().pollLateCalls().forEach(settleTimes::addLateCall));
        int version = names.getVersion() + invalidations.getVersion();
        if (knowledge.version != version) {
            knowledge = new Knowledge(version);
            if (!isDeferred) {
                // The answers that were given have had their window, and the others are judged again.
                watches.clearRequirements();
            }
        }
        return knowledge;
    }

    void checkVersion(Knowledge used) {
        if (getKnowledge().version != used.version) {
            throw new OutdatedRunException();
        }
    }

    /** Waits for {@code duration}, unless {@code used} becomes outdated or the services are stopped first. */
    void awaitTime(Duration duration, Knowledge used) throws TargetException, InterruptedException {
        for (long endNanos = System.nanoTime() + duration.toNanos(); endNanos - System.nanoTime() > 0; ) {
            TimeUnit.NANOSECONDS.sleep(
                    Math.min(endNanos - System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS)));
            pool.checkOpen();
            checkVersion(used);
        }
    }

    /** Performs {@code work}, and again with an exclusive lease for as long as it is disturbed. */
    <T> T withLease(LeaseKind kind, LeasedWork<T> work) throws TargetException, IOException, InterruptedException {
        for (int count = 0; count < MAX_DISTURBANCE_COUNT; count++) {
            try (Lease lease = pool.acquireLease(kind == LeaseKind.SHARED && count > 0 ? LeaseKind.EXCLUSIVE : kind)) {
                return work.perform(lease);
            } catch (DisturbedRunException e) {
                pool.checkOpen();
            }
        }
        throw TargetException.ofInfrastructure(file.sourceName()
                + ": every run had new calls without the request's trace context; pass it on, or add 'ignore' globs");
    }

    /** Performs one run, and starts the watch for its late work. */
    Observation executeRun(Lease lease, Experiment experiment)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Observation observation = executeWithinLimits(lease, experiment);
        pool.checkOpen();
        LOGGER.debug(
                "the run of [{}] took {} ms; failure: {}; unexplained timeout: {}",
                experiment.faults(),
                TimeUnit.NANOSECONDS.toMillis(observation.entry().endNanos()),
                observation.failure(),
                observation.slowPath());
        if (observation.failure() != null
                && Results.PROCESS_EXITED.equals(observation.failure().result())) {
            experimentsWithExit.add(experiment);
        }
        if (!observation.isFinalFailure()) {
            watches.addRun(observation, behaviours.digestOutlines(observation));
        }
        return observation;
    }

    /** Cold or overloaded processes time out and retry at every level, which can exceed the limits of one run but not of the next. */
    private Observation executeWithinLimits(Lease lease, Experiment experiment)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        for (int runCount = 1; ; runCount++) {
            try {
                return executor.executeRun(lease, experiment, false);
            } catch (LimitExceededException e) {
                if (runCount == MAX_OVERSIZE_RUN_COUNT || !file.isStateless()) {
                    throw e;
                }
                LOGGER.debug("the run of [{}] is repeated: {}", experiment.faults(), e.getMessage());
            }
        }
    }

    /** Records what a run without faults shows that no run of its {@code baseline} did. */
    void recordUnusualRun(Observation run, Baseline baseline) {
        if (run.failure() != null && !run.hasDelaySymptom() && !run.hasStall()) {
            hasBrokenRequest = true;
            notices.add(
                    "some requests without faults failed soon after runs with faults. That counts against a fault set only if they still"
                            + " fail after late_window_ms; to test the very next request, give 'request' a second step");
        } else if (run.failure() == null && run.slowPath() == null) {
            Set<String> knownNames = baseline.runs().stream()
                    .flatMap(Observation::streamCalls)
                    .map(Call::callName)
                    .collect(Collectors.toSet());
            run.streamCalls()
                    .filter(call -> !knownNames.contains(call.callName()))
                    .forEach(call -> {
                        if (occasionalInstances.add(call.instance())
                                && !baseline.calledServices().contains(call.getService())) {
                            invalidations.invalidateAnswers(
                                    "only some later requests call " + call.instance() + ", which now gets faults too");
                        }
                        notices.add(RunNotes.UNTESTED_PREFIX + call.callName()
                                + " (only some later requests make that call, so it got no faults of its own)");
                    });
        }
    }

    /** Returns the instances with calls that are no attempts of the runs, but that a fault in the whole instance still meets. */
    List<String> listBypassedInstances() {
        Stream<String> polled = untraced.listBackgroundCalls().stream()
                .map(name -> file.getService(name.substring(0, name.indexOf('.'))))
                .filter(service -> !file.isEntry(service))
                .flatMap(service ->
                        IntStream.range(0, service.instances().size()).mapToObj(service::formatInstanceName));
        return Stream.of(names.listBypassedInstances().stream(), occasionalInstances.stream(), polled)
                .flatMap(Function.identity())
                .toList();
    }

    /** Returns whether a process has exited late: while its copy was idle, or in the run of an experiment that passes. */
    boolean pollLateExit(Knowledge used) throws IOException {
        boolean hasLateExit = experimentsWithExit.removeIf(experiment -> used.findReach(experiment) != null);
        for (SystemCopy copy : pool.listIdleCopies()) {
            hasLateExit |= copy.pollExit();
        }
        return hasLateExit;
    }

    /** Makes {@code used} outdated if {@code experiment}, whose answer was a pass, has a failure that nothing explains. */
    void invalidateByFailure(Experiment experiment, Knowledge used) {
        checkVersion(used);
        if (failures.countUnexplainedFailures(experiment) > 0 && !failures.isReported(experiment)) {
            repeater.removeExperiment(experiment);
            invalidations.invalidateAnswers("further runs of [" + experiment.faults() + "] contradict its answer ("
                    + failures.getReason(experiment) + ")");
            throw new OutdatedRunException();
        }
    }

    /** The last guard before a verdict: returns false, and invalidates the answers, if a pass has an unexplained failure. */
    boolean verifyPasses(Knowledge used) {
        try {
            failures.listUnreportedFailures().stream()
                    .filter(experiment -> used.findReach(experiment) != null)
                    .forEach(experiment -> invalidateByFailure(experiment, used));
            return true;
        } catch (OutdatedRunException e) {
            return false;
        }
    }

    /** Goes on with one copy, unless the file sets their number, and returns whether there were more. */
    boolean reduceToOneCopy() {
        boolean isReducible = pool.isReducible();
        if (isReducible) {
            recordInterference();
        }
        return isReducible;
    }

    /** Invalidates the answers so far, and goes on with one copy. Copies that share a database or a file disturb each other. */
    void recordInterference() {
        if (pool.reduceToOneCopy()) {
            failures.explainByInterference();
            invalidations.invalidateAnswers(
                    "the copies of the services disturbed each other, as if they shared state; only one runs from now on");
        }
    }

    /** Returns the calls of {@code names} that may still prove to be background traffic or late work. */
    List<String> findUnclassifiedCalls(Collection<String> names) {
        return untraced.findUnclassifiedCalls(names, file.timing().lateWindow());
    }

    /**
     * Handles calls without a trace context that arrived outside any run with faults. Unless they are background traffic,
     * they are late work of some run, probably one with a fault in the service that they call.
     */
    void classifyLateCalls(Lease lease, Collection<String> names) throws IOException, InterruptedException {
        List<String> unclassifiedCalls = findUnclassifiedCalls(names);
        if (!unclassifiedCalls.isEmpty()) {
            untraced.classifyCalls(
                    lease.copy(), unclassifiedCalls, file.timing().lateWindow());
            untraced.removeBackgroundCalls(unclassifiedCalls).forEach(settleTimes::addUntracedCall);
        }
    }

    /** Sends the requests that the services file counts as part of the start, unless the copy has had them. */
    void warmUp(Lease lease, Experiment faultFreeExperiment)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        for (int count = lease.copy().pollStart() ? file.warmUpCount() : 0; count > 0; count--) {
            executeRun(lease, faultFreeExperiment);
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
