package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.Stub;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** No campaign on a target command passes on evidence that the target has contradicted, or on a promise that its user did not make. */
@Timeout(240)
class TargetEvidenceTest {
    /** A payment with a retry, which one fault cannot fail. The tests add a main program. */
    private static final String SHOP = """
            import json, sys, time
            from ldfi_target import Encoder, Span, compute_effects, serve_experiments, write_answer

            def run_request(faults, attempt_count=2):
                root = Span("internal", "run", 0).set_result("not paid", 0)
                for index in range(attempt_count):
                    attempt = root.add_child("rpc", f"pay@{index + 1}", 0, instance=f"bank.{index}")
                    effects = compute_effects(faults, attempt, attempt.name)
                    if not effects.drops_request and not effects.injected_result:
                        attempt.add_child("internal", "handler", 0)
                    is_lost = effects.drops_request or effects.drops_response
                    attempt.result = "timeout" if is_lost else effects.injected_result or "ok"
                    if attempt.result == "ok":
                        return root.set_result("pass", 0)
                return root

            def write_run(message, root):
                encoder = Encoder()
                spans = [encoder.encode_span(span, parent) for span, parent in root.walk_tree()]
                outcome = "pass" if root.result == "pass" else "fail"
                write_answer({"id": message["id"], "outcome": outcome, "reason": root.result, "spans": spans})

            """;

    @TempDir
    Path directory;

    /** Whichever order the experiments have, one of these faults is in the last that its process answers. */
    @ParameterizedTest
    @CsvSource({"crash:bank.0, 1", "drop-request:pay@1, 1", "drop-response:pay@1, 1", "drop-response:pay@1, 4"})
    void secondAnswerThatDisagreesLeavesNoVerdict(String fault, String workerCount) throws IOException {
        CommandResult result = runCampaign("""
                for message in map(json.loads, sys.stdin):
                    root = run_request(message["faults"])
                    write_run(message, root)
                    if "%s" in message["faults"]:
                        time.sleep(0.1)
                        write_run(message, root.set_result("charged twice", 0))
                """.formatted(fault), "--workers", workerCount);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(joinLines(result))
                .contains("the fault set [" + fault + "] with 'pass'", "'fail' (charged twice)", "[second-answer]");
    }

    /** The process then exits, answers the next experiment on the same line, or ignores the end of its input. */
    @ParameterizedTest
    @CsvSource({
        "crash:bank.0, break, pass",
        "crash:bank.0, pass, time.sleep(600)",
        "drop-request:pay@1, pass, time.sleep(600)",
        "drop-response:pay@1, pass, time.sleep(600)"
    })
    void secondAnswerWithoutALineFeedLeavesNoVerdict(String fault, String afterAnswer, String afterInput)
            throws IOException {
        CommandResult result = runCampaign("""
                    for message in map(json.loads, sys.stdin):
                        write_run(message, run_request(message["faults"]))
                        if "%s" in message["faults"]:
                            print(json.dumps({"id": message["id"], "outcome": "fail", "spans": []}), end="", flush=True)
                            %s
                    %s
                    """.formatted(fault, afterAnswer, afterInput), "--workers", "1");

        assertThat(joinLines(result.assertExitCode(ExitCode.INCOMPLETE))).contains("[second-answer]");
    }

    @Test
    void strayLineHidesNoSecondAnswer() throws IOException {
        CommandResult result = runCampaign("""
                for message in map(json.loads, sys.stdin):
                    root = run_request(message["faults"])
                    write_run(message, root)
                    if "crash:bank.0" in message["faults"]:
                        print("checking the ledger", flush=True)
                        write_run(message, root.set_result("charged twice", 0))
                """, "--workers", "1");

        assertThat(joinLines(result.assertExitCode(ExitCode.INCOMPLETE))).contains("[second-answer]");
    }

    @Test
    void copyOfAnAnswerChangesNoVerdictAndIsNamed() throws IOException {
        CommandResult result = runCampaign("""
                for message in map(json.loads, sys.stdin):
                    for _ in range(2):
                        write_run(message, run_request(message["faults"]))
                """, "--workers", "1");

        assertThat(result.exitCode()).isEqualTo(ExitCode.OK);
        assertThat(joinLines(result)).contains("passed in a new process", "the id of another experiment");
    }

    /** The run without faults stores the receipt that each retry needs. No attempt is hidden. */
    @ParameterizedTest
    @CsvSource({"pass, 3, after other experiments", "receipts.clear(), 1, no receipt"})
    void passThatRestsOnAnEarlierExperimentGivesNoPassingVerdict(String reset, int exitCode, String expectedText)
            throws IOException {
        CommandResult result = runCampaign("""
                receipts = set()
                for message in map(json.loads, sys.stdin):
                    %s
                    root = run_request(message["faults"])
                    if len(root.children) == 1:
                        receipts.add("book")
                    write_run(message, root if receipts else root.set_result("no receipt", 0))
                """.formatted(reset), "--workers", "1");

        assertThat(joinLines(result.assertExitCode(exitCode))).contains(expectedText);
    }

    /** The faulted run either gets a new process and fails, or contradicts its repeat. */
    @Test
    void slowPassThatRestsOnAnEarlierExperimentGivesNoPassingVerdict() throws IOException {
        CommandResult result = runCampaign("""
                receipts = set()
                for message in map(json.loads, sys.stdin):
                    root = run_request(message["faults"])
                    if len(root.children) == 1:
                        receipts.add("book")
                    else:
                        time.sleep(1.1)
                    write_run(message, root if receipts else root.set_result("no receipt", 0))
                """, "--workers", "1");

        assertThat(result.exitCode()).isIn(ExitCode.FINDINGS, ExitCode.INCOMPLETE);
        assertThat(joinLines(result)).contains("no receipt");
    }

