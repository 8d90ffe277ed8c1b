package org.ldfi.cli;

import java.nio.file.Path;
import org.ldfi.report.store.StoreJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "experiments", description = "Print every counted experiment, as JSON Lines.")
final class ExperimentsCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Override
    public Integer call() {
        InterruptedRuns.openDirectory(path, getErr())
                .forEachExperiment(
                        experiment -> getOut().print(StoreJson.MAPPER.writeValueAsString(experiment) + "\n"));
        return ExitCode.OK;
    }
}
