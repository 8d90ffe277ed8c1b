package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.model.Outcome;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.problem.ProblemKind;
import org.ldfi.report.store.FindingRecord;

/** Each defect has one finding, whichever search finds it. */
@Timeout(240)
class DistinctDefectsTest {
    /** An optional call can spend the retry budget of the payment. */
    static final String BUDGET_TARGET = """
            from ldfi_plain import Promises, serve_handlers

            def call_with_budget(context, service):
                for index in range(3):
                    if context.call_instance(service, f"{service}.{index}", 20) == "ok":
                        return True
                    if index == 2 or context.test_counter(service + "-is-spent", "retries", 1):
                        return False
                    context.add_to_counter(service + "-spend", "retries")

            def run_client(context):
                call_with_budget(context, "offers")
                result = "pass" if call_with_budget(context, "bank") else "not paid"
                LAST_STEP
                return result

            handlers = {service: lambda context: "ok" for service in ("offers", "bank", "log")}
            serve_handlers({"client": run_client, **handlers}, promises=Promises(state=["retries"]))
            """;

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @ParameterizedTest
    @CsvSource({"structured, guarded", "plain, inferred", "plain, whole-run"})
    void exceededMaximumIsReportedAlthoughTheEntryFails(String evidence, String search) {
        Run run = runSearch("""
                version: 1
                entry: {call: shop.checkout, timeout_ms: 100}
                expect: {counters: {receipts: {min: 1}, charges: {min: 1, max: 1}}}
                services:
                  shop: {endpoints: {checkout: {steps: [{call: bank.pay, attempts: 2, timeout_ms: 100}, {increment: receipts}]}}}
                  bank: {replicas: 2, endpoints: {pay: {steps: [{increment: charges}]}}}
                """, evidence, search);

        assertThat(run.readProblems())
                .filteredOn(Problem::brokenInvariant)
                .extracting(Problem::title)
                .containsExactly("Counter charges ends above its maximum");
    }

    @ParameterizedTest
    @CsvSource({"structured, guarded", "plain, inferred", "plain, whole-run"})
    void eachEndpointAndStepHasOneFindingUnderAnyNameOfItsCallers(String evidence, String search) {
        Run run = runSearch("""
                version: 1
                entry: {call: gateway.route, timeout_ms: 900}
                services:
                  gateway:
                    endpoints:
                      route: {steps: [{call: shop.browse}, {name: again, call: shop.browse}, {call: shop.checkout}]}
                  shop:
                    endpoints:
                      browse: {steps: [{call: encoder.h264, timeout_ms: 10}, {call: encoder.h265, timeout_ms: 10}]}
                      checkout: {steps: [{call: encoder.h264, timeout_ms: 10}]}
                  encoder: {endpoints: {h264: {}, h265: {}}}
                """, evidence, search);

        assertThat(run.readResult().findings())
                .filteredOn(finding -> finding.cause().service().equals("shop"))
                .map(finding -> finding.cause().subject())
                .containsExactlyInAnyOrder("encoder.h264", "encoder.h265", "encoder.h264");
    }

    @ParameterizedTest
    @ValueSource(strings = {"inferred", "whole-run"})
    void exampleHasTheSameCounterCauseInBothSearchesOnPlainEvidence(String search) {
        Run run =
                campaigns.run("out", "examples/example.yaml", "--max-faults=2", "--evidence=plain", "--search", search);

        assertThat(run.readResult().scope().search()).isEqualTo(search);
        assertThat(run.findBySubject("charges").cause().mechanism()).isEqualTo("final count at least 2");
    }

    @Test
    void runWithAFailedCallAndAnExceededMaximumNeedsBothAcceptances() {
        String mesh = """
                version: 1
                entry: {call: shop.checkout, attempts: 2, timeout_ms: 500}
                expect: {counters: {charges: {max: 1}}}
                services:
                  shop: {replicas: 2, endpoints: {checkout: {steps: [{increment: charges}, {call: mail.send, timeout_ms: 10}]}}}
                  mail: {endpoints: {send: {}}}
                """;
        Run run = campaigns.runMesh("out", mesh, "--max-faults=1");
        List<String> ids = run.readProblems().stream().map(Problem::id).toList();

        assertThat(ids)
                .hasSize(2)
                .allSatisfy(id -> execute("report", run.path(), "--accepted", writeAcceptances(List.of(id)))
                        .assertExitCode(ExitCode.FINDINGS));
        execute("report", run.path(), "--accepted", writeAcceptances(ids)).assertExitCode(ExitCode.OK);
    }

    @Test
    void setThatLosesItsSpansIsListedUnderTheFindingOfItsRun() {
        Run run = campaigns.runMesh("out", """
                version: 1
                entry: {call: front.get}
                telemetry:
                  exports: [{services: [front, auth], step: {name: spans, call: collector.ingest}}]
                services:
                  front: {endpoints: {get: {steps: [{call: auth.check, timeout_ms: 50}]}}}
                  collector: {endpoints: {ingest: {steps: [{call: auth.check, timeout_ms: 50}]}}}
                  auth: {endpoints: {check: {steps: [{call: keys.get, timeout_ms: 10}]}}}
                  keys: {endpoints: {get: {}}}
                """, "--fault-kinds=drop-request", "--max-faults=1");

        assertThat(run.readResult().findings())
                .filteredOn(finding -> execute("fault-sets", run.path(), "--finding", finding.id())
                        .out()
                        .contains("drop-request:spans@1/auth.check@1/keys.get@1"))
                .extracting(FindingRecord::kind)
                .containsExactly(Outcome.MISSING_EVIDENCE);
    }

