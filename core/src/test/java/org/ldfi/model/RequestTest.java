package org.ldfi.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestTest {
    private static final int FLAG_COUNT = 12;

    @Test
    void combinationsOfFlagsHaveDistinctHashCodes() {
        assertThat(IntStream.range(0, 1 << FLAG_COUNT)
                        .map(mask -> createRequest(mask).hashCode())
                        .distinct()
                        .count())
                .isEqualTo(1 << FLAG_COUNT);
    }

    private static Request createRequest(int mask) {
        return new Request(IntStream.range(0, FLAG_COUNT)
                .filter(flag -> (mask >> flag & 1) == 1)
                .boxed()
                .collect(Collectors.toMap(flag -> "f" + flag, flag -> "on")));
    }
}
