package org.ldfi.cluster.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.atomic.AtomicBoolean;
import org.ldfi.files.Checksums;
import org.ldfi.files.SyncedFiles;

/**
 * A checksummed record of an index up to which the log is synced and committed, and of a term that has been reached.
 * It is thread-safe.
 *
 * <p>An invalid entry at the end of the log is a torn write only if it lies after this index; otherwise it is damage to
 * acknowledged data. The term protects the file {@code raft-meta}, to which Ratis gives no checksum. Both values are
 * lower bounds, so an invalid file is ignored. Only a cluster of one syncs it before an acknowledgement.
 */
public final class CommitMark implements Closeable {
    private static final int VALUE_BYTES = 2 * Long.BYTES;

    private final FileChannel channel;
    private final AtomicBoolean isDirty = new AtomicBoolean();
    private Value value;
    private boolean syncsEachAdvance;

    record Value(long term, long index) {}

    CommitMark(Path file) throws IOException {
        value = readValue(file);
        // After a failed sync the page cache may hold a value that the disk lacks, and a new file's name is unsynced.
        byte[] content = encodeValue(value).array();
        SyncedFiles.writeFile(file, output -> output.write(content));
        channel = FileChannel.open(file, StandardOpenOption.WRITE);
    }

    static Value readValue(Path file) throws IOException {
        ByteBuffer content = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        boolean isValid = content.limit() == VALUE_BYTES + Integer.BYTES
                && content.getInt(VALUE_BYTES) == Checksums.computeChecksum(content.slice(0, VALUE_BYTES));
        return isValid ? new Value(content.getLong(), content.getLong()) : new Value(0, -1);
    }

    private static ByteBuffer encodeValue(Value value) {
        ByteBuffer content = ByteBuffer.allocate(VALUE_BYTES + Integer.BYTES)
                .putLong(value.term())
                .putLong(value.index());
        return content.putInt(Checksums.computeChecksum(content.slice(0, VALUE_BYTES)))
                .flip();
    }

    /** Raises the recorded term and index to at least the given ones. */
    public synchronized void advanceMark(long term, long index) throws IOException {
        Value next = new Value(Math.max(term, value.term()), Math.max(index, value.index()));
        if (!next.equals(value)) {
            value = next;
            channel.write(encodeValue(next), 0);
            if (syncsEachAdvance) {
                channel.force(false);
            } else {
                isDirty.set(true);
            }
        }
    }

    /** Makes {@link #advanceMark} sync the file, for a log whose entries no other coordinator has. */
    public synchronized void syncEachAdvance() {
        syncsEachAdvance = true;
    }

    public void syncMark() throws IOException {
        if (isDirty.getAndSet(false)) {
            channel.force(false);
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
