package org.ldfi.cli;

import static org.ldfi.cli.ResultSummary.printField;
import static org.ldfi.report.text.Formats.formatCount;

import java.io.PrintWriter;
import java.util.List;
import org.ldfi.report.parts.PartsResult;
import org.ldfi.report.parts.PartsResult.SharedProblem;
import org.ldfi.report.parts.PartsResultBuilder;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;

/** Prints the result of a campaign with several parts: the problems, the parts, and the verdict. */
public final class PartsSummary {
    private PartsSummary() {}

    /** Prints only the most urgent problems. */
    static void printResult(PartsDirectory directory, PartsResult result, PrintWriter out) {
        printResult(directory, result, Problem.TOP_COUNT, out);
    }

    public static void printResult(PartsDirectory directory, PartsResult result, int maxProblemCount, PrintWriter out) {
        List<SharedProblem> problems = result.problems();
        problems.stream().limit(maxProblemCount).forEach(problem -> printProblem(directory, problem, out));
        if (problems.size() > maxProblemCount) {
            out.println("... and " + formatCount(problems.size() - maxProblemCount, "more problem") + ": "
                    + Formats.formatShortCommand("show", directory.path()) + "\n");
        }

        int nameWidth = result.parts().stream()
                .mapToInt(outcome -> outcome.part().name().length())
                .max()
                .orElse(1);
        for (PartsResult.PartOutcome outcome : result.parts()) {
            out.printf(
                    "%-" + nameWidth + "s  %s%s%n",
                    outcome.part().name(),
                    Formats.sanitizeText(outcome.summary()),
                    outcome.changes().isEmpty()
                            ? ""
                            : "; since the baseline: " + Formats.sanitizeText(outcome.changes()));
        }
        out.println("\n" + Formats.sanitizeText(result.summary()));
        result.warnings().forEach(warning -> printField("warning", warning, out));
        result.limits().forEach(limit -> printField("not covered", limit.message(), out));
        printField(
                "report", directory.path().resolve(CampaignDirectory.HTML_FILE).toString(), out);
    }

    private static void printProblem(PartsDirectory directory, SharedProblem problem, PrintWriter out) {
        ResultSummary.printHeading(Formats.sanitizeText(problem.id()), problem.describeTitle(), problem.change(), out);
        printField(
                "affects",
                PartsResultBuilder.formatNames(problem.flows().isEmpty() ? problem.parts() : problem.flows()),
                out);
        PartsResult.Example example = problem.example();
        printField("finding", example.findingId() + " in " + example.part(), out);
        printField("faults", example.faults().toString(), out);
        ResultSummary.printAssumptions(example.assumptions(), out);
        printField(
                "replay",
                Formats.formatShortCommand("replay", directory.resolvePart(example.part())) + " " + example.findingId(),
                out);
        out.println();
    }
}
