package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntBinaryOperator;

/**
 * An immutable trie that gives two bits to every attempt path. It is a set of path faults, or the possible results of a
 * counter's tests. Equal trees have equal hashes.
 */
final class PathTree {
    /** The {@link #size} of a tree that sets bits in unlisted paths. Sums of it saturate. */
    static final int UNBOUNDED = Integer.MAX_VALUE;

    static final int BOTH_BITS = 3;

    private static final int[] NO_NAMES = {};
    private static final PathTree[] NO_CHILDREN = {};
    private static final PathTree[] UNIFORM = new PathTree[BOTH_BITS + 1];

    static {
        Arrays.setAll(UNIFORM, bits -> new PathTree(bits, bits, NO_NAMES, NO_CHILDREN));
    }

    static final PathTree EMPTY = UNIFORM[0];

    /** The bits of this path. */
    final int bits;

    /** The bits at and below each child that is not in {@link #names}. */
    final int defaultBits;

    /** The sorted name ids of the children that differ from the default. */
    final int[] names;

    final PathTree[] children;
    final long hash;

    /** The number of bits that are set. */
    final int size;

    private PathTree(int bits, int defaultBits, int[] names, PathTree[] children) {
        this.bits = bits;
        this.defaultBits = defaultBits;
        this.names = names;
        this.children = children;
        long sum = 1 + bits + 4L * defaultBits;
        long count = defaultBits == 0 ? Integer.bitCount(bits) : UNBOUNDED;
        for (int index = 0; index < names.length; index++) {
            sum += HashCommon.murmurHash3(children[index].hash + names[index]);
            count += children[index].size;
        }
        hash = HashCommon.murmurHash3(sum);
        size = (int) Math.min(UNBOUNDED, count);
    }

    static PathTree ofUniform(int bits) {
        return UNIFORM[bits];
    }

