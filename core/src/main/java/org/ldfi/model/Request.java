package org.ldfi.model;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A sampled request: string attributes, sorted by key. */
public record Request(Map<String, String> attributes) {
    public static final Request EMPTY = new Request(Map.of());

    public Request {
        attributes = new AttributeMap(attributes);
    }

    /** Returns the request with only the attributes named in {@code keys}, or the whole request if there are none. */
    public Request projectAttributes(Collection<String> keys) {
        if (keys.isEmpty()) {
            return this;
        }
        Map<String, String> projected = new TreeMap<>(attributes);
        projected.keySet().retainAll(keys);
        return new Request(projected);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Request request && attributes.equals(request.attributes);
    }

    @Override
    public int hashCode() {
        return ((AttributeMap) attributes).getMixedHashCode();
    }
}
