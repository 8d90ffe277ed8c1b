package org.ldfi.campaign.scheduler;

import java.util.HashMap;
import java.util.Map;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.DriverHeartbeat;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.campaign.state.CampaignGroup;
import org.ldfi.campaign.state.CampaignStateMachine;

/** The groups of which a live client may submit further parts. Like a worker's liveness, that is only in the leader's memory. */
final class DriverLeases {
    private static final long LEASE_MS = 10_000;

    private final Map<String, Long> expiryMsByGroupKey = new HashMap<>();

    /** The previous leader may have had a heartbeat for each divided group with a part that is missing or has no verdict. */
    void grantInitialLeases(CampaignStateMachine state, long nowMs) {
        for (CampaignGroup group : state.getGroups().getGroups()) {
            GroupDefinition definition = group.toRecord().getDefinition();
            long completeCount = group.listCampaignIds().stream()
                    .map(state::getCampaign)
                    .filter(part -> !part.isRunning()
                            && part.getStatus(nowMs).getSummary().getVerdict() != Verdict.VERDICT_INCOMPLETE)
                    .count();
            if (GroupStatus.isDivided(definition) && completeCount < definition.getPartCount()) {
                expiryMsByGroupKey.put(definition.getKey(), nowMs + LEASE_MS);
            }
        }
    }

    void acceptHeartbeat(DriverHeartbeat heartbeat, long nowMs) {
        expiryMsByGroupKey.put(heartbeat.getGroupKey(), heartbeat.getIsDriving() ? nowMs + LEASE_MS : nowMs);
        expiryMsByGroupKey.values().removeIf(expiryMs -> expiryMs <= nowMs);
    }

    boolean isDriven(String groupKey, long nowMs) {
        return expiryMsByGroupKey.getOrDefault(groupKey, nowMs) > nowMs;
    }
}