    @Test
    void setThatLosesOtherSpansForAnotherRequestHasAFindingForEach() {
        Run run = campaigns.runMesh("out", """
                version: 1
                entry: {call: front.get}
                telemetry:
                  exports: [{services: [front], step: {call: front.export, attempts: 4, retry_budget: {counter: retries, limit: 3}}}]
                services:
                  front:
                    replicas: 2
                    endpoints:
                      get: {steps: [{increment: retries, when: {attribute: plan, in: [free]}}]}
                      export: {steps: [{call: collector.ingest}]}
                  collector: {endpoints: {ingest: {}}}
                requests: [{plan: paid}, {plan: free}]
                """, "--fault-kinds=partition", "--max-faults=2", "--pack=on");

        assertThat(run.readResult().findings())
                .filteredOn(finding -> finding.faults().toString().equals("partition:front>collector"))
                .extracting(FindingRecord::requestIndex)
                .containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void eachVerdictOfAFinalCheckIsABrokenInvariantAfterAHandledFailure() {
        Run run = runCommand("out", """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    for service in ("bank", "mail"):
                        if context.call_instance(service, service + ".0", 50) != "ok":
                            context.call_instance(service + "-backup", service + ".1", 50)
                    return "pass"

                def create_handler(counter):
                    return lambda context: context.add_to_counter("add", counter) or "ok"

                def check_counts(counts):
                    if counts.has_at_least("charges", 2):
                        return "charged twice"
                    return "sent twice" if counts.has_at_least("letters", 2) else "pass"

                counters = ["charges", "letters"]
                serve_handlers(
                    {"client": run_client, "bank": create_handler("charges"), "mail": create_handler("letters")},
                    promises=Promises(state=counters, check=check_counts, checked_state=counters),
                )
                """, "--max-faults=1", "--search=whole-run");

        assertThat(run.readProblems())
                .extracting(Problem::kind)
                .containsExactly(ProblemKind.FAILED_CHECK, ProblemKind.FAILED_CHECK);
    }

    @Test
    void requiredCallsBeforeOneTrueCounterTestAreTwoFindings() {
        Run run = runCommand("out", """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    context.add_to_counter("lock", "locks")
                    is_done = all(context.call_instance(name, name + ".0", 20) == "ok" for name in ("stock", "bank"))
                    context.test_counter("is-locked", "locks", 1)
                    return "pass" if is_done else "refused"

                serve_handlers({"client": run_client, "stock": lambda _: "ok", "bank": lambda _: "ok"})
                """, "--max-faults=1", "--search=whole-run");

        assertThat(run.readResult().findings())
                .map(finding -> finding.cause().subject())
                .containsExactlyInAnyOrder("stock", "bank");
    }

    /** No single trace shows that the budget ended the payment. With one fault, the finding needs a rerun. */
    @ParameterizedTest
    @CsvSource({"1, true", "2, true", "2, false"})
    void acceptedFindingOfTheInferredSearchIsOngoingInTheWholeRunSearch(int maxFaults, boolean hasLaterCall) {
        String target =
                BUDGET_TARGET.replace("LAST_STEP", hasLaterCall ? "context.call_instance('log', 'log.0', 20)" : "pass");
        Run monday = runCommand("monday", target, "--max-faults=2", "--search=inferred");
        Path accepted = writeAcceptances(List.of(monday.findBySubject("retries").id()));

        Run tuesday = runCommand(
                "tuesday",
                target,
                "--max-faults",
                maxFaults,
                "--search=whole-run",
                "--baseline",
                monday.path(),
                "--accepted",
                accepted);

        assertThat(tuesday.invocation().assertExitCode(ExitCode.OK).out())
                .contains("0 new, 1 ongoing, 0 unknown, 0 resolved");
    }

    @Test
    void malformedLineThatVariesIsAFinding() {
        Run run = runCommand("out", """
                import os
                from ldfi_plain import serve_handlers

                def run_client(context):
                    if context.call_instance("pay", "bank.0", 50) == "unavailable":
                        print(f"worker{os.getpid()} panic: connection refused", flush=True)
                    return "pass"

                serve_handlers({"client": run_client, "bank": lambda context: "ok"})
                """, "--max-faults=1");

        run.invocation().assertExitCode(ExitCode.FINDINGS);
        execute("replay", run.path(), run.findBySubject("target").id()).assertExitCode(ExitCode.OK);
    }

    private Path writeAcceptances(List<String> ids) {
        List<String> entries = ids.stream()
                .map(id -> "{id: " + id + ", reason: Known., owner: shop, expires: 2999-01-01}")
                .toList();
        return campaigns.writeFile("accepted.yaml", "{version: 1, accepted: " + entries + "}");
    }

    private Run runSearch(String mesh, String evidence, String search) {
        Run run = campaigns.runMesh("out", mesh, "--max-faults=1", "--evidence", evidence, "--search", search);
        assertThat(run.readResult().scope().search()).as(run.invocation().out()).isEqualTo(search);
        return run;
    }

    private Run runCommand(String name, String program, Object... options) {
        String command = "PYTHONPATH=examples/targets python3 -B " + campaigns.writeFile(name + ".py", program);
        return campaigns.run(
                name,
                Stream.concat(Stream.of("--target-command", command), Stream.of(options))
                        .toArray());
    }
}
