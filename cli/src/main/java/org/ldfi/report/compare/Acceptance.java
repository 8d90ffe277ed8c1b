package org.ldfi.report.compare;

import java.time.LocalDate;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StoreJson;

/**
 * A decision that a known finding, or every finding of a problem, does not fail the build. It never changes the verdict.
 *
 * @param expires the last day, in UTC, on which it applies
 */
public record Acceptance(String id, String reason, String owner, LocalDate expires) {
    /** Returns the only id that accepts {@code finding} if it needs no fault, and so keeps every fault set from being tested. */
    public static String computeFaultFreeId(FindingRecord finding) {
        return new Cause(finding.kind(), "", "no faults", finding.id()).computeId();
    }

    /** Returns the id whose acceptance declares {@code request} obsolete. */
    public static String computeRequestId(Request request) {
        return new Cause(
                        Outcome.VIOLATION,
                        "",
                        "obsolete request",
                        StoreJson.MAPPER.writeValueAsString(request.attributes()))
                .computeId();
    }

    public boolean isExpired(LocalDate today) {
        return today.isAfter(expires);
    }
}
