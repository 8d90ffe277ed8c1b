package org.ldfi.report.compare;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.ldfi.report.store.OptionalKey;

/**
 * The fault sets and symptoms that an {@link Acceptance} covers.
 *
 * @param explicit whether {@code ldfi accept} wrote it; otherwise it is from a baseline or from the entry's first use
 * @param counterFindingIds for each finding that also exceeds a counter, the counter's own finding, which must be accepted too
 */
public record Pin(
        boolean explicit,
        List<FindingProfile> findings,
        @OptionalKey Map<String, String> counterFindingIds) {
    /** Returns a pin that covers what this one and {@code other} do. */
    public Pin mergePin(Pin other) {
        Map<String, String> ids = new TreeMap<>(counterFindingIds);
        ids.putAll(other.counterFindingIds);
        return new Pin(
                explicit,
                Stream.concat(findings.stream(), other.findings.stream())
                        .distinct()
                        .toList(),
                ids);
    }

    /** Returns whether this pin has the finding with {@code id} as one that needs a fault. */
    public boolean hasFinding(String id) {
        return findings.stream()
                .anyMatch(profile -> profile.id().equals(id)
                        && !profile.symptoms().example().faults().isEmpty());
    }
}
