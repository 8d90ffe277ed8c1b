package org.ldfi.campaign.scheduler;

import org.ldfi.campaign.proto.Tenant;

/** The worker time of one team's campaigns at one priority, for weighted start-time fair queueing. */
final class TenantShare {
    /** A priority gets this many times the worker time of the next lower one. */
    static final int PRIORITY_FACTOR = 8;

    final Tenant tenant;
    /** The virtual time of a microsecond of worker time, which is lowest for the highest priority. */
    final int costFactor;

    long virtualTimeUs;
    /** The virtual time of the short campaign of this tenant that last got a lease. */
    long campaignVirtualTimeUs;
    /** The running campaigns of this tenant, as {@link CampaignOrder} has last counted them. */
    int campaignCount;

    TenantShare(Tenant tenant) {
        this.tenant = tenant;
        this.costFactor = switch (tenant.getPriority()) {
            case PRIORITY_HIGH -> 1;
            case PRIORITY_NORMAL, UNRECOGNIZED -> PRIORITY_FACTOR;
            case PRIORITY_LOW -> PRIORITY_FACTOR * PRIORITY_FACTOR;
        };
    }

    /** Charges the tenant for {@code timeUs} of worker time, or refunds it. */
    void chargeTime(long timeUs) {
        virtualTimeUs += timeUs * costFactor;
    }
}
