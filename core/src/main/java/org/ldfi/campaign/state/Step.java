package org.ldfi.campaign.state;

import org.ldfi.solver.SearchVersion;

/** The log index, the cluster time, the {@link SearchVersion} and the format version of the entry that is being applied. */
record Step(long index, long timeMs, long searchVersion, int formatVersion) {
    private static final int FIRST_FORMAT_WITH_END_RECORDS = 4;

    boolean hasCurrentSearch() {
        return searchVersion == SearchVersion.CURRENT;
    }

    /** Returns whether the proposer logs a campaign's final state before it acknowledges the end. */
    boolean hasEndRecords() {
        return formatVersion >= FIRST_FORMAT_WITH_END_RECORDS;
    }
}
