package org.ldfi.solver.guarded.family;

import java.util.Arrays;

/** A direct-mapped cache from well-mixed 64-bit hashes to ints. A lookup reads one cache line, and an insertion may evict any entry. */
final class MemoTable {
    static final int ABSENT = -1;

    private static final int INITIAL_CAPACITY = 1 << 9;

    private final int maxCapacity;

    /** Pairs of a key and its value plus one. */
    private long[] entries = new long[2 * INITIAL_CAPACITY];

    private int insertionCount;

    MemoTable(int maxCapacity) {
        this.maxCapacity = maxCapacity;
    }

    int get(long key) {
        int index = getIndex(key);
        return entries[index] == key ? (int) entries[index + 1] - 1 : ABSENT;
    }

    void put(long key, int value) {
        if (++insertionCount > entries.length / 8 && entries.length <= maxCapacity) {
            long[] previous = entries;
            entries = new long[2 * previous.length];
            for (int index = 0; index < previous.length; index += 2) {
                if (previous[index + 1] != 0) {
                    store(previous[index], previous[index + 1]);
                }
            }
        }
        store(key, value + 1L);
    }

    void clear() {
        Arrays.fill(entries, 0);
        insertionCount = 0;
    }

    private void store(long key, long value) {
        int index = getIndex(key);
        entries[index] = key;
        entries[index + 1] = value;
    }

    private int getIndex(long key) {
        return (int) (key >>> 24) & (entries.length - 2);
    }
}
