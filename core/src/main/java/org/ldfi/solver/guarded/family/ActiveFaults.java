package org.ldfi.solver.guarded.family;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.ldfi.lineage.graph.AttemptFaults;
import org.ldfi.solver.guarded.family.Program.Node;

/**
 * The shared faults of the family that one thread evaluates, with a hash for each node of those that hit it.
 *
 * <p>Each of the first pools that are not fixed has a field of a 64-bit mask, in which each of its faults has a bit. Faults may share a
 * bit. Runs that need more bits of a field than a set has faults of that pool are impossible.
 */
final class ActiveFaults {
    static final byte ABSENT = 0;

    /** Some sets of the family have the fault. */
    static final byte POSSIBLE = 1;

    static final byte CERTAIN = 2;

    /** The effect of an instance's variable on its attempts, beside those of {@link AttemptFaults}. */
    static final int CRASHES_IN_MID_RUN = 32;

    private static final int FIELD_COUNT = 3;
    private static final int FIELD_WIDTH = Long.SIZE / FIELD_COUNT;
    private static final long FIELD_MASK = (1L << FIELD_WIDTH) - 1;

    /** A code packs the state of a variable, its bit plus one, and the count of its pool. That of an instance also has the {@link #crashCode}. */
    private static final int STATE_MASK = 3;

    private static final int BIT_SHIFT = 2;
    private static final int BIT_MASK = 127;
    private static final int COUNT_SHIFT = 9;
    private static final int HAS_POINTS = 1 << 12;
    private static final int HAS_TIED_POINTS = 1 << 13;

    /** The largest {@linkplain LossCounts loss count} of a run, as in a label. It is 0 if the instances are too many to count. */
    int maxLossBits;

    /** What the attempts of a crashing instance depend on, besides their faults. */
    private int crashCode;

    private final CrashPoints crashPoints;

    private final SharedFaults faults;
    private final int[] codesByVariable;
    private final int[] nextCodesByVariable;
    private final long[] hashesByNode;
    private final IntArrayList names = new IntArrayList();

    /** By field, the number of faults that a set has of its pool, or 0 if the field is free. */
    private final int[] countsByField = new int[FIELD_COUNT];

    ActiveFaults(Program program) {
        faults = program.sharedFaults;
        crashPoints = program.crashPoints;
        codesByVariable = new int[faults.variableCount];
        nextCodesByVariable = new int[faults.variableCount];
        hashesByNode = new long[program.nodeCount];
    }

    /** Replaces the active faults with those of {@code pools}, and the instances of the points in {@code regions}. The cost is that of the faults whose code changes. */
    void selectPools(List<Family.Factor> pools, List<Family.Factor> regions) {
        int previousCount = names.size();
        selectInstances(pools, regions);
        Arrays.fill(countsByField, 0);
        for (Family.Factor pool : pools) {
            int field = pool.isFixed() ? -1 : allocateField(pool);
            int instanceCode = faults.holdsInstances(pool.faults()) ? crashCode : 0;
            for (int name : pool.faults().names) {
                int code = pool.isFixed() ? CERTAIN : POSSIBLE | instanceCode;
                if (field >= 0) {
                    code |= (field * FIELD_WIDTH + ~name % FIELD_WIDTH + 1) << BIT_SHIFT | pool.count() << COUNT_SHIFT;
                }
                nextCodesByVariable[faults.getVariable(name)] = code;
                names.add(name);
            }
        }
        for (int index = 0; index < names.size(); index++) {
            updateCode(names.getInt(index));
        }
        names.removeElements(0, previousCount);
        for (int index = 0; index < names.size(); index++) {
            nextCodesByVariable[faults.getVariable(names.getInt(index))] = ABSENT;
        }
    }

