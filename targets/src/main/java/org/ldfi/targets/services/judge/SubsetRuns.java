package org.ldfi.targets.services.judge;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.TargetException;
import org.ldfi.targets.services.history.Baseline;
import org.ldfi.targets.services.judge.ExperimentJudge.AnswerMode;
import org.ldfi.targets.services.profile.RunCache.CallSite;
import org.ldfi.targets.services.profile.RunCache.ReachedPoints;
import org.ldfi.targets.services.run.ExperimentAttempt;
import org.ldfi.targets.services.run.ServiceEnvironment;

/**
 * Infers from the subsets of a fault set what its own runs cannot show: whether a fault that did not fire is unreachable, and which calls a crash
 * has refused. The {@code judge} runs each subset that this process has not seen.
 */
record SubsetRuns(ServiceEnvironment environment, ExperimentJudge judge, DelayedRuns delayedRuns) {
    /**
     * Returns whether runs explain why {@code fault} has not fired: a subset of the other faults reaches it, so its name is valid here,
     * and all the other faults together do not, or only by a stray retry.
     */
    boolean isUnreachable(ExperimentAttempt attempt, Fault fault)
            throws TargetException, IOException, InterruptedException {
        FaultSet otherFaults = attempt.experiment().faults().without(fault);
        if (!watchSubset(attempt, otherFaults)) {
            return false;
        }
        ReachedPoints reach = findReach(attempt, otherFaults);
        if (fault.isRefusal() && attempt.cache().routing.isRandomFallback(fault.getRealService())) {
            // The routing was unknown, so the set has had the repeats of a random one.
            return true;
        }
        if (reach != null && reach.reliablePoints().contains(fault)) {
            if (fault.isRefusal() && environment.pool.isReducible() && environment.pool.reduceToOneCopy()) {
                environment.invalidations.invalidateAnswers("the copies of the services call different replicas of "
                        + fault.getRealService() + "; only one runs from now on");
            }
            attempt.checkCurrent();
            return false;
        }
        List<FaultSet> subsets = new ArrayList<>(List.of(FaultSet.EMPTY));
        otherFaults
                .faults()
                .forEach(other -> subsets.addAll(
                        subsets.stream().map(faults -> faults.with(other)).toList()));
        for (FaultSet faults : subsets) {
            reach = findReach(attempt, faults);
            if (reach != null && containsLocation(reach.points(), fault)) {
                return true;
            }
        }
        for (FaultSet faults : subsets) {
            if (DelayedRuns.hasInstanceFault(faults)
                    && watchSubset(attempt, faults)
                    && containsLocation(
                            delayedRuns
                                    .getCoverage(attempt.experiment().withFaults(faults))
                                    .points(),
                            fault)) {
                return true;
            }
        }
        return delayedRuns.adoptReplicaHang(attempt.experiment().withFaults(otherFaults), fault);
    }

    /** A status or a cut can be injected with more parameters than are offered. */
    private static boolean containsLocation(Set<Fault> points, Fault fault) {
        return points.stream().anyMatch(point -> point.getLocation().equals(fault.getLocation()));
    }

    /** A refusal leaves no record, so only the set without it shows whether a delayed request calls its service. */
    void watchSubsets(ExperimentAttempt attempt, Baseline baseline)
            throws TargetException, IOException, InterruptedException {
        FaultSet faults = attempt.experiment().faults();
        for (Fault fault : faults.faults()) {
            if (fault.isRefusal()
                    && !environment.file.timing().lateWindow().isZero()
                    && !baseline.calledServices().contains(fault.getRealService())
                    && DelayedRuns.hasInstanceFault(faults.without(fault))) {
                watchSubset(attempt, faults.without(fault));
            }
        }
    }

    /** Returns the calls that a crashed instance has refused: those that it gets in the experiment without its crash. */
    List<CallSite> findRefusedCalls(ExperimentAttempt attempt)
            throws TargetException, IOException, InterruptedException {
        FaultSet faults = attempt.experiment().faults();
        List<CallSite> sites = new ArrayList<>();
        for (Fault fault : faults.faults().stream().filter(Fault::isRefusal).toList()) {
            Stream.ofNullable(findReach(attempt, faults.without(fault)))
                    .flatMap(reach -> ReachCollector.streamRefusedCalls(fault, reach))
                    .forEach(sites::add);
        }
        return sites;
    }

    /** Returns whether {@code faults} pass in this process. So far only another worker may have seen their late work and their delayed request. */
    private boolean watchSubset(ExperimentAttempt attempt, FaultSet faults)
            throws TargetException, IOException, InterruptedException {
        Experiment subset = attempt.experiment().withFaults(faults);
        if (!environment.settleTimes.hasPassed(subset)) {
            judge.judgeExperiment(subset, AnswerMode.TENTATIVE);
            attempt.checkCurrent();
        }
        return environment.settleTimes.hasPassed(subset);
    }

    /** Returns what the request of {@code attempt} reaches under {@code faults}, which run if necessary; null if they do not pass. */
    private @Nullable ReachedPoints findReach(ExperimentAttempt attempt, FaultSet faults)
            throws TargetException, IOException, InterruptedException {
        Experiment subset = attempt.experiment().withFaults(faults);
        if (attempt.cache().findReach(subset) == null) {
            judge.judgeExperiment(subset, AnswerMode.UNWATCHED);
        }
        attempt.checkCurrent();
        return attempt.cache().findReach(subset);
    }
}
