package org.ldfi.campaign.state;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Parser;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.ldfi.campaign.ArchiveStore;
import org.ldfi.campaign.LogStateMachine;
import org.ldfi.campaign.proto.CampaignRecord;
import org.ldfi.campaign.proto.StateHeader;

/** The records of a state, and references to its immutable chunks, which are read only while it is written. */
final class StateSnapshot implements LogStateMachine.Snapshot {
    private final BlobPool pool;
    private final StateHeader header;
    private final List<CampaignSnapshot> campaigns = new ArrayList<>();
    private final AtomicBoolean closed = new AtomicBoolean();

    private record CampaignSnapshot(CampaignRecord record, List<ArchiveStore.Blob> chunks) {}

    StateSnapshot(BlobPool pool, StateHeader header, Collection<Campaign> retainedCampaigns) {
        this.pool = pool;
        this.header = header;
        pool.openSnapshot();
        for (Campaign campaign : retainedCampaigns) {
            CampaignRecord.Builder record = campaign.toRecord();
            List<ArchiveStore.Blob> chunks = new ArrayList<>();
            for (ItemList list : campaign.getData().getLists()) {
                List<ArchiveStore.Blob> listChunks = list.captureChunks();
                record.addChunkCounts(listChunks.size());
                chunks.addAll(listChunks);
            }
            campaigns.add(new CampaignSnapshot(record.build(), chunks));
        }
    }

    static Campaign readCampaign(BlobPool pool, InputStream input, int formatVersion) throws IOException {
        CampaignRecord record = readMessage(CampaignRecord.parser(), input);
        CampaignData data = CampaignData.readFrom(pool, input, record.getChunkCountsList());
        if (formatVersion < CampaignStateMachine.FORMAT_VERSION) {
            data.upgradeDefinition();
        }
        try {
            return new Campaign(record, data);
        } catch (OutOfMemoryError error) {
            // The replay of the history does not fit; see HeapGuard.
            CampaignRecord.Builder lost = record.toBuilder().setSearchLoss(CampaignRecord.SearchLoss.SEARCH_LOSS_LOCAL);
            lost.getStatusBuilder().getSummaryBuilder().clearCompleteUpTo();
            return new Campaign(lost.build(), data);
        }
    }

    static <T> T readMessage(Parser<T> parser, InputStream input) throws IOException {
        T message = parser.parseDelimitedFrom(input);
        if (message == null) {
            throw new EOFException("the snapshot ends before its last message");
        }
        return message;
    }

    @Override
    public void writeTo(OutputStream output) throws IOException {
        CodedOutputStream encoder = CodedOutputStream.newInstance(output);
        encoder.writeMessageNoTag(header);
        for (CampaignSnapshot campaign : campaigns) {
            encoder.writeMessageNoTag(campaign.record());
            for (ArchiveStore.Blob chunk : campaign.chunks()) {
                encoder.writeBytesNoTag(chunk.read());
            }
        }
        encoder.flush();
    }

    @Override
    public void close() {
        if (!closed.getAndSet(true)) {
            pool.closeSnapshot();
        }
    }
}
