package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DifferentialTest {
    private static final int CASE_COUNT = 2000;

    @Test
    void searchEqualsTheOracleOnHostileMeshes() {
        List<DifferentialCase.Summary> summaries = LongStream.range(0, CASE_COUNT)
                .parallel()
                .mapToObj(seed -> checkCase(DifferentialCase.generateCase(seed)))
                .toList();

        assertThat(summaries.stream()
                        .filter(summary -> summary.failingSetCount() > 0)
                        .count())
                .as("cases with a failing set")
                .isGreaterThan(CASE_COUNT / 2);
    }

    private static DifferentialCase.Summary checkCase(DifferentialCase differentialCase) {
        try {
            return differentialCase.checkCase();
        } catch (RuntimeException | AssertionError failure) {
            throw new AssertionError(failure + "\n" + differentialCase.describeCase(), failure);
        }
    }
}
