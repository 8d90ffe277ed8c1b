package org.ldfi.report.store;

import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The content of {@code unfinished-run.json}, which exists from the start of a search until its command has written the result.
 *
 * @param documents by file name, what that command would have stored with the result
 */
public record UnfinishedRun(ResultLocation resultLocation, Map<String, JsonNode> documents) {
    static final String FILE_NAME = "unfinished-run.json";

    /** Where the latest results are. While they are only in a log, {@code result.json} is that of an earlier run. */
    public enum ResultLocation {
        EMBEDDED_LOG,
        CLUSTER_LOG,
        /** The run was interrupted, and a later command has exported its log. */
        RESULT_FILE
    }
}
