package org.ldfi.solver.guarded.family;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The evaluations of one thread, as an expression graph in one array of ints. The collector never sees its nodes. A reference is an
 * index into that array, and stays valid until {@link #clear}.
 *
 * <ul>
 *   <li>A <em>slot</em> stands for some runs of a span, or of its first stages. They have one <em>label</em>: the result, whether they
 *       have reached a hypothesis, their {@linkplain Regions usage} and their {@linkplain LossCounts loss count}. The slot has the range of their durations.
 *   <li>An <em>operation</em> composes the runs of two slots. A slot is the union of its operations.
 *   <li>A <em>table</em> lists the slots in which one span ends.
 * </ul>
 *
 * <p>Times saturate at {@link #MAX_MS}. As an upper bound, that value means that there is none.
 */
final class RunGraph {
    static final int MAX_MS = (1 << 29) - 1;
    static final int MAX_RESULT_COUNT = (1 << 13) - 1;

    /** The slot of the empty run. It also ends a list of operations. */
    static final int START = 0;

    static final int USAGE_MASK = (1 << 14) - 1;
    static final int HYPOTHESIS_BIT = 1 << 14;
    static final int LOSS_UNIT = 1 << 15;
    static final int LOSS_MASK = 3 * LOSS_UNIT;

    /** With the {@link #HYPOTHESIS_BIT}: the runs reach a hypothesis that has a witness; see {@link SoughtHypotheses}. */
    static final int DEFERRED_BIT = 1 << 17;

    private static final int RESULT_SHIFT = 18;

    /** The right operand starts when the left one has ended, after the delay. The tail follows. */
    static final int SEQUENCE = 0;

    /** Both operands start together, the right one after the delay. */
    static final int PARALLEL = 1;

    /** The span ends with its timeout, and the right operand goes on. */
    static final int LATE = 2;

    /** The span's duration is not that of its right operand, if it has one. */
    static final int DETACHED = 3;

    /** A slot's flag: it is a result of a test that may also have the other result. */
    static final int UNDECIDED = 1;

    /** A slot's flag: its table has no slot with the same usage that fails if this one succeeds, or the reverse. */
    static final int SOLE_OUTCOME = 2;

    /** A slot's flag: some run has a failed attempt. */
    static final int FAILED_ATTEMPT = 4;

    /** A slot's flag: in some run, its own attempt reaches no handler although it has no path fault. */
    static final int SHARED_FAULT = 8;

    private static final int SLOT_MIN = 0;
    private static final int SLOT_MAX = 1;
    private static final int SLOT_LABEL = 2;
    private static final int SLOT_OPERATIONS = 3;
    private static final int SLOT_FLAGS = 4;
    private static final int SLOT_VALUES = 5;

    /** Each of these masks takes two ints. */
    private static final int SLOT_COUNTERS = 6;

    private static final int SLOT_UNDECIDED_TESTS = 8;

    private static final int SLOT_NEEDED_FAULTS = 10;

    /** There are two marks. */
    private static final int SLOT_MARKS = 12;

    private static final int SLOT_SIZE = 14;

    private static final int NEXT = 0;
    private static final int KIND = 1;
    private static final int SHAPE = 2;
    private static final int LEFT = 3;
    private static final int RIGHT = 4;
    private static final int DELAY = 5;
    private static final int TAIL = 6;
    private static final int MIN = 7;
    private static final int MAX = 8;
    private static final int OPERATION_SIZE = 9;

    /** The values of a slot are an open hash table: its index mask, its number of free entries, and pairs of a key and a value. */
    private static final int VALUES_HEADER_SIZE = 2;

    private static final int INITIAL_VALUE_CAPACITY = 4;

    private static final int TIMED_MEMO_CAPACITY = 1 << 14;
    private static final int INITIAL_SIZE = 1 << 12;

    /** A graph is first cleared at this size, and grows with the work so far. The collector would copy the large arrays of a short search for seconds. */
    private static final int MIN_CLEARED_SIZE = 1 << 20;

    private static final int WORK_PER_KEPT_INT = 8;

    /** One analysis needs more memory than its thread may use. */
    static final class TooLargeException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        TooLargeException() {
            super("the evaluation of one family exceeds its memory limit", null, false, false);
        }
    }

    /** The tables that do not depend on when their span starts. */
    final MemoTable memo;

    /** The lists of the other tables, with the {@link WindowRanges} in which they are valid. */
    final MemoTable timedMemo = new MemoTable(TIMED_MEMO_CAPACITY);

    /** The faults, by region, that the operations with this index plus one do not reach. */
    private final List<FaultTrie[]> missedFaults = new ArrayList<>();

    private int maxSize;
    private int[] memory = new int[INITIAL_SIZE];
    private int size = SLOT_SIZE;
    private long clearedSize;
    private int markCount;

    /** @param maxSize in ints */
    RunGraph(int maxSize) {
        this.maxSize = maxSize;
        memo = new MemoTable(maxSize / 32);
    }

    static int clampTime(long timeMs) {
        return (int) Math.min(timeMs, MAX_MS);
    }

    static int createLabel(int result, int usageAndHypothesis) {
        return (result + 1) << RESULT_SHIFT | usageAndHypothesis;
    }

    /** Returns the number of ints that have ever been allocated, which measures the work. */
    long getAllocatedSize() {
        return clearedSize + size;
    }

    /** Returns whether the graph should be cleared before the next analysis. */
    boolean isNearlyFull() {
        return size > Math.min(maxSize / 4 * 3L, MIN_CLEARED_SIZE + clearedSize / WORK_PER_KEPT_INT);
    }

    boolean isEmpty() {
        return size == SLOT_SIZE;
    }

    void clear() {
        clearedSize += size;
        size = SLOT_SIZE;
        memo.clear();
        timedMemo.clear();
        missedFaults.clear();
    }

    /** Returns the start of {@code count} ints with any values. */
    int allocate(int count) {
        int start = size;
        if (start + count > memory.length) {
            if (start + count > maxSize) {
                throw new TooLargeException();
            }
            try {
                memory = Arrays.copyOf(memory, (int) Math.min(maxSize, 2L * (start + count)));
            } catch (OutOfMemoryError error) {
                if (memory.length < MIN_CLEARED_SIZE) {
                    throw error;
                }
                // A small heap may lack one free block of this size. The present array is then the limit.
                maxSize = memory.length;
                throw new TooLargeException();
            }
        }
        size = start + count;
        return start;
    }

    int read(int reference) {
        return memory[reference];
    }

    void write(int reference, int value) {
        memory[reference] = value;
    }

    void readRange(int reference, int[] destination, int start, int count) {
        System.arraycopy(memory, reference, destination, start, count);
    }

    void writeRange(int reference, int[] source, int count) {
        System.arraycopy(source, 0, memory, reference, count);
    }

    /** Returns a slot without runs. */
    int createSlot(int label) {
        int slot = allocate(SLOT_SIZE);
        int[] fields = memory;
        fields[slot + SLOT_MIN] = MAX_MS;
        fields[slot + SLOT_MAX] = 0;
        fields[slot + SLOT_LABEL] = label;
        fields[slot + SLOT_OPERATIONS] = START;
        for (int field = SLOT_FLAGS; field < SLOT_SIZE; field++) {
            fields[slot + field] = 0;
        }
        return slot;
    }

    /** Returns the slot of a test or an addition. */
    int createLeaf(int result, long counterFilter, int flags) {
        int slot = createSlot(createLabel(result, 0));
        memory[slot + SLOT_MIN] = 0;
        memory[slot + SLOT_FLAGS] = flags;
        writeMask(slot + SLOT_COUNTERS, counterFilter);
        return slot;
    }

    /** Marks a leaf as a test of {@code threshold} that has both results. */
    void setUndecidedTest(int leaf, int threshold) {
        writeMask(leaf + SLOT_UNDECIDED_TESTS, 1L << threshold);
    }

    void writeMask(int reference, long mask) {
        memory[reference] = (int) mask;
        memory[reference + 1] = (int) (mask >>> Integer.SIZE);
    }

    long readMask(int reference) {
        return Integer.toUnsignedLong(memory[reference]) | (long) memory[reference + 1] << Integer.SIZE;
    }

    /**
     * Adds runs to {@code slot}, whose durations are from {@code minMs} to {@code maxMs}.
     *
     * @param kind an operator, to which {@link #withFault} and {@link #withMissedFaults} may have added
     * @param shapeId that of the child whose table holds {@code right}, or {@link Shape#NO_ID} if both operands are of this span
     */
    void addOperation(
            int slot, int kind, int shapeId, int left, int right, int delayMs, int tailMs, int minMs, int maxMs) {
        int operation = allocate(OPERATION_SIZE);
        int[] fields = memory;
        fields[operation + NEXT] = fields[slot + SLOT_OPERATIONS];
        fields[operation + KIND] = kind;
        fields[operation + SHAPE] = shapeId;
        fields[operation + LEFT] = left;
        fields[operation + RIGHT] = right;
        fields[operation + DELAY] = delayMs;
        fields[operation + TAIL] = tailMs;
        fields[operation + MIN] = minMs;
        fields[operation + MAX] = maxMs;
        long neededFaults = getNeededFaults(left) | getNeededFaults(right);
        writeMask(
                slot + SLOT_NEEDED_FAULTS,
                fields[operation + NEXT] == START ? neededFaults : neededFaults & getNeededFaults(slot));
        fields[slot + SLOT_OPERATIONS] = operation;
        fields[slot + SLOT_MIN] = Math.min(fields[slot + SLOT_MIN], minMs);
        fields[slot + SLOT_MAX] = Math.max(fields[slot + SLOT_MAX], maxMs);
        for (int field = SLOT_COUNTERS; field < SLOT_NEEDED_FAULTS; field++) {
            fields[slot + field] |= fields[left + field] | fields[right + field];
        }
        fields[slot + SLOT_FLAGS] |= (fields[left + SLOT_FLAGS] | fields[right + SLOT_FLAGS]) & FAILED_ATTEMPT;
    }

    /** Returns the kind of an operation that reaches the fault {@code bit} of its attempt, which is in {@code region}. */
    static int withFault(int operator, int bit, int region) {
        return operator | bit << 2 | region << 5;
    }

    /** Returns the kind of an operation whose sets may hold one of {@code faultsByRegion}, although its runs do not reach them. */
    int withMissedFaults(int kind, FaultTrie[] faultsByRegion) {
        missedFaults.add(faultsByRegion);
        return kind | missedFaults.size() << 8;
    }

    /** @param lastTestMs an upper bound on the time of each counter test in the span, or -1 if it has none */
    int createTable(int[] slots, int count, int lastTestMs) {
        int table = allocate(2 + count);
        memory[table] = count;
        memory[table + 1] = lastTestMs;
        System.arraycopy(slots, 0, memory, table + 2, count);
        return table;
    }

    int getSlotCount(int table) {
        return memory[table];
    }

    int getLastTestMs(int table) {
        return memory[table + 1];
    }

    int getSlot(int table, int index) {
        return memory[table + 2 + index];
    }

    int getMinMs(int slot) {
        return memory[slot + SLOT_MIN];
    }

    int getMaxMs(int slot) {
        return memory[slot + SLOT_MAX];
    }

    int getLabel(int slot) {
        return memory[slot + SLOT_LABEL];
    }

    int getResult(int slot) {
        return (getLabel(slot) >> RESULT_SHIFT) - 1;
    }

    int getUsage(int slot) {
        return getLabel(slot) & USAGE_MASK;
    }

    int getLossCount(int slot) {
        return (getLabel(slot) & LOSS_MASK) / LOSS_UNIT;
    }

    boolean reachesHypothesis(int slot) {
        return (getLabel(slot) & HYPOTHESIS_BIT) != 0;
    }

    boolean isDeferred(int slot) {
        return (getLabel(slot) & DEFERRED_BIT) != 0;
    }

    /** Returns a mask with bit {@code counterIndex % 64} for each addition and each true test in the slot's runs. */
    long getCounterFilter(int slot) {
        return readMask(slot + SLOT_COUNTERS);
    }

    /** Returns a mask with bit {@code threshold % 64} for each counter test in the slot's runs that has both results. */
    long getUndecidedTests(int slot) {
        return readMask(slot + SLOT_UNDECIDED_TESTS);
    }

    /** Returns the {@linkplain ActiveFaults bits} of the faults of pools that each run of {@code slot} needs. */
    long getNeededFaults(int slot) {
        return readMask(slot + SLOT_NEEDED_FAULTS);
    }

    /** Requires that each run of {@code slot} needs {@code faults}. */
    void setNeededFaults(int slot, long faults) {
        writeMask(slot + SLOT_NEEDED_FAULTS, faults);
    }

    /** Returns a multiple of 8 that no slot has among its marks, unless the count has wrapped around. Marks serve only heuristics. */
    int createMark() {
        return ++markCount << 3;
    }

    /** @param index 0 or 1 */
    int getMark(int slot, int index) {
        return memory[slot + SLOT_MARKS + index];
    }

    void setMark(int slot, int index, int mark) {
        memory[slot + SLOT_MARKS + index] = mark;
    }

    boolean hasFlag(int slot, int flag) {
        return (memory[slot + SLOT_FLAGS] & flag) != 0;
    }

    void setFlag(int slot, int flag) {
        memory[slot + SLOT_FLAGS] |= flag;
    }

    /** Returns the value that was stored in {@code slot} under {@code key}, or {@link MemoTable#ABSENT}. */
    int findValue(int slot, int key) {
        int values = memory[slot + SLOT_VALUES];
        if (values == 0) {
            return MemoTable.ABSENT;
        }
        int entry = findEntry(values, key);
        return memory[entry] == key ? memory[entry + 1] : MemoTable.ABSENT;
    }

    /** Requires a key that is not 0, and that {@code slot} does not have. */
    void storeValue(int slot, int key, int value) {
        int values = memory[slot + SLOT_VALUES];
        if (values == 0 || memory[values + 1] == 0) {
            values = growValues(values);
            memory[slot + SLOT_VALUES] = values;
        }
        insertValue(values, key, value);
    }

    private int growValues(int previous) {
        int previousCapacity = previous == 0 ? 0 : memory[previous] + 1;
        int capacity = Math.max(INITIAL_VALUE_CAPACITY, 4 * previousCapacity);
        int values = allocate(VALUES_HEADER_SIZE + 2 * capacity);
        Arrays.fill(memory, values, size, 0);
        memory[values] = capacity - 1;
        memory[values + 1] = capacity / 4 * 3;
        for (int index = 0; index < previousCapacity; index++) {
            int entry = previous + VALUES_HEADER_SIZE + 2 * index;
            if (memory[entry] != 0) {
                insertValue(values, memory[entry], memory[entry + 1]);
            }
        }
        return values;
    }

    private void insertValue(int values, int key, int value) {
        int entry = findEntry(values, key);
        memory[entry] = key;
        memory[entry + 1] = value;
        memory[values + 1]--;
    }

    /** Returns the entry with {@code key}, or else the free one that would get it. */
    private int findEntry(int values, int key) {
        int[] fields = memory;
        int mask = fields[values];
        for (int index = key; ; index++) {
            int entry = values + VALUES_HEADER_SIZE + 2 * (index & mask);
            if (fields[entry] == key || fields[entry] == 0) {
                return entry;
            }
        }
    }

    int getFirstOperation(int slot) {
        return memory[slot + SLOT_OPERATIONS];
    }

    int getNextOperation(int operation) {
        return memory[operation + NEXT];
    }

    static int toOperator(int kind) {
        return kind & 3;
    }

    int getOperator(int operation) {
        return toOperator(memory[operation + KIND]);
    }

    /** Returns the bit of the attempt's own fault that the operation reaches, or 0. */
    int getFaultBit(int operation) {
        return memory[operation + KIND] >> 2 & 7;
    }

    int getFaultRegion(int operation) {
        return memory[operation + KIND] >> 5 & 7;
    }

    /** Returns the faults of {@code region} that the operation leaves unreached, relative to its handler. */
    FaultTrie getMissedFaults(int operation, int region) {
        int index = memory[operation + KIND] >>> 8;
        return index == 0 ? FaultTrie.EMPTY : missedFaults.get(index - 1)[region];
    }

    int getShapeId(int operation) {
        return memory[operation + SHAPE];
    }

    int getLeft(int operation) {
        return memory[operation + LEFT];
    }

    int getRight(int operation) {
        return memory[operation + RIGHT];
    }

    int getDelayMs(int operation) {
        return memory[operation + DELAY];
    }

    int getTailMs(int operation) {
        return memory[operation + TAIL];
    }

    int getOperationMinMs(int operation) {
        return memory[operation + MIN];
    }

    int getOperationMaxMs(int operation) {
        return memory[operation + MAX];
    }

    /** Returns the earliest start of the right operand, from the start of the operation. */
    int getMinStartMs(int operation) {
        return clampTime(
                getDelayMs(operation) + (getOperator(operation) == SEQUENCE ? getMinMs(getLeft(operation)) : 0));
    }

    int getMaxStartMs(int operation) {
        return clampTime(
                getDelayMs(operation) + (getOperator(operation) == SEQUENCE ? getMaxMs(getLeft(operation)) : 0));
    }

    /** Returns the longest duration of the operand of a {@link #LATE} operation that would have been in time. */
    int getLimitMs(int operation) {
        return getOperationMinMs(operation) - 2 * getDelayMs(operation);
    }
}
