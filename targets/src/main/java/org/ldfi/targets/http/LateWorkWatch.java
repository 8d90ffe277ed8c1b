package org.ldfi.targets.http;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.CopyPool.LeaseKind;
import org.ldfi.targets.http.Observation.Failure;
import org.ldfi.targets.http.Recheck.LateFailure;
import org.ldfi.targets.http.RunClassifier.Sample;
import org.ldfi.targets.http.RunExecutor.DisturbedRunException;
import org.ldfi.targets.http.RunExecutor.HeldRun;
import org.ldfi.targets.http.RunExecutor.PassedCheck;
import org.ldfi.targets.http.TestBed.OutdatedRunException;
import org.ldfi.targets.http.WatchTable.Source;
import org.ldfi.targets.http.proxy.LateCall;

/**
 * Follows each behaviour that an answer relies on by the window for late work. There are two kinds of watch, and all run side by side:
 *
 * <ul>
 *   <li>After the faults have ended. Several runs share a copy, which then stays idle while their checks are repeated.
 *   <li>While the faults last, with a copy for each run. It is for the late work that no trace id links to its run.
 * </ul>
 *
 * Late work lengthens the {@link SettleTimes}, which invalidates the answers. Thread-safe.
 */
final class LateWorkWatch {
    /** The runs of a group follow one another before its window begins, and a further copy costs about as much as this many. */
    private static final int GROUP_SIZE = 8;

    /** These copies are usually there already. */
    private static final int MIN_GROUP_COUNT = 4;

    private final TestBed bed;
    private final Duration window;
    private final ReentrantLock lock = new ReentrantLock();
    private final Set<WatchKey> completedWatches = ConcurrentHashMap.newKeySet();
    private volatile boolean hasLateExit;
    private volatile boolean hasExpiringCheck;

    /** A watch stays valid in later searches, unless the waits of its run change. */
    private record WatchKey(Source source, SettleTimes.Waits waits, boolean keepsFaults) {}

    LateWorkWatch(TestBed bed) {
        this.bed = bed;
        this.window = bed.file.timing().lateWindow();
    }

    /**
     * Returns true when the window has passed for every answer, and the single faults have been repeated. Returns false as
     * soon as {@code knowledge} is outdated.
     *
     * @param onWait receives the duration of each wait
     */
    boolean awaitWindow(Knowledge knowledge, Consumer<Duration> onWait)
            throws TargetException, IOException, InterruptedException {
        lock.lockInterruptibly();
        try {
            List<Source> sources = window.isZero() ? List.of() : bed.watches.listSources();
            if (sources.isEmpty()
                    || !bed.pool.hasSpareCopies(MIN_GROUP_COUNT + bed.repeater.countPendingExperiments())) {
                bed.repeater.repeatExperiments(knowledge);
            }
            do {
                hasLateExit |= bed.pollLateExit(knowledge);
                bed.checkVersion(knowledge);
            } while (watchSources(sources, knowledge, onWait));
            classifyIdleCalls();
            bed.checkVersion(knowledge);
            return true;
        } catch (OutdatedRunException e) {
            return false;
        } catch (HiddenStateException e) {
            if (!bed.reduceToOneCopy()) {
                throw e;
            }
            return false;
        } finally {
            lock.unlock();
        }
    }

