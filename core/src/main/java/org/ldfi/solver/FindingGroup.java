package org.ldfi.solver;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.ExitCauses;
import org.ldfi.model.Experiment;
import org.ldfi.model.Judgement;
import org.ldfi.model.LimitExceededException;

/** The reported sets of one cause, and those of them that are selected to run. */
final class FindingGroup {
    /** A reported set with the first request of its scope. {@code round} is that of the report. */
    record Sample(Experiment experiment, int requestIndex, int round) {}

    /** Offers samples to some groups, and limits their total number. */
    static final class SampleCounter {
        /** A selected set takes about 1 kB until it has run, and the smallest heap of a coordinator is 1 GiB. */
        static final int MAX_SAMPLE_COUNT = 200_000;

        private long furtherCount;

        SampleCounter(Collection<FindingGroup> groups) {
            furtherCount =
                    groups.stream().mapToLong(FindingGroup::countFurtherSamples).sum();
        }

        /** @throws LimitExceededException if a limited selection grows too large; an unlimited one grows only as its sets run */
        boolean offerSample(FindingGroup group, Sample sample) {
            furtherCount -= group.countFurtherSamples();
            boolean isSelected = group.offerSample(sample);
            furtherCount += group.countFurtherSamples();
            if (furtherCount > MAX_SAMPLE_COUNT && group.confirmCount != Integer.MAX_VALUE) {
                throw new LimitExceededException("--confirm " + group.confirmCount + " selects more than "
                        + MAX_SAMPLE_COUNT + " fault sets; use a smaller number, or --confirm all");
            }
            return isSelected;
        }
    }

    static final Comparator<Sample> SAMPLE_ORDER = Comparator.comparing(
                    (Sample sample) -> sample.experiment().faults())
            .thenComparingLong(sample -> sample.experiment().seed())
            .thenComparingInt(Sample::requestIndex);

    private final String id;
    private final int confirmCount;
    private final NavigableSet<Sample> samples = new TreeSet<>(SAMPLE_ORDER);
    /** The samples whose result is still needed. */
    private final NavigableSet<Sample> uncheckedSamples = new TreeSet<>(SAMPLE_ORDER);

    private @Nullable Sample confirmedSample;
    private RequestUnions.Requests affectedRequests = RequestUnions.Requests.NONE;

    FindingGroup(String id, int confirmCount) {
        this.id = id;
        this.confirmCount = Math.max(1, confirmCount);
    }

    void addRequests(BitSet requests, RequestUnions unions) {
        affectedRequests = unions.uniteRequests(affectedRequests, requests);
    }

    BitSet getAffectedRequests() {
        return affectedRequests.indexes();
    }

    /** Returns the selected sets, smallest first. */
    Collection<Sample> getSamples() {
        return samples;
    }

    int countUncheckedSamples() {
        return uncheckedSamples.size();
    }

    int countFurtherSamples() {
        return Math.max(0, samples.size() - 1);
    }

    /** Returns whether {@code sample} is newly selected: one of the {@code confirmCount} smallest so far. */
    private boolean offerSample(Sample sample) {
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
        return samples.add(sample) && uncheckedSamples.add(sample);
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
        return new Finding(
                id,
                Objects.requireNonNull(judgement.cause()),
                sample.experiment(),
                sample.requestIndex(),
                ExitCauses.removeFaults(judgement),
                1,
                affectedRequests.count());
    }

    private static boolean hasSameFaults(@Nullable Sample left, Sample right) {
        return left != null
                && left.experiment().faults().equals(right.experiment().faults());
    }
}
