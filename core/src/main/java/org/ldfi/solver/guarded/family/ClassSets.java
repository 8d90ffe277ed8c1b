package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * Operations on immutable bit sets of a domain's request classes. Most runs hold for all classes, so that set is a constant
 * which costs nothing to combine.
 */
final class ClassSets {
    /** Stands for all classes. It and {@link #NONE} are recognized by identity. */
    static final long[] ALL = new long[0];

    static final long[] NONE = new long[0];

    private ClassSets() {}

    static long[] intersect(long[] left, long[] right) {
        if (left == ALL || right == NONE || left == right) {
            return right;
        } else if (right == ALL || left == NONE) {
            return left;
        }
        long any = 0;
        long onlyLeft = 0;
        long onlyRight = 0;
        for (int word = 0; word < left.length; word++) {
            any |= left[word] & right[word];
            onlyLeft |= left[word] & ~right[word];
            onlyRight |= right[word] & ~left[word];
        }
        if (any == 0 || onlyLeft == 0 || onlyRight == 0) {
            return any == 0 ? NONE : onlyLeft == 0 ? left : right;
        }
        long[] common = new long[left.length];
        for (int word = 0; word < left.length; word++) {
            common[word] = left[word] & right[word];
        }
        return common;
    }

    /** The result is {@link #ALL} if every bit is set, so the padding of the last word should repeat a class. */
    static long[] unite(long[] left, long[] right) {
        if (left == ALL || right == NONE || left == right) {
            return left;
        } else if (right == ALL || left == NONE) {
            return right;
        }
        long every = -1;
        long onlyLeft = 0;
        long onlyRight = 0;
        for (int word = 0; word < left.length; word++) {
            every &= left[word] | right[word];
            onlyLeft |= left[word] & ~right[word];
            onlyRight |= right[word] & ~left[word];
        }
        if (every == -1 || onlyLeft == 0 || onlyRight == 0) {
            return every == -1 ? ALL : onlyLeft == 0 ? right : left;
        }
        long[] union = new long[left.length];
        for (int word = 0; word < left.length; word++) {
            union[word] = left[word] | right[word];
        }
        return union;
    }

    /** Requires that {@code left} is not {@link #ALL}. */
    static long[] subtract(long[] left, long[] right) {
        if (left == NONE || right == NONE || right == ALL) {
            return right == NONE ? left : NONE;
        }
        long[] complement = new long[right.length];
        Arrays.setAll(complement, word -> ~right[word]);
        return intersect(left, complement);
    }

    /** Requires that {@code subset} is not {@link #ALL}. */
    static boolean containsAll(long[] superset, long[] subset) {
        if (superset == ALL || superset == NONE || subset == NONE) {
            return superset == ALL || subset == NONE;
        }
        for (int word = 0; word < subset.length; word++) {
            if ((subset[word] & ~superset[word]) != 0) {
                return false;
            }
        }
        return true;
    }

    static int countClasses(long[] classes) {
        int count = 0;
        for (long word : classes) {
            count += Long.bitCount(word);
        }
        return count;
    }

    static long hashClasses(long[] classes) {
        long hash = 0;
        for (long word : classes) {
            hash = HashCommon.murmurHash3(hash + word + 1);
        }
        return hash;
    }
}
