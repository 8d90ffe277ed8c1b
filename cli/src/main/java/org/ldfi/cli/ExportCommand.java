package org.ldfi.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartsManifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = "Write the output directory of a campaign that has ended, and exit as run would.")
final class ExportCommand extends Subcommand {
    /** The search that restores a reconstructed result never ends on a degraded cluster. */
    static final Duration SEARCH_TIMEOUT = Duration.ofMinutes(2);

    @Parameters(paramLabel = "CAMPAIGN_ID", description = "The id that submit printed.")
    private long campaignId;

    @Mixin
    private ClusterOption clusterOption;

    @Mixin
    private OutputOptions outputOptions;

    @Override
    public Integer call() {
        try (ClusterConnection cluster = clusterOption.openConnection()) {
            CampaignClient client = cluster.getClient();
            GroupStatus group = client.getGroup(campaignId);
            Map<Integer, CampaignStatus> statusesByIndex = readEnds(client, group);
            RunDeadline deadline = RunDeadline.startClock(0);
            try (CampaignOutput output = outputOptions.openOutput(createLayoutFactory(cluster, group), deadline)) {
                if (!output.getSubmissionKey().equals(group.getDefinition().getKey())) {
                    throw new InputException(output.getPath()
                            + ": the directory holds another campaign with the same options; choose another --output");
                }
                ClusterHost host = new ClusterHost(cluster);
                output.storeInputs();
                statusesByIndex.forEach((index, status) -> {
                    CampaignDefinition definition =
                            client.getDefinition(status.getSummary().getCampaignId());
                    host.prepareReports(output, definition, deadline, getErr());
                    output.exportPart(index, host.createManifest(definition), client, status);
                });
                return output.publishResult(getOut());
            }
        }
    }

    /** Returns the status of each part that the cluster has, by the part's index. */
    private Map<Integer, CampaignStatus> readEnds(CampaignClient client, GroupStatus group) {
        Map<Integer, CampaignStatus> statusesByIndex = new TreeMap<>();
        for (int index = 0; index < group.parts().size() && !group.isRunning(); index++) {
            Optional<CampaignSummary> summary = group.parts().get(index);
            if (summary.isPresent()) {
                statusesByIndex.put(
                        index, client.getExportableStatus(summary.get().getCampaignId(), SEARCH_TIMEOUT));
            }
        }
        if (group.isRunning() || !statusesByIndex.values().stream().allMatch(CampaignClient::hasEnded)) {
            throw new IncompleteException("campaign " + campaignId + " is still running; wait for it or cancel it");
        }
        return statusesByIndex;
    }

    /** Returns the function that gives the layout of {@code group} in a directory. */
    static Function<Path, OutputLayout> createLayoutFactory(ClusterConnection cluster, GroupStatus group) {
        if (group.isDivided()) {
            PartsManifest manifest = GroupManifests.getManifest(group);
            return path -> new DividedLayout(path, manifest);
        }
        CampaignManifest manifest = cluster.createManifest(cluster.getClient().getDefinition(group.getId()));
        return path -> new UndividedLayout(path, manifest);
    }
}
