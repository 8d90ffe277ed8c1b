package org.ldfi.cli.report;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.PartsSummary;
import org.ldfi.cli.ResultSummary;
import org.ldfi.cli.Subcommand;
import org.ldfi.model.InputException;
import org.ldfi.report.DiagnosisFile;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Comparison;
import org.ldfi.report.diagnosis.CauseSentence;
import org.ldfi.report.diagnosis.Diagnoses;
import org.ldfi.report.diagnosis.Diagnosis;
import org.ldfi.report.diagnosis.DiagnosisTree;
import org.ldfi.report.format.FindingText;
import org.ldfi.report.parts.PartsResult;
import org.ldfi.report.parts.PartsResultBuilder;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemFile;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.text.Formats;
import org.ldfi.report.trace.Trace;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "show",
        description = "List the problems, or explain a problem or a finding.",
        footer = {"", "It never starts an external target."})
public final class ShowCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "ID",
            description = "The id of a problem or a finding, or a unique prefix of it.")
    private @Nullable String id;

    @Option(
            names = "--owner",
            paramLabel = "NAME",
            description = "List only the problems and statuses of this team or service.")
    private @Nullable String owner;

    @Override
    public Integer call() {
        if (owner != null && id != null) {
            throw new InputException("--owner lists problems, so it takes no ID; got '" + id + "'");
        }
        StoredParts campaign = StoredParts.open(path, getErr());
        Optional<PartsDirectory> divided = campaign.findPartsDirectory();
        if (id != null && id.startsWith(Problem.ID_PREFIX)) {
            printProblem(
                    campaign.listPartsWithId(id),
                    id,
                    problem -> divided.map(whole -> PartsResult.read(whole).uniteProblem(problem))
                            .orElse(problem));
        } else if (id != null) {
            List<CampaignDirectory> parts = campaign.listPartsWithId(id);
            printFinding(
                    parts.get(0),
                    Comparison.readFinding(parts.get(0), id),
                    parts.get(0).readResult());
            if (parts.size() > 1) {
                getOut().println("It is in the parts "
                        + PartsResultBuilder.formatNames(
                                parts.stream().map(ShowCommand::getPartName).toList())
                        + "; this is the run of the first.");
            }
        } else if (owner != null && divided.isPresent()) {
            PartsResult result = PartsResult.read(divided.get());
            OwnerPrinter.printOwner(
                    campaign.parts(), owner, result.verdict(), result.summary(), result::uniteProblem, getOut());
        } else if (owner != null) {
            CampaignDirectory directory = campaign.parts().get(0);
            OwnerPrinter.printOwner(
                    campaign.parts(),
                    owner,
                    directory.readResult().verdict(),
                    describeVerdict(directory),
                    UnaryOperator.identity(),
                    getOut());
        } else if (divided.isPresent()) {
            PartsSummary.printResult(divided.get(), PartsResult.read(divided.get()), Integer.MAX_VALUE, getOut());
        } else {
            CampaignDirectory directory = campaign.parts().get(0);
            CampaignResult result = directory.readResult();
            for (Problem problem : readProblemFile(directory).problems()) {
                ResultSummary.printProblem(problem, result, getOut());
                getOut().println();
            }
            getOut().println(describeVerdict(directory));
        }
        return ExitCode.OK;
    }

    static String getPartName(CampaignDirectory directory) {
        return String.valueOf(directory.getPath().getFileName());
    }

    private static String describeVerdict(CampaignDirectory directory) {
        return Report.describeVerdict(
                directory.readResult(),
                Comparison.read(directory).map(Comparison::changes).orElse(List.of()));
    }

    static ProblemFile readProblemFile(CampaignDirectory directory) {
        Path path = directory.getPath();
        return ProblemFile.read(directory)
                .orElseThrow(() -> new InputException(path + ": its findings are not yet grouped into problems; '"
                        + Formats.formatShortCommand("report", path) + "' does that"));
    }

    private Problem selectProblem(List<Problem> problems, String prefix) {
        List<Problem> matches = problems.stream()
                .filter(problem -> problem.id().startsWith(prefix))
                .toList();
        if (matches.size() != 1) {
            throw new InputException(path + ": " + (matches.isEmpty() ? "unknown" : "ambiguous") + " problem id '"
                    + prefix + "'; '" + Formats.formatShortCommand("show", path) + "' lists the problems");
        }
        return matches.get(0);
    }

    /** Prints the problem once, and its findings in each of {@code parts}. */
    private void printProblem(List<CampaignDirectory> parts, String idPrefix, UnaryOperator<Problem> uniter) {
        Problem first = selectProblem(readProblemFile(parts.get(0)).problems(), idPrefix);
        ResultSummary.printProblem(uniter.apply(first), parts.get(0).readResult(), getOut());
        for (CampaignDirectory part : parts) {
            List<String> findingIds =
                    selectProblem(readProblemFile(part).problems(), idPrefix).findingIds();
            getOut().println(parts.size() > 1 ? "\nIn " + getPartName(part) + ":" : "");
            part.readResult().findings().stream()
                    .filter(finding -> findingIds.contains(finding.id()))
                    .sorted(Comparator.comparingInt(finding -> findingIds.indexOf(finding.id())))
                    .forEach(finding -> getOut().println(
                                    finding.id() + "  " + Formats.sanitizeText(CauseSentence.describeCause(finding))));
        }
        getOut().println("\nExplain one: " + Formats.formatShortCommand("show", path) + " "
                + first.findingIds().get(0));
    }

    private void printFinding(CampaignDirectory directory, FindingRecord finding, CampaignResult result) {
        getOut().println(finding.id() + "  " + Formats.sanitizeText(CauseSentence.formatTitle(finding.cause())) + "\n");
        FindingText.renderLines(finding, readDiagnosis(directory, finding), result)
                .forEach(getOut()::println);
        getOut().println();
        ProblemFile.read(directory)
                .flatMap(file -> file.findProblemOf(finding))
                .map(FindingText::describeProblem)
                .ifPresent(getOut()::println);
        getOut().println("Replay: " + Formats.formatShortCommand("replay", path) + " " + finding.id());
    }

    /** Prints the diagnosis of a finding if {@code trace}, which a replay has just given, has the finding's evidence. */
    public static void printReplayDiagnosis(
            CampaignDirectory directory, FindingRecord finding, Trace trace, PrintWriter out) {
        if (!Diagnoses.isRunOf(finding, trace)) {
            return;
        }
        Diagnosis diagnosis = readDiagnosis(directory, finding);
        if (diagnosis.root() == null) {
            diagnosis = Diagnoses.build(finding, trace, null);
        }
        out.println("\n" + Formats.sanitizeText(CauseSentence.describeCause(finding)) + "\n");
        DiagnosisTree.renderLines(diagnosis).forEach(line -> out.println(Formats.sanitizeText(line)));
        out.println();
    }

    private static Diagnosis readDiagnosis(CampaignDirectory directory, FindingRecord finding) {
        return DiagnosisFile.read(directory)
                .findDiagnosis(finding)
                .orElseGet(() -> Objects.requireNonNull(DirectoryTraces.useSource(
                                directory,
                                source -> Diagnoses.collectDiagnoses(List.of(finding), List.of(), source, trace -> {}))
                        .get(finding.id())));
    }
}
