package org.ldfi.campaign.state;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.CoverageCodec;
import org.ldfi.campaign.MachineIds;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.FailureWitnessRecord;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.model.Experiment;
import org.ldfi.model.ScopeLimit;
import org.ldfi.solver.Finding;

/**
 * The worker on which each experiment first failed: its <em>witness</em>. A control run does not show a breakage that
 * only a retry reaches, so a failure is confirmed on another machine than the witness's or, if no other machine can run
 * the target, on another worker.
 */
public final class FailureWitnesses {
    /** In a healthy cluster, a confirmation waits this long for a lost machine that would be more independent. */
    private static final long MACHINE_RETURN_TIMEOUT_MS = 300_000;

    private final TargetChecks targetChecks;
    private final Long2ObjectMap<WorkerIdentity> witnessesByKey = new Long2ObjectLinkedOpenHashMap<>();
    /** The experiments whose latest repeated failure was on their witness. */
    private final LongSet selfConfirmedKeys = new LongOpenHashSet();
    /** Each report has its own copy of an identity, and a campaign may have millions of failures. */
    private final Map<WorkerIdentity, WorkerIdentity> internedWorkers = new HashMap<>();

    /** How far apart two workers are, in increasing order. */
    private enum Separation {
        SAME_WORKER,
        SAME_MACHINE,
        /** Another machine with the same host name, or the same machine after a reboot. */
        SAME_HOST_NAME,
        OTHER_MACHINE
    }

    FailureWitnesses(List<FailureWitnessRecord> records, TargetChecks targetChecks) {
        this.targetChecks = targetChecks;
        for (FailureWitnessRecord record : records) {
            record.getExperimentKeysList().forEach(key -> witnessesByKey.put((long) key, record.getWorker()));
            selfConfirmedKeys.addAll(record.getSelfConfirmedKeysList());
        }
    }

    /** Returns a hash that is equal in every process. A collision only restricts where an experiment is confirmed. */
    public static long computeKey(Experiment experiment) {
        int scopeHash = Objects.hash(
                experiment.seed(),
                experiment.probeId(),
                experiment.request().attributes().toString());
        return (long) scopeHash << Integer.SIZE
                | Integer.toUnsignedLong(experiment.faults().toString().hashCode());
    }

    public @Nullable WorkerIdentity findWitness(long experimentKey) {
        return witnessesByKey.get(experimentKey);
    }

    /**
     * Returns whether no worker that can run the target is further from {@code witness} than {@code worker} is. The missing
     * workers of a degraded cluster count too, and one that has never joined may be on any machine.
     */
    public boolean mayConfirm(WorkerIdentity worker, WorkerIdentity witness, Membership membership, long timeMs) {
        Separation separation = findSeparation(worker, witness);
        if (separation == Separation.OTHER_MACHINE) {
            return true;
        }
        Stream<WorkerIdentity> lostOnOtherMachines = membership
                .streamWorkersLostAfter(timeMs - MACHINE_RETURN_TIMEOUT_MS)
                // The workers of an earlier release cannot return, and describe their machines differently.
                .filter(lost -> lost.getSearchVersion() == witness.getSearchVersion()
                        && !lost.getMachine().equals(witness.getMachine()));
        return !membership.hasUnknownWorkers()
                && Stream.concat(membership.streamNeededWorkers(), lostOnOtherMachines)
                        .noneMatch(other -> findSeparation(other, witness).compareTo(separation) > 0
                                && !targetChecks.isUnableToRun(other));
    }

    /** Returns whether every failure is confirmed as far from its witness among {@code others} as with {@code member} too. */
    public boolean isRedundant(WorkerIdentity member, List<WorkerIdentity> others) {
        List<WorkerIdentity> capable = others.stream()
                .filter(other -> !targetChecks.isUnableToRun(other))
                .toList();
        return capable.stream().anyMatch(other -> findSeparation(other, capable.get(0)) == Separation.OTHER_MACHINE)
                || capable.stream()
                                .filter(other -> findSeparation(other, member) == Separation.SAME_MACHINE)
                                .count()
                        >= 2;
    }

