package org.ldfi.campaign.scheduler;

import java.util.Collection;
import org.ldfi.campaign.proto.Tenant;
import org.ldfi.campaign.state.WorkerShares;

/**
 * Decides which campaign gets a free slot. Tenants share the workers by weighted start-time fair queueing.
 *
 * <p>Within a tenant, equal shares would finish all campaigns together, at the end, so the oldest goes first. Two rules
 * bound the wait of the others: campaigns that are still short precede it, and share the tenant's time equally; and a
 * campaign that has used up its turn moves behind all others. The parts of one campaign move together, since the first is the longest.
 */
final class CampaignOrder {
    /** A turn is this much time of every slot. A campaign on a mesh of 180 services needs less on 200 workers. */
    private static final long TURN_US = 300_000_000;
    /** Tasks cannot be preempted, so one that costs more than this may not take a short campaign's share. */
    private static final long RESERVATION_COST_LIMIT_US = 500_000;

    private final Collection<CampaignQueue> queues;
    private long virtualTimeUs;
    private long turnCount;

    /** {@code queues} is a view of the running campaigns. */
    CampaignOrder(Collection<CampaignQueue> queues) {
        this.queues = queues;
    }

    /** Gives {@code queue} the share of its campaign's tenant, and moves it behind all other campaigns. */
    void addQueue(CampaignQueue queue) {
        Tenant tenant = queue.campaign.getTenant();
        queue.share = queues.stream()
                .filter(other -> !other.equals(queue) && other.share.tenant.equals(tenant))
                .map(other -> other.share)
                .findFirst()
                .orElseGet(() -> new TenantShare(tenant));
        queue.virtualTimeUs = 0;
        queue.turnNumber = ++turnCount;
        queue.usedTimeBeforeTurnUs = queue.usedTimeUs;
    }

    /** Signals that {@code queue} has work. A campaign or a tenant earns no credit while it has none. */
    void updateVirtualTime(CampaignQueue queue) {
        queue.virtualTimeUs = Math.max(queue.virtualTimeUs, queue.share.campaignVirtualTimeUs);
        queue.share.virtualTimeUs = Math.max(queue.share.virtualTimeUs, virtualTimeUs);
    }

    static boolean precedes(CampaignQueue first, CampaignQueue second) {
        if (!first.share.equals(second.share)) {
            return first.share.virtualTimeUs != second.share.virtualTimeUs
                    ? first.share.virtualTimeUs < second.share.virtualTimeUs
                    : first.share.costFactor < second.share.costFactor;
        }
        if (first.isShort() != second.isShort()) {
            return first.isShort();
        }
        return first.isShort() ? first.virtualTimeUs < second.virtualTimeUs : first.turnNumber < second.turnNumber;
    }

    /** Signals that {@code queue} is about to be charged for a lease. */
    void recordGrant(CampaignQueue queue, int liveSlotCount) {
        virtualTimeUs = queue.share.virtualTimeUs;
        if (queue.isShort()) {
            queue.share.campaignVirtualTimeUs = queue.virtualTimeUs;
        } else if (queue.usedTimeUs - queue.usedTimeBeforeTurnUs > TURN_US * liveSlotCount) {
            queue.usedTimeBeforeTurnUs = queue.usedTimeUs;
            queues.stream()
                    .filter(other -> other.wholeKey.equals(queue.wholeKey))
                    .forEach(part -> part.turnNumber = ++turnCount);
        }
    }

    /**
     * A short campaign between two rounds has no task for a moment. If a larger one then filled its slots with long
     * experiments, each of its rounds would wait for those to end; so its recent demand stays reserved, up to its share.
     * The parts of one campaign reserve nothing from each other, since only the last one's end counts. A slot that is
     * reserved from one priority is also reserved from the lower ones, which would otherwise take it.
     */
    boolean needsReservedSlot(TaskEntry entry, int liveSlotCount, long nowMs) {
        CampaignQueue queue = entry.queue;
        if (queues.size() == 1 || queue.estimateCostUs(entry.task) < RESERVATION_COST_LIMIT_US) {
            return false;
        }
        for (int costFactor = queue.share.costFactor; costFactor > 1; costFactor /= TenantShare.PRIORITY_FACTOR) {
            if (isReservedForHigherPriority(costFactor, liveSlotCount, nowMs)) {
                return true;
            }
        }
        int tenantSlotCount = liveSlotCount / countTenants();
        boolean holdsShare = queue.slotLeaseCount >= Math.max(1, tenantSlotCount / queue.share.campaignCount);
        int freeSlotCount = liveSlotCount;
        int missingCount = 0;
        for (CampaignQueue other : queues) {
            freeSlotCount -= other.slotLeaseCount;
            boolean hasClaim = holdsShare
                    ? other.share.costFactor <= queue.share.costFactor
                    : other.share.costFactor < queue.share.costFactor && !other.hasWork();
            if (hasClaim && !other.wholeKey.equals(queue.wholeKey) && other.isShort() && other.isRunning()) {
                int share = tenantSlotCount / other.share.campaignCount;
                missingCount += Math.max(0, Math.min(share, other.updatePeakDemand(nowMs)) - other.slotLeaseCount);
            }
        }
        return missingCount > 0 && freeSlotCount <= missingCount;
    }

    /** Also updates the {@code campaignCount} of each. */
    private int countTenants() {
        queues.forEach(queue -> queue.share.campaignCount = 0);
        int tenantCount = 0;
        for (CampaignQueue queue : queues) {
            tenantCount += queue.share.campaignCount++ == 0 ? 1 : 0;
        }
        return tenantCount;
    }

    /**
     * Campaigns with a lower cost factor than {@code costFactor} keep their recent demand between rounds whatever their length, but
     * together no more than {@link WorkerShares#countPrioritySlots}. One that has a ready task competes for slots as usual.
     */
    private boolean isReservedForHigherPriority(int costFactor, int liveSlotCount, long nowMs) {
        int freeSlotCount = liveSlotCount;
        long heldCount = 0;
        long demand = 0;
        for (CampaignQueue other : queues) {
            freeSlotCount -= other.slotLeaseCount;
            if (other.share.costFactor < costFactor && other.isRunning()) {
                heldCount += other.slotLeaseCount;
                demand += other.hasWork() ? other.slotLeaseCount : other.updatePeakDemand(nowMs);
            }
        }
        long missingCount = Math.min(demand, WorkerShares.countPrioritySlots(liveSlotCount)) - heldCount;
        return missingCount > 0 && freeSlotCount <= missingCount;
    }
}
