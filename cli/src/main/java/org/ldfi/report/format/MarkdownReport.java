package org.ldfi.report.format;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultFacts;

/** Writes {@code summary.md}, which is short enough for a CI job's summary page or a chat message. */
public final class MarkdownReport {
    public static final String FILE_NAME = CampaignDirectory.MARKDOWN_FILE;

    private static final int MAX_ROW_COUNT = 50;
    /** Markup within a line, and the triggers of mentions and automatic links. No escaped text starts a line. */
    private static final Pattern MARKUP = Pattern.compile("[\\\\`*_\\[\\]<>&|~$@#!]|:(?=//)|(?<=www)\\.");

    private final List<String> lines = new ArrayList<>();

    /** Rows beyond {@code maxRowCount} are only counted. */
    public record Table(List<String> header, List<List<String>> rows, int maxRowCount) {}

    private MarkdownReport() {}

    public static void write(Report report, OutputStream output) throws IOException {
        MarkdownReport markdown = new MarkdownReport();
        markdown.addVerdict(report);
        markdown.addProblems(report.problems(), report.result());
        markdown.addFindings(report.entries(), report.result());
        markdown.addAbsentFindings(report.absentFindings());
        report.problems().stream()
                .filter(problem -> !problem.accepted())
                .limit(Problem.TOP_COUNT)
                .forEach(problem -> markdown.addDetails(report.getFirstEntry(problem), report.result()));
        output.write((String.join("\n", markdown.lines) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Writes the summary of a campaign with several parts. */
    public static void writeOverview(String verdict, List<String> notes, List<Table> tables, OutputStream output)
            throws IOException {
        MarkdownReport markdown = new MarkdownReport();
        markdown.lines.addAll(List.of("# " + escapeText(verdict), ""));
        notes.forEach(note -> markdown.lines.add("- " + escapeText(note)));
        tables.forEach(table -> markdown.addTable(table.header(), table.rows(), table.maxRowCount()));
        output.write((String.join("\n", markdown.lines) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private void addVerdict(Report report) {
        CampaignResult result = report.result();
        lines.add("# " + escapeText(report.describeVerdict()));
        lines.add("");
        report.describeAcceptanceEffects().forEach(effect -> addItem("Build", effect));
        report.listWarnings().forEach(warning -> addItem("Warning", warning));
        addItem("Target", result.scope().target());
        ResultFacts.listFacts(result)
                .forEach(fact -> addItem(StringUtils.capitalize(fact.label()), String.join("; ", fact.lines())));
        Comparison comparison = report.comparison();
        if (comparison != null) {
            addItem("Since the baseline", comparison.describeCounts());
        }
    }

    private void addProblems(List<Problem> problems, CampaignResult result) {
        addTable(
                List.of("problem", "what goes wrong", "change", "faults", "requests", "findings"),
                problems.stream()
                        .map(problem -> List.of(
                                problem.id() + (problem.accepted() ? " (accepted)" : ""),
                                (problem.brokenInvariant() ? "Broken invariant. " : "") + problem.title() + ".",
                                problem.change(),
                                Integer.toString(problem.faultCount()),
                                FindingText.describeShare(problem.requestShare(), result),
                                Integer.toString(problem.findingIds().size())))
                        .toList(),
                Problem.TOP_COUNT);
    }

    private void addFindings(List<Report.Entry> entries, CampaignResult result) {
        List<List<String>> rows = new ArrayList<>();
        for (Report.Entry entry : entries) {
            Comparison.Change change = entry.change();
            String status = change == null ? "open" : StoreJson.toLabel(change.status());
            String acceptance = FindingText.describeAcceptance(entry);
            rows.add(List.of(
                    entry.finding().id(),
                    acceptance.isEmpty() ? status : status + ", " + acceptance,
                    Integer.toString(entry.finding().faults().size()),
                    FindingText.describeShare(entry.finding().requestShare(), result),
                    entry.sentence()
                            + FindingText.describeWorsening(entry)
                                    .map(text -> " " + text)
                                    .orElse("")));
        }
        addTable(List.of("finding", "status", "faults", "requests", "cause"), rows, MAX_ROW_COUNT);
    }

    private void addAbsentFindings(List<Report.AbsentFinding> absentFindings) {
        addTable(
                List.of("earlier finding", "status", "cause", "evidence"),
                absentFindings.stream()
                        .map(absent -> List.of(
                                absent.change().finding().id(),
                                StoreJson.toLabel(absent.change().status())
                                        + (absent.acceptance() == null
                                                ? ""
                                                : ", " + FindingText.describeAcceptance(absent)),
                                CauseSentence.formatTitle(
                                        absent.change().finding().cause()),
                                absent.change().explanation()
                                        + (absent.replay().isEmpty() ? "" : " Replay: " + absent.replay())))
                        .toList(),
                MAX_ROW_COUNT);
    }

    private void addDetails(Report.Entry entry, CampaignResult result) {
        FindingRecord finding = entry.finding();
        lines.addAll(List.of("", "## " + escapeText(finding.id() + " " + entry.title()), ""));
        // No text can end an indented code block, unlike a fenced one.
        FindingText.renderLines(finding, entry.diagnosis(), result)
                .forEach(line -> lines.add(("    " + line).stripTrailing()));
        lines.addAll(List.of("", "    " + Formats.sanitizeText(entry.replay())));
    }

    private void addItem(String label, String text) {
        lines.add("- **" + label + ":** " + escapeText(text));
    }

    private void addTable(List<String> header, List<List<String>> rows, int maxRowCount) {
        if (rows.isEmpty()) {
            return;
        }
        lines.add("");
        addRow(header);
        lines.add("|" + " --- |".repeat(header.size()));
        rows.stream().limit(maxRowCount).forEach(this::addRow);
        if (rows.size() > maxRowCount) {
            lines.addAll(List.of("", "report.html lists " + (rows.size() - maxRowCount) + " more."));
        }
    }

    private void addRow(List<String> cells) {
        lines.add("| "
                + String.join(
                        " | ", cells.stream().map(MarkdownReport::escapeText).toList()) + " |");
    }

    private static String escapeText(String text) {
        return MARKUP.matcher(Formats.sanitizeText(text)).replaceAll("\\\\$0");
    }
}
