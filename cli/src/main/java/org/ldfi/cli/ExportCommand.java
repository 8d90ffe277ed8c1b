package org.ldfi.cli;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.PartsDirectory;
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
            if (group.isDivided()) {
                return exportParts(client, group);
            }
            CampaignStatus status = client.getExportableStatus(campaignId, SEARCH_TIMEOUT);
            if (!CampaignClient.hasEnded(status)) {
                throw new IncompleteException("campaign " + campaignId + " is still running; wait for it or cancel it");
            }
            CampaignDefinition definition = client.getDefinition(campaignId);
            try (CampaignDirectoryWriter writer = outputOptions.openWriter(cluster.createManifest(definition))) {
                if (!writer.getManifest().submissionKey().equals(definition.getSubmissionKey())) {
                    throw new InputException(writer.getDirectory().getPath()
                            + ": the directory holds another campaign with the same options; choose another --output");
                }
                ResultExporter.exportResult(client, status, writer);
                RunDeadline deadline = RunDeadline.startClock(0);
                outputOptions.configureReruns(
                        deadline, ClusterRerunner.createAdapter(client, definition, writer, deadline, getErr()));
                return outputOptions.publishResult(writer.getDirectory(), getOut());
            }
        }
    }

    private int exportParts(CampaignClient client, GroupStatus group) {
        if (group.isRunning()) {
            throw new IncompleteException("a part of the campaign is still running; wait for it or cancel it");
        }
        PartsManifest manifest = GroupManifests.getManifest(group);
        List<Optional<CampaignSummary>> summaries = group.parts();
        return PartsDirectory.runLocked(outputOptions.choosePath(manifest), manifest, directory -> {
            if (!directory.manifest().submissionKey().equals(manifest.submissionKey())) {
                throw new InputException(directory.path()
                        + ": the directory holds another campaign with the same options; choose another --output");
            }
            PartsOutput output =
                    new PartsOutput(directory, outputOptions.getReportOptions(), RunDeadline.startClock(0));
            for (int index = 0; index < summaries.size(); index++) {
                if (summaries.get(index).isPresent()) {
                    long partId = summaries.get(index).orElseThrow().getCampaignId();
                    CampaignStatus status = client.getExportableStatus(partId, SEARCH_TIMEOUT);
                    if (!CampaignClient.hasEnded(status)) {
                        throw new IncompleteException(
                                "campaign " + partId + " is still running; wait for it or cancel it");
                    }
                    output.exportPart(index, client, client.getDefinition(partId), status);
                }
            }
            directory.deleteClusterRun();
            return output.publishResult(getOut());
        });
    }
}
