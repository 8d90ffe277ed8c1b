package org.ldfi.solver;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHash;
import java.util.Arrays;

/** Assigns consecutive ids to distinct int sequences, which it stores in one array, with no object for each. */
public final class IntSequenceTable {
    public static final int ABSENT = -1;

    private final IntArrayList elements = new IntArrayList();
    private final IntArrayList offsets = IntArrayList.of(0);
    /** Maps id + 1 to id, because the map reserves the key 0. */
    private final Int2IntOpenCustomHashMap ids = new Int2IntOpenCustomHashMap(new SequenceEquality());

    public int internSequence(int[] sequence) {
        int id = size();
        appendSequence(sequence);
        int existingId = ids.getOrDefault(id + 1, ABSENT);
        if (existingId != ABSENT) {
            removeLastSequence();
            return existingId;
        }
        ids.put(id + 1, id);
        return id;
    }

    /** Returns the id of {@code sequence}, or {@link #ABSENT}. */
    public int findId(int[] sequence) {
        appendSequence(sequence);
        int id = ids.getOrDefault(size(), ABSENT);
        removeLastSequence();
        return id;
    }

    public int[] getSequence(int id) {
        return Arrays.copyOfRange(elements.elements(), offsets.getInt(id), offsets.getInt(id + 1));
    }

    /** Returns whether the sequence {@code id}, which must be sorted, contains {@code element}. */
    public boolean containsElement(int id, int element) {
        return Arrays.binarySearch(elements.elements(), offsets.getInt(id), offsets.getInt(id + 1), element) >= 0;
    }

    public IntSequenceTable copyTable() {
        IntSequenceTable copy = new IntSequenceTable();
        for (int id = 0; id < size(); id++) {
            copy.internSequence(getSequence(id));
        }
        return copy;
    }

    public int size() {
        return offsets.size() - 1;
    }

    private void appendSequence(int[] sequence) {
        elements.addElements(elements.size(), sequence);
        offsets.add(elements.size());
    }

    private void removeLastSequence() {
        offsets.popInt();
        elements.size(offsets.topInt());
    }

    private final class SequenceEquality implements IntHash.Strategy {
        @Override
        public int hashCode(int key) {
            int hash = 1;
            for (int index = offsets.getInt(key - 1); index < offsets.getInt(key); index++) {
                hash = HashCommon.murmurHash3(hash) + elements.getInt(index);
            }
            return hash;
        }

        @Override
        public boolean equals(int leftKey, int rightKey) {
            if (leftKey == 0 || rightKey == 0) {
                return leftKey == rightKey;
            }
            int[] array = elements.elements();
            return Arrays.equals(
                    array,
                    offsets.getInt(leftKey - 1),
                    offsets.getInt(leftKey),
                    array,
                    offsets.getInt(rightKey - 1),
                    offsets.getInt(rightKey));
        }
    }
}
