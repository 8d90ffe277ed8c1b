package org.ldfi.targets.http;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.TargetException;
import org.ldfi.targets.http.Deployment.AddressSwap;
import org.ldfi.targets.http.ExclusiveAccess.Action;
import org.ldfi.targets.http.ExperimentJudge.AnswerMode;

/**
 * Makes a crash fire if callers choose replicas by a hash of their addresses, and the process that named it had other ports. For that
 * experiment alone, the crashed replica swaps its address with the one that is called. Thread-safe.
 */
final class AddressRouting {
    private final TestBed bed;
    private final ExperimentJudge judge;

    /** The write lock is held while addresses are swapped. */
    private final ReadWriteLock addressLock = new ReentrantReadWriteLock(true);

    AddressRouting(TestBed bed, ExperimentJudge judge) {
        this.bed = bed;
        this.judge = judge;
    }

    /** As {@link ExperimentJudge#judgeExperiment}, with swapped addresses if only those give an outcome. */
    Evidence judgeExperiment(Experiment experiment, AnswerMode mode)
            throws TargetException, IOException, InterruptedException {
        Evidence evidence = performWithoutSwaps(() -> judge.judgeExperiment(experiment, mode));
        // A tentative set may crash a replica that only other faults lead to.
        if (!isFlaky(evidence)
                || (mode == AnswerMode.TENTATIVE && !bed.discoveries.isOnCluster() && !bed.isResumed.get())
                || performWithoutSwaps(() -> findSwap(experiment)).isEmpty()) {
            return evidence;
        }
        Evidence swappedEvidence =
                performLocked(addressLock.writeLock(), () -> judgeWithSwaps(experiment, mode, evidence));
        // The search of a cluster has seen the routing of other workers. With several keys, the crash may have met
        // other calls here.
        boolean isValid = swappedEvidence.nondeterminism() == null
                && !(Boolean.TRUE.equals(swappedEvidence.passed())
                        && bed.discoveries.isOnCluster()
                        && performWithoutSwaps(() -> usesSeveralReplicas(experiment)));
        return isValid ? swappedEvidence : evidence;
    }

    /** Performs {@code action} while no addresses are swapped. */
    <T> T performWithoutSwaps(Action<T> action) throws TargetException, IOException, InterruptedException {
        return performLocked(addressLock.readLock(), action);
    }

    private Evidence judgeWithSwaps(Experiment experiment, AnswerMode mode, Evidence flakyEvidence)
            throws TargetException, IOException, InterruptedException {
        Evidence evidence = flakyEvidence;
        Deque<AddressSwap> swaps = new ArrayDeque<>();
        bed.pool.forceSingleCopy(true);
        bed.invalidations.invalidateTrials();
        try {
            for (int count = 0; count < experiment.faults().countCrashes() && isFlaky(evidence); count++) {
                findSwap(experiment).ifPresent(swap -> {
                    swaps.push(swap);
                    swapAddresses(swap);
                });
                evidence = judge.judgeExperiment(experiment, mode);
            }
            return evidence;
        } finally {
            swaps.forEach(this::swapAddresses);
            bed.pool.forceSingleCopy(false);
        }
    }

    /** The baselines name the replicas that were called, so they must be recorded again. */
    private void swapAddresses(AddressSwap swap) {
        bed.pool.swapAddresses(swap);
        bed.invalidations.invalidateTrials();
    }

    /** Returns a crashed replica that {@code experiment} does not call without that crash, and a replica of its service that it calls. */
    private Optional<AddressSwap> findSwap(Experiment experiment)
            throws TargetException, IOException, InterruptedException {
        Set<String> crashedInstances = experiment.faults().collectSubjects(FaultKind.CRASH);
        for (String instance : crashedInstances) {
            ServicesFile.Service service = bed.file.getService(Call.getService(instance));
            if (service.instances().size() == 1
                    || service.instances().stream()
                            .anyMatch(addresses -> addresses.listen().getPort() != 0)) {
                continue;
            }
            List<String> calledInstances =
                    listCalledInstances(ExperimentJudge.removeFault(experiment, new Fault(FaultKind.CRASH, instance)));
            Optional<AddressSwap> swap = calledInstances.stream()
                    .filter(name -> Call.getService(name).equals(service.name()) && !crashedInstances.contains(name))
                    .map(name -> new AddressSwap(instance, name))
                    .findFirst();
            if (swap.isPresent() && !calledInstances.contains(instance)) {
                return swap;
            }
        }
        return Optional.empty();
    }

    /** Returns whether {@code experiment}, without one of its crashes, calls more than one replica of that service. */
    private boolean usesSeveralReplicas(Experiment experiment)
            throws TargetException, IOException, InterruptedException {
        for (String instance : experiment.faults().collectSubjects(FaultKind.CRASH)) {
            long replicaCount =
                    listCalledInstances(ExperimentJudge.removeFault(experiment, new Fault(FaultKind.CRASH, instance)))
                            .stream()
                            .filter(name -> Call.getService(name).equals(Call.getService(instance)))
                            .distinct()
                            .count();
            if (replicaCount > 1) {
                return true;
            }
        }
        return false;
    }

    /** Returns no instances if {@code experiment} does not pass. */
    private List<String> listCalledInstances(Experiment experiment)
            throws TargetException, IOException, InterruptedException {
        if (bed.getKnowledge().findReach(experiment) == null) {
            judge.judgeExperiment(experiment, AnswerMode.UNWATCHED);
        }
        return Stream.ofNullable(bed.getKnowledge().findReach(experiment))
                .flatMap(reach -> reach.sites().stream())
                .map(Knowledge.CallSite::instance)
                .toList();
    }

    private static boolean isFlaky(Evidence evidence) {
        return Objects.requireNonNull(evidence.notes()).flakiness() != null;
    }

    private static <T> T performLocked(Lock lock, Action<T> action)
            throws TargetException, IOException, InterruptedException {
        lock.lockInterruptibly();
        try {
            return action.perform();
        } finally {
            lock.unlock();
        }
    }
}
