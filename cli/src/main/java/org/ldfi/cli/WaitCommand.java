package org.ldfi.cli;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "wait", description = "Wait for a campaign to end, and exit as run would.")
final class WaitCommand extends Subcommand {
    @Parameters(paramLabel = "CAMPAIGN_ID", description = "The id that submit printed.")
    private long campaignId;

    @Mixin
    private ClusterOption clusterOption;

    @Override
    public Integer call() {
        try (ClusterConnection cluster = clusterOption.openConnection()) {
            InterruptNotice notice = new InterruptNotice(cluster.describeDetachedCampaign(campaignId), getErr());
            GroupView view;
            try (notice) {
                view = awaitEnd(cluster);
            }
            view.printStatus(getOut());
            return GroupResult.getExitCode(view.group());
        }
    }

    private GroupView awaitEnd(ClusterConnection cluster) {
        CampaignClient client = cluster.getClient();
        List<Long> awaitedIds = client.getGroup(campaignId).listSummaries().stream()
                .map(CampaignSummary::getCampaignId)
                .toList();
        while (true) {
            awaitedIds.forEach(partId -> cluster.awaitEnd(partId, getErr()));
            try {
                GroupStatus group = client.getGroup(campaignId);
                if (GroupResult.hasEnded(group)) {
                    GroupView view = GroupView.fetchView(client, campaignId);
                    if (GroupResult.hasEnded(view.group())) {
                        return view;
                    }
                } else if (!group.isRunning()) {
                    LockSupport.parkNanos(ProgressDisplay.UPDATE_INTERVAL.toNanos());
                }
                awaitedIds = group.listRunningIds();
            } catch (UnavailableException e) {
                // The wait for one part lasts through an outage, and fails after a restore.
                awaitedIds = List.of(campaignId);
            }
        }
    }
}