    private void selectInstances(List<Family.Factor> pools, List<Family.Factor> regions) {
        int start = names.size();
        int pointCount = 0;
        for (Family.Factor region : regions) {
            if (crashPoints.holdsPoints(region.faults())) {
                pointCount += region.count();
                int name = faults.getInstanceName(crashPoints.findInstance(region.faults()));
                if (names.lastIndexOf(name) < start) {
                    names.add(name);
                }
            }
        }
        int instanceCount = names.size() - start;
        crashCode = pointCount > instanceCount ? HAS_TIED_POINTS : 0;
        for (Family.Factor pool : pools) {
            instanceCount += faults.holdsInstances(pool.faults()) ? pool.count() : 0;
        }
        maxLossBits = instanceCount * RunGraph.LOSS_UNIT > RunGraph.LOSS_MASK ? 0 : instanceCount * RunGraph.LOSS_UNIT;
        crashCode |= maxLossBits;
        for (int index = start; index < names.size(); index++) {
            nextCodesByVariable[faults.getVariable(names.getInt(index))] = POSSIBLE | HAS_POINTS | crashCode;
        }
    }

    int getCrashCode() {
        return crashCode;
    }

    /** Returns whether the sets have several points of one instance. */
    boolean hasTiedPoints() {
        return (crashCode & HAS_TIED_POINTS) != 0;
    }

    /** Returns the {@link Frame#crashMode} of an attempt whose instance may crash. */
    int getCrashMode(Node attempt) {
        return (codesByVariable[attempt.instanceVariable()] & HAS_POINTS) == 0
                ? CrashEvaluator.POOLED
                : attempt.instanceVariable();
    }

    /** Returns -1 if no field is free. A pool and its parts mostly get one field, so that they share their tables. */
    private int allocateField(Family.Factor pool) {
        for (int offset = 0; offset < FIELD_COUNT; offset++) {
            int field = (faults.getGroupIndex(pool.faults()) + offset) % FIELD_COUNT;
            if (countsByField[field] == 0) {
                countsByField[field] = pool.count();
                return field;
            }
        }
        return -1;
    }

    /** Returns whether some set may have all faults of {@code mask}. */
    boolean mayHaveFaults(long mask) {
        for (int field = 0; field < FIELD_COUNT; field++) {
            if (Long.bitCount((mask >>> (field * FIELD_WIDTH)) & FIELD_MASK) > countsByField[field]) {
                return false;
            }
        }
        return true;
    }

    /** Returns the bit of the only fault that can give the attempt one of {@code effects}, or 0 if there is no such bit. */
    long findNeededFault(AttemptFaults attemptFaults, int effects) {
        long mask = (attemptFaults.givenEffects() & effects) == 0 ? -1 : 0;
        int[] variables = attemptFaults.variables();
        for (int index = 0; index < variables.length; index++) {
            int code = codesByVariable[variables[index]];
            if (code != ABSENT && (attemptFaults.effects()[index] & effects) != 0) {
                int bit = (code >> BIT_SHIFT & BIT_MASK) - 1;
                mask &= bit < 0 ? 0 : 1L << bit;
            }
        }
        return mask == -1 ? 0 : mask;
    }

    /** Returns the effects of the given {@code attemptFaults}, and of those with at least {@code minState} and none of {@code ignoredEffects}. */
    int getEffects(AttemptFaults attemptFaults, int minState, int ignoredEffects) {
        int union = attemptFaults.givenEffects();
        int[] variables = attemptFaults.variables();
        for (int index = 0; index < variables.length; index++) {
            if ((codesByVariable[variables[index]] & STATE_MASK) >= minState
                    && (attemptFaults.effects()[index] & ignoredEffects) == 0) {
                union |= attemptFaults.effects()[index];
            }
        }
        return union;
    }

    long hashFaults(Node node) {
        return hashesByNode[node.id()];
    }

    /** An instance with points has its own counter, so its attempts share no table with those of another. */
    private static long hashState(int variable, int code) {
        return HashCommon.murmurHash3((code & HAS_POINTS) == 0 ? code : ((long) variable << Integer.SIZE) + code);
    }

    private void updateCode(int name) {
        int variable = faults.getVariable(name);
        long change =
                hashState(variable, nextCodesByVariable[variable]) - hashState(variable, codesByVariable[variable]);
        if (change != 0) {
            codesByVariable[variable] = nextCodesByVariable[variable];
            SharedFaults.Footprint footprint = faults.getFootprint(name);
            for (int index = 0; index < footprint.nodeIds().length; index++) {
                hashesByNode[footprint.nodeIds()[index]] += change * footprint.hashes()[index];
            }
        }
    }
}
