package org.ldfi.targets.http;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultKind;
import org.ldfi.model.Results;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.CopyPool.Lease;
import org.ldfi.targets.http.Observation.Failure;
import org.ldfi.targets.http.RepeatPolicy.Decision;
import org.ldfi.targets.http.RunClassifier.VoidCause;
import org.ldfi.targets.http.RunExecutor.DisturbedRunException;
import org.ldfi.targets.http.ServicesFile.Service;

/**
 * Runs one experiment on one copy of the system, as if that had just started. Phase 0 is the first request after a start,
 * and phase n follows the n-th of the baseline's predecessors.
 *
 * <p>A run on used processes counts if each of them shows a {@linkplain Behaviours behaviour} that a newly started one has
 * shown. Otherwise those processes restart, and the run is repeated. journal/fresh-runs.md has the alternatives.
 */
final class PhaseRunner {

    private static final Set<FaultKind> DROP_KINDS = Set.of(FaultKind.DROP_REQUEST, FaultKind.DROP_RESPONSE);

    private final TestBed bed;
    private final Knowledge knowledge;
    private final Baseline baseline;
    private final Experiment experiment;
    private final Lease lease;
    private final SplittableRandom random;
    /** The instances that may hold state, and that ldfi can restart. */
    private final Set<String> suspectInstances;

    private @Nullable Observation previousRun;

    /** The latest run that failed on used processes only. Until new ones do the same, each run restarts its instances. */
    private @Nullable PhaseRun unverifiedFailure;

    /** The instances that were new in a first request that failed. Used ones may pass in their place, with the same behaviour. */
    private final Set<String> failedFirstInstances = new HashSet<>();

    /** A run, and the instances that were restarted for it. */
    private record PhaseRun(int phase, Observation run, Set<String> restarted) {}

    PhaseRunner(TestBed bed, Knowledge knowledge, Baseline baseline, Experiment experiment, Lease lease) {
        this.bed = bed;
        this.knowledge = knowledge;
        this.baseline = baseline;
        this.experiment = experiment;
        this.lease = lease;
        this.random = new SplittableRandom(experiment.seed());
        this.suspectInstances = lease.copy().getDeployment().instances().stream()
                .filter(instance -> isSuspect(bed.file, baseline, instance.service()))
                .map(Deployment.Instance::name)
                .collect(Collectors.toSet());
    }

    /** Returns whether runs may share a copy: none needs a restart, and none moves a cursor that another depends on. */
    static boolean canShareCopy(ServicesFile file, Baseline baseline) {
        return baseline.isUniform(true)
                && file.services().stream().noneMatch(service -> isSuspect(file, baseline, service));
    }

    /** A first request that differs from later ones disproves a promise of {@code stateless}. */
    private static boolean isSuspect(ServicesFile file, Baseline baseline, Service service) {
        return file.canRestart(service) && !(service.isStateless() && baseline.isUniform(false));
    }

