package org.ldfi.cli;

import java.nio.file.Path;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.guarded.LineageInspector;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "formula", description = "Print the lineage's boolean formula as DIMACS, with its variables' faults.")
final class FormulaCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Mixin
    private SeedSelector seedSelector;

    @Mixin
    private RequestSelector requestSelector;

    @Override
    public Integer call() {
        CampaignDirectory directory = InterruptedRuns.openDirectory(path, getErr());
        SearchOptions options = directory.readManifest().options();
        long seed = seedSelector.selectSeed(options.seeds());
        int requestIndex = requestSelector.selectIndex(options.requests());
        Integer size = directory.readResult().completeUpTo();
        if (size == null) {
            throw new InputException(path + ": the campaign is not complete up to any size, so it has no formula");
        }
        LineageInspector inspector = SearchWorker.inspectLineage(options, directory.readLineageDeltas())
                .orElseThrow(() -> new InputException(
                        path + ": the campaign used the whole-run search, which stores no lineage graph"));
        FaultSet given = FaultSet.parse(options.filter().given());
        getOut().print("c ldfi formula for seed " + seed + ", request " + requestIndex + " and at most " + size
                + " faults" + (given.size() == 0 ? "" : " besides the given one") + "\n");
        inspector
                .buildFormula(seed, requestIndex, size, directory::readFailingSets)
                .writeDimacs(getOut());
        return ExitCode.OK;
    }
}
