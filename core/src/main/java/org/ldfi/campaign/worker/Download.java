package org.ldfi.campaign.worker;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.ldfi.campaign.proto.BlobReference;
import org.ldfi.campaign.proto.Chunk;
import org.ldfi.campaign.proto.ChunkReply;
import org.ldfi.campaign.proto.ChunkRequest;
import org.ldfi.campaign.proto.LogPosition;
import org.ldfi.campaign.transfer.Chunks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the items of one kind, in order, and delivers each once, after it has matched a digest from the leader. It
 * repeats what is lost or damaged until it is cancelled. Only the event loop calls it.
 */
final class Download {
    private static final Logger LOGGER = LoggerFactory.getLogger(Download.class);

    private final ChunkClient client;
    private final long campaignId;
    private final BooleanSupplier isUrgent;
    private final Consumer<List<ByteString>> receiver;

    private long deliveredIndex;
    private ByteString deliveredDigest = ByteString.EMPTY;
    private BlobReference latest = BlobReference.getDefaultInstance();
    /** The position of the poll reply that held {@link #latest}. */
    private LogPosition latestPosition = LogPosition.getDefaultInstance();

    private boolean isFetching;
    private boolean isCancelled;

    /** The unverified part of one blob. */
    private final class Transfer {
        final BlobReference reference = latest;
        final LogPosition position = latestPosition;
        final List<ByteString> items = new ArrayList<>();
        ByteString digest = deliveredDigest;
        ByteString partialItem = ByteString.EMPTY;
        int chunkIndex;
        boolean hasEnded;

        long getItemIndex() {
            return deliveredIndex + items.size();
        }
    }

    Download(
            ChunkClient client,
            long campaignId,
            long firstIndex,
            BooleanSupplier isUrgent,
            Consumer<List<ByteString>> receiver) {
        this.client = client;
        this.campaignId = campaignId;
        this.deliveredIndex = firstIndex;
        this.isUrgent = isUrgent;
        this.receiver = receiver;
    }

    /** Returns the end of the items that have been delivered. */
    long getDeliveredIndex() {
        return deliveredIndex;
    }

    /** Returns the end of the items that have been requested. */
    long getRequestedIndex() {
        return latest.getEndIndex();
    }

    /** Requests the items up to the end of {@code reference}. Those that it holds itself are delivered at once. */
    void requestItems(BlobReference reference) {
        if (reference.getEndIndex() <= latest.getEndIndex()) {
            return;
        }
        latest = reference;
        latestPosition = client.getPosition();
        if (reference.getItemsCount() > 0 && reference.getFirstIndex() == deliveredIndex && !isFetching) {
            deliverItems(reference, reference.getItemsList());
        } else if (!isFetching) {
            startTransfer();
        }
    }

    void cancel() {
        isCancelled = true;
    }

    private void startTransfer() {
        isFetching = deliveredIndex < latest.getEndIndex();
        if (isFetching) {
            fetchChunks(new Transfer());
        }
    }

    private void fetchChunks(Transfer transfer) {
        if (isCancelled) {
            return;
        }
        client.fetchChunks(
                ChunkRequest.newBuilder()
                        .setCampaignId(campaignId)
                        .setKind(transfer.reference.getKind())
                        .setItemIndex(transfer.getItemIndex())
                        .setChunkIndex(transfer.chunkIndex)
                        .setEndIndex(transfer.reference.getEndIndex())
                        .setPosition(transfer.position)
                        .setIsPrefetch(!isUrgent.getAsBoolean())
                        .build(),
                reply -> acceptReply(transfer, reply),
                () -> {
                    if (transfer.hasEnded) {
                        startTransfer();
                    } else {
                        fetchChunks(transfer);
                    }
                });
    }

    /** Returns false, and ends the transfer, if the blob is damaged. */
    private boolean acceptReply(Transfer transfer, ChunkReply reply) {
        try {
            for (Chunk chunk : reply.getChunksList()) {
                appendChunk(transfer, chunk);
            }
            transfer.hasEnded = transfer.getItemIndex() >= transfer.reference.getEndIndex();
            if (transfer.hasEnded && !transfer.digest.equals(transfer.reference.getDigest())) {
                throw new IOException("it does not match the leader's digest");
            }
        } catch (IOException exception) {
            LOGGER.warn(
                    "fetching {} of campaign {} again, from another coordinator: {}",
                    transfer.reference.getKind(),
                    campaignId,
                    exception.getMessage());
            transfer.hasEnded = true;
            return false;
        }
        if (transfer.hasEnded && !isCancelled) {
            deliverItems(transfer.reference, transfer.items);
        }
        return true;
    }

    private static void appendChunk(Transfer transfer, Chunk chunk) throws IOException {
        ByteString data = Chunks.decodeChunk(chunk);
        if (!chunk.getEndsItem() && data.size() != Chunks.CHUNK_BYTES) {
            throw new IOException("a chunk within an item has " + data.size() + " bytes");
        }
        transfer.partialItem = transfer.partialItem.concat(data);
        transfer.chunkIndex++;
        if (chunk.getEndsItem()) {
            transfer.items.add(transfer.partialItem);
            transfer.digest = Chunks.extendDigest(transfer.digest, transfer.partialItem);
            transfer.partialItem = ByteString.EMPTY;
            transfer.chunkIndex = 0;
        }
    }

    private void deliverItems(BlobReference reference, List<ByteString> items) {
        deliveredIndex = reference.getEndIndex();
        deliveredDigest = reference.getDigest();
        receiver.accept(items);
    }
}
