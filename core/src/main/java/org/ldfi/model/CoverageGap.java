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
    /** Starts the notices in which releases up to 0.4.0 stored their gaps. */
    public static final String LEGACY_PREFIX = "coverage gap: ";

    /** Converts a {@code notice} that such a release has stored. */
    public static CoverageGap ofLegacyNotice(String notice) {
        return new CoverageGap("unclassified", "", notice.replaceFirst("^" + LEGACY_PREFIX, ""), "");
    }

    /** Returns the identity of the gap, which does not depend on its wording. */
    public List<String> toKey() {
        return List.of(kind, subject);
    }
}
