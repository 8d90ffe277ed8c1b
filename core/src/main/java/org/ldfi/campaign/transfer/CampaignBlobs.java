package org.ldfi.campaign.transfer;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.BlobKind;
import org.ldfi.campaign.proto.BlobReference;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.solver.Search;
import org.ldfi.solver.Task;

/** The blobs of one running campaign. Its methods read the search, so they need the coordinator's lock. */
public final class CampaignBlobs {
    /** A reply passes a link of 10 Mbit/s within a worker's timeout, even if it does not compress. */
    private static final int MAX_REPLY_BYTES = 4 * Chunks.CHUNK_BYTES;
    /** What a chunk is charged besides its data, so that a reply of empty items is bounded too. */
    private static final int CHUNK_OVERHEAD_BYTES = 256;

    private final ByteString definition;
    private final ByteString definitionDigest;
    private final Search search;
    /** For each lineage version that has been referred to, the digest of the deltas before it. */
    private final List<ByteString> deltaDigests = new ArrayList<>(List.of(ByteString.EMPTY));
    /** The chunks that many workers fetch. */
    private final Map<ChunkKey, Chunk> sharedChunks = new ConcurrentHashMap<>();

    private record ChunkKey(BlobKind kind, long itemIndex, int chunkIndex) {}

    public CampaignBlobs(ByteString definition, Search search) {
        this.definition = definition;
        this.definitionDigest = Chunks.extendDigest(ByteString.EMPTY, definition);
        this.search = search;
    }

    /** Returns a reference to one item, which must exist. */
    public BlobReference createReference(BlobKind kind, long index, int maxInlineBytes) {
        ByteString item = getItem(kind, index);
        BlobReference.Builder reference =
                BlobReference.newBuilder().setKind(kind).setFirstIndex(index).setEndIndex(index + 1);
        if (item.size() < maxInlineBytes) {
            return reference.addItems(item).build();
        }
        return reference
                .setDigest(
                        kind == BlobKind.BLOB_KIND_DEFINITION
                                ? definitionDigest
                                : Chunks.extendDigest(ByteString.EMPTY, item))
                .build();
    }

    /** Returns a reference to all the deltas from {@code fromVersion} on. */
    public BlobReference createDeltaReference(int fromVersion, int maxInlineBytes) {
        int version = search.getLineageVersion();
        for (int index = deltaDigests.size() - 1; index < version; index++) {
            deltaDigests.add(Chunks.extendDigest(deltaDigests.get(index), search.getSharedDelta(index)));
        }
        BlobReference.Builder reference = BlobReference.newBuilder()
                .setKind(BlobKind.BLOB_KIND_DELTAS)
                .setFirstIndex(fromVersion)
                .setEndIndex(version)
                .setDigest(deltaDigests.get(version));
        long byteCount = 0;
        for (int index = fromVersion; index < version && byteCount < maxInlineBytes; index++) {
            ByteString delta = search.getSharedDelta(index);
            reference.addItems(delta);
            // An item has a tag and a length.
            byteCount += delta.size() + 2;
        }
        return (byteCount < maxInlineBytes ? reference : reference.clearItems()).build();
    }

    /** Returns the chunks of one reply. Each supplier compresses its chunk, and needs no lock. */
    public List<Supplier<Chunk>> selectChunks(ChunkRequest request) {
        List<Supplier<Chunk>> chunks = new ArrayList<>();
        long itemIndex = request.getItemIndex();
        int chunkIndex = request.getChunkIndex();
        for (long byteCount = 0; byteCount < MAX_REPLY_BYTES && itemIndex < request.getEndIndex(); ) {
            ByteString item = findItem(request.getKind(), itemIndex);
            long offset = (long) chunkIndex * Chunks.CHUNK_BYTES;
            if (item == null || offset < 0 || offset > item.size()) {
                break;
            }
            boolean endsItem = offset + Chunks.CHUNK_BYTES >= item.size();
            ByteString data = item.substring((int) offset, endsItem ? item.size() : (int) offset + Chunks.CHUNK_BYTES);
            ChunkKey key = new ChunkKey(request.getKind(), itemIndex, chunkIndex);
            chunks.add(() -> encodeChunk(key, data, endsItem));
            byteCount += data.size() + CHUNK_OVERHEAD_BYTES;
            itemIndex += endsItem ? 1 : 0;
            chunkIndex = endsItem ? 0 : chunkIndex + 1;
        }
        return chunks;
    }

    private Chunk encodeChunk(ChunkKey key, ByteString data, boolean endsItem) {
        return key.kind() == BlobKind.BLOB_KIND_DEFINITION || key.kind() == BlobKind.BLOB_KIND_DELTAS
                ? sharedChunks.computeIfAbsent(key, absent -> Chunks.encodeChunk(data, endsItem))
                : Chunks.encodeChunk(data, endsItem);
    }

    private ByteString getItem(BlobKind kind, long index) {
        ByteString item = findItem(kind, index);
        if (item == null) {
            throw new IllegalStateException("there is no item " + index + " of " + kind);
        }
        return item;
    }

    private @Nullable ByteString findItem(BlobKind kind, long index) {
        boolean isDelta = index >= 0 && index < search.getLineageVersion();
        return switch (kind) {
            case BLOB_KIND_DEFINITION -> index == 0 ? definition : null;
            case BLOB_KIND_DELTAS -> isDelta ? search.getSharedDelta((int) index) : null;
            case BLOB_KIND_SCRIPT ->
                isDelta ? search.getDeltas((int) index, (int) index + 1).get(0) : null;
            case BLOB_KIND_JOB -> search.findOpenTask(index) instanceof Task.Solve job ? job.job() : null;
            case BLOB_KIND_UNSPECIFIED, UNRECOGNIZED -> null;
        };
    }
}