    @Test
    void lostAttemptOfAFaultLeavesNoVerdict() throws IOException {
        CommandResult result = runCampaign("""
                for message in map(json.loads, sys.stdin):
                    root = run_request(message["faults"])
                    root.children = [attempt for attempt in root.children if attempt.result == "ok"]
                    write_run(message, root)
                """);

        assertThat(result.exitCode()).isEqualTo(ExitCode.INCOMPLETE);
        assertThat(joinLines(result)).contains("the trace has no attempt for its fault");
    }

    @Test
    void libraryDeclaresNoPromiseByDefault() throws IOException {
        Path requests =
                Files.writeString(directory.resolve("requests.jsonl"), "{\"card\": \"visa\"}\n{\"card\": \"gift\"}\n");

        CommandResult result = runCampaign("""
                serve_experiments(lambda run: run_request(run.faults, 1 if run.request["card"] == "gift" else 2))
                """, "--requests", requests.toString(), "--audit", "0");

        assertThat(result.exitCode()).isEqualTo(ExitCode.FINDINGS);
        assertThat(joinLines(result)).contains("not marked as structured").doesNotContain("attributes_traced");
    }

    /** No run makes a refund, and the client tests its budget itself, so that assertion is no misspelling. */
    @ParameterizedTest
    @CsvSource({
        "charges, charges, charges, 1",
        "charges, chargs, chargs, 3",
        "charges, chargs, charges, 3",
        "budget, refunds, refunds, 0"
    })
    void misspeltCounterOfTheFinalCheckLeavesNoVerdict(
            String addedKey, String checkedKey, String declaredKey, int expectedExitCode) throws IOException {
        CommandResult result = runCampaign("""
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    context.test_counter("spent", "budget", 9)
                    return "pass" if any(context.call_instance("pay", f"bank.{n}", 50) == "ok" for n in range(2)) else "unpaid"

                def check_counts(counts):
                    return "twice" if counts.has_at_least("%2$s", 2) else "pass"

                handlers = {"client": run_client, "bank": lambda context: context.add_to_counter("add", "%1$s") or "ok"}
                serve_handlers(handlers, promises=Promises(["budget", "%1$s"], check_counts, ["%3$s"]))
                """.formatted(addedKey, checkedKey, declaredKey));

        result.assertExitCode(expectedExitCode);
        assertThat(joinLines(result).contains("[unused-counter: chargs]"))
                .isEqualTo(expectedExitCode == ExitCode.INCOMPLETE);
    }

    @Test
    void counterThatAShortCircuitLeavesUnreadOpensNoGap() throws IOException {
        runCampaign("""
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    context.call_instance("pay", "bank.0", 50)
                    return context.add_to_counter("ship", "shipments") or "pass"

                def check_counts(counts):
                    return "both" if counts.has_at_least("refunds", 1) and counts.has_at_least("shipments", 1) else "pass"

                promises = Promises(check=check_counts, checked_state=["refunds", "shipments"])
                serve_handlers({"client": run_client, "bank": lambda _: "ok"}, promises=promises)
                """).assertExitCode(ExitCode.OK);
    }

    @Test
    void counterThatOnlyAProbeIncrementsOpensNoGap() throws IOException, TargetException {
        Path script = Files.writeString(directory.resolve("refund.py"), """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    is_paid = context.call_instance("pay", "bank.0", 50) == "ok"
                    return context.add_to_counter("add", "views" if is_paid else "refunds") or "pass"

                def check_counts(counts):
                    return "twice" if counts.has_at_least("refunds", 2) else "pass"

                serve_handlers({"client": run_client, "bank": lambda _: "ok"}, promises=Promises(["views", "refunds"], check_counts, ["refunds"]))
                """);
        StandaloneContext campaign = new StandaloneContext(List.of(Request.EMPTY));
        try (TargetFactory factory = TargetSpec.Command.of(formatCommand(script), Duration.ofMinutes(2))
                        .createFactory();
                Target target = factory.openTarget()) {
            factory.joinCampaign(campaign);
            target.run(new Experiment(1, Request.EMPTY, FaultSet.EMPTY));
            assertThat(campaign.listOpenGaps()).hasSize(1);

            Invocation refused = Invocation.ofWholeRun(Request.EMPTY, FaultSet.EMPTY, Map.of("pay@1", Stub.REFUSAL));
            target.runProbe(new Probe(1, List.of(new Probe.Session(refused, null))));

            assertThat(campaign.listOpenGaps()).isEmpty();
        }
    }

    private static String formatCommand(Path script) {
        return "PYTHONPATH='%s' python3 -B '%s'".formatted(Examples.findFile("targets"), script);
    }

    private CommandResult runCampaign(String mainProgram, String... options) throws IOException {
        Path script = Files.writeString(directory.resolve("shop.py"), SHOP + mainProgram);
        String command = formatCommand(script);
        return runLdfi(Stream.concat(
                        Stream.of(
                                "run",
                                "--target-command",
                                command,
                                "--max-faults",
                                "1",
                                "--output",
                                directory.resolve("output").toString()),
                        Stream.of(options))
                .toArray());
    }

    private static String joinLines(CommandResult result) {
        return (result.out() + result.err()).replaceAll("\\s+", " ");
    }
}
