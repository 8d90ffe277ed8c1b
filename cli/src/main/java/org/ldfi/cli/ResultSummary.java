package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;
import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.apache.commons.text.WordUtils;
import org.ldfi.report.Report;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.format.HtmlReport;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.ResultFacts;
import org.ldfi.report.text.ResultText;
import org.ldfi.report.text.ResultWarnings;

/** Prints a campaign's result for a person: the top problems, then the verdict with its scope, which stays on screen. */
public final class ResultSummary {
    private static final int VALUE_WIDTH = 86;

    private ResultSummary() {}

    static void printProblems(Report report, Path directory, PrintWriter out) {
        List<Problem> problems = report.problems();
        if (problems.isEmpty()) {
            return;
        }
        out.println(formatCount(problems.size(), "problem")
                + (problems.size() > 1 ? ", each with one place to change; the most urgent first" : "") + ":\n");
        for (Problem problem : problems.subList(0, Math.min(problems.size(), Problem.TOP_COUNT))) {
            printProblem(problem, report.result(), out);
            FindingRecord finding = report.getFirstEntry(problem).finding();
            int otherCount = problem.findingIds().size() - 1;
            printField("finding", finding.id() + (otherCount == 0 ? "" : ", and " + otherCount + " more"), out);
            printField("", wrapText(CauseSentence.describeCause(finding)), out);
            printField(
                    "faults",
                    finding.faults().size() == 0
                            ? List.of(finding.faults().toString())
                            : finding.faults().getIds(),
                    out);
            printAssumptions(report.getFirstEntry(problem).diagnosis().assumptions(), out);
            printField("replay", Formats.formatShortCommand("replay", directory) + " " + finding.id(), out);
            out.println();
        }
        if (problems.size() > Problem.TOP_COUNT) {
            out.println("... and " + formatCount(problems.size() - Problem.TOP_COUNT, "more problem") + ": "
                    + Formats.formatShortCommand("show", directory) + "\n");
        }
    }

    /** Prints what goes wrong, the change, and the requests that it affects. */
    public static void printProblem(Problem problem, CampaignResult result, PrintWriter out) {
        String prefix =
                (problem.accepted() ? "Accepted. " : "") + (problem.brokenInvariant() ? "Broken invariant. " : "");
        printHeading(problem.id(), prefix + problem.title() + ".", problem.change(), out);
        printField(
                "affects",
                String.format(
                        Locale.ROOT,
                        "%s%,d of %s; the smallest failing set has %s",
                        ResultText.describeBound(result),
                        problem.affectedRequestCount(),
                        formatCount(result.scope().requestCount(), "request"),
                        formatCount(problem.faultCount(), "fault")),
                out);
    }

    static void printAssumptions(List<String> assumptions, PrintWriter out) {
        if (!assumptions.isEmpty()) {
            printField(
                    "assumed",
                    wrapText(assumptions.get(0)
                            + (assumptions.size() == 1
                                    ? ""
                                    : ", and " + (assumptions.size() - 1) + " more that replay lists")),
                    out);
        }
    }

    static void printHeading(String problemId, String title, String change, PrintWriter out) {
        out.println(problemId + "  " + String.join("\n" + " ".repeat(problemId.length() + 2), wrapText(title)));
        printField("change", wrapText(change), out);
    }

    /** Prints the verdict, what qualifies it, and the path of the HTML report in {@code directory}. */
    public static void printVerdict(Report report, Path directory, PrintWriter out) {
        out.println(report.describeVerdict());
        ResultWarnings.listWarnings(report.result()).forEach(warning -> printField("warning", warning, out));
        ResultFacts.listFacts(report.result()).forEach(fact -> printField(fact.label(), fact.lines(), out));
        printField("report", directory.resolve(HtmlReport.FILE_NAME).toString(), out);
    }

    private static List<String> wrapText(String text) {
        return WordUtils.wrap(sanitizeText(text), VALUE_WIDTH, "\n", false)
                .lines()
                .toList();
    }

    public static void printField(String label, String value, PrintWriter out) {
        printField(label, List.of(value), out);
    }

    private static void printField(String label, List<String> lines, PrintWriter out) {
        for (int index = 0; index < lines.size(); index++) {
            out.printf("  %-11s %s%n", index == 0 ? label : "", sanitizeText(lines.get(index)));
        }
    }
}
