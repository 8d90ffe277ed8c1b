package org.ldfi.targets.external;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.LimitExceededException;

/** Splits a stream into lines of bounded length, without decoding or copying them. */
final class LineReader {
    private final InputStream input;
    private final int maxLineBytes;
    private final Consumer<ByteBuffer> partialLineListener;
    private byte[] buffer = new byte[8192];
    private int start;
    private int end;

    /** @param partialLineListener gets the start of a line before each read that may wait for its end */
    LineReader(InputStream input, int maxLineBytes, Consumer<ByteBuffer> partialLineListener) {
        this.partialLineListener = partialLineListener;
        this.input = input;
        this.maxLineBytes = maxLineBytes;
    }

    /** Returns the next line, which is valid until the next call, or null if the stream ends before a line feed. */
    @Nullable
    ByteBuffer readLine() throws IOException {
        System.arraycopy(buffer, start, buffer, 0, end - start);
        end -= start;
        start = 0;
        int index = 0;
        while (true) {
            for (; index < end; index++) {
                if (buffer[index] == '\n') {
                    start = index + 1;
                    return ByteBuffer.wrap(buffer, 0, index);
                }
            }
            if (end > maxLineBytes) {
                throw new LimitExceededException(
                        "a line of the target's output exceeds the limit of " + maxLineBytes + " bytes");
            }
            if (end == buffer.length) {
                buffer = Arrays.copyOf(buffer, (int) Math.min(2L * end, maxLineBytes + 1L));
            }
            if (end > 0) {
                partialLineListener.accept(getPartialLine());
            }
            int byteCount = input.read(buffer, end, buffer.length - end);
            if (byteCount < 0) {
                return null;
            }
            end += byteCount;
        }
    }

    /** Returns the bytes that have been read after the last returned line. */
    ByteBuffer getPartialLine() {
        return ByteBuffer.wrap(buffer, start, end - start);
    }
}
