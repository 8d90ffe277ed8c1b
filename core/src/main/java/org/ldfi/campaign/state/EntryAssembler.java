package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.LogEntry;
import org.ldfi.solver.SolverCodec;

/** Joins the chunks of large entries, which may be committed in any order, more than once, or only in part. */
final class EntryAssembler {
    private final List<LogEntry> pendingChunks = new ArrayList<>();

    /** Returns {@code entry} if it is whole, the whole entry if this was its last missing chunk, and otherwise null. */
    @Nullable
    LogEntry acceptEntry(LogEntry entry) {
        pendingChunks.removeIf(chunk -> chunk.getLeaderNonce() != entry.getLeaderNonce()
                || chunk.getSequence() < entry.getOldestPendingSequence());
        LogEntry whole = peekEntry(entry);
        if (whole == null) {
            pendingChunks.add(entry);
        } else if (entry.hasChunk()) {
            pendingChunks.removeIf(chunk -> chunk.getSequence() == entry.getSequence());
        }
        return whole;
    }

    /** Returns what {@link #acceptEntry} would, and changes nothing. */
    @Nullable
    LogEntry peekEntry(LogEntry entry) {
        if (!entry.hasChunk()) {
            return entry;
        }
        Map<Integer, ByteString> parts = new TreeMap<>();
        for (LogEntry chunk : pendingChunks) {
            if (chunk.getLeaderNonce() == entry.getLeaderNonce() && chunk.getSequence() == entry.getSequence()) {
                parts.put(chunk.getChunk().getIndex(), chunk.getChunk().getData());
            }
        }
        parts.put(entry.getChunk().getIndex(), entry.getChunk().getData());
        return parts.size() < entry.getChunk().getCount()
                ? null
                : SolverCodec.parseMessage(LogEntry.parser(), ByteString.copyFrom(parts.values()));
    }

    List<LogEntry> getPendingChunks() {
        return pendingChunks;
    }
}
