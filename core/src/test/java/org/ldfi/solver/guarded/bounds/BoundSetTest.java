package org.ldfi.solver.guarded.bounds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.lineage.graph.Bits;
import org.ldfi.lineage.graph.Derivation;
import org.ldfi.lineage.graph.WorkMeter;

class BoundSetTest {
    @Test
    void resultCoversEveryAddedBound() {
        for (long seed = 0; seed < 20_000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Bound> added =
                    Stream.generate(() -> generateBound(random)).limit(8).toList();
            BoundSet set = new BoundSet(2);
            added.forEach(set::add);

            List<Bound> result = List.of(set.toArray());

            assertThat(added)
                    .as("seed %d", seed)
                    .allMatch(
                            bound -> result.stream().anyMatch(kept -> kept.covers(bound) && hasRequests(kept, bound)));
        }
    }

    @Test
    void boundsWithManyPressuresMergeIntoFewThatCoverThem() {
        for (long seed = 0; seed < 100; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Bound> added = Stream.generate(() -> generateBoundWithPressure(random))
                    .limit(300)
                    .toList();
            BoundSet set = new BoundSet(2);
            added.forEach(set::add);

            List<Bound> result = List.of(set.toArray());

            assertThat(result).as("seed %d", seed).hasSizeLessThanOrEqualTo(8);
            assertThat(added)
                    .as("seed %d", seed)
                    .allMatch(bound -> result.stream().anyMatch(kept -> kept.covers(bound)));
        }
    }

    @Test
    void scanningLongChainsReachesTheWorkLimit() {
        WorkMeter meter = new WorkMeter();
        BoundSet set = new BoundSet(2, meter);

        // Blocked attempts whose durations differ by half stay apart, and no range covers another.
        boolean isWithinLimit = meter.runWithinLimit(1000, () -> {
            for (int index = 0; index < 1000; index++) {
                Bound bound = Bound.create(0, 1L << index % 40, null);
                bound.sharedCount = 1;
                bound.sharedFaults = new long[] {1};
                bound.hasBlockedAttempt = true;
                set.add(bound);
            }
        });

        assertThat(isWithinLimit).isFalse();
    }

    /** The branches of a group have one tag, and the second is the only one that can run beside the third. */
    @Test
    void joinKeepsTheWitnessThatMoreRequestsCanHave() {
        BoundSet group = new BoundSet(2);
        group.addParallel(0, Bound.create(0, 0, null), createBranch(new Witness.SharedFault(1), 0b001));
        group.addParallel(0, Bound.create(0, 0, null), createBranch(new Witness.SharedFault(2), 0b110));
        BoundSet joined = new BoundSet(2);

        for (Bound bound : group.toArray()) {
            joined.addParallel(0, bound, createBranch(new Witness.SharedFault(3), 0b100));
        }

        assertThat(joined.toArray())
                .extracting(Bound::getWitness)
                .containsExactly(new Witness.Both(new Witness.SharedFault(2), new Witness.SharedFault(3)));
    }

    private static Bound createBranch(Witness witness, long requests) {
        Bound bound = Bound.create(0, 0, witness);
        bound.requests = new long[] {requests};
        return bound;
    }

    private static Bound generateBound(SplittableRandom random) {
        Bound bound = Bound.create(0, 6 + random.nextInt(5), null);
        bound.minMs = random.nextInt(2);
        bound.pathFaultCount = random.nextInt(4) / 3;
        bound.sharedCount = 1;
        bound.sharedFaults = new long[] {1 + random.nextInt(3)};
        bound.hasBlockedAttempt = random.nextBoolean();
        bound.requests = random.nextInt(4) == 0 ? null : new long[] {1 + random.nextInt(7)};
        return bound;
    }

    private static Bound generateBoundWithPressure(SplittableRandom random) {
        Bound bound = Bound.create(0, random.nextInt(50), null);
        bound.sharedCount = 1;
        bound.sharedFaults = new long[] {1L << random.nextInt(Long.SIZE)};
        long[] timesMs = random.longs(random.nextInt(100), 0, 50).sorted().toArray();
        bound.pressure = new CounterPressure(
                timesMs, 100, 1 + random.nextInt(100), random.nextInt(50), 0, Derivation.NEVER_MS, false);
        return bound;
    }

    private static boolean hasRequests(Bound kept, Bound added) {
        return kept.requests == null || (added.requests != null && Bits.containsAll(kept.requests, added.requests));
    }
}
