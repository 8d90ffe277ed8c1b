package org.ldfi.campaign.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ldfi.campaign.proto.FleetEvent.Kind;
import org.ldfi.campaign.proto.MembershipRecord;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.WorkerIdentity;
import org.ldfi.campaign.proto.WorkerRecord;
import org.ldfi.campaign.proto.WorkerState;
import org.ldfi.model.InputException;

/** The logged workers, and how many of them must be live for a verdict. */
public final class Membership {
    /** Beyond this many records, the oldest of a worker that was evicted or has left is forgotten. */
    private static final int MAX_RECORD_COUNT = 10_000;

    private final Map<String, WorkerRecord> recordsById = new LinkedHashMap<>();
    private Fleet fleet;
    private long restoreId;
    private long version;
    private int memberCount;

    Membership(MembershipRecord record) {
        record.getWorkersList().forEach(this::putRecord);
        fleet = new Fleet(record, memberCount);
        version = record.getVersion();
        restoreId = record.getRestoreId();
    }

    /** Returns the members that a verdict needs. Each departure lowers it by one, down to half of the value that was set. */
    public int getMinWorkers() {
        return fleet.getMinWorkers();
    }

    /** Returns a number that changes with the members and with {@link #getMinWorkers}. */
    public long getVersion() {
        return version;
    }

    /** Returns the number of workers that have joined and have not been removed. */
    public int getMemberCount() {
        return memberCount;
    }

    public Collection<WorkerRecord> getRecords() {
        return Collections.unmodifiableCollection(recordsById.values());
    }

    public Stream<WorkerIdentity> streamMembers() {
        return recordsById.values().stream().filter(Membership::isMember).map(WorkerRecord::getWorker);
    }

    /** Returns whether the last change of the worker, such as its join, was logged after the cluster time {@code timeMs}. */
    boolean hasChangedAfter(String workerId, long timeMs) {
        return getRecord(workerId).getChangeTimeMs() > timeMs;
    }

    public WorkerState getState(String workerId) {
        return getRecord(workerId).getState();
    }

    /** Returns whether this start of the worker is a member. */
    public boolean hasJoined(WorkerIdentity worker) {
        WorkerRecord record = getRecord(worker.getWorkerId());
        return isMember(record) && record.getWorker().equals(worker);
    }

    /** Streams the members and, while they are fewer than {@link #getMinWorkers}, all others that may return. */
    Stream<WorkerIdentity> streamNeededWorkers() {
        return memberCount < getMinWorkers() ? streamUnretiredRecords().map(WorkerRecord::getWorker) : streamMembers();
    }

    /** Streams the workers that were evicted, or stopped without a departure, after the cluster time {@code timeMs}. */
    Stream<WorkerIdentity> streamWorkersLostAfter(long timeMs) {
        return streamUnretiredRecords()
                .filter(record -> !isMember(record) && !record.getIsDeparture() && record.getChangeTimeMs() > timeMs)
                .map(WorkerRecord::getWorker);
    }

    /** Returns whether a verdict needs workers that have never joined. */
    boolean hasUnknownWorkers() {
        return memberCount < getMinWorkers() && streamUnretiredRecords().count() < getMinWorkers();
    }

    /** Returns whether this start of the worker has shut down, so that a poll from it can only be a late one. */
    public boolean hasLeft(WorkerIdentity worker) {
        WorkerRecord record = recordsById.get(worker.getWorkerId());
        return record != null
                && record.getState() == WorkerState.WORKER_STATE_LEFT
                && record.getWorker().equals(worker);
    }

    void initializeMinWorkers(int count) {
        if (getMinWorkers() == 0) {
            fleet.setMinWorkers(count);
        }
    }

    /** Forgets the workers and the {@code min_workers} of another cluster, once for each {@code newRestoreId} but 0. */
    void applyRestore(long newRestoreId, int minWorkers) {
        if (newRestoreId != 0 && newRestoreId != restoreId) {
            restoreId = newRestoreId;
            recordsById.clear();
            memberCount = 0;
            version++;
            fleet = new Fleet(MembershipRecord.getDefaultInstance(), 0);
            fleet.setMinWorkers(minWorkers);
        }
    }

