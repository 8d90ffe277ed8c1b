package org.ldfi.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectMethod;

import io.github.resilience4j.circuitbreaker.CallNotPermittedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.simulation.CallFailedException;
import org.ldfi.simulation.Simulation;
import org.ldfi.simulation.SimulationTarget;

class LdfiExtensionTest {
    @LdfiTest(exclude = "crash:license.*")
    void correctedCodePasses(Simulation simulation) {
        definePlayback(simulation, true);
    }

    @Test
    void openBreakerIsFoundAndItsReplayFails() {
        assertThat(runCase("openBreaker").getThrowable().orElseThrow())
                .hasMessageContainingAll(
                        "BUGS FOUND", "thrown: CallNotPermittedException", "replay = \"" + Cases.BREAKER_FAULTS + "\"");
        assertThat(runCase("replayedBreaker").getThrowable().orElseThrow().getSuppressed())
                .hasAtLeastOneElementOfType(CallNotPermittedException.class);
    }

    @Test
    void searchPredictsTheOpenBreaker() {
        LocalResult result = new LocalCampaign(
                        () -> new SimulationTarget(simulation -> definePlayback(simulation, false)))
                .setFilter(new FaultFilter(FaultFilter.DEFAULT.kinds(), List.of(), List.of("crash:license.*")))
                .run();

        assertThat(result.notices()).as("a change to the whole-run search").isEmpty();
        assertThat(result.failingSets()
                        .streamSets()
                        .map(set -> String.join(", ", set.faults().getIds())))
                .contains(Cases.BREAKER_FAULTS);
    }

    @Test
    void passingReplayIsNoPass() {
        assertThat(runCase("replayedPass").getStatus()).isEqualTo(TestExecutionResult.Status.ABORTED);
    }

    @Test
    void misspeltReplayIsAnError() {
        TestExecutionResult result = runCase("misspeltReplay");

        assertThat(result.getStatus()).isEqualTo(TestExecutionResult.Status.FAILED);
        assertThat(result.getThrowable().orElseThrow())
                .hasMessageContainingAll("'drop-response:licence@1'", "did you mean 'drop-response:license@1'");
    }

    @Test
    void differingRunsNameTheFirstDifference() {
        assertThat(runCase("staticState").getThrowable().orElseThrow())
                .hasMessageContainingAll("INCOMPLETE", "run/store@1/handler ended at");
    }