    /** Performs the watches that {@code sources} lack, and returns whether there were any. */
    private boolean watchSources(List<Source> sources, Knowledge knowledge, Consumer<Duration> onWait)
            throws TargetException, IOException, InterruptedException {
        List<Source> heldSources = sources.stream()
                .filter(source -> !source.isCombination() && needsHeldFaults(source) && !isCompleted(source, true))
                .toList();
        List<Source> openSources = sources.stream()
                .filter(source -> !isCompleted(source, false)
                        && (needsOwnRun(source) || !Duration.ZERO.equals(bed.watches.findRemainingTime(source))))
                .toList();
        boolean hasRepeats = bed.repeater.countPendingExperiments() > 0;
        List<Duration> remainingTimes = openSources.stream()
                .filter(source -> !needsOwnRun(source))
                .map(bed.watches::findRemainingTime)
                .filter(Objects::nonNull)
                .toList();
        // Any further run may restart a process, and so end the watches that the search's own runs have begun.
        if (heldSources.isEmpty() && !hasRepeats && remainingTimes.size() == openSources.size()) {
            Duration remaining =
                    remainingTimes.stream().max(Comparator.naturalOrder()).orElse(Duration.ZERO);
            onWait.accept(remaining);
            bed.awaitTime(remaining, knowledge);
            return !openSources.isEmpty();
        }
        onWait.accept(heldSources.isEmpty() && openSources.isEmpty() ? Duration.ZERO : window);
        try (TaskGroup tasks = new TaskGroup()) {
            splitSources(openSources).forEach(group -> tasks.submitTask(() -> watchGroup(group, knowledge, tasks)));
            heldSources.forEach(source -> tasks.submitTask(() -> watchHeldFaults(source, knowledge)));
            tasks.submitTask(() -> bed.repeater.repeatExperiments(knowledge));
            tasks.awaitTasks();
        }
        return true;
    }

    private boolean needsOwnRun(Source source) {
        return needsRecheck(source) || getsNewSystem(source) || (source.isPass() && bed.hasBrokenRequest);
    }

    private boolean needsRecheck(Source source) {
        return source.isPass() && bed.file.expectation().command() != null && !hasExpiringCheck;
    }

    /**
     * A plain TCP command and an exit carry no trace id, so only an otherwise idle copy shows their run. Only a check can see
     * what a late command has changed. A call after a fault in a TCP service may be caused by the end of that fault.
     */
    private boolean needsHeldFaults(Source source) {
        return hasLateExit
                || (bed.file.hasTcpService() && bed.file.expectation().command() != null)
                || bed.pool.listCopies().stream()
                        .map(SystemCopy::getRegistry)
                        .anyMatch(registry -> registry.hasRecoveryCall()
                                && registry.hasTcpFault(source.experiment().faults()));
    }

