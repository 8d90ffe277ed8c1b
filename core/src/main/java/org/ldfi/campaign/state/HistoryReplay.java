package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.util.Iterator;
import org.ldfi.campaign.proto.HistoryItem;
import org.ldfi.campaign.transfer.ResultPayloads;
import org.ldfi.solver.Search;
import org.ldfi.solver.SolverCodec;

/** Applies a campaign's history to a new search, at once or in parts. */
final class HistoryReplay {
    /** A search applies this much of its history in about a tenth of a second. */
    static final long PART_BYTES = 512 << 10;

    private final Search search;
    private final Iterator<ByteString> items;

    HistoryReplay(Search search, Iterator<ByteString> items) {
        this.search = search;
        this.items = items;
    }

    boolean isFinished() {
        return !items.hasNext();
    }

    void applyPart() {
        for (long byteCount = 0; byteCount < PART_BYTES && items.hasNext(); ) {
            ByteString encoded = items.next();
            byteCount += encoded.size();
            HistoryItem item = SolverCodec.parseMessage(HistoryItem.parser(), encoded);
            if (item.hasResult()) {
                search.applyResult(ResultPayloads.decodeResult(item.getResult(), item.getIsCompressed()));
            } else if (item.hasWorkerShare()) {
                search.setWorkerShare(item.getWorkerShare());
            } else if (item.hasDelayedTaskId()) {
                search.markDelayed(item.getDelayedTaskId());
            } else if (item.hasMaxExperiments()) {
                search.setMaxExperiments(CampaignData.toLimit(item.getMaxExperiments()));
            }
        }
    }

    /** Applies the rest of the history, and returns the search. */
    Search finishReplay() {
        while (!isFinished()) {
            applyPart();
        }
        return search;
    }
}
