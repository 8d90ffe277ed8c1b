package org.ldfi.solver.guarded.family;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.ldfi.solver.guarded.family.Timing.Range;

class TimingTest {
    @Test
    void aLimitedListCoversEachAddedTimingAndSurvivesTheGraph() {
        for (long seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int maxCount = random.nextInt(1, 9);
            List<Timing> added = new ArrayList<>();
            List<Timing> timings = new ArrayList<>();
            while (added.size() < 20) {
                Timing timing = new Timing(
                        generateRange(random), random.nextLong(), generateRange(random), generateRange(random));
                added.add(timing);
                Timing.addTiming(timings, timing, maxCount);
            }
            RunGraph graph = new RunGraph(1 << 16);

            List<Timing> stored = Timing.readTimings(graph, Timing.storeTimings(graph, timings));

            assertThat(stored).as("seed %d", seed).isEqualTo(timings).hasSizeLessThanOrEqualTo(maxCount);
            assertThat(added)
                    .as("seed %d", seed)
                    .allMatch(inner -> stored.stream().anyMatch(outer -> covers(outer, inner)));
        }
    }

    private static Range generateRange(SplittableRandom random) {
        int minMs = 1000 * random.nextInt(-2, 3) + random.nextInt(20);
        return new Range(minMs, minMs + random.nextInt(10));
    }

    private static boolean covers(Timing outer, Timing inner) {
        return (outer.neededFaults() & ~inner.neededFaults()) == 0
                && covers(outer.duration(), inner.duration())
                && covers(outer.write(), inner.write())
                && covers(outer.writeFromEnd(), inner.writeFromEnd());
    }

    private static boolean covers(Range outer, Range inner) {
        return outer.minMs() <= inner.minMs() && inner.maxMs() <= outer.maxMs();
    }
}
