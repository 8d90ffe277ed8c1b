package org.ldfi.lineage.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Numbers distinct values in the order in which they are added. */
final class Dictionary<T> {
    private final Map<T, Integer> ids = new HashMap<>();
    private final List<T> values = new ArrayList<>();

    int intern(T value) {
        return ids.computeIfAbsent(value, absent -> {
            values.add(absent);
            return values.size() - 1;
        });
    }

    /** Returns the id of {@code value}, or -1. */
    int findId(T value) {
        return ids.getOrDefault(value, -1);
    }

    List<T> getValues() {
        return values;
    }
}
