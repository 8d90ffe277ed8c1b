package org.ldfi.cli.report;

import java.nio.file.Path;
import org.ldfi.cli.CampaignOutput;
import org.ldfi.cli.InterruptedRuns;
import org.ldfi.cli.Subcommand;
import org.ldfi.cli.TargetOptions;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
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
        TargetSpec spec = targetOptions.findSpec();
        InterruptedRuns.recoverResults(InterruptedRuns.resolveCampaign(path), getErr());
        if (spec != null) {
            checkTarget(spec);
        }
        try (CampaignOutput output = CampaignOutput.open(path, reportOptions)) {
            if (spec != null) {
                output.getOptions(0).attachTarget(spec);
            }
            return output.rewriteReports(getOut());
        }
    }

    private void checkTarget(TargetSpec spec) {
        String pinnedSpec = CampaignDirectory.open(path).readManifest().targetSpec();
        if (!pinnedSpec.isEmpty()
                && !(spec.runsCommands() && spec.getClass().isInstance(TargetSpec.fromJson(pinnedSpec)))) {
            throw new InputException(
                    path
                            + ": the directory pins its own target, so this command takes no mesh and no target of another kind");
        }
    }
}
