package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;

/** An immutable set of lanes. The empty set and the full set are always {@link #NONE} and {@link #ALL}, which have no words. */
final class LaneMask {
    static final LaneMask NONE = new LaneMask(new long[0], 1);
    static final LaneMask ALL = new LaneMask(new long[0], 0);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    final long[] words;
    final long hash;

    private LaneMask(long[] words, long hash) {
        this.words = words;
        this.hash = hash;
    }

    /** Takes ownership of {@code words}, which have a bit for every lane. */
    static LaneMask ofWords(long[] words) {
        long union = 0;
        long intersection = -1;
        long hash = 0;
        for (int index = 0; index < words.length; index++) {
            union |= words[index];
            intersection &= words[index];
            hash += HashCommon.murmurHash3(words[index] + (index + 1) * MULTIPLIER);
        }
        return union == 0 ? NONE : intersection == -1 ? ALL : new LaneMask(words, HashCommon.murmurHash3(hash));
    }

    /** @param laneCount a multiple of 64 */
    static LaneMask ofClasses(BitSet classes, int laneCount) {
        return ofWords(Arrays.copyOf(classes.toLongArray(), laneCount / Long.SIZE));
    }

    BitSet toClasses(int laneCount) {
        BitSet classes = BitSet.valueOf(words);
        classes.set(0, this == ALL ? laneCount : 0);
        return classes;
    }

    boolean isEmpty() {
        return this == NONE;
    }

    boolean hasLane(int lane) {
        return (getWord(lane >> 6) >> lane & 1) != 0;
    }

    long getWord(int index) {
        return words.length > 0 ? words[index] : this == ALL ? -1 : 0;
    }

    /** Requires a lane. */
    int getFirstLane() {
        int index = 0;
        while (getWord(index) == 0) {
            index++;
        }
        return index * Long.SIZE + Long.numberOfTrailingZeros(getWord(index));
    }

    LaneMask intersect(LaneMask other) {
        if (this == ALL || other == NONE || hash == other.hash) {
            return other;
        } else if (other == ALL || this == NONE) {
            return this;
        }
        long[] common = new long[words.length];
        for (int index = 0; index < common.length; index++) {
            common[index] = words[index] & other.words[index];
        }
        return ofWords(common);
    }

    LaneMask unite(LaneMask other) {
        if (this == NONE || other == ALL || hash == other.hash) {
            return other;
        } else if (other == NONE || this == ALL) {
            return this;
        }
        long[] union = new long[words.length];
        for (int index = 0; index < union.length; index++) {
            union[index] = words[index] | other.words[index];
        }
        return ofWords(union);
    }

    LaneMask subtract(LaneMask other) {
        if (this == NONE || other == ALL || hash == other.hash) {
            return NONE;
        } else if (other == NONE) {
            return this;
        }
        long[] remaining = new long[other.words.length];
        for (int index = 0; index < remaining.length; index++) {
            remaining[index] = getWord(index) & ~other.words[index];
        }
        return ofWords(remaining);
    }

    /** Returns the lanes that agree with {@code lane} on their membership in {@code other}. */
    LaneMask selectAgreeing(LaneMask other, int lane) {
        return other.hasLane(lane) ? intersect(other) : subtract(other);
    }
}
