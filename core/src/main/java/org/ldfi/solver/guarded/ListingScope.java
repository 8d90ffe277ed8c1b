package org.ldfi.solver.guarded;

import org.jspecify.annotations.Nullable;

/** Restricts each {@link Question.Listing} to the families that the last proof of its size has deferred. */
final class ListingScope {
    private final LineageStore store;
    private @Nullable DeferredFamilies families;
    private int size;

    /** The families name request classes by index. Classes only split, so an equal number means equal classes. */
    private int classCount;

    ListingScope(LineageStore store) {
        this.store = store;
    }

    /** Requires a listing that has left out no hypothesis, and for which all smaller sizes are determined. */
    void recordProof(JobBatch listing) {
        if (listing.getDeferredFamilies().isComplete()) {
            families = listing.getDeferredFamilies();
            size = listing.getSize();
            classCount = store.getPublishedClassCount();
        }
    }

    /** Returns {@code batch}, which must have no answer yet. */
    JobBatch restrictListing(JobBatch batch) {
        if (families != null
                && batch.getTemplate().getListsSets()
                && batch.getSize() == size
                && classCount == store.getPublishedClassCount()) {
            batch.restrictListing(families);
        }
        return batch;
    }
}
