package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.report.store.CampaignDirectory;

/** With {@code --baseline}, the lineage of a service is reused while its digest is unchanged. */
class BaselineReuseTest {
    private static final String MESH = """
            version: 1
            entry: {call: gateway.play, attempts: 3, timeout_ms: 1000}
            services:
              gateway: {replicas: 3, endpoints: {play: {steps: [{call: store.get, attempts: 3, timeout_ms: 100}]}}}
              store: {replicas: 3, endpoints: {get: {steps: [{call: disk.read, attempts: %d, timeout_ms: 9}]}}}
              disk: {replicas: 3, endpoints: {read: {}}}
            """;

    /** The checkout example, whose payment service has the digest of its argument. */
    private static final String TARGET_SCRIPT = """
            import sys
            from checkout import Checkout
            from ldfi_target import serve_experiments
            digests = {"client": "1", "services": {"stock": "1", "discount": "1", "payment": sys.argv[1]}}
            serve_experiments(
                lambda experiment: Checkout(experiment, sys.argv[1] == "idempotent").run_request(),
                promises=["attributes_traced", "endpoint_behavior"],
                digests=digests,
            )
            """;

    @TempDir
    Path directory;

    @Test
    void chainOfMeshesReusesTheUnchangedServicesAndFindsANewDefect() throws IOException {
        Path safeMesh = Files.writeString(directory.resolve("safe.yaml"), MESH.formatted(3));
        Path defectiveMesh = Files.writeString(directory.resolve("defective.yaml"), MESH.formatted(1));
        runCampaign("first", List.of(safeMesh)).assertExitCode(ExitCode.OK);

        CommandResult second = runCampaign("second", List.of(safeMesh, "--baseline", directory.resolve("first")));
        CommandResult third = runCampaign("third", List.of(defectiveMesh, "--baseline", directory.resolve("second")));

        runCampaign("cold", List.of(defectiveMesh)).assertExitCode(ExitCode.FINDINGS);
        second.assertExitCode(ExitCode.OK);
        assertThat(second.out()).contains("4 of 4 digests");
        assertThat(CampaignDirectory.open(directory.resolve("second"))
                        .readResult()
                        .experimentCount())
                .isLessThanOrEqualTo(2);
        assertThat(runLdfi("explain", directory.resolve("second"), "--fault", "drop-request:gateway.play@1")
                        .out())
                .contains("shown by the baseline");
        assertThat(third.out()).contains("3 of 4 digests");
        assertThat(listSets("third")).isNotEmpty().isEqualTo(listSets("cold"));
    }

    @Test
    void commandWithAChangedDigestIsLearnedAgain() throws IOException {
        Path script = Files.writeString(directory.resolve("target.py"), TARGET_SCRIPT);
        String command = "PYTHONPATH='"
                + Examples.findFile("targets/checkout.py").getParent() + "' python3 -B '" + script + "' ";
        runCampaign("first", List.of("--target-command", command + "idempotent"))
                .assertExitCode(ExitCode.OK);

        CommandResult second = runCampaign(
                "second", List.of("--target-command", command + "plain", "--baseline", directory.resolve("first")));

        second.assertExitCode(ExitCode.FINDINGS);
        assertThat(second.out()).contains("3 of 4 digests", "an endpoint behaves alike for every caller");
        assertThat(listSets("second")).contains("drop-response:payment.charge@1");
    }

    /** Only a retry of the payment increments "retries", and a warm start would not run that retry again. */
    @ParameterizedTest
    @CsvSource({"retrys, 3, no run increments", "retries, 0, PASS", "requests, 0, 4 of 4 digests"})
    void warmStartHasTheCoverageGapOfAMisspeltCounter(String assertedCounter, int exitCode, String expectedText)
            throws IOException {
        String formerCounter = assertedCounter.replace("retrys", "retries");
        runCounterCampaign("first", formerCounter, List.of()).assertExitCode(ExitCode.OK);

        CommandResult second =
                runCounterCampaign("second", assertedCounter, List.of("--baseline", directory.resolve("first")));

        assertThat(second.assertExitCode(exitCode).out()).contains(expectedText);
    }

    /** The baseline asserts nothing. The new check concerns only the second request. */
    @ParameterizedTest
    @CsvSource({"retrys, 3, no run increments", "retries, 0, PASS"})
    void warmStartHasTheCoverageGapOfANewAssertionOfALaterRequest(
            String assertedCounter, int exitCode, String expectedText) throws IOException {
        runCounterCampaign("first", "none", List.of()).assertExitCode(ExitCode.OK);

        CommandResult second =
                runCounterCampaign("second", assertedCounter, List.of("--baseline", directory.resolve("first")));

        assertThat(second.assertExitCode(exitCode).out()).contains(expectedText);
    }

