package org.ldfi.solver;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.ldfi.model.Cause;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;

/**
 * The minimal failing sets of one cause, with a representative that failed twice.
 *
 * @param experiment the representative: the smallest confirmed set, with its seed and request
 * @param requestIndex the index of the representative's request in {@link SearchOptions#requests}
 * @param judgement what both runs of the representative gave, and what a replay must give
 * @param faultSetCount the finding's minimal sets for the representative's seed and request, run or predicted
 * @param affectedRequests the indexes of the requests that have a set of this finding under any seed
 */
public record Finding(
        String id,
        Cause cause,
        Experiment experiment,
        int requestIndex,
        Judgement judgement,
        long faultSetCount,
        BitSet affectedRequests) {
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
}
