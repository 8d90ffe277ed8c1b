package org.ldfi.solver.guarded.family;

/**
 * The loops over all lanes. The length of each array is one multiple of 64, and an output may be one of the inputs. Any two values differ by less than 2^31.
 * The plain loops here give
 * the same results as the {@link VectorKernels}, which need the module {@code jdk.incubator.vector}.
 */
class LaneKernels {
    private static final String VECTOR_MODULE = "jdk.incubator.vector";

    /** With fewer lanes, the Vector API saves less time than it takes to load and compile. */
    private static final int MIN_VECTOR_LANE_COUNT = 256;

    /** Loads the module when it is first needed. */
    private static final class VectorHolder {
        static final LaneKernels KERNELS = loadVectorModule() ? VectorKernels.create() : new LaneKernels();
    }

    static LaneKernels selectKernels(int laneCount) {
        return laneCount < MIN_VECTOR_LANE_COUNT ? new LaneKernels() : VectorHolder.KERNELS;
    }

    /**
     * Loads the module as the JDK does for an agent, which the manifest of the jar permits. The option {@code --add-modules} would print a
     * warning that cannot be disabled. Returns false if the JVM lacks the module or the permission.
     */
    private static boolean loadVectorModule() {
        if (ModuleLayer.boot().findModule(VECTOR_MODULE).isPresent()) {
            return true;
        }
        try {
            Class.forName("jdk.internal.module.Modules")
                    .getMethod("loadModule", String.class)
                    .invoke(null, VECTOR_MODULE);
            return true;
        } catch (ReflectiveOperationException exception) {
            return false;
        }
    }

    /** The compiler of JDK 17 vectorizes this form, and not {@link Math#min}. */
    private static int computeMin(int left, int right) {
        return right + ((left - right) & ((left - right) >> 31));
    }

    private static int computeMax(int left, int right) {
        return left - ((left - right) & ((left - right) >> 31));
    }

    void add(int[] left, int[] right, int[] output) {
        for (int lane = 0; lane < output.length; lane++) {
            output[lane] = left[lane] + right[lane];
        }
    }

    void selectMax(int[] left, int[] right, int distance, int[] output) {
        for (int lane = 0; lane < output.length; lane++) {
            output[lane] = computeMax(left[lane], right[lane] + distance);
        }
    }

    void selectMin(int[] left, int[] right, int distance, int[] output) {
        for (int lane = 0; lane < output.length; lane++) {
            output[lane] = computeMin(left[lane], right[lane] + distance);
        }
    }

    /** Takes {@code right} plus {@code distance} in the lanes of {@code mask}, and {@code left} in the others. */
    void replaceLanes(int[] left, int[] right, int distance, long[] mask, int[] output) {
        for (int lane = 0; lane < output.length; lane++) {
            int bits = -(int) (mask[lane >> 6] >>> lane & 1);
            output[lane] = (left[lane] & ~bits) | ((right[lane] + distance) & bits);
        }
    }

    /** Returns the words of the lanes in which {@code left} is less than {@code right} plus {@code distance}. */
    long[] compare(int[] left, int[] right, int distance) {
        long[] words = new long[left.length / Long.SIZE];
        for (int index = 0; index < words.length; index++) {
            long word = 0;
            for (int bit = 0; bit < Long.SIZE; bit++) {
                int lane = index * Long.SIZE + bit;
                word |= (long) ((left[lane] - right[lane] - distance) >>> 31) << bit;
            }
            words[index] = word;
        }
        return words;
    }

    /** Makes {@code high} the median of itself, {@code inserted} and {@code low}, which must not exceed it. */
    void selectMedian(int[] low, int[] inserted, int[] high) {
        for (int lane = 0; lane < high.length; lane++) {
            high[lane] = computeMin(high[lane], computeMax(low[lane], inserted[lane]));
        }
    }
}
