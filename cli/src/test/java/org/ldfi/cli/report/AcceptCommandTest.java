package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.replaceOnce;
import static org.ldfi.cli.report.Nights.assertNight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.problem.Problem;

/** Which ids {@code ldfi accept} takes, and which findings their entries select on later nights. */
@Timeout(240)
class AcceptCommandTest {
    private static final String TWO_PROBLEM_MESH = """
            version: 1
            entry: {name: checkout, call: shop.checkout, timeout_ms: 500, attempts: 2}
            expect: {counters: {charges: {max: 1}}}
            services:
              shop:
                replicas: 2
                endpoints:
                  checkout: {steps: [{call: stock.reserve, timeout_ms: 20}, {increment: charges}, {call: mail.send, timeout_ms: 20}]}
              stock: {endpoints: {reserve: {}}}
              mail: {endpoints: {send: {}}}
            """;

    @TempDir
    Path root;

    private Nights nights;

    @BeforeEach
    void createNights() {
        nights = new Nights(root);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void problemsAreAcceptedInAnyOrder(int firstIndex) {
        Run monday = nights.runMesh(TWO_PROBLEM_MESH, "--max-faults=1");
        List<Problem> problems = monday.readProblems();
        assertThat(problems).hasSize(2);

        nights.acceptId(monday.path(), problems.get(firstIndex).id()).assertExitCode(ExitCode.OK);

        // These faults show only the finding that fails the request and also exceeds the counter.
        Object[] options = {"--max-faults=1", "--include=crash:mail.0"};
        assertNight(nights.runMesh(TWO_PROBLEM_MESH, options), ExitCode.FINDINGS);
        nights.acceptId(monday.path(), problems.get(1 - firstIndex).id().substring(0, 8))
                .assertExitCode(ExitCode.OK);
        assertNight(nights.runMesh(TWO_PROBLEM_MESH, "--max-faults=1"), ExitCode.OK);
        assertNight(nights.runMesh(TWO_PROBLEM_MESH, options), ExitCode.OK);
    }

    @Test
    void problemKeepsItsPinnedFindingWhenThatMovesToAnotherProblem() {
        String mesh = """
                version: 2
                entry: {call: gateway.play, attempts: 4}
                services:
                  gateway: {replicas: 4, endpoints: {play: {steps: [{call: drm.license, attempts: 2, timeout_ms: 300}]}}}
                  drm: {replicas: 2, endpoints: {license: {steps: [{call: vault.get, attempts: 2, timeout_ms: 50}]}}}
                  vault: {endpoints: {get: {}}}
                """;
        Run monday = nights.runMesh(mesh, "--max-faults=2");
        monday.readProblems()
                .forEach(problem -> nights.acceptId(monday.path(), problem.id()).assertExitCode(ExitCode.OK));

        Run check = nights.runMesh(mesh, "--max-faults=1");

        assertThat(check.readProblems().get(0).id())
                .isNotIn(monday.readProblems().stream().map(Problem::id).toList());
        assertNight(check, ExitCode.OK, "accepted until");
    }

    @Test
    void idOfAnObsoleteRequestIsAcceptedAndNeedsNoBaselineInCi() {
        String mesh = """
                version: 2
                entry: {call: shop.view, timeout_ms: 9000}
                scopes: {crashes: {max_faults: 1, include: ['crash:legacy.*', 'crash:stock.*']}}
                services:
                  shop:
                    endpoints:
                      view: {steps: [{call: legacy.get, when: {attribute: api, in: [v1]}}, {call: stock.get, map: {unavailable: ok}}]}
                  legacy: {endpoints: {get: {latency_ms: 1}}}
                  stock: {endpoints: {get: {}}}
                """;
        String retired = replaceOnce(mesh, "latency_ms: 1", "latency_ms: 5000");
        String sample = nights.createRequestsOption("{'api': 'v2'}");
        Run monday = nights.runMesh(mesh, nights.createRequestsOption("{'api': 'v1'}"));
        Run tuesday = nights.runMesh(retired, sample, "--baseline", monday.path());
        String output = tuesday.invocation().assertExitCode(ExitCode.INCOMPLETE).out();

        nights.acceptId(tuesday.path(), output.replaceAll("(?s).*accept the id (\\w+).*", "$1"))
                .assertExitCode(ExitCode.OK);

        assertNight(nights.runMesh(retired, sample, "--ci=true"), ExitCode.OK);
        assertNight(nights.runMesh(retired, sample, "--baseline", tuesday.path()), ExitCode.OK, "obsolete");
    }

    @Test
    void findingThatNeedsNoFaultInOneFlowIsAcceptedInBoth() {
        String mesh = """
                version: 2
                flows:
                  buy: {entry: {call: shop.buy}, expect: {counters: {charges: {max: 0}}}}
                  rent: {entry: {call: shop.buy, attempts: 2}, expect: {counters: {charges: {max: 1}}}}
                scopes: {responses: {max_faults: 1, fault_kinds: [drop-response]}}
                services: {shop: {endpoints: {buy: {steps: [{increment: charges}]}}}}
                """;

        nights.acceptFindings(nights.runMesh(mesh).path());

        assertNight(nights.runMesh(mesh), ExitCode.OK);
    }

    @Test
    void symbolicLinkToTheFileStaysALink() throws IOException {
        Run monday = nights.runMesh(TWO_PROBLEM_MESH, "--max-faults=1");
        Path target = Files.move(nights.getAcceptedFile(), root.resolve("shared.yaml"));
        Files.createSymbolicLink(nights.getAcceptedFile(), target);

        nights.acceptFindings(monday.path());

        assertThat(nights.getAcceptedFile()).isSymbolicLink();
        assertThat(AcceptedFindingsFile.read(target))
                .hasSameSizeAs(monday.readResult().findings());
    }

    @Test
    void fileInAMissingDirectoryIsRefused() {
        Run monday = nights.runMesh(TWO_PROBLEM_MESH, "--max-faults=1");

        Campaigns.execute(
                        "accept",
                        monday.path(),
                        monday.readProblems().get(0).id(),
                        "--accepted=" + root.resolve("missing/accepted.yaml"),
                        "--reason=known",
                        "--owner=shop",
                        "--expires=2999-01-01")
                .assertRefused("its directory is missing");
    }
}
