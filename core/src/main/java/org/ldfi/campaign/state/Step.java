package org.ldfi.campaign.state;

import org.ldfi.solver.SearchVersion;

/**
 * The log index, the cluster time, the {@link SearchVersion} and the format version of the entry that is being applied.
 *
 * @param isSearchLost whether it is applied to a campaign whose search the {@link HeapGuard} has discarded
 */
record Step(long index, long timeMs, long searchVersion, int formatVersion, boolean isSearchLost) {
    private static final int FIRST_FORMAT_WITH_END_RECORDS = 4;
    private static final int FIRST_FORMAT_WITH_GROUPS = 7;
    private static final int FIRST_FORMAT_WITH_FULL_REPORTS = 7;

    Step(long index, long timeMs, long searchVersion, int formatVersion) {
        this(index, timeMs, searchVersion, formatVersion, false);
    }

    Step withoutSearch() {
        return new Step(index, timeMs, searchVersion, formatVersion, true);
    }

    boolean hasCurrentSearch() {
        return searchVersion == SearchVersion.CURRENT && !isSearchLost;
    }

    /** Returns whether reports have a {@code resume_count}, and name their experiment even if the target gave no answer. */
    boolean hasFullReports() {
        return formatVersion >= FIRST_FORMAT_WITH_FULL_REPORTS;
    }

    /** Returns whether the proposer logs a campaign's final state before it acknowledges the end. */
    boolean hasEndRecords() {
        return formatVersion >= FIRST_FORMAT_WITH_END_RECORDS;
    }

    /** Returns whether the proposer keeps, cancels and deletes the parts of a campaign together. */
    boolean hasGroups() {
        return formatVersion >= FIRST_FORMAT_WITH_GROUPS;
    }
}
