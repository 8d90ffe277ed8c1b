package org.ldfi.report.compare;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.ldfi.model.FaultSet;
import org.ldfi.report.store.OptionalKey;
import org.ldfi.report.store.PartKey;

/**
 * The fault sets and symptoms of a finding in one campaign.
 *
 * @param idWithoutTables the id that the cause has without the table or key prefix of a database command
 * @param search the search that gave the finding its id
 * @param sampleDigest a digest of the campaign's seeds and requests
 * @param seed that of the finding's own run
 * @param knownSize the size up to which {@code sets} is taken as complete, if the campaign ended early or only reran the finding
 * @param part null if a release before 0.7.0 has written the profile, which then lacks the later components too
 * @param seeds the campaign's
 * @param requestKeys the {@linkplain RequestKeys keys} of some sampled requests, whose sets are all in {@code sets}
 * @param links {@linkplain CallLinks#selectLinks those} of the faults in {@code sets}
 * @param startedAt that of the campaign if there is a {@code knownSize}
 */
public record FindingProfile(
        String id,
        String idWithoutTables,
        String search,
        String sampleDigest,
        long seed,
        @Nullable Integer knownSize,
        Symptoms symptoms,
        FindingSets sets,
        @OptionalKey @Nullable PartKey part,
        @OptionalKey List<Long> seeds,
        @OptionalKey List<String> requestKeys,
        @OptionalKey Map<String, String> links,
        @OptionalKey @Nullable Instant startedAt) {

    /** Returns whether this profile may cover a finding of {@code other}. One without a part may be of any flow. */
    boolean isOfFlow(PartKey other) {
        return part == null || Objects.equals(part.flow(), other.flow());
    }

    /** Without a stored part, the sample is the best evidence. */
    boolean hasSamePart(FindingProfile other) {
        return part == null ? sampleDigest.equals(other.sampleDigest) : part.equals(other.part);
    }

    List<Long> listSeeds() {
        return seeds.isEmpty() ? List.of(seed) : seeds;
    }

    /** Returns the keys of all requests that this profile names. */
    List<String> listRequestKeys() {
        return Stream.concat(symptoms.streamRuns().map(Symptoms.Run::getRequestKey), requestKeys.stream())
                .distinct()
                .toList();
    }

    /** Returns whether a set of {@code size} faults would be in {@code sets} if it had failed. */
    boolean isCompleteAt(int size) {
        return knownSize == null || size <= knownSize;
    }

    FindingProfile withSet(FaultSet faults) {
        return withContent(symptoms, FindingSets.uniteSets(List.of(sets, FindingSets.of(faults))));
    }

    FindingProfile withContent(Symptoms newSymptoms, FindingSets newSets) {
        return new FindingProfile(
                id,
                idWithoutTables,
                search,
                sampleDigest,
                seed,
                knownSize,
                newSymptoms,
                newSets,
                part,
                seeds,
                requestKeys,
                links,
                startedAt);
    }

    /** Returns whether another search, or data in a key, can explain that the two findings have different ids. */
    boolean mayShareDefect(FindingProfile other) {
        Symptoms.Run example = symptoms.example();
        return !id.equals(other.id)
                && !example.faults().isEmpty()
                && !other.symptoms.example().faults().isEmpty()
                && (isInferred() != other.isInferred()
                        || (idWithoutTables.equals(other.idWithoutTables)
                                && symptoms.faultedCalls().matchesCalls(other.symptoms.faultedCalls())))
                && example.hasSameTemplate(other.symptoms.example());
    }

    private boolean isInferred() {
        return search.equals("inferred");
    }
}
