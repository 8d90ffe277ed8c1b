package org.ldfi.targets.services.run;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.CoverageGap;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.targets.coverage.GapKind;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.ResumeFailure;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.Sandbox;
import org.ldfi.targets.time.TimeSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the crash of the instances that the proxies have disconnected. At first their processes resume, since a check may read their
 * memory. A real crash would have lost that memory, so a run is repeated with a restart if it may have decided the outcome. Thread-safe.
 */
public final class CrashRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashRecovery.class);

    private final Set<RecoveryKey> restartKeys = new HashSet<>();

    private final Map<Sandbox, Map<RecoveryKey, Resume>> resumesByCopy = new HashMap<>();

    /** For each recovery that a failure has followed: how often its processes have resumed since. */
    private final Map<RecoveryKey, Integer> resumeCountsByKey = new HashMap<>();

    /** The {@code instances} that kept their processes in a recovery, and the value of {@link TimeSource#getNanos} at that time. */
    private record Resume(List<Instance> instances, long nanos) {}

    /** A restart may erase the violation that a failed check has seen, so such a run needs its own reason for one. */
    record RecoveryKey(Experiment experiment, boolean hasFailedCheck) {}

    /** Returns whether a disconnected instance has exited. That is no failure, since it has crashed already. */
    static boolean removeExitedProcesses(Sandbox sandbox) {
        List<Instance> exited = listDisconnectedInstances(sandbox).stream()
                .filter(instance -> hasExited(sandbox, instance))
                .toList();
        if (!exited.isEmpty()) {
            sandbox.getProcesses().stopInstances(exited);
        }
        return !exited.isEmpty();
    }

    /** Lets the disconnected instances of {@code sandbox} connect again. Returns those that have kept their process. */
    List<Instance> recoverInstances(Sandbox sandbox, RecoveryKey key) throws IOException, InterruptedException {
        List<Instance> instances = listDisconnectedInstances(sandbox);
        List<Instance> restarted = instances.stream()
                .filter(instance -> hasExited(sandbox, instance)
                        || (needsRestart(key) && sandbox.getProcesses().isRunning(instance)))
                .toList();
        List<Instance> resumed = instances.stream()
                .filter(instance -> !restarted.contains(instance))
                .toList();
        if (!resumed.isEmpty()) {
            recordResume(sandbox, key, resumed);
        }
        if (restarted.isEmpty()) {
            sandbox.getRegistry().getIsolation().endIsolation();
        } else {
            restartInstances(sandbox, restarted);
        }
        return resumed;
    }

    /**
     * Makes restarts of all recoveries in which a process of {@code sandbox} has resumed since its start. An instance that cannot
     * restart alone keeps its connections from now on. After their first {@code failure}, they keep resuming, to show whether that causes it.
     *
     * @throws ExclusiveLeaseRequiredException if there are any; it holds {@code failure}
     */
    public synchronized void requireRestarts(Sandbox sandbox, @Nullable Failure failure)
            throws ExclusiveLeaseRequiredException {
        Map<RecoveryKey, Resume> resumesByKey = resumesByCopy.remove(sandbox);
        if (resumesByKey == null) {
            return;
        }
        long startNanos = sandbox.getTime().getNanos() - sandbox.getAge().toNanos();
        resumesByKey.values().removeIf(resume -> resume.nanos() - startNanos < 0);
        Set<RecoveryKey> keys = resumesByKey.keySet();
        if (keys.isEmpty()) {
            return;
        }
        boolean isConfirmed = keys.stream().anyMatch(key -> resumeCountsByKey.getOrDefault(key, 0) == 1);
        if (failure == null || keys.stream().anyMatch(resumeCountsByKey::containsKey)) {
            resumesByKey.values().stream()
                    .flatMap(resume -> resume.instances().stream())
                    .filter(instance -> !sandbox.getProcesses().isRunning(instance) && !hasExited(sandbox, instance))
                    .forEach(instance -> sandbox.getRegistry().keepConnections(instance.name()));
            restartKeys.addAll(keys);
        }
        keys.forEach(key -> resumeCountsByKey.put(key, 0));
        sandbox.markUnhealthy();
        throw new ExclusiveLeaseRequiredException(failure == null ? null : new ResumeFailure(failure, isConfirmed));
    }

    /** Restarts the instances that have exited by themselves, as a supervisor would, unless they are in {@code restartedNames}, and adds them there. */
    public static void restartExitedInstances(Sandbox sandbox, Set<String> restartedNames)
            throws IOException, InterruptedException {
        List<Instance> exited = sandbox.getDeployment().instances().stream()
                .filter(instance -> !restartedNames.contains(instance.name()) && hasExited(sandbox, instance))
                .toList();
        if (exited.isEmpty() || sandbox.reportProcessFailure() == null) {
            return;
        }
        exited.forEach(instance -> restartedNames.add(instance.name()));
        try {
            restartInstances(sandbox, exited);
        } catch (InputException e) {
            // The state that the run has left can prevent the start, which is no error in the set-up.
            LOGGER.debug("{}", e.getMessage());
        } finally {
            sandbox.markUnhealthy();
        }
    }

    /** All other state stays. The old processes are isolated until they have ended, so their shutdown writes nothing. */
    private static void restartInstances(Sandbox sandbox, List<Instance> instances)
            throws IOException, InterruptedException {
        instances.forEach(instance -> sandbox.getProxies().setListening(instance.name(), false));
        sandbox.getProcesses().stopInstances(instances);
        sandbox.getProcesses().awaitClosedPorts(instances);
        sandbox.getRegistry().getIsolation().endIsolation();
        sandbox.beginRun();
        try {
            sandbox.getProcesses()
                    .startInstances(
                            instances, false, instance -> sandbox.getProxies().setListening(instance.name(), true));
        } finally {
            sandbox.endRun();
        }
    }

    /**
     * Runs the first {@code check} of a run.
     *
     * @throws ExclusiveLeaseRequiredException if it has failed without reaching its database, and a resumed process may not have reconnected
     */
    public @Nullable Failure runCheck(CheckRunner checks, CheckRunner.Check check)
            throws ExclusiveLeaseRequiredException, IOException, InterruptedException {
        long commandCount = check.sandbox().getRegistry().getOutsideCommandCount();
        Failure failure = checks.runCheck(check);
        if (failure != null
                && checks.usesTcpProxy()
                && commandCount == check.sandbox().getRegistry().getOutsideCommandCount()) {
            requireRestarts(check.sandbox(), failure);
        }
        return failure;
    }

    /** Describes the coverage gap of an {@code instance} that needs a restart and has no process of its own. */
    static CoverageGap describeGap(Instance instance) {
        return GapKind.RESENT_COMMANDS.createGap(
                instance.name(),
                "expect.command passed only after the crashed " + instance.name()
                        + " could resend its blocked commands, which a real crash loses",
                "Give that service a 'start' command of its own that stays in the foreground");
    }

    private synchronized boolean needsRestart(RecoveryKey key) {
        return restartKeys.contains(key);
    }

    private synchronized void recordResume(Sandbox sandbox, RecoveryKey key, List<Instance> instances) {
        resumeCountsByKey.computeIfPresent(key, (unused, count) -> count + 1);
        resumesByCopy
                .computeIfAbsent(sandbox, unused -> new HashMap<>())
                .put(key, new Resume(instances, sandbox.getTime().getNanos()));
    }

    private static boolean hasExited(Sandbox sandbox, Instance instance) {
        return instance.service().start() != null
                && !sandbox.getProcesses().isRunning(instance)
                && sandbox.getProcesses()
                        .findListeningInstances(List.of(instance))
                        .isEmpty();
    }

    private static List<Instance> listDisconnectedInstances(Sandbox sandbox) {
        Set<String> names = sandbox.getRegistry().getIsolation().listDisconnectedInstances();
        return sandbox.getDeployment().instances().stream()
                .filter(instance -> names.contains(instance.name()))
                .toList();
    }
}
