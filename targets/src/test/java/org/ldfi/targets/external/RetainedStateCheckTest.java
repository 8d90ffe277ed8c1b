package org.ldfi.targets.external;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.ldfi.model.FaultSet;

class RetainedStateCheckTest {
    private long nowMs;
    private final RetainedStateCheck check = new RetainedStateCheck(() -> nowMs);

    @BeforeEach
    void joinCampaign() {
        check.joinCampaign();
    }

    @Test
    void initialBudgetRepeatsASetWhoseFaultsHaveEachPassed() {
        assertThat(claimRepeat(1)).isFalse();
        assertThat(claimRepeat(1, "crash:a.0")).isTrue();
        assertThat(claimRepeat(1, "crash:a.1")).isTrue();
        assertThat(claimRepeat(1, "crash:a.0", "crash:a.1")).isTrue();
    }

    @Test
    void afterThatOnlyTheFirstQuickPassWithAFaultIsRepeated() {
        check.recordRepeat(1, 2000);
        nowMs = 20_000;

        assertThat(claimRepeat(1)).isFalse();
        assertThat(claimRepeat(1, "crash:a.0")).isTrue();
        assertThat(claimRepeat(1, "crash:a.0", "crash:b.0")).isTrue();
        assertThat(claimRepeat(1, "crash:b.0")).isFalse();
    }

    @Test
    void repeatsOfCheckedFaultsLeaveABudgetForNewOnes() {
        while (claimRepeat(1, "crash:a.0")) {
            check.recordRepeat(1, 100);
        }

        for (int index = 0; index < 20; index++) {
            assertThat(claimRepeat(1, "crash:a.0", "crash:b." + index)).isTrue();
            check.recordRepeat(1, 100);
        }
    }

    @Test
    void spentBudgetGrowsAgainWithTheCampaignsTime() {
        check.recordRepeat(1, 5000);
        assertThat(claimRepeat(1, "crash:a.0")).isFalse();

        nowMs = 20_000;
        assertThat(claimRepeat(1, "crash:a.0")).isTrue();
    }

    @Test
    void slowPassIsRepeatedBeyondTheBudgetUnlessAStartTakesLonger() {
        check.recordRepeat(1, 5000);

        assertThat(claimRepeat(36_000)).isTrue();
        assertThat(claimRepeat(36_000, "crash:a.0")).isTrue();
        assertThat(claimRepeat(1100, "crash:a.0")).isFalse();
    }

    @Test
    void noProcessIsReusedForTenTimesTheDurationOfASlowExperiment() {
        check.recordFirstAnswer(5100);
        assertThat(check.needsNewProcess()).isFalse();

        check.recordRepeat(5000, 5100);
        nowMs = 49_999;
        check.recordFirstAnswer(5100);
        assertThat(check.needsNewProcess()).isTrue();

        nowMs = 50_000;
        assertThat(check.needsNewProcess()).isFalse();
    }

    @Test
    void quickExperimentAfterASlowStartLetsProcessesBeReused() {
        check.recordRepeat(5000, 7000);
        assertThat(check.needsNewProcess()).isTrue();

        check.recordFirstAnswer(2010);
        assertThat(check.needsNewProcess()).isFalse();
    }

    @Test
    void pauseOfAUsedProcessLetsProcessesBeReused() {
        check.recordRepeat(5000, 50);

        assertThat(check.needsNewProcess()).isFalse();
    }

    @Test
    void verySlowFirstAnswerAvoidsRepeatsOnlyOnce() {
        check.recordFirstAnswer(36_000);
        nowMs = 359_999;
        check.recordFirstAnswer(36_000);
        assertThat(check.needsNewProcess()).isTrue();

        nowMs = 360_000;
        check.recordFirstAnswer(36_000);
        assertThat(check.needsNewProcess()).isFalse();
    }

    @Test
    void firstAnswerAfterASlowStartLetsItsProcessBeReused() {
        check.recordSlowStart();
        check.recordFirstAnswer(36_000);

        assertThat(check.needsNewProcess()).isFalse();
    }

    @Test
    void onlyTheMeasuredStartExtendsTheTimeoutOfANewExperiment() {
        check.recordFirstAnswer(6100);
        check.recordRepeat(6000, 6100);

        assertThat(check.getStartAllowanceMs(false)).isEqualTo(100);
    }

    private boolean claimRepeat(long elapsedMs, String... faultIds) {
        return check.claimRepeat(FaultSet.parse(List.of(faultIds)), elapsedMs);
    }
}