    @Test
    void differingConfirmationNamesTheFirstDifference() {
        AtomicInteger definitionCount = new AtomicInteger();
        SimulationTarget target = new SimulationTarget(simulation -> {
            // The two runs of one experiment agree.
            int experimentIndex = definitionCount.getAndIncrement() / 2;
            simulation.addService("store", 1, context -> "ok").setClient(context -> {
                try {
                    return context.call("store", 10);
                } finally {
                    context.sleep(experimentIndex);
                }
            });
        });
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("crash:store.0")));

        assertThat(target.run(experiment).nondeterminism()).isNull();
        assertThat(target.run(experiment).nondeterminism()).contains("run ended at 2 ms", "run ended at 3 ms");
    }

    @Test
    void fallbackHidesNeitherAnUnknownServiceNorAFailedAssertion() {
        assertThat(runCase("unknownService").getThrowable().orElseThrow())
                .hasMessageContaining("unknown service 'stor'");
        assertThat(runCase("failedAssertion").getThrowable().orElseThrow())
                .hasMessageContainingAll("failed assertions", "no second attempt");
    }

    @Test
    void repeatedChargeIsFoundForItsRequest() {
        assertThat(runCase("repeatedCharge").getThrowable().orElseThrow())
                .hasMessageContainingAll(
                        "'charges' exceeds 1 for request {plan=paid}", "replay = \"drop-response:billing@1\"");
    }

    @Test
    void misspeltCounterIsNoPass() {
        assertThat(runCase("misspeltCounter").getThrowable().orElseThrow())
                .hasMessageContainingAll("[charge]", "[charges]");
    }

    @LdfiTest(maxFaults = 1)
    void counterThatNoRunIncrementsPasses(Simulation simulation) {
        simulation
                .addService("store", 1, context -> "ok")
                .assertAtMost("refunds", 0)
                .setClient(context -> {
                    try {
                        return context.call("store", 10);
                    } catch (CallFailedException exception) {
                        return "ok";
                    }
                });
    }

    @Test
    void eachFaultKindBreaksACallWithoutAFallback() {
        for (String id : List.of(
                "outage:store",
                "partition:front>store",
                "hang:store.0",
                "error:front@1/store@1",
                "service-error:store",
                "service-delay:store",
                "zone-outage:east",
                "host-outage:n1",
                "crash-during:front@1/store@1",
                "crash-before:front@1#call-store-1")) {
            Fault fault = Fault.parse(id);
            LocalResult result = new LocalCampaign(() -> new SimulationTarget(simulation -> simulation
                            .addService("store", 1, context -> "ok")
                            .addService("front", 1, context -> context.call("store", 10))
                            .setZones("store", "east")
                            .setHosts("store", "n1")
                            .setClient(context -> context.call("front", 50))))
                    .setFilter(new FaultFilter(List.of(fault.kind()), List.of(id), List.of()))
                    .run();

            assertThat(result.findings())
                    .extracting(finding -> finding.experiment().faults())
                    .containsExactly(FaultSet.of(fault));
        }
    }

    @Test
    void simulationWithoutCallsIsNoPass() {
        assertThat(runCase("noCalls").getThrowable().orElseThrow()).hasMessageContaining("no injection points");
    }

    private static TestExecutionResult runCase(String methodName) {
        return runCase(Cases.class, methodName);
    }

    static TestExecutionResult runCase(Class<?> testClass, String methodName) {
        return runCases(testClass, methodName).get(0);
    }

    static List<TestExecutionResult> runCases(Class<?> testClass, String methodName) {
        List<TestExecutionResult> results = new ArrayList<>();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectMethod(testClass, methodName, Simulation.class))
                                .build(),
                        new TestExecutionListener() {
                            @Override
                            public void executionFinished(TestIdentifier test, TestExecutionResult result) {
                                results.add(result);
                            }
                        });
        return results;
    }

    private static void definePlayback(Simulation simulation, boolean isCorrected) {
        for (String name : List.of("vault", "standby", "artwork", "ratings")) {
            simulation.addService(name, 4, context -> "ok");
        }
        simulation.addStatefulService("license", 1, () -> {
            PlaybackCode.License license = new PlaybackCode.License(isCorrected);
            return context -> license.issueLicense(context::call);
        });
        simulation.setClient(context -> PlaybackCode.startPlayback(context::call));
    }

    /** Tests that must not pass. Surefire leaves out nested classes. */
    @SuppressWarnings("checkstyle:MethodName")
    static class Cases {
        static final String BREAKER_FAULTS = "crash:vault.0, crash:vault.1, drop-response:license@1";
        private static int runCount;

        @LdfiTest(exclude = "crash:license.*")
        void openBreaker(Simulation simulation) {
            definePlayback(simulation, false);
        }

        @LdfiTest(replay = BREAKER_FAULTS)
        void replayedBreaker(Simulation simulation) {
            definePlayback(simulation, false);
        }

        @LdfiTest(replay = BREAKER_FAULTS)
        void replayedPass(Simulation simulation) {
            definePlayback(simulation, true);
        }

        @LdfiTest(replay = "crash:vault.0, crash:vault.1, drop-response:licence@1")
        void misspeltReplay(Simulation simulation) {
            definePlayback(simulation, false);
        }

        @LdfiTest
        void staticState(Simulation simulation) {
            simulation
                    .addService("store", 1, context -> "run " + runCount++)
                    .setClient(context -> context.call("store", 10));
        }

        @LdfiTest
        void unknownService(Simulation simulation) {
            simulation
                    .addService("store", 1, context -> "ok")
                    .setClient(context -> context.runParallel(branch -> branch.call("stor", 10))
                            .get(0));
        }

        @LdfiTest(maxFaults = 1)
        void failedAssertion(Simulation simulation) {
            List<String> inputs = new ArrayList<>();
            simulation.addService("store", 3, context -> {
                assertThat(inputs).as("no second attempt").isEmpty();
                inputs.add(context.getInput());
                return "ok";
            });
            simulation.setClient(context -> context.runParallel(
                            branch -> PlaybackCode.createRetry(2).executeSupplier(() -> branch.call("store", 10)))
                    .get(0));
        }

        @LdfiTest(
                maxFaults = 1,
                requests = {"plan=free", "plan=paid"})
        void repeatedCharge(Simulation simulation) {
            simulation.assertAtMost("charges", 1).addService("billing", 2, context -> {
                if (context.hasAttribute("plan", "paid")) {
                    context.incrementCounter("charges");
                }
                return "ok";
            });
            simulation.setClient(
                    context -> PlaybackCode.createRetry(2).executeSupplier(() -> context.call("billing", 10)));
        }

        @LdfiTest(maxFaults = 1, faultKinds = "drop-response")
        void misspeltCounter(Simulation simulation) {
            simulation
                    .addService("billing", 1, context -> {
                        context.incrementCounter("charges");
                        return "ok";
                    })
                    .assertAtMost("charge", 1)
                    .setClient(context -> {
                        try {
                            return context.call("billing", 10);
                        } catch (CallFailedException exception) {
                            return context.call("billing", 10);
                        }
                    });
        }

        @LdfiTest
        void noCalls(Simulation simulation) {
            simulation.setClient(context -> "ok");
        }
    }
}
