package org.ldfi.cli;

import java.nio.file.Path;
import java.util.Optional;
import org.ldfi.campaign.UnavailableException;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.StopReason;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SolverCodec;
import tools.jackson.databind.node.ObjectNode;

/** Writes the result of a part whose cluster cannot be reached or does not start it, from the last status that {@code run} saw. */
final class OutageResult {
    private final CampaignDirectoryWriter writer;
    private CampaignStatus lastStatus;
    private boolean hasSeenStatus;

    OutageResult(CampaignDefinition definition, CampaignDirectoryWriter writer) {
        this.writer = writer;
        CampaignStatus.Builder status = CampaignStatus.newBuilder();
        status.getSummaryBuilder()
                .setTargetName(definition.getTarget().getName())
                .setTargetDigest(definition.getTarget().getDigest())
                .setSubmittedAtEpochMs(System.currentTimeMillis())
                .setSearchMode(SolverCodec.decodeOptions(definition.getSearchOptions())
                        .mode()
                        .name());
        this.lastStatus = status.build();
    }

    static String describeOutage(
            UnavailableException cause, Optional<String> leaderName, Path clusterDirectory, Path outputPath) {
        if (leaderName.isPresent()) {
            return "the result could not be read because the cluster's leader, " + leaderName.get()
                    + ", did not answer in time: "
                    + cause.getMessage() + " (remedy: see 'ldfi cluster status --dir "
                    + Formats.quotePath(clusterDirectory)
                    + "', and repeat this run with --output " + Formats.quotePath(outputPath) + " to resume it)";
        }
        return "the verdict was withheld because the cluster was degraded: it had no reachable leader, which needs a majority of the"
                + " coordinators: " + cause.getMessage()
                + " (remedy: restart the coordinators that 'ldfi cluster status --dir "
                + Formats.quotePath(clusterDirectory)
                + "' shows as missing or, if a majority is lost for good, run 'ldfi cluster recover';"
                + " then repeat this run with --output " + Formats.quotePath(outputPath)
                + " to resume it)";
    }

    void recordStatus(CampaignStatus status) {
        lastStatus = status;
        hasSeenStatus = true;
    }

    /**
     * Writes an incomplete result whose {@code message} has the cause and the remedy. If this run saw no status, the export of an earlier run is
     * the newest known state, and only gains that notice.
     */
    void writeResult(StopReason reason, String message) {
        CampaignDirectory directory = writer.getDirectory();
        if (directory.hasResult() && !hasSeenStatus) {
            CampaignResult earlier = directory.readResult();
            if (!earlier.notices().contains(message)) {
                ObjectNode json = StoreJson.MAPPER.valueToTree(earlier);
                json.withArrayProperty("notices").add(message);
                writer.replaceResult(StoreJson.MAPPER.treeToValue(json, CampaignResult.class));
            }
            return;
        }
        CampaignStatus.Builder status = lastStatus.toBuilder();
        status.getSummaryBuilder().setStopReason(reason).setStopMessage(message);
        ResultExporter.exportStatus(status.build(), sink -> {}, writer);
    }
}
