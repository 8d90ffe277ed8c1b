package org.ldfi.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.lineage.RootVerdict.FinalTest;
import org.ldfi.model.Cause;

class RootVerdictTest {
    @ParameterizedTest
    @CsvSource({
        "more charges than orders, more emails than orders",
        "orders are charged twice, orders are confirmed twice"
    })
    void verdictsThatNameTheLastTestedCounterHaveTwoIds(String verdict, String otherVerdict) {
        List<FinalTest> tests = List.of(
                new FinalTest("charges", 2, "true"),
                new FinalTest("emails", 2, "true"),
                new FinalTest("orders", 2, "false"));

        assertThat(RootVerdict.findCheckCause(verdict, tests).computeId())
                .isNotEqualTo(RootVerdict.findCheckCause(otherVerdict, tests).computeId());
    }

    @Test
    void verdictsAfterTheSameLastTestOfOneCounterHaveTwoIds() {
        FinalTest last = new FinalTest("charges", 3, "false");
        Cause missing = RootVerdict.findCheckCause("no charges", List.of(new FinalTest("charges", 1, "false"), last));
        Cause repeated =
                RootVerdict.findCheckCause("repeated charges", List.of(new FinalTest("charges", 2, "true"), last));

        assertThat(missing.computeId()).isNotEqualTo(repeated.computeId());
    }

    @Test
    void testOfAnotherCounterKeepsTheId() {
        FinalTest last = new FinalTest("charges", 2, "true");

        assertThat(RootVerdict.findCheckCause("repeated charges", List.of(new FinalTest("emails", 2, "false"), last))
                        .computeId())
                .isEqualTo(RootVerdict.findCheckCause("repeated charges", List.of(last))
                        .computeId());
    }
}
