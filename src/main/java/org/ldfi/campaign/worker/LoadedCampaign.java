package org.ldfi.campaign.worker;

/** What a worker holds of one campaign. Only the event loop uses it. */
final class LoadedCampaign {
    final long id;
    final Queue<ByteString> unmergedDeltas = new ConcurrentLinkedQueue<>();
    /** The tasks that are queued or running. */
    final LongSet taskIds = new LongLinkedOpenHashSet();
    /** The leases that wait for the definition. */
    final List<Lease> waitingLeases = new ArrayList<>();

    /** Null until the definition has arrived. */
    @Nullable
    TaskRunner runner;

    int lineageVersion;
    int runningJobCount;
    boolean preparing;
    boolean unloaded;

    LoadedCampaign(long id) {
        this.id = id;
    }
}
