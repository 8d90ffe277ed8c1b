package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;

/** On real services, an acceptance follows the defect even where the names of calls and keys do not. */
@Timeout(600)
class PinnedAcceptancesIT {
    private static final Path PROGRAM = Path.of("cli/src/test/resources/org/ldfi/targets/http/pinned_acceptances.py")
            .toAbsolutePath();

    @TempDir
    Path root;

    @TempDir
    Path servicesDirectory;

    @ParameterizedTest
    @CsvSource({
        "cart:id !cart:status cart:price, cart:id !cart:status !cart:price, alice, 1, fails under reset:cache.0.tcp.get@3",
        "/items/{id} !/items/{id} /items/featured, /items/{id} /items/{id} !/items/featured, alice, 1, GET /items/featured",
        "!user-{user}:17, !user-{user}:17, bob, 0, has its fault sets and symptoms under the id"
    })
    void acceptanceCoversOnlyThePinnedCall(
            String firstCalls, String secondCalls, String secondUser, int exitCode, String expectedText) {
        Run monday = runCampaign("monday", firstCalls, "alice");
        Path accepted = root.resolve("accepted.yaml");
        monday.invocation().assertExitCode(ExitCode.FINDINGS);
        String id = monday.readResult().findings().get(0).id();
        Campaigns.execute(
                        "accept",
                        monday.path(),
                        id,
                        "--accepted",
                        accepted,
                        "--reason=known",
                        "--owner=shop",
                        "--expires=2999-01-01")
                .assertExitCode(ExitCode.OK);

        Run tuesday =
                runCampaign("tuesday", secondCalls, secondUser, "--baseline", monday.path(), "--accepted", accepted);

        assertThat(tuesday.invocation().assertExitCode(exitCode).out()).contains("0 new", expectedText);
    }

    private Run runCampaign(String name, String calls, String user, Object... options) {
        Path file = new Campaigns(servicesDirectory).writeFile("services.yaml", """
                version: 1
                late_window_ms: 0
                copies: 1
                request: {service: shop, path: /cart, headers: {user: '${request.user}'}}
                requests: [{user: %3$s}]
                services:
                  shop: {start: 'exec python3 -S %1$s shop %2$s'}
                  catalog: {start: 'exec python3 -S %1$s catalog'}
                  cache: {start: 'exec python3 -S %1$s cache', protocol: tcp}
                """.formatted(PROGRAM, calls, user));
        Stream<Object> arguments = Stream.of("--services", file, "--max-faults=1", "--fault-kinds=reset");
        return new Campaigns(root)
                .run(name, Stream.concat(arguments, Stream.of(options)).toArray());
    }
}
