package org.ldfi.report.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.dependency.DependencyText;
import org.ldfi.report.dependency.FlowDependencies;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultFacts;
import org.ldfi.report.text.ResultText;
import tools.jackson.databind.node.ObjectNode;

/**
 * Writes {@code report.html}: one file with its styles, scripts and data. Users' text occurs only in the JSON data, the
 * scripts insert it only as text nodes, and the content security policy forbids every other script and all requests.
 */
public final class HtmlReport {
    public static final String FILE_NAME = CampaignDirectory.HTML_FILE;

    private static final String DATA_START = "<script id=\"report-data\" type=\"application/json\">";

    /** In dependency order; they share one scope. */
    private static final List<String> SCRIPT_NAMES = List.of(
            "dom.js",
            "navigation.js",
            "lineage.js",
            "timeline.js",
            "findings.js",
            "problems.js",
            "terms.js",
            "hardening.js",
            "services.js",
            "dependencies.js",
            "owners.js",
            "progress.js",
            "page.js");

    private HtmlReport() {}

    /** @param isPart whether the file is in {@code parts/NAME} of a campaign, to whose report it then links */
    public static void write(Report report, FlowDependencies dependencies, boolean isPart, OutputStream output)
            throws IOException {
        String script = readScripts(SCRIPT_NAMES);
        String data =
                formatData(createData(report, dependencies).put("campaign_link", isPart ? "../../" + FILE_NAME : null));
        String page =
                readResource("page.html").formatted(computeSha256(script), readResource("report.css"), data, script);
        output.write(page.getBytes(UTF_8));
    }

    /**
     * Returns a part's {@code page} with the verdict of the whole campaign as its headline, and the part's own below that.
     *
     * @param verdict the label of the verdict, or "running"
     */
    public static String replaceVerdict(String page, String verdict, String verdictText, String campaignLink) {
        int start = page.indexOf(DATA_START) + DATA_START.length();
        int end = page.indexOf("</script>", start);
        ObjectNode data = (ObjectNode) StoreJson.MAPPER.readTree(page.substring(start, end));
        data.set("part_verdict_text", data.get("verdict_text"));
        data.put("verdict_text", verdictText).put("campaign_verdict", verdict).put("campaign_link", campaignLink);
        return page.substring(0, start) + formatData(data) + page.substring(end);
    }

    /** JSON has '<' only inside strings, where the escape means the same and cannot end the element. */
    private static String formatData(ObjectNode data) {
        return StoreJson.MAPPER.writeValueAsString(data).replace("<", "\\u003c");
    }

    private static ObjectNode createData(Report report, FlowDependencies dependencies) {
        CampaignResult result = report.result();
        ObjectNode data = StoreJson.MAPPER.valueToTree(report);
        data.put("verdict_text", report.describeVerdict());
        data.put("duration_text", Formats.formatDuration((double) result.durationMs()));
        data.put("still_failing_count", report.countStillFailingFindings());
        data.putPOJO("warnings", report.listWarnings());
        data.put("passes_with_acceptances", report.passesWithAcceptances());
        data.putPOJO("acceptance_effects", report.describeAcceptanceEffects());
        data.putPOJO("dependencies", dependencies);
        data.putPOJO("dependency_header", DependencyText.HEADER);
        data.putPOJO("dependency_rows", DependencyText.listRows(dependencies));
        data.putPOJO("facts", ResultFacts.listFacts(result));
        for (int index = 0; index < report.entries().size(); index++) {
            Report.Entry entry = report.entries().get(index);
            ((ObjectNode) data.get("entries").get(index))
                    // JavaScript numbers do not hold every seed.
                    .put("seed", Long.toString(entry.finding().seed()))
                    .put("outcome_text", FindingText.describeOutcome(entry.finding()))
                    .put("share_text", FindingText.describeShare(entry.finding().requestShare(), result))
                    .put("acceptance_text", FindingText.describeAcceptance(entry))
                    .put(
                            "fault_free_id",
                            entry.finding().faults().size() == 0
                                    ? Acceptance.computeFaultFreeId(entry.finding())
                                    : null)
                    .withObjectProperty("diagnosis")
                    .remove(List.of("failing_calls", "passing_calls"));
        }
        for (int index = 0; index < report.problems().size(); index++) {
            ((ObjectNode) data.get("problems").get(index))
                    .put(
                            "share_text",
                            FindingText.describeShare(
                                    report.problems().get(index).requestShare(), result));
        }
        data.put("bound_text", ResultText.describeBound(result));
        data.put("top_problem_count", Problem.TOP_COUNT);
        return data;
    }

    static String readScripts(List<String> names) throws IOException {
        StringBuilder script = new StringBuilder("'use strict';\n");
        for (String name : names) {
            script.append(readResource(name));
        }
        return script.toString();
    }

    static String readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(HtmlReport.class.getResourceAsStream(name), name)) {
            // A browser normalizes line endings before it hashes a script.
            return new String(input.readAllBytes(), UTF_8).replace("\r\n", "\n");
        }
    }

    /** Returns the digest by which a content security policy allows the script {@code text}. */
    public static String computeSha256(String text) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java runtime provides SHA-256", e);
        }
    }
}
