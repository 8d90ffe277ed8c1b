package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of faults, as a trie over the names of attempts. Equal subtrees may be shared, so a set can be exponentially
 * larger than its representation. A shared fault is a child of the root with a negative name. Tries are compared by a 64-bit hash.
 */
final class FaultTrie {
    /** The bit of {@code drop-request}, which also marks a shared fault. */
    static final int REQUEST = 1;

    static final int RESPONSE = 2;
    static final int ERROR = 4;
    private static final int MIN_MEMOIZED_SIZE = 8;
    static final FaultTrie EMPTY = new FaultTrie(0, new int[0], new FaultTrie[0]);

    /** The faults of this node's own attempt. */
    final int bits;

    /** The sorted names of the children, none of which is empty. */
    final int[] names;

    final FaultTrie[] children;
    final long hash;

    /** The number of faults, which can exceed the range of a long. */
    final double size;

    /** Whether all faults belong to one attempt. */
    final boolean hasOneAttempt;

    /** Bit {@code name % 64} is set for each child. */
    private final long nameMask;

    private final long[] childTerms;
    private final long childrenHash;

    private FaultTrie(int bits, int[] names, FaultTrie[] children) {
        this.bits = bits;
        this.names = names;
        this.children = children;
        childTerms = new long[names.length];
        long mask = 0;
        long termSum = 0;
        double count = Integer.bitCount(bits);
        for (int index = 0; index < names.length; index++) {
            childTerms[index] = HashCommon.murmurHash3(children[index].hash + names[index] * 0x9E3779B97F4A7C15L);
            mask |= 1L << names[index];
            termSum += childTerms[index];
            count += children[index].size;
        }
        nameMask = mask;
        childrenHash = termSum;
        hash = HashCommon.murmurHash3(termSum + bits);
        size = count;
        hasOneAttempt = names.length == 0 ? bits != 0 : bits == 0 && names.length == 1 && children[0].hasOneAttempt;
    }

