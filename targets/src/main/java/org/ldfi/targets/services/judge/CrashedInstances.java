package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.InputException;
import org.ldfi.model.ScopeLimit;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.history.Failure;
import org.ldfi.targets.services.history.Observation;
import org.ldfi.targets.services.process.Deployment.Instance;
import org.ldfi.targets.services.process.ExclusiveLeaseRequiredException;
import org.ldfi.targets.services.process.SandboxPool.Lease;
import org.ldfi.targets.services.profile.ProfileFact;
import org.ldfi.targets.services.run.RunMode;
import org.ldfi.targets.services.run.ServiceEnvironment;
import org.ldfi.targets.services.scenario.ScenarioExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the crashes of a run by new processes, which have lost their memory. */
record CrashedInstances(QuiescenceCheck watch, Lease lease) {
    private static final Logger LOGGER = LoggerFactory.getLogger(CrashedInstances.class);

    /** Returns the instances that {@code run} has crashed and that can restart alone. */
    List<Instance> listInstances(Observation run) {
        Set<String> names = run.findDownInstances();
        return lease.sandbox().getDeployment().instances().stream()
                .filter(instance -> names.contains(instance.name())
                        || names.contains(instance.service().name()))
                .filter(instance -> lease.sandbox().getProcesses().isRunning(instance))
                .filter(instance -> !watch.attempt().environment().getProfile().hasFailingRestart(instance.name()))
                .toList();
    }

    /** Returns how the start of {@code instances} fails, or null. With {@code isCrash}, their old processes get no shutdown. */
    @Nullable
    Failure restartInstances(List<Instance> instances, boolean isCrash)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        try {
            lease.sandbox().restartAlone(instances, isCrash);
            lease.sandbox().getProcesses().repeatFinishedStart();
        } catch (InputException e) {
            watch.attempt().checkCurrent();
            LOGGER.debug("{}", e.getMessage());
            lease.sandbox().markUnhealthy();
            // A start also fails if another process exits meanwhile.
            String exit = lease.sandbox().reportProcessFailure();
            if (exit != null && instances.stream().noneMatch(instance -> exit.contains("'" + instance.name() + "'"))) {
                return Failure.ofExit(exit);
            }
            return Failure.ofExit(instances.stream().map(Instance::name).collect(Collectors.joining(", "))
                    + " does not start again after its crash");
        }
        watch.attempt().environment().warmUp(watch.attempt(), lease);
        return null;
    }

    /** Returns whether one of {@code instances} does not start again after a run without faults either, as with a command that needs an empty scratch directory. */
    boolean learnFailingRestart(List<Instance> instances)
            throws ExclusiveLeaseRequiredException, TargetException, IOException, InterruptedException {
        ServiceEnvironment environment = watch.attempt().environment();
        new ScenarioExecutor(watch.attempt(), watch.baseline(), lease)
                .executeScenario(watch.createIsolatedRun(RunMode.PROBING).removeAllFaults());
        for (Instance instance : instances) {
            if (restartInstances(List.of(instance), false) != null) {
                environment.addFact(new ProfileFact.FailingRestart(instance.name()));
                environment.gaps.addLimit(new ScopeLimit(
                        "failing-restart",
                        instance.name(),
                        "the memory that " + instance.name()
                                + " loses in a crash, since a 'start' command fails unless the whole system restarts"));
                return true;
            }
        }
        return false;
    }
}
