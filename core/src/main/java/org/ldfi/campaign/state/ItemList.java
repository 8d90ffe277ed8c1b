package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.proto.ExportReply;
import org.ldfi.campaign.proto.ItemChunk;

/** An append-only list of encoded items, of which only the last, incomplete chunk is on the heap. */
final class ItemList {
    private static final int CHUNK_BYTES = 1 << 20;

    private final BlobPool pool;
    private final List<Chunk> chunks = new ArrayList<>();
    private final ItemChunk.Builder tail = ItemChunk.newBuilder();
    private int tailBytes;
    private long byteCount;
    private int itemCount;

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
            list.itemCount += chunk.getItemsCount();
            list.storeChunk(chunk);
        }
        return list;
    }

    /** Appends {@code item}. Items with similar keys should be adjacent, for {@link #findItem}. */
    void addItem(ByteString item, long key) {
        tail.addItems(item).addKeys(key);
        itemCount++;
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

    int getItemCount() {
        return itemCount;
    }

    Stream<ByteString> streamItems() {
        return streamChunks(chunk -> true).flatMap(chunk -> chunk.getItemsList().stream());
    }

    /** Returns the first item that was added with {@code key}, which must exist. */
    ByteString findItem(long key) {
        return streamChunks(chunk -> chunk.minKey() <= key && key <= chunk.maxKey())
                .flatMap(chunk -> {
                    int index = chunk.getKeysList().indexOf(key);
                    return index < 0 ? Stream.empty() : Stream.of(chunk.getItems(index));
                })
                .findFirst()
                .orElseThrow();
    }

    /** Returns the items from {@code offset} to the end of their chunk. */
    ExportReply.Builder readPage(long offset) {
        long startIndex = 0;
        List<ByteString> items = tail.getItemsList();
        for (Chunk chunk : chunks) {
            if (offset < startIndex + chunk.itemCount()) {
                items = pool.readChunk(chunk.blob()).getItemsList();
                break;
            }
            startIndex += chunk.itemCount();
        }
        return ExportReply.newBuilder()
                .addAllItems(items.subList((int) Math.min(offset - startIndex, items.size()), items.size()))
                .setLast(startIndex + items.size() == itemCount);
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

    /** Removes the items that match {@code predicate} from a list without keys, and returns their number. */
    int removeItems(Predicate<ByteString> predicate) {
        if (streamItems().noneMatch(predicate)) {
            return 0;
        }
        List<ByteString> keptItems = streamItems().filter(predicate.negate()).toList();
        int removedCount = itemCount - keptItems.size();
        clearItems();
        keptItems.forEach(item -> addItem(item, 0));
        return removedCount;
    }

    void clearItems() {
        chunks.forEach(chunk -> pool.deleteBlob(chunk.blob()));
        chunks.clear();
        tail.clear();
        tailBytes = 0;
        byteCount = 0;
        itemCount = 0;
    }

    private void storeChunk(ItemChunk chunk) {
        ArchiveStore.Blob blob = pool.storeBlob(chunk.toByteString());
        List<Long> keys = chunk.getKeysList();
        chunks.add(new Chunk(blob, keys.size(), Collections.min(keys), Collections.max(keys)));
    }

    private Stream<ItemChunk> streamChunks(Predicate<Chunk> isIncluded) {
        return Stream.concat(
                chunks.stream().filter(isIncluded).map(chunk -> pool.readChunk(chunk.blob())), Stream.of(tail.build()));
    }
}
