package org.ldfi.report.store;

import java.util.List;
import java.util.stream.Stream;
import org.ldfi.model.CoverageGap;

/** Converts the coverage gaps of releases up to 0.4.0, whose logs and results hold them as notices with a prefix. */
final class LegacyGaps {
    private LegacyGaps() {}

    /** Returns {@code gaps}, followed by those among {@code notices}. */
    static List<CoverageGap> addGaps(List<CoverageGap> gaps, List<String> notices) {
        return Stream.concat(
                        gaps.stream(),
                        notices.stream()
                                .filter(notice -> notice.startsWith(CoverageGap.LEGACY_PREFIX))
                                .map(CoverageGap::ofLegacyNotice))
                .toList();
    }

    static List<String> removeGaps(List<String> notices) {
        return notices.stream()
                .filter(notice -> !notice.startsWith(CoverageGap.LEGACY_PREFIX))
                .toList();
    }
}
