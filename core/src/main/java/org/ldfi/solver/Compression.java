package org.ldfi.solver;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** The zlib format, at the level that keeps up with a gigabit link. */
public final class Compression {
    private Compression() {}

    public static ByteString compressBytes(ByteString data) {
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        ByteString.Output compressed = ByteString.newOutput();
        try (OutputStream output = new DeflaterOutputStream(compressed, deflater)) {
            data.writeTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        } finally {
            deflater.end();
        }
        return compressed.toByteString();
    }

    /** @throws IOException if {@code compressed} is damaged, or holds more than {@code maxBytes} */
    public static ByteString decompressBytes(ByteString compressed, int maxBytes) throws IOException {
        try (InputStream input = new InflaterInputStream(compressed.newInput())) {
            byte[] data = input.readNBytes(maxBytes + 1);
            if (data.length > maxBytes) {
                throw new IOException("the compressed data holds more than " + maxBytes + " bytes");
            }
            return UnsafeByteOperations.unsafeWrap(data);
        }
    }

    /** Decompresses what a process of this version has compressed. */
    public static ByteString decompressTrustedBytes(ByteString compressed) {
        try {
            return decompressBytes(compressed, Integer.MAX_VALUE - 1);
        } catch (IOException exception) {
            throw new IllegalStateException("cannot decompress " + compressed.size() + " bytes", exception);
        }
    }
}
