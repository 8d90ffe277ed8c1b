package org.ldfi.cli.report;

import java.nio.file.Path;
import java.util.function.Function;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.ResultSummary;
import org.ldfi.cli.Subcommand;
import org.ldfi.cli.TargetOptions;
import org.ldfi.model.InputException;
import org.ldfi.report.Report;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.trace.TraceSource;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "report",
        description = "Write a finished campaign's report.html, junit.xml and summary.md again.",
        footer = {
            "",
            "Without --baseline or --accepted, it keeps those of the last report.",
            "It starts the campaign's target only for traces that DIR lacks.",
            "Name a target only if the campaign ran on one that is registered on a cluster.",
            "The exit code is that of run."
        })
public final class ReportCommand extends Subcommand {
    @Parameters(index = "0", paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private ReportOptions reportOptions;

    @Override
    public Integer call() {
        CampaignDirectory directory = CampaignDirectory.open(path);
        return directory.runLocked(() -> rewriteReports(directory));
    }

    private int rewriteReports(CampaignDirectory directory) {
        reportOptions.validateInputs(path);
        TargetSpec spec = targetOptions.findSpec();
        if (spec != null && !directory.readManifest().targetSpec().isEmpty()) {
            throw new InputException(path + ": the directory pins its own target, so this command takes no other");
        }
        Function<TraceSource, Report> writer = source -> reportOptions.rewriteReports(directory, source);
        Report report = spec == null
                ? DirectoryTraces.useSource(directory, true, writer)
                : DirectoryTraces.useSource(directory, spec, writer);
        ResultSummary.printVerdict(report, path, getOut());
        ReportOptions.printStatuses(report, getOut());
        return ExitCode.ofCampaign(report.result().stopReason(), report.countUnacceptedFindings());
    }
}
