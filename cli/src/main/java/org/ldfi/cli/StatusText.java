package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;
import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.campaign.proto.Priority;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.campaign.proto.Tenant;
import org.ldfi.campaign.proto.Verdict;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.Finding;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A campaign's status on a cluster, as text and as JSON. */
final class StatusText {
    private StatusText() {}

    static String formatSummary(CampaignSummary summary) {
        return "Campaign " + summary.getCampaignId() + " on " + sanitizeText(summary.getTargetName())
                + describeTenant(summary.getTenant()) + ": "
                + describeState(summary) + "; " + formatCount(summary.getConfirmedFindingCount(), "finding")
                + (summary.hasCompleteUpTo()
                        ? ", complete up to " + summary.getCompleteUpTo() + " of " + summary.getMaxFaults()
                        : "")
                + ", " + formatCount(summary.getExperimentCount(), "experiment") + ", "
                + Formats.formatDuration((double) summary.getElapsedMs());
    }

    static void printStatus(CampaignStatus status, PrintWriter out) {
        out.println(formatSummary(status.getSummary()));
        if (!CampaignClient.hasEnded(status)) {
            out.println("  " + ProgressDisplay.formatLine(status.getSummary(), status.getSummary()) + ", "
                    + formatCount(status.getLiveWorkerCount(), "live worker"));
        }
        ProgressDisplay.listMessages(status).forEach(message -> out.println("  " + sanitizeText(message)));
        printFindings(status, "  ", out);
    }

    static void printFindings(CampaignStatus status, String indent, PrintWriter out) {
        for (Finding finding : CampaignClient.decodeFindings(status)) {
            out.println(indent + sanitizeText(ProgressDisplay.describeFinding(finding)));
        }
    }

    static ObjectNode toJson(CampaignSummary summary) {
        boolean isRunning = summary.getStopReason() == StopReason.STOP_REASON_NONE;
        return StoreJson.MAPPER
                .createObjectNode()
                .put("id", summary.getCampaignId())
                .put("key", summary.getSubmissionKey())
                .put("target", summary.getTargetName())
                .put("team", summary.getTenant().getTeam())
                .put(
                        "priority",
                        TenantOptions.formatPriority(summary.getTenant().getPriority()))
                .put("state", isRunning ? "running" : "ended")
                .put("verdict", isRunning ? null : StoreJson.toLabel(ResultExporter.getVerdict(summary)))
                .put("stop_reason", isRunning ? null : StoreJson.toLabel(ResultExporter.getStopReason(summary)))
                .put("max_faults", summary.getMaxFaults())
                .put("complete_up_to", summary.hasCompleteUpTo() ? Integer.valueOf(summary.getCompleteUpTo()) : null)
                .put("experiment_count", summary.getExperimentCount())
                .put("duplicate_result_count", summary.getDuplicateResultCount())
                .put("round_count", summary.getRoundCount())
                .put("finding_count", summary.getConfirmedFindingCount())
                .put("elapsed_ms", summary.getElapsedMs());
    }

    static ObjectNode toJson(CampaignStatus status) {
        ObjectNode json = toJson(status.getSummary());
        ProgressDisplay.listMessages(status).forEach(json.putArray("messages")::add);
        ArrayNode findings = json.putArray("findings");
        for (Finding finding : CampaignClient.decodeFindings(status)) {
            findings.addObject()
                    .put("id", finding.id())
                    .put("kind", finding.judgement().outcome().getLabel())
                    .put("reason", finding.judgement().reason())
                    .put("seed", finding.experiment().seed())
                    .putPOJO("request", finding.experiment().request())
                    .putPOJO("faults", finding.experiment().faults());
        }
        return json;
    }

    private static String describeTenant(Tenant tenant) {
        return (tenant.getTeam().isEmpty() ? "" : " for " + tenant.getTeam())
                + (tenant.getPriority() == Priority.PRIORITY_NORMAL
                        ? ""
                        : " at " + TenantOptions.formatPriority(tenant.getPriority()) + " priority");
    }

    static String describeState(CampaignSummary summary) {
        if (summary.getStopReason() == StopReason.STOP_REASON_NONE) {
            return "running";
        }
        return StoreJson.toLabel(ResultExporter.getVerdict(summary))
                + (summary.getStopReason() == StopReason.STOP_REASON_COMPLETE
                        ? ""
                        : " (" + StoreJson.toLabel(ResultExporter.getStopReason(summary)) + ")")
                + (summary.getRetractedVerdict() == Verdict.VERDICT_NONE ? "" : ", its earlier verdict is retracted");
    }
}
