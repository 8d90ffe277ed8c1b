package org.ldfi.solver.diagram;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.ldfi.model.FaultSet;
import org.ldfi.solver.FailingSet;

/**
 * States for which seed and requests a fault set is a minimal failing set of one finding.
 *
 * @param requests indexes of requests; shared between labels, so never modified
 * @param predicted whether the set has no result for the first of {@code requests}
 */
public record SetLabel(long seed, BitSet requests, String findingId, boolean predicted) {
    /** Labels that are equal in this order differ only in their requests, and are merged. */
    private static final Comparator<SetLabel> KEY_ORDER = Comparator.comparingLong(SetLabel::seed)
            .thenComparing(SetLabel::findingId)
            .thenComparing(SetLabel::predicted);

    public boolean matchesRequest(long requestSeed, int requestIndex) {
        return seed == requestSeed && requests.get(requestIndex);
    }

    FailingSet toFailingSet(FaultSet faults) {
        return new FailingSet(seed, requests, faults, findingId, predicted);
    }

    public SetLabel withRequests(BitSet newRequests) {
        return new SetLabel(seed, newRequests, findingId, predicted);
    }

    /** Returns the canonical form of {@code labels}: sorted, with one label for each key, and none without a request. */
    static List<SetLabel> normalizeLabels(List<SetLabel> labels) {
        List<SetLabel> sorted = new ArrayList<>(labels);
        sorted.removeIf(label -> label.requests.isEmpty());
        sorted.sort(KEY_ORDER);
        List<SetLabel> merged = new ArrayList<>();
        for (SetLabel label : sorted) {
            int last = merged.size() - 1;
            if (last >= 0 && KEY_ORDER.compare(merged.get(last), label) == 0) {
                BitSet union = (BitSet) label.requests.clone();
                union.or(merged.get(last).requests);
                merged.set(last, label.withRequests(union));
            } else {
                merged.add(label);
            }
        }
        return List.copyOf(merged);
    }

    /** Returns {@code left}, and {@code right} for the seeds and requests that {@code left} lacks. */
    static List<SetLabel> uniteLabels(List<SetLabel> left, List<SetLabel> right) {
        List<SetLabel> union = new ArrayList<>(left);
        union.addAll(subtractLabels(right, left));
        return union;
    }

    /** Returns {@code labels} without the seeds and requests of {@code removed}, whatever their finding. */
    static List<SetLabel> subtractLabels(List<SetLabel> labels, List<SetLabel> removed) {
        List<SetLabel> difference = new ArrayList<>();
        for (SetLabel label : labels) {
            BitSet remaining = label.requests;
            for (SetLabel other : removed) {
                if (other.seed == label.seed && remaining.intersects(other.requests)) {
                    remaining = (BitSet) remaining.clone();
                    remaining.andNot(other.requests);
                }
            }
            difference.add(label.withRequests(remaining));
        }
        return difference;
    }
}
