package org.ldfi.campaign.scheduler;

import java.util.Collection;
import java.util.List;
import org.ldfi.campaign.proto.GroupRecord;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.state.CampaignGroup;
import org.ldfi.campaign.state.CampaignStateMachine;

/** The groups that {@code request} asks for. The caller holds the lock of {@code state}. */
record GroupSelection(CampaignStateMachine state, ListRequest request) {
    /** {@code campaignId} is that of a retained campaign. */
    boolean containsCampaign(long campaignId) {
        CampaignGroup group = state.getGroups().getGroup(campaignId);
        return switch (request.getGroupCase()) {
            case CAMPAIGN_ID -> group.listCampaignIds().contains(request.getCampaignId());
            case KEY ->
                state.getGroups()
                        .findGroup(request.getKey())
                        .filter(group::equals)
                        .isPresent();
            case GROUP_NOT_SET -> true;
        };
    }

    ListReply buildReply(DriverLeases driverLeases, long timeMs) {
        Collection<CampaignGroup> groups = selectGroups();
        ListReply.Builder reply = ListReply.newBuilder();
        for (CampaignGroup group : groups) {
            GroupRecord.Builder record = group.toRecord().toBuilder();
            if (request.getGroupCase() == ListRequest.GroupCase.GROUP_NOT_SET
                    && record.getDefinition().getPartCount() > 1) {
                record.getDefinitionBuilder().clearManifest();
            }
            reply.addGroups(record.setIsDriven(
                    driverLeases.isDriven(record.getDefinition().getKey(), timeMs)));
        }
        groups.stream()
                .flatMap(group -> group.listCampaignIds().stream())
                .sorted()
                .forEach(id -> reply.addCampaigns(
                        state.getCampaign(id).getStatus(timeMs).getSummary()));
        return reply.build();
    }

    private Collection<CampaignGroup> selectGroups() {
        return switch (request.getGroupCase()) {
            case CAMPAIGN_ID ->
                List.of(state.getGroups()
                        .getGroup(state.getCampaign(request.getCampaignId()).getId()));
            case KEY -> state.getGroups().findGroup(request.getKey()).stream().toList();
            case GROUP_NOT_SET -> state.getGroups().getGroups();
        };
    }
}
