package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LaneArraysTest {
    private static final int LANE_COUNT = 128;
    private static final int EXPRESSION_COUNT = 3000;

    private record Modeled(LaneTimes times, int[] expectedMs) {
        Modeled(LaneTimes times, IntUnaryOperator expectedByLane) {
            this(times, IntStream.range(0, LANE_COUNT).map(expectedByLane).toArray());
        }
    }

    @Test
    void evictedExpressionsKeepTheirValuesInFewArrays() {
        SplittableRandom random = new SplittableRandom(1);
        LaneArrays arrays = new LaneArrays(LANE_COUNT, 0);
        List<Modeled> models = new ArrayList<>(List.of(new Modeled(LaneTimes.ZERO, lane -> 0)));
        Set<int[]> usedArrays = Collections.newSetFromMap(new IdentityHashMap<>());
        while (models.size() < EXPRESSION_COUNT) {
            Modeled left = models.get(random.nextInt(models.size()));
            Modeled right = models.get(random.nextInt(models.size()));
            LaneMask earlier = arrays.findEarlier(left.times, right.times);
            Modeled combined = combineModels(random, left, right);
            int[] values = arrays.getValues(combined.times.expression());

            assertThat(IntStream.range(0, LANE_COUNT)
                            .filter(lane -> earlier.hasLane(lane) != left.expectedMs[lane] < right.expectedMs[lane]))
                    .isEmpty();
            assertThat(IntStream.of(values)
                            .map(value -> value + combined.times.shiftMs())
                            .toArray())
                    .isEqualTo(combined.expectedMs);
            usedArrays.add(values);
            models.add(combined);
        }
        assertThat(usedArrays).hasSizeLessThan(EXPRESSION_COUNT / 10);
    }

    private static Modeled combineModels(SplittableRandom random, Modeled left, Modeled right) {
        int[] first = left.expectedMs;
        int[] second = right.expectedMs;
        int delayMs = random.nextInt(5);
        LaneMask mask = LaneMask.ofWords(random.longs(LANE_COUNT / Long.SIZE).toArray());
        return switch (random.nextInt(5)) {
            case 0 -> new Modeled(left.times.add(right.times), lane -> first[lane] + second[lane]);
            case 1 -> new Modeled(left.times.selectLater(right.times), lane -> Math.max(first[lane], second[lane]));
            case 2 -> new Modeled(left.times.selectEarlier(right.times), lane -> Math.min(first[lane], second[lane]));
            default ->
                new Modeled(
                        left.times.replaceLanes(mask, right.times.addConstant(delayMs)),
                        lane -> mask.hasLane(lane) ? second[lane] + delayMs : first[lane]);
        };
    }
}
