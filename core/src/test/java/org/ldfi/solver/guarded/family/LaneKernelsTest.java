package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneKernelsTest {
    private static final int LANE_COUNT = 320;

    @Test
    void manyLanesUseTheVectorApi() {
        assertThat(LaneKernels.selectKernels(LANE_COUNT).getClass().getSimpleName())
                .isEqualTo("VectorKernels");
    }

    @Test
    void bothKernelsEqualTheirDefinitions() {
        for (LaneKernels kernels : List.of(new LaneKernels(), LaneKernels.selectKernels(LANE_COUNT))) {
            for (int seed = 0; seed < 40; seed++) {
                checkKernels(kernels, new SplittableRandom(seed), seed % 2 == 0 ? 4 : RunGraph.MAX_MS);
            }
        }
    }

    private static void checkKernels(LaneKernels kernels, SplittableRandom random, int bound) {
        int[] left = random.ints(LANE_COUNT, -bound, bound).toArray();
        int[] right = random.ints(LANE_COUNT, -bound, bound).toArray();
        int distance = random.nextInt(-bound, bound);
        long[] mask = random.longs(LANE_COUNT / Long.SIZE).toArray();
        List<Consumer<int[]>> loops = List.of(
                output -> kernels.add(left, right, output),
                output -> kernels.selectMax(left, right, distance, output),
                output -> kernels.selectMin(left, right, distance, output),
                output -> kernels.replaceLanes(left, right, distance, mask, output),
                output -> kernels.selectMedian(left, right, output));
        List<int[]> outputs = new ArrayList<>();
        for (Consumer<int[]> loop : loops) {
            outputs.add(IntStream.of(left).map(value -> value + 2).toArray());
            loop.accept(outputs.get(outputs.size() - 1));
        }
        long[] less = kernels.compare(left, right, distance);

        for (int lane = 0; lane < LANE_COUNT; lane++) {
            int index = lane;
            int shifted = right[lane] + distance;
            assertThat(outputs.stream().map(output -> output[index]))
                    .containsExactly(
                            left[lane] + right[lane],
                            Math.max(left[lane], shifted),
                            Math.min(left[lane], shifted),
                            (mask[lane / Long.SIZE] >> lane & 1) != 0 ? shifted : left[lane],
                            Math.min(left[lane] + 2, Math.max(left[lane], right[lane])));
            assertThat((less[lane / Long.SIZE] >> lane & 1) != 0).isEqualTo(left[lane] < shifted);
        }
    }
}
