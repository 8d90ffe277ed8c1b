package org.ldfi.report.compare;

import org.jspecify.annotations.Nullable;

/**
 * The fault sets and symptoms of a finding in one campaign.
 *
 * @param idWithoutTables the id that the cause has without the table or key prefix of a database command
 * @param search the search that gave the finding its id
 * @param sampleDigest a digest of the campaign's seeds and requests
 * @param seed that of the finding's own run
 * @param knownSize the size up to which {@code sets} is taken as complete, if the campaign ended early or only reran the finding
 */
public record FindingProfile(
        String id,
        String idWithoutTables,
        String search,
        String sampleDigest,
        long seed,
        @Nullable Integer knownSize,
        Symptoms symptoms,
        FindingSets sets) {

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
