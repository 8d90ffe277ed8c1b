package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.ldfi.lineage.graph.ResultTable;
import org.ldfi.lineage.graph.Rule;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * Computes a table that covers the derivations of all sets and classes of a family, given {@link Windows} that hold for them. A span is
 * evaluated again only if something in it or below it differs from each earlier span with its shape. One thread uses an instance.
 *
 * <p>A shared fault of a pool may hit one attempt and spare another. With single faults, one class and exact windows, the table has one
 * slot, and its range is one time.
 */
final class Evaluator {
    private static final int MAY_BE_FALSE = 1;
    private static final int MAY_BE_TRUE = 2;
    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    final Program program;
    final RunGraph graph;
    final ActiveFaults sharedFaults;
    final CrashEvaluator crashes;

    /** Whether the full usage also covers the sets with a fault that their run does not reach. It needs one fault in each region. */
    boolean countsMissedFaults;

    /** Whether no set of the search reaches a hypothesis, so that the tables leave out the runs that do. */
    boolean isDetermined;

    /**
     * If it is set, only these hypotheses get the {@link RunGraph#HYPOTHESIS_BIT}. A run then matters only up to its earliest hypothesis, so each
     * hypothesis ends the enclosing spans at once, unless a timeout has abandoned it. Otherwise its span never ends, as in a derivation.
     */
    @Nullable
    SoughtHypotheses sought;

    private final RuleEvaluator rules;
    private final RaceEvaluator races;
    private final AttemptEvaluator attempts;
    private final Frame outermost;
    private final long[] trueAttributes;
    private final long[] falseAttributes;

    /** By shape and possible results, the tables of the tests and additions. */
    private final int[] leafTables;

    /** Tables that leave out different runs have different keys. It is mixed, because small bit sets are added to it. */
    private long modeHash;

    Evaluator(Program program, RunGraph graph) {
        this.program = program;
        this.graph = graph;
        sharedFaults = new ActiveFaults(program);
        crashes = new CrashEvaluator(this);
        rules = new RuleEvaluator(this);
        races = new RaceEvaluator(this);
        attempts = new AttemptEvaluator(this);
        outermost = new Frame(graph, sharedFaults, program.root, new Regions(List.of()));
        trueAttributes = new long[(program.trueClasses.length + Long.SIZE - 1) / Long.SIZE];
        falseAttributes = new long[trueAttributes.length];
        leafTables = new int[4 * program.shapes.length];
    }

    void selectHypotheses(boolean newIsDetermined, @Nullable SoughtHypotheses newSought) {
        isDetermined = newIsDetermined;
        sought = newSought;
        modeHash = HashCommon.murmurHash3(isDetermined ? 1L : sought == null ? 0L : 2L);
    }

    /** Returns the bits that the label of a run gets at the hypothesis {@code key} of {@code rule}. */
    int getHypothesisBits(Rule rule, long key) {
        return sought == null ? RunGraph.HYPOTHESIS_BIT : sought.getLabelBits(rule, key);
    }

    void selectClasses(BitSet classes) {
        Arrays.fill(trueAttributes, 0);
        Arrays.fill(falseAttributes, 0);
        for (int attribute = 0; attribute < program.trueClasses.length; attribute++) {
            trueAttributes[attribute >> 6] |= classes.intersects(program.trueClasses[attribute]) ? 1L << attribute : 0;
            falseAttributes[attribute >> 6] |=
                    classes.intersects(program.falseClasses[attribute]) ? 1L << attribute : 0;
        }
    }

    /** Makes all references invalid. */
    void clearTables() {
        graph.clear();
        Arrays.fill(leafTables, 0);
    }

    /** Returns the table of the root. */
    int evaluateRoot(Regions regions, Windows windows) {
        rules.reset();
        outermost.startTable(program.root, regions, regions.faults, regions.fullUsage);
        outermost.windows.setOutermost(windows);
        return evaluateChild(outermost, program.root, regions.faults, regions.fullUsage, 0, 0);
    }

    /** Returns the table of {@code node}, which starts from {@code minStartMs} to {@code maxStartMs} after the span of {@code parent}. */
    int evaluateChild(Frame parent, Node node, FaultTrie[] tries, int capacity, int minStartMs, int maxStartMs) {
        WindowRanges windows = parent.getInner().windows;
        windows.shiftFrom(parent.windows, node.shape(), minStartMs, maxStartMs);
        int table =
                node.shape().isLeaf() ? evaluateLeaf(node.shape(), windows) : findTable(parent, node, tries, capacity);
        parent.windows.narrowRanges(windows, minStartMs, maxStartMs);
        int lastTestMs = graph.getLastTestMs(table);
        if (lastTestMs >= 0) {
            parent.lastTestMs = Math.max(parent.lastTestMs, Math.min(RunGraph.MAX_MS, maxStartMs + lastTestMs));
        }
        return table;
    }

