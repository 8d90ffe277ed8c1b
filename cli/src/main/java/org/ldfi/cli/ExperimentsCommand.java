package org.ldfi.cli;

import java.nio.file.Path;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StoreJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "experiments", description = "Print every counted experiment, as JSON Lines.")
final class ExperimentsCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Override
    public Integer call() {
        CampaignDirectory directory = InterruptedRuns.openDirectory(path, getErr());
        return LinePrinter.printLines(
                sink -> directory.forEachExperiment(
                        experiment -> sink.accept(StoreJson.MAPPER.writeValueAsString(experiment))),
                getOut());
    }
}
