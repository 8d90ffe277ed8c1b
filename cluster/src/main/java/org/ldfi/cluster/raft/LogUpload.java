package org.ldfi.cluster.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Consumer;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.cluster.proto.CopyRequest;
import org.ldfi.cluster.proto.LogPart;
import org.ldfi.cluster.proto.LogPosition;
import org.ldfi.cluster.store.LogPositions;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.store.SnapshotFiles;

/** Reads a coordinator's snapshot and entries, and passes them to {@code sink}. */
public record LogUpload(Consumer<LogPart> sink) {
    /** Sends the whole log of a coordinator that does not take part in Raft. */
    public void sendStoredLog(LogStore store) throws IOException {
        store.readLog(this::sendSnapshot, this::sendEntry);
    }

    /**
     * Sends what the caller of {@code request} lacks. Two logs of one epoch that share an entry are equal up to it (the
     * Log Matching Property, section 5.3 of the Raft paper), so only the entries after a shared base are sent.
     */
    void sendLog(CopyRequest request, SnapshotFiles files, LogPosition snapshot, RaftLog log) throws IOException {
        LogPosition base = request.getBase();
        TermIndex baseEntry = TermIndex.valueOf(base.getTerm(), base.getIndex());
        boolean isSnapshotBase = base.equals(snapshot);
        if (request.hasBase() && base.getIndex() >= 0 && (isSnapshotBase || log.contains(baseEntry))) {
            sink.accept(LogPart.newBuilder().setBase(base).build());
            sendEntries(log, base.getIndex() + 1, isSnapshotBase ? null : baseEntry);
        } else {
            sendSnapshot(files, snapshot);
            sendEntries(log, snapshot.getIndex() + 1, null);
        }
    }

    void sendSnapshot(SnapshotFiles files, LogPosition position) throws IOException {
        if (position.equals(LogPositions.EMPTY)) {
            return;
        }
        sink.accept(LogPart.newBuilder().setSnapshotPosition(position).build());
        MD5Hash digest = files.copySnapshot(position, new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] chunk, int offset, int length) {
                sink.accept(LogPart.newBuilder()
                        .setSnapshotChunk(ByteString.copyFrom(chunk, offset, length))
                        .build());
            }
        });
        sink.accept(LogPart.newBuilder()
                .setSnapshotMd5(ByteString.copyFrom(digest.getDigest()))
                .build());
    }

    /**
     * Sends the entries from {@code firstIndex} to the present end of {@code log}, including uncommitted ones.
     * {@code predecessor} is the entry before them, or null if a snapshot covers it.
     */
    private void sendEntries(RaftLog log, long firstIndex, @Nullable TermIndex predecessor) throws IOException {
        long endIndex = log.getNextIndex();
        TermIndex previous = predecessor;
        for (long index = firstIndex; index < endIndex; index++) {
            LogEntryProto entry = log.get(index);
            // A new leader may replace uncommitted entries during the copy, which must not mix two logs.
            if (entry == null || (previous != null && !log.contains(previous))) {
                throw new UnavailableException("entry " + index + " was compacted or replaced during the copy");
            }
            sendEntry(entry);
            previous = TermIndex.valueOf(entry);
        }
    }

    private void sendEntry(LogEntryProto entry) {
        sink.accept(LogPart.newBuilder()
                .setEntry(UnsafeByteOperations.unsafeWrap(entry.toByteArray()))
                .build());
    }
}
