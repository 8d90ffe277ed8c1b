package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ItemChunk;
import org.ldfi.solver.SolverCodec;

/** An append-only list of encoded items, of which only the last, incomplete chunk is on the heap. */
final class ItemList {
    static final int CHUNK_BYTES = 1 << 20;

    private final BlobPool pool;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ItemChunk.Builder tail = ItemChunk.newBuilder();
    private int tailBytes;
    private long byteCount;

    private record Chunk(ArchiveStore.Blob blob, int itemCount, long minKey, long maxKey) {}

    ItemList(BlobPool pool) {
        this.pool = pool;
    }

    static ItemList of(BlobPool pool, Stream<ByteString> items) {
        ItemList list = new ItemList(pool);
        items.forEachOrdered(item -> list.addItem(item, 0));
        list.flushTail();
        return list;
    }

    /** Reads the chunks that {@link #captureChunks} returned. */
    static ItemList readFrom(BlobPool pool, InputStream input, int chunkCount) throws IOException {
        ItemList list = new ItemList(pool);
        for (int index = 0; index < chunkCount; index++) {
            ItemChunk chunk = StateSnapshot.readMessage(ItemChunk.parser(), input);
            chunk.getItemsList().forEach(item -> list.byteCount += item.size());
            list.storeChunk(chunk);
        }
        return list;
    }

    /** Appends {@code item}. Items with similar keys should be adjacent, for {@link #streamItemsNear}. */
    void addItem(ByteString item, long key) {
        boolean isFirst = tail.getItemsCount() == 0;
        tail.setMinKey(isFirst ? key : Math.min(key, tail.getMinKey()))
                .setMaxKey(isFirst ? key : Math.max(key, tail.getMaxKey()))
                .addItems(item);
        byteCount += item.size();
        tailBytes += item.size();
        if (tailBytes >= CHUNK_BYTES) {
            flushTail();
        }
    }

    void flushTail() {
        if (tail.getItemsCount() > 0) {
            storeChunk(tail.build());
            tail.clear();
            tailBytes = 0;
        }
    }

    long getByteCount() {
        return byteCount;
    }

    Stream<ByteString> streamItems() {
        return streamChunks(chunk -> true);
    }

    /** Streams at least the items that were added with {@code key}. */
    Stream<ByteString> streamItemsNear(long key) {
        return streamChunks(chunk -> chunk.minKey() <= key && key <= chunk.maxKey());
    }

    /** Returns the items from {@code offset} to the end of their chunk. The list must have been flushed. */
    ExportReply.Builder readPage(long offset) {
        long remainingOffset = offset;
        for (int index = 0; index < chunks.size(); index++) {
            Chunk chunk = chunks.get(index);
            if (remainingOffset < chunk.itemCount()) {
                return ExportReply.newBuilder()
                        .addAllItems(readItems(chunk).subList((int) remainingOffset, chunk.itemCount()))
                        .setLast(index == chunks.size() - 1);
            }
            remainingOffset -= chunk.itemCount();
        }
        return ExportReply.newBuilder().setLast(true);
    }

    /** Returns the encoded chunks, which later changes to this list do not affect. */
    List<ArchiveStore.Blob> captureChunks() {
        List<ArchiveStore.Blob> blobs =
                chunks.stream().map(Chunk::blob).collect(Collectors.toCollection(ArrayList::new));
        if (tail.getItemsCount() > 0) {
            ItemChunk tailCopy = tail.build();
            blobs.add(tailCopy::toByteString);
        }
        return blobs;
    }

    void deleteChunks() {
        chunks.forEach(chunk -> pool.deleteBlob(chunk.blob()));
        chunks.clear();
    }

    private void storeChunk(ItemChunk chunk) {
        ArchiveStore.Blob blob = pool.storeBlob(chunk.toByteString());
        chunks.add(new Chunk(blob, chunk.getItemsCount(), chunk.getMinKey(), chunk.getMaxKey()));
    }

    private Stream<ByteString> streamChunks(Predicate<Chunk> isIncluded) {
        return Stream.concat(
                chunks.stream().filter(isIncluded).flatMap(chunk -> readItems(chunk).stream()),
                tail.getItemsList().stream());
    }

    private static List<ByteString> readItems(Chunk chunk) {
        return SolverCodec.parseMessage(ItemChunk.parser(), chunk.blob().read()).getItemsList();
    }
}