    /** Only a member's request asserts the counter, and only a third attempt inside the unchanged discount service increments it. */
    @ParameterizedTest
    @CsvSource({"retrys, 3, no run increments", "retries, 0, PASS"})
    void changedClientHasTheCoverageGapOfItsNewAssertion(String assertedCounter, int exitCode, String expectedText)
            throws IOException {
        Path script = Files.writeString(directory.resolve("target.py"), """
                import json, sys, types
                import ldfi_target
                from checkout import Checkout
                asserted_counters = sys.argv[1:]

                class Shop(Checkout):
                    def run_attempt(self, attempt, handle):
                        def handle_discount(handler):
                            faults = [fault.replace(attempt.name + "/", "") for fault in self.experiment.faults]
                            service = Checkout(types.SimpleNamespace(faults=faults), True)
                            call = service.call_with_retries(handler, 0, "rates.get", handler.start_ms, self.handle_lookup)
                            handler.set_result("ok", call.end_ms)

                        super().run_attempt(attempt, handle_discount if attempt.name.startswith("discount") else handle)

                def write_answer(answer):
                    names = [span["name"] for span in answer["spans"]]
                    answer["asserted_counters"] = asserted_counters * ("discount.get" in names)
                    answer["incremented_counters"] = ["retries"] * ("rates.get@3" in names)
                    print(json.dumps(answer), flush=True)

                ldfi_target.write_answer = write_answer
                ldfi_target.serve_experiments(
                    lambda experiment: Shop(experiment, True).run_request(),
                    promises=["attributes_traced", "endpoint_behavior"],
                    digests={"client": str(asserted_counters), "services": dict.fromkeys(["stock", "discount", "rates", "payment"], "1")},
                )
                """);
        String command = "PYTHONPATH='"
                + Examples.findFile("targets/checkout.py").getParent() + "' python3 -B '" + script + "' ";
        String requests = "--requests="
                + Files.writeString(
                        directory.resolve("requests.jsonl"), "{\"tier\": \"basic\"}\n{\"tier\": \"gold\"}\n");
        runCampaign("first", List.of("--target-command", command, requests, "--pack=off"))
                .assertExitCode(ExitCode.OK);

        CommandResult second = runCampaign(
                "second",
                List.of(
                        "--target-command",
                        command + assertedCounter,
                        requests,
                        "--pack=off",
                        "--baseline",
                        directory.resolve("first")));

        assertThat(second.assertExitCode(exitCode).out()).contains(expectedText);
    }

    private CommandResult runCounterCampaign(String name, String assertedCounter, List<Object> options)
            throws IOException {
        Path script = Files.writeString(
                directory.resolve("target.py"), """
                import json, sys
                import ldfi_target
                asserted_counter = sys.argv.pop()
                requests = []
                sys.stdin = (requests.append(json.loads(line)["request"]) or line for line in sys.stdin)

                def write_answer(answer):
                    has_retry = any(span["name"] == "payment.charge@2" for span in answer["spans"])
                    counters = ["requests"] * (asserted_counter == "requests") + ["retries"] * has_retry
                    asserted_counters = [asserted_counter] if requests[-1]["kind"] == "buy" and asserted_counter != "none" else []
                    print(json.dumps({**answer, "asserted_counters": asserted_counters, "incremented_counters": counters}), flush=True)

                ldfi_target.write_answer = write_answer
                """ + TARGET_SCRIPT.replace("\"attributes_traced\", ", ""));
        String command = "PYTHONPATH='"
                + Examples.findFile("targets/checkout.py").getParent() + "' python3 -B '" + script + "' idempotent ";
        Path requests =
                Files.writeString(directory.resolve("requests.jsonl"), "{\"kind\": \"browse\"}\n{\"kind\": \"buy\"}\n");
        List<Object> arguments =
                new ArrayList<>(List.of("--target-command", command + assertedCounter, "--requests", requests));
        arguments.addAll(options);
        return runCampaign(name, arguments);
    }

    @Test
    void lineageOfAnIncompleteBaselineIsNotReused() throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), MESH.formatted(3));
        runCampaign("first", List.of(mesh, "--max-experiments=1")).assertExitCode(ExitCode.INCOMPLETE);

        CommandResult second = runCampaign("second", List.of(mesh, "--baseline", directory.resolve("first")));

        second.assertExitCode(ExitCode.OK);
        assertThat(second.out()).doesNotContain("digests");
    }

    private CommandResult runCampaign(String name, List<Object> options) {
        List<Object> arguments = new ArrayList<>(
                List.of("run", "--max-faults=2", "--audit=0", "--workers=2", "-o", directory.resolve(name)));
        arguments.addAll(options);
        return runLdfi(arguments.toArray());
    }

    private String listSets(String name) {
        return runLdfi("fault-sets", directory.resolve(name)).out();
    }
}
