package org.ldfi.campaign.scheduler;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.BlobKind;
import org.ldfi.campaign.proto.CampaignUpdate;
import org.ldfi.campaign.proto.HeldCampaign;
import org.ldfi.campaign.proto.Lease;
import org.ldfi.campaign.state.Campaign;
import org.ldfi.campaign.transfer.CampaignBlobs;
import org.ldfi.solver.SolverCodec;
import org.ldfi.solver.Task;

/** Decides what a worker is sent besides its leases: references to blobs, revocations and the ends of campaigns. */
final class PollReplies {
    /**
     * Up to this many running campaigns, workers load each definition before their first task of it, and those that hold
     * some of its lineage fetch the rest before their next.
     */
    private static final int MAX_PRELOADED_CAMPAIGN_COUNT = 2;

    private final Dispatcher dispatcher;
    private final int maxInlineBytes;

    PollReplies(Dispatcher dispatcher, int maxInlineBytes) {
        this.dispatcher = dispatcher;
        this.maxInlineBytes = maxInlineBytes;
    }

    /** Returns whether the worker holds a campaign that has ended or has new discoveries, or lacks one that it should load. */
    boolean hasCampaignChange(Session session) {
        for (HeldCampaign held : session.poll.getCampaignsList()) {
            CampaignQueue queue = dispatcher.findQueue(held.getCampaignId());
            if (queue == null
                    || !queue.campaign
                            .getDiscoveries()
                            .listDiscoveries(held.getDiscoveryCount())
                            .isEmpty()) {
                return true;
            }
        }
        return isPreloading(session)
                && session.poll.getCampaignsCount() < dispatcher.getQueues().size();
    }

    boolean hasNewDeltas(Session session) {
        for (HeldCampaign held : session.poll.getCampaignsList()) {
            CampaignQueue queue = dispatcher.findQueue(held.getCampaignId());
            if (queue != null && shouldPrefetch(session, held, queue)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the updates for the worker's outstanding poll, and consumes its granted leases. */
    List<CampaignUpdate> buildUpdates(Session session) {
        Map<Long, CampaignUpdate.Builder> updates = new LinkedHashMap<>();
        Map<Long, HeldCampaign> heldById = new HashMap<>();
        for (HeldCampaign held : session.poll.getCampaignsList()) {
            heldById.put(held.getCampaignId(), held);
            getUpdate(updates, held.getCampaignId());
        }
        if (isPreloading(session)) {
            dispatcher.getQueues().forEach(queue -> getUpdate(updates, queue.campaign.getId()));
        }
        for (TaskEntry entry : session.grantedEntries) {
            getUpdate(updates, entry.queue.campaign.getId()).addLeases(createLease(entry));
        }
        session.grantedEntries.clear();
        for (Session.HeldLease lease : session.getLeases()) {
            if (lease.entry().closed) {
                getUpdate(updates, lease.entry().queue.campaign.getId())
                        .addRevokedTaskIds(lease.entry().task.id());
            }
        }
        return updates.values().stream()
                .map(update -> completeUpdate(update, session, heldById.get(update.getCampaignId())))
                .filter(update -> update.getEnded()
                        || update.hasDefinition()
                        || update.hasDeltas()
                        || update.getDiscoveriesCount() > 0
                        || update.getLeasesCount() > 0
                        || update.getRevokedTaskIdsCount() > 0)
                .toList();
    }

    private static CampaignUpdate.Builder getUpdate(Map<Long, CampaignUpdate.Builder> updates, long campaignId) {
        return updates.computeIfAbsent(
                campaignId, id -> CampaignUpdate.newBuilder().setCampaignId(id));
    }

    private Lease.Builder createLease(TaskEntry entry) {
        Campaign campaign = entry.queue.campaign;
        Lease.Builder lease = Lease.newBuilder()
                .setTask(SolverCodec.encodeTask(entry.task))
                .setFreshTarget(!campaign.getFailedAttempts()
                        .getFailures(entry.task.id())
                        .isEmpty())
                .setIsWaiting(entry.queue.isWaiting(entry.task))
                .setResumeCount(campaign.getTargetChecks().getResumeCount());
        int scriptIndex =
                entry.task instanceof Task.Run run ? entry.queue.search.findScriptIndex(run.experiment()) : -1;
        if (scriptIndex >= 0) {
            lease.setAttachment(
                    campaign.getBlobs().createReference(BlobKind.BLOB_KIND_SCRIPT, scriptIndex, maxInlineBytes));
        } else if (entry.task instanceof Task.Solve job && job.job().size() >= maxInlineBytes) {
            lease.setAttachment(campaign.getBlobs().createReference(BlobKind.BLOB_KIND_JOB, job.id(), maxInlineBytes));
            lease.getTaskBuilder().setJob(ByteString.EMPTY);
        }
        return lease;
    }

    private CampaignUpdate completeUpdate(CampaignUpdate.Builder update, Session session, @Nullable HeldCampaign held) {
        CampaignQueue queue = dispatcher.findQueue(update.getCampaignId());
        if (queue == null) {
            return update.setEnded(true).build();
        }
        if (update.getLeasesCount() > 0 && queue.campaign.needsTargetChecks()) {
            update.setControlExperiment(queue.getControlExperiment());
        }
        update.addAllDiscoveries(
                queue.campaign.getDiscoveries().listDiscoveries(held == null ? 0 : held.getDiscoveryCount()));
        CampaignBlobs blobs = queue.campaign.getBlobs();
        if (held == null) {
            update.setDefinition(blobs.createReference(BlobKind.BLOB_KIND_DEFINITION, 0, maxInlineBytes));
        }
        // A restart makes the worker discard the deltas that its poll has counted.
        boolean hasRestart = update.getDiscoveriesList().stream()
                .anyMatch(discovery -> !discovery.getRestartReason().isEmpty());
        int version = held == null || hasRestart ? 0 : held.getLineageVersion();
        if (update.getLeasesList().stream().anyMatch(lease -> lease.getTask().getLineageVersion() > version)
                || (held != null && shouldPrefetch(session, held, queue))) {
            update.setDeltas(blobs.createDeltaReference(version, maxInlineBytes));
        }
        return update.build();
    }

    private boolean shouldPrefetch(Session session, HeldCampaign held, CampaignQueue queue) {
        return held.getLineageVersion() > 0
                && held.getLineageVersion() < queue.search.getLineageVersion()
                && isPreloading(session);
    }

    private boolean isPreloading(Session session) {
        return !session.poll.getIsShortOfMemory() && dispatcher.getQueues().size() <= MAX_PRELOADED_CAMPAIGN_COUNT;
    }
}