    /**
     * As {@link #applyRestore}, for a backup that may be this cluster's own. Its retirements and a larger {@code min_workers} stay. As
     * in {@code retire}, each of {@code configuredIds} that is retired lowers {@code minWorkers} by one if too few of them remain.
     */
    void applyAmbiguousRestore(long newRestoreId, int minWorkers, List<String> configuredIds) {
        List<WorkerRecord> retiredRecords = recordsById.values().stream()
                .filter(record -> record.getState() == WorkerState.WORKER_STATE_RETIRED)
                .toList();
        if (newRestoreId != restoreId) {
            int retiredCount = (int) configuredIds.stream()
                    .filter(id -> getState(id) == WorkerState.WORKER_STATE_RETIRED)
                    .count();
            int spareCount = Math.max(0, configuredIds.size() - minWorkers);
            int loweredMinWorkers = minWorkers - Math.max(0, retiredCount - spareCount);
            int currentMinWorkers = Math.max(loweredMinWorkers, getMinWorkers());
            // A departure lowers the value only until a further worker joins.
            int fullMinWorkers = Math.max(currentMinWorkers, fleet.toRecord().getMinWorkers());
            applyRestore(newRestoreId, fullMinWorkers);
            fleet = new Fleet(
                    MembershipRecord.newBuilder()
                            .setMinWorkers(fullMinWorkers)
                            .setDepartureCount(fullMinWorkers - currentMinWorkers)
                            .build(),
                    0);
            retiredRecords.forEach(this::putRecord);
        }
    }

    void applyWorkerChange(WorkerRecord change, long timeMs) {
        WorkerIdentity worker = change.getWorker();
        WorkerRecord previous = getRecord(worker.getWorkerId());
        boolean isNew = previous.getState() != change.getState() || (isMember(change) && !hasJoined(worker));
        if (previous.getState() == WorkerState.WORKER_STATE_RETIRED || !isNew || hasLeft(worker)) {
            return;
        }
        boolean isDeparture = change.getIsDeparture() && isMember(previous);
        putRecord(change.toBuilder()
                .setIsDeparture(isDeparture)
                .setChangeTimeMs(timeMs)
                .build());
        if (isMember(change) && !isMember(previous)) {
            fleet.addEvent(previous.getIsDeparture() ? Kind.KIND_RETURN : Kind.KIND_JOIN, timeMs, timeMs);
        } else if (isMember(previous) && !isMember(change)) {
            long endMs = change.hasLastPollTimeMs()
                    ? Math.max(change.getLastPollTimeMs(), previous.getChangeTimeMs())
                    : timeMs;
            fleet.addEvent(isDeparture ? Kind.KIND_DEPARTURE : Kind.KIND_LOSS, endMs, timeMs);
        }
    }

    void applyRequest(MembershipRequest request) {
        if (request.hasRetireWorkerId()) {
            retireWorker(request.getRetireWorkerId());
        } else if (request.getSetMinWorkers() >= 1) {
            fleet.setMinWorkers(request.getSetMinWorkers());
            version++;
        } else {
            throw new InputException("min_workers is " + request.getSetMinWorkers() + "; expected at least 1");
        }
    }

    MembershipRecord toRecord() {
        return fleet.toRecord()
                .setVersion(version)
                .setRestoreId(restoreId)
                .addAllWorkers(recordsById.values())
                .build();
    }

    private Stream<WorkerRecord> streamUnretiredRecords() {
        return recordsById.values().stream().filter(record -> record.getState() != WorkerState.WORKER_STATE_RETIRED);
    }

    private WorkerRecord getRecord(String workerId) {
        return recordsById.getOrDefault(workerId, WorkerRecord.getDefaultInstance());
    }

    private void retireWorker(String workerId) {
        WorkerRecord record = recordsById.get(workerId);
        if (record == null) {
            throw new InputException("unknown worker '" + workerId + "'");
        }
        if (record.getState() == WorkerState.WORKER_STATE_RETIRED) {
            return;
        }
        putRecord(record.toBuilder().setState(WorkerState.WORKER_STATE_RETIRED).build());
        fleet.retireWorker(isMember(record));
    }

    private void putRecord(WorkerRecord record) {
        WorkerRecord previous = recordsById.put(record.getWorker().getWorkerId(), record);
        memberCount += (isMember(record) ? 1 : 0) - (previous != null && isMember(previous) ? 1 : 0);
        version++;
        if (recordsById.size() > MAX_RECORD_COUNT) {
            recordsById.values().stream()
                    .filter(other -> !isMember(other) && other.getState() != WorkerState.WORKER_STATE_RETIRED)
                    .findFirst()
                    .ifPresent(oldest -> recordsById.remove(oldest.getWorker().getWorkerId()));
        }
    }

    private static boolean isMember(WorkerRecord record) {
        return record.getState() == WorkerState.WORKER_STATE_LIVE;
    }
}
