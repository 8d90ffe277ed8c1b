package org.ldfi.cluster.embedded;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.ReplicatedLog;
import org.ldfi.campaign.proto.Blocker;
import org.ldfi.campaign.proto.EntryGroup;
import org.ldfi.cluster.thread.Threads;
import org.ldfi.solver.SolverCodec;

/**
 * A log with one member, on a local file. Entries that arrive during one sync are committed together by the next. Each
 * start is a new term. The first failure to write or apply is permanent: every later call fails with it.
 */
final class LocalLog implements ReplicatedLog, Closeable {
    private static final int MAX_GROUP_BYTES = 16 << 20;

    private final Path path;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(Threads.createFactory("log"));
    private final Queue<PendingEntry> pendingEntries = new ArrayDeque<>();
    private @Nullable LogFile file;
    private @Nullable RuntimeException failure;
    private Runnable commitAction = () -> {};
    private long lastIndex;
    private long term;

    private record PendingEntry(ByteString entry, CompletableFuture<Void> future) {}

    LocalLog(Path path) {
        this.path = path;
    }

    /** Applies the stored entries to {@code stateMachine}, then makes it the leader. */
    void start(LogStateMachine stateMachine) throws IOException {
        LogFile openFile = LogFile.open(
                path, payload -> applyGroup(stateMachine, SolverCodec.parseMessage(EntryGroup.parser(), payload)));
        file = openFile;
        commitAction = () -> commitGroup(openFile, stateMachine);
        stateMachine.startLeading(++term);
    }

    @Override
    public synchronized CompletableFuture<Void> appendEntry(ByteString entry) {
        if (failure != null) {
            return CompletableFuture.failedFuture(failure);
        }
        PendingEntry pending = new PendingEntry(entry, new CompletableFuture<>());
        pendingEntries.add(pending);
        writer.execute(commitAction);
        return pending.future();
    }

    @Override
    public synchronized CompletableFuture<Void> awaitReadIndex() {
        return failure == null ? CompletableFuture.completedFuture(null) : CompletableFuture.failedFuture(failure);
    }

    @Override
    public CompletableFuture<Void> awaitBarrier(long barrierTerm, long index) {
        // An entry is applied only after it is synced, and there is no other member.
        return awaitReadIndex();
    }

    /** The output directory holds the result. */
    @Override
    public boolean needsEndRecords() {
        return false;
    }

    @Override
    public List<Blocker> getBlockers() {
        return List.of();
    }

    @Override
    public void close() throws IOException {
        recordFailure(new IllegalStateException(path + " is closed"));
        Threads.awaitTermination(writer);
        if (file != null) {
            file.close();
        }
    }

    private void commitGroup(LogFile openFile, LogStateMachine stateMachine) {
        List<PendingEntry> entries = takePendingEntries();
        if (entries.isEmpty()) {
            return;
        }
        EntryGroup group = EntryGroup.newBuilder()
                .setTerm(term)
                .addAllEntries(entries.stream().map(PendingEntry::entry).toList())
                .build();
        RuntimeException cause;
        try {
            openFile.appendRecord(group.toByteString());
            applyGroup(stateMachine, group);
            entries.forEach(entry -> entry.future().complete(null));
            return;
        } catch (IOException exception) {
            cause = new UncheckedIOException("cannot write " + path + ": " + exception.getMessage(), exception);
        } catch (RuntimeException | Error exception) {
            cause = new IllegalStateException("cannot apply entry " + lastIndex + " of " + path, exception);
        }
        recordFailure(cause);
        for (PendingEntry entry : entries) {
            entry.future().completeExceptionally(cause);
        }
    }

    private synchronized List<PendingEntry> takePendingEntries() {
        List<PendingEntry> entries = new ArrayList<>();
        for (int byteCount = 0; byteCount < MAX_GROUP_BYTES && !pendingEntries.isEmpty(); ) {
            PendingEntry entry = pendingEntries.remove();
            entries.add(entry);
            byteCount += entry.entry().size();
        }
        return entries;
    }

    /** Makes every pending and later call fail with {@code cause}. */
    synchronized void recordFailure(RuntimeException cause) {
        if (failure == null) {
            failure = cause;
        }
        while (!pendingEntries.isEmpty()) {
            pendingEntries.remove().future().completeExceptionally(cause);
        }
    }

    private void applyGroup(LogStateMachine stateMachine, EntryGroup group) {
        term = group.getTerm();
        for (ByteString entry : group.getEntriesList()) {
            stateMachine.applyEntry(++lastIndex, term, entry);
        }
    }
}