    /** Creates a trie from the first {@code count} children, which are sorted by name and may be empty. */
    static FaultTrie create(int bits, int[] names, FaultTrie[] children, int count) {
        int[] keptNames = new int[count];
        FaultTrie[] keptChildren = new FaultTrie[count];
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (!children[index].isEmpty()) {
                keptNames[keptCount] = names[index];
                keptChildren[keptCount++] = children[index];
            }
        }
        if (keptCount == 0 && bits == 0) {
            return EMPTY;
        }
        return keptCount == count
                ? new FaultTrie(bits, keptNames, keptChildren)
                : new FaultTrie(bits, Arrays.copyOf(keptNames, keptCount), Arrays.copyOf(keptChildren, keptCount));
    }

    static FaultTrie ofBits(int bits) {
        return EMPTY.withBits(bits);
    }

    static FaultTrie ofChild(int name, FaultTrie child) {
        return child.isEmpty() ? EMPTY : new FaultTrie(0, new int[] {name}, new FaultTrie[] {child});
    }

    /** Returns the trie that has {@code subtree} at {@code path}. */
    static FaultTrie ofPath(IntList path, FaultTrie subtree) {
        FaultTrie trie = subtree;
        for (int index = path.size() - 1; index >= 0; index--) {
            trie = ofChild(path.getInt(index), trie);
        }
        return trie;
    }

    boolean isEmpty() {
        return bits == 0 && names.length == 0;
    }

    boolean holdsSharedFaults() {
        return names.length > 0 && names[0] < 0;
    }

    FaultTrie withBits(int newBits) {
        return newBits == bits ? this : create(newBits, names, children, names.length);
    }

    FaultTrie getChild(int name) {
        int index = (nameMask >> name & 1) == 0 ? -1 : Arrays.binarySearch(names, name);
        return index < 0 ? EMPTY : children[index];
    }

    /** Returns the children from {@code fromIndex} to below {@code toIndex}. */
    FaultTrie selectChildren(int fromIndex, int toIndex) {
        return create(
                0,
                Arrays.copyOfRange(names, fromIndex, toIndex),
                Arrays.copyOfRange(children, fromIndex, toIndex),
                toIndex - fromIndex);
    }

    /** Returns a hash of the children whose bit {@code name % 64} is in {@code mask}, or 0 if there is none. */
    long hashChildren(long mask) {
        if ((nameMask & mask) == 0) {
            return 0;
        } else if ((nameMask & ~mask) == 0) {
            return childrenHash;
        }
        long sum = 0;
        for (int index = 0; index < names.length; index++) {
            sum += (mask >>> names[index] & 1) * childTerms[index];
        }
        return sum;
    }

    boolean intersects(FaultTrie other) {
        if ((bits & other.bits) != 0 || (hash == other.hash && !isEmpty())) {
            return true;
        } else if ((nameMask & other.nameMask) == 0) {
            return false;
        } else if (names.length > other.names.length) {
            return other.intersects(this);
        }
        for (int index = 0; index < names.length; index++) {
            if (children[index].intersects(other.getChild(names[index]))) {
                return true;
            }
        }
        return false;
    }

    boolean containsAll(FaultTrie other) {
        if (hash == other.hash) {
            return true;
        } else if (other.size > size || (other.bits & ~bits) != 0 || (other.nameMask & ~nameMask) != 0) {
            return false;
        }
        for (int index = 0; index < other.names.length; index++) {
            if (!getChild(other.names[index]).containsAll(other.children[index])) {
                return false;
            }
        }
        return true;
    }

    FaultTrie unite(FaultTrie other) {
        return unite(other, null);
    }

    /** @param memo holds unions of large subtrees, which may occur on exponentially many paths */
    FaultTrie unite(FaultTrie other, @Nullable Long2ObjectMap<FaultTrie> memo) {
        if (isEmpty() || other.isEmpty() || hash == other.hash) {
            return isEmpty() ? other : this;
        } else if (memo == null || Math.min(size, other.size) < MIN_MEMOIZED_SIZE) {
            return uniteChildren(other, null);
        }
        long key = hash + other.hash;
        FaultTrie union = memo.get(key);
        if (union == null) {
            union = uniteChildren(other, memo);
            memo.put(key, union);
        }
        return union;
    }

    private FaultTrie uniteChildren(FaultTrie other, @Nullable Long2ObjectMap<FaultTrie> memo) {
        int[] unitedNames = new int[names.length + other.names.length];
        FaultTrie[] united = new FaultTrie[unitedNames.length];
        int count = 0;
        int left = 0;
        int right = 0;
        while (left < names.length || right < other.names.length) {
            int name = Math.min(
                    left < names.length ? names[left] : Integer.MAX_VALUE,
                    right < other.names.length ? other.names[right] : Integer.MAX_VALUE);
            FaultTrie own = left < names.length && names[left] == name ? children[left++] : EMPTY;
            unitedNames[count] = name;
            united[count++] = right < other.names.length && other.names[right] == name
                    ? own.unite(other.children[right++], memo)
                    : own;
        }
        return create(bits | other.bits, unitedNames, united, count);
    }

    FaultTrie intersect(FaultTrie other) {
        if (isEmpty() || other.isEmpty() || hash == other.hash) {
            return other.isEmpty() ? EMPTY : this;
        }
        FaultTrie[] common = new FaultTrie[names.length];
        Arrays.setAll(common, index -> children[index].intersect(other.getChild(names[index])));
        return replaceContents(bits & other.bits, common);
    }

    FaultTrie subtract(FaultTrie other) {
        if (isEmpty() || other.isEmpty() || hash == other.hash) {
            return other.isEmpty() ? this : EMPTY;
        }
        FaultTrie[] remaining = new FaultTrie[names.length];
        Arrays.setAll(remaining, index -> children[index].subtract(other.getChild(names[index])));
        return replaceContents(bits & ~other.bits, remaining);
    }

    /** Returns a trie with the names of this one, or this one if nothing differs. */
    FaultTrie replaceContents(int newBits, FaultTrie[] newChildren) {
        return newBits == bits && Arrays.equals(children, newChildren)
                ? this
                : create(newBits, names, newChildren, names.length);
    }

    /** Returns a trie for each fault. */
    List<FaultTrie> listSingletons() {
        List<FaultTrie> singletons = new ArrayList<>();
        for (int remaining = bits; remaining != 0; remaining &= remaining - 1) {
            singletons.add(ofBits(Integer.lowestOneBit(remaining)));
        }
        for (int index = 0; index < names.length; index++) {
            for (FaultTrie singleton : children[index].listSingletons()) {
                singletons.add(ofChild(names[index], singleton));
            }
        }
        return singletons;
    }

    /** Returns a part that is neither empty nor everything, cut at the first node that branches. Requires two faults. */
    FaultTrie findHalf() {
        if (names.length == 0) {
            return ofBits(bits > (REQUEST | RESPONSE) ? ERROR : REQUEST);
        } else if (bits != 0) {
            return ofBits(bits);
        } else if (names.length == 1) {
            return ofChild(names[0], children[0].findHalf());
        }
        // Retries make the size grow exponentially with the depth, although most of those faults are out of reach.
        double totalWeight = 0;
        for (FaultTrie child : children) {
            totalWeight += Math.sqrt(child.size);
        }
        int count = 1;
        double weight = Math.sqrt(children[0].size);
        while (count + 1 < names.length && 2 * weight + Math.sqrt(children[count].size) <= totalWeight) {
            weight += Math.sqrt(children[count++].size);
        }
        return selectChildren(0, count);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof FaultTrie trie && hash == trie.hash;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }
}
