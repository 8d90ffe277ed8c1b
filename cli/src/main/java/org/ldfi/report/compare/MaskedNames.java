package org.ldfi.report.compare;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.ldfi.lineage.NameDigests;
import org.ldfi.model.Cause;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;

/** Translates the names of calls that an earlier release stored with credentials into those of a campaign that has {@code digests}. */
record MaskedNames(NameDigests digests) {
    static MaskedNames read(CampaignDirectory directory) {
        List<String> causes = directory.readResult().findings().stream()
                .filter(FindingRecord::runsOnRealServices)
                .map(finding -> finding.cause().toString())
                .toList();
        List<Fault> faults =
                causes.isEmpty() ? List.of() : directory.readFailingSets().getFaults();
        return new MaskedNames(NameDigests.collectDigests(
                Stream.concat(causes.stream(), faults.stream().map(Fault::subject))));
    }

    FailingSetDiagram maskSets(FailingSetDiagram earlierSets) {
        if (digests.digests().isEmpty()) {
            return earlierSets;
        }
        Map<Fault, Fault> maskedFaultsByFault = earlierSets.getFaults().stream()
                .collect(Collectors.toMap(
                        fault -> fault, fault -> new Fault(fault.kind(), digests.replaceValues(fault.subject()))));
        DiagramBuilder builder = new DiagramBuilder();
        earlierSets
                .streamSets()
                .forEach(set -> builder.addSet(
                        set.toLabel(),
                        new FaultSet(set.faults().faults().stream()
                                .map(maskedFaultsByFault::get)
                                .toList())));
        return builder.build();
    }

    /** Returns {@code findings}, each with the ids of those {@code earlierFindings} whose causes would give one of its ids once masked. */
    List<FindingRecord> addFormerIds(List<FindingRecord> findings, List<FindingRecord> earlierFindings) {
        if (digests.digests().isEmpty()) {
            return findings;
        }
        Map<String, List<String>> earlierIdsByMaskedId = earlierFindings.stream()
                .collect(Collectors.groupingBy(
                        earlier -> computeMaskedId(earlier.cause()),
                        Collectors.mapping(FindingRecord::id, Collectors.toList())));
        return findings.stream()
                .map(finding -> addIds(
                        finding,
                        FormerIds.streamIds(finding)
                                .flatMap(id -> earlierIdsByMaskedId.getOrDefault(id, List.of()).stream())
                                .filter(id -> !id.equals(finding.id()))
                                .toList()))
                .toList();
    }

    private String computeMaskedId(Cause cause) {
        return cause.refine(
                        cause.service(),
                        digests.replaceValues(cause.subject()),
                        digests.replaceValues(cause.mechanism()))
                .computeId();
    }

    private static FindingRecord addIds(FindingRecord finding, List<String> formerIds) {
        Cause cause = finding.cause();
        for (String id : formerIds) {
            cause = cause.withFormerId(id);
        }
        return new FindingRecord(
                finding.id(),
                finding.kind(),
                finding.reason(),
                cause,
                finding.faults(),
                finding.seed(),
                finding.request(),
                finding.requestIndex(),
                finding.faultSetCount(),
                finding.affectedRequestCount(),
                finding.requestShare(),
                finding.evidenceDigest(),
                finding.replay());
    }
}
