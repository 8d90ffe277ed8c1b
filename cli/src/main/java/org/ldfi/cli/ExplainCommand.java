package org.ldfi.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.ExperimentRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.text.Formats;
import org.ldfi.report.text.InferredLineageText;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.SearchWorker;
import org.ldfi.solver.guarded.Explanation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "explain",
        description = "Say why a fault set is safe, or is not: by its run, or by the runs that predict it.")
final class ExplainCommand extends Subcommand {
    @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
    private Path path;

    @Option(names = "--fault", arity = "1..*", paramLabel = "ID", description = "A fault of the set. Repeatable.")
    private List<Fault> faults = List.of();

    @Option(
            names = "--service",
            paramLabel = "NAME",
            description = "Instead of a set: show the lineage that was inferred for a service, or for 'client'.")
    private @Nullable String service;

    @Mixin
    private SeedSelector seedSelector;

    @Mixin
    private RequestSelector requestSelector;

    @Override
    public Integer call() {
        CampaignDirectory directory = InterruptedRuns.openDirectory(path, getErr());
        SearchOptions options = directory.readManifest().options();
        Request request = requestSelector.selectRequest(options.requests());
        Experiment query = options.filter()
                .addGivenFaults(
                        new Experiment(seedSelector.selectSeed(options.seeds()), request, new FaultSet(faults)));
        FaultSet countedFaults = options.filter().removeGivenFaults(query.faults());
        InferredLineageText inferred = InferredLineageText.read(directory, query.seed());
        if (service != null) {
            inferred.describeService(service).forEach(this::printLine);
            return ExitCode.OK;
        }
        DirectoryTarget.checkFaults(directory, faults);
        if (!faults.containsAll(query.faults().faults())) {
            printLine("Every run of this campaign has the given fault "
                    + String.join(" ", options.filter().given()) + ", so this is about the set [" + query.faults()
                    + "].");
        }
        CampaignResult result = directory.readResult();
        if (result.stopReason() == StopReason.NONDETERMINISTIC || result.stopReason() == StopReason.MIXED_VERSIONS) {
            return reportUnknown("the campaign ended as " + StoreJson.toLabel(result.stopReason())
                    + ", so none of its conclusions holds");
        }
        List<ExperimentRecord> experiments = new ArrayList<>();
        directory.forEachExperiment(experiments::add);
        for (int index = 0; index < experiments.size(); index++) {
            ExperimentRecord run = experiments.get(index);
            if (run.toExperiment().equals(query)) {
                boolean passed = run.outcome() == Outcome.PASS;
                if (isInconclusive(run, result)) {
                    return reportUnknown("experiment " + (index + 1) + " ran this set, but "
                            + (passed ? "the campaign did not confirm its pass" : "its outcome varied"));
                }
                printLine((passed ? "Safe" : "Not safe") + ": experiment " + (index + 1)
                        + " ran this set, with the outcome " + run.outcome().getLabel()
                        + (run.reason().isEmpty() ? "." : " (" + run.reason() + ")."));
                return passed ? ExitCode.OK : ExitCode.FINDINGS;
            }
        }
        int requestIndex = requestSelector.selectIndex(options.requests());
        Explanation explanation = SearchWorker.inspectLineage(options, directory.readLineageDeltas())
                .map(inspector -> inspector.explainFaults(query.seed(), requestIndex, countedFaults))
                .orElse(new Explanation(null, List.of(), -1));
        boolean hasDerivableKinds = countedFaults.faults().stream()
                .allMatch(fault -> options.filter().kinds().contains(fault.kind()));
        boolean isLineageAbandoned = result.scope().search().equals("whole-run");
        if (explanation.sharedRunIndex() >= 0 && hasDerivableKinds && !isLineageAbandoned) {
            printLine("Not safe: this set did not run for this request. It lost its spans in experiment "
                    + (explanation.sharedRunIndex() + 1) + " and in a second one, for other requests ("
                    + experiments.get(explanation.sharedRunIndex()).reason()
                    + "), and the failed step reads the same inputs for this request.");
            return ExitCode.FINDINGS;
        }
        if (explanation.result() == null || !hasDerivableKinds || isLineageAbandoned) {
            return explainUnderived(directory, query, countedFaults, requestIndex, inferred);
        }
        printDerivation(explanation, experiments);
        return Results.PASS.equals(explanation.result()) ? ExitCode.OK : ExitCode.FINDINGS;
    }

    private int explainUnderived(
            CampaignDirectory directory,
            Experiment query,
            FaultSet countedFaults,
            int requestIndex,
            InferredLineageText inferred) {
        List<FailingSet> subsets = directory.readFailingSets().findSubsets(query.faults()).stream()
                .filter(set -> set.matchesRequest(query.seed(), requestIndex))
                .toList();
        if (subsets.isEmpty() && inferred.coversFaults(countedFaults)) {
            printLine("Safe: this set did not run, and the inferred lineage predicts that it passes.");
            inferred.describeFaults(countedFaults).forEach(this::printLine);
            return ExitCode.OK;
        }
        if (subsets.isEmpty()) {
            return reportUnknown("this set did not run, and the stored traces do not predict its run");
        }
        FailingSet subset = subsets.get(0);
        if (!subset.faults().equals(query.faults())) {
            return reportUnknown("this set did not run. It holds the minimal failing set [" + subset.faults()
                    + "] of finding " + subset.findingId() + ", but a further fault can prevent a failure");
        }
        printLine("Not safe: it is a minimal failing set of finding " + subset.findingId() + ".");
        return ExitCode.FINDINGS;
    }

    /** A pass on real services is provisional until the campaign has confirmed it and found no coverage gap. */
    private static boolean isInconclusive(ExperimentRecord run, CampaignResult result) {
        return run.outcome() == Outcome.PASS
                ? run.evidenceDigest().equals(StoreJson.REAL_SERVICES_DIGEST)
                        && run.faults().size() > result.findTrustedSize().orElse(-1)
                : run.outcome() == Outcome.MISSING_EVIDENCE && run.reason().startsWith("flaky: ");
    }

    private int reportUnknown(String reason) {
        printLine("Unknown: " + reason + ". 'ldfi inject' runs it.");
        return ExitCode.INCOMPLETE;
    }

    private void printDerivation(Explanation explanation, List<ExperimentRecord> experiments) {
        printLine(
                Results.PASS.equals(explanation.result())
                        ? "Safe: this set did not run for this request, and other runs predict that it passes."
                        : "Not safe: other runs predict that this set fails with '" + explanation.result() + "'.");
        printLine(
                explanation.alternatives().isEmpty()
                        ? "It uses only the alternatives of the fault-free run."
                        : "It uses those of the fault-free run, and these:");
        for (Explanation.Alternative alternative : explanation.alternatives()) {
            printLine("  " + (alternative.span().isEmpty() ? "the run" : alternative.span()));
            printLine("    " + (alternative.condition().isEmpty() ? "" : "after " + alternative.condition() + ": ")
                    + alternative.action());
            int index = alternative.experimentIndex();
            printLine(
                    index < 0
                            ? "    shown by the baseline, in which this service had the same digest"
                            : "    shown by experiment " + (index + 1) + ": "
                                    + describeExperiment(experiments.get(index)));
        }
    }

    private static String describeExperiment(ExperimentRecord record) {
        if (record.toExperiment().isProbe()) {
            return "an isolated run of the handler";
        }
        return record.faults().size() > 1
                ? record.faults().size() + " faults"
                : record.faults().toString();
    }

    private void printLine(String line) {
        getOut().println(Formats.sanitizeText(line));
    }
}
