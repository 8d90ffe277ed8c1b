package org.ldfi.report.map;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Destination;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.trace.CallSite;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Accumulates a campaign's failing sets into a {@link ServiceMap}. */
public final class ServiceMapBuilder {
    private static final class Tally {
        final Set<String> callees = new TreeSet<>();
        final Set<String> findingIds = new HashSet<>();
        final Set<String> removedFindingIds = new HashSet<>();
        final Set<String> originFindingIds = new HashSet<>();

        @Nullable
        Integer depth;

        boolean isInScope;
        int smallestSetSize = Integer.MAX_VALUE;
        long failingSetCount;
    }

    private final CallGraph graph;
    private final Map<String, Tally> talliesByService = new TreeMap<>();
    private final Map<Fault, Optional<String>> servicesByFault = new HashMap<>();
    private long failingSetCount;
    /** Below this size every minimal failing set is attributed to its services and hides no other set. */
    private int uncertainSize = Integer.MAX_VALUE;

    public ServiceMapBuilder(CallGraph graph, Predicate<Fault> isInScope) {
        this.graph = graph;
        for (CallSite call : graph.getCalls()) {
            Tally tally = getTally(call.toService());
            int depth = Invocation.splitPath(call.path()).size() - 1;
            tally.depth = tally.depth == null ? depth : Math.min(tally.depth, depth);
            for (FaultKind kind : FaultKind.values()) {
                String subject = call.findSubject(kind, Destination.NONE);
                boolean isOffered = kind != FaultKind.PARTITION || depth > 0;
                tally.isInScope =
                        tally.isInScope || (isOffered && subject != null && isInScope.test(new Fault(kind, subject)));
            }
            if (!call.callerInstance().isEmpty()) {
                getTally(SpanNames.getServiceName(call.callerInstance()))
                        .callees
                        .add(call.toService());
            }
        }
    }

    /** Adds the campaign's sets. Those with a fault at a service are counted as all sets less those without one. */
    public void addFailingSets(FailingSetDiagram sets) {
        failingSetCount = sets.countSets();
        sets.getFaults().forEach(fault -> servicesByFault.put(fault, graph.findService(fault)));
        // A request that fails without faults has no other minimal set, whatever its services tolerate.
        uncertainSize = sets.findSubsets(FaultSet.EMPTY).isEmpty() ? uncertainSize : 0;
        sets.findSmallestSizes()
                .forEach((fault, size) -> Objects.requireNonNull(servicesByFault.get(fault))
                        .map(this::getTally)
                        .ifPresentOrElse(
                                tally -> tally.smallestSetSize = Math.min(tally.smallestSetSize, size),
                                () -> uncertainSize = Math.min(uncertainSize, size)));
        Map<String, Long> counts = sets.countSetsWithout(fault -> false);
        Map<String, Set<Fault>> faultsByService = new HashMap<>();
        servicesByFault.forEach((fault, service) -> service.ifPresent(name ->
                faultsByService.computeIfAbsent(name, absent -> new HashSet<>()).add(fault)));
        faultsByService.entrySet().parallelStream()
                .collect(
                        Collectors.toMap(Map.Entry::getKey, entry -> sets.countSetsWithout(entry.getValue()::contains)))
                .forEach((service, countsElsewhere) -> countSets(getTally(service), counts, countsElsewhere));
    }

    private static void countSets(Tally tally, Map<String, Long> counts, Map<String, Long> countsElsewhere) {
        tally.isInScope = true;
        counts.forEach((findingId, count) -> {
            long countAtService = count - countsElsewhere.getOrDefault(findingId, 0L);
            tally.failingSetCount += countAtService;
            if (countAtService > 0) {
                tally.findingIds.add(findingId);
            }
            if (countAtService == count) {
                tally.removedFindingIds.add(findingId);
            }
        });
    }

    /** Records a service that got a fault, although no trace may show a call to it. */
    public void addService(String service) {
        getTally(service).isInScope = true;
    }

    /** Records that a finding's problem is fixed in the code of {@code service}. */
    public void addOrigin(String service, String findingId) {
        getTally(service).originFindingIds.add(findingId);
    }

    public ServiceMap build(CampaignResult result) {
        int givenCount = result.scope().given().size();
        boolean failsWithGivenAlone =
                result.findings().stream().anyMatch(finding -> finding.faults().size() == givenCount);
        int verifiedSize = failsWithGivenAlone
                ? -1
                : Math.min(result.findTrustedSize().orElse(-1), uncertainSize - givenCount - 1);
        List<ServiceMap.Service> services = talliesByService.entrySet().stream()
                .map(entry -> buildService(entry.getKey(), entry.getValue(), verifiedSize, result))
                .toList();
        long unattributedFaultCount =
                servicesByFault.values().stream().filter(Optional::isEmpty).count();
        return new ServiceMap(services, failingSetCount, (int) unattributedFaultCount);
    }

    private ServiceMap.Service buildService(String name, Tally tally, int verifiedSize, CampaignResult result) {
        List<FindingRecord> findings = result.findings();
        int givenCount = result.scope().given().size();
        return new ServiceMap.Service(
                name,
                tally.depth,
                List.copyOf(tally.callees),
                tally.isInScope && verifiedSize >= 0
                        ? Math.min(verifiedSize, tally.smallestSetSize - givenCount - 1)
                        : null,
                tally.failingSetCount > 0 ? tally.smallestSetSize : null,
                tally.failingSetCount,
                selectIds(findings, finding -> tally.findingIds.contains(finding.id())),
                selectIds(findings, finding -> tally.removedFindingIds.contains(finding.id())),
                selectIds(findings, finding -> tally.originFindingIds.contains(finding.id())));
    }

    private static List<String> selectIds(List<FindingRecord> findings, Predicate<FindingRecord> predicate) {
        return findings.stream().filter(predicate).map(FindingRecord::id).toList();
    }

    private Tally getTally(String service) {
        return talliesByService.computeIfAbsent(service, name -> new Tally());
    }
}
