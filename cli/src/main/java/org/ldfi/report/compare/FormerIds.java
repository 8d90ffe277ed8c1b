package org.ldfi.report.compare;

import java.util.HashMap;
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
        for (FindingRecord finding : current.readResult().findings()) {
            String formerId = finding.cause().formerId();
            if (formerId != null && baselineIds.contains(formerId)) {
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
