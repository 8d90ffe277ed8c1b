package org.ldfi.cli.report;

import static org.ldfi.report.text.Formats.sanitizeText;

import java.io.PrintWriter;
import java.nio.file.Path;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.InterruptedRuns;
import org.ldfi.cli.LocalRerunner;
import org.ldfi.cli.Subcommand;
import org.ldfi.report.Report;
import org.ldfi.report.compare.CampaignComparer;
import org.ldfi.report.compare.CampaignProfiles;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.compare.FindingJudge;
import org.ldfi.report.compare.ProfileComparer;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "compare",
        description = "Mark the findings of two campaigns as new, worse, ongoing, resolved or unknown.",
        footer = {
            "",
            "A finding is resolved only if NEW has evidence that its fault set passes.",
            "Exit code 1 means a new or worse finding, and 3 that there is none but NEW is incomplete or may be worse."
        })
public final class CompareCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "OLD", description = "The earlier campaign's output directory.")
    private Path oldPath;

    @Parameters(index = "1", paramLabel = "NEW", description = "The later campaign's output directory.")
    private Path newPath;

    @Option(names = "--json", description = "Print the comparison as JSON.")
    private boolean isJson;

    @Override
    public Integer call() {
        CampaignDirectory baseline = InterruptedRuns.openDirectory(oldPath, getErr());
        CampaignDirectory current = InterruptedRuns.openDirectory(newPath, getErr());
        CampaignResult result = current.readResult();
        Comparison comparison = DirectoryTraces.useSource(current, source -> {
            Rerunner rerunner = new LocalRerunner(current, source, () -> Long.MAX_VALUE, getErr());
            CampaignProfiles baselineProfiles = DirectoryProfiles.open(baseline);
            FindingJudge judge = new FindingJudge(DirectoryProfiles.open(current), baselineProfiles, source, rerunner);
            return new ProfileComparer(baselineProfiles, judge)
                    .refineComparison(CampaignComparer.compareCampaigns(baseline, current, rerunner));
        });
        if (isJson) {
            getOut().println(StoreJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(comparison));
        } else {
            printComparison(comparison, getOut());
            getOut().println(Report.describeVerdict(result, comparison.changes()));
        }
        if (!comparison.getChanges(Comparison.Status.NEW).isEmpty()
                || !comparison.getChanges(Comparison.Status.WORSE).isEmpty()) {
            return ExitCode.FINDINGS;
        }
        boolean isUnproven = comparison.getChanges(Comparison.Status.UNKNOWN).stream()
                .anyMatch(change -> result.findings().contains(change.finding()));
        return result.stopReason() == StopReason.COMPLETE && !isUnproven ? ExitCode.OK : ExitCode.INCOMPLETE;
    }

    static void printComparison(Comparison comparison, PrintWriter out) {
        out.println("Since " + sanitizeText(comparison.baseline()) + ": " + comparison.describeCounts());
        for (Comparison.Change change : comparison.changes()) {
            out.printf(
                    "  %-10s%s  %s%n",
                    StoreJson.toLabel(change.status()),
                    change.finding().id(),
                    sanitizeText(CauseSentence.formatTitle(change.finding().cause())));
            if (!change.explanation().isEmpty()) {
                out.println(" ".repeat(26) + sanitizeText(change.explanation()));
            }
        }
    }
}
