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

/** Which fault sets a pin covers, and when that is unproven. */
@Timeout(240)
class PinnedSetsTest {
    private static final String CHARGE_MESH = """
            version: 2
            entry: {call: gateway.checkout, timeout_ms: 2000}
            expect: {counters: {charges: {max: 1}}}
            scopes:
              responses: {max_faults: 1, include: ['drop-response:*/charge@*']}
            services:
              gateway:
                endpoints:
                  checkout:
                    steps:
                      - {call: orders.create, when: {attribute: item, in: [film]}}
                      - {call: orders.give, when: {attribute: item, in: [gift]}}
              orders:
                endpoints:
                  create: {steps: [{call: bank.pay, name: charge, attempts: 2, timeout_ms: 100}]}
                  give: {steps: [{call: %s, name: charge, attempts: %d, timeout_ms: 100, map: {timeout: degraded}}]}
              bank: {endpoints: {pay: {steps: [{increment: charges}]}}}
              wallet: {endpoints: {debit: {steps: [{increment: charges}]}}}
            """;
    private static final String VAULT_MESH = """
            version: 2
            entry: {call: drm.license, timeout_ms: 5000}
            scopes: {vault: {max_faults: 2, include: ['*vault*', 'crash:log.*']}}
            services:
              drm:
                endpoints:
                  license:
                    steps:
                      - {call: log.put, map: {unavailable: ok}}
                      - {call: vault.get, attempts: %d, timeout_ms: 100, when: {attribute: device, in: [tv]}}
              log: {endpoints: {put: {}}}
              vault: {endpoints: {get: {}}}
            """;
    private static final String FILM = "{'item': 'film', 'user': 'ann'}";
    private static final String GIFT = "{'item': 'gift', 'user': 'bob'}";

    private Nights nights;

    @BeforeEach
    void createNights(@TempDir Path root) {
        nights = new Nights(root);
    }

    @ParameterizedTest
    @ValueSource(strings = {"wallet.debit", "bank.pay"})
    void stepWithThePinnedNameInAnotherEndpointIsWorseWithAnyUsers(String callee) {
        String sample = nights.createRequestsOption(FILM, GIFT);
        String otherSample = nights.createRequestsOption(GIFT.replace("bob", "eve"));
        Run monday = nights.runMesh(CHARGE_MESH.formatted(callee, 1), sample);
        nights.acceptFindings(monday.path());

        assertNight(
                nights.runMesh(CHARGE_MESH.formatted(callee, 2), sample, "--baseline", monday.path()),
                ExitCode.FINDINGS,
                "1 worse",
                "orders.give@1/charge@1");
        assertNight(nights.runMesh(CHARGE_MESH.formatted(callee, 2), otherSample), ExitCode.FINDINGS);
    }

