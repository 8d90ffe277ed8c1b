package org.ldfi.cli;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.cluster.launch.ClusterReport;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import tools.jackson.databind.JsonNode;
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
    private JsonNode overview = StoreJson.MAPPER.missingNode();
    private long overviewExpiryNanos = System.nanoTime();

    DashboardStatus(Supplier<ClusterConnection> connections) {
        this.connections = connections;
        this.connection = connections.get();
    }

    String fetchOverview() {
        return getOverview().toString();
    }

    /** Fails at once where a call would wait for a leader. */
    void checkLeader() {
        if (!getOverview().path("has_leader").asBoolean()) {
            throw new UnavailableException("no coordinator leads; the overview has the cause and the remedy");
        }
    }

    private JsonNode getOverview() {
        synchronized (overviewLock) {
            if (System.nanoTime() - overviewExpiryNanos >= 0) {
                overview = createOverview(getConnection());
                overviewExpiryNanos = System.nanoTime() + OVERVIEW_LIFETIME.toNanos();
            }
            return overview;
        }
    }

    /** Returns the whole campaign that has the part {@code campaignId}. */
    String fetchCampaign(long campaignId) {
        GroupView view = GroupView.fetchView(getConnection().getClient(), campaignId);
        GroupStatus group = view.group();
        ObjectNode json = view.toJson(campaignId).setAll(describeGroup(group));
        json.put(
                "export_command",
                "ldfi export " + group.getId() + " --cluster DIR --output "
                        + DashboardReports.formatDirectoryName(group.getId()));
        group.listSummaries().stream()
                .map(CampaignSummary::getStopMessage)
                .filter(message -> !message.isEmpty())
                .distinct()
                .forEach(json.withArrayProperty("messages")::add);
        if (group.isDivided()) {
            for (int index = 0; index < group.parts().size(); index++) {
                ObjectNode part = (ObjectNode) json.get("parts").get(index);
                group.parts()
                        .get(index)
                        .ifPresentOrElse(
                                summary -> addTexts(part, summary),
                                () -> part.put("state_text", view.describeMissingPart()));
            }
            GroupManifests.getManifest(group)
                    .limits()
                    .forEach(limit -> json.withArrayProperty("limits").add(limit.message()));
        }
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
        boolean hasLeader = report.term() != null;
        List<GroupStatus> groups = hasLeader ? cluster.getClient().listGroups() : List.of();
        ObjectNode json = StoreJson.MAPPER.createObjectNode().put("has_leader", hasLeader);
        json.set("cluster", StoreJson.MAPPER.<ObjectNode>valueToTree(report).without("nodes"));
        ArrayNode running = json.putArray("running");
        ArrayNode ended = json.putArray("ended");
        for (int index = groups.size() - 1; index >= 0; index--) {
            GroupStatus group = groups.get(index);
            if (!GroupResult.hasEnded(group)) {
                running.insert(0, describeGroup(group));
            } else if (ended.size() < MAX_ENDED_COUNT) {
                ended.add(describeGroup(group));
            }
        }
        return json.put("ended_count", groups.size() - running.size());
    }

    private static ObjectNode describeGroup(GroupStatus group) {
        List<CampaignSummary> parts = group.listSummaries();
        CampaignSummary first = parts.get(0);
        if (!group.isDivided()) {
            return addTexts(StatusText.toJson(first), first);
        }
        long experimentCount =
                parts.stream().mapToLong(CampaignSummary::getExperimentCount).sum();
        long endEpochMs = parts.stream()
                .mapToLong(part -> part.getSubmittedAtEpochMs() + part.getElapsedMs())
                .max()
                .orElseThrow();
        return GroupView.toJson(group)
                .put("part_count", group.parts().size())
                .put("team", first.getTenant().getTeam())
                .put("priority", TenantOptions.formatPriority(first.getTenant().getPriority()))
                .put(
                        "max_faults",
                        parts.stream()
                                .mapToInt(CampaignSummary::getMaxFaults)
                                .max()
                                .orElseThrow())
                .put(
                        "finding_count",
                        parts.stream()
                                .mapToLong(CampaignSummary::getConfirmedFindingCount)
                                .sum())
                .put("experiment_count", experimentCount)
                .put("state_text", GroupResult.describeState(group))
                .put(
                        "progress_text",
                        (parts.size() - group.listRunningIds().size()) + " of "
                                + Formats.formatCount(group.parts().size(), "part") + " ended, "
                                + Formats.formatCount(experimentCount, "experiment"))
                .put("duration_text", Formats.formatDuration((double) (endEpochMs - first.getSubmittedAtEpochMs())));
    }

    private static ObjectNode addTexts(ObjectNode json, CampaignSummary summary) {
        return json.put("state_text", StatusText.describeState(summary))
                .put("progress_text", ProgressDisplay.formatLine(summary, summary))
                .put("duration_text", Formats.formatDuration((double) summary.getElapsedMs()));
    }
}
