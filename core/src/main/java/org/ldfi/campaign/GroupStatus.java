package org.ldfi.campaign;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.GroupDefinition;
import org.ldfi.campaign.proto.GroupRecord;
import org.ldfi.campaign.proto.ListReply;
import org.ldfi.campaign.proto.StopReason;

/**
 * All parts of what a user calls one campaign, at one point of the log. An undivided campaign has one part.
 *
 * @param parts one for each part of the definition; empty if it was not submitted, or a release before 0.7.0 has deleted it
 */
public record GroupStatus(GroupRecord group, List<Optional<CampaignSummary>> parts) {
    public static List<GroupStatus> fromReply(ListReply reply) {
        Map<Long, CampaignSummary> summariesById = reply.getCampaignsList().stream()
                .collect(Collectors.toMap(CampaignSummary::getCampaignId, summary -> summary));
        List<GroupStatus> statuses = new ArrayList<>();
        for (GroupRecord group : reply.getGroupsList()) {
            List<Optional<CampaignSummary>> parts =
                    new ArrayList<>(Collections.nCopies(group.getDefinition().getPartCount(), Optional.empty()));
            group.getPartsList()
                    .forEach(part ->
                            parts.set(part.getIndex(), Optional.ofNullable(summariesById.get(part.getCampaignId()))));
            statuses.add(new GroupStatus(group, List.copyOf(parts)));
        }
        return statuses;
    }

    public static boolean isDivided(GroupDefinition definition) {
        return definition.getPartCount() > 1 || !definition.getManifest().isEmpty();
    }

    public boolean isDivided() {
        return isDivided(getDefinition());
    }

    /** Returns the campaign id of the part that was submitted first. */
    public long getId() {
        return group.getParts(0).getCampaignId();
    }

    public GroupDefinition getDefinition() {
        return group.getDefinition();
    }

    /** Returns whether the group refuses further parts. That of an undivided campaign never does. */
    public boolean isCancelled() {
        return group.getIsCancelled();
    }

    /** Returns whether a live client may still submit or resume parts. */
    public boolean isDriven() {
        return group.getIsDriven() && !isCancelled();
    }

    public boolean isRunning() {
        return !listRunningIds().isEmpty();
    }

    public List<Long> listRunningIds() {
        return listSummaries().stream()
                .filter(summary -> summary.getStopReason() == StopReason.STOP_REASON_NONE)
                .map(CampaignSummary::getCampaignId)
                .toList();
    }

    /** Returns the parts that the cluster has. There is at least one. */
    public List<CampaignSummary> listSummaries() {
        return parts.stream().flatMap(Optional::stream).toList();
    }
}
