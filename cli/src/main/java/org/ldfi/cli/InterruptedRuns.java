package org.ldfi.cli;

import static org.ldfi.campaign.proto.Verdict.VERDICT_NONE;

import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.GroupStatus;
import org.ldfi.campaign.proto.CampaignDefinition;
import org.ldfi.campaign.proto.CampaignStatus;
import org.ldfi.campaign.proto.CampaignSummary;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.InputException;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.UnfinishedRun;
import org.ldfi.report.store.UnfinishedRun.ResultLocation;
import org.ldfi.report.text.Formats;

/** Brings the result of an output directory up to date with its log, after a {@code run} that ended before it wrote one. */
public final class InterruptedRuns {
    private static final String COPY_DIRECTORY = "log-copy.tmp";

    /**
     * A log with the results of an interrupted run.
     *
     * @param statusReader gives the status to export for a campaign id
     */
    private record StoredLog(
            CampaignClient client,
            LongFunction<CampaignStatus> statusReader,
            Function<CampaignDefinition, CampaignManifest> manifestFactory) {}

    private InterruptedRuns() {}

    /**
     * Opens the directory of an undivided campaign or of one part, for a command that reads its result.
     *
     * @throws InputException if its run is still in progress, or its cluster no longer has the campaign
     */
    public static CampaignDirectory openDirectory(Path path, PrintWriter err) {
        if (PartsDirectory.find(path).isEmpty()) {
            Path campaignPath = resolveCampaign(path);
            boolean hadReports = Files.exists(campaignPath.resolve(CampaignDirectory.HTML_FILE));
            if (recoverResults(campaignPath, err) && hadReports) {
                rewriteReports(campaignPath, err);
            }
        }
        return CampaignDirectory.open(path);
    }

    /** Writes the reports that {@link #recoverResults} has found missing or removed. It starts no command. */
    public static void rewriteReports(Path campaignPath, PrintWriter err) {
        try (CampaignOutput output = CampaignOutput.open(campaignPath, ReportOptions.createDefault(err))) {
            output.rewriteReports(new PrintWriter(Writer.nullWriter()));
        }
    }

    /** Returns the directory that has the log of {@code path}: that of the whole campaign if it is a part that the log may update. */
    public static Path resolveCampaign(Path path) {
        return PartsDirectory.findParent(path)
                .filter(parent -> !CampaignDirectory.ofPart(path).isComplete())
                .map(PartsDirectory::path)
                .orElse(path);
    }

    /** Exports the parts of the campaign in {@code path} from its log, if its last run was interrupted. It starts no target.
     *
     * @return whether the directory has results that lack their reports, after this call or an earlier one */
    public static boolean recoverResults(Path path, PrintWriter err) {
        if (!UnfinishedRun.isUnfinished(path)) {
            return false;
        }
        exportLog(path, err);
        return !Files.exists(path.resolve(CampaignDirectory.HTML_FILE))
                && PartsDirectory.listCampaigns(path).stream().anyMatch(CampaignDirectory::hasResult);
    }

    private static void exportLog(Path path, PrintWriter err) {
        Optional<UnfinishedRun> run = UnfinishedRun.find(path);
        ResultLocation location = run.map(UnfinishedRun::resultLocation).orElse(ResultLocation.EMBEDDED_LOG);
        Path stateDirectory = path.resolve(CampaignDirectory.STATE_DIRECTORY);
        if (location == ResultLocation.RESULT_FILE
                || (location == ResultLocation.EMBEDDED_LOG && !EmbeddedCluster.hasLog(stateDirectory))) {
            return;
        }
        try (OutputLayout layout = OutputLayout.read(path)) {
            layout.lockDirectory();
            if (location == ResultLocation.EMBEDDED_LOG) {
                readLogCopy(
                        stateDirectory,
                        log -> exportParts(log, layout, err)
                                .ifPresent(group -> layout.recordRun(UnfinishedRun.of(ResultLocation.RESULT_FILE))));
            } else {
                Path clusterDirectory = getClusterDirectory(run.orElseThrow(), path);
                readClusterLog(clusterDirectory, log -> recoverFromCluster(log, layout, clusterDirectory, err));
            }
        }
    }

    private static void recoverFromCluster(StoredLog log, OutputLayout layout, Path clusterDirectory, PrintWriter err) {
        Path path = layout.getPath();
        Optional<GroupStatus> group = exportParts(log, layout, err);
        List<CampaignDirectory> results = PartsDirectory.listCampaigns(path);
        if (group.isEmpty()) {
            if (results.stream().noneMatch(CampaignDirectory::isComplete)) {
                throw new InputException(path + ": its last run has not finished, and the cluster in "
                        + clusterDirectory + " no longer has the campaign; repeat the 'ldfi run' command");
            }
        } else if (results.stream().anyMatch(part -> part.readResult().stopReason() == StopReason.STILL_RUNNING)) {
            layout.recordRun(UnfinishedRun.ofCluster(clusterDirectory));
        } else if (results.size() < layout.countParts()) {
            layout.recordRun(UnfinishedRun.of(ResultLocation.RESULT_FILE));
        } else {
            UnfinishedRun.delete(path);
        }
    }

