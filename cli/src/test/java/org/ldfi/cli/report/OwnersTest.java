package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;

import java.nio.file.Path;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.xml.sax.InputSource;

class OwnersTest {
    /** The shop and the bank each require two calls, the bank may charge twice, and the client does not retry. */
    static final String MESH = """
            version: 2
            flows:
              buy: {owner: mobile, entry: {call: shop.buy, timeout_ms: 5000}, expect: {counters: {charges: {max: 1}}}}
            services:
              shop:
                owner: storefront
                endpoints: {buy: {steps: [{call: stock.get, timeout_ms: 20}, {call: bank.pay, attempts: 2, timeout_ms: 200}]}}
              bank:
                owner: payments
                endpoints: {pay: {steps: [{call: fraud.get, timeout_ms: 20}, {call: rates.get, timeout_ms: 20}, {increment: charges}]}}
              fraud: {owner: risk, endpoints: {get: {}}}
              rates: {owner: payments, endpoints: {get: {}}}
              stock: {endpoints: {get: {}}}
            """;

    /** Two flows that share the bank, in two scopes. */
    static final String FLOWS_MESH = MESH.replace("flows:\n", """
            scopes: {crashes: {fault_kinds: [crash], max_faults: 1}, outages: {fault_kinds: [outage], max_faults: 1}}
            flows:
              refund: {owner: support, entry: {call: bank.pay}}
            """);

    private static Campaigns campaigns;
    private static Run monday;

    @BeforeAll
    static void runCampaign(@TempDir Path root) {
        campaigns = new Campaigns(root);
        monday = campaigns.runMesh("monday", MESH, "--max-faults=1");
    }

    @Test
    void teamAndServiceSeeOnlyTheProblemsWhoseChangeIsTheirs() {
        assertThat(showOwner(monday, "payments"))
                .contains(
                        "payments (bank, rates) has 2 problems", "In bank, add a fallback", "idempotent", "BUGS FOUND")
                .doesNotContain("In shop", "In the client");
        assertThat(showOwner(monday, "shop"))
                .contains("has 1 problem", "In shop")
                .doesNotContain("In bank");
        assertThat(showOwner(monday, "mobile")).contains("has 1 problem", "In the client");
        assertThat(showOwner(monday, "risk")).contains("has 0 problems").doesNotContain("change");
    }

    @Test
    void resolvedFindingIsShownOnlyToItsOwner() {
        Run tuesday = campaigns.runMesh(
                "tuesday", MESH.replace("max: 1", "max: 2"), "--max-faults=1", "--baseline", monday.path());

        assertThat(showOwner(tuesday, "payments")).contains("0 new, 2 ongoing, 0 unknown, 1 resolved", "charges");
        assertThat(showOwner(tuesday, "storefront")).contains("0 resolved").doesNotContain("charges");
    }

    @Test
    void unknownOwnerIsRefusedWithTheKnownOnes() {
        assertThat(execute("show", monday.path(), "--owner=payment")
                        .assertExitCode(ExitCode.BAD_INPUT)
                        .err())
                .contains("'payment'", "mobile, payments, risk, storefront");
        execute("show", monday.path(), "p-", "--owner=payments").assertExitCode(ExitCode.BAD_INPUT);
    }

    @Test
    void junitHasASuiteForEachTeamAndEachFindingOnce() throws XPathExpressionException {
        assertThat(evaluateXPath(monday, "count(//testsuite)")).isEqualTo("5");
        assertThat(evaluateXPath(monday, "sum(//testsuite/@failures)"))
                .isEqualTo(Integer.toString(monday.readResult().findings().size()));
        assertThat(evaluateXPath(monday, "//testsuite[@name='ldfi payments']/@failures"))
                .isEqualTo("3");
        assertThat(evaluateXPath(monday, "count(//testcase[@classname='ldfi.findings.payments']/failure)"))
                .isEqualTo("3");
        assertThat(evaluateXPath(monday, "count(//testsuite[@name='ldfi risk']/testcase[not(*)])"))
                .isEqualTo("1");
    }

    @Test
    void teamWithoutAFindingDoesNotPassInAnIncompleteCampaign() throws XPathExpressionException {
        Run run = campaigns.runMesh("incomplete", MESH, "--max-experiments=1");

        assertThat(evaluateXPath(run, "//testsuite[@name='ldfi risk']/@skipped"))
                .isEqualTo("1");
        assertThat(showOwner(run, "risk")).contains("INCOMPLETE");
    }

    @Test
    void campaignWithSeveralPartsUnitesEachTeamAndListsEachFlowOnce() throws XPathExpressionException {
        Run run = campaigns.runMesh("parts", FLOWS_MESH);

        assertThat(showOwner(run, "payments"))
                .contains("has 1 problem", "and 1 more", "BUGS FOUND")
                .containsOnlyOnce("In bank")
                .doesNotContain("In shop");
        assertThat(evaluateXPath(run, "count(//testsuite[@name='ldfi payments'])"))
                .isEqualTo("1");
        assertThat(evaluateXPath(run, "//testsuite[@name='ldfi payments']/@failures"))
                .isEqualTo("8");
        assertThat(execute("dependencies", run.path()).out())
                .containsOnlyOnce("Flow refund (owner support): 3 services")
                .containsOnlyOnce("Flow buy (owner mobile): 5 services");
    }

    private static String showOwner(Run run, String name) {
        return execute("show", run.path(), "--owner", name)
                .assertExitCode(ExitCode.OK)
                .out();
    }

    private static String evaluateXPath(Run run, String expression) throws XPathExpressionException {
        return XPathFactory.newDefaultInstance()
                .newXPath()
                .evaluate(
                        expression,
                        new InputSource(run.path().resolve("junit.xml").toUri().toString()));
    }
}
