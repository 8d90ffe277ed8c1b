package org.ldfi.cluster.raft;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;

/**
 * The appends that a follower has not answered. Heartbeats advance its commit index whether or not it answers, so that
 * index does not show that the leader can count on it. Thread-safe.
 */
final class Acknowledgements {
    private final List<Append> appends = new ArrayList<>();

    /** A state machine to which {@link AppendBarrier} reports the appends of its division. */
    interface Owner {
        Acknowledgements getAcknowledgements();
    }

    private record Append(long firstIndex, Future<?> reply) {}

    synchronized void addAppend(long firstIndex, Future<?> reply) {
        appends.removeIf(append -> append.reply().isDone());
        appends.add(new Append(firstIndex, reply));
    }

    /** Returns the highest index up to {@code commitIndex} that precedes every unanswered append. */
    synchronized long limitIndex(long commitIndex) {
        return appends.stream()
                .filter(append -> !append.reply().isDone())
                .mapToLong(append -> append.firstIndex() - 1)
                .reduce(commitIndex, Math::min);
    }
}
