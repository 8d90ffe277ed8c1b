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
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.lineage.ClientResult;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.FindingRecord;

/** The acceptance of a finding or a problem covers no worse outcome of the same faults. */
@Timeout(240)
class AcceptanceScopeTest {
    static final String RESULT_TARGET = """
            from ldfi_plain import Promises, serve_handlers

            def run_client(context):
                result = context.call_instance("pay", "bank.0", 50)
                return "pass" if result == "ok" else f"%s"

            serve_handlers({"client": run_client, "bank": lambda context: "ok"}, promises=Promises())
            """;

    private static final String CHARGE_TARGET = """
            from ldfi_plain import Promises, serve_handlers

            def run_client(context):
                if context.call_instance("pay", "bank.0", 50) == "ok":
                    return "pass"
                %s
                return "not paid"

            def check_counts(counts):
                return "charged twice" if counts.has_at_least("charges", 2) else "pass"

            serve_handlers(
                {"client": run_client, "bank": lambda context: context.add_to_counter("add", "charges") or "ok"},
                promises=Promises(state=["charges"], check=check_counts, checked_state=["charges"]),
            )
            """;

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole-run", "inferred"})
    void acceptedCleanFailureDoesNotCoverAnotherResultAfterTheSameCall(String search) {
        Run clean = runCommand("clean", RESULT_TARGET.formatted("payment refused"), search);

        Run wrong = runCommand("wrong", RESULT_TARGET.formatted("shipped without payment"), search);

        reportWithAcceptances(wrong, clean).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void acceptedCountOfZeroInAResultDoesNotCoverACountOfTwo() {
        Run lost = runCommand("lost", RESULT_TARGET.formatted("charged 0 times"), "whole-run");

        Run repeated = runCommand("repeated", RESULT_TARGET.formatted("charged 2 times"), "whole-run");

        reportWithAcceptances(repeated, lost).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void indexOfZeroInAResultDoesNotChangeTheId() {
        assertThat(ClientResult.maskResult("charged 2 times on shard 0"))
                .isEqualTo(ClientResult.maskResult("charged 2 times on shard 1"));
    }

    @Test
    void timesIdsAndFaultKindsInAResultDoNotChangeTheId() {
        Run monday = runCommand(
                "monday",
                RESULT_TARGET.formatted("{result} in run 9f3a1c7e-22b0 at 2027-01-09T01:02:03Z (Sat Jan  9)"),
                "whole-run");

        Run tuesday = runCommand(
                "tuesday",
                RESULT_TARGET.formatted("{result} in run abcdefab-c1de at 2027-02-10T11:12:13Z (Wed Feb 10)"),
                "whole-run");

        assertThat(listFindingIds(tuesday)).hasSize(1).isEqualTo(listFindingIds(monday));
    }

    @Test
    void doubleChargeInAFailedRequestHasItsOwnIdInBothSearches() {
        Run clean = runCommand("clean", CHARGE_TARGET.formatted("pass"), "whole-run");
        String program = CHARGE_TARGET.formatted("context.call_instance('retry', 'bank.1', 50)");

        Run wholeRun = runCommand("whole-run", program, "whole-run");
        Run inferred = runCommand("inferred", program, "inferred");

        assertThat(wholeRun.readResult().findings())
                .map(FindingRecord::reason)
                .containsExactlyInAnyOrder("not paid", "not paid; final check: charged twice");
        assertThat(listFindingIds(inferred)).containsExactlyInAnyOrderElementsOf(listFindingIds(wholeRun));
        reportWithAcceptances(wholeRun, clean).assertExitCode(ExitCode.FINDINGS);
        reportWithAcceptances(inferred, clean).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void failureWithoutFaultsNeedsAnEntryOfItsOwn() {
        String mesh = """
                version: 1
                entry: {call: drm.get, timeout_ms: %d}
                services: {drm: {endpoints: {get: {latency_ms: 10}}}}
                """;
        Run monday = campaigns.runMesh("monday", mesh.formatted(50), "--max-faults=1");
        Run tuesday = campaigns.runMesh("tuesday", mesh.formatted(5), "--max-faults=1");

        String output = reportWithAcceptances(tuesday, monday)
                .assertExitCode(ExitCode.FINDINGS)
                .out();

        String id = output.replaceAll("(?s).*add the id (\\w+).*", "$1");
        execute("report", tuesday.path(), "--accepted", writeAcceptances(Stream.of(id)))
                .assertExitCode(ExitCode.OK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--search=guarded",
                "--search=whole-run",
                "--evidence=plain --search=whole-run",
                "--evidence=plain --search=inferred"
            })
    void acceptedExcessOfOneCounterDoesNotCoverThatOfAnother(String options) {
        String mesh = """
                version: 1
                entry: {call: shop.pay, attempts: 2, timeout_ms: 900}
                expect: {counters: {beacons: {max: 1}, charges: {max: 1}}}
                services: {shop: {replicas: 2, endpoints: {pay: {steps: [{increment: beacons}, {increment: charges%s}]}}}}
                """;
        Object[] arguments = ("--max-faults=1 " + options).split(" ");
        Run monday = campaigns.runMesh("monday", mesh.formatted(", when: {counter: charges, below: 1}"), arguments);

        Run tuesday = campaigns.runMesh("tuesday", mesh.formatted(""), arguments);

        reportWithAcceptances(tuesday, monday).assertExitCode(ExitCode.FINDINGS);
        assertThat(tuesday.readProblems()).map(Problem::title).contains("Counter charges ends above its maximum");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--search=whole-run", "--search=inferred", "--time-noise=5"})
    void acceptedExcessInAFailedRequestDoesNotCoverASecondCounterWithPlainEvidence(String option) {
        String mesh = """
                version: 1
                entry: {call: shop.pay, attempts: 2, timeout_ms: 900}
                expect: {counters: {beacons: {max: 1}, charges: {min: 1, max: %d}}}
                services:
                  shop: {endpoints: {pay: {steps: [{increment: beacons}, {increment: charges}, {call: bank.get, timeout_ms: 50}]}}}
                  bank: {endpoints: {get: {}}}
                """;
        Object[] arguments = {"--max-faults=1", "--include=crash:bank.0", "--evidence=plain", option};
        Run monday = campaigns.runMesh("monday", mesh.formatted(2), arguments);

        Run tuesday = campaigns.runMesh("tuesday", mesh.formatted(1), arguments);

        reportWithAcceptances(tuesday, monday).assertExitCode(ExitCode.FINDINGS);
        execute("replay", tuesday.path(), listFindingIds(tuesday).get(0)).assertExitCode(ExitCode.OK);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"--search=guarded", "--evidence=plain --search=whole-run", "--evidence=plain --search=inferred"})
    void acceptedExcessOfOneCounterDoesNotCoverTheMissedMinimumOfAnother(String options) {
        String mesh = """
                version: 1
                entry: {call: shop.pay, timeout_ms: 900}
                expect: {counters: {beacons: {max: 0}, charges: {min: %d, max: 1}}}
                services:
                  shop:
                    endpoints: {pay: {steps: [{call: bank.charge, timeout_ms: 50, fallback: {increment: beacons}}]}}
                  bank: {endpoints: {charge: {steps: [{increment: charges}]}}}
                """;
        Object[] arguments = ("--max-faults=1 --include=crash:bank.0 " + options).split(" ");
        Run monday = campaigns.runMesh("monday", mesh.formatted(0), arguments);

        Run tuesday = campaigns.runMesh("tuesday", mesh.formatted(1), arguments);

        assertThat(reportWithAcceptances(tuesday, monday)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("charges");
    }

    @Test
    void entryForTheFirstOfTwoExceededCountersIsNamedForRenewal() {
        Run run = campaigns.runMesh("out", """
                version: 1
                entry: {call: shop.pay, attempts: 2, timeout_ms: 900}
                expect: {counters: {charges: {max: 1}, receipts: {max: 1}}}
                services: {shop: {replicas: 2, endpoints: {pay: {steps: [{increment: charges}, {increment: receipts}]}}}}
                """, "--max-faults=1");
        // Release 0.3.0 stopped at the first counter, and gave this mesh's finding that id.
        String formerId = "584d9ee767e5";

        CommandResult report = execute("report", run.path(), "--accepted", writeAcceptances(Stream.of(formerId)));

        assertThat(report.assertExitCode(ExitCode.FINDINGS).out())
                .containsIgnoringWhitespaces("renew the entry " + formerId);
    }

    @Test
    void acceptedExitOfTheTargetDoesNotCoverOneUnderTheFaultsOfAnotherCall() {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    for name in ("page", "ledger"):
                        if context.call_instance(name, name + ".0", 50) == "unavailable" and name == "%s":
                            raise SystemExit(1)
                    return "pass"

                serve_handlers({"client": run_client, "page": lambda _: "ok", "ledger": lambda _: "ok"})
                """;
        Run monday = runCommand("monday", program.formatted("page"), "whole-run");

        Run tuesday = runCommand("tuesday", program.formatted("ledger"), "whole-run");

        reportWithAcceptances(tuesday, monday).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void resultThatNoFaultHasCausedIsNoOrigin() {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    results = {name: context.call_instance(name, name + ".0", 50) for name in ("cache", "page", "ledger")}
                    return "pass" if results["%s"] == "ok" else "refused"

                serve_handlers({"client": run_client, "cache": lambda _: "hit", "page": lambda _: "ok", "ledger": lambda _: "ok"})
                """;
        Run monday = runCommand("monday", program.formatted("page"), "whole-run");

        Run tuesday = runCommand("tuesday", program.formatted("ledger"), "whole-run");

        execute(
                        "report",
                        tuesday.path(),
                        "--baseline",
                        monday.path(),
                        "--accepted",
                        writeAcceptances(listFindingIds(monday).stream()))
                .assertExitCode(ExitCode.FINDINGS);
        assertThat(tuesday.readResult().findings())
                .map(finding -> finding.cause().subject())
                .containsExactly("ledger");
    }

    @Test
    void resultOfEveryRunIsNoOriginAfterARecoveredFault() {
        assertThat(listCausesOfLatePayment("lookup(), pay()")).isNotEmpty().doesNotContain("cache");
    }

    /** The trace is that of a call which fails only after a failover. */
    @Test
    @ExpectedFailure
    void resultOfEveryRunIsNoOriginIfItFollowsARecoveredFault() {
        assertThat(listCausesOfLatePayment("pay(), lookup()")).doesNotContain("cache");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            pay(), lookup()                       | The request fails when bank.0 is down | occurs without faults too
            "pass" if pay() == "pass" else lookup() | the handler of cache returns hit      | In cache, let the handler fall back
            """)
    void problemBlamesAResultOnlyIfTheRunWithoutFaultsLacksIt(
            String calls, String expectedTitle, String expectedChange) {
        assertThat(runLatePayment(calls).readProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.title()).contains(expectedTitle);
            assertThat(problem.change()).contains(expectedChange);
        });
    }

    /** Returns the services of the causes, if the client runs {@code calls} and fails because of a failover. */
    private List<String> listCausesOfLatePayment(String calls) {
        return runLatePayment(calls).readResult().findings().stream()
                .map(finding -> finding.cause().service())
                .toList();
    }

    private Run runLatePayment(String calls) {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    def lookup():
                        return context.call_instance("lookup", "cache.0", 50)

                    def pay():
                        if context.call_instance("pay", "bank.0", 50) == "ok":
                            return "pass"
                        context.call_instance("pay", "bank.1", 50)
                        return "paid late"

                    return "pass" if "pass" in [%s] else "paid late"

                serve_handlers({"client": run_client, "cache": lambda _: "hit", "bank": lambda _: "ok"})
                """;
        String command =
                "PYTHONPATH=examples/targets python3 -B " + campaigns.writeFile("late.py", program.formatted(calls));
        return campaigns.run("out", "--target-command", command, "--max-faults=2", "--search=whole-run");
    }

    @Test
    void acceptedVerdictOfAFinalCheckDoesNotCoverAnotherAfterTheSameLastTest() {
        String program = """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    any(context.call_instance("pay", f"bank.{index}", 50) == "ok" for index in range(2))
                    return "pass"

                def serve_bank(context):
                    context.add_to_counter("add", "%s")
                    return "ok"

                def check_counts(counts):
                    charges, emails, refunds = (counts.has_at_least(key, 2) for key in KEYS)
                    return "charged twice" if charges else "sent twice" if emails else "refunded twice" if refunds else "pass"

                KEYS = ["charges", "emails", "refunds"]
                serve_handlers({"client": run_client, "bank": serve_bank}, promises=Promises(KEYS, check_counts, KEYS))
                """;
        Run monday = runCommand("monday", program.formatted("emails"), "inferred");

        Run tuesday = runCommand("tuesday", program.formatted("charges"), "inferred");

        reportWithAcceptances(tuesday, monday).assertExitCode(ExitCode.FINDINGS);
        assertThat(listFindingIds(tuesday))
                .isEqualTo(listFindingIds(runCommand("whole", program.formatted("charges"), "whole-run")));
    }

    @Test
    void acceptedBrokenFallbackOfACommandDoesNotCoverAnother() {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    has_page = any(context.call_instance(name, name + ".0", 50) == "ok" for name in ("cache", "%s"))
                    return "pass" if has_page else "no page"

                serve_handlers({"client": run_client, "cache": lambda _: "ok", "pricing": lambda _: "error", "stock": lambda _: "error"})
                """;
        Run monday = runCommand("monday", program.formatted("pricing"), "whole-run");

        Run tuesday = runCommand("tuesday", program.formatted("stock"), "whole-run");

        reportWithAcceptances(tuesday, monday).assertExitCode(ExitCode.FINDINGS);
    }

    /** Reports {@code run} against {@code baseline}, with all findings and problems of that baseline accepted. */
    private CommandResult reportWithAcceptances(Run run, Run baseline) {
        Path file = writeAcceptances(Stream.concat(
                listFindingIds(baseline).stream(),
                baseline.readProblems().stream().map(Problem::id)));
        return execute("report", run.path(), "--baseline", baseline.path(), "--accepted", file);
    }

    private Path writeAcceptances(Stream<String> ids) {
        List<String> entries = ids.map("{id: '%s', reason: Known., owner: shop, expires: 2999-01-01}"::formatted)
                .toList();
        return campaigns.writeFile("accepted.yaml", "{version: 1, accepted: " + entries + "}");
    }

    private static List<String> listFindingIds(Run run) {
        return run.readResult().findings().stream().map(FindingRecord::id).toList();
    }

    private Run runCommand(String name, String program, String search) {
        String command = "PYTHONPATH=examples/targets python3 -B " + campaigns.writeFile(name + ".py", program);
        Run run = campaigns.run(name, "--target-command", command, "--max-faults=1", "--search", search);
        assertThat(run.readResult().scope().search()).isEqualTo(search);
        return run;
    }
}
