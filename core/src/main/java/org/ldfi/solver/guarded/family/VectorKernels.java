package org.ldfi.solver.guarded.family;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The loops of {@link LaneKernels} with the Vector API. */
final class VectorKernels extends LaneKernels {
    private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;
    private static final int[] BITS =
            IntStream.range(0, Integer.SIZE).map(bit -> 1 << bit).toArray();

    static LaneKernels create() {
        return new VectorKernels();
    }

    private static IntVector load(int[] values, int lane) {
        return IntVector.fromArray(SPECIES, values, lane);
    }

    @Override
    void add(int[] left, int[] right, int[] output) {
        for (int lane = 0; lane < output.length; lane += SPECIES.length()) {
            load(left, lane).add(load(right, lane)).intoArray(output, lane);
        }
    }

    @Override
    void selectMax(int[] left, int[] right, int distance, int[] output) {
        for (int lane = 0; lane < output.length; lane += SPECIES.length()) {
            load(left, lane).max(load(right, lane).add(distance)).intoArray(output, lane);
        }
    }

    @Override
    void selectMin(int[] left, int[] right, int distance, int[] output) {
        for (int lane = 0; lane < output.length; lane += SPECIES.length()) {
            load(left, lane).min(load(right, lane).add(distance)).intoArray(output, lane);
        }
    }

    @Override
    void replaceLanes(int[] left, int[] right, int distance, long[] mask, int[] output) {
        IntVector bits = load(BITS, 0);
        for (int lane = 0; lane < output.length; lane += SPECIES.length()) {
            VectorMask<Integer> selected =
                    bits.and((int) (mask[lane >> 6] >>> lane)).compare(VectorOperators.NE, 0);
            load(left, lane).blend(load(right, lane).add(distance), selected).intoArray(output, lane);
        }
    }

    @Override
    long[] compare(int[] left, int[] right, int distance) {
        long[] words = new long[left.length / Long.SIZE];
        IntVector bits = load(BITS, 0);
        for (int lane = 0; lane < left.length; lane += SPECIES.length()) {
            IntVector signs =
                    load(left, lane).sub(load(right, lane)).sub(distance).lanewise(VectorOperators.ASHR, 31);
            words[lane >> 6] |= Integer.toUnsignedLong(signs.and(bits).reduceLanes(VectorOperators.OR)) << lane;
        }
        return words;
    }

    @Override
    void selectMedian(int[] low, int[] inserted, int[] high) {
        for (int lane = 0; lane < high.length; lane += SPECIES.length()) {
            load(high, lane).min(load(low, lane).max(load(inserted, lane))).intoArray(high, lane);
        }
    }
}
