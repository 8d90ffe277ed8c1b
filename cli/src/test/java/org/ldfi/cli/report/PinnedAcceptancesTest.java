package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Campaigns.readText;

import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.compare.Acceptance;
import org.ldfi.report.text.Formats;

/** An acceptance covers the pinned fault sets with their symptoms, and their supersets. */
@Timeout(240)
class PinnedAcceptancesTest {
    private static final String MESH = """
            version: 1
            entry: {call: shop.checkout, timeout_ms: 1000}
            requests: [{customer: guest}, {customer: staff}]
            services:
              shop: {endpoints: {checkout: {steps: [%s]}}}
              prices: {replicas: 3, endpoints: {get: {}, list: {}}}
            """;
    private static final String RETRY_MESH = MESH.formatted("{call: prices.get, attempts: 3, timeout_ms: 50}");
    private static final String NO_RETRY_MESH = MESH.formatted("{call: prices.get, timeout_ms: 50}");

    private Campaigns campaigns;
    private Path acceptedFile;
    private int nightCount;

    @BeforeEach
    void createCampaigns(@TempDir Path root) {
        campaigns = new Campaigns(root);
        acceptedFile = root.resolve("accepted.yaml");
    }

    @Test
    void smallerSetOfAnAcceptedFindingIsWorseInEveryReportAndOnEveryLaterNight() {
        Run monday = runMesh(RETRY_MESH);
        writeEntries(monday);

        Run tuesday = runMesh(NO_RETRY_MESH, "--baseline", monday.path(), "--accepted", acceptedFile);
        Run wednesday = runMesh(NO_RETRY_MESH, "--baseline", tuesday.path());
        Run thursday = runMesh(NO_RETRY_MESH, "--baseline", wednesday.path(), "--accepted", acceptedFile);
        Run friday = runMesh(RETRY_MESH, "--baseline", thursday.path(), "--accepted", acceptedFile);

        assertNight(tuesday, ExitCode.FINDINGS, "0 new, 1 worse", "ldfi accept");
        assertThat(readText(tuesday.path().resolve("summary.md"))).contains("| worse, not accepted");
        assertThat(readText(tuesday.path().resolve("junit.xml"))).contains("worse: Compared with the baseline");
        assertThat(tuesday.readPageData().at("/entries/0/change/status").asString())
                .isEqualTo("worse");
        assertThat(execute("compare", monday.path(), tuesday.path(), "--json")
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("\"worse\"");
        execute("report", tuesday.path()).assertExitCode(ExitCode.FINDINGS);
        assertNight(thursday, ExitCode.FINDINGS, "1 worse", "Compared with its acceptance");
        assertNight(friday, ExitCode.OK, "0 new, 2 ongoing", "An accepted failure can hide another defect");
    }

    @Test
    void entryWithoutABaselineIsPinnedAtItsFirstUse() {
        writeEntries(runMesh(RETRY_MESH));
        Run monday = runMesh(RETRY_MESH, "--accepted", acceptedFile);
        Run tuesday = runMesh(NO_RETRY_MESH, "--baseline", monday.path());

        assertNight(monday, ExitCode.OK, "accepted until");
        execute("report", tuesday.path(), "--accepted", acceptedFile).assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void lockFileLimitsAnEntryUntilItIsAcceptedAgain() {
        acceptFindings(runMesh(RETRY_MESH));

        assertNight(runMesh(RETRY_MESH, "--accepted", acceptedFile, "--ci=true"), ExitCode.OK, "accepted until");
        Run worse = runMesh(NO_RETRY_MESH, "--accepted", acceptedFile, "--ci=true");

        assertNight(worse, ExitCode.FINDINGS, "it now also fails under");
        acceptFindings(worse);
        execute("report", worse.path(), "--accepted", acceptedFile).assertExitCode(ExitCode.OK);
        String lockText = readText(LockFile.getPath(acceptedFile));
        acceptFindings(worse);
        assertThat(readText(LockFile.getPath(acceptedFile))).isEqualTo(lockText);
    }

    @Test
    void ciRefusesAnEntryWithNeitherAPinNorABaseline() {
        Run monday = runMesh(RETRY_MESH);
        writeEntries(monday);

        Run refused = runMesh(RETRY_MESH, "--accepted", acceptedFile, "--ci=true");

        assertThat(refused.invocation().assertExitCode(ExitCode.BAD_INPUT).err())
                .contains("ldfi accept DIR");
        assertNight(
                runMesh(RETRY_MESH, "--accepted", acceptedFile, "--ci=true", "--baseline", monday.path()),
                ExitCode.OK,
                "2 ongoing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--seed=7", "--seed=8", "--search=whole-run"})
    void otherRequestsRoutingSearchAndUnrelatedCallsAreNotWorse(String option) {
        Run monday = runMesh(NO_RETRY_MESH);
        acceptFindings(monday);
        String mesh = NO_RETRY_MESH
                .replace("guest", "member")
                .replace("replicas: 3", "replicas: 5")
                .replace("list: {}", "list: {latency_ms: 3}")
                .replace("timeout_ms: 50", "timeout_ms: 50, attempts: 2");

        assertNight(
                runMesh(mesh, option, "--baseline", monday.path(), "--accepted", acceptedFile),
                ExitCode.OK,
                "0 new, 2 ongoing");
    }

    @Test
    void problemEntryDoesNotCoverALaterFinding() {
        Run monday = runMesh(NO_RETRY_MESH);
        monday.readProblems().forEach(problem -> acceptId(monday, problem.id()));
        String mesh = MESH.formatted("{call: prices.get, timeout_ms: 50}, {call: prices.list, timeout_ms: 50}");

        assertNight(runMesh(NO_RETRY_MESH, "--accepted", acceptedFile), ExitCode.OK, "accepted until");
        assertNight(runMesh(mesh, "--accepted", acceptedFile), ExitCode.FINDINGS, "worse than the entry p-", " is new");
    }

    @Test
    void otherCountInAResultIsWorseAndOtherIdsTimesAndPortsAreNot() {
        String program = AcceptanceScopeTest.RESULT_TARGET.formatted(
                "charged %d of 2 in run %d at %s on port %d after %d ms, password=swordfish");
        Run monday = runProgram(program.formatted(1, 17, "01:02:03", 40001, 12));
        acceptFindings(monday);
        Object[] options = {"--baseline", monday.path(), "--accepted", acceptedFile};

        assertNight(runProgram(program.formatted(1, 18, "11:12:13", 40002, 15), options), ExitCode.OK, "1 ongoing");
        assertNight(
                runProgram(program.formatted(3, 17, "01:02:03", 40001, 12), options),
                ExitCode.FINDINGS,
                "1 worse",
                "charged 3 of 2");
        assertThat(readText(LockFile.getPath(acceptedFile)))
                .contains("charged 1 of 2")
                .doesNotContain("swordfish");
    }

    @Test
    void anotherBrokenFallbackUnderTheSameSetsIsWorse() {
        String program = """
                from ldfi_plain import Promises, serve_handlers

                def run_client(context):
                    def call_service(name):
                        return context.call_instance(name, name + ".0", 50) == "ok"
                    return "pass" if call_service("cache") or call_service("pricing") and call_service("stock") else "no page"

                handlers = {name: lambda context: "ok" for name in ("cache", "pricing", "stock")}
                serve_handlers({**handlers, "client": run_client, "%s": lambda context: "error"})
                """;
        Run monday = runProgram(program.formatted("pricing"));
        acceptFindings(monday);

        Run tuesday = runProgram(program.formatted("stock"), "--baseline", monday.path(), "--accepted", acceptedFile);

        assertNight(tuesday, ExitCode.FINDINGS, "1 worse", "stock -> error");
    }

    @Test
    void defectThatIsBlamedOnTheSameResultOfEveryRunIsNotAccepted() {
        String program = """
                from ldfi_plain import serve_handlers

                def run_client(context):
                    context.call_instance("lookup", "cache.0", 50)
                    for name in ("pay", "ship"):
                        if context.call_instance(name, name + ".0", 50) != "ok":
                            context.call_instance(name, name + ".1", 50)
                            if name == "%s":
                                return "late"
                    return "pass"

                serve_handlers({"client": run_client, "cache": lambda _: "hit", "pay": lambda _: "ok", "ship": lambda _: "ok"})
                """;
        Run monday = runProgram(program.formatted("pay"), "--max-faults=1");
        acceptFindings(monday);

        Run tuesday = runProgram(
                program.formatted("ship"), "--max-faults=1", "--baseline", monday.path(), "--accepted", acceptedFile);

        assertNight(tuesday, ExitCode.FINDINGS, "0 new, 1 worse");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "pass|inferred|whole-run", "pass|whole-run|inferred",
                "context.call_instance('log', 'log.0', 20)|inferred|whole-run",
                        "context.call_instance('log', 'log.0', 20)|whole-run|inferred"
            })
    void findingThatAnotherSearchNamesDifferentlyStaysAccepted(
            String lastStep, String firstSearch, String secondSearch) {
        String program = DistinctDefectsTest.BUDGET_TARGET.replace("LAST_STEP", lastStep);
        Run monday = runProgram(program, "--max-faults=2", "--search", firstSearch);
        acceptFindings(monday);

        Run tuesday = runProgram(program, "--max-faults=2", "--search", secondSearch, "--accepted", acceptedFile);

        assertNight(tuesday, ExitCode.OK, "accepted until");
        assertThat(execute("compare", monday.path(), tuesday.path())
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("0 new", "0 unknown, 0 resolved");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "version: 1\naccepted: [] # none\n",
                "version: 1 # none",
                "\uFEFF# 🙂\r\naccepted:\r\n# old\r\n- id: 0123456789ab\r\n  reason: >\r\n    old\r\n  owner: me\r\n  expires: 2020-01-01\r\nversion: 1",
                "{\"version\": 1, \"accepted\": [{\"id\": \"0123456789ab\", \"reason\": \"# old\", \"owner\": \"me\", \"expires\": \"2020-01-01\"}]}"
            })
    void acceptKeepsTheCommentsAndOtherEntriesOfTheFile(String text) {
        Run run = runMesh(NO_RETRY_MESH);
        String id = run.readResult().findings().get(0).id();
        List<Acceptance> expected =
                new ArrayList<>(AcceptedFindingsFile.read(campaigns.writeFile("accepted.yaml", text)));
        expected.add(0, new Acceptance(id, "a: \"b\"\n- ü", "shop", LocalDate.of(2999, 1, 1)));

        acceptId(run, id);
        execute(
                        "accept",
                        run.path(),
                        id,
                        "--accepted",
                        acceptedFile,
                        "--reason",
                        expected.get(0).reason())
                .assertExitCode(ExitCode.OK);

        assertThat(AcceptedFindingsFile.read(acceptedFile)).isEqualTo(expected);
        assertThat(StringUtils.countMatches(readText(acceptedFile), '#'))
                .isEqualTo(StringUtils.countMatches(text, '#'));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--expires=", "--expires=tomorrow", "--expires=2020-01-01"})
    void acceptWithABadDateWritesNothing(String option) {
        Run run = runMesh(NO_RETRY_MESH);

        CommandResult result = execute(
                "accept",
                run.path(),
                run.readResult().findings().get(0).id(),
                "--accepted",
                acceptedFile,
                "--reason=a",
                "--owner=b",
                option);

        assertThat(result.assertExitCode(ExitCode.BAD_INPUT).err()).contains("--expires");
        assertThat(acceptedFile).doesNotExist();
        assertThat(LockFile.getPath(acceptedFile)).doesNotExist();
    }

    @Test
    void damagedLockFileIsRefused() {
        acceptFindings(runMesh(RETRY_MESH));
        campaigns.writeFile(
                "accepted.yaml.lock", readText(LockFile.getPath(acceptedFile)).replace("H4sI", "AAAA"));

        Run run = runMesh(RETRY_MESH, "--accepted", acceptedFile);

        assertThat(run.invocation().assertExitCode(ExitCode.BAD_INPUT).err()).contains("accepted.yaml.lock", "damaged");
    }

    private static void assertNight(Run run, int exitCode, String... texts) {
        assertThat(run.invocation().assertExitCode(exitCode).out()).contains(texts);
    }

    private Run runMesh(String mesh, Object... options) {
        return campaigns.runMesh("night-" + nightCount++, mesh, options);
    }

    private Run runProgram(String program, Object... options) {
        String name = "night-" + nightCount++;
        String command =
                "PYTHONPATH=examples/targets python3 " + Formats.quotePath(campaigns.writeFile(name + ".py", program));
        return campaigns.run(
                name,
                Stream.concat(Stream.of("--target-command", command), Stream.of(options))
                        .toArray());
    }

    private void writeEntries(Run run) {
        campaigns.writeFile(
                "accepted.yaml",
                run.readResult().findings().stream()
                        .map(finding ->
                                "  - {id: '" + finding.id() + "', reason: known, owner: shop, expires: 2999-01-01}\n")
                        .collect(Collectors.joining("", "version: 1\naccepted:\n", "")));
    }

    private void acceptFindings(Run run) {
        run.readResult().findings().forEach(finding -> acceptId(run, finding.id()));
    }

    private void acceptId(Run run, String id) {
        execute(
                        "accept",
                        run.path(),
                        id,
                        "--accepted",
                        acceptedFile,
                        "--reason=known",
                        "--owner=shop",
                        "--expires=2999-01-01")
                .assertExitCode(ExitCode.OK);
    }
}
