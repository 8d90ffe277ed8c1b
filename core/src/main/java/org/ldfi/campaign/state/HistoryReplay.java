package org.ldfi.campaign.state;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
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
    private @Nullable RuntimeException failure;

    HistoryReplay(Search search, Iterator<ByteString> items) {
        this.search = search;
        this.items = items;
    }

    boolean isFinished() {
        return failure != null || !items.hasNext();
    }

    /** A replay is a cache that not every coordinator has, so only {@link #finishReplay} throws a failure of the search. */
    void applyPart() {
        try {
            applyItems();
        } catch (UncheckedIOException exception) {
            throw exception;
        } catch (RuntimeException exception) {
            failure = exception;
        }
    }

    private void applyItems() {
        for (long byteCount = 0; byteCount < PART_BYTES && !isFinished(); ) {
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
        if (failure != null) {
            throw failure;
        }
        return search;
    }
}