    /** Adds rounds of runs to {@code tally} until it has a decision. */
    Decision runUntilDecided(Tally tally)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Decision decision = tally.getDecision();
        for (; decision == null; decision = tally.getDecision()) {
            runRound(tally);
            tally.endRound();
        }
        return decision;
    }

    /** Adds one round to an experiment that has passed, and returns the number of further passes. */
    int repeatPass() throws DisturbedRunException, TargetException, IOException, InterruptedException {
        return confirmPass(new Tally(bed, knowledge, baseline, experiment, 1, 0, false));
    }

    /** Decides an experiment anew that has passed, and has now failed in {@code run} on new processes. */
    void verifyFailedPass(int phase, Observation run)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Tally tally = new Tally(
                bed, knowledge, baseline, experiment, 1, bed.failures.countUnexplainedFailures(experiment), false);
        tally.addRun(phase, run, true);
        confirmPass(tally);
    }

    private int confirmPass(Tally tally)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        if (!runUntilDecided(tally).isPass()) {
            bed.invalidateByFailure(experiment, knowledge);
        }
        return tally.listSamples().size();
    }

    /** Adds one run of each phase, unless {@code tally} decides first. */
    private void runRound(Tally tally)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        int phaseCount = baseline.isUniform(true) && bed.file.isStateless()
                ? 1
                : 1 + baseline.predecessors().size();
        boolean restartsAll = tally.findUnfiredFault() != null && !baseline.isRandom();
        Set<String> firstInstances =
                new HashSet<>(restartsAll || bed.file.hasUnkeyedCheck() ? suspectInstances : findNewlyDelayedCallers());
        if (!firstInstances.isEmpty() || unverifiedFailure != null) {
            for (int phase = 0; phase < phaseCount; phase++) {
                addVerifiedRun(tally, phase, phase == 0 || restartsAll ? firstInstances : Set.of());
            }
            return;
        }
        // The later phases run first, on used processes, and show which of them the first phase must restart.
        List<PhaseRun> unverifiedRuns = new ArrayList<>();
        for (int phase = 1; phase < phaseCount && tally.getDecision() == null; phase++) {
            PhaseRun run = addRun(tally, phase, Set.of());
            firstInstances.addAll(findUnknownInstances(new PhaseRun(0, run.run(), Set.of())));
            if (!findUnknownInstances(run).isEmpty()) {
                unverifiedRuns.add(run);
            }
        }
        addVerifiedRun(tally, 0, firstInstances);
        for (PhaseRun run : unverifiedRuns) {
            Set<String> instances = findUnknownInstances(run);
            if (instances.isEmpty() && tally.getDecision() == null) {
                tally.addRun(run.phase(), run.run(), true);
            } else {
                addVerifiedRun(tally, run.phase(), instances);
            }
        }
    }

    /**
     * Returns the instances that wait for a call which no fault has delayed before. Their behaviour will be new, so a run on used
     * processes would spend their timeout in vain.
     */
    private Set<String> findNewlyDelayedCallers() {
        Observation faultFree = baseline.getFirstRun();
        Set<String> services = experiment.faults().faults().stream()
                .filter(fault ->
                        DROP_KINDS.contains(fault.kind()) && knowledge.delayedLocations.add(fault.getLocation()))
                .map(fault -> faultFree.findCallerService(fault.getLocation()))
                .collect(Collectors.toSet());
        boolean isCallerUnknown = services.contains(faultFree.entry().getService()) && hasUnknownCallers(faultFree);
        return suspectInstances.stream()
                .filter(instance -> isCallerUnknown || services.contains(Call.getService(instance)))
                .collect(Collectors.toSet());
    }

    /** Returns one run that gets no repeats, apart from one if a delay may have caused its failure. */
    Observation runOnce() throws DisturbedRunException, TargetException, IOException, InterruptedException {
        for (int runCount = 1; ; runCount++) {
            if (bed.file.isStateless()) {
                restartInstances(Set.of(), false);
            } else if (baseline.isUniform(false) || experiment.faults().hashCode() % 2 == 0) {
                enterPhase(1, Set.of(), false);
            } else {
                enterPhase(0, Set.of(), true);
            }
            Observation run = bed.executor.executeRun(lease, experiment, true);
            bed.pool.checkOpen();
            if (runCount > 1
                    || run.failure() == null
                    || new RunClassifier(Set.of()).classifyRun(0, run, true).isCounted()) {
                return run;
            }
        }
    }

    /** Brings the system into the state of {@code phase}, with a whole restart if any instance may hold state. */
    void enterPhaseWithoutState(int phase)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        enterPhase(phase, Set.of(), !suspectInstances.isEmpty());
    }

    Observation runWithoutState(int phase)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        enterPhaseWithoutState(phase);
        return bed.executeRun(lease, experiment);
    }

    /** Runs the experiment on the processes as they are, or returns null if they are far from the state of {@code phase}. */
    @Nullable
    Observation runWithoutRestart(int phase)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        if ((phase == 0 && !baseline.isUniform(false)) || findStateDifference(Math.max(1, phase), true) != null) {
            return null;
        }
        Observation run = bed.executeRun(lease, experiment);
        if (run.failure() != null) {
            boolean isUnexplained = !run.hasDelaySymptom() && !run.hasStall() && isSystemIntact();
            bed.failures.addFailure(experiment, run.failure(), isUnexplained ? null : "other runs had shared its copy");
        }
        return run;
    }

    /** Restarts {@code firstInstances}, and adds runs to {@code tally} until one needs no further restart. */
    void addVerifiedRun(Tally tally, int phase, Set<String> firstInstances)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Set<String> instances = new HashSet<>(firstInstances);
        instances.addAll(phase == 0 ? failedFirstInstances : Set.of());
        if (unverifiedFailure != null) {
            instances.addAll(findUnknownInstances(unverifiedFailure));
        }
        boolean isVerified = false;
        while (!isVerified && tally.getDecision() == null) {
            Set<String> unknownInstances = findUnknownInstances(addRun(tally, phase, instances));
            instances.addAll(unknownInstances);
            isVerified = unknownInstances.isEmpty();
        }
    }

    /** Adds runs to {@code tally} until one is not void by a delay, and returns the last. */
    private PhaseRun addRun(Tally tally, int phase, Set<String> instances)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        while (true) {
            Set<String> restarted =
                    enterPhase(phase, instances, !instances.isEmpty() && instances.containsAll(suspectInstances));
            Observation run = bed.executeRun(lease, experiment);
            bed.names.separateRacingCalls(run.entry(), run.hasStall());
            if (previousRun != null) {
                bed.names.learnMasks(previousRun, run);
            }
            previousRun = run;
            bed.checkVersion(knowledge);
            knowledge.addBehaviours(phase == 0, bed.behaviours.digestBehaviours(run), restarted);
            if (run.failure() != null && restarted.containsAll(suspectInstances)) {
                knowledge.verifiedFailures.add(experiment);
            }
            PhaseRun result = new PhaseRun(phase, run, restarted);
            Map<String, UUID> unchecked = findUncheckedCombination(result);
            if (!unchecked.isEmpty() && restarted.containsAll(unchecked.keySet())) {
                knowledge.checkedCombinations.add(Set.copyOf(unchecked.values()));
            }
            failedFirstInstances.addAll(phase == 0 && run.failure() != null ? restarted : Set.of());
            VoidCause cause = tally.addRun(
                            phase, run, findUnknownInstances(result).isEmpty())
                    .voidCause();
            if (cause == VoidCause.USED_PROCESS && run.failure() != null) {
                unverifiedFailure = result;
                if (isSystemIntact()) {
                    tally.addStateFailure(run.failure());
                }
            }
            if (cause == null || !cause.isDelay() || tally.getDecision() != null) {
                return result;
            }
        }
    }

    /** Returns whether a request without faults passes now. If not, earlier faults have broken the system. */
    private boolean isSystemIntact() throws DisturbedRunException, TargetException, IOException, InterruptedException {
        if (!lease.copy().isHealthy()) {
            return false;
        }
        Observation run = bed.executeRun(lease, BaselineRecorder.removeFaults(experiment));
        bed.recordUnusualRun(run, baseline);
        return run.failure() == null;
    }

    /** Restarts what is asked for, brings the system into the state of {@code phase}, and returns what it restarted. */
    private Set<String> enterPhase(int phase, Set<String> instances, boolean restartsAll)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        if (phase == 0) {
            // What cannot be restarted is at least checked.
            boolean hasUncheckedService = bed.file.services().stream()
                    .anyMatch(service -> !service.isStateless() && !bed.file.canRestart(service));
            if (hasUncheckedService && lease.copy().isHealthy()) {
                enterPhase(1, Set.of(), false);
            }
            return restartInstances(instances, restartsAll);
        }
        Set<String> restarted = restartInstances(instances, restartsAll);
        String difference = findStateDifference(phase, true);
        if (difference != null) {
            restarted = restartInstances(suspectInstances, false);
            difference = findStateDifference(phase, true);
        }
        if (difference != null) {
            restarted = restartInstances(Set.of(), true);
            difference = findStateDifference(phase, true);
        }
        difference = difference == null ? null : findStateDifference(phase, false);
        if (difference != null) {
            throw new HiddenStateException("with no fault injected, " + difference);
        }
        if (baseline.isRandom()) {
            advanceCursors();
        }
        return restarted;
    }

    /**
     * Round robin looks random when anything else varies too. A random number of requests keeps the runs from meeting
     * its cursor at the same position every time.
     */
    private void advanceCursors() throws DisturbedRunException, TargetException, IOException, InterruptedException {
        int replicaCount = baseline.rotatingServices().stream()
                .mapToInt(service -> bed.file.getService(service).instances().size())
                .max()
                .orElse(1);
        for (int count = random.nextInt(replicaCount); count > 0; count--) {
            bed.executeRun(lease, BaselineRecorder.removeFaults(experiment));
        }
    }

    private Set<String> restartInstances(Set<String> instances, boolean restartsAll)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        boolean isWholeSystem = restartsAll || !lease.copy().isHealthy();
        if ((isWholeSystem || !instances.isEmpty()) && !lease.isExclusive()) {
            throw new DisturbedRunException();
        }
        Set<String> restarted =
                isWholeSystem ? lease.copy().restartSystem() : lease.copy().restartInstances(instances);
        bed.warmUp(lease, BaselineRecorder.removeFaults(experiment));
        return restarted;
    }

    /**
     * Sends requests without faults until one is like the predecessor of {@code phase}, and returns null. If none is,
     * returns how the last one differed. Unless {@code isExact}, any run of the baseline will do, on any replicas.
     */
    private @Nullable String findStateDifference(int phase, boolean isExact)
            throws DisturbedRunException, TargetException, IOException, InterruptedException {
        Observation expected = baseline.predecessors().get(phase - 1);
        String difference = "a process went down";
        for (int count = 0;
                count <= baseline.predecessors().size() + 1 && lease.copy().isHealthy();
                count++) {
            Observation run = bed.executeRun(lease, BaselineRecorder.removeFaults(experiment));
            bed.names.learnMasks(expected, run);
            bed.classifyLateCalls(lease, run.untracedCalls());
            bed.checkVersion(knowledge);
            boolean matches = (isExact && !baseline.isRandom())
                    ? run.getShape(true).equals(expected.getShape(true))
                    : baseline.containsShape(run) || (!isExact && baseline.isRandom() && run.failure() == null);
            if (matches) {
                return null;
            }
            bed.recordUnusualRun(run, baseline);
            difference = expected.describeDifference(run);
        }
        return difference;
    }

    /** Returns the instances that must restart before {@code result} counts: no newly started one has shown what they did. */
    private Set<String> findUnknownInstances(PhaseRun result) {
        Observation run = result.run();
        Failure failure = run.failure();
        Set<String> instances = new HashSet<>();
        bed.behaviours.digestBehaviours(run).forEach((instance, behaviour) -> {
            if (!knowledge.hasBehaviour(result.phase() == 0, behaviour)) {
                instances.add(instance);
            }
        });
        // A check may read what an earlier run has left in any service.
        boolean hasNewCheckFailure = failure != null
                && Results.CHECK_FAILED.equals(failure.result())
                && !failure.isFinal()
                && !knowledge.verifiedFailures.contains(experiment);
        if (hasNewCheckFailure
                || (hasUnknownCallers(run) && instances.contains(run.entry().instance()))) {
            instances.addAll(suspectInstances);
        }
        instances.addAll(findUncheckedCombination(result).keySet());
        instances.retainAll(suspectInstances);
        // An exit may be the late work of an earlier run, also in a service without state.
        if (failure != null && Results.PROCESS_EXITED.equals(failure.result())) {
            lease.copy().listRestartableInstances().forEach(instance -> instances.add(instance.name()));
        }
        instances.removeAll(result.restarted());
        return instances;
    }

    /**
     * A behaviour does not show all that an instance does, such as a header or a write to a file, and a caller or a check sees
     * several instances at once. So a pass of a first request needs new processes wherever the faults have changed a behaviour,
     * once for each combination. Returns those
     * behaviours by instance, or nothing if that has happened.
     */
    private Map<String, UUID> findUncheckedCombination(PhaseRun result) {
        if (result.phase() > 0 || result.run().failure() != null || suspectInstances.isEmpty()) {
            return Map.of();
        }
        Map<String, UUID> outlines = new HashMap<>(bed.behaviours.digestOutlines(result.run()));
        outlines.keySet().retainAll(suspectInstances);
        outlines.values()
                .removeAll(Set.copyOf(
                        bed.behaviours.digestOutlines(baseline.getFirstRun()).values()));
        return knowledge.checkedCombinations.contains(Set.copyOf(outlines.values())) ? Map.of() : outlines;
    }

    /** Calls whose parent is unknown count as the entry service's, but any service may have made them. */
    private boolean hasUnknownCallers(Observation run) {
        return bed.file.steps().stream()
                        .anyMatch(step -> !step.service().equals(run.entry().getService()))
                || run.entry().children().stream()
                        .anyMatch(call -> !run.entry().instance().equals(call.callerInstance()));
    }
}
