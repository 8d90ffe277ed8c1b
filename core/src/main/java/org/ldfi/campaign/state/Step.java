package org.ldfi.campaign.state;

import org.ldfi.solver.SearchVersion;

/** The log index, the cluster time, the {@link SearchVersion} and the format version of the entry that is being applied. */
record Step(long index, long timeMs, long searchVersion, int formatVersion) {
    private static final int FIRST_FORMAT_WITH_END_RECORDS = 4;
    private static final int FIRST_FORMAT_WITH_GROUPS = 7;
    private static final int FIRST_FORMAT_WITH_RESUME_COUNTS = 7;

    boolean hasCurrentSearch() {
        return searchVersion == SearchVersion.CURRENT;
    }

    /** Returns whether the reports of the proposer's workers have a {@code resume_count}. */
    boolean hasResumeCounts() {
        return formatVersion >= FIRST_FORMAT_WITH_RESUME_COUNTS;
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
