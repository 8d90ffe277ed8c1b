package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.replaceOnce;
import static org.ldfi.cli.report.Nights.assertNight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.store.StoreJson;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The counts and failed calls of an accepted finding are compared on the pinned experiments, whichever experiments a night runs. */
@Timeout(240)
class PinnedCountsTest {
    private static final String MESH = """
            version: 2
            entry: {call: orders.create, timeout_ms: 500}
            expect: {counters: {charges: {max: 1}}}
            scopes:
              responses: {max_faults: 1, include: ['drop-response:*/bank.pay@*']}
            services:
              orders: {endpoints: {create: {steps: [{call: bank.pay, attempts: 2, timeout_ms: 100}]}}}
              bank:
                endpoints:
                  pay:
                    steps:
                      - {increment: charges, name: charge}
            """;
    private static final String FEE_STEP = "{increment: charges, name: fee, when: {counter: charges, at_least: 2}}";
    private static final String TRIPLE_MESH = MESH + "          - " + FEE_STEP + "\n";
    private static final String FILM = "{'item': 'film', 'page': '2'}";
    private static final String EPISODE = "{'item': 'episode', 'page': '2'}";
    private static final String PROGRAM = """
            from ldfi_plain import Promises, serve_handlers

            def run_client(context):
                if context.call_instance("pay", "bank.0", 50) == "ok":
                    return "pass"
                return f"charged {%d if context.message['item'] == 'film' else 5} times"

            serve_handlers({"client": run_client, "bank": lambda context: "ok"}, promises=Promises())
            """;

    private Nights nights;

    @BeforeEach
    void createNights(@TempDir Path root) {
        nights = new Nights(root);
    }

    @ParameterizedTest
    @ValueSource(strings = {EPISODE + "\n" + FILM, "{'item': 'book'}"})
    void otherFirstRequestHidesNoCount(String requests) {
        Run monday = nights.runMesh(MESH, nights.createRequestsOption(FILM, EPISODE));
        nights.acceptFindings(monday.path());
        String sample = nights.createRequestsOption(requests);

        assertNight(nights.runMesh(MESH, sample, "--baseline", monday.path()), ExitCode.OK, "1 ongoing");
        Run worse = nights.runMesh(TRIPLE_MESH, sample, "--baseline", monday.path());

        assertNight(worse, ExitCode.FINDINGS, "1 worse", "charges is 3");
        assertNight(nights.runMesh(TRIPLE_MESH, sample), ExitCode.FINDINGS, "charges is 3");
        execute("compare", monday.path(), worse.path()).assertExitCode(ExitCode.FINDINGS);
        nights.acceptFindings(worse.path());
        assertNight(nights.runMesh(TRIPLE_MESH, sample, "--baseline", monday.path()), ExitCode.OK, "1 ongoing");
    }

    @Test
    void countThatGrowsOnlyForAPinnedAttributeValueIsWorse() {
        nights.acceptFindings(
                nights.runMesh(MESH, nights.createRequestsOption(FILM, EPISODE)).path());
        String mesh = MESH + "          - {when: {attribute: item, in: [episode]}, parallel: [" + FEE_STEP + "]}\n";

        assertNight(
                nights.runMesh(mesh, nights.createRequestsOption("{'item': 'book'}")),
                ExitCode.FINDINGS,
                "charges is 3");
    }

    @Test
    void countOfASetWithOtherFaultIdsIsCompared() {
        nights.acceptFindings(nights.runMesh(MESH).path());
        String[] rename = {"{call: orders.create,", "{call: orders.create, name: order,"};

        assertNight(nights.runMesh(replaceOnce(MESH, rename[0], rename[1])), ExitCode.OK);
        assertNight(nights.runMesh(replaceOnce(TRIPLE_MESH, rename[0], rename[1])), ExitCode.FINDINGS, "charges is 3");
    }

