package org.ldfi.campaign.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundDurationsTest {
    @ParameterizedTest
    @CsvSource({"100, 90, 40, true", "100, 90, 38, false", "100, 89, 99, false", "40, 39, 99, false"})
    void experimentIsLateOnlyLongAfterMostOfALargeRound(
            int openedCount, int closedCount, long elapsedS, boolean isLate) {
        RoundDurations durations = new RoundDurations();
        IntStream.range(0, openedCount).forEach(index -> durations.recordOpening(2));
        IntStream.range(0, closedCount).forEach(index -> durations.recordClosing(2, 36_000_000));

        assertThat(durations.isLate(2, elapsedS * 1_000_000)).isEqualTo(isLate);
    }

    @ParameterizedTest
    @CsvSource({"36, 100, false", "36, 110, true", "1, 100, false", "1, 110, true", "60, 170, false", "60, 190, true"})
    void experimentOfAMostlySlowRoundIsLateAtThriceTheTimeOfThoseThatEnded(
            long closedS, long elapsedS, boolean isLate) {
        RoundDurations durations = new RoundDurations();
        durations.recordOpening(1);
        durations.recordClosing(1, 36_000_000);
        IntStream.range(0, 10).forEach(index -> durations.recordOpening(2));
        durations.recordClosing(2, closedS * 1_000_000);

        assertThat(durations.isLate(2, elapsedS * 1_000_000)).isEqualTo(isLate);
    }
}
