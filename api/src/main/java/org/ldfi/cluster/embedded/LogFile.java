package org.ldfi.cluster.embedded;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.files.Checksums;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;

/**
 * An append-only file of checksummed records, used by one thread at a time.
 *
 * <p>After the signature, each record is its length, the checksum of its payload, the checksum of those two and of its
 * own file offset, and the payload. A record is synced before the next is written, so only the last can be torn: an
 * invalid record that anything follows is corruption. After each sync an empty record is written, which the next
 * record overwrites, so corruption of the last payload is detected too, also after a kill. A {@link SyncMark} shows
 * damage that reaches the end of the file.
 */
final class LogFile implements Closeable {
    private static final byte[] SIGNATURE = "ldfi log version 1\n".getBytes(StandardCharsets.US_ASCII);
    private static final int HEADER_BYTES = 12;
    private static final int SCAN_BUFFER_BYTES = 1 << 20;

    private final Path path;
    private final FileChannel channel;
    private final SyncMark mark;
    private long endOffset;

    private LogFile(Path path, FileChannel channel, SyncMark mark) {
        this.path = path;
        this.channel = channel;
        this.mark = mark;
    }

    /**
     * Opens or creates the file, passes each payload to {@code consumer} and truncates a torn last record.
     *
     * @throws InputException if the file is corrupt; it is left unchanged
     */
    static LogFile open(Path path, Consumer<ByteString> consumer) throws IOException {
        long syncedOffset = SyncMark.readOffset(path);
        long fileSize = Files.exists(path) ? Files.size(path) : 0;
        if (fileSize < syncedOffset) {
            throw createCorruptionError(path, fileSize);
        }
        FileChannel channel =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        Closeable resource = channel;
        try {
            LogFile file = new LogFile(path, channel, new SyncMark(path));
            resource = file;
            file.checkSignature();
            file.recoverRecords(syncedOffset, consumer);
            file.writeEndRecord();
            return file;
        } catch (IOException | RuntimeException exception) {
            resource.close();
            throw exception;
        }
    }

    /** Returns after {@code payload} is on disk. After a failure, only {@link #close} may be called. */
    void appendRecord(ByteString payload) throws IOException {
        writeSynced(encodeRecord(payload), endOffset);
        endOffset += HEADER_BYTES + payload.size();
        mark.writeOffset(endOffset);
        writeEndRecord();
    }

    private void writeEndRecord() throws IOException {
        writeBytes(encodeRecord(ByteString.EMPTY), endOffset);
    }

