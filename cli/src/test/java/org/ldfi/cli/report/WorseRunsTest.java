package org.ldfi.cli.report;

import static org.ldfi.cli.report.Campaigns.execute;
import static org.ldfi.cli.report.Nights.assertNight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.files.SyncedFiles;
import org.ldfi.report.compare.PinEvidence;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.VersionedJson;
import tools.jackson.databind.node.ObjectNode;

/** A run that has made an accepted finding worse fails the build until it is fixed or accepted, whatever later nights sample. */
@Timeout(240)
class WorseRunsTest {
    private static final String MESH = """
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
                      - {call: orders.film, when: {attribute: item, in: [film]}}
                      - {call: orders.gift, when: {attribute: item, in: [gift]}}
                      - {call: orders.book, when: {attribute: item, in: [book]}}
              orders:
                endpoints:
                  film: {steps: [{call: bank.pay, name: charge, attempts: %d, timeout_ms: 100, map: {timeout: degraded}}]}
                  gift: {steps: [{call: wallet.pay, name: charge, attempts: %d, timeout_ms: 100, map: {timeout: degraded}}]}
                  book: {steps: [{call: voucher.pay, name: charge, attempts: %d, timeout_ms: 100, map: {timeout: degraded}}]}
              bank: {endpoints: {pay: {steps: [{increment: charges}]}}}
              wallet: {endpoints: {pay: {steps: [{increment: charges}]}}}
              voucher: {endpoints: {pay: {steps: [{increment: charges}]}}}
            """;
    private static final String COUNT_MESH = """
            version: 2
            entry: {call: shop.checkout, timeout_ms: 2000}
            expect: {counters: {charges: {max: 3}}}
            scopes:
              responses: {max_faults: 1, include: ['drop-response:*/charge@*']}
            services:
              shop: {endpoints: {checkout: {steps: [{call: bank.pay, name: charge, attempts: 2, timeout_ms: 100}]}}}
              bank:
                endpoints:
                  pay:
                    steps:
                      - {name: first, increment: charges}
                      - {name: second, increment: charges, when: {attribute: item, in: [film, %1$s]}}
                      - {name: third, increment: charges, when: {attribute: item, in: [%1$s]}}
            """;

    private Nights nights;

    @BeforeEach
    void createNights(@TempDir Path root) {
        nights = new Nights(root);
    }

    @Test
    void fixOfTheAcceptedSetDoesNotResolveTheWorseOne() {
        Run tuesday = runNight(MESH.formatted(2, 2, 1), acceptFirstNight(MESH.formatted(2, 1, 1)), "film gift");

        Run wednesday = runNight(MESH.formatted(1, 2, 1), tuesday, "film");

        assertNight(wednesday, ExitCode.FINDINGS, "STILL FAILING", "1 worse");
        assertNight(runNight(MESH.formatted(1, 2, 1), wednesday, "film"), ExitCode.FINDINGS, "1 worse");
        assertNight(runNight(MESH.formatted(1, 1, 1), wednesday, "film"), ExitCode.OK, "1 resolved");
    }

    @ParameterizedTest
    @ValueSource(strings = {"film gift,film book", "film gift book"})
    void eachOfTwoWorseSetsFailsTheBuild(String samples) {
        Run night = acceptFirstNight(MESH.formatted(2, 1, 1));
        for (String items : samples.split(",")) {
            night = runNight(MESH.formatted(2, 2, 2), night, items);
        }

        assertNight(runNight(MESH.formatted(2, 2, 1), night, "film"), ExitCode.FINDINGS, "item=gift");
        assertNight(runNight(MESH.formatted(2, 1, 2), night, "film"), ExitCode.FINDINGS, "item=book");
        assertNight(runNight(MESH.formatted(2, 1, 1), night, "film"), ExitCode.OK, "1 ongoing");
    }

