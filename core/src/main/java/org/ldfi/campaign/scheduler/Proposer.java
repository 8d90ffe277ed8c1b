package org.ldfi.campaign.scheduler;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.ldfi.campaign.NotLeaderException;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.Command;
import org.ldfi.campaign.proto.EntryChunk;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.campaign.proto.Rejection;
import org.ldfi.campaign.state.CampaignStateMachine;
import org.ldfi.model.CapacityException;
import org.ldfi.model.InputException;
import org.ldfi.solver.SearchVersion;

/**
 * Turns commands into log entries. An idle log gets a command at once; under load, the commands that arrive while
 * earlier entries commit share one entry. An entry over the log's size limit is split into chunks.
 */
final class Proposer {
    private static final int MAX_IN_FLIGHT_ENTRY_COUNT = 2;
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int CHUNK_BYTES = 1 << 20;
    private static final long MAX_BACKLOG_BYTES = 128 << 20;

    private final Term term;
    private final RunningSizes sizes;
    private final Queue<Proposal> queue = new ArrayDeque<>();
    private final TreeMap<Long, List<Proposal>> inFlightBySequence = new TreeMap<>();
    private long lastSequence;
    private long backlogBytes;
    private long minCommitTimeMs = Integer.MAX_VALUE;
    private boolean flushScheduled;

    private record Proposal(Command command, long timeMs, CompletableFuture<Message> outcome) {}

    Proposer(Term term, RunningSizes sizes) {
        this.sizes = sizes;
        this.term = term;
    }

    /** Throws {@link UnavailableException} if callers must wait for the log to catch up. */
    void checkBacklog() {
        if (backlogBytes > MAX_BACKLOG_BYTES) {
            throw new UnavailableException("the log is " + backlogBytes + " bytes behind; retry later");
        }
    }

    /** Returns how much longer than the quickest commit of this term the oldest uncommitted command has waited. */
    long getQueueDelayMs() {
        Proposal oldest = inFlightBySequence.isEmpty()
                ? queue.peek()
                : inFlightBySequence.firstEntry().getValue().get(0);
        return oldest == null ? 0 : Math.max(0, term.getTimeMs() - oldest.timeMs() - minCommitTimeMs);
    }

    /** Returns the command's outcome, which completes under the lock, when the committed command has been applied. */
    CompletableFuture<Message> proposeCommand(Command.Builder command) {
        Proposal proposal = createProposal(command);
        queue.add(proposal);
        scheduleFlush();
        return proposal.outcome();
    }

    /** Appends a command now, ahead of the queue, so that no wait separates it from the checks that led to it. */
    CompletableFuture<Message> proposeNow(Command.Builder command) {
        Proposal proposal = createProposal(command);
        appendEntry(List.of(proposal));
        return proposal.outcome();
    }

    void onEntryApplied(long sequence, List<Message> outcomes) {
        List<Proposal> proposals = removeEntry(sequence);
        if (!proposals.isEmpty()) {
            minCommitTimeMs = Math.min(
                    minCommitTimeMs, term.getTimeMs() - proposals.get(0).timeMs());
        }
        for (int index = 0; index < proposals.size(); index++) {
            CompletableFuture<Message> future = proposals.get(index).outcome();
            if (outcomes.get(index) instanceof Rejection rejection) {
                future.completeExceptionally(
                        rejection.getIsRetryable()
                                ? new CapacityException(rejection.getMessage())
                                : new InputException(rejection.getMessage()));
            } else {
                future.complete(outcomes.get(index));
            }
        }
    }

    private Proposal createProposal(Command.Builder command) {
        Proposal proposal = new Proposal(command.build(), term.getTimeMs(), new CompletableFuture<>());
        backlogBytes += proposal.command().getSerializedSize();
        return proposal;
    }

    private void scheduleFlush() {
        if (!flushScheduled && !queue.isEmpty() && inFlightBySequence.size() < MAX_IN_FLIGHT_ENTRY_COUNT) {
            flushScheduled = true;
            term.execute(this::flushQueue);
        }
    }

    private void flushQueue() {
        flushScheduled = false;
        while (!queue.isEmpty() && inFlightBySequence.size() < MAX_IN_FLIGHT_ENTRY_COUNT) {
            List<Proposal> batch = new ArrayList<>();
            for (int byteCount = 0; byteCount < MAX_BATCH_BYTES && !queue.isEmpty(); ) {
                byteCount += queue.element().command().getSerializedSize();
                batch.add(queue.remove());
            }
            appendEntry(batch);
        }
    }

    private void appendEntry(List<Proposal> batch) {
        long sequence = ++lastSequence;
        inFlightBySequence.put(sequence, batch);
        LogEntry header = LogEntry.newBuilder()
                .setFormatVersion(CampaignStateMachine.FORMAT_VERSION)
                .setSearchVersion(SearchVersion.CURRENT)
                .setTerm(term.number)
                .setLeaderNonce(term.nonce)
                .setSequence(sequence)
                .setOldestPendingSequence(inFlightBySequence.firstKey())
                .setTimeMs(term.getTimeMs())
                .build();
        LogEntry.Builder entry = header.toBuilder().setFreeHeapBytes(sizes.computeFreeHeapBytes());
        batch.forEach(proposal -> entry.addCommands(proposal.command()));
        CompletableFuture<?>[] appends = splitEntry(header, entry.build().toByteString()).stream()
                .map(term.log::appendEntry)
                .toArray(CompletableFuture<?>[]::new);
        // After a success the entry has been applied, so it is still pending only if the state machine ignored it.
        term.executeAfter(
                CompletableFuture.allOf(appends),
                failure -> removeEntry(sequence)
                        .forEach(proposal -> proposal.outcome()
                                .completeExceptionally(failure != null ? failure : new NotLeaderException())));
    }

    private static List<ByteString> splitEntry(LogEntry header, ByteString entry) {
        if (entry.size() <= CHUNK_BYTES) {
            return List.of(entry);
        }
        int count = (entry.size() + CHUNK_BYTES - 1) / CHUNK_BYTES;
        return IntStream.range(0, count)
                .mapToObj(index -> header.toBuilder()
                        .setChunk(EntryChunk.newBuilder()
                                .setIndex(index)
                                .setCount(count)
                                .setData(entry.substring(
                                        index * CHUNK_BYTES, Math.min(entry.size(), (index + 1) * CHUNK_BYTES))))
                        .build()
                        .toByteString())
                .toList();
    }

    private List<Proposal> removeEntry(long sequence) {
        List<Proposal> proposals = inFlightBySequence.remove(sequence);
        if (proposals == null) {
            return List.of();
        }
        proposals.forEach(proposal -> backlogBytes -= proposal.command().getSerializedSize());
        scheduleFlush();
        return proposals;
    }
}
