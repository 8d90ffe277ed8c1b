package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.WorkMeter;

/**
 * The runs of rules, by a hash of their inputs. Most are used by one family and its parts, and a collector that had to copy them
 * would take as long as the search. So an entry is kept briefly, unless several families have used it.
 */
final class RunCache {
    /** The parts of a family use most of its entries once or twice. An entry that more families use is likely to stay useful. */
    private static final int MIN_USES_FOR_TENURE = 4;

    /** The work after which the recent entries age, at the start of the next family. A unit creates about two nodes. */
    private static final int RECENT_WORK = 20_000;

    /** The elements of a vector of counts that take as much memory as a node. */
    static final int COUNTS_PER_NODE = 20;

    private final WorkMeter meter;
    private final Generations recent = new Generations();
    private final Generations tenured = new Generations();
    private final long maxNodeCount;
    private int familyNumber;
    private long recentStartWork;

    /** The nodes that the newer tenured entries keep reachable. Each of them has {@link #generationNumber} as its mark. */
    private long tenuredNodeCount;

    private int generationNumber = 1;

    /** Two maps, of which the older is dropped when the newer is full. */
    private static final class Generations {
        Long2ObjectOpenHashMap<RunTable> newer = new Long2ObjectOpenHashMap<>();
        Long2ObjectOpenHashMap<RunTable> older = new Long2ObjectOpenHashMap<>();

        void dropOlder() {
            older = newer;
            newer = new Long2ObjectOpenHashMap<>(older.size());
        }
    }

    /** @param maxNodeCount the limit of one generation of tenured entries */
    RunCache(WorkMeter meter, long maxNodeCount) {
        this.meter = meter;
        this.maxNodeCount = maxNodeCount;
    }

    void startFamily() {
        familyNumber++;
        limitRecent(RECENT_WORK);
        if (tenuredNodeCount > maxNodeCount) {
            tenured.dropOlder();
            tenuredNodeCount = 0;
            generationNumber++;
        }
    }

    /** Keeps the many evaluations of one large family within the memory limit. */
    void startEvaluation() {
        limitRecent(maxNodeCount / 2);
    }

    private void limitRecent(long maxWork) {
        if (meter.getCount() - recentStartWork > maxWork) {
            recent.dropOlder();
            recentStartWork = meter.getCount();
        }
    }

    @Nullable
    RunTable findTable(long key) {
        RunTable table = tenured.newer.get(key);
        if (table != null) {
            return table;
        }
        table = recent.newer.get(key);
        if (table == null) {
            table = recent.older.get(key);
            table = table == null ? tenured.older.get(key) : table;
            if (table == null) {
                return null;
            }
            recent.newer.put(key, table);
        }
        if (table.lastFamilyNumber != familyNumber) {
            table.lastFamilyNumber = familyNumber;
            if (++table.useCount >= MIN_USES_FOR_TENURE && tenuredNodeCount <= maxNodeCount) {
                tenured.newer.put(key, table);
                for (int entry = 0; entry < table.size; entry++) {
                    markRuns(table.runs[entry]);
                }
            }
        }
        return table;
    }

    private void markRuns(@Nullable Runs runs) {
        if (runs == null || runs.cacheMark == generationNumber) {
            return;
        }
        runs.cacheMark = generationNumber;
        // Memos accumulate on nodes that live long.
        runs.additionTimes = null;
        tenuredNodeCount++;
        if (runs instanceof Runs.Pair pair) {
            tenuredNodeCount += runs.counts.length / COUNTS_PER_NODE;
            markRuns(pair.left);
            markRuns(pair.right);
        } else if (runs instanceof Runs.Span span) {
            markRuns(span.operand);
        }
    }

    void putTable(long key, RunTable table) {
        table.lastFamilyNumber = familyNumber;
        recent.newer.put(key, table);
    }
}