    /** Requires sorted {@code names}. It may change both arrays, of which it reads {@code count} elements. */
    static PathTree create(int bits, int defaultBits, int[] names, PathTree[] children, int count) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (children[index] != UNIFORM[defaultBits]) {
                names[keptCount] = names[index];
                children[keptCount++] = children[index];
            }
        }
        return keptCount == 0 && bits == defaultBits
                ? UNIFORM[bits]
                : new PathTree(bits, defaultBits, Arrays.copyOf(names, keptCount), Arrays.copyOf(children, keptCount));
    }

    static PathTree create(int bits, int defaultBits, Int2ObjectSortedMap<PathTree> children) {
        return create(
                bits,
                defaultBits,
                children.keySet().toIntArray(),
                children.values().toArray(NO_CHILDREN),
                children.size());
    }

    /** Requires path faults. */
    static PathTree ofFaults(Collection<FaultRef> faults) {
        Builder builder = new Builder();
        faults.forEach(fault -> builder.addBits(Objects.requireNonNull(fault.path()), fault.id(), 0));
        return builder.build();
    }

    boolean isEmpty() {
        return this == EMPTY;
    }

    PathTree getChild(int nameId) {
        int index = names.length == 0 ? -1 : Arrays.binarySearch(names, nameId);
        return index < 0 ? UNIFORM[defaultBits] : children[index];
    }

    /** Returns a hash of the children {@code nameIds}, which is 0 if they are all empty. */
    long hashChildren(int[] nameIds) {
        long sum = nameIds.length == 0 ? 0 : defaultBits;
        for (int index = 0; names.length > 0 && index < nameIds.length; index++) {
            int position = Arrays.binarySearch(names, nameIds[index]);
            sum += position < 0 ? 0 : HashCommon.murmurHash3(children[position].hash + nameIds[index]);
        }
        return sum;
    }

    PathTree unite(PathTree other) {
        return combine(other, (left, right) -> left | right);
    }

    PathTree intersect(PathTree other) {
        return combine(other, (left, right) -> left & right);
    }

    PathTree subtract(PathTree other) {
        return combine(other, (left, right) -> left & ~right);
    }

    /** Applies {@code operator} to the bits of each path in both trees. */
    PathTree combine(PathTree other, IntBinaryOperator operator) {
        int table = 0;
        for (int index = 0; index < 16; index++) {
            table |= (operator.applyAsInt(index >> 2, index & BOTH_BITS) & BOTH_BITS) << (2 * index);
        }
        return combine(other, table);
    }

    private PathTree combine(PathTree other, int table) {
        if (this == UNIFORM[bits] || other == UNIFORM[other.bits] || hash == other.hash) {
            // The operator is a function of one tree. It is usually constant or the identity, which need no descent.
            PathTree varying = this == UNIFORM[bits] ? other : this;
            int mapping = 0;
            for (int value = 0; value <= BOTH_BITS; value++) {
                int left = varying == this || hash == other.hash ? value : bits;
                int right = varying == other || hash == other.hash ? value : other.bits;
                mapping |= apply(table, left, right) << (2 * value);
            }
            if (mapping == 0b11_10_01_00) {
                return varying;
            } else if (mapping == (mapping & BOTH_BITS) * 0b01_01_01_01) {
                return UNIFORM[mapping & BOTH_BITS];
            }
        }
        int[] mergedNames = new int[names.length + other.names.length];
        PathTree[] merged = new PathTree[mergedNames.length];
        int count = 0;
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < names.length || rightIndex < other.names.length) {
            int leftName = leftIndex < names.length ? names[leftIndex] : Integer.MAX_VALUE;
            int rightName = rightIndex < other.names.length ? other.names[rightIndex] : Integer.MAX_VALUE;
            PathTree left = leftName <= rightName ? children[leftIndex++] : UNIFORM[defaultBits];
            PathTree right = rightName <= leftName ? other.children[rightIndex++] : UNIFORM[other.defaultBits];
            mergedNames[count] = Math.min(leftName, rightName);
            merged[count++] = left.combine(right, table);
        }
        return create(
                apply(table, bits, other.bits),
                apply(table, defaultBits, other.defaultBits),
                mergedNames,
                merged,
                count);
    }

    private static int apply(int table, int left, int right) {
        return (table >>> (2 * ((left << 2) | right))) & BOTH_BITS;
    }

    /** Returns the faults of a bounded tree, each attempt before those below it. */
    List<FaultRef> listFaults() {
        List<FaultRef> faults = new ArrayList<>(size);
        collectFaults(AttemptPath.ROOT, faults);
        return faults;
    }

    private void collectFaults(AttemptPath path, List<FaultRef> faults) {
        for (int kindBit = FaultRef.REQUEST; kindBit <= FaultRef.RESPONSE; kindBit++) {
            if ((bits & kindBit) != 0) {
                faults.add(FaultRef.ofPath(path, kindBit));
            }
        }
        for (int index = 0; index < names.length; index++) {
            children[index].collectFaults(path.getChild(names[index]), faults);
        }
    }

    /** Builds the union of the bits that it is given. */
    static final class Builder {
        private final Map<AttemptPath, Node> nodes = new HashMap<>();

        private static final class Node {
            final Int2ObjectSortedMap<Node> children = new Int2ObjectAVLTreeMap<>();
            int bits;
            int descendantBits;

            PathTree build(int inheritedBits) {
                int[] names = children.keySet().toIntArray();
                PathTree[] trees = new PathTree[names.length];
                int index = 0;
                for (Node child : children.values()) {
                    trees[index++] = child.build(inheritedBits | descendantBits);
                }
                return create(bits | inheritedBits, inheritedBits | descendantBits, names, trees, names.length);
            }
        }

        /** Sets {@code bits} at {@code path}, and {@code descendantBits} everywhere below it. */
        void addBits(AttemptPath path, int bits, int descendantBits) {
            Node node = getNode(path);
            node.bits |= bits;
            node.descendantBits |= descendantBits;
        }

        PathTree build() {
            return getNode(AttemptPath.ROOT).build(0);
        }

        private Node getNode(AttemptPath path) {
            Node node = nodes.get(path);
            if (node == null) {
                node = new Node();
                nodes.put(path, node);
                if (path.parent() != null) {
                    getNode(path.parent()).children.put(path.nameId(), node);
                }
            }
            return node;
        }
    }
}
