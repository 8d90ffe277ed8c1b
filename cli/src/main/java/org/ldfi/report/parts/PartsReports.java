package org.ldfi.report.parts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.commons.text.StringEscapeUtils.escapeHtml4;

import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.ldfi.report.format.CombinedJUnitReport;
import org.ldfi.report.format.HtmlReport;
import org.ldfi.report.format.MarkdownReport;
import org.ldfi.report.owner.OwnerSummary;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.AtomicFiles;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.Verdict;
import org.ldfi.report.store.VersionedJson;

/** Writes the files beside the manifest of a campaign with several parts. They link to the parts' own reports. */
public final class PartsReports {
    private static final List<String> PROBLEM_HEADER =
            List.of("problem", "what goes wrong", "change", "parts", "example");
    private static final List<String> PART_HEADER = List.of("part", "owner", "verdict", "since the baseline");
    private static final List<String> TEAM_HEADER = List.of("team", "problems", "services");
    private static final int MAX_MARKDOWN_PART_COUNT = 50;
    private static final String PAGE = """
            <!DOCTYPE html>
            <html lang="en">
            <head>
            <meta charset="utf-8">
            <meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; style-src 'unsafe-inline'; script-src 'sha256-%s'">
            <meta name="viewport" content="width=device-width, initial-scale=1">
            <title>ldfi report</title>
            <link rel="icon" href="data:,">
            <style>
            :root { color-scheme: light dark; }
            body { max-width: 1280px; margin: 0 auto; padding: 16px 24px; font: 14px/1.5 system-ui, sans-serif; }
            table { border-collapse: collapse; width: 100%%; }
            th, td { border-bottom: 1px solid #8884; padding: 6px 12px 6px 0; text-align: left; vertical-align: top; }
            h1, li, td { overflow-wrap: anywhere; }
            @media (min-width: 700px) { td:first-child { white-space: nowrap; } }
            @media (max-width: 699px) {
              tr, td { display: block; border: 0; padding: 2px 0; }
              tr { border-bottom: 1px solid #8884; padding: 6px 0; }
              tr:has(th), td:empty { display: none; }
            }
            h1 { border-left: 8px solid; padding-left: 12px; font-size: 22px; }
            h1.good { border-color: #2e9e5b; }
            h1.bad { border-color: #d64545; }
            h1.incomplete { border-color: #d99a00; }
            .owner:not(:target), body:has(.owner:target) > main { display: none; }
            .owner { scroll-margin-top: 100vh; }
            </style>
            </head>
            <body>
            <h1 class="%s">%s</h1>
            <p id="unknown-owner" hidden><strong>The address names no team or service of this report.</strong></p>
            <ul>%s</ul>
            <main>%s%s%s</main>
            %s<script>%s</script></body>
            </html>
            """;

    private static final String SCRIPT = """
            for (const type of ['load', 'hashchange']) {
              addEventListener(type, () => {
                document.getElementById('unknown-owner').hidden = !location.hash.startsWith('#owner-') || document.querySelector('.owner:target') !== null;
              });
            }
            """;

    /** @param link the URL that the first cell links to; empty for none */
    private record Row(String link, List<String> cells) {}

    private PartsReports() {}

    public static void writeReports(PartsDirectory directory, PartsResult result) {
        Path path = directory.path();
        VersionedJson.writeDocument(directory.getResultFile(), result);
        AtomicFiles.write(
                path.resolve(CampaignDirectory.HTML_FILE),
                output -> output.write(
                        formatHtml(result, OwnerSummary.collectSummaries(PartsDirectory.listCampaigns(path)))
                                .getBytes(UTF_8)));
        AtomicFiles.write(
                path.resolve(CampaignDirectory.MARKDOWN_FILE),
                output -> MarkdownReport.writeOverview(
                        result.summary(),
                        listNotes(result),
                        List.of(
                                new MarkdownReport.Table(
                                        PROBLEM_HEADER,
                                        listProblemRows(result).stream()
                                                .map(Row::cells)
                                                .toList(),
                                        Problem.TOP_COUNT),
                                new MarkdownReport.Table(
                                        PART_HEADER,
                                        listPartRows(result).stream()
                                                .map(Row::cells)
                                                .toList(),
                                        MAX_MARKDOWN_PART_COUNT)),
                        output));

        Map<String, Path> filesByPartName = new LinkedHashMap<>();
        result.parts().stream()
                .filter(outcome -> outcome.stopReason() != null)
                .forEach(outcome -> filesByPartName.put(
                        outcome.part().name(),
                        directory.resolvePart(outcome.part()).resolve(CampaignDirectory.JUNIT_FILE)));
        AtomicFiles.write(
                path.resolve(CampaignDirectory.JUNIT_FILE),
                output -> CombinedJUnitReport.write(
                        result.summary(),
                        result.verdict() != Verdict.INCOMPLETE,
                        listNotes(result),
                        filesByPartName,
                        output));
    }

    private static List<String> listNotes(PartsResult result) {
        List<String> notes = new ArrayList<>(List.of("Target: " + result.target()));
        result.warnings().forEach(warning -> notes.add("Warning: " + warning));
        result.limits().forEach(limit -> notes.add("Not covered: " + limit.message()));
        return notes;
    }

