package org.ldfi.campaign.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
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
    /** The value that the operator has set, before departures lower it. */
    private int minWorkers;

    private int departureCount;
    private int memberCountBeforeDepartures;
    private long lastJoinBeforeDeparturesMs;
    private long version;
    private int memberCount;

    Membership(MembershipRecord record) {
        record.getWorkersList().forEach(this::putRecord);
        minWorkers = record.getMinWorkers();
        version = record.getVersion();
        departureCount = record.getDepartureCount();
        memberCountBeforeDepartures = record.getMemberCountBeforeDepartures();
        lastJoinBeforeDeparturesMs = record.getLastJoinBeforeDeparturesMs();
    }

    /** Returns the members that a verdict needs. Each departure lowers it by one, down to half of the value that was set. */
    public int getMinWorkers() {
        return Math.max(minWorkers - departureCount, minWorkers - minWorkers / 2);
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

    /** Returns whether the worker is a member, and has not moved to another machine since it joined. */
    public boolean isMemberOnMachine(WorkerIdentity worker) {
        WorkerRecord record = recordsById.get(worker.getWorkerId());
        return record != null
                && isMember(record)
                && record.getWorker().getMachine().equals(worker.getMachine());
    }

    /** Returns whether this start of the worker has shut down, so that a poll from it can only be a late one. */
    public boolean hasLeft(WorkerIdentity worker) {
        WorkerRecord record = recordsById.get(worker.getWorkerId());
        return record != null
                && record.getState() == WorkerState.WORKER_STATE_LEFT
                && record.getWorker().equals(worker);
    }

    void initializeMinWorkers(int count) {
        if (minWorkers == 0) {
            minWorkers = count;
        }
    }

    void applyWorkerChange(WorkerRecord change, long timeMs) {
        WorkerRecord previous = getRecord(change.getWorker().getWorkerId());
        WorkerState state = previous.getState();
        boolean isNew = state != change.getState() || (isMember(change) && !isMemberOnMachine(change.getWorker()));
        if (state == WorkerState.WORKER_STATE_RETIRED || !isNew || hasLeft(change.getWorker())) {
            return;
        }
        boolean isDeparture = change.getIsDeparture() && isMember(previous);
        if (isDeparture && departureCount++ == 0) {
            memberCountBeforeDepartures = memberCount;
            lastJoinBeforeDeparturesMs = recordsById.values().stream()
                    .filter(Membership::isMember)
                    .mapToLong(WorkerRecord::getChangeTimeMs)
                    .max()
                    .orElseThrow();
        }
        if (isMember(previous) && wasReplacedBeforeDepartures(previous, change)) {
            memberCountBeforeDepartures--;
        }
        putRecord(change.toBuilder()
                .setIsDeparture(isDeparture)
                .setChangeTimeMs(timeMs)
                .build());
        if (isMember(change)) {
            // A worker under another name offsets a departure only if it does not replace an evicted one.
            int remainingCount = departureCount - (previous.getIsDeparture() ? 1 : 0);
            departureCount = Math.max(0, Math.min(remainingCount, memberCountBeforeDepartures - memberCount));
        }
    }

    /**
     * Returns whether {@code eviction} shows that {@link #memberCountBeforeDepartures} counts both a dead worker and its
     * replacement. That count never falls below {@link #minWorkers} this way, so a wrong guess cannot withhold verdicts.
     */
    private boolean wasReplacedBeforeDepartures(WorkerRecord member, WorkerRecord eviction) {
        return eviction.hasLastPollTimeMs()
                && Math.max(eviction.getLastPollTimeMs(), member.getChangeTimeMs()) < lastJoinBeforeDeparturesMs
                && memberCountBeforeDepartures > minWorkers;
    }

    void applyRequest(MembershipRequest request) {
        if (request.hasRetireWorkerId()) {
            retireWorker(request.getRetireWorkerId());
        } else if (request.getSetMinWorkers() >= 1) {
            minWorkers = request.getSetMinWorkers();
            departureCount = 0;
            version++;
        } else {
            throw new InputException("min_workers is " + request.getSetMinWorkers() + "; expected at least 1");
        }
    }

    MembershipRecord toRecord() {
        return MembershipRecord.newBuilder()
                .setMinWorkers(minWorkers)
                .setVersion(version)
                .setDepartureCount(departureCount)
                .setMemberCountBeforeDepartures(memberCountBeforeDepartures)
                .setLastJoinBeforeDeparturesMs(lastJoinBeforeDeparturesMs)
                .addAllWorkers(recordsById.values())
                .build();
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
        if (memberCount < getMinWorkers()) {
            minWorkers = Math.max(1, minWorkers - 1);
        }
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
