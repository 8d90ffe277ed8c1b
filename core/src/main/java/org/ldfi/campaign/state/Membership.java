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
    private int minWorkers;
    private long version;
    private int memberCount;

    Membership(MembershipRecord record) {
        record.getWorkersList().forEach(this::putRecord);
        minWorkers = record.getMinWorkers();
        version = record.getVersion();
    }

    public int getMinWorkers() {
        return minWorkers;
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

    public WorkerState getState(String workerId) {
        return recordsById
                .getOrDefault(workerId, WorkerRecord.getDefaultInstance())
                .getState();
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

    void applyWorkerChange(WorkerRecord change) {
        WorkerState state = getState(change.getWorker().getWorkerId());
        boolean isNew = state != change.getState() || (isMember(change) && !isMemberOnMachine(change.getWorker()));
        if (state != WorkerState.WORKER_STATE_RETIRED && isNew && !hasLeft(change.getWorker())) {
            putRecord(change);
        }
    }

    void applyRequest(MembershipRequest request) {
        if (request.hasRetireWorkerId()) {
            retireWorker(request.getRetireWorkerId());
        } else if (request.getSetMinWorkers() >= 1) {
            minWorkers = request.getSetMinWorkers();
            version++;
        } else {
            throw new InputException("min_workers is " + request.getSetMinWorkers() + "; expected at least 1");
        }
    }

    MembershipRecord toRecord() {
        return MembershipRecord.newBuilder()
                .setMinWorkers(minWorkers)
                .setVersion(version)
                .addAllWorkers(recordsById.values())
                .build();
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
        if (memberCount < minWorkers) {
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
