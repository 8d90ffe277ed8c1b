package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.readText;
import static org.ldfi.cli.report.Campaigns.replaceOnce;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.model.Cause;
import org.ldfi.model.Outcome;
import org.ldfi.report.problem.Problem;
import org.ldfi.report.store.FindingRecord;

class ProblemsTest {
    /** The shop requires its cart and, for gold customers, its offers. The cart only passes on the answer of its store. */
    private static final String MESH = """
            version: 1
            entry: {call: shop.buy, attempts: 2, timeout_ms: 5000, retry_on: [timeout, unavailable]}
            expect: {counters: {charges: {max: 1}}}
            requests: [{tier: gold}, {tier: free}]
            services:
              shop:
                replicas: 2
                endpoints:
                  buy:
                    steps:
                      - {call: cart.get, timeout_ms: 50}
                      - {call: offers.get, when: {attribute: tier, in: [gold]}}
                      - {call: bank.pay, attempts: 2, timeout_ms: 50}
              cart: {endpoints: {get: {steps: [{call: store.get, timeout_ms: 20}]}}}
              offers: {endpoints: {get: {steps: [{call: prices.get, timeout_ms: 20}, {call: ads.get, timeout_ms: 20}]}}}
              bank: {replicas: 2, endpoints: {pay: {steps: [{increment: charges}]}}}
              store: {endpoints: {get: {}}}
              prices: {endpoints: {get: {}}}
              ads: {endpoints: {get: {}}}
            """;

    private static final String OPTIONAL = ", map: {error: degraded, timeout: degraded, unavailable: degraded}";

