package org.ldfi.campaign.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.solver.CountedExperiment;

/**
 * The repeated results without an answer in a history before format 7, which does not name their experiments. Each has confirmed at
 * most one exit, and only one that was counted before it.
 */
final class UnnamedRepeats {
    private final Map<Experiment, Integer> indexesByExit = new HashMap<>();
    /** For each repeat that is not assigned to an exit, at most how many experiments were counted before it; ascending. */
    private final List<Integer> precedingCounts = new ArrayList<>();

    /**
     * @param experiments the counted experiments, of which the first {@code inheritedCount} precede {@code history}
     * @param laterCount the results without an answer that may follow {@code history}
     */
    UnnamedRepeats(List<CountedExperiment> experiments, int inheritedCount, Stream<Judgement> history, int laterCount) {
        for (int index = 0; index < experiments.size(); index++) {
            if (ExitCauses.isUnanswered(experiments.get(index).judgement())) {
                indexesByExit.put(experiments.get(index).experiment(), index);
            }
        }
        // The experiments are a subsequence of the history. Their earliest match puts each repeat as late as it can be.
        int matchedCount = inheritedCount;
        for (Judgement judgement : history.toList()) {
            if (matchedCount < experiments.size()
                    && mayBeEqual(judgement, experiments.get(matchedCount).judgement())) {
                matchedCount++;
            } else if (ExitCauses.isUnanswered(judgement)) {
                precedingCounts.add(matchedCount);
            }
        }
        if (matchedCount < experiments.size()) {
            Collections.fill(precedingCounts, experiments.size());
        }
        precedingCounts.addAll(Collections.nCopies(laterCount, experiments.size()));
    }

    /** Removes the earliest repeat that may belong to one of {@code exits}, whose common finding is known to be confirmed. */
    void assignRepeat(List<CountedExperiment> exits) {
        int firstIndex = exits.stream().mapToInt(this::getIndex).min().orElseThrow();
        precedingCounts.stream().filter(count -> count > firstIndex).findFirst().ifPresent(precedingCounts::remove);
    }

    /** Returns whether a repeat that is not assigned may belong to {@code exit}. */
    boolean mayHaveRepeat(CountedExperiment exit) {
        return !precedingCounts.isEmpty() && precedingCounts.get(precedingCounts.size() - 1) > getIndex(exit);
    }

    private int getIndex(CountedExperiment exit) {
        return indexesByExit.getOrDefault(exit.experiment(), 0);
    }

    private static boolean mayBeEqual(Judgement first, Judgement second) {
        return first.evidenceDigest() == second.evidenceDigest()
                && ExitCauses.isUnanswered(first) == ExitCauses.isUnanswered(second);
    }
}