    /**
     * Most spans end before the next window opens or closes. Their key has only the state of each window at their start. The others
     * have variants.
     */
    private int findTable(Frame parent, Node node, FaultTrie[] tries, int capacity) {
        Frame frame = parent.getInner();
        WindowRanges windows = frame.windows;
        long key = hashInputs(node, parent.regions, tries, capacity) + windows.stateHash;
        int crashMode = node.shape().kind == Shape.Kind.RPC ? CrashEvaluator.ALIVE : parent.crashMode;
        if (crashMode != CrashEvaluator.ALIVE) {
            key += crashes.hashMode(crashMode, parent.regions, tries, capacity);
        }
        int table = graph.memo.get(key);
        if (table != MemoTable.ABSENT && graph.getLastTestMs(table) <= windows.stableUntilMs) {
            windows.setStableRanges(graph.getLastTestMs(table));
            return table;
        }
        boolean isTimed = windows.stableUntilMs != Windows.NEVER;
        long timedKey = isTimed ? key + windows.hashThresholds() : 0;
        table = isTimed ? windows.findVariant(graph, timedKey) : MemoTable.ABSENT;
        if (table == MemoTable.ABSENT) {
            windows.setStableRanges(-1);
            frame.startTable(node, parent.regions, tries, capacity);
            frame.crashMode = crashMode;
            table = evaluateSpan(frame);
            if (frame.lastTestMs <= windows.stableUntilMs) {
                graph.memo.put(key, table);
            } else {
                windows.storeVariant(graph, timedKey, table);
            }
        }
        return table;
    }

    private int evaluateSpan(Frame frame) {
        if (frame.crashMode != CrashEvaluator.ALIVE && frame.node.shape().isStep() && !crashes.evaluateStep(frame)) {
            return frame.finishTable(program);
        }
        switch (frame.node.shape().kind) {
            case RULE -> rules.evaluateRule(frame);
            case RACE -> races.evaluateRace(frame);
            case RPC -> attempts.evaluateAttempt(frame);
            case BULKHEAD_TEST -> attempts.evaluateBulkheadTest(frame);
            default -> attempts.evaluateDeadline(frame);
        }
        return frame.finishTable(program);
    }

    private long hashInputs(Node node, Regions regions, FaultTrie[] tries, int capacity) {
        Shape shape = node.shape();
        long hash = shape.hash + sharedFaults.hashFaults(node) + modeHash;
        long[] attributes = shape.attributes;
        for (int word = 0; word < attributes.length; word++) {
            hash = HashCommon.murmurHash3(HashCommon.murmurHash3(hash + (trueAttributes[word] & attributes[word]))
                    + (falseAttributes[word] & attributes[word]));
        }
        if (sought != null) {
            hash += sought.hashHypotheses(node);
        }
        return HashCommon.murmurHash3(hash)
                + regions.hashFaults(tries, shape.nameMask, capacity) * (countsMissedFaults ? MULTIPLIER : 1);
    }

    private int evaluateLeaf(Shape shape, WindowRanges windows) {
        int possible = MAY_BE_TRUE;
        if (shape.kind == Shape.Kind.ATTRIBUTE_TEST) {
            possible = (int) ((falseAttributes[shape.subject >> 6] >> shape.subject & 1) * MAY_BE_FALSE
                    + (trueAttributes[shape.subject >> 6] >> shape.subject & 1) * MAY_BE_TRUE);
        } else if (shape.subject != Shape.NO_ID) {
            possible = (windows.mayBeTrue() ? MAY_BE_TRUE : 0) | (windows.mayBeFalse() ? MAY_BE_FALSE : 0);
            windows.setStableRanges(0);
        }
        int index = 4 * shape.id + possible;
        if (leafTables[index] == 0) {
            leafTables[index] = createLeafTable(shape, possible);
        }
        return leafTables[index];
    }

    private int createLeafTable(Shape shape, int possible) {
        int flags = possible == (MAY_BE_FALSE | MAY_BE_TRUE) ? RunGraph.UNDECIDED : 0;
        int[] slots = new int[2];
        int count = 0;
        if ((possible & MAY_BE_FALSE) != 0) {
            slots[count++] = graph.createLeaf(ResultTable.FALSE, 0, flags);
        }
        if ((possible & MAY_BE_TRUE) != 0) {
            int result = shape.kind == Shape.Kind.COUNTER_ADD ? ResultTable.OK : ResultTable.TRUE;
            slots[count++] = graph.createLeaf(result, shape.counters.length == 0 ? 0 : 1L << shape.counterIndex, flags);
        }
        for (int index = 0; flags != 0 && shape.kind == Shape.Kind.COUNTER_TEST && index < count; index++) {
            graph.setUndecidedTest(slots[index], shape.subject);
        }
        return graph.createTable(slots, count, shape.kind == Shape.Kind.COUNTER_TEST ? 0 : -1);
    }
}
