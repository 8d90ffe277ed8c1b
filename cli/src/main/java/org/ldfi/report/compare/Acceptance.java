package org.ldfi.report.compare;

import java.time.LocalDate;

/**
 * A decision that a known finding, or every finding of a problem, does not fail the build. It never changes the verdict.
 *
 * @param expires the last day, in UTC, on which it applies
 */
public record Acceptance(String id, String reason, String owner, LocalDate expires) {
    public boolean isExpired(LocalDate today) {
        return today.isAfter(expires);
    }
}
