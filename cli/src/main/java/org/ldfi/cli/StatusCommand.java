package org.ldfi.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.report.store.StoreJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Print a campaign's status, or list a cluster's campaigns.")
final class StatusCommand extends Subcommand {
    @Parameters(arity = "0..1", paramLabel = "CAMPAIGN_ID", description = "The id that submit printed.")
    private @Nullable Long campaignId;

    @Mixin
    private ClusterOption clusterOption;

    @Option(names = "--json", description = "Print JSON.")
    private boolean printsJson;

    @Override
    public Integer call() {
        try (ClusterConnection cluster = clusterOption.openConnection()) {
            if (campaignId == null) {
                printList(cluster.getClient().listCampaigns());
            } else {
                long id = campaignId;
                ClusterParts.find(cluster, id)
                        .ifPresentOrElse(
                                parts -> printStatus(parts, id),
                                () -> printStatus(cluster.getClient().getStatus(id)));
            }
            return ExitCode.OK;
        }
    }

    private void printList(List<CampaignSummary> summaries) {
        if (printsJson) {
            printJson(summaries.stream().map(StatusText::toJson).toList());
        } else if (summaries.isEmpty()) {
            getErr().println("The cluster has no campaigns.");
        } else {
            summaries.forEach(summary -> getOut().println(StatusText.formatSummary(summary)));
        }
    }

    private void printStatus(CampaignStatus status) {
        if (printsJson) {
            printJson(StatusText.toJson(status));
        } else {
            StatusText.printStatus(status, getOut());
        }
    }

    private void printStatus(ClusterParts parts, long id) {
        if (printsJson) {
            printJson(parts.toJson(id));
        } else {
            parts.printStatus(getOut());
        }
    }

    private void printJson(Object value) {
        getOut().println(StoreJson.MAPPER.writeValueAsString(value));
    }
}
