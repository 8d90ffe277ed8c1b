package org.ldfi.cli;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.store.UnfinishedRun.ResultLocation;

/** Brings the result of an output directory up to date with its log, after a {@code run} that ended before it wrote one. */
public final class InterruptedRuns {
    private static final String COPY_DIRECTORY = "log-copy.tmp";

    private InterruptedRuns() {}

    /**
     * Opens the output directory {@code path} for a command that reads its result.
     *
     * @throws InputException if its run is still in progress, or was interrupted on a cluster
     */
    public static CampaignDirectory openDirectory(Path path, PrintWriter err) {
        CampaignDirectory directory = CampaignDirectory.open(path);
        ResultLocation location = directory
                .findUnfinishedRun()
                .map(UnfinishedRun::resultLocation)
                .orElse(directory.hasResult() ? ResultLocation.RESULT_FILE : ResultLocation.EMBEDDED_LOG);
        Path stateDirectory = path.resolve(CampaignDirectory.STATE_DIRECTORY);
        if (location == ResultLocation.CLUSTER_LOG) {
            throw new InputException(path + ": its last run has not finished, and the results are on the cluster;"
                    + " fetch them with 'ldfi export', or repeat the 'ldfi run' command");
        }
        if (location == ResultLocation.RESULT_FILE || !EmbeddedCluster.hasLog(stateDirectory)) {
            return directory;
        }
        try (CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(path, directory.readManifest())) {
            writer.attachStoredDocuments();
            readLogCopy(stateDirectory, client -> exportLog(client, writer, err));
            return writer.getDirectory();
        }
    }

    private static void exportLog(CampaignClient client, CampaignDirectoryWriter writer, PrintWriter err) {
        for (CampaignSummary campaign : client.listCampaigns()) {
            if (campaign.getSubmissionKey().equals(writer.getManifest().submissionKey())) {
                err.println("The last run in " + writer.getDirectory().getPath()
                        + " was interrupted; these are the results that it saved.");
                ResultExporter.exportResult(client, endCampaign(client, campaign.getCampaignId()), writer);
                writer.recordRun(ResultLocation.RESULT_FILE);
            }
        }
    }

    static CampaignStatus endCampaign(CampaignClient client, long campaignId) {
        client.cancelCampaign(campaignId);
        return client.awaitEnd(campaignId, ProgressDisplay.UPDATE_INTERVAL, status -> {});
    }

    /** Gives {@code reader} a copy of the log, in which it may end campaigns. A resume finds the original unchanged. */
    static void readLogCopy(Path stateDirectory, Consumer<CampaignClient> reader) {
        Path copyDirectory = stateDirectory.resolveSibling(COPY_DIRECTORY);
        Closeable cleanup = () -> SyncedFiles.deleteTree(copyDirectory);
        try (cleanup) {
            SyncedFiles.deleteTree(copyDirectory);
            try (EmbeddedCluster cluster = EmbeddedCluster.openCopy(stateDirectory, copyDirectory)) {
                reader.accept(new CampaignClient(cluster.getClient()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
