package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.FaultSet;
import org.ldfi.model.InputException;
import org.ldfi.model.RunJudge;
import org.ldfi.model.TargetException;
import org.ldfi.oracle.ExhaustiveSearch;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.GapText;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "exhaustive",
        description = "Run every fault set, without lineage, and print the minimal failing ones.",
        footer =
                "%nThis is the oracle for small targets. It exits with 1 if a set fails, and with 3 and no output if a budget ends it or a coverage gap stays open.")
final class ExhaustiveCommand extends Subcommand {
    @Mixin
    private TargetOptions targetOptions;

    @Mixin
    private RequestsOption requestsOption;

    @Mixin
    private RequestSelector requestSelector;

    @Mixin
    private CampaignOptions campaignOptions;

    @Override
    public Integer call() throws TargetException {
        TargetSpec spec = targetOptions.readSpec();
        try (TargetFactory factory = targetOptions.createFactory(spec)) {
            int threadCount = campaignOptions.getWorkerCount(factory);
            SearchOptions options = campaignOptions.toSearchOptions(
                    spec, FaultSet.EMPTY, requestsOption.readRequests(factory.getRequests()), threadCount);
            List<FaultSet> givenSets = campaignOptions.listGivenSets(spec);
            if (options.seeds().size() > 1 && !campaignOptions.hasExplicitSeeds()) {
                getErr().println("Searching seed " + options.seeds().get(0) + " of the default seeds " + options.seeds()
                        + "; --seed selects another.");
            } else if (options.seeds().size() > 1) {
                throw new InputException("exhaustive prints the sets of one --seed, but got " + options.seeds());
            }
            if (spec instanceof TargetSpec.Command
                    && !spec.getOfferedKinds()
                            .kinds()
                            .containsAll(options.filter().kinds())) {
                // This run shows whether the command declares the further kinds.
                CampaignSize.measureSize(factory, options);
            }
            ExhaustiveSearch search = new ExhaustiveSearch(
                    factory::openTarget,
                    createBudgetedJudge(),
                    options.filter(),
                    options.maxFaults(),
                    options.maxCrashes(),
                    threadCount);
            StandaloneRuns runs = new StandaloneRuns(
                    factory, options.requests(), RunDeadline.startClock(campaignOptions.getMaxDurationMs()), getErr());
            StandaloneRuns.Result<ExhaustiveSearch.Answer> result =
                    runs.repeatUntilValid(() -> searchWithinDuration(search, options, givenSets));
            ExhaustiveSearch.Answer answer = result.value();
            result.openGaps().forEach(gap -> getErr().println(Formats.sanitizeText(GapText.describeGap(gap))));
            if (answer.failingSets().isEmpty()
                    && answer.experimentCount() == givenSets.size()
                    && options.maxFaults() > 0) {
                throw CampaignSize.createNoPointsError(options);
            }
            answer.failingSets().forEach(set -> getOut().print(set + "\n"));
            getOut().flush();
            getErr().println(formatCount(answer.failingSets().size(), "minimal failing set") + " up to "
                    + formatCount(options.maxFaults(), "fault") + ", from "
                    + formatCount(answer.experimentCount(), "experiment"));
            if (!answer.failingSets().isEmpty()) {
                return ExitCode.FINDINGS;
            }
            return result.openGaps().isEmpty() ? ExitCode.OK : ExitCode.INCOMPLETE;
        }
    }

    private ExhaustiveSearch.Answer searchWithinDuration(
            ExhaustiveSearch search, SearchOptions options, List<FaultSet> givenSets) {
        long maxDurationMs = campaignOptions.getMaxDurationMs();
        InterruptTimer timer = InterruptTimer.start(maxDurationMs);
        try (timer) {
            return search.findFailingSets(
                    options.seeds().get(0), requestSelector.selectRequest(options.requests()), givenSets);
        } catch (CancellationException exception) {
            throw new IncompleteException("the search needs more than --max-duration " + maxDurationMs + "ms");
        }
    }

    private RunJudge createBudgetedJudge() {
        long maxExperiments = campaignOptions.getMaxExperiments();
        AtomicLong experimentCount = new AtomicLong();
        return (experiment, evidence) -> {
            if (maxExperiments > 0 && experimentCount.incrementAndGet() > maxExperiments) {
                throw new IncompleteException("the search needs more than --max-experiments " + maxExperiments);
            }
            return EvidenceChecker.judgeRun(experiment, evidence);
        };
    }
}
