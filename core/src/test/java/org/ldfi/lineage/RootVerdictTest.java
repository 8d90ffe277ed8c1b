package org.ldfi.lineage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.RootVerdict.FinalTest;

class RootVerdictTest {
    @Test
    @ExpectedFailure
    void verdictsThatNameTheLastTestedCounterHaveTwoIds() {
        List<FinalTest> tests = List.of(
                new FinalTest("charges", 2, "true"),
                new FinalTest("emails", 2, "true"),
                new FinalTest("orders", 2, "false"));

        assertThat(RootVerdict.findCheckCause("more charges than orders", tests).computeId())
                .isNotEqualTo(RootVerdict.findCheckCause("more emails than orders", tests)
                        .computeId());
    }
}
