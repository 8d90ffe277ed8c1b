package org.ldfi.campaign.scheduler;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.state.CampaignGroup;

/** The groups of which a live client may submit further parts. Like a worker's liveness, that is only in the leader's memory. */
final class DriverLeases {
    private static final long LEASE_MS = 10_000;

    private final Map<String, Long> expiryMsByGroupKey = new HashMap<>();

    /** The previous leader may have had a heartbeat for each of {@code groups} that lacks parts. */
    void grantInitialLeases(Collection<CampaignGroup> groups, long nowMs) {
        groups.stream()
                .map(CampaignGroup::toRecord)
                .filter(group -> group.getPartsCount() < group.getDefinition().getPartCount())
                .forEach(group -> expiryMsByGroupKey.put(group.getDefinition().getKey(), nowMs + LEASE_MS));
    }

    void acceptHeartbeat(DriverHeartbeat heartbeat, long nowMs) {
        expiryMsByGroupKey.put(heartbeat.getGroupKey(), heartbeat.getIsDriving() ? nowMs + LEASE_MS : nowMs);
        expiryMsByGroupKey.values().removeIf(expiryMs -> expiryMs <= nowMs);
    }

    boolean isDriven(String groupKey, long nowMs) {
        return expiryMsByGroupKey.getOrDefault(groupKey, nowMs) > nowMs;
    }
}
