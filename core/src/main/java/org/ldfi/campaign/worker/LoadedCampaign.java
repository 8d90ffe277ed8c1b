package org.ldfi.campaign.worker;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.Timeline;
import org.ldfi.campaign.proto.BlobReference;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.Lease;
import org.ldfi.model.Experiment;
import org.ldfi.solver.SolverCodec;

/** What a worker holds of one campaign, and what it is fetching of it. Only the event loop uses it. */
final class LoadedCampaign {
    final long id;
    final WorkerDiscoveries discoveries;
    final Queue<ByteString> unmergedDeltas = new ConcurrentLinkedQueue<>();
    /** The tasks that are waiting for a blob, queued or running. */
    final LongSet taskIds = new LongLinkedOpenHashSet();

    /** Null until it has arrived. */
    @Nullable
    CampaignDefinition definition;

    @Nullable
    TaskRunner runner;

    @Nullable
    TargetPool targets;

    /** The experiment of control runs; null if the target is self-contained. */
    @Nullable
    Experiment controlExperiment;

    /** The lowest {@code resume_count} of the leases so far. An instance of {@link #targets} may be that old. */
    int firstResumeCount = Integer.MAX_VALUE;

    int runningJobCount;
    boolean preparing;
    boolean unloaded;

    private final ChunkClient chunks;
    private final Consumer<LoadedCampaign> onArrival;
    private final Download definitionDownload;
    private final Download deltaDownload;
    private final List<PendingLease> pendingLeases = new ArrayList<>();

    /** A lease that has not been queued. */
    static final class PendingLease {
        final Lease lease;

        /** The content of the lease's attachment, once it has arrived. */
        @Nullable
        ByteString attachment;

        private @Nullable Download download;

        private PendingLease(Lease lease) {
            this.lease = lease;
        }

        private void cancelDownload() {
            if (download != null) {
                download.cancel();
            }
        }
    }

    /** {@code onArrival} runs whenever a blob has arrived. */
    LoadedCampaign(long id, WorkerDiscoveries discoveries, ChunkClient chunks, Consumer<LoadedCampaign> onArrival) {
        this.id = id;
        this.discoveries = discoveries;
        this.chunks = chunks;
        this.onArrival = onArrival;
        this.definitionDownload = createDownload(
                0, items -> definition = SolverCodec.parseMessage(CampaignDefinition.parser(), items.get(0)));
        this.deltaDownload = createDownload(0, unmergedDeltas::addAll);
    }

    /** Returns the state for a search that has started again. It has no tasks and no lineage, and takes over the targets. */
    LoadedCampaign createSuccessor() {
        LoadedCampaign successor = new LoadedCampaign(id, discoveries, chunks, onArrival);
        successor.definition = definition;
        successor.targets = targets;
        successor.firstResumeCount = firstResumeCount;
        targets = null;
        if (runner != null) {
            runner.abandonExperiments();
        }
        return successor;
    }

    /** Returns the number of deltas that the leader need not refer to again. */
    int getRequestedVersion() {
        return (int) deltaDownload.getRequestedIndex();
    }

    /** Takes the new leases of {@code update}, and starts to fetch the blobs that it refers to. */
    void applyUpdate(CampaignUpdate update) {
        discoveries.addLoggedDiscoveries(update.getDiscoveriesList());
        if (update.hasControlExperiment()) {
            controlExperiment = SolverCodec.decodeExperiment(update.getControlExperiment());
        }
        for (Lease lease : update.getLeasesList()) {
            if (taskIds.add(lease.getTask().getId())) {
                addLease(lease);
            }
        }
        definitionDownload.requestItems(update.getDefinition());
        deltaDownload.requestItems(update.getDeltas());
    }

    /** Removes and returns the leases whose deltas and attachment have arrived. */
    List<PendingLease> pollReadyLeases() {
        List<PendingLease> ready = new ArrayList<>();
        pendingLeases.removeIf(
                pending -> pending.lease.getTask().getLineageVersion() <= deltaDownload.getDeliveredIndex()
                        && (pending.attachment != null || !pending.lease.hasAttachment())
                        && ready.add(pending));
        return ready;
    }

    /** Drops the leases among {@code revokedIds} that have not been queued. */
    void revokeLeases(LongSet revokedIds) {
        pendingLeases.removeIf(pending -> {
            boolean isRevoked = revokedIds.contains(pending.lease.getTask().getId());
            if (isRevoked) {
                taskIds.remove(pending.lease.getTask().getId());
                pending.cancelDownload();
            }
            return isRevoked;
        });
    }

    void cancelDownloads() {
        definitionDownload.cancel();
        deltaDownload.cancel();
        pendingLeases.forEach(PendingLease::cancelDownload);
    }

    private void addLease(Lease lease) {
        Timeline.recordStep("leased", id, lease.getTask().getId());
        firstResumeCount = Math.min(firstResumeCount, lease.getResumeCount());
        PendingLease pending = new PendingLease(lease);
        pendingLeases.add(pending);
        if (lease.hasAttachment()) {
            BlobReference reference = lease.getAttachment();
            pending.download = createDownload(reference.getFirstIndex(), items -> pending.attachment = items.get(0));
            pending.download.requestItems(reference);
        }
    }

    private Download createDownload(long firstIndex, Consumer<List<ByteString>> receiver) {
        return new Download(
                chunks,
                id,
                firstIndex,
                () -> !pendingLeases.isEmpty(),
                receiver.andThen(items -> onArrival.accept(this)));
    }
}
