package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.ldfi.solver.SearchOptions;

/** Without probes and without an audit, the family search alone finds the witnesses that no plan has, in waves of 200 workers. */
class WitnessListingTest {
    private static final long FIRST_SEED = Long.getLong("ldfi.listing.firstSeed", 0);
    private static final long CASE_COUNT = Long.getLong("ldfi.listing.count", 20);
    private static final List<LongFunction<DifferentialCase>> GENERATORS = List.of(
            DifferentialCase::generateExtendedCase,
            DifferentialCase::generateCounterCase,
            DifferentialCase::generateWriteCase,
            DifferentialCase::generateManyClassCase,
            DifferentialCase::generateVersion2Case);

    @Test
    void listingsByRangesGiveTheAnswerOfTheOracle() {
        checkCases(JobLimits.DIVIDED_LISTINGS);
    }

    @Test
    void listingsInLanesGiveTheAnswerOfTheOracle() {
        checkCases(JobLimits.LISTINGS);
    }

    private static void checkCases(JobLimits limits) {
        List<DifferentialCase.Summary> summaries = LongStream.range(FIRST_SEED, FIRST_SEED + CASE_COUNT)
                .parallel()
                .mapToObj(WitnessListingTest::generateCase)
                .map(each -> each.checkAndDescribe(checked -> checked.checkCase(limits)))
                .toList();

        assertThat(summaries).anyMatch(summary -> summary.failingSetCount() > 0);
    }

    private static DifferentialCase generateCase(long index) {
        // The target of an even seed offers no probes.
        long seed = 2 * index;
        DifferentialCase generated =
                GENERATORS.get((int) (index % GENERATORS.size())).apply(seed);
        SearchOptions options = new OptionsBuilder(
                        generated.options().requests(), generated.options().maxFaults())
                .setFilter(generated.options().filter())
                .setPacking(index % 3 == 0 ? SearchOptions.Packing.OFF : SearchOptions.Packing.ON)
                .setAuditCount(0)
                .build();
        return new DifferentialCase(seed, generated.mesh(), options, Opacity.TRANSPARENT);
    }
}
