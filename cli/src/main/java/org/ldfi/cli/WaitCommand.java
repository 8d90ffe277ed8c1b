package org.ldfi.cli;

import java.util.Optional;
import org.ldfi.campaign.proto.CampaignStatus;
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
            CampaignStatus status;
            try (notice) {
                Optional<ClusterParts> parts = ClusterParts.find(cluster, campaignId);
                if (parts.isPresent()) {
                    return parts.get().awaitEnd(getOut(), getErr());
                }
                status = cluster.awaitEnd(campaignId, getErr());
            }
            StatusText.printStatus(status, getOut());
            CampaignSummary summary = status.getSummary();
            return ExitCode.ofCampaign(ResultExporter.getStopReason(summary), summary.getConfirmedFindingCount());
        }
    }
}