    @Test
    void pinOfAnotherFlowExcusesNoCount() {
        String flows = """
                flows:
                  buy: {entry: {call: orders.create}, expect: {counters: {charges: {max: 1}}}, requests: [{item: film}]}
                  rent: {entry: {call: orders.create}, expect: {counters: {charges: {max: 1}}}, requests: [{item: episode}]}
                """;
        String entry = MESH.substring(MESH.indexOf("entry"), MESH.indexOf("scopes"));
        Run monday = nights.runMesh(replaceOnce(MESH, entry, flows));
        nights.acceptFindings(monday.path().resolve("parts/buy.responses"));

        assertNight(nights.runMesh(replaceOnce(MESH, entry, flows), "--flow=rent"), ExitCode.FINDINGS, "the flow rent");
        nights.acceptFindings(monday.path());
        assertNight(nights.runMesh(replaceOnce(MESH, entry, flows), "--baseline", monday.path()), ExitCode.OK);
        assertNight(
                nights.runMesh(replaceOnce(TRIPLE_MESH, entry, flows), "--baseline", monday.path()), ExitCode.FINDINGS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void otherWorkerCountLeavesAnUnchangedMeshAccepted(boolean hasFormerLockFile) throws IOException {
        String mesh = """
                version: 2
                entry: {name: page, call: web.page, timeout_ms: 5000}
                expect: {max_attempts: {db: 2}}
                requests: [{prices: "on", reviews: "off"}, {prices: "off", reviews: "on"}, {prices: "on", reviews: "on"}]
                services:
                  web:
                    endpoints:
                      page:
                        steps:
                          - {name: prices, call: db.get, timeout_ms: 20, attempts: 3, map: {unavailable: ok}, when: {attribute: prices, in: ["on"]}}
                          - {name: reviews, call: db.get, timeout_ms: 20, attempts: 3, map: {unavailable: ok}, when: {attribute: reviews, in: ["on"]}}
                  db: {endpoints: {get: {}}}
                """;
        Run monday = nights.runMesh(mesh, "--max-faults=1", "--given=outage:db");
        nights.acceptFindings(monday.path());
        if (hasFormerLockFile) {
            revertLockFile();
        }

        assertNight(
                nights.runMesh(mesh, "--max-faults=1", "--given=outage:db", "--workers=4", "--baseline", monday.path()),
                ExitCode.OK,
                "1 ongoing");
    }

    @Test
    void lockFileOfRelease060IsComparedOnItsRequestsOrIsUnproven() throws IOException {
        nights.acceptFindings(
                nights.runMesh(MESH, nights.createRequestsOption(FILM, EPISODE)).path());
        revertLockFile();
        String otherSample = nights.createRequestsOption("{'item': 'book'}");

        assertNight(nights.runMesh(MESH, otherSample), ExitCode.OK);
        assertNight(nights.runMesh(TRIPLE_MESH, nights.createRequestsOption(EPISODE, FILM)), ExitCode.FINDINGS);
        assertNight(nights.runMesh(TRIPLE_MESH, otherSample), ExitCode.INCOMPLETE, "possibly worse");
    }

    @Test
    void lockFileOfRelease060WithAMaskedWordIsCompared() throws IOException {
        String sample = nights.createRequestsOption("{'country': 'AT'}");
        nights.acceptFindings(nights.runMesh(MESH, sample).path());
        revertLockFile();
        Files.writeString(
                LockFile.getPath(nights.getAcceptedFile()),
                nights.readLockFile().replace("at most", "_ most"));

        assertNight(nights.runMesh(MESH, sample), ExitCode.OK);
        assertNight(nights.runMesh(TRIPLE_MESH, sample), ExitCode.FINDINGS, "charges is 3");
    }

    @Test
    void lockFileOfRelease060DoesNotCoverAHigherCountOfOneOfTwoCallers() throws IOException {
        String mesh = """
                version: 2
                entry: {call: orders.create, timeout_ms: 900}
                expect: {counters: {charges: {max: 2}}}
                scopes: {responses: {max_faults: 1, include: ['drop-response:*/bank.pay@*']}}
                services:
                  orders: {endpoints: {create: {steps: [{call: a.go, timeout_ms: 400}, %s{call: b.go, timeout_ms: 400}]}}}
                  a: {endpoints: {go: {steps: [{call: bank.pay, attempts: 2, timeout_ms: 100}]}}}
                  b: {endpoints: {go: {steps: [{call: bank.pay, attempts: 2, timeout_ms: 100}]}}}
                  bank: {endpoints: {pay: {steps: [{increment: charges, name: charge}]}}}
                """;
        nights.acceptFindings(nights.runMesh(mesh.formatted("")).path());
        revertLockFile();

        assertNight(nights.runMesh(mesh.formatted("")), ExitCode.OK);
        assertNight(nights.runMesh(mesh.formatted(FEE_STEP + ", ")), ExitCode.INCOMPLETE, "charges is 4");
    }

    @Test
    void lockFileOfRelease060IgnoresANewCallAboveTheCaller() throws IOException {
        nights.acceptFindings(nights.runMesh(MESH).path());
        revertLockFile();
        String mesh = replaceOnce(MESH, "{call: orders.create,", "{call: edge.post,")
                + "  edge: {endpoints: {post: {steps: [{call: orders.create, timeout_ms: 400}]}}}\n";

        assertNight(nights.runMesh(mesh), ExitCode.OK);
    }

    @Test
    void requestThatPassedInThePinnedNightNeedsAPinnedCount() {
        String program = replaceOnce(PROGRAM, "== \"ok\":", "== \"ok\" or context.message['item'] == '%s':");
        Object[] options = {nights.createRequestsOption(FILM, EPISODE), "--max-faults=1"};
        nights.acceptFindings(
                nights.runProgram(program.formatted("episode", 2), options).path());

        assertNight(nights.runProgram(program.formatted("episode", 2), options), ExitCode.OK);
        assertNight(nights.runProgram(PROGRAM.formatted(2).replace("else 5", "else 2"), options), ExitCode.OK);
        assertNight(nights.runProgram(PROGRAM.formatted(2), options), ExitCode.FINDINGS, "charged 5 times");
    }

    @Test
    void requestOfAMeshThatPassedInThePinnedNightNeedsAPinnedCount() {
        String sample = nights.createRequestsOption(FILM, EPISODE);
        nights.acceptFindings(nights.runMesh(
                        replaceOnce(MESH, "name: charge}", "name: charge, when: {attribute: item, in: [film]}}"),
                        sample)
                .path());

        assertNight(nights.runMesh(MESH, sample), ExitCode.OK);
        assertNight(nights.runMesh(addFee("item", "episode"), sample), ExitCode.FINDINGS, "charges is 3");
    }

    /** That release did not store the requests that passed. */
    @Test
    void lockFileOfRelease060DoesNotCoverAHigherCountOfARequestThatPassed() throws IOException {
        String sample = nights.createRequestsOption(FILM, EPISODE);
        String mesh = replaceOnce(MESH, "name: charge}", "name: charge, when: {attribute: item, in: [film]}}");
        nights.acceptFindings(nights.runMesh(mesh, sample).path());
        revertLockFile();

        Run night = nights.runMesh(addFee("item", "episode"), sample);

        assertNight(night, ExitCode.INCOMPLETE, "charges is 3", "ldfi accept");
        assertNight(nights.runMesh(mesh, sample), ExitCode.OK);
        assertNight(nights.runMesh(MESH, sample), ExitCode.OK);
        assertNight(
                nights.runMesh(
                        addFee("item", "episode"), nights.createRequestsOption(FILM, EPISODE, "{'item': 'book'}")),
                ExitCode.INCOMPLETE);
        nights.acceptFindings(night.path());
        assertNight(nights.runMesh(addFee("item", "episode"), sample), ExitCode.OK);
    }

    @Test
    void lockFileOfRelease060DoesNotCoverAHigherCountOfARequestThatPassedACommand() throws IOException {
        String program = replaceOnce(PROGRAM, "== \"ok\":", "== \"ok\" or context.message['item'] == 'episode':");
        Object[] options = {nights.createRequestsOption(FILM, EPISODE), "--max-faults=1"};
        nights.acceptFindings(nights.runProgram(program.formatted(2), options).path());
        revertLockFile();

        assertNight(nights.runProgram(program.formatted(2), options), ExitCode.OK);
        assertNight(nights.runProgram(PROGRAM.formatted(2), options), ExitCode.INCOMPLETE, "charged 5 times");
    }

    @Test
    void newConditionOnACredentialHidesNoCount() {
        String sample = nights.createRequestsOption("{'session': 'guest'}");
        nights.acceptFindings(nights.runMesh(MESH, sample).path());

        assertNight(nights.runMesh(addFee("session", "guest"), sample), ExitCode.FINDINGS, "charges is 3");
    }

    @Test
    void otherCredentialLeavesAnUnchangedMeshAccepted() {
        String mesh = addFee("session", "guest");
        nights.acceptFindings(nights.runMesh(mesh, nights.createRequestsOption("{'session': 'member'}"))
                .path());

        assertNight(nights.runMesh(mesh, nights.createRequestsOption("{'session': 'guest'}")), ExitCode.OK);
    }

    @ParameterizedTest
    @ValueSource(strings = {"film", "episode"})
    void acceptanceFromAnotherSampleHidesNoCount(String item) {
        nights.acceptFindings(
                nights.runMesh(MESH, nights.createRequestsOption(FILM)).path());
        nights.acceptFindings(
                nights.runMesh(MESH, nights.createRequestsOption(EPISODE)).path());
        String sample = nights.createRequestsOption(item.equals("film") ? FILM : EPISODE);

        Run worse = nights.runMesh(addFee("item", item), sample);

        assertNight(worse, ExitCode.FINDINGS, "charges is 3");
        nights.acceptFindings(worse.path());
        assertNight(nights.runMesh(addFee("item", item), sample), ExitCode.OK);
    }

    @Test
    void namedStepWithAnotherCalleeIsWorse() {
        String mesh = replaceOnce(MESH, "{call: bank.pay,", "{name: pay, call: bank.pay,")
                .replace("*/bank.pay@", "*/pay@");
        nights.acceptFindings(nights.runMesh(mesh).path());

        assertNight(nights.runMesh(mesh.replace("bank", "wallet")), ExitCode.FINDINGS, "orders.create -> wallet.pay");
    }

    @Test
    void pinOfAScopeWithoutCallsHidesNoOtherCallee() {
        String mesh = """
                version: 2
                entry: {call: orders.create, timeout_ms: 50000}
                expect: {counters: {charges: {max: 1}}}
                scopes:
                  responses: {max_faults: 1, include: ['drop-response:*/pay@*']}
                  delays: {max_faults: 1, fault_kinds: [service-delay], include: ['*:bank']}
                services:
                  orders:
                    endpoints:
                      create:
                        steps:
                          - {name: pay, call: %s.pay, attempts: 2, timeout_ms: 100, map: {timeout: degraded}}
                          - {call: bank.balance, map: {timeout: degraded}}
                  bank: {endpoints: {pay: {steps: [{increment: charges}]}, balance: {}}}
                  wallet: {endpoints: {pay: {steps: [{increment: charges}]}}}
                """;
        nights.acceptFindings(nights.runMesh(mesh.formatted("bank")).path());

        assertNight(nights.runMesh(mesh.formatted("bank")), ExitCode.OK);
        assertNight(nights.runMesh(mesh.formatted("wallet")), ExitCode.FINDINGS, "orders.create -> wallet.pay");
    }

    @Test
    void acceptedFailureAndAcceptedCounterDoNotCoverAHigherCountInThatFailure() {
        String mesh = """
                version: 2
                entry: {call: orders.create, timeout_ms: 500}
                expect: {counters: {charges: {max: 1}}}
                scopes: {responses: {max_faults: 1, include: ['drop-response:*/bank.pay@*', 'drop-request:*/stock.reserve@*']}}
                services:
                  orders:
                    endpoints:
                      create:
                        steps:
                          - {call: billing.sweep, deadline_ms: 0, map: {timeout: ok}}
                          - {call: bank.pay, attempts: 2, timeout_ms: 100}
                          - {call: stock.reserve, timeout_ms: 50}
                          - {increment: done}
                  bank: {endpoints: {pay: {steps: [{increment: charges}]}}}
                  stock: {endpoints: {reserve: {}}}
                  billing: {endpoints: {sweep: {latency_ms: 300, steps: [%s]}}}
                """;
        String fees =
                "{when: {counter: done, below: 1}, parallel: [{increment: charges, name: a}, {increment: charges, name: b}]}";
        nights.acceptFindings(nights.runMesh(mesh.formatted("")).path());

        assertNight(nights.runMesh(mesh.formatted(fees)), ExitCode.FINDINGS, "charges is 3");
        for (String sample : new String[] {"--seed=0,1,2", nights.createRequestsOption("{}", FILM)}) {
            assertNight(nights.runMesh(mesh.formatted(""), sample), ExitCode.OK);
            assertNight(nights.runMesh(mesh.formatted(fees), sample), ExitCode.FINDINGS, "charges is 3");
        }
    }

    @Test
    void secondAcceptedCounterHidesNoHigherCount() {
        String mesh = """
                version: 2
                entry: {call: orders.create, timeout_ms: 500}
                expect: {counters: {charges: {max: 1}, emails: {max: 1}}}
                scopes: {responses: {max_faults: 1, include: ['drop-response:*/bank.pay@*', 'drop-response:*/mail.send@*']}}
                services:
                  orders:
                    endpoints:
                      create:
                        steps: [{call: bank.pay, attempts: 2, timeout_ms: 100}, {call: mail.send, attempts: 2, timeout_ms: 100}%s]
                  bank: {endpoints: {pay: {steps: [{increment: charges}]}}}
                  mail: {endpoints: {send: {steps: [{increment: emails}]}}}
                """;
        String repair =
                ", {when: {counter: charges, at_least: 2}, parallel: [{increment: charges, name: a}, {increment: emails, name: b}]}";
        nights.acceptFindings(nights.runMesh(mesh.formatted("")).path());

        assertNight(nights.runMesh(mesh.formatted(repair)), ExitCode.FINDINGS, "charges is 3");
    }

    private static String addFee(String attribute, String value) {
        return MESH + "          - {when: {attribute: " + attribute + ", in: [" + value + "]}, parallel: [" + FEE_STEP
                + "]}\n";
    }

    /** Removes the keys that release 0.7.0 has added. */
    private void revertLockFile() throws IOException {
        JsonNode lock = StoreJson.MAPPER.readTree(nights.readLockFile());
        for (String key :
                "counter_finding_ids experiment part seeds request_keys partial_request_keys links started_at untraced_runs"
                        .split(" ")) {
            lock.findParents(key).forEach(parent -> ((ObjectNode) parent).remove(key));
        }
        Files.writeString(LockFile.getPath(nights.getAcceptedFile()), lock.toString());
    }

    @Test
    void commandRunsThePinnedRequestAgainOnEveryLaterNight() {
        Run monday = nights.runProgram(PROGRAM.formatted(2), nights.createRequestsOption(FILM), "--max-faults=1");
        nights.acceptFindings(monday.path());
        String sample = nights.createRequestsOption(EPISODE);

        Run tuesday = nights.runProgram(PROGRAM.formatted(2), sample, "--max-faults=1", "--baseline", monday.path());
        Run wednesday = nights.runProgram(PROGRAM.formatted(3), sample, "--max-faults=1", "--baseline", tuesday.path());

        assertNight(tuesday, ExitCode.OK, "1 ongoing");
        assertNight(wednesday, ExitCode.FINDINGS, "1 worse", "charged 3 times");
        execute("report", tuesday.path()).assertExitCode(ExitCode.OK);
        execute("report", wednesday.path()).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void unpinnedCountIsUnprovenIfThePinnedRequestIsUnknown() {
        nights.acceptFindings(
                nights.runProgram(PROGRAM.formatted(2), nights.createRequestsOption(FILM), "--max-faults=1")
                        .path());

        Run night = nights.runProgram(PROGRAM.formatted(2), nights.createRequestsOption(EPISODE), "--max-faults=1");

        assertNight(night, ExitCode.INCOMPLETE, "possibly worse", "charged 5 times", "ldfi accept");
        assertThat(night.path().resolve("junit.xml"))
                .content()
                .contains("<error")
                .doesNotContain("<skipped");
    }

    @Test
    void brokenFallbackIsComparedOnThePinnedRequest() {
        String program = """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    if context.call_instance("cache", "cache.0", 50) == "ok":
                        return "pass"
                    for name in ["pricing"] + (%s if context.message["item"] == "film" else ["stock"]):
                        context.call_instance(name, name + ".0", 50)
                    return "no page"

                serve_handlers({"client": run_client, "cache": lambda _: "ok", "pricing": lambda _: "error", "stock": lambda _: "error"})
                """;
        Run monday = nights.runProgram(program.formatted("[]"), nights.createRequestsOption(FILM), "--max-faults=1");
        nights.acceptFindings(monday.path());
        Object[] options = {nights.createRequestsOption(EPISODE), "--max-faults=1", "--baseline", monday.path()};

        assertNight(nights.runProgram(program.formatted("[]"), options), ExitCode.OK, "1 ongoing");
        assertNight(nights.runProgram(program.formatted("['stock']"), options), ExitCode.FINDINGS, "stock -> error");
    }

    /** The pinned example has the crash, under which the fallback does not run. */
    @Test
    void fallbackThatBreaksOnlyUnderAnotherPinnedSetIsNotCovered() {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    result = context.call_instance("cache", "cache.0", %d)
                    if result == "timeout":
                        context.call_instance("stock", "stock.0", 50)
                    return "pass" if result == "ok" else "no page"

                serve_handlers({"client": run_client, "cache": lambda _: "ok", "stock": lambda _: "%s"})
                """;
        nights.acceptFindings(
                nights.runProgram(program.formatted(50, "ok"), "--max-faults=1").path());

        assertNight(nights.runProgram(program.formatted(60, "ok"), "--max-faults=1"), ExitCode.OK);
        Run broken = nights.runProgram(program.formatted(50, "error"), "--max-faults=1");
        assertNight(broken, ExitCode.INCOMPLETE, "stock -> error");
        nights.acceptFindings(broken.path());
        assertNight(nights.runProgram(program.formatted(50, "error"), "--max-faults=1"), ExitCode.OK);
    }

    @Test
    void brokenFallbackOfTheThirtiethFindingIsCompared() {
        String program = """
                from ldfi_plain import serve_handlers

                NAMES = [f"page{first}{second}" for first in "abcdef" for second in "abcde"]

                def run_client(context):
                    for name in NAMES:
                        if context.call_instance(name, name + ".0", 50) != "ok":
                            name == NAMES[-1] and context.call_instance("stock", "stock.0", 50)
                            return "no page"
                    return "pass"

                serve_handlers({"client": run_client, "stock": lambda _: "%s", **{name: lambda _: "ok" for name in NAMES}})
                """;
        Object[] options = {"--max-faults=1", "--fault-kinds=crash", "--search=whole-run"};
        Run monday = nights.runProgram(program.formatted("ok"), options);
        monday.readProblems().forEach(problem -> nights.acceptId(monday.path(), problem.id()));

        assertNight(nights.runProgram(program.formatted("error"), options), ExitCode.FINDINGS, "stock -> error");
    }

    @Test
    void lockFileHoldsNoAttributeValue() {
        String sample = nights.createRequestsOption("{'item': 'film', 'pw': 'swordfish', 'email': 'ann@example.com'}");

        nights.acceptFindings(nights.runMesh(MESH, sample).path());
        nights.acceptFindings(nights.runProgram(PROGRAM.formatted(2), sample, "--max-faults=1")
                .path());

        assertThat(nights.readLockFile())
                .contains("charges is 2", "charged 2 times")
                .doesNotContain("swordfish", "ann@", "film");
    }
}
