package org.ldfi.report.compare;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.solver.diagram.DiagramBuilder;

/** Recognizes the findings that a baseline of an earlier release holds under other ids, because it grouped causes coarsely. */
final class FormerIds {
    private FormerIds() {}

    /** Returns, by the id of a current finding, its former id, if one of its fault sets has that id in the baseline. */
    static Map<String, String> findFormerIds(CampaignDirectory baseline, CampaignDirectory current) {
        // Only later releases store this digest for real services, and their ids need no translation.
        Set<String> baselineIds = baseline.readResult().findings().stream()
                .filter(finding -> !finding.runsOnRealServices())
                .map(FindingRecord::id)
                .collect(Collectors.toSet());
        Map<String, String> candidates = new HashMap<>();
        List<FindingRecord> findings = current.readResult().findings();
        Set<String> currentIds = findings.stream().map(FindingRecord::id).collect(Collectors.toSet());
        for (FindingRecord finding : findings) {
            String formerId = finding.cause().formerId();
            // If both campaigns have both ids, the findings match without a comparison of their sets.
            boolean isMatched = baselineIds.contains(finding.id()) && currentIds.contains(formerId);
            if (formerId != null && baselineIds.contains(formerId) && !isMatched) {
                candidates.put(finding.id(), formerId);
            }
        }
        Map<String, String> formerIdsById = new HashMap<>();
        if (!candidates.isEmpty()) {
            DiagramBuilder renamed = new DiagramBuilder();
            renamed.addDiagram(current.readFailingSets().withoutRequests());
            renamed.retainDiagram(
                    baseline.readFailingSets().withoutRequests(),
                    (labels, formerLabels) -> labels.stream()
                            .filter(label -> formerLabels.stream()
                                    .anyMatch(former -> former.findingId().equals(candidates.get(label.findingId()))))
                            .toList());
            renamed.build()
                    .countSets((label, size, count) ->
                            formerIdsById.put(label.findingId(), candidates.get(label.findingId())));
        }
        return formerIdsById;
    }
}
