package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.model.CampaignContext;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;

class CounterNamesTest {
    @Test
    void misspeltCounterLeavesALocalCampaignIncomplete() {
        assertMisspelling(runCampaign(() -> new SimulationTarget(this::defineMisspeltShop)));
    }

    @Test
    @Timeout(300)
    void misspeltCounterLeavesATargetCommandIncomplete() {
        try (TargetFactory factory = SimulationCommandTest.createFactory(getClass(), "defineMisspeltShop")) {
            assertMisspelling(runCampaign(() -> new Target() {
                private final Target command = factory.openTarget();

                @Override
                public void joinCampaign(CampaignContext campaign) {
                    factory.joinCampaign(campaign);
                }

                @Override
                public Evidence run(Experiment experiment) throws TargetException {
                    return command.run(experiment);
                }

                @Override
                public void close() {
                    command.close();
                }
            }));
        }
    }

    @Test
    void counterThatOnlyAFaultIncrementsPasses() {
        assertThat(runCampaign(() -> new SimulationTarget(simulation -> defineShop(simulation, "refunds")))
                        .verdict())
                .isEqualTo(LocalResult.Verdict.NO_BUG);
    }

    @Test
    void workerThatHasNotSeenTheIncrementOpensNoGap() {
        AtomicInteger targetCount = new AtomicInteger();
        LocalResult result = runCampaign(() -> new Target() {
            private final Target own = new SimulationTarget(simulation -> defineShop(simulation, "refunds"));

            @Override
            public void joinCampaign(CampaignContext campaign) {
                own.joinCampaign(campaign);
                SimulationTarget other = new SimulationTarget(simulation -> defineShop(simulation, "refunds"));
                other.joinCampaign(campaign);
                other.run(new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("drop-response:billing@1"))));
                targetCount.incrementAndGet();
            }

            @Override
            public Evidence run(Experiment experiment) throws TargetException {
                return own.run(experiment);
            }
        });

        assertThat(targetCount).hasPositiveValue();
        assertThat(result.verdict()).isEqualTo(LocalResult.Verdict.NO_BUG);
    }

    void defineMisspeltShop(Simulation simulation) {
        defineShop(simulation, "charge");
    }

    private static void defineShop(Simulation simulation, String assertedCounter) {
        simulation.assertAtMost(assertedCounter, 1).addService("billing", 1, context -> {
            context.incrementCounter("charges");
            return "ok";
        });
        simulation.setClient(context -> {
            try {
                return context.call("billing", 10);
            } catch (CallFailedException exception) {
                context.incrementCounter("refunds");
                return context.call("billing", 10);
            }
        });
    }

    private static LocalResult runCampaign(Supplier<Target> targets) {
        return new LocalCampaign(targets)
                .setMaxFaults(1)
                .setFilter(new FaultFilter(List.of(FaultKind.DROP_RESPONSE), List.of(), List.of()))
                .run();
    }

    private static void assertMisspelling(LocalResult result) {
        assertThat(result.verdict()).isEqualTo(LocalResult.Verdict.INCOMPLETE);
        assertThat(result.notices()).anyMatch(notice -> notice.contains("[charge]") && notice.contains("[charges"));
    }
}
