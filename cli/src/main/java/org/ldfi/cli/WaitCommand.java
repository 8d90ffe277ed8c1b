package org.ldfi.cli;

import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.UnavailableException;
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
        GroupStatus group = cluster.getClient().getGroup(campaignId);
        while (true) {
            group.listSummaries().forEach(part -> cluster.awaitEnd(part.getCampaignId(), getErr()));
            try {
                GroupView view = GroupView.fetchView(cluster.getClient(), campaignId);
                group = view.group();
                if (!group.isRunning()) {
                    return view;
                }
            } catch (UnavailableException e) {
                // The next iteration waits for a leader, or fails after a restore.
            }
        }
    }
}
