package org.ldfi.solver.guarded.family;

import org.jspecify.annotations.Nullable;

/** A direct-mapped cache from well-mixed 64-bit hashes to objects. An insertion may evict any entry. */
final class LaneCache<T> {
    private static final int INITIAL_CAPACITY = 1 << 6;

    private final int maxCapacity;
    private long[] keys = new long[INITIAL_CAPACITY];
    private @Nullable Object[] values = new Object[INITIAL_CAPACITY];
    private int insertionCount;

    LaneCache(int maxCapacity) {
        this.maxCapacity = maxCapacity;
    }

    @SuppressWarnings("unchecked")
    @Nullable
    T get(long key) {
        int index = getIndex(key);
        return keys[index] == key ? (T) values[index] : null;
    }

    void put(long key, T value) {
        if (keys.length < maxCapacity && ++insertionCount > keys.length / 4) {
            long[] previousKeys = keys;
            @Nullable Object[] previousValues = values;
            keys = new long[2 * keys.length];
            values = new Object[keys.length];
            for (int index = 0; index < previousKeys.length; index++) {
                store(previousKeys[index], previousValues[index]);
            }
        }
        store(key, value);
    }

    private void store(long key, @Nullable Object value) {
        if (value != null) {
            keys[getIndex(key)] = key;
            values[getIndex(key)] = value;
        }
    }

    private int getIndex(long key) {
        return (int) (key >>> 24) & (keys.length - 1);
    }
}
