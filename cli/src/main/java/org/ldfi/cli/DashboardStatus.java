package org.ldfi.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The JSON that the dashboard's page polls: that of {@code ldfi status}, with the texts to show. Thread-safe. */
final class DashboardStatus {
    /** All viewers share an overview for this long, so their number does not add to the leader's load. */
    private static final Duration OVERVIEW_LIFETIME = Duration.ofSeconds(1);

    private static final int MAX_ENDED_COUNT = 200;

    private final Supplier<ClusterConnection> connections;
    private final Object overviewLock = new Object();
    private ClusterConnection connection;
    private String overview = "";
    private long overviewExpiryNanos = System.nanoTime();

    DashboardStatus(Supplier<ClusterConnection> connections) {
        this.connections = connections;
        this.connection = connections.get();
    }

    String fetchOverview() {
        synchronized (overviewLock) {
            if (System.nanoTime() - overviewExpiryNanos >= 0) {
                overview = createOverview(getConnection()).toString();
                overviewExpiryNanos = System.nanoTime() + OVERVIEW_LIFETIME.toNanos();
            }
            return overview;
        }
    }

    String fetchCampaign(long campaignId) {
        ClusterConnection cluster = getConnection();
        CampaignStatus status = cluster.getClient().getStatus(campaignId);
        ObjectNode json = addTexts(StatusText.toJson(status), status.getSummary())
                .put(
                        "export_command",
                        "ldfi export " + campaignId + " --cluster DIR --output "
                                + DashboardReports.formatDirectoryName(campaignId));
        if (!status.getSummary().getStopMessage().isEmpty()) {
            json.withArrayProperty("messages").add(status.getSummary().getStopMessage());
        }
        StringWriter partsText = new StringWriter();
        GroupView view = GroupView.fetchView(cluster.getClient(), campaignId);
        if (view.group().isDivided()) {
            view.printStatus(new PrintWriter(partsText));
        }
        partsText.toString().lines().forEach(json.putArray("part_lines")::add);
        return StoreJson.MAPPER.writeValueAsString(json);
    }

    private synchronized ClusterConnection getConnection() {
        if (connection.hasEpochChanged()) {
            connection.close();
            connection = connections.get();
        }
        return connection;
    }

    private static ObjectNode createOverview(ClusterConnection cluster) {
        ClusterReport report = cluster.inspectCluster();
        // The reasons for a missing leader must show, although no campaign can be listed then.
        List<CampaignSummary> summaries =
                report.term() == null ? List.of() : cluster.getClient().listCampaigns();
        ObjectNode json = StoreJson.MAPPER.createObjectNode();
        json.set("cluster", StoreJson.MAPPER.<ObjectNode>valueToTree(report).without("nodes"));
        ArrayNode running = json.putArray("running");
        ArrayNode ended = json.putArray("ended");
        for (CampaignSummary summary : summaries.stream()
                .sorted(Comparator.comparingLong(CampaignSummary::getCampaignId).reversed())
                .toList()) {
            if (summary.getStopReason() == StopReason.STOP_REASON_NONE) {
                running.insert(0, addTexts(StatusText.toJson(summary), summary));
            } else if (ended.size() < MAX_ENDED_COUNT) {
                ended.add(addTexts(StatusText.toJson(summary), summary));
            }
        }
        return json.put("ended_count", summaries.size() - running.size());
    }

    private static ObjectNode addTexts(ObjectNode json, CampaignSummary summary) {
        return json.put("state_text", StatusText.describeState(summary))
                .put("progress_text", ProgressDisplay.formatLine(summary, summary))
                .put("duration_text", Formats.formatDuration((double) summary.getElapsedMs()));
    }
}