    /** Returns the cluster of {@code run}, which wrote to {@code path}. The author of a received directory must not supply its addresses. */
    private static Path getClusterDirectory(UnfinishedRun run, Path path) {
        Path clusterDirectory = Optional.ofNullable(run.clusterDirectory())
                .map(Path::of)
                .filter(directory ->
                        directory.isAbsolute() && Files.isDirectory(directory) && !isInside(directory, path))
                .orElseThrow(() -> new InputException(path
                        + ": its last run has not finished, and the results are on a cluster whose directory is not on this machine;"
                        + " fetch them with 'ldfi export', or repeat the 'ldfi run' command"));
        if (!KnownClusters.hasCluster(clusterDirectory)) {
            throw new InputException(path
                    + ": its last run has not finished, and it names a cluster that you have not used on this machine;"
                    + " if that cluster is yours, run '" + Formats.getProgramName() + " status --cluster "
                    + Formats.quotePath(clusterDirectory)
                    + "' with a writable HOME or XDG_STATE_HOME, and repeat this command");
        }
        return clusterDirectory;
    }

    private static boolean isInside(Path directory, Path parent) {
        try {
            return directory.toRealPath().startsWith(parent.toRealPath());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Exports each part whose stored result is not final. Returns nothing if {@code log} lacks the campaign. */
    private static Optional<GroupStatus> exportParts(StoredLog log, OutputLayout layout, PrintWriter err) {
        Optional<GroupStatus> group = log.client().findGroup(layout.getSubmissionKey());
        if (group.isEmpty()) {
            return group;
        }
        err.println("The last run in " + layout.getPath() + " was interrupted; these are the results that it saved.");
        List<Optional<CampaignSummary>> summaries = group.get().parts();
        for (int index = 0; index < Math.min(summaries.size(), layout.countParts()); index++) {
            CampaignDirectory part = CampaignDirectory.ofPart(layout.resolvePart(index));
            CampaignSummary summary = summaries.get(index).orElse(null);
            if (summary != null
                    && (!part.isComplete()
                            || part.findUnfinishedRun().isPresent()
                            || summary.getRetractedVerdict() != VERDICT_NONE)) {
                exportPart(log, layout, index, summary.getCampaignId());
            }
        }
        return group;
    }

    private static void exportPart(StoredLog log, OutputLayout layout, int partIndex, long campaignId) {
        CampaignStatus status = log.statusReader().apply(campaignId);
        CampaignManifest manifest = log.manifestFactory().apply(log.client().getDefinition(campaignId));
        layout.useWriter(partIndex, manifest, writer -> {
            writer.adoptManifest(manifest);
            // A comparison with an earlier state of the part is outdated.
            Comparison.readPending(writer.getDirectory())
                    .ifPresent(pending -> writer.attachDocument(Comparison.FILE_NAME, pending));
            writer.attachStoredDocuments();
            ResultExporter.exportResult(log.client(), status, writer);
        });
    }

    /** Gives {@code reader} the log of a cluster, on which running campaigns continue. */
    private static void readClusterLog(Path clusterDirectory, Consumer<StoredLog> reader) {
        try (ClusterConnection cluster = new ClusterConnection(clusterDirectory)) {
            CampaignClient client = cluster.getClient();
            reader.accept(new StoredLog(
                    client,
                    campaignId -> client.getExportableStatus(campaignId, ExportCommand.SEARCH_TIMEOUT),
                    cluster::createManifest));
        }
    }

    private static CampaignStatus endCampaign(CampaignClient client, long campaignId) {
        client.cancelCampaign(campaignId);
        return client.awaitEnd(campaignId, ProgressDisplay.UPDATE_INTERVAL, status -> {});
    }

    /** Gives {@code reader} a copy of the log, in which campaigns are ended. A resume finds the original unchanged. */
    private static void readLogCopy(Path stateDirectory, Consumer<StoredLog> reader) {
        Path copyDirectory = stateDirectory.resolveSibling(COPY_DIRECTORY);
        Closeable cleanup = () -> SyncedFiles.deleteTree(copyDirectory);
        try (cleanup) {
            SyncedFiles.deleteTree(copyDirectory);
            try (EmbeddedCluster cluster = EmbeddedCluster.openCopy(stateDirectory, copyDirectory)) {
                CampaignClient client = new CampaignClient(cluster.getClient());
                reader.accept(new StoredLog(
                        client, campaignId -> endCampaign(client, campaignId), Manifests::createManifest));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
