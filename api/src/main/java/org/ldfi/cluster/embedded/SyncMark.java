package org.ldfi.cluster.embedded;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.ldfi.files.Checksums;
import org.ldfi.model.InputException;

/**
 * A file beside a {@link LogFile} with the offset up to which the log is synced, and its checksum. Damage to the end of the
 * log cannot be told from a torn write by the log alone.
 *
 * <p>An offset is written after the log's sync, and is synced before that record is acknowledged.
 */
final class SyncMark implements Closeable {
    private static final int MARK_BYTES = Long.BYTES + Integer.BYTES;

    private final RandomAccessFile file;

    /** Opens or creates the mark of the log at {@code logPath}. */
    SyncMark(Path logPath) throws IOException {
        file = new RandomAccessFile(getPath(logPath).toFile(), "rw");
    }

    static Path getPath(Path logPath) {
        return logPath.resolveSibling(logPath.getFileName() + ".synced");
    }

    /** Returns 0 for a log of a release before 0.4.0, and for a mark whose first write has not reached the disk. */
    static long readOffset(Path logPath) throws IOException {
        Path path = getPath(logPath);
        byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
        long offset = ByteBuffer.wrap(Arrays.copyOf(bytes, MARK_BYTES)).getLong();
        if (!Arrays.equals(bytes, new byte[bytes.length]) && !Arrays.equals(bytes, encodeMark(offset))) {
            throw new InputException(
                    path + ": the file is corrupt; delete it to resume from the valid records of " + logPath);
        }
        return offset;
    }

    void writeOffset(long offset) throws IOException {
        file.seek(0);
        file.write(encodeMark(offset));
        file.getChannel().force(false);
    }

    private static byte[] encodeMark(long offset) {
        ByteBuffer mark = ByteBuffer.allocate(MARK_BYTES).putLong(offset);
        return mark.putInt(Checksums.computeChecksum(mark.duplicate().flip())).array();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            file.getFD().sync();
        }
    }
}
