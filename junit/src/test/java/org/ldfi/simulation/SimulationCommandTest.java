package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

class SimulationCommandTest {
    @Test
    @Timeout(300)
    void commandGivesTheJudgementsOfTheSimulationInProcess() throws Exception {
        try (TargetFactory factory = createFactory(getClass(), "defineShop");
                Target target = factory.openTarget()) {
            for (List<String> faults : List.of(
                    List.<String>of(), List.of("drop-response:store.deadline1@1"), List.of("service-error:store"))) {
                Experiment experiment =
                        new Experiment(1, new Request(Map.of("city", "Zürich")), FaultSet.parse(faults));
                Evidence expected =
                        new SimulationTarget(this::defineShop).run(experiment).withDefaults("v7", null);

                assertThat(expected.passed()).isEqualTo(faults.isEmpty());
                assertThat(EvidenceChecker.checkEvidence(experiment, target.run(experiment))
                                .judgement())
                        .isEqualTo(EvidenceChecker.checkEvidence(experiment, expected)
                                .judgement());
            }
        }
    }

    @Test
    @Timeout(300)
    void commandEnablesTheAssertStatement() throws Exception {
        try (TargetFactory factory = createFactory(getClass(), "defineAssertion");
                Target target = factory.openTarget()) {
            assertThat(target.run(new Experiment(1, Request.EMPTY, FaultSet.of()))
                            .reason())
                    .contains("a quote needs a rate");
        }
    }

    @Test
    @Timeout(300)
    void commandStartsItsClockAtAFixedDate() throws Exception {
        try (TargetFactory factory = createFactory(getClass(), "defineTimestamp");
                Target target = factory.openTarget()) {
            assertThat(target.run(new Experiment(1, Request.EMPTY, FaultSet.of()))
                            .reason())
                    .contains("at 2026-01-01T12:00:00.");
        }
    }

    void defineTimestamp(Simulation simulation) {
        simulation.setClient(context -> {
            throw new IllegalStateException("at " + Instant.now());
        });
    }

    void defineAssertion(Simulation simulation) {
        simulation.setClient(context -> {
            assert !context.getInput().isEmpty() : "a quote needs a rate";
            return "ok";
        });
    }

    static TargetFactory createFactory(Class<?> definingClass, String methodName) {
        String command = "'%s' -cp '%s' %s %s %s v7"
                .formatted(
                        Path.of(System.getProperty("java.home"), "bin", "java"),
                        System.getProperty("java.class.path"),
                        SimulationCommand.class.getName(),
                        definingClass.getName(),
                        methodName);
        return TargetSpec.Command.of(command, Duration.ofMinutes(2)).createFactory();
    }

    void defineShop(Simulation simulation) {
        simulation.addService("store", 2, context -> {
            System.out.println("a log line of the store");
            return context.hasAttribute("city", "Zürich") ? "ok" : "error";
        });
        simulation.setClient(context -> context.runWithDeadline(100, branch -> branch.call("store", 50)));
    }
}
