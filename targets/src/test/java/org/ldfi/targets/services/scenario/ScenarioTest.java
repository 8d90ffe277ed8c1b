package org.ldfi.targets.services.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.services.run.RunMode;

class ScenarioTest {
    private static final Fault CRASH = Fault.parse("crash:store.0");
    private static final FaultSet FAULTS = FaultSet.parse(List.of("crash:store.0", "error:backup.get.item@1"));

    @Test
    void aControlLacksTheRemovedFaultInEveryNestedStep() {
        assertThat(createScenario(FAULTS).removeFaults(CRASH::equals)).isEqualTo(createScenario(FAULTS.without(CRASH)));
    }

    /** The control must serve as many requests, and a run without faults needs no requests that verify it. */
    @Test
    void aVerifiedRunWithoutFaultsIsOneRecoveringRequest() {
        Scenario series = Scenario.of(new Step.RepeatUntil(7, new Step.SendAndVerify(FAULTS)));

        assertThat(series.removeAllFaults().steps())
                .containsExactly(new Step.RepeatUntil(7, new Step.Send(FaultSet.EMPTY, RunMode.RECOVERING)));
    }

    private static Scenario createScenario(FaultSet faults) {
        return Scenario.ofSingleRun(1, true, faults, RunMode.DELAYED)
                .appendSteps(
                        new Step.TolerateFailure(new Step.Repeat(3, new Step.Send(faults, RunMode.PROBING))),
                        new Step.RepeatUntil(9, new Step.SendAndVerify(faults)),
                        new Step.AwaitRecovery());
    }
}
