package org.ldfi.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.github.resilience4j.bulkhead.Bulkhead;
import io.github.resilience4j.retry.Retry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.api.LocalCampaign;
import org.ldfi.api.LocalResult;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultFilter;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;

class CallContextTest {
    private static final Experiment NO_FAULTS = new Experiment(1, Request.EMPTY, FaultSet.of());

    /** Each step fails, except {@code success}. {@code unrelated} is a branch that calls no service. */
    @ParameterizedTest
    @CsvSource({
        "branch call, 0 1",
        "call branch, 0 1",
        "call branch call, 0 1 2",
        "branch call branch, 0 1 2",
        "success branch branch, 0 1 2",
        "call unrelated call, 0 1",
        "call unrelated branch, 0 1",
        "branch unrelated unrelated branch, 0 1",
        "branch indirect indirect, 0 1 2",
        "parallel:delayed:error call, 0 0 1",
        "parallel:guarded:guarded:delayed, 0 1 2",
        "catching catching call, 0 1 2",
        "parallel:ok:ok call, 0 1 2",
        "parallel:error:ok call, 0 1 1",
        "parallel:ok:error call, 0 1 2",
        "call parallel:ok:ok:ok, 0 1 2 0"
    })
    void eachAttemptGoesToTheNextReplica(String steps, String expectedIndexes) {
        List<String> indexes = new ArrayList<>();
        new SimulationTarget(simulation -> {
                    List<Handler> replicas = new ArrayList<>();
                    simulation.addStatefulService("bank", 3, () -> {
                        String index = String.valueOf(replicas.size());
                        replicas.add(context -> indexes.add(index) ? context.getInput() : "");
                        return replicas.get(replicas.size() - 1);
                    });
                    simulation.setClient(context -> {
                        List.of(steps.split(" ")).forEach(step -> performStep(context, step));
                        return "ok";
                    });
                })
                .replayExperiment(NO_FAULTS);

        assertThat(String.join(" ", indexes)).isEqualTo(expectedIndexes);
    }

    /** A branch that a crash prevents must not change the replicas of the others, since the search predicts those. */
    @Test
    void crashBeforeABranchKeepsThePredictions() {
        Handler read = context -> context.call("database", 10);
        Handler delayedRead = context -> {
            context.sleep(1);
            return read.handle(context);
        };
        LocalResult result = new LocalCampaign(() -> new SimulationTarget(simulation -> simulation
                        .addService("database", 3, context -> "ok")
                        .addService(
                                "shop",
                                3,
                                context -> context.runParallel(delayedRead, read, read, read)
                                                .contains("ok")
                                        ? "ok"
                                        : "error")
                        .setClient(
                                context -> Retry.ofDefaults("shop").executeSupplier(() -> context.call("shop", 100)))))
                .setFilter(new FaultFilter(List.of(FaultKind.CRASH, FaultKind.CRASH_BEFORE), List.of(), List.of()))
                .setMaxFaults(2)
                .run();

        assertThat(result.verdict()).as("%s", result).isEqualTo(LocalResult.Verdict.NO_BUG);
        assertThat(result.notices()).isEmpty();
    }

    @Test
    void largestTimeoutDoesNotOverflow() {
        Handler call = context -> context.call("bank", Long.MAX_VALUE);
        LocalResult result = runCampaign(simulation -> simulation
                .addService("bank", 2, context -> "ok")
                .setClient(context -> {
                    context.sleep(1);
                    try {
                        return context.runWithDeadline(Long.MAX_VALUE, call);
                    } catch (CallFailedException e) {
                        return call.handle(context);
                    }
                }));

        assertThat(result.verdict()).as("%s", result).isEqualTo(LocalResult.Verdict.NO_BUG);
    }

    @Test
    void futureThrowsTheExceptionOfItsBranch() {
        LocalResult result = runCampaign(simulation -> simulation
                .addService("bank", 2, context -> "ok")
                .setClient(context -> {
                    try {
                        return context.startBranch(CallContextTest::sendCharge).get(1, TimeUnit.SECONDS);
                    } catch (ExecutionException e) {
                        assertThat(e.getCause()).isInstanceOf(IOException.class);
                        assertThat(e.getCause().getMessage()).isEqualTo("unavailable");
                        return context.startBranch(CallContextTest::sendCharge).get();
                    }
                }));

        assertThat(result.notices()).isEmpty();
        assertThat(result.failingSets().streamSets().map(set -> set.faults().toString()))
                .containsExactlyInAnyOrder("drop-request:bank.deadline1@1", "drop-response:bank.deadline1@1");
    }

    @Test
    void laterMaximumDoesNotReplaceAStricterOne() {
        SimulationTarget target = new SimulationTarget(simulation -> simulation
                .assertAtMost("charges", 0)
                .assertAtMost("charges", 5)
                .setClient(context -> {
                    context.incrementCounter("charges");
                    return "ok";
                }));

        assertThat(target.run(NO_FAULTS).reason()).contains("exceeds 0");
    }

    @Test
    void reasonOmitsAMessageThatCompiledCodeDrops() {
        SimulationTarget target = new SimulationTarget(simulation -> simulation.setClient(
                context -> String.valueOf(1 / context.getInput().length())));

        assertThat(target.run(NO_FAULTS).reason()).isEqualTo("ArithmeticException");
    }

    private static String sendCharge(CallContext context) throws IOException {
        try {
            return context.call("bank", 50);
        } catch (CallFailedException e) {
            throw new IOException(e.getMessage());
        }
    }

    private static void performStep(CallContext context, String step) {
        try {
            List<String> words = List.of(step.split(":"));
            switch (words.get(0)) {
                case "parallel" ->
                    context.runParallel(words.stream()
                            .skip(1)
                            .map(CallContextTest::createBranch)
                            .toArray(Handler[]::new));
                case "indirect" ->
                    context.runWithDeadline(100, branch -> {
                        branch.hasAttribute("plan", "paid");
                        return branch.call("bank", "error", 10);
                    });
                case "catching" ->
                    context.runWithDeadline(100, branch -> {
                        performStep(branch, "call");
                        return "miss";
                    });
                case "branch" -> context.runWithDeadline(100, branch -> branch.call("bank", "error", 10));
                case "unrelated" -> context.runParallel(branch -> "error");
                default -> context.call("bank", step.equals("success") ? "ok" : "error", 10);
            }
        } catch (CallFailedException e) {
            assertThat(e).hasMessage("error");
        }
    }

    private static Handler createBranch(String input) {
        return branch -> {
            branch.sleep(input.equals("delayed") ? 5 : 0);
            if (input.equals("tested")) {
                branch.hasAttribute("plan", "paid");
            }
            return input.equals("guarded")
                    ? Bulkhead.ofDefaults("bank").executeSupplier(() -> branch.call("bank", input, 10))
                    : branch.call("bank", input, 10);
        };
    }

    /** The handler cannot tell these stages from unrelated ones, after which a direct retry must stay where it is. */
    @Test
    @ExpectedFailure
    void indirectRetriesAfterADirectFailureGoToSuccessiveReplicas() {
        eachAttemptGoesToTheNextReplica("call indirect indirect", "0 1 2");
    }

    /** The later branch cannot be predicted from a test that only the earlier one has seen. */
    @Test
    @ExpectedFailure
    void parallelAttemptsAfterATestGoToSuccessiveReplicas() {
        eachAttemptGoesToTheNextReplica("parallel:tested:tested", "0 1");
    }

    private static LocalResult runCampaign(Consumer<Simulation> definition) {
        return new LocalCampaign(() -> new SimulationTarget(definition))
                .setMaxFaults(1)
                .run();
    }
}
