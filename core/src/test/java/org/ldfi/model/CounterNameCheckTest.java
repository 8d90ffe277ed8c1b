package org.ldfi.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.ldfi.ExpectedFailure;

class CounterNameCheckTest {
    private final List<String> calls = new ArrayList<>();
    private final CounterNameCheck check = new CounterNameCheck();

    @BeforeEach
    void joinCampaign() {
        check.joinCampaign((CampaignContext) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {CampaignContext.class}, (proxy, method, arguments) -> {
                    calls.add(method.getName() + " " + arguments[0]);
                    return null;
                }));
    }

    /** The two runs have different requests, and may be on different workers. */
    @Test
    @ExpectedFailure
    void misspeltCounterThatOnlyAnotherRunIncrementsOpensAGap() {
        check.addRun(List.of(), List.of("retries"));
        check.addRun(List.of("retrys"), List.of());

        assertThat(calls).contains("openGap unused counter retrys");
    }

    @Test
    void theCountersOfOneVersionCloseNoGapOfAnother() {
        check.addRun(createPass("v1"), List.of("charges"), List.of("charges"));
        check.addRun(createPass("v2"), List.of("charges"), List.of("chargse"));

        assertThat(calls)
                .containsExactly(
                        "setTargetVersion v1",
                        "closeGap used counter charges",
                        "setTargetVersion v2",
                        "openGap unused counter charges");
    }

    private static Evidence createPass(String version) {
        return new Evidence(true, null, version, true, true, List.of());
    }
}
