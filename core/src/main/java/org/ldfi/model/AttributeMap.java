package org.ldfi.model;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An immutable map that is sorted by key. An entry takes two references, where that of a {@link TreeMap} takes 40 bytes. */
final class AttributeMap extends AbstractMap<String, String> {
    /** Each key is followed by its value. */
    private final String[] keysAndValues;

    private final int mixedHashCode;

    AttributeMap(Map<String, String> attributes) {
        keysAndValues = new String[2 * attributes.size()];
        Map<String, String> sorted = new TreeMap<>(attributes);
        int index = 0;
        for (Map.Entry<String, String> entry : sorted.entrySet()) {
            keysAndValues[index++] = entry.getKey();
            keysAndValues[index++] = entry.getValue();
        }
        int hash = 0;
        for (String text : keysAndValues) {
            hash = HashCommon.murmurHash3(hash + text.hashCode());
        }
        mixedHashCode = hash;
    }

    /** The hash code of a map is a sum, which has under 3,000 values for 100,000 combinations of 20 flags. */
    int getMixedHashCode() {
        return mixedHashCode;
    }

    @Override
    public @Nullable String get(@Nullable Object key) {
        for (int index = 0; index < keysAndValues.length; index += 2) {
            if (keysAndValues[index].equals(key)) {
                return keysAndValues[index + 1];
            }
        }
        return null;
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
        return get(key) != null;
    }

    @Override
    public Set<Map.Entry<String, String>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return keysAndValues.length / 2;
            }

            @Override
            public Iterator<Map.Entry<String, String>> iterator() {
                return new EntryIterator();
            }
        };
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AttributeMap map
                ? Arrays.equals(keysAndValues, map.keysAndValues)
                : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    private final class EntryIterator implements Iterator<Map.Entry<String, String>> {
        private int index;

        @Override
        public boolean hasNext() {
            return index < keysAndValues.length;
        }

        @Override
        public Map.Entry<String, String> next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            index += 2;
            return new SimpleImmutableEntry<>(keysAndValues[index - 2], keysAndValues[index - 1]);
        }
    }
}
