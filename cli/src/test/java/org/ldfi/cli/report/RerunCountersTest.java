package org.ldfi.cli.report;

import static org.ldfi.cli.report.Nights.assertNight;

import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;

/** A rerun, or the search after it, needs no increment of a counter that the campaign has incremented. */
@Timeout(240)
class RerunCountersTest {
    private static final String PROGRAM = """
            import ldfi_plain

            def run_client(context):
                counters[:] = ["requests"]
                if context.message["item"] == "film":
                    return "pass" if context.call_instance("get", "%s.0", 50) == "ok" or %s else "no page"
                if context.call_instance("get", "recommend.0", 50) != "ok":
                    counters.append("fallbacks")
                return "pass"

            counters, write_answer = [], ldfi_plain.write_answer
            ldfi_plain.write_answer = lambda answer: write_answer(
                {**answer, "asserted_counters": ["fallbacks"], "incremented_counters": counters})
            ldfi_plain.serve_handlers({"client": run_client, **{name: lambda _: "ok" for name in ("store", "vault", "recommend")}})
            """;

    @ParameterizedTest
    @ValueSource(strings = {"store", "vault"})
    void fixedFindingOfAnotherRequestIsResolved(String callee, @TempDir Path root) {
        Nights nights = new Nights(root);
        Run monday = nights.runProgram(
                PROGRAM.formatted("store", "False"),
                nights.createRequestsOption("{'item': 'film'}", "{'item': 'book'}"),
                "--max-faults=1",
                "--fault-kinds=crash");

        Run tuesday = nights.runProgram(
                PROGRAM.formatted(callee, "True"),
                nights.createRequestsOption("{'item': 'book'}"),
                "--max-faults=1",
                "--fault-kinds=crash",
                "--baseline",
                monday.path());

        assertNight(tuesday, ExitCode.OK, "0 unknown, 1 resolved");
    }
}
