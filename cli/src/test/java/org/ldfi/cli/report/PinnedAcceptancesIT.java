package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.ExpectedFailure;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;

/** On real services, an acceptance follows the defect even where the names of calls and keys do not. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
class PinnedAcceptancesIT {
    private static final Path PROGRAM = Path.of(
                    "cli/src/test/resources/org/ldfi/targets/services/pinned_acceptances.py")
            .toAbsolutePath();

    @TempDir
    Path root;

    @TempDir
    Path servicesDirectory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cart:id !cart:items cart:items           | alice | cart:id !cart:items !cart:items          | alice | under reset:cache.0.tcp.get@3
            /items/{id} !/items/{id} /items/featured | alice | /items/{id} /items/{id} !/items/featured | alice | GET /items/featured
            id !status price                         | alice | id status !price                         | bob   | SELECT price FROM orders
            id !status !price total                  | alice | id !status price !total                  | alice | SELECT total FROM orders
            """)
    void anotherCallOfTheSameNameIsWorse(
            String firstCalls, String firstUsers, String secondCalls, String secondUsers, String expectedText) {
        assertThat(runSecondNight(firstCalls, firstUsers, secondCalls, secondUsers, ExitCode.FINDINGS))
                .contains("0 new, 1 worse", expectedText);
    }

    @Test
    void anotherKeyPrefixThatAnAttributeSelectsIsWorse() {
        assertThat(runSecondNight(
                        "cart!{user}:items", "cart price", "price!{user}:items", "cart price", ExitCode.FINDINGS))
                .contains("0 new, 1 worse", "user=price");
    }

    @Test
    void keyPrefixThatAnAttributeOfAnUnpinnedRequestSelectsIsWorse() {
        runSecondNight("cart!{user}:items", "cart", "price!{user}:items", "price", ExitCode.FINDINGS);
    }

    /** Both nights observe the same as on an unchanged system that requires the key of every user. */
    @Test
    @ExpectedFailure
    void furtherKeyPrefixThatAnAttributeOfAnUnpinnedRequestSelectsIsWorse() {
        runSecondNight("cart!{user}:items", "cart", "!{user}:items", "price", ExitCode.FINDINGS);
    }

    @Test
    void anotherKeyWithoutAColonIsWorse() {
        runSecondNight("!keycart", "alice", "!keyprice", "alice", ExitCode.FINDINGS);
    }

    @Test
    void anotherKeyWithAnotherRequestIsNew() {
        assertThat(runSecondNight("!cart:17", "alice", "!price:17", "bob", ExitCode.FINDINGS))
                .contains("1 new");
    }

    /** The name in the key is an attribute without a later name, in a fallback, or no attribute. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            !{user}:17            | !{user}:17            | bob
            !cart:1>{user}:backup | !cart:1>{user}:backup | bob
            !alice:cart           | !bob:cart             | alice
            !key_{user}_{id}      | !key_{user}_{id}      | bob
            """)
    void anotherUserNameInAKeyStaysAccepted(String firstCalls, String secondCalls, String secondUser) {
        assertThat(runSecondNight(firstCalls, "alice", secondCalls, secondUser, ExitCode.OK))
                .contains("0 new", "0 unknown, 0 resolved");
    }

    @Test
    void fixOfOneOfTwoAcceptedQueriesIsNotWorse() {
        assertThat(runSecondNight("id !status !price", "alice", "id total status !price", "alice", ExitCode.OK))
                .contains("0 new, 1 ongoing");
    }

    /** Accepts the only finding of a first night, and returns the output of the second. */
    private String runSecondNight(
            String firstCalls, String firstUsers, String secondCalls, String secondUsers, int exitCode) {
        Run monday = runCampaign("monday", firstCalls, firstUsers);
        Path accepted = root.resolve("accepted.yaml");
        String output = monday.invocation().assertExitCode(ExitCode.FINDINGS).out();
        assertThat(monday.readResult().findings()).as(output).hasSize(1);
        Campaigns.execute(
                        "accept",
                        monday.path(),
                        monday.readResult().findings().get(0).id(),
                        "--accepted",
                        accepted,
                        "--reason=known",
                        "--owner=shop",
                        "--expires=2999-01-01")
                .assertExitCode(ExitCode.OK);
        return runCampaign("tuesday", secondCalls, secondUsers, "--baseline", monday.path(), "--accepted", accepted)
                .invocation()
                .assertExitCode(exitCode)
                .out();
    }

    private Run runCampaign(String name, String calls, String users, Object... options) {
        String callee = calls.contains("/") ? "catalog" : calls.contains(":") || calls.contains("key") ? "cache" : "db";
        Path file = new Campaigns(servicesDirectory).writeFile("services.yaml", """
                version: 1
                late_window_ms: 0
                copies: 1
                request: {service: shop, path: /cart, headers: {user: '${request.user}'}}
                requests: [{user: %3$s}]
                services:
                  shop: {start: 'exec python3 -S %1$s shop "%2$s"'}
                  %4$s: {start: 'exec python3 -S %1$s %4$s', protocol: %5$s}
                """.formatted(
                PROGRAM, calls, users.replace(" ", "}, {user: "), callee, callee.equals("catalog") ? "http" : "tcp"));
        Stream<Object> arguments =
                Stream.of("--services", file, "--max-faults", calls.contains(">") ? 2 : 1, "--fault-kinds=reset");
        return new Campaigns(root)
                .run(name, Stream.concat(arguments, Stream.of(options)).toArray());
    }
}
