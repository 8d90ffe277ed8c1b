package org.ldfi.campaign.scheduler;

import com.google.protobuf.MessageLite;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.model.InputException;
import org.ldfi.solver.RequestTable;
import org.ldfi.solver.proto.SearchOptionsMessage;

/** The heap that a running campaign holds apart from its results. journal/request-memory.md has the measurements. */
final class HeapEstimate {
    /** The parsed definition, its blob, the compressed chunks of the blob, and the text of the decoded options. */
    private static final long DEFINITION_COPY_COUNT = 4;
    /** A request, its map and its entries in the indexes of the search. */
    private static final long REQUEST_BYTES = 480;
    /** The references from each request under each seed to its class. */
    private static final long SEEDED_REQUEST_BYTES = 16;

    private static final long ATTRIBUTE_BYTES = 8;
    private static final long STRING_BYTES = 48;
    /** The experiments of a warm start consist of short strings, and are held both parsed and decoded. */
    private static final long WARM_START_EXPANSION = 8;

    private HeapEstimate() {}

    /** Does not decode the requests of {@code definition}, since they may not fit. */
    static long estimateBytes(CampaignDefinition definition) {
        SearchOptionsMessage options = definition.getSearchOptions();
        RequestTable.Counts counts;
        try {
            counts = RequestTable.countObjects(options.getRequestTable());
        } catch (IllegalArgumentException exception) {
            throw new InputException("invalid search options: " + exception.getMessage(), exception);
        }
        long warmStartBytes = options.getWarmStartList().stream()
                .mapToLong(MessageLite::getSerializedSize)
                .sum();
        return DEFINITION_COPY_COUNT * definition.getSerializedSize()
                + counts.requestCount() * (REQUEST_BYTES + SEEDED_REQUEST_BYTES * options.getSeedsCount())
                + counts.attributeCount() * ATTRIBUTE_BYTES
                + counts.stringCount() * STRING_BYTES
                + warmStartBytes * WARM_START_EXPANSION;
    }
}
