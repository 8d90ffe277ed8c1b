package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;
import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.model.ScopeLimit;
import org.ldfi.report.store.PartsManifest;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A campaign on a cluster with the findings and messages of all its parts, as text and as JSON.
 *
 * @param statuses one for each of the group's parts, with the same summary
 */
record GroupView(GroupStatus group, List<Optional<CampaignStatus>> statuses) {
    /** Reads the campaign that has the part {@code campaignId}. */
    static GroupView fetchView(CampaignClient client, long campaignId) {
        GroupStatus group = client.getGroup(campaignId);
        if (!group.isDivided()) {
            CampaignStatus status = client.getStatus(campaignId);
            return new GroupView(
                    new GroupStatus(group.group(), List.of(Optional.of(status.getSummary()))),
                    List.of(Optional.of(status)));
        }
        return new GroupView(
                group,
                group.parts().stream()
                        .map(part -> part.map(summary -> fetchStatus(client, summary)))
                        .toList());
    }

    /** Keeps {@code summary}, so that the verdict of the whole is that of one point of the log. A part that passed needs no call. */
    private static CampaignStatus fetchStatus(CampaignClient client, CampaignSummary summary) {
        CampaignStatus status = summary.getVerdict() == Verdict.VERDICT_NO_BUG
                ? CampaignStatus.getDefaultInstance()
                : client.getStatus(summary.getCampaignId());
        return status.toBuilder().setSummary(summary).build();
    }

    void printStatus(PrintWriter out) {
        if (!group.isDivided()) {
            StatusText.printStatus(statuses.get(0).orElseThrow(), out);
            return;
        }
        out.println(formatHeadline(group));
        List<String> names = listPartNames();
        for (int index = 0; index < statuses.size(); index++) {
            Optional<CampaignStatus> part = statuses.get(index);
            out.println("  "
                    + part.map(status -> StatusText.formatSummary(status.getSummary()))
                            .orElse(names.get(index) + " " + describeMissingPart()));
            part.ifPresent(status -> StatusText.printFindings(status, "    ", out));
        }
        listMessages().forEach(message -> out.println("  " + sanitizeText(message)));
        GroupManifests.getManifest(group).limits().stream()
                .map(ScopeLimit::message)
                .forEach(message -> ResultSummary.printField("not covered", message, out));
    }

    static String formatHeadline(GroupStatus group) {
        return formatCount(group.parts().size(), "part") + " of "
                + sanitizeText(group.getDefinition().getTargetName()) + ": " + GroupResult.describeState(group);
    }

    /** {@code campaignId} is that of the part by which the user has named the campaign. */
    ObjectNode toJson(long campaignId) {
        if (!group.isDivided()) {
            return StatusText.toJson(statuses.get(0).orElseThrow());
        }
        ObjectNode json = toJson(group).put("id", campaignId);
        ArrayNode parts = json.putArray("parts");
        listMessages().forEach(json.putArray("messages")::add);
        ArrayNode findings = json.putArray("findings");
        List<String> names = listPartNames();
        for (int index = 0; index < statuses.size(); index++) {
            String name = names.get(index);
            ObjectNode part = statuses.get(index)
                    .map(StatusText::toJson)
                    .orElseGet(() -> json.objectNode().put("state", "not-submitted"));
            part.path("findings").forEach(finding -> findings.add(((ObjectNode) finding).put("part", name)));
            parts.add(part.put("name", name).without(List.of("findings", "messages")));
        }
        return json;
    }

    /** Returns the identity, the state and the verdict of the whole. */
    static ObjectNode toJson(GroupStatus group) {
        return StoreJson.MAPPER
                .createObjectNode()
                .put("id", group.getId())
                .put("key", group.getDefinition().getKey())
                .put("target", group.getDefinition().getTargetName())
                .put("state", GroupResult.hasEnded(group) ? "ended" : "running")
                .put(
                        "verdict",
                        GroupResult.findVerdict(group).map(StoreJson::toLabel).orElse(null));
    }

    String describeMissingPart() {
        if (group.isCancelled()) {
            return "was not submitted before the campaign was cancelled";
        }
        return group.isDriven()
                ? "is not submitted yet"
                : "was not submitted, or a release before 0.7.0 has deleted it";
    }

    /** Most messages concern the cluster, so every running part has them. */
    private List<String> listMessages() {
        return statuses.stream()
                .flatMap(Optional::stream)
                .flatMap(status -> ProgressDisplay.listMessages(status).stream())
                .distinct()
                .toList();
    }

    private List<String> listPartNames() {
        return GroupManifests.getManifest(group).parts().stream()
                .map(PartsManifest.Part::name)
                .toList();
    }
}
