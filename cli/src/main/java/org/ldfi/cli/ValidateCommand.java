package org.ldfi.cli;

import static org.ldfi.report.text.Formats.formatCount;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.ldfi.cli.report.PartBaselines;
import org.ldfi.mesh.CampaignPart;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.UnreachedSteps;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.RunNotes;
import org.ldfi.model.TargetException;
import org.ldfi.report.text.Formats;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "validate",
        description = "Check a target, and print its size and the estimated cost of a campaign.",
        footer = "%nIt runs the first request once, with no fault.")
final class ValidateCommand extends Subcommand {
    private static final Set<FaultKind> DELAY_KINDS = Set.of(
            FaultKind.DROP_REQUEST,
            FaultKind.DROP_RESPONSE,
            FaultKind.DELAY_REQUEST,
            FaultKind.DELAY_RESPONSE,
            FaultKind.STALL_RESPONSE,
            FaultKind.HANG,
            FaultKind.PARTITION);

    @Mixin
    private TargetOptions targetOptions;

    @Option(names = "--list-points", description = "Print only the ids of the faults that the run reached.")
    private boolean listsPoints;

    @Mixin
    private RequestsOption requestsOption;

    @Mixin
    private CampaignOptions campaignOptions;

    @Override
    public Integer call() throws TargetException {
        TargetSpec spec = targetOptions.readSpec();
        if (spec instanceof TargetSpec.MeshText mesh
                && !listsPoints
                && campaignOptions.selectParts(mesh).isDivided()) {
            printParts(mesh);
            return ExitCode.OK;
        }
        try (TargetFactory factory = targetOptions.createFactory(spec)) {
            // No verdict follows, so the run need not wait for late work.
            factory.skipLateWork();
            List<FaultSet> givenSets = campaignOptions.listGivenSets(spec);
            // Only --list-points gets here with several given faults. It lists what a run without any reaches.
            SearchOptions options = campaignOptions.toSearchOptions(
                    spec,
                    givenSets.size() > 1 ? FaultSet.EMPTY : givenSets.get(0),
                    requestsOption.readRequests(factory.getRequests()),
                    campaignOptions.getWorkerCount(factory));
            CampaignSize size = CampaignSize.measureSize(factory, options);
            if (size.evidence().nondeterminism() != null) {
                throw new IncompleteException(
                        spec.describeSource() + ": " + size.evidence().nondeterminism());
            }
            if (size.points().isEmpty()) {
                CampaignSize.checkHasPoints(factory, options);
            }
            if (listsPoints) {
                size.points().stream().sorted().forEach(point -> getOut().print(point + "\n"));
                getOut().flush();
                describeUncalledServices(size).ifPresent(note -> getErr().println("Note: " + note));
            } else {
                printSize(spec, factory, size);
                givenSets.stream()
                        .filter(given -> given.size() > 0)
                        .forEach(given -> printField("given", given.toString()));
            }
            return ExitCode.OK;
        }
    }

    private void printParts(TargetSpec.MeshText mesh) throws TargetException {
        PartPlan plan = PartPlan.create(
                mesh,
                false,
                campaignOptions.selectParts(mesh),
                campaignOptions,
                requestsOption,
                new PartBaselines(null, true),
                campaignOptions::getWorkerCount);
        getOut().println(Formats.sanitizeText(mesh.describeSource()) + " is valid");
        printField("mesh", describeMesh(mesh.parseDocument().flows().get(0)));
        for (PartPlan.Search search : plan.searches()) {
            try (TargetFactory factory = search.spec().createFactory()) {
                CampaignSize size = CampaignSize.measureSize(factory, search.options());
                printField(
                        "part",
                        search.part().name() + ": " + InjectCommand.describeJudgement(size.judgement())
                                + " for request 0, " + formatCount(size.points().size(), "injection point") + ", "
                                + size.describeCost(search.spec(), campaignOptions.getExperimentDelay()));
            }
        }
        plan.limits().forEach(limit -> printField("not covered", limit.message()));
    }

