package org.ldfi.solver;

import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.solver.diagram.SetLabel;

/** The reported sets of one cause, and those of them that are selected to run. */
final class FindingGroup {
    /** A reported set with the first request of its scope. {@code round} is that of the report. */
    record Sample(Experiment experiment, int requestIndex, int round) {}

    static final Comparator<Sample> SAMPLE_ORDER = Comparator.comparing(
                    (Sample sample) -> sample.experiment().faults())
            .thenComparingLong(sample -> sample.experiment().seed())
            .thenComparingInt(Sample::requestIndex);

    private final String id;
    private final int confirmCount;
    /** For each seed, the number of sets by request index. */
    private final Map<Long, long[]> setCountsBySeed = new HashMap<>();

    private final BitSet affectedRequests = new BitSet();
    private final NavigableSet<Sample> samples = new TreeSet<>(SAMPLE_ORDER);
    /** The samples whose result is still needed. */
    private final NavigableSet<Sample> uncheckedSamples = new TreeSet<>(SAMPLE_ORDER);

    private @Nullable Sample confirmedSample;

    FindingGroup(String id, int confirmCount) {
        this.id = id;
        this.confirmCount = Math.max(1, confirmCount);
    }

    /** Counts {@code count} sets that are new for the seed and the requests of {@code label}. */
    void countSets(SetLabel label, long count, int requestCount) {
        long[] counts = setCountsBySeed.computeIfAbsent(label.seed(), absent -> new long[requestCount]);
        BitSet requests = label.requests();
        for (int index = requests.nextSetBit(0); index >= 0; index = requests.nextSetBit(index + 1)) {
            counts[index] += count;
        }
        affectedRequests.or(requests);
    }

    /** Returns whether {@code sample} is selected: one of the {@code confirmCount} smallest so far. */
    boolean offerSample(Sample sample) {
        if (confirmCount != Integer.MAX_VALUE) {
            // A limited selection holds each fault set once, with its first seed and request.
            Sample lower = samples.floor(sample);
            if (hasSameFaults(lower, sample)
                    || (samples.size() == confirmCount && samples.last().equals(lower))) {
                return false;
            }
            Sample higher = samples.higher(sample);
            if (hasSameFaults(higher, sample) || samples.size() == confirmCount) {
                Sample displaced = hasSameFaults(higher, sample) ? higher : samples.last();
                samples.remove(displaced);
                uncheckedSamples.remove(displaced);
            }
        }
        uncheckedSamples.add(sample);
        return samples.add(sample);
    }

    boolean isUnchecked(Sample sample) {
        return uncheckedSamples.contains(sample);
    }

    boolean isRepresentative(Sample sample) {
        return SAMPLE_ORDER.compare(samples.first(), sample) == 0;
    }

    boolean isSmallerThanSamples(Sample sample) {
        return samples.isEmpty() || SAMPLE_ORDER.compare(sample, samples.first()) < 0;
    }

    /** Records that {@code sample} failed with this cause; with {@code isReproduced}, twice. */
    void acceptFailure(Sample sample, boolean isReproduced) {
        if (isReproduced && (confirmedSample == null || SAMPLE_ORDER.compare(sample, confirmedSample) < 0)) {
            confirmedSample = sample;
        }
        if (isReproduced || !isRepresentative(sample)) {
            uncheckedSamples.remove(sample);
        }
    }

    /** Returns the size of the smallest selected set whose result is still needed, or {@link Integer#MAX_VALUE}. */
    int getUncheckedSize() {
        return uncheckedSamples.isEmpty()
                ? Integer.MAX_VALUE
                : uncheckedSamples.first().experiment().faults().size();
    }

    @Nullable
    Sample getConfirmedSample() {
        return confirmedSample;
    }

    String getId() {
        return id;
    }

    Finding createFinding(Sample sample, Judgement judgement) {
        long[] counts =
                Objects.requireNonNull(setCountsBySeed.get(sample.experiment().seed()));
        return new Finding(
                id,
                Objects.requireNonNull(judgement.cause()),
                sample.experiment(),
                sample.requestIndex(),
                ExitCauses.removeFaults(judgement),
                counts[sample.requestIndex()],
                (BitSet) affectedRequests.clone());
    }

    private static boolean hasSameFaults(@Nullable Sample left, Sample right) {
        return left != null
                && left.experiment().faults().equals(right.experiment().faults());
    }
}
