package org.ldfi.report.dependency;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.report.dependency.FlowDependencies.Dependency;
import org.ldfi.report.dependency.FlowDependencies.Loss;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.TargetModel;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Derives a flow's dependencies from the failing sets of its campaign, without a run. */
public final class StoredDependencies {
    private final TargetModel model;
    private final FailingSetDiagram sets;
    private final Predicate<Fault> isInScope;
    /** A run with missing evidence shows neither a failure of the request nor a pass. */
    private final Set<String> violationIds;
    /** The size up to which a set without a stored failure passes. */
    private final int passingSize;

    private StoredDependencies(CampaignDirectory directory, TargetModel model) {
        CampaignResult result = directory.readResult();
        SearchOptions options = directory.readManifest().options();
        this.model = model;
        this.sets = directory.readFailingSets();
        this.isInScope = options.filter().toPredicate();
        this.violationIds = result.findings().stream()
                .filter(finding -> finding.kind() == Outcome.VIOLATION)
                .map(FindingRecord::id)
                .collect(Collectors.toSet());
        // A given fault is in every set, so no set shows the loss of a service alone.
        this.passingSize = !result.scope().given().isEmpty()
                ? 0
                : Math.min(result.findTrustedSize().orElse(0), options.maxCrashes());
    }

    /** @param calledServices those that a trace shows a call to */
    public static FlowDependencies deriveDependencies(
            CampaignDirectory directory, TargetModel model, Collection<String> calledServices, String limitation) {
        StoredDependencies stored = new StoredDependencies(directory, model);
        Set<String> services = new TreeSet<>(calledServices);
        Stream.ofNullable(model.entryService()).forEach(services::add);
        return FlowDependencies.of(
                model,
                directory.readResult().scope().requestCount(),
                limitation,
                services.stream().map(stored::deriveDependency).toList());
    }

    private Dependency deriveDependency(String name) {
        TargetModel.Service service = model.getService(name);
        FaultSet crashes = new FaultSet(IntStream.range(0, service.replicaCount())
                .mapToObj(index -> new Fault(FaultKind.CRASH, name + "." + index))
                .toList());
        FaultSet outage = new FaultSet(List.of(new Fault(FaultKind.OUTAGE, name)));
        List<FailingSet> allSets = Stream.of(outage, crashes)
                .flatMap(faults -> sets.findSubsets(faults).stream())
                .toList();
        List<FailingSet> failingSets = allSets.stream()
                .filter(set -> set.faults().size() > 0 && violationIds.contains(set.findingId()))
                .toList();
        BitSet requests = new BitSet();
        failingSets.forEach(set -> requests.or(set.requests()));
        // The entry service gets no faults, and the search excuses the loss of a critical one.
        boolean isTested = allSets.isEmpty()
                && !name.equals(model.entryService())
                && !service.isCritical()
                && (isSearched(outage) || isSearched(crashes));
        Loss lossWithoutFailure = isTested ? Loss.PASSES : Loss.NOT_TESTED;
        return new Dependency(
                name,
                service.owner(),
                service.isCritical(),
                failingSets.isEmpty() ? lossWithoutFailure : Loss.FAILS,
                failingSets.stream()
                        .flatMap(set -> set.faults().getIds().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                requests.cardinality(),
                null);
    }

    private boolean isSearched(FaultSet faults) {
        return faults.size() > 0
                && faults.size() <= passingSize
                && faults.faults().stream().allMatch(isInScope);
    }
}
