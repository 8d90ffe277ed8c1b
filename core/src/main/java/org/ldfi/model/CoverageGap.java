package org.ldfi.model;

import java.util.List;

/**
 * Work that ldfi guessed at, skipped or could not attribute. While a gap is open, no size above 0 is complete.
 *
 * @param kind a stable label in kebab case, by which a waiver selects gaps
 * @param subject the call, service or fault set that tells the gaps of one kind apart
 * @param message what was observed, without a final period
 * @param remedy what the user can change, or an empty string
 */
public record CoverageGap(String kind, String subject, String message, String remedy) {
    /** Returns the identity of the gap, which does not depend on its wording. */
    public List<String> toKey() {
        return List.of(kind, subject);
    }
}
