package org.ldfi.solver;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Judgement;
import org.ldfi.solver.diagram.DiagramBuilder;
import org.ldfi.solver.diagram.FailingSetDiagram;
import org.ldfi.solver.diagram.SetLabel;

/**
 * The minimal failing sets of one cause, with a representative that failed twice.
 *
 * @param experiment the representative: the smallest confirmed set, with its seed and request
 * @param requestIndex the index of the representative's request in {@link SearchOptions#requests}
 * @param judgement what both runs of the representative gave, and what a replay must give
 * @param faultSetCount the finding's minimal sets for the representative's seed and request, run or predicted. A search
 *     counts only the representative, and {@link #countSets} the others
 * @param affectedRequestCount the number of requests that have a set of this finding under any seed
 */
public record Finding(
        String id,
        Cause cause,
        Experiment experiment,
        int requestIndex,
        Judgement judgement,
        long faultSetCount,
        int affectedRequestCount) {
    /** Returns the id of the finding with {@code cause}. */
    public static String computeId(Cause cause) {
        return cause.computeId();
    }

    /**
     * Returns {@code current}, and those of an {@code earlier} search that they do not supersede, ordered by their
     * representative sets. The current search is complete up to {@code completeSize}.
     */
    public static List<Finding> mergeFindings(Collection<Finding> earlier, List<Finding> current, int completeSize) {
        // Another search may give the same failure another cause.
        Set<Experiment> representatives =
                current.stream().map(Finding::experiment).collect(Collectors.toSet());
        Map<String, Finding> findingsById = new TreeMap<>();
        earlier.stream()
                // A representative within the complete size has been reported again, or is not minimal.
                .filter(finding -> finding.experiment().faults().size() > completeSize
                        && !representatives.contains(finding.experiment()))
                .forEach(finding -> findingsById.put(finding.id(), finding));
        current.forEach(finding -> findingsById.put(finding.id(), finding));
        return findingsById.values().stream()
                .sorted(Comparator.comparing(finding -> finding.experiment().faults()))
                .toList();
    }

    /**
     * Returns {@code sets} with the representative of each of {@code findings}, which an inherited or withdrawn one lacks there. The
     * sets of a search omit the given faults of {@code filter}, so the added ones do too.
     */
    public static FailingSetDiagram addRepresentatives(
            List<Finding> findings, FailingSetDiagram sets, FaultFilter filter) {
        List<Finding> unlistedFindings = findings.stream()
                .filter(finding -> !finding.isListedIn(sets, filter))
                .toList();
        if (unlistedFindings.isEmpty()) {
            return sets;
        }
        DiagramBuilder builder = new DiagramBuilder();
        builder.addDiagram(sets);
        for (Finding finding : unlistedFindings) {
            BitSet requests = new BitSet();
            requests.set(finding.requestIndex);
            builder.addSet(
                    new SetLabel(finding.experiment.seed(), requests, finding.id, false),
                    filter.removeGivenFaults(finding.experiment.faults()));
        }
        return builder.build();
    }

    private boolean isListedIn(FailingSetDiagram sets, FaultFilter filter) {
        FaultSet faults = filter.removeGivenFaults(experiment.faults());
        return sets.findSubsets(faults).stream()
                .anyMatch(set -> set.faults().equals(faults) && set.matchesRequest(experiment.seed(), requestIndex));
    }

    /** Returns {@code findings} with the numbers of their sets in {@code sets}. A restored or withdrawn finding may lack some there. */
    public static List<Finding> countSets(List<Finding> findings, FailingSetDiagram sets) {
        Map<String, Finding> findingsById = new HashMap<>();
        findings.forEach(finding -> findingsById.put(finding.id, finding));
        Map<String, Long> countsById = new HashMap<>();
        sets.countSets((label, size, count) -> {
            Finding finding = findingsById.get(label.findingId());
            if (finding != null && label.matchesRequest(finding.experiment.seed(), finding.requestIndex)) {
                countsById.merge(finding.id, count, Long::sum);
            }
        });
        return findings.stream()
                .map(finding -> new Finding(
                        finding.id,
                        finding.cause,
                        finding.experiment,
                        finding.requestIndex,
                        finding.judgement,
                        Math.max(finding.faultSetCount, countsById.getOrDefault(finding.id, 0L)),
                        finding.affectedRequestCount))
                .toList();
    }
}