    private List<List<Source>> splitSources(List<Source> sources) {
        boolean canShare = bed.file.expectation().command() == null || bed.file.keepsStatePerRun();
        Map<Boolean, List<Source>> sourcesBySharing =
                sources.stream().collect(Collectors.partitioningBy(source -> canShare && !getsNewSystem(source)));
        List<Source> sharing = sourcesBySharing.getOrDefault(true, List.of());
        int groupCount =
                Math.max(1, Math.min(bed.pool.countUsableCopies() / 2, MIN_GROUP_COUNT + sharing.size() / GROUP_SIZE));
        Collection<List<Source>> groups = IntStream.range(0, sharing.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> index % groupCount, Collectors.mapping(sharing::get, Collectors.toList())))
                .values();
        return Stream.concat(
                        groups.stream(),
                        sourcesBySharing.getOrDefault(false, List.of()).stream().map(List::of))
                .toList();
    }

    /** On a single copy that would cost a window for each behaviour, so the verdict says that it was left out. */
    private boolean getsNewSystem(Source source) {
        boolean isNeeded = source.needsNewSystem() && !bed.file.isStateless();
        if (isNeeded && !bed.pool.hasSpareCopies(1)) {
            bed.notices.add(
                    "late work: with one copy of the services, it was awaited mostly after later requests, and not after first ones");
            return false;
        }
        return isNeeded;
    }

    /** Runs the first of {@code group} on a new system, and the others after it. Those that need a restart become another group. */
    private void watchGroup(List<Source> group, Knowledge knowledge, TaskGroup tasks)
            throws TargetException, IOException, InterruptedException {
        List<Baseline> baselines = new ArrayList<>();
        for (Source source : group) {
            baselines.add(BaselineRecorder.getBaseline(bed, knowledge, source.experiment()));
        }
        bed.withLease(LeaseKind.WATCH, lease -> {
            Map<Source, WatchKey> keysBySource = new HashMap<>();
            Map<PassedCheck, Source> sourcesByCheck = new HashMap<>();
            for (int index = 0; index < group.size(); index++) {
                Source source = group.get(index);
                WatchKey key = createKey(source, false);
                PhaseRunner runner = new PhaseRunner(bed, knowledge, baselines.get(index), source.experiment(), lease);
                int phase = source.getPhase(baselines.get(index));
                if (index == 0) {
                    showOnNewSystem(source, runner, phase);
                } else if (!showsSource(source, runner.runWithoutRestart(phase))) {
                    continue;
                }
                keysBySource.put(source, key);
                Stream.ofNullable(lease.copy().getPassedCheck())
                        .filter(check -> needsRecheck(source))
                        .forEach(check -> sourcesByCheck.put(check, source));
            }
            List<Source> otherSources = group.stream()
                    .filter(source -> !keysBySource.containsKey(source))
                    .toList();
            if (!otherSources.isEmpty()) {
                tasks.submitTask(() -> watchGroup(otherSources, knowledge, tasks));
            }
            long endNanos = System.nanoTime() + window.toNanos();
            Recheck recheck = new Recheck(bed.executor, sourcesByCheck.keySet(), window);
            for (LateFailure late; (late = recheck.awaitFailure(time -> bed.awaitTime(time, knowledge))) != null; ) {
                if (group.size() == 1) {
                    return addLateFailure(group.get(0), late, knowledge, baselines.get(0), lease);
                }
                // Another run may have caused the failure, so it must repeat on an idle copy.
                Source source = Objects.requireNonNull(sourcesByCheck.get(late.check()));
                bed.failures.addFailure(source.experiment(), late.failure(), "other runs had shared its copy");
                keysBySource.remove(source);
                tasks.submitTask(() -> watchGroup(List.of(source), knowledge, tasks));
            }
            bed.awaitTime(Duration.ofNanos(endNanos - System.nanoTime()), knowledge);
            hasLateExit |= lease.copy().pollExit();
            Failure lasting = findLastingFailure(lease, group.get(0));
            if (lasting != null) {
                recordLastingFailure(lasting, List.copyOf(keysBySource.keySet()), knowledge, tasks)
                        .forEach(keysBySource::remove);
            }
            return completedWatches.addAll(keysBySource.values());
        });
    }

    /** Returns how requests without faults fail, now that the system has had the window to recover; or null. */
    private @Nullable Failure findLastingFailure(Lease lease, Source source)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Failure failure = null;
        // The first requests may still meet closed connections, or a circuit breaker that is half open.
        for (int count = 0;
                count < RepeatPolicy.MAJORITY_RUN_COUNT
                        && bed.hasBrokenRequest
                        && lease.copy().isHealthy();
                count++) {
            failure = bed.executeRun(lease, BaselineRecorder.removeFaults(source.experiment()))
                    .failure();
            if (failure == null) {
                break;
            }
        }
        return failure;
    }

    /** Returns the sources that are watched again, each alone. One that was alone and had passed is no pass any more. */
    private List<Source> recordLastingFailure(
            Failure failure, List<Source> sources, Knowledge knowledge, TaskGroup tasks) {
        if (sources.size() > 1) {
            sources.forEach(source -> tasks.submitTask(() -> watchGroup(List.of(source), knowledge, tasks)));
            return sources;
        }
        for (Source source : sources.stream()
                .filter(Source::isPass)
                .filter(source -> source.experiment().faults().size() > 0)
                .toList()) {
            String reason = "after it, requests without faults keep failing: " + failure.reason();
            bed.failures.addFailure(source.experiment(), new Failure(Results.FAIL, reason, failure.remedy()), null);
            bed.invalidateByFailure(source.experiment(), knowledge);
        }
        return List.of();
    }

    /** Random routing and races can give a run other behaviours, so it has several tries. */
    private void showOnNewSystem(Source source, PhaseRunner runner, int phase)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        for (int runCount = 1; ; runCount++) {
            Observation run = runner.runWithoutState(phase);
            if (run.failure() != null && source.isPass()) {
                runner.verifyFailedPass(phase, run);
            } else if (run.failure() == null) {
                bed.failures.addSample(source.experiment(), new Sample(phase, run, null));
            }
            if (showsSource(source, run)) {
                return;
            }
            if (runCount == RepeatPolicy.MAJORITY_RUN_COUNT) {
                bed.notices.add("late work: a run of [" + source.experiment().faults()
                        + "] made calls that its repeats did not, so only the repeats were followed by the window");
                return;
            }
        }
    }

    private boolean showsSource(Source source, @Nullable Observation run) {
        return run != null
                && (run.failure() == null || !source.isPass())
                && bed.behaviours.digestOutlines(run).values().containsAll(bed.watches.getOutlines(source));
    }

    /**
     * Returns whether {@code late} is an effect of the faults. A check that fails as late after a run without faults reads state
     * that expires.
     */
    private boolean addLateFailure(Source source, LateFailure late, Knowledge knowledge, Baseline baseline, Lease lease)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Experiment experiment = late.check().experiment();
        if (experiment.faults().size() > 0) {
            new PhaseRunner(bed, knowledge, baseline, BaselineRecorder.removeFaults(experiment), lease)
                    .runWithoutState(0);
            Recheck control = new Recheck(
                    bed.executor,
                    Stream.ofNullable(lease.copy().getPassedCheck()).toList(),
                    late.delay());
            if (control.awaitFailure(time -> bed.awaitTime(time, knowledge)) == null) {
                bed.failures.addFailure(experiment, late.failure(), null);
                bed.settleTimes.addLateCheckFailure(experiment.faults(), late.delay());
                bed.invalidateByFailure(experiment, knowledge);
                // The set is flaky, and its runs already repeat the check for that long.
                return completedWatches.add(createKey(source, false));
            }
        }
        hasExpiringCheck = true;
        bed.notices.add("late work: expect.command also fails some time after a run without faults ("
                + late.failure().reason() + "), so it was not repeated in the window");
        return false;
    }

    private void watchHeldFaults(Source source, Knowledge knowledge)
            throws TargetException, IOException, InterruptedException {
        Experiment experiment = source.experiment();
        Baseline baseline = BaselineRecorder.getBaseline(bed, knowledge, experiment);
        bed.withLease(LeaseKind.WATCH, lease -> {
            WatchKey key = createKey(source, true);
            new PhaseRunner(bed, knowledge, baseline, experiment, lease)
                    .enterPhaseWithoutState(source.getPhase(baseline));
            HeldRun held = bed.executor.holdFaults(lease, experiment, time -> bed.awaitTime(time, knowledge));
            bed.classifyLateCalls(lease, held.untracedCalls());
            LateCall event = held.lateEvent();
            if (event != null
                    && !event.instance().isEmpty()
                    && bed.file.getService(Call.getService(event.instance())).isOpaque()) {
                bed.backgroundCommands.watchIdleCopy(lease.copy(), event, window);
            }
            bed.checkVersion(knowledge);
            if (event != null) {
                bed.settleTimes.addLateCall(event);
            }
            if (held.exit() != null) {
                bed.failures.addFailure(experiment, held.exit(), null);
            }
            bed.checkVersion(knowledge);
            return completedWatches.add(key);
        });
    }

    private void classifyIdleCalls() throws TargetException, IOException, InterruptedException {
        List<String> names = bed.findUnclassifiedCalls(bed.pool.listCopies().stream()
                .flatMap(copy -> copy.pollIdleCalls().stream())
                .distinct()
                .toList());
        if (!names.isEmpty()) {
            bed.withLease(LeaseKind.WATCH, lease -> {
                bed.classifyLateCalls(lease, names);
                return true;
            });
        }
    }

    private boolean isCompleted(Source source, boolean keepsFaults) {
        return completedWatches.contains(createKey(source, keepsFaults));
    }

    private WatchKey createKey(Source source, boolean keepsFaults) {
        return new WatchKey(source, bed.settleTimes.getWaits(source.experiment().faults()), keepsFaults);
    }
}
