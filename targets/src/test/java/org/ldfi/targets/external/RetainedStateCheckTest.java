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
        check.recordRepeat(2000);
        nowMs = 20_000;

        assertThat(claimRepeat(1)).isFalse();
        assertThat(claimRepeat(36_000, "crash:a.0")).isFalse();
        assertThat(claimRepeat(1, "crash:a.0")).isTrue();
        assertThat(claimRepeat(1, "crash:a.0", "crash:b.0")).isTrue();
        assertThat(claimRepeat(1, "crash:b.0")).isFalse();
    }

    @Test
    void spentBudgetGrowsAgainWithTheCampaignsTime() {
        check.recordRepeat(3000);
        assertThat(claimRepeat(1, "crash:a.0")).isFalse();

        nowMs = 20_000;
        assertThat(claimRepeat(1, "crash:a.0")).isTrue();
    }

    private boolean claimRepeat(long elapsedMs, String... faultIds) {
        return check.claimRepeat(FaultSet.parse(List.of(faultIds)), elapsedMs);
    }
}
