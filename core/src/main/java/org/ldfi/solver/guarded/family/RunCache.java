package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The runs of rules, by a hash of their inputs. Most are used by one family and its parts, and a collector that had to copy them
 * would take as long as the search. So an entry is kept briefly, unless several families have used it.
 */
final class RunCache {
    /** The parts of a family use most of its entries once. An entry that more families use is likely to stay useful. */
    private static final int MIN_USES_FOR_TENURE = 3;

    private static final int RECENT_NODE_COUNT = 30_000;

    /** The nodes that an entry of one table is taken to keep reachable. */
    private static final int NODES_PER_RUNS = 6;

    private final Generations recent = new Generations();
    private final Generations tenured = new Generations();
    private final long maxTenuredCount;
    private int familyNumber;

    /** Two maps, of which the older is dropped when the newer is full. A hit moves an entry to the newer. */
    private static final class Generations {
        Long2ObjectOpenHashMap<RunTable> newer = new Long2ObjectOpenHashMap<>();
        Long2ObjectOpenHashMap<RunTable> older = new Long2ObjectOpenHashMap<>();
        long nodeCount;

        @Nullable
        RunTable findTable(long key) {
            RunTable table = newer.get(key);
            if (table == null && (table = older.get(key)) != null) {
                putTable(key, table);
            }
            return table;
        }

        void putTable(long key, RunTable table) {
            nodeCount += (long) NODES_PER_RUNS * table.size;
            newer.put(key, table);
        }

        void limitSize(long maxNodeCount) {
            if (nodeCount > maxNodeCount) {
                older = newer;
                newer = new Long2ObjectOpenHashMap<>(older.size());
                nodeCount = 0;
            }
        }
    }

    RunCache(long maxTenuredCount) {
        this.maxTenuredCount = maxTenuredCount;
    }

    void startFamily() {
        familyNumber++;
        recent.limitSize(RECENT_NODE_COUNT);
        tenured.limitSize(maxTenuredCount);
    }

    /** Keeps the many evaluations of one large family within the memory limit. */
    void startEvaluation() {
        recent.limitSize(maxTenuredCount);
    }

    @Nullable
    RunTable findTable(long key) {
        RunTable table = tenured.findTable(key);
        if (table == null && (table = recent.findTable(key)) != null && table.lastFamilyNumber != familyNumber) {
            table.lastFamilyNumber = familyNumber;
            if (++table.useCount >= MIN_USES_FOR_TENURE) {
                tenured.putTable(key, table);
            }
        }
        return table;
    }

    void putTable(long key, RunTable table) {
        table.lastFamilyNumber = familyNumber;
        recent.putTable(key, table);
    }
}
