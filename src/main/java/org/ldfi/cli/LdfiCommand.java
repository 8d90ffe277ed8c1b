package org.ldfi.cli;

import org.ldfi.cli.cluster.ClusterCommand;
import org.ldfi.cli.cluster.CoordinatorCommand;
import org.ldfi.cli.cluster.WorkerCommand;
import org.ldfi.cli.mesh.MeshCommand;
import org.ldfi.cli.report.CompareCommand;
import org.ldfi.cli.report.ReportCommand;
import org.ldfi.cli.report.ShowCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/**
 * The root command. A subcommand is a {@code Callable<Integer>} that returns an {@link ExitCode}, throws {@link
 * org.ldfi.model.InputException} for bad input, and prints through its command line's {@code getOut()} (results) and
 * {@code getErr()} (progress).
 */
@Command(
        name = "ldfi",
        description = "Finds fault-tolerance bugs by lineage-driven fault injection.",
        scope = ScopeType.INHERIT,
        mixinStandardHelpOptions = true,
        versionProvider = LdfiCommand.VersionProvider.class,
        usageHelpAutoWidth = true,
        sortOptions = false,
        abbreviateSynopsis = true,
        subcommands = {
            RunCommand.class,
            ShowCommand.class,
            ReplayCommand.class,
            CompareCommand.class,
            ReportCommand.class,
            InjectCommand.class,
            FaultSetsCommand.class,
            ExperimentsCommand.class,
            ExhaustiveCommand.class,
            ValidateCommand.class,
            InitCommand.class,
            MeshCommand.class,
            SubmitCommand.class,
            StatusCommand.class,
            WaitCommand.class,
            CancelCommand.class,
            ExportCommand.class,
            ClusterCommand.class,
            CoordinatorCommand.class,
            WorkerCommand.class,
            CompletionCommand.class,
            HelpCommand.class,
        })
final class LdfiCommand {
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"ldfi " + LdfiCommand.class.getPackage().getImplementationVersion()};
        }
    }
}