    /** Records a failure of {@code experiment} on {@code worker}, and returns false if another worker must repeat it. */
    boolean acceptFailure(Experiment experiment, WorkerIdentity worker, Membership membership, long timeMs) {
        long key = computeKey(experiment);
        WorkerIdentity witness = witnessesByKey.putIfAbsent(key, internedWorkers.computeIfAbsent(worker, same -> same));
        if (witness == null) {
            return true;
        }
        boolean isConfirmed = mayConfirm(worker, witness, membership, timeMs);
        if (isConfirmed) {
            recordConfirmation(key, worker, witness);
        }
        return isConfirmed;
    }

    /** Records that {@code worker} has repeated the failure on {@code witness} of the experiment with {@code key}. */
    void recordConfirmation(long key, WorkerIdentity worker, WorkerIdentity witness) {
        if (findSeparation(worker, witness) == Separation.SAME_WORKER
                && !worker.getMachine().equals(MachineIds.EMBEDDED)) {
            witnessesByKey.putIfAbsent(key, witness);
            selfConfirmedKeys.add(key);
        } else {
            selfConfirmedKeys.remove(key);
        }
    }

    /** Adds a scope limit for each worker that alone has seen some of the findings of {@code status}. */
    void fillStatus(CampaignStatus.Builder status) {
        if (selfConfirmedKeys.isEmpty()) {
            return;
        }
        Map<String, String> findingIdsByWorkerId = new LinkedHashMap<>();
        for (Finding finding : InheritedFindings.decodeFindings(status.getFindingsList())) {
            long key = computeKey(finding.experiment());
            if (selfConfirmedKeys.contains(key)) {
                findingIdsByWorkerId.merge(
                        witnessesByKey.get(key).getWorkerId(), finding.id(), (ids, id) -> ids + ", " + id);
            }
        }
        findingIdsByWorkerId.forEach((workerId, findingIds) -> status.getCoverageBuilder()
                .addLimits(CoverageCodec.encodeLimit(new ScopeLimit(
                        "single-worker",
                        workerId,
                        "a broken copy of the target on worker " + workerId + ": no other worker could confirm "
                                + findingIds))));
    }

    /** Returns the number of members that may confirm a failure on {@code witness}, up to the number that a task needs. */
    int countConfirmingMembers(WorkerIdentity witness, Membership membership, long timeMs) {
        return (int) membership
                .streamMembers()
                .filter(member -> mayConfirm(member, witness, membership, timeMs))
                .limit(FailedAttempts.REQUIRED_FAILURE_COUNT)
                .count();
    }

    /** Keeps the witnesses that have confirmed their own failures, whose findings the next search may inherit. */
    void clearWitnesses() {
        witnessesByKey.keySet().retainAll(selfConfirmedKeys);
        internedWorkers.clear();
    }

    List<FailureWitnessRecord> toRecords() {
        Map<WorkerIdentity, FailureWitnessRecord.Builder> records = new LinkedHashMap<>();
        for (Long2ObjectMap.Entry<WorkerIdentity> entry : witnessesByKey.long2ObjectEntrySet()) {
            FailureWitnessRecord.Builder record = records.computeIfAbsent(
                            entry.getValue(),
                            worker -> FailureWitnessRecord.newBuilder().setWorker(worker))
                    .addExperimentKeys(entry.getLongKey());
            if (selfConfirmedKeys.contains(entry.getLongKey())) {
                record.addSelfConfirmedKeys(entry.getLongKey());
            }
        }
        return records.values().stream()
                .map(FailureWitnessRecord.Builder::build)
                .toList();
    }

    private static Separation findSeparation(WorkerIdentity first, WorkerIdentity second) {
        if (first.getWorkerId().equals(second.getWorkerId())) {
            return Separation.SAME_WORKER;
        }
        if (first.getMachine().equals(second.getMachine())) {
            return Separation.SAME_MACHINE;
        }
        return MachineIds.getHostName(first.getMachine()).equals(MachineIds.getHostName(second.getMachine()))
                ? Separation.SAME_HOST_NAME
                : Separation.OTHER_MACHINE;
    }
}
