package org.ldfi.report.compare;

import java.util.List;
import java.util.stream.Stream;

/**
 * The fault sets and symptoms that an {@link Acceptance} covers.
 *
 * @param explicit whether {@code ldfi accept} wrote it; otherwise it is from a baseline or from the entry's first use
 */
public record Pin(boolean explicit, List<FindingProfile> findings) {
    /** Returns a pin that covers what this one and {@code other} do. */
    public Pin mergePin(Pin other) {
        return new Pin(
                explicit,
                Stream.concat(findings.stream(), other.findings.stream())
                        .distinct()
                        .toList());
    }
}
