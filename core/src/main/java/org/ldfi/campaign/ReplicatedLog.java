package org.ldfi.campaign;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.ldfi.campaign.proto.Blocker;

/**
 * One coordinator's view of the log. It delivers committed entries to a {@link LogStateMachine}.
 *
 * <p>No method blocks. Futures may complete on any thread. They fail with {@link NotLeaderException} or {@link
 * UnavailableException}.
 */
public interface ReplicatedLog {
    /** The size of the largest entry that {@link #appendEntry} is given. */
    int MAX_ENTRY_BYTES = (1 << 20) + 1024;

    /**
     * Appends {@code entry}. The future completes after the entry is synced on a majority and {@link
     * LogStateMachine#applyEntry} has returned for it on this node. After a failure the entry may still be committed.
     * Entries are idempotent and concurrent appends may be committed in any order.
     */
    CompletableFuture<Void> appendEntry(ByteString entry);

    /**
     * Completes when this node's state machine holds every entry that was committed before the call, and a majority
     * has confirmed after the call that this node leads. A read that follows is linearizable.
     */
    CompletableFuture<Void> awaitReadIndex();

    /**
     * Completes when every coordinator has confirmed, after the call, that it is in {@code term} and has the entry at
     * {@code index} on disk, and no membership change is in progress. It may fail or never complete otherwise.
     */
    CompletableFuture<Void> awaitBarrier(long term, long index);

    /** Returns whether this log is the only store of a campaign's result, and so must hold its whole end record. */
    default boolean needsEndRecords() {
        return true;
    }

    /** Returns the smallest heap of any coordinator, as the leader last saw them, divided by that of this one. */
    default double getMinHeapRatio() {
        return 1;
    }

    /** Returns why the coordinators are degraded, as the leader last saw them; empty if they are all up to date. */
    List<Blocker> getBlockers();
}
