package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;

class MidRunCrashesTest {
    /** The slow call runs first, so only a further pass shows it the crash that the fast call causes. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            crash-during:other@1                         | slow saved, slow billed, fast saved, fast billed, ok, ok, ok
            crash-during:shop.parallel1-1@1              | fast saved, fast billed, timeout, timeout, unavailable
            crash-before:shop.parallel1-1@1#call-bank-1  | fast saved, timeout, timeout, unavailable
            crash-before:shop.parallel1-1@1#increment-1  | timeout, timeout, unavailable
            """)
    void crashEndsEveryHandlerOfItsInstance(String faultId, String expectedEvents) {
        List<String> events = new ArrayList<>();
        SimulationTarget target = new SimulationTarget(simulation -> {
            events.clear();
            simulation.addService("bank", 1, context -> "ok").addService("shop", 1, context -> {
                if (!context.getInput().equals("last")) {
                    context.sleep(context.getInput().equals("slow") ? 20 : 0);
                    context.incrementCounter("orders");
                    events.add(context.getInput() + " saved");
                    context.call("bank", 10);
                    events.add(context.getInput() + " billed");
                }
                return "ok";
            });
            simulation.setClient(context -> {
                events.addAll(
                        context.runParallel(branch -> callShop(branch, "slow"), branch -> callShop(branch, "fast")));
                events.add(callShop(context, "last"));
                return "ok";
            });
        });
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of(faultId)));

        Evidence evidence = target.run(experiment);

        assertThat(String.join(", ", events)).isEqualTo(expectedEvents);
        assertThat(EvidenceChecker.checkEvidence(experiment, evidence)
                        .judgement()
                        .outcome())
                .isEqualTo(Outcome.PASS);
    }

    /** The fast call crashes the shop only if the slow call has been served, and the crash precedes that call. No run does both. */
    @Test
    void crashThatPreventsItsOwnCauseGivesNoEvidence() {
        SimulationTarget target = new SimulationTarget(simulation -> {
            List<String> inputs = new ArrayList<>();
            simulation.addService("shop", 1, context -> String.valueOf(inputs.add(context.getInput())));
            simulation.setClient(context -> context.runParallel(
                            branch -> {
                                branch.sleep(20);
                                return callShop(branch, "slow");
                            },
                            branch -> inputs.isEmpty() ? "skipped" : callShop(branch, "fast"))
                    .toString());
        });
        FaultSet faults = FaultSet.parse(List.of("crash-during:shop.parallel1-1@1"));

        assertThatThrownBy(() -> target.run(new Experiment(1, Request.EMPTY, faults)))
                .hasMessageContaining("no stable order");
    }

    @Test
    void fallbackOfAFutureDoesNotRunAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> CompletableFuture.runAsync(
                                () -> context.incrementCounter("orders"), Runnable::run)
                        .whenComplete((result, error) -> events.add("unlocked"))))
                .isEmpty();
    }

    @Test
    @ExpectedFailure
    void finallyBlockDoesNotRunAfterACrash() {
        assertThat(listEventsUnderCrash((context, events) -> {
                    try {
                        context.incrementCounter("orders");
                    } finally {
                        events.add("unlocked");
                    }
                }))
                .isEmpty();
    }

    private static List<String> listEventsUnderCrash(BiConsumer<CallContext, List<String>> handler) {
        List<String> events = new ArrayList<>();
        new SimulationTarget(simulation -> simulation
                        .addService("shop", 1, context -> {
                            handler.accept(context, events);
                            return "ok";
                        })
                        .setClient(context -> callShop(context, "")))
                .run(new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash-before:shop@1#increment-1"))));
        return events;
    }

    private static String callShop(CallContext context, String input) {
        try {
            return context.call("shop", input, 100);
        } catch (CallFailedException e) {
            return e.getMessage();
        }
    }
}
