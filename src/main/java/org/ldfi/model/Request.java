package org.ldfi.model;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** A sampled request: string attributes, sorted by key. */
public record Request(Map<String, String> attributes) {
    public static final Request EMPTY = new Request(Map.of());

    public Request {
        attributes = Collections.unmodifiableMap(new TreeMap<>(attributes));
    }
}
