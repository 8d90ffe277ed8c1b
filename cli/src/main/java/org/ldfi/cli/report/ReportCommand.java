package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.Optional;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.InterruptedRuns;
import org.ldfi.cli.PartsOutput;
import org.ldfi.cli.ResultSummary;
import org.ldfi.cli.Subcommand;
import org.ldfi.cli.TargetOptions;
import org.ldfi.model.InputException;
import org.ldfi.report.Report;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.PartsDirectory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "report",
        description = "Write a finished campaign's report.html, junit.xml and summary.md again.",
        footer = {
            "",
            "Without --baseline or --accepted, it keeps those of the last report.",
            "It runs no command that DIR holds. For traces and reruns that DIR lacks, name the campaign's",
            "target with --target-command or --services.",
            "The exit code is that of run."
        })
public final class ReportCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Option(
            names = "--dependencies",
            description = "Measure the dependencies of a large mesh for report.html too. That can take minutes.")
    private boolean measuresDependencies;

    @Override
    public Integer call() {
        if (measuresDependencies) {
            reportOptions.removeDependencyLimit();
        }
        Optional<PartsDirectory> parts = PartsDirectory.find(path);
        if (parts.isPresent() && targetOptions.findSpec() == null) {
            return PartsOutput.rewriteReports(parts.get(), reportOptions, getOut());
        }
        CampaignDirectory directory = InterruptedRuns.openDirectory(path, getErr());
        return directory.runLocked(() -> rewriteReports(directory));
    }

    private int rewriteReports(CampaignDirectory directory) {
        reportOptions.validateInputs(path);
        TargetSpec spec = targetOptions.findSpec();
        String pinnedSpec = directory.readManifest().targetSpec();
        if (spec != null
                && !pinnedSpec.isEmpty()
                && !(spec.runsCommands() && spec.getClass().isInstance(TargetSpec.fromJson(pinnedSpec)))) {
            throw new InputException(
                    path
                            + ": the directory pins its own target, so this command takes no mesh and no target of another kind");
        }
        Report report = spec == null
                ? reportOptions.rewriteReports(directory)
                : DirectoryTraces.useSource(directory, spec, source -> reportOptions.rewriteReports(directory, source));
        ResultSummary.printVerdict(report, path, getOut());
        ReportOptions.printStatuses(report, getOut());
        return ExitCode.ofReport(report);
    }
}