    private Campaigns campaigns;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
    }

    @Test
    void brokenInvariantsComeFirstAndThenTheLargerShareOfRequests() {
        Run run = campaigns.runMesh("out", MESH, "--max-faults=1");

        assertThat(run.readProblems())
                .extracting(problem ->
                        problem.findingIds().size() + " " + problem.affectedRequestCount() + " " + problem.change())
                .containsExactly(
                        "1 2 Make the step that adds to charges in bank idempotent, so that a second attempt does not add again.",
                        "3 2 In shop, add a fallback or a degraded answer for cart.get and offers.get. That also covers the calls of cart.",
                        "2 1 In offers, add a fallback or a degraded answer for ads.get and prices.get.");
        assertThat(run.invocation().out())
                .containsSubsequence(
                        "3 problems", "Broken invariant", "In shop", "In offers", "BUGS FOUND: 6 findings");
        assertThat(readText(run.path().resolve("summary.md")))
                .containsSubsequence("| problem |", "In shop", "| finding |");
    }

    @Test
    void theAdvisedChangeRemovesEveryFindingOfTheProblem() {
        Run before = campaigns.runMesh("before", MESH, "--max-faults=1");
        String fixedMesh = replaceOnce(
                replaceOnce(MESH, "{call: cart.get", "{call: cart.get" + OPTIONAL),
                "{call: offers.get",
                "{call: offers.get" + OPTIONAL);

        Run after = campaigns.runMesh("after", fixedMesh, "--max-faults=1");

        assertThat(after.readResult().findings())
                .map(FindingRecord::id)
                .doesNotContainAnyElementsOf(before.readProblems().get(1).findingIds());
        assertThat(after.readProblems())
                .map(Problem::id)
                .containsExactly(before.readProblems().get(0).id());
    }

    @Test
    void aServiceThatTwoServicesRequireKeepsItsOwnProblem() {
        String mesh = replaceOnce(MESH, "{call: ads.get, timeout_ms: 20}", "{call: cart.get, timeout_ms: 50}");

        Run run = campaigns.runMesh("out", mesh, "--max-faults=1");

        assertThat(run.readProblems())
                .map(Problem::change)
                .contains("In cart, add a fallback or a degraded answer for store.get.");
    }

    @Test
    void aSecondCallerWhoseFailureIsHiddenByTheFirstStillRequiresTheService() {
        String mesh = replaceOnce(MESH, "{call: ads.get, timeout_ms: 20}", "{call: cart.get, timeout_ms: 50}");

        Run run = campaigns.runMesh("out", mesh, "--max-faults=1", "--fault-kinds=crash");

        assertThat(run.readProblems())
                .map(Problem::change)
                .contains("In cart, add a fallback or a degraded answer for store.get.");
    }

    @Test
    void aCallThatOnlyAnswersTooLateNeedsALongerTimeout() {
        String mesh = replaceOnce(MESH, "store.get, timeout_ms: 20", "store.get, timeout_ms: 200" + OPTIONAL);

        Run run = campaigns.runMesh("out", mesh, "--max-faults=1", "--include=*store*");

        assertThat(run.readProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.title())
                    .isEqualTo("The request fails when the call cart.get of shop is answered too late");
            assertThat(problem.change()).startsWith("In shop, raise the timeout of cart.get");
        });
    }

    @Test
    void anAcceptedProblemCoversAllItsFindingsAndNoOthers() {
        List<Problem> problems =
                campaigns.runMesh("first", MESH, "--max-faults=1").readProblems();

        Run partly = campaigns.runMesh(
                "partly", MESH, "--max-faults=1", "--accepted", writeAcceptances(problems.subList(0, 2)));
        Run wholly = campaigns.runMesh("wholly", MESH, "--max-faults=1", "--accepted", writeAcceptances(problems));

        partly.invocation().assertExitCode(ExitCode.FINDINGS);
        assertThat(partly.readProblems()).extracting(Problem::accepted).containsExactly(false, true, true);
        assertThat(readText(partly.path().resolve("junit.xml"))).contains("failures=\"2\"", "skipped=\"4\"");
        wholly.invocation().assertExitCode(ExitCode.OK);
        assertThat(wholly.invocation().out())
                .containsOnlyOnce(problems.get(1).id() + "  accepted until")
                .doesNotContain("not among the findings");
    }

    @Test
    void theAcceptedIdOfACompensationMustBeRenewedWithoutABaseline() {
        String mesh = replaceOnce(
                MESH,
                "{call: offers.get,",
                "{call: offers.get, fallback: {name: undo, call: store.get, map: {ok: error}},");
        String formerId = new Cause(Outcome.VIOLATION, "shop", "undo", "returned error").computeId();
        Path file = campaigns.writeFile("accepted.yaml", "version: 1\naccepted: [" + formatAcceptance(formerId) + "]");

        Run run = campaigns.runMesh(
                "out", mesh, "--max-faults=1", "--include=crash:ads*", "--include=crash:prices*", "--accepted", file);

        run.invocation().assertExitCode(ExitCode.FINDINGS);
        assertThat(run.invocation().out()).contains("renew the entry " + formerId);
        assertThat(run.readResult().findings())
                .map(finding -> finding.cause().subject())
                .containsExactly("ads.get", "prices.get");
    }

    @Test
    void showListsTheProblemsAndTheFindingsOfOne() {
        Run run = campaigns.runMesh("out", MESH, "--max-faults=1");
        Problem problem = run.readProblems().get(1);

        assertThat(execute("show", run.path()).out())
                .containsSubsequence(
                        run.readProblems().stream().map(Problem::id).toList());
        assertThat(execute("show", run.path(), problem.id().substring(0, 7)).out())
                .containsSubsequence(problem.findingIds());
        assertThat(execute("show", run.path(), problem.findingIds().get(0)).out())
                .contains("Problem " + problem.id());
        execute("show", run.path(), "p-").assertRefused("ambiguous problem id");
    }

    @Test
    void anEarlierFindingThatStillFailsReplaysOnTheNewTarget() {
        Run baseline = campaigns.runMesh("before", MESH, "--max-faults=2", "--include=crash:bank*");
        String id = baseline.readResult().findings().get(0).id();

        Run run = campaigns.runMesh(
                "after",
                replaceOnce(MESH, "store: {endpoints: {get: {}", "store: {endpoints: {get: {latency_ms: 3}"),
                "--max-faults=1",
                "--include=crash:bank*",
                "--baseline",
                baseline.path());

        assertThat(run.invocation().out())
                .contains("STILL FAILING")
                .containsPattern("still fails: .* replay .*after " + id);
        execute("replay", run.path(), id).assertExitCode(ExitCode.OK);
    }

    @Test
    void theMapHasAServiceThatOnlyFaultsReach() {
        String mesh = replaceOnce(
                        MESH,
                        "{call: store.get, timeout_ms: 20",
                        "{call: store.get, timeout_ms: 20, fallback: {call: backup.get}")
                + "  backup: {endpoints: {get: {}}}\n";

        Run run = campaigns.runMesh("out", mesh, "--max-faults=1", "--fault-kinds=drop-request");

        assertThat(run.readPageData().at("/service_map/services").valueStream())
                .anyMatch(service -> service.get("name").asString().equals("backup")
                        && service.get("depth").asInt() == 2);
    }

    private Path writeAcceptances(List<Problem> problems) {
        List<String> entries =
                problems.stream().map(problem -> formatAcceptance(problem.id())).toList();
        return campaigns.writeFile("accepted.yaml", "version: 1\naccepted: " + entries);
    }

    private static String formatAcceptance(String id) {
        return "{id: '" + id + "', reason: known, owner: a, expires: 2999-01-01}";
    }
}
