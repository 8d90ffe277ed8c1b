package org.ldfi.cli;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.format.HtmlReport;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;
import picocli.CommandLine;

/** Renders the reports of a cluster's campaigns, one at a time. It submits nothing and starts no command. Thread-safe. */
final class DashboardReports {
    private static final int MAX_CACHED_COUNT = 16;

    private final Supplier<ClusterConnection> connections;
    private final Map<Version, String> reportsByVersion = new LinkedHashMap<>(MAX_CACHED_COUNT, 1, true);

    /** A resume or a retraction changes {@code revision}. After a restore a campaign may end again with the same one, but not the same summary. */
    private record Version(CampaignSummary summary, long revision) {}

    DashboardReports(Supplier<ClusterConnection> connections) {
        this.connections = connections;
    }

    /** Returns the output directory that the commands in a report name. */
    static String formatDirectoryName(long campaignId) {
        return "campaign-" + campaignId;
    }

    /** Returns the report of the part {@code campaignId}, under the verdict of its whole campaign. */
    synchronized String renderReport(long campaignId) throws IOException {
        try (ClusterConnection cluster = connections.get()) {
            GroupStatus group = cluster.getClient().getGroup(campaignId);
            Path directory = Path.of(formatDirectoryName(group.getId()));
            if (!group.isDivided()) {
                return renderPart(cluster, campaignId, directory);
            }
            String partName = getPartName(group, campaignId);
            String page = renderPart(
                    cluster,
                    campaignId,
                    directory.resolve(PartsDirectory.PARTS_DIRECTORY).resolve(partName));
            String state = GroupResult.describeState(cluster.getClient().getGroup(campaignId));
            return HtmlReport.replaceVerdict(
                    page,
                    state,
                    (state.equals("no-bug") ? "PASS" : state.replace('-', ' ').toUpperCase(Locale.ROOT)) + ": campaign "
                            + group.getId() + " has "
                            + Formats.formatCount(group.parts().size(), "part")
                            + ", and this is " + partName,
                    "../../#campaign-" + group.getId());
        }
    }

    private static String getPartName(GroupStatus group, long campaignId) {
        int index = group.group().getPartsList().stream()
                .filter(part -> part.getCampaignId() == campaignId)
                .findFirst()
                .orElseThrow()
                .getIndex();
        return GroupManifests.getManifest(group).parts().get(index).name();
    }

    /** {@code directory} is where the campaign's export command puts the part. */
    private String renderPart(ClusterConnection cluster, long campaignId, Path directory) throws IOException {
        CampaignStatus status = cluster.getClient().getStatus(campaignId);
        if (!CampaignClient.hasEnded(status)) {
            throw new IncompleteException("campaign " + campaignId + " is still running, so it has no report");
        }
        if (status.getIsReconstructed()) {
            throw new IncompleteException("campaign " + campaignId
                    + " ended under an earlier release that saved no snapshot of it; run 'ldfi export' first");
        }
        Version version = new Version(status.getSummary(), status.getRevision());
        String report = reportsByVersion.get(version);
        if (report == null) {
            report = exportReport(cluster, status, directory);
            reportsByVersion.put(version, report);
            if (reportsByVersion.size() > MAX_CACHED_COUNT) {
                reportsByVersion.remove(reportsByVersion.keySet().iterator().next());
            }
        }
        return report;
    }

    private static String exportReport(ClusterConnection cluster, CampaignStatus status, Path directory)
            throws IOException {
        long campaignId = status.getSummary().getCampaignId();
        Path parent = Files.createTempDirectory("ldfi-dashboard");
        Path path = parent.resolve(directory);
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(
                path, cluster.createManifest(cluster.getClient().getDefinition(campaignId)))) {
            ResultExporter.exportResult(cluster.getClient(), status, writer);
            CommandLine.populateCommand(new OutputOptions()).getReportOptions().rewriteReports(writer.getDirectory());
            return Files.readString(path.resolve(HtmlReport.FILE_NAME)).replace(parent + File.separator, "");
        } finally {
            SyncedFiles.deleteTree(parent);
        }
    }
}