    @Test
    void higherCountFailsTheBuildUntilItIsFixedOrAccepted() {
        String worseMesh = COUNT_MESH.formatted("gift");
        Run tuesday = runNight(worseMesh, acceptFirstNight(COUNT_MESH.formatted("none")), "film gift");

        Run wednesday = runNight(worseMesh, tuesday, "film");

        assertNight(wednesday, ExitCode.FINDINGS, "1 worse", "item=gift");
        assertNight(runNight(COUNT_MESH.formatted("none"), wednesday, "film"), ExitCode.OK, "1 ongoing");
        nights.acceptFindings(wednesday.path());
        assertNight(runNight(worseMesh, wednesday, "film"), ExitCode.OK, "1 ongoing");
    }

    @Test
    void higherCountInAnAcceptedFailureFailsTheBuildUntilItIsFixedOrAccepted() {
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
                  billing:
                    endpoints:
                      sweep:
                        latency_ms: 300
                        steps:
                          - when: {counter: done, below: 1}
                            parallel:
                              - {increment: charges, name: a, when: {attribute: item, in: [%s]}}
                              - {increment: charges, name: b, when: {attribute: item, in: [%s]}}
                """;
        String worseMesh = mesh.formatted("film, gift", "gift");
        Run tuesday = runNight(worseMesh, acceptFirstNight(mesh.formatted("none", "none")), "film gift");

        Run wednesday = runNight(worseMesh, tuesday, "film");

        assertNight(wednesday, ExitCode.FINDINGS, "charges is 3");
        assertNight(runNight(mesh.formatted("none", "gift, film"), wednesday, "film"), ExitCode.OK);
        assertNight(runNight(mesh.formatted("none", "none"), wednesday, "film"), ExitCode.OK);
        assertNight(runNight(mesh.formatted("gift", "gift"), wednesday, "film"), ExitCode.FINDINGS);
        nights.acceptFindings(wednesday.path());
        assertNight(runNight(worseMesh, wednesday, "film"), ExitCode.OK);
    }

    @Test
    void acceptPinsNoSetThatHasBeenRepaired() {
        String items = "film gift book";
        Run tuesday = runNight(MESH.formatted(2, 2, 1), acceptFirstNight(MESH.formatted(2, 1, 1)), items);
        Run wednesday = runNight(MESH.formatted(2, 1, 2), tuesday, items);

        nights.acceptFindings(wednesday.path());

        assertNight(runNight(MESH.formatted(2, 1, 2), wednesday, items), ExitCode.OK);
        assertNight(runNight(MESH.formatted(2, 2, 2), wednesday, items), ExitCode.FINDINGS, "1 worse");
    }

    @Test
    void acceptedCountOfAnEarlierSampleCoversNoOtherRequest() {
        String mesh = COUNT_MESH
                .replace("[film, %1$s]", "[film, gift, book]")
                .replace(
                        "[%1$s]}}",
                        "[%s]}}\n          - {name: fourth, increment: charges, when: {attribute: item, in: [%s]}}");
        String worseMesh = mesh.formatted("gift", "none");
        Run tuesday = runNight(worseMesh, acceptFirstNight(mesh.formatted("none", "none")), "film gift book");
        Run wednesday = runNight(worseMesh, tuesday, "film");

        nights.acceptFindings(wednesday.path());

        assertNight(runNight(worseMesh, wednesday, "film gift book"), ExitCode.OK);
        assertNight(runNight(mesh.formatted("gift", "book"), wednesday, "film gift book"), ExitCode.FINDINGS);
    }

    @Test
    void higherCountHidesNoWorseSet() {
        String countMesh = MESH.replace(
                "bank: {endpoints: {pay: {steps: [",
                "bank: {endpoints: {pay: {steps: [{name: fee, increment: charges, when: {counter: charges, at_least: 1}}, ");
        Run monday = acceptFirstNight(MESH.formatted(2, 1, 1));
        Run tuesday = runNight(countMesh.formatted(2, 2, 1), monday, "film gift");

        assertNight(tuesday, ExitCode.FINDINGS, "charges is 3");
        assertNight(runNight(MESH.formatted(2, 2, 1), tuesday, "film"), ExitCode.FINDINGS, "item=gift");
    }

    @Test
    void worseSetWithoutAnAcceptanceStaysOpen() {
        Run monday = nights.runMesh(MESH.formatted(2, 1, 1), createSample("film gift"));
        Run tuesday = runNight(MESH.formatted(2, 2, 1), monday, "film gift");

        assertNight(runNight(MESH.formatted(1, 2, 1), tuesday, "film"), ExitCode.FINDINGS, "STILL FAILING");
        assertNight(runNight(MESH.formatted(1, 1, 1), tuesday, "film"), ExitCode.OK, "1 resolved");
    }

    @Test
    void interruptedNightPassesOnTheWorseSet() throws IOException {
        String worseMesh = MESH.formatted(2, 2, 1);
        Run tuesday = runNight(worseMesh, acceptFirstNight(MESH.formatted(2, 1, 1)), "film gift");
        Path wednesday = tuesday.path().resolveSibling("wednesday");
        List<Object> command = List.of(
                "run",
                Files.writeString(wednesday.resolveSibling("mesh.yaml"), worseMesh),
                createSample("film"),
                "--output=" + wednesday,
                "--accepted=" + nights.getAcceptedFile());
        execute(Stream.concat(command.stream(), Stream.of("--max-experiments=1"))
                        .toArray())
                .assertExitCode(ExitCode.INCOMPLETE);
        // A file in place of the staging directory ends the resume before its result, as a kill would.
        Path obstruction = Files.createFile(wednesday.resolve("new-result.tmp"));
        CommandResult.runLdfi(Stream.concat(command.stream(), Stream.of("--baseline=" + tuesday.path()))
                        .toArray())
                .assertExitCode(ExitCode.INTERNAL_ERROR);
        SyncedFiles.deleteTree(obstruction);

        execute("report", wednesday).assertExitCode(ExitCode.FINDINGS);
        assertNight(
                nights.runMesh(worseMesh, createSample("film"), "--baseline", wednesday),
                ExitCode.FINDINGS,
                "item=gift");
    }

    @Test
    void concurrentAcceptCommandsKeepEachOthersEntries() {
        List<String> names = List.of("a", "b", "c", "d");
        String mesh = "{version: 1, entry: {call: shop.get}, services: {shop: {endpoints: {get: {steps: [%s]}}}, %s}}"
                .formatted(
                        names.stream().map("{call: %s.get}"::formatted).collect(Collectors.joining(", ")),
                        names.stream()
                                .map("%s: {endpoints: {get: {}}}"::formatted)
                                .collect(Collectors.joining(", ")));
        Run monday = nights.runMesh(mesh, "--max-faults=1", "--fault-kinds=crash");

        monday.readResult().findings().stream()
                .map(finding -> CompletableFuture.supplyAsync(
                        () -> nights.acceptId(monday.path(), finding.id()), task -> new Thread(task).start()))
                .toList()
                .forEach(result -> result.join().assertExitCode(ExitCode.OK));

        assertNight(nights.runMesh(mesh, "--max-faults=1", "--fault-kinds=crash", "--ci=true"), ExitCode.OK);
    }

    @Test
    void singleWitnessOfAnEarlierBuildIsRead() throws IOException {
        String worseMesh = MESH.formatted(2, 2, 1);
        Run tuesday = runNight(worseMesh, acceptFirstNight(MESH.formatted(2, 1, 1)), "film gift");
        ObjectNode evidence = StoreJson.MAPPER.valueToTree(PinEvidence.read(CampaignDirectory.open(tuesday.path())));
        evidence.withObjectProperty("witnesses")
                .properties()
                .forEach(entry -> entry.setValue(((ObjectNode) entry.getValue().get(0))
                        .put("probe_id", 0)
                        .without("reason")));
        VersionedJson.writeDocument(tuesday.path().resolve(CampaignDirectory.PIN_EVIDENCE_FILE), evidence);

        assertNight(runNight(worseMesh, tuesday, "film"), ExitCode.FINDINGS, "item=gift");
    }

    private Run acceptFirstNight(String mesh) {
        Run night = nights.runMesh(mesh, createSample("film gift book"));
        nights.acceptFindings(night.path());
        return night;
    }

    private Run runNight(String mesh, Run baseline, String items) {
        return nights.runMesh(mesh, createSample(items), "--baseline", baseline.path());
    }

    private String createSample(String items) {
        return nights.createRequestsOption(
                Stream.of(items.split(" ")).map("{'item': '%s'}"::formatted).toArray(String[]::new));
    }
}
