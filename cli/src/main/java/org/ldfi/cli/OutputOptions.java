package org.ldfi.cli;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.ldfi.cli.report.ReportOptions;
import org.ldfi.report.Report;
import org.ldfi.report.compare.Rerunner;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignDirectoryWriter;
import org.ldfi.report.store.CampaignManifest;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.report.store.PartsManifest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code run} and {@code export} that choose the output directory and what its reports say. */
final class OutputOptions {
    private static final Path DEFAULT_PARENT = Path.of("ldfi-output");
    private static final int MAX_NAME_LENGTH = 40;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "DIR",
            description = "The output directory: new, empty or this campaign's. Default: a new one in ldfi-output.")
    private @Nullable Path path;

    @Mixin
    private ReportOptions reportOptions;

    private RunDeadline deadline = RunDeadline.startClock(0);
    private UnaryOperator<Rerunner> rerunnerAdapter = UnaryOperator.identity();

    ReportOptions getReportOptions() {
        return reportOptions;
    }

    /** Returns the output directory of a campaign with several parts. */
    Path choosePath(PartsManifest manifest) {
        Path outputPath = path != null
                ? path
                : chooseDefaultPath(
                        manifest.targetSource(),
                        candidate -> PartsDirectory.find(candidate)
                                .filter(stored -> !Files.exists(stored.getResultFile())
                                        && stored.manifest().identity().equals(manifest.identity()))
                                .isPresent());
        reportOptions.checkBaselineDiffers(outputPath);
        return outputPath;
    }

    CampaignDirectoryWriter openWriter(CampaignManifest manifest) {
        Path outputPath = path == null
                ? chooseDefaultPath(manifest.targetSource(), candidate -> holdsInterruptedRun(candidate, manifest))
                : path;
        deadline.readInput(() -> {
            reportOptions.validateInputs(outputPath);
            return outputPath;
        });
        CampaignDirectoryWriter writer = CampaignDirectoryWriter.open(outputPath, manifest);
        try {
            reportOptions.attachInputs(writer);
            return writer;
        } catch (RuntimeException e) {
            writer.close();
            throw e;
        }
    }

    /**
     * Sets how the reports run the target again.
     *
     * @param newRerunnerAdapter gives the campaign's rerunner from the one that uses this machine's traces
     */
    void configureReruns(RunDeadline newDeadline, UnaryOperator<Rerunner> newRerunnerAdapter) {
        deadline = newDeadline;
        rerunnerAdapter = newRerunnerAdapter;
    }

    /** Prints the summary of an exported campaign, writes its reports, and returns the exit code. */
    int publishResult(CampaignDirectory directory, PrintWriter out) {
        Report report = reportOptions.writeReports(directory, deadline::getRemainingMs, rerunnerAdapter);
        ResultSummary.printProblems(report, directory.getPath(), out);
        ResultSummary.printVerdict(report, directory.getPath(), out);
        ReportOptions.printStatuses(report, out);
        return ExitCode.ofReport(report);
    }

    /** Returns the directory of an interrupted run of this campaign, or else the first unused NAME, NAME-2, ... */
    private static Path chooseDefaultPath(String targetSource, Predicate<Path> holdsInterruptedRun) {
        String baseName = targetSource
                .replaceAll("(?s).*/|\\.[A-Za-z]+\\b", "")
                .replaceAll("[^A-Za-z0-9_]+", "-")
                .replaceAll("^-|-$", "");
        String name =
                baseName.isEmpty() ? "campaign" : baseName.substring(0, Math.min(baseName.length(), MAX_NAME_LENGTH));
        for (int number = 1; ; number++) {
            Path candidate = DEFAULT_PARENT.resolve(number == 1 ? name : name + "-" + number);
            if (!Files.exists(candidate) || holdsInterruptedRun.test(candidate)) {
                return candidate;
            }
        }
    }

    /** Only a mesh resumes unasked: the user may have interrupted a command in order to change its code. */
    private static boolean holdsInterruptedRun(Path candidate, CampaignManifest manifest) {
        if (!CampaignDirectory.holdsCampaign(candidate) || !Manifests.isPinnedByContent(manifest.targetSpec())) {
            return false;
        }
        CampaignDirectory directory = CampaignDirectory.open(candidate);
        return (!directory.hasResult() || directory.findUnfinishedRun().isPresent())
                && directory.readManifest().identity().equals(manifest.identity());
    }
}
