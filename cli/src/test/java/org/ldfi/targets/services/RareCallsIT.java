package org.ldfi.targets.services;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.model.Evidence;
import org.ldfi.model.Fault;
import org.ldfi.model.Outcome;
import org.ldfi.targets.TargetFactory;

/** Calls that only some requests or some processes make. */
@Execution(ExecutionMode.CONCURRENT)
class RareCallsIT extends HttpTargetTestBase {
    private volatile List<String> targets = List.of();

    @Test
    void theFaultOfACallThatOnlyAnotherProcessSawDoesNotPassAtASimilarCall() throws IOException {
        CommandResult result = resumeCampaign(List.of("a/items?page=1", "a/items?page=2"), List.of("a/items?page=1"));

        assertThat(result.assertExitCode(ExitCode.INCOMPLETE).out()).contains("coverage gap", "a.post.items.page=2");
    }

    @Test
    void theFaultOfACallDoesNotPassAtTheCallThatAnotherProcessMakesInstead() throws IOException {
        resumeCampaign(List.of("a/items?page=2"), List.of("a/items?page=1")).assertExitCode(ExitCode.INCOMPLETE);
    }

    @Test
    void similarCallsPassIfAnotherOfTheirValuesHasChanged() throws IOException {
        resumeCampaign(
                        List.of("a/items?page=1&host=a", "a/items?page=3&host=a"),
                        List.of("a/items?page=1&host=b", "a/items?page=3&host=b"))
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void aRareCallThatEqualsAnEarlierOneBecomesAnInjectionPoint() throws Exception {
        assertRepeatedCallIsOffered(requestNumber -> requestNumber % 6 == 0);
    }

    /** One experiment sends under 100 requests between two restarts. */
    @Test
    void aRepeatedCallThatAnExperimentSeesAtMostTwiceBecomesAnInjectionPoint() throws Exception {
        assertRepeatedCallIsOffered(requestNumber -> requestNumber == 6 || requestNumber == 7 || requestNumber > 100);
    }

    private void assertRepeatedCallIsOffered(IntPredicate repeatsCall) throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            if (Files.deleteIfExists(directory.resolve("started"))) {
                requestCount.set(0);
            }
            services.forwardCall(call, "a/x");
            if (repeatsCall.test(requestCount.incrementAndGet())) {
                services.forwardCall(call, "a/x");
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
        TargetFactory factory = services.createFactory("path: /", FakeServices.RESTART_MARKER_SERVICE);

        runExperiment(factory, "error:a.post.x@1");

        assertThat(runExperiment(factory).notes().otherPoints()).contains(Fault.parse("error:a.post.x@2"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFaultThatFailsOnlyTheRequestsOfACanaryIsAViolation(boolean hasOtherFirstRequest) throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        services.addService("entry", "", call -> {
            if (Files.deleteIfExists(directory.resolve("started"))) {
                requestCount.set(0);
            }
            if (hasOtherFirstRequest && requestCount.get() > 0) {
                services.forwardCall(call, "a/statistics");
            }
            boolean isCanary = requestCount.incrementAndGet() % 10 == 6;
            return services.forwardCall(call, "a/x") != 200 && isCanary ? 500 : 200;
        });
        services.addService("a", "", call -> 200);

        TargetFactory factory = services.createFactory("path: /", FakeServices.RESTART_MARKER_SERVICE);

        // The search confirms a finding by a second experiment.
        for (int count = 0; count < 2; count++) {
            Evidence evidence = runExperiment(factory, "error:a.post.x@1");
            assertThat(evidence.notes().flakiness()).isNull();
            assertThat(judgeEvidence(evidence, "error:a.post.x@1")).isEqualTo(Outcome.VIOLATION);
        }
    }

    /** Interrupts a campaign after its run without faults. The entry service needs only page 2. */
    private CommandResult resumeCampaign(List<String> firstTargets, List<String> laterTargets) throws IOException {
        services.addService("entry", "", call -> {
            for (String target : targets) {
                if (services.forwardCall(call, target) != 200 && target.endsWith("page=2")) {
                    return 500;
                }
            }
            return 200;
        });
        services.addService("a", "", call -> 200);
        Path file = Files.writeString(
                directory.resolve("services.yaml"),
                services.formatServicesFile("{service: entry, path: /}", "repeats: 1\nbuild_id: echo 1\n"));
        targets = firstTargets;
        runCampaign(file, 1).assertExitCode(ExitCode.INCOMPLETE);
        targets = laterTargets;
        return runCampaign(file, 100);
    }

    private CommandResult runCampaign(Path file, int maxExperimentCount) {
        return runLdfi(
                "run",
                "--services",
                file,
                "--max-faults=1",
                "--fault-kinds=error",
                "--max-experiments=" + maxExperimentCount,
                "--output",
                directory.resolve("out"));
    }
}
