package org.ldfi.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "cancel", description = "End a running campaign. Its results so far can be exported.")
final class CancelCommand extends Subcommand {
    @Parameters(paramLabel = "CAMPAIGN_ID", description = "The id that submit printed.")
    private long campaignId;

    @Mixin
    private ClusterOption clusterOption;

    @Override
    public Integer call() {
        try (ClusterConnection cluster = clusterOption.openConnection()) {
            ClusterParts.find(cluster, campaignId)
                    .ifPresentOrElse(
                            parts -> {
                                parts.cancelParts();
                                parts.printStatus(getOut());
                            },
                            () -> StatusText.printStatus(cluster.getClient().cancelCampaign(campaignId), getOut()));
            return ExitCode.OK;
        }
    }
}