    private ByteBuffer encodeRecord(ByteString payload) {
        ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + payload.size());
        payload.copyTo(record.position(HEADER_BYTES));
        int payloadChecksum = Checksums.computeChecksum(record.position(HEADER_BYTES));
        record.clear()
                .putInt(payload.size())
                .putInt(payloadChecksum)
                .putInt(computeHeaderChecksum(endOffset, payload.size(), payloadChecksum));
        return record.clear();
    }

    @Override
    public void close() throws IOException {
        try (mark;
                channel) {
            channel.force(false);
        }
    }

    private void checkSignature() throws IOException {
        ByteBuffer actual = readBytes(0, (int) Math.min(channel.size(), SIGNATURE.length));
        if (actual.equals(ByteBuffer.wrap(SIGNATURE))) {
            return;
        }
        // A crash during creation leaves a prefix of the signature, or zeros.
        boolean isUnwritten = channel.size() <= SIGNATURE.length
                && (actual.equals(ByteBuffer.wrap(SIGNATURE, 0, actual.limit()))
                        || actual.equals(ByteBuffer.allocate(actual.limit())));
        if (!isUnwritten) {
            throw new InputException(path + ": not an ldfi log of format version 1");
        }
        writeSynced(ByteBuffer.wrap(SIGNATURE), 0);
        // The directory and its ancestors may be as new as the file.
        for (Path parent = path.toAbsolutePath().getParent(); parent != null; parent = parent.getParent()) {
            if (Files.isWritable(parent) && Files.isReadable(parent)) {
                SyncedFiles.syncFile(parent);
            }
        }
    }

    private void recoverRecords(long syncedOffset, Consumer<ByteString> consumer) throws IOException {
        // A killed process may have written a record without syncing it.
        channel.force(false);
        long fileSize = channel.size();
        endOffset = SIGNATURE.length;
        while (endOffset < fileSize) {
            ByteString payload = readRecord(endOffset, fileSize);
            if (payload == null) {
                if (endOffset < syncedOffset
                        || hasBytesAfter(endOffset, fileSize)
                        || hasHeaderAfter(endOffset, fileSize)) {
                    throw createCorruptionError(path, endOffset);
                }
                channel.truncate(endOffset).force(true);
                return;
            }
            if (!payload.isEmpty()) {
                consumer.accept(payload);
            }
            endOffset += HEADER_BYTES + payload.size();
        }
    }

    private static InputException createCorruptionError(Path path, long offset) {
        return new InputException(path + ": the record at byte " + offset
                + " is corrupt; restore the file or use a new output directory");
    }

    private @Nullable ByteString readRecord(long offset, long fileSize) throws IOException {
        if (fileSize - offset < HEADER_BYTES) {
            return null;
        }
        ByteBuffer header = readBytes(offset, HEADER_BYTES);
        if (!isValidHeader(header, 0, offset) || header.getInt(0) > fileSize - offset - HEADER_BYTES) {
            return null;
        }
        ByteBuffer payload = readBytes(offset + HEADER_BYTES, header.getInt(0));
        return Checksums.computeChecksum(payload.duplicate()) == header.getInt(4)
                ? UnsafeByteOperations.unsafeWrap(payload)
                : null;
    }

    /** Returns whether the record at {@code offset} has a valid header, by which it ends before the file does. */
    private boolean hasBytesAfter(long offset, long fileSize) throws IOException {
        if (fileSize - offset < HEADER_BYTES) {
            return false;
        }
        ByteBuffer header = readBytes(offset, HEADER_BYTES);
        return isValidHeader(header, 0, offset) && header.getInt(0) < fileSize - offset - HEADER_BYTES;
    }

    private boolean hasHeaderAfter(long offset, long fileSize) throws IOException {
        for (long start = offset + 1; start + HEADER_BYTES <= fileSize; start += SCAN_BUFFER_BYTES) {
            ByteBuffer buffer = readBytes(start, (int) Math.min(SCAN_BUFFER_BYTES + HEADER_BYTES, fileSize - start));
            for (int index = 0; index + HEADER_BYTES <= buffer.limit(); index++) {
                // The length test makes a chance match of the 32-bit checksum in torn data negligible.
                if (buffer.getInt(index) <= fileSize - start - index && isValidHeader(buffer, index, start + index)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isValidHeader(ByteBuffer buffer, int index, long offset) {
        int length = buffer.getInt(index);
        return length >= 0
                && buffer.getInt(index + 8) == computeHeaderChecksum(offset, length, buffer.getInt(index + 4));
    }

    private static int computeHeaderChecksum(long offset, int length, int payloadChecksum) {
        return Checksums.computeChecksum(ByteBuffer.allocate(16)
                .putLong(offset)
                .putInt(length)
                .putInt(payloadChecksum)
                .flip());
    }

    private ByteBuffer readBytes(long offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException(path + " ended before byte " + (offset + length));
            }
        }
        return buffer.flip();
    }

    private void writeSynced(ByteBuffer data, long offset) throws IOException {
        writeBytes(data, offset);
        channel.force(false);
    }

    private void writeBytes(ByteBuffer data, long offset) throws IOException {
        while (data.hasRemaining()) {
            channel.write(data, offset + data.position());
        }
    }
}