    private static List<Row> listProblemRows(PartsResult result) {
        return result.problems().stream()
                .map(problem -> new Row(
                        formatLink(problem.example().part()) + "#problem-" + problem.id(),
                        List.of(
                                problem.id(),
                                problem.describeTitle(),
                                problem.change(),
                                String.join(", ", problem.parts()),
                                problem.example().cause())))
                .toList();
    }

    private static List<Row> listPartRows(PartsResult result) {
        return result.parts().stream()
                .map(outcome -> new Row(
                        outcome.stopReason() == null
                                ? ""
                                : formatLink(outcome.part().name()),
                        List.of(
                                outcome.part().name(),
                                Objects.toString(outcome.part().owner(), ""),
                                outcome.summary(),
                                outcome.changes())))
                .toList();
    }

    private static String formatLink(String partName) {
        return PartsDirectory.PARTS_DIRECTORY + "/" + partName + "/" + CampaignDirectory.HTML_FILE;
    }

    private static String formatHtml(PartsResult result, Map<String, OwnerSummary> owners) {
        return PAGE.formatted(
                HtmlReport.computeSha256(SCRIPT),
                selectTone(result),
                escapeHtml4(result.summary()),
                wrapTexts("li", listNotes(result)),
                formatTable("Problems", PROBLEM_HEADER, listProblemRows(result)),
                formatTable(
                        "Teams",
                        TEAM_HEADER,
                        owners.entrySet().stream()
                                .filter(entry -> entry.getValue().isTeam())
                                .map(entry -> new Row(
                                        formatOwnerLink(entry.getKey()),
                                        List.of(
                                                entry.getKey(),
                                                Integer.toString(entry.getValue()
                                                        .listProblems(result::uniteProblem)
                                                        .size()),
                                                String.join(
                                                        ", ", entry.getValue().getServices()))))
                                .toList()),
                formatTable("Parts", PART_HEADER, listPartRows(result)),
                owners.entrySet().stream()
                        .map(entry -> formatOwner(entry.getKey(), entry.getValue(), result))
                        .collect(Collectors.joining()),
                SCRIPT);
    }

    /** The summary starts with another word than the verdict's if a rerun has failed or is missing. */
    private static String selectTone(PartsResult result) {
        if (result.summary().startsWith("PASS")) {
            return "good";
        }
        return result.summary().startsWith("INCOMPLETE") ? "incomplete" : "bad";
    }

    /** Returns the section that replaces the page's tables while the address names it. */
    private static String formatOwner(String name, OwnerSummary owner, PartsResult result) {
        List<Row> problemRows = owner.listProblems(result::uniteProblem).stream()
                .map(owned -> new Row(
                        formatLink(getPartName(owned.directories().get(0))) + formatOwnerLink(name),
                        List.of(
                                owned.problem().id() + (owned.problem().accepted() ? " (accepted)" : ""),
                                owned.problem().title() + ".",
                                owned.problem().change(),
                                owned.directories().stream()
                                        .map(PartsReports::getPartName)
                                        .collect(Collectors.joining(", ")))))
                .toList();
        List<Row> statusRows = owner.getComparisons().entrySet().stream()
                .map(entry -> new Row(
                        formatLink(getPartName(entry.getKey())) + formatOwnerLink(name),
                        List.of(getPartName(entry.getKey()), entry.getValue().describeCounts())))
                .toList();
        return "<section class=\"owner\" id=\"owner-" + escapeHtml4(name) + "\"><h2>" + escapeHtml4(name) + " has "
                + owner.describeCount(result.verdict())
                + "</h2><p>The verdict above is that of the <a href=\"#\">whole report</a>.</p>\n"
                + formatTable("Problems", PROBLEM_HEADER.subList(0, PROBLEM_HEADER.indexOf("example")), problemRows)
                + formatTable("Since the baseline", List.of("part", "findings"), statusRows) + "</section>\n";
    }

    private static String getPartName(CampaignDirectory partDirectory) {
        return String.valueOf(partDirectory.getPath().getFileName());
    }

    private static String formatOwnerLink(String name) {
        return "#owner-" + URLEncoder.encode(name, UTF_8).replace("+", "%20");
    }

    private static String formatTable(String title, List<String> header, List<Row> rows) {
        return rows.isEmpty()
                ? ""
                : "<h2>" + title + "</h2>\n<table>\n<tr>" + wrapTexts("th", header) + "</tr>\n"
                        + rows.stream().map(PartsReports::formatRow).collect(Collectors.joining()) + "</table>\n";
    }

    private static String formatRow(Row row) {
        String name = escapeHtml4(row.cells().get(0));
        return "<tr><td>"
                + (row.link().isEmpty() ? name : "<a href=\"" + escapeHtml4(row.link()) + "\">" + name + "</a>")
                + "</td>" + wrapTexts("td", row.cells().subList(1, row.cells().size())) + "</tr>\n";
    }

    private static String wrapTexts(String tag, List<String> texts) {
        return texts.stream()
                .map(text -> "<" + tag + ">" + escapeHtml4(text) + "</" + tag + ">")
                .collect(Collectors.joining());
    }
}
