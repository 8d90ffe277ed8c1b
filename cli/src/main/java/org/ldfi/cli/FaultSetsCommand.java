package org.ldfi.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.text.ResultText;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fault-sets", description = "Print every minimal failing fault set, run or predicted, one a line.")
final class FaultSetsCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Mixin
    private SeedSelector seedSelector;

    @Mixin
    private RequestSelector requestSelector;

    @Option(names = "--finding", paramLabel = "ID", description = "Print only the sets of this finding.")
    private @Nullable String findingId;

    @Option(
            names = "--write-jsonl",
            description =
                    "Instead of printing: write DIR/failing-sets.jsonl, for all seeds and requests, however large it is.")
    private boolean writesList;

    @Override
    public Integer call() {
        CampaignDirectory directory = InterruptedRuns.openDirectory(path, getErr());
        if (writesList) {
            getOut().println(directory.writeSetList());
            return ExitCode.OK;
        }
        SearchOptions options = directory.readManifest().options();
        long seed = seedSelector.selectSeed(options.seeds());
        int requestIndex = requestSelector.selectIndex(options.requests());
        String selectedId =
                findingId == null ? null : directory.readFinding(findingId).id();
        CampaignResult result = directory.readResult();
        if (result.stopReason() != StopReason.COMPLETE) {
            getErr().println(ResultText.describeVerdict(result));
        }
        FailingSetDiagram sets = directory
                .readFailingSets()
                .filterLabels(label -> label.matchesRequest(seed, requestIndex)
                        && (selectedId == null || selectedId.equals(label.findingId())));
        return LinePrinter.printLines(
                sink -> sets.streamSets()
                        .forEachOrdered(set -> sink.accept(set.faults().toString())),
                getOut());
    }
}
