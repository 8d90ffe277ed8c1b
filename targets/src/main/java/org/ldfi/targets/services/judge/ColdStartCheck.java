package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.Results;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.LeaseQueue.Priority;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.process.SandboxPool.LeaseKind;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.RunResult;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.state.FileScan;
import org.ldfi.targets.state.OutsideFiles;
import org.ldfi.targets.state.Overlay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tests whether a pass depends on files that earlier requests left outside the scratch directory. The experiment runs once more after a
 * <em>cold start</em>: in an {@link Overlay} that hides those files. If that run fails or makes a new call, every later start is cold, and
 * the experiment is judged again. journal/state-outside-scratch.md has the reasons. Thread-safe.
 */
final class ColdStartCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(ColdStartCheck.class);

    /** Each file that the system may require costs one start. */
    private static final int MAX_TESTED_FILE_COUNT = 8;

    private static final int MAX_LISTED_FILE_COUNT = 3;

    private final ServiceEnvironment environment;
    private final ReentrantLock probeLock = new ReentrantLock();
    private final Set<Experiment> probedRequests = new HashSet<>();
    private boolean hasProbed;
    /** Why cold starts are impossible, or null. */
    private volatile @Nullable String unavailableReason;

    ColdStartCheck(ServiceEnvironment environment) {
        this.environment = environment;
    }

    /** Ends {@code attempt} as outdated if its {@code passingRuns} depend on outside files. Opens a gap if that cannot be tested. */
    void verifyPass(ExperimentAttempt attempt, List<Observation> passingRuns)
            throws TargetException, IOException, InterruptedException {
        if (!environment.loggedFiles.mayHoldState()) {
            return;
        }
        OutsideFiles files = environment.pool.getOutsideFiles();
        environment.gaps.addLimit(
                new ScopeLimit(
                        "outside-files",
                        "",
                        "state in files outside the scratch directory whose writes ldfi did not see, such as those of an earlier campaign"));
        probeWrites(attempt);
        if (!files.isHiddenAtEveryStart() && !files.findStatePaths().isEmpty()) {
            if (performColdRuns(lease -> dependsOnFiles(attempt, lease, passingRuns))) {
                String description = formatPaths(files.findStatePaths());
                environment.loggedFiles.hideFiles(description);
                environment.notices.add(
                        "runs depend on files that earlier requests wrote outside the scratch directory, so the services started"
                                + " without them, and their further writes were discarded: "
                                + description);
                environment.invalidations.invalidateAttempts();
            } else if (unavailableReason != null) {
                openGap(files.findStatePaths().stream()
                        .filter(path -> !FileScan.isLog(path))
                        .toList());
            }
        }
        attempt.checkCurrent();
    }

    /** The gap has no subject, since each run may write a file with another name. */
    private void openGap(List<Path> paths) {
        if (!paths.isEmpty()) {
            environment.gaps.openGap(GapKind.OUTSIDE_STATE.createGap(
                    "",
                    "files outside the scratch directory were written while requests ran, and may hide a defect: "
                            + formatPaths(paths) + ". No run started without them, since " + unavailableReason,
                    "Keep such state in $LDFI_SCRATCH_DIRECTORY, or name logs *.log"));
        }
    }

    /** Once, learns what a request without faults writes to the temporary and home directories, where a scan would also find other programs' files. */
    private void probeWrites(ExperimentAttempt attempt) throws TargetException, IOException, InterruptedException {
        probeLock.lockInterruptibly();
        try {
            if (!hasProbed) {
                performColdRuns(lease -> executeColdRun(attempt, lease, FaultSet.EMPTY, Set.of()) != null);
                hasProbed = true;
            }
            // Such a file counts as state only if a request writes it again, since another program may have created it.
            Experiment faultFree = attempt.experiment().withoutFaults();
            Set<Path> earlierPaths =
                    probedRequests.contains(faultFree) ? Set.of() : environment.loggedFiles.listEarlierPaths();
            if (!earlierPaths.isEmpty()) {
                performColdRuns(lease -> executeColdRun(attempt, lease, FaultSet.EMPTY, earlierPaths) != null);
            }
            probedRequests.add(faultFree);
        } finally {
            probeLock.unlock();
        }
    }

    /** Returns the result of {@code work}, or false if there is an {@link #unavailableReason}. */
    private boolean performColdRuns(ServiceEnvironment.LeasedWork<Boolean> work)
            throws TargetException, IOException, InterruptedException {
        try {
            return unavailableReason == null
                    && environment.withLease(LeaseKind.EXCLUSIVE, Priority.REPEAT, lease -> {
                        boolean result;
                        try {
                            result = work.perform(lease);
                        } finally {
                            if (lease.sandbox().getProcesses().hasOverlay()) {
                                lease.sandbox().markUnhealthy();
                            }
                        }
                        // Idle services must not stay in an overlay, where other programs do not see their locks.
                        lease.sandbox().restartSystem();
                        return result;
                    });
        } catch (Overlay.UnavailableException e) {
            unavailableReason = "this machine allows no overlay in a mount namespace (" + e.getMessage() + ")";
            return false;
        }
    }

    private boolean dependsOnFiles(ExperimentAttempt attempt, Lease lease, List<Observation> passingRuns)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Set<String> callKeys = passingRuns.stream()
                .flatMap(run -> run.collectDistinctCalls().keySet().stream())
                .collect(Collectors.toSet());
        // The second run shows that neither a required file nor a stray timeout made the difference.
        return differsAfterColdStart(attempt, lease, callKeys)
                && excludeRequiredFiles(attempt, lease)
                && differsAfterColdStart(attempt, lease, callKeys);
    }

    private boolean differsAfterColdStart(ExperimentAttempt attempt, Lease lease, Set<String> callKeys)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        Set<Path> paths = environment.pool.getOutsideFiles().findStatePaths();
        if (paths.isEmpty()) {
            return false;
        }
        RunResult result = executeColdRun(attempt, lease, attempt.experiment().faults(), paths);
        return result == null
                || !awaitPass(attempt, result)
                || !callKeys.containsAll(result.run().collectDistinctCalls().keySet())
                || failsAfterRun(attempt, lease, result, paths);
    }

    /** Returns whether the late work of the cold {@code result} fails, or the next request does. A log seldom feeds late work, so it gets no window. */
    private boolean failsAfterRun(ExperimentAttempt attempt, Lease lease, RunResult result, Set<Path> hiddenPaths)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        if (attempt.experiment().faults().size() == 0) {
            return false;
        }
        Duration window = hiddenPaths.stream().allMatch(FileScan::isLog)
                ? Duration.ZERO
                : environment.file.timing().lateWindow();
        attempt.awaitTime(window);
        try {
            return lease.sandbox().reportProcessFailure() != null
                    || !environment
                            .untraced
                            .removeBackgroundCalls(lease.sandbox().pollIdleCalls())
                            .isEmpty()
                    || (!environment.getProfile().mayHaveExpiredCheck(attempt.experiment(), window)
                            && environment.executor.checks.runCheck(result.check()) != null)
                    || !awaitPass(attempt, environment.executeRun(attempt, lease, FaultSet.EMPTY, RunMode.PROBING));
        } catch (InputException e) {
            LOGGER.debug("the second request does not work without {}: {}", hiddenPaths, e.getMessage());
            attempt.checkCurrent();
            return true;
        }
    }

    /** Finds the files without which a request fails with no fault, such as a seeded database. Returns whether it passes without the others. */
    private boolean excludeRequiredFiles(ExperimentAttempt attempt, Lease lease)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        OutsideFiles files = environment.pool.getOutsideFiles();
        Set<Path> paths = files.findStatePaths();
        if (passesWithoutFaults(attempt, lease, paths)) {
            return true;
        }
        Set<Path> hiddenPaths = paths.stream().filter(files::isNew).collect(Collectors.toCollection(TreeSet::new));
        boolean hasPassed = passesWithoutFaults(attempt, lease, hiddenPaths);
        // A stray timeout must not end the cold starts, so a failure is repeated.
        if (!hasPassed && !passesWithoutFaults(attempt, lease, hiddenPaths)) {
            unavailableReason = "a request without faults fails in the overlay that hides them";
            return false;
        }
        paths.removeAll(hiddenPaths);
        for (Path path : paths.stream().limit(MAX_TESTED_FILE_COUNT).toList()) {
            hiddenPaths.add(path);
            if (!passesWithoutFaults(attempt, lease, hiddenPaths)) {
                hiddenPaths.remove(path);
            }
        }
        paths.removeAll(hiddenPaths);
        files.addRequiredPaths(paths);
        if (!paths.isEmpty()) {
            environment.gaps.addLimit(new ScopeLimit(
                    "required-files",
                    formatPaths(paths),
                    "state in files that the services write and cannot start without: " + formatPaths(paths)));
        }
        return true;
    }

    private boolean passesWithoutFaults(ExperimentAttempt attempt, Lease lease, Set<Path> hiddenPaths)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        RunResult result = executeColdRun(attempt, lease, FaultSet.EMPTY, hiddenPaths);
        return result != null && awaitPass(attempt, result);
    }

    /** Returns whether the run of {@code result} has passed, or only its check has failed and passes within the window. A cold run logs no failure. */
    private boolean awaitPass(ExperimentAttempt attempt, RunResult result)
            throws TargetException, IOException, InterruptedException {
        Failure failure = result.run().failure();
        return failure == null
                || (Results.CHECK_FAILED.equals(failure.result())
                        && !failure.isFinal()
                        && environment.executor.checks.awaitPass(attempt, result.check(), failure) == null);
    }

    /** Returns the first run after a start without {@code hiddenPaths}, or null if a command of the system fails. */
    private @Nullable RunResult executeColdRun(
            ExperimentAttempt attempt, Lease lease, FaultSet faults, Set<Path> hiddenPaths)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        try {
            Overlay overlay = lease.sandbox().restartInOverlay(hiddenPaths);
            FileScan startFiles = overlay.scanWrittenFiles();
            environment.warmUp(attempt, lease);
            RunResult result = environment.executeRun(attempt, lease, faults, RunMode.PROBING);
            environment
                    .pool
                    .getOutsideFiles()
                    .addWrittenFiles(overlay.scanWrittenFiles().findChangedFiles(startFiles));
            return result;
        } catch (InputException e) {
            LOGGER.debug("the system does not work without {}: {}", hiddenPaths, e.getMessage());
            attempt.checkCurrent();
            return null;
        }
    }

    private static String formatPaths(Collection<Path> paths) {
        return paths.stream().limit(MAX_LISTED_FILE_COUNT).map(Path::toString).collect(Collectors.joining(", "))
                + (paths.size() > MAX_LISTED_FILE_COUNT ? " and others" : "");
    }
}
