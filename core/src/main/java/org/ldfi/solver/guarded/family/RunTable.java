package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.Child;
import org.ldfi.lineage.graph.Keys;

/** Runs by their label, which is a result or a guard. Those with the same label, mask and determinacy are united. */
final class RunTable {
    /** Up to this size a scan is quicker than a hash table. */
    private static final int MAX_SCANNED_SIZE = 24;

    /** Rebalancing allocates a further node, which the short unions of most rules do not repay. */
    private static final int MAX_IMBALANCE = 6;

    long[] labels;
    Runs[] runs;
    int size;

    /** A memo: these runs of a rule, as those of the span {@link #wrappedChild}. */
    @Nullable
    RunTable wrapped;

    @Nullable
    Child wrappedChild;

    /** A memo: these runs of one child, by its term of the guard. */
    @Nullable
    RunTable terms;

    /** For {@link RunCache}: the last family that used this table, and how many have. */
    int lastFamilyNumber;

    int useCount;

    private @Nullable Long2IntOpenHashMap indexesByKey;

    RunTable(int capacity) {
        labels = new long[Math.max(1, capacity)];
        runs = new Runs[labels.length];
    }

    static RunTable of(long label, Runs only) {
        RunTable table = new RunTable(1);
        table.appendRuns(label, only);
        return table;
    }

    int getResult(int index) {
        return (int) labels[index];
    }

    void addRuns(long label, @Nullable Runs added) {
        if (added == null) {
            return;
        }
        int index = findIndex(label, added);
        if (index >= 0) {
            runs[index] = uniteBalanced(runs[index], added);
        } else {
            appendRuns(label, added);
        }
    }

    /** Keeps the height of a union of many alternatives logarithmic, because the passes over it are recursive. */
    private static Runs uniteBalanced(Runs known, Runs added) {
        return known instanceof Runs.Pair union
                        && union.operator == Runs.Operator.UNION
                        && union.left instanceof Runs.Pair inner
                        && inner.operator == Runs.Operator.UNION
                        && inner.height > Math.max(union.right.height, added.height) + MAX_IMBALANCE
                ? Runs.Pair.unite(inner, uniteBalanced(union.right, added))
                : Runs.Pair.unite(known, added);
    }

    /** Adds an entry without uniting it with another. */
    void appendRuns(long label, Runs added) {
        if (size == labels.length) {
            labels = Arrays.copyOf(labels, 2 * size);
            runs = Arrays.copyOf(runs, 2 * size);
        }
        labels[size] = label;
        runs[size++] = added;
    }

    private int findIndex(long label, Runs added) {
        if (size <= MAX_SCANNED_SIZE) {
            for (int index = 0; index < size; index++) {
                if (labels[index] == label
                        && runs[index].mask == added.mask
                        && runs[index].undetermined == added.undetermined) {
                    return index;
                }
            }
            return -1;
        }
        if (indexesByKey == null) {
            indexesByKey = new Long2IntOpenHashMap();
        }
        for (int index = indexesByKey.size(); index < size; index++) {
            indexesByKey.put(getKey(labels[index], runs[index]), index);
        }
        return indexesByKey.getOrDefault(getKey(label, added), -1);
    }

    private static long getKey(long label, Runs entry) {
        return Keys.combine(label, 2L * entry.mask + (entry.undetermined ? 1 : 0));
    }
}
