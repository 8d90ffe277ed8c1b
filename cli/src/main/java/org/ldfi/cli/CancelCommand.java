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
            cluster.getClient().cancelGroup(campaignId);
            GroupView.fetchView(cluster.getClient(), campaignId).printStatus(getOut());
            return ExitCode.OK;
        }
    }
}
