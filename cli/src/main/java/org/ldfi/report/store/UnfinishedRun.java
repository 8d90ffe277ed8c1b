package org.ldfi.report.store;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The content of {@code unfinished-run.json}, which exists from the start of a search until its command has written the result.
 *
 * @param documents by file name, what that command would have stored with the result
 * @param clusterDirectory the absolute path of the directory with the connection file, if the results are on a cluster
 */
public record UnfinishedRun(
        ResultLocation resultLocation,
        Map<String, JsonNode> documents,
        @OptionalKey @Nullable String clusterDirectory) {
    static final String FILE_NAME = "unfinished-run.json";

    /** Where the latest results are. While they are only in a log, {@code result.json} is that of an earlier run. */
    public enum ResultLocation {
        EMBEDDED_LOG,
        CLUSTER_LOG,
        /** The run was interrupted, and a later command has exported its log. */
        RESULT_FILE
    }

    public static Optional<UnfinishedRun> find(Path outputDirectory) {
        return Optional.of(outputDirectory.resolve(FILE_NAME))
                .filter(Files::exists)
                .map(file -> VersionedJson.readDocument(file, UnfinishedRun.class));
    }

    /** Returns whether the last run in {@code outputDirectory} has not written its result, even if a later command has. */
    public static boolean isUnfinished(Path outputDirectory) {
        return Files.exists(outputDirectory.resolve(FILE_NAME))
                || !Files.exists(outputDirectory.resolve(CampaignDirectory.RESULT_FILE));
    }

    /** Returns whether a run has begun after the stored result, and no command has read its log since. A cluster stays the location while its campaign runs. */
    public static boolean hasUnreadResults(Path outputDirectory) {
        return find(outputDirectory)
                .filter(run -> run.resultLocation == ResultLocation.EMBEDDED_LOG
                        || (run.resultLocation == ResultLocation.CLUSTER_LOG
                                && !Files.exists(outputDirectory.resolve(CampaignDirectory.HTML_FILE))))
                .isPresent();
    }

    public static UnfinishedRun of(ResultLocation resultLocation) {
        return new UnfinishedRun(resultLocation, Map.of(), null);
    }

    public static UnfinishedRun ofCluster(Path clusterDirectory) {
        return new UnfinishedRun(
                ResultLocation.CLUSTER_LOG,
                Map.of(),
                clusterDirectory.toAbsolutePath().toString());
    }

    public static void delete(Path outputDirectory) {
        AtomicFiles.deleteFiles(outputDirectory, List.of(FILE_NAME));
    }

    public void write(Path outputDirectory) {
        VersionedJson.writeDocument(outputDirectory.resolve(FILE_NAME), this);
    }
}