    @Test
    void stepWithThePinnedNameInAnotherServiceOfACommandIsWorse() {
        String program = """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    results = [context.call_instance(name, name + ".0", 500) for name in ("orders", "gifts")]
                    return "charged twice" if "twice" in results else "pass"

                def create_handler(callee, is_retried):
                    def handle(context):
                        is_lost = context.call_instance("charge", callee + ".0", 50) != "ok"
                        is_lost and is_retried and context.add_to_counter("add", "duplicates")
                        return "ok"
                    return handle

                serve_handlers(
                    {"client": run_client, "orders": create_handler("bank", True), "gifts": create_handler("wallet", %s),
                     "bank": lambda _: "ok", "wallet": lambda _: "ok"},
                    promises=Promises(
                        ["duplicates"], lambda counts: "twice" if counts.has_at_least("duplicates", 1) else "pass", ["duplicates"]),
                )
                """;
        Object[] options = {"--max-faults=1", "--include=drop-response:*/charge@*", "--search=whole-run"};
        nights.acceptFindings(
                nights.runProgram(program.formatted("False"), options).path());

        assertNight(nights.runProgram(program.formatted("True"), options), ExitCode.FINDINGS, "gifts@1/charge@1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void setOfAnUnpinnedRequestIsWorseOnlyIfItFailsAPinnedRequestToo(boolean hasGivenFault) {
        String mesh = replaceOnce(
                                CHARGE_MESH.formatted("wallet.debit", 2),
                                "max_faults: 1,",
                                hasGivenFault ? "max_faults: 1, given: 'outage:log'," : "max_faults: 1,")
                        .replace("steps:\n", "steps:\n          - {call: log.put, map: {unavailable: ok}}\n")
                + "  log: {endpoints: {put: {}}}\n";
        nights.acceptFindings(
                nights.runMesh(mesh, nights.createRequestsOption(FILM)).path());
        String sample = nights.createRequestsOption(GIFT);
        String changed = replaceOnce(replaceOnce(mesh, "in: [gift]", "in: [gift, film]"), "in: [film]", "in: [book]");

        assertNight(nights.runMesh(mesh, sample), ExitCode.OK);
        assertNight(nights.runMesh(changed, sample), ExitCode.FINDINGS, "orders.give@1/charge@1");
    }

    @Test
    void worseFindingStaysWorseWhenTheRequestOfItsFurtherSetLeavesTheSample() {
        String sample = nights.createRequestsOption(FILM);
        String worseMesh = CHARGE_MESH.formatted("wallet.debit", 2);
        Run monday = nights.runMesh(CHARGE_MESH.formatted("wallet.debit", 1), nights.createRequestsOption(FILM, GIFT));
        nights.acceptFindings(monday.path());
        Run tuesday = nights.runMesh(worseMesh, nights.createRequestsOption(FILM, GIFT), "--baseline", monday.path());

        Run wednesday = nights.runMesh(worseMesh, sample, "--baseline", tuesday.path());
        Run fixed = nights.runMesh(CHARGE_MESH.formatted("wallet.debit", 1), sample, "--baseline", wednesday.path());

        assertNight(wednesday, ExitCode.FINDINGS, "1 worse", "item=gift");
        assertNight(fixed, ExitCode.OK, "1 ongoing");
        nights.acceptFindings(wednesday.path());
        assertNight(nights.runMesh(worseMesh, sample, "--baseline", wednesday.path()), ExitCode.OK, "1 ongoing");
    }

    @Test
    void setOfAnotherScopeDoesNotHideASmallerSet() {
        String mesh = """
                version: 2
                entry: {call: shop.view, attempts: 3}
                scopes:
                  instances: {fault_kinds: [crash], max_faults: 2}
                  dependencies: {fault_kinds: [outage], max_faults: 1}
                services:
                  shop:
                    replicas: 3
                    critical: true
                    endpoints:
                      view:
                        steps:
                          - {name: art, call: art.get, attempts: 2, timeout_ms: 50}
                  art: {replicas: %d, endpoints: {get: {}}}
                """;
        Run monday = nights.runMesh(mesh.formatted(2), nights.createRequestsOption("{'user': 'a'}"));
        nights.acceptFindings(monday.path());
        Object[] options = {nights.createRequestsOption("{'user': 'b'}"), "--baseline", monday.path()};

        assertNight(nights.runMesh(mesh.formatted(2), options), ExitCode.OK);
        assertNight(nights.runMesh(mesh.formatted(1), options), ExitCode.FINDINGS, "1 worse");
    }

    @Test
    void furtherSetUnderAGivenFaultIsWorseThanTheBaseline() {
        Object[] options = {nights.createRequestsOption("{'device': 'tv'}"), "--scope=vault", "--given=outage:log"};
        Run monday = nights.runMesh(VAULT_MESH.formatted(4), options);

        Run tuesday = nights.runMesh(VAULT_MESH.formatted(2), options);

        assertThat(execute("compare", monday.path(), tuesday.path()).out()).contains("1 worse");
    }

    @Test
    void pinOfARerunCoversOnlyTheSetsOfACompleteNightBeforeIt() {
        String sample = nights.createRequestsOption("{'device': 'tv'}");
        Run complete = nights.runMesh(VAULT_MESH.formatted(2), sample);
        Run rerun = nights.runMesh(
                VAULT_MESH.formatted(2),
                nights.createRequestsOption("{'device': 'phone'}"),
                "--baseline",
                complete.path());
        nights.acceptId(rerun.path(), complete.readResult().findings().get(0).id())
                .assertExitCode(ExitCode.OK);

        Run unproven = nights.runMesh(VAULT_MESH.formatted(2), sample, "--baseline", rerun.path());
        Run covered = nights.runMesh(VAULT_MESH.formatted(2), sample, "--baseline", complete.path());

        assertNight(unproven, ExitCode.INCOMPLETE, "0 ongoing, 1 unknown", "possibly worse");
        execute("report", unproven.path()).assertExitCode(ExitCode.INCOMPLETE);
        assertNight(
                nights.runMesh(VAULT_MESH.formatted(2), sample, "--baseline", unproven.path()), ExitCode.INCOMPLETE);
        assertNight(
                nights.runMesh(VAULT_MESH.formatted(1), sample, "--baseline", unproven.path()),
                ExitCode.FINDINGS,
                "1 worse");
        assertNight(covered, ExitCode.OK, "1 ongoing");
        assertNight(nights.runMesh(VAULT_MESH.formatted(2), sample, "--baseline", covered.path()), ExitCode.OK);
        assertNight(
                nights.runMesh(VAULT_MESH.formatted(1), sample, "--baseline", covered.path()),
                ExitCode.FINDINGS,
                "1 worse");
        nights.acceptFindings(unproven.path());
        assertNight(nights.runMesh(VAULT_MESH.formatted(2), sample), ExitCode.OK);
    }

    @Test
    void entryWithoutAPinIsPinnedFromAllPartsOfTheBaseline() throws IOException {
        String mesh = replaceOnce(
                VAULT_MESH,
                "scopes: {vault: {max_faults: 2, include: ['*vault*', 'crash:log.*']}}",
                "scopes: {crashes: {fault_kinds: [crash]}, drops: {max_faults: 1, include: ['drop-*vault*']}}");
        String sample = nights.createRequestsOption("{'device': 'tv'}");
        Run monday = nights.runMesh(mesh.formatted(2), sample);
        nights.acceptFindings(monday.path());
        Files.delete(LockFile.getPath(nights.getAcceptedFile()));

        assertNight(nights.runMesh(mesh.formatted(2), sample, "--baseline", monday.path()), ExitCode.OK);
        assertNight(nights.runMesh(mesh.formatted(1), sample, "--baseline", monday.path()), ExitCode.FINDINGS);
    }

    @Test
    void findingThatIsWorseThanTheBaselineAndWithinItsPinIsOngoing() {
        String sample = nights.createRequestsOption("{'device': 'tv'}");
        nights.acceptFindings(nights.runMesh(VAULT_MESH.formatted(2), sample).path());
        Run improved = nights.runMesh(VAULT_MESH.formatted(4), sample);

        assertNight(
                nights.runMesh(VAULT_MESH.formatted(2), sample, "--baseline", improved.path()),
                ExitCode.OK,
                "1 ongoing");
    }
}
