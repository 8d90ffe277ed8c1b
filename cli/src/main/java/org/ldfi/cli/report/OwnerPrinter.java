package org.ldfi.cli.report;

import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.ldfi.cli.ResultSummary;
import org.ldfi.model.InputException;
import org.ldfi.report.owner.OwnerSummary;
import org.ldfi.report.owner.OwnerSummary.OwnedProblem;
import org.ldfi.report.parts.PartsResultBuilder;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.Verdict;

/** Prints the problems, changes and statuses of one team or service. */
final class OwnerPrinter {
    private static final int MAX_LISTED_NAME_COUNT = 30;

    private OwnerPrinter() {}

    /**
     * @param directories the campaign's one directory, or those of its parts
     * @param uniter as for {@link OwnerSummary#listProblems}
     * @throws InputException if none has a team or service {@code name}
     */
    static void printOwner(
            List<CampaignDirectory> directories,
            String name,
            Verdict verdict,
            String verdictLine,
            UnaryOperator<Problem> uniter,
            PrintWriter out) {
        Map<String, OwnerSummary> summariesByName = OwnerSummary.collectSummaries(directories);
        OwnerSummary summary = summariesByName.get(name);
        if (summary == null) {
            throw new InputException("--owner '" + name + "' is no team or service that the campaign reached; "
                    + describeNames(summariesByName));
        }
        List<OwnedProblem> problems = summary.listProblems(uniter);
        String services = summary.isTeam() && !summary.getServices().isEmpty()
                ? " (" + String.join(", ", summary.getServices()) + ")"
                : "";
        out.println(sanitizeText(name + services + " has " + summary.describeCount(verdict)) + ".\n");
        for (OwnedProblem owned : problems) {
            ResultSummary.printProblem(
                    owned.problem(), owned.directories().get(0).readResult(), out);
            if (directories.size() > 1) {
                ResultSummary.printField(
                        "parts",
                        PartsResultBuilder.formatNames(owned.directories().stream()
                                .map(ShowCommand::getPartName)
                                .toList()),
                        out);
            }
            out.println();
        }
        summary.getComparisons().values().forEach(comparison -> {
            CompareCommand.printComparison(comparison, out);
            out.println();
        });
        out.println("The whole campaign: " + sanitizeText(verdictLine));
    }

    private static String describeNames(Map<String, OwnerSummary> summariesByName) {
        boolean hasTeam = summariesByName.values().stream().anyMatch(OwnerSummary::isTeam);
        List<String> names = summariesByName.entrySet().stream()
                .filter(entry -> entry.getValue().isTeam() == hasTeam)
                .map(Map.Entry::getKey)
                .toList();
        if (names.isEmpty()) {
            return "if its reports are missing or from an earlier release, run 'ldfi report' on it first";
        }
        return (hasTeam ? "its teams are " : "its services are ")
                + String.join(", ", names.subList(0, Math.min(names.size(), MAX_LISTED_NAME_COUNT)))
                + (names.size() > MAX_LISTED_NAME_COUNT ? " and others" : "");
    }
}
