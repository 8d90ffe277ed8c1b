package org.ldfi.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.report.store.StoreJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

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
                printList(cluster.getClient().listGroups());
            } else if (printsJson) {
                printJson(GroupView.fetchView(cluster.getClient(), campaignId).toJson(campaignId));
            } else {
                GroupView.fetchView(cluster.getClient(), campaignId).printStatus(getOut());
            }
            return ExitCode.OK;
        }
    }

    /** Lists each part, with the state of the campaign that it belongs to. */
    private void printList(List<GroupStatus> groups) {
        if (printsJson) {
            printJson(
                    groups.stream().flatMap(group -> listParts(group).stream()).toList());
        } else if (groups.isEmpty()) {
            getErr().println("The cluster has no campaigns.");
        } else {
            for (GroupStatus group : groups) {
                if (group.isDivided()) {
                    getOut().println(GroupView.formatHeadline(group));
                }
                group.listSummaries()
                        .forEach(summary ->
                                getOut().println((group.isDivided() ? "  " : "") + StatusText.formatSummary(summary)));
            }
        }
    }

    private static List<ObjectNode> listParts(GroupStatus group) {
        List<ObjectNode> parts =
                group.listSummaries().stream().map(StatusText::toJson).toList();
        if (group.isDivided()) {
            ObjectNode whole = GroupView.toJson(group);
            parts.forEach(part -> part.set("part_of", whole));
        }
        return parts;
    }

    private void printJson(Object value) {
        getOut().println(StoreJson.MAPPER.writeValueAsString(value));
    }
}
