package org.ldfi.campaign.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.solver.Compression;

/** The encoding of chunks, and the digest of a blob. */
public final class Chunks {
    /** Decoding this much takes a worker's event loop about a millisecond. */
    public static final int CHUNK_BYTES = 256 << 10;

    private Chunks() {}

    /** Returns the digest of a blob that has {@code item} after the items that gave {@code digest}. */
    public static ByteString extendDigest(ByteString digest, ByteString item) {
        try {
            MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
            digest.concat(item).asReadOnlyByteBufferList().forEach(sha256::update);
            return UnsafeByteOperations.unsafeWrap(sha256.digest());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java runtime provides SHA-256", exception);
        }
    }

    /** Two versions of zlib may compress differently, so a digest covers only the decoded bytes. */
    public static Chunk encodeChunk(ByteString data, boolean endsItem) {
        return Chunk.newBuilder()
                .setData(Compression.compressBytes(data))
                .setEndsItem(endsItem)
                .build();
    }

    /** @throws IOException if {@code chunk} is damaged */
    public static ByteString decodeChunk(Chunk chunk) throws IOException {
        return Compression.decompressBytes(chunk.getData(), CHUNK_BYTES);
    }
}