    private void printSize(TargetSpec spec, TargetFactory factory, CampaignSize size) {
        SearchOptions options = size.options();
        getOut().println(Formats.sanitizeText(spec.describeSource()) + " is valid");
        if (spec instanceof TargetSpec.MeshText meshText) {
            printField("mesh", describeMesh(meshText.parseMesh()));
        }
        printField("requests", formatCount(options.requests().size(), "sampled request"));
        printField(
                "no faults",
                InjectCommand.describeJudgement(size.judgement()) + " for request 0, with "
                        + formatCount(size.evidence().spans().size(), "span"));
        Map<FaultKind, Long> countByKind =
                size.points().stream().collect(Collectors.groupingBy(Fault::kind, TreeMap::new, Collectors.counting()));
        printField(
                "points",
                formatCount(size.points().size(), "injection point")
                        + countByKind.entrySet().stream()
                                .map(entry -> String.format(
                                        Locale.ROOT,
                                        ", %,d %s",
                                        entry.getValue(),
                                        entry.getKey().getLabel()))
                                .collect(Collectors.joining()));
        printField(
                "space",
                "about " + CampaignSize.formatEstimate(size.countFaultSets()) + " sets of up to "
                        + formatCount(options.maxFaults(), "fault"));
        printField("cost", size.describeCost(spec, campaignOptions.getExperimentDelay()));
        factory.describeTime(
                        size.estimateExperiments(),
                        estimateShare(size, DELAY_KINDS::contains),
                        estimateShare(size, kind -> !kind.isOnAttempt()),
                        Formats::formatDuration)
                .ifPresent(text -> printField("time", text));
        if (spec instanceof TargetSpec.MeshText meshText) {
            UnreachedSteps.describeSteps(meshText.parseMesh(), options.requests())
                    .forEach(step -> printField("not reached", step));
            meshText.parseDocument()
                    .listLimits(List.of(new CampaignPart(
                            meshText.parseMesh(), "", options.filter(), options.maxFaults(), options.maxCrashes())))
                    .forEach(limit -> printField("not covered", limit.message()));
        }
        describeUncalledServices(size).ifPresent(note -> printField("note", note));
        if (!size.evidence().structured() && size.isWholeRun()) {
            printField("note", "the traces show calls but not decisions, so nearly every fault set must run");
        }
    }

    /** Returns the share of the largest sets that have a fault of one of {@code kinds}. */
    private static double estimateShare(CampaignSize size, Predicate<FaultKind> kinds) {
        long pointCount =
                size.points().stream().filter(point -> kinds.test(point.kind())).count();
        return 1
                - Math.pow(
                        1 - (double) pointCount / Math.max(1, size.points().size()),
                        size.options().maxFaults());
    }

    private static String describeMesh(Mesh mesh) {
        List<Mesh.Service> services = mesh.services();
        return formatCount(services.size(), "service") + ", "
                + formatCount(
                        services.stream().mapToLong(Mesh.Service::replicas).sum(), "instance") + ", "
                + formatCount(
                        services.stream()
                                .mapToLong(service -> service.endpoints().size())
                                .sum(),
                        "endpoint");
    }

    private static Optional<String> describeUncalledServices(CampaignSize size) {
        RunNotes notes = size.evidence().notes();
        if (notes == null) {
            return Optional.empty();
        }
        Set<String> calledServices =
                size.points().stream().map(Fault::getRealService).collect(Collectors.toSet());
        String names = notes.remarks().stream()
                .map(RunNotes.Remark::untestedService)
                .filter(service -> !service.isEmpty() && !calledServices.contains(service))
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of("this run offers no fault in " + names
                        + "; only a call from a service through a proxy gets faults");
    }

    private void printField(String label, String value) {
        ResultSummary.printField(label, value, getOut());
    }
}
