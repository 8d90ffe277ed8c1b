package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.CLEAN_SMALL;
import static org.ldfi.cli.Examples.EXAMPLE;
import static org.ldfi.cli.Examples.readExpectedSets;

import com.networknt.schema.InputFormat;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.files.SyncedFiles;
import org.ldfi.model.FaultSet;
import org.ldfi.report.store.CampaignDirectory;
import org.ldfi.report.store.CampaignResult;
import org.ldfi.report.store.FindingRecord;
import org.ldfi.report.store.StopReason;
import org.ldfi.report.store.StoreJson;
import org.ldfi.report.store.Verdict;
import tools.jackson.databind.JsonNode;

@Timeout(300)
class RunCommandTest {
    @TempDir
    Path output;

    @Test
    void campaignFindsTheExpectedSetsAndEveryFindingReplays() {
        CommandResult run = runLdfi("run", EXAMPLE, "--output", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(run.out()).contains("BUGS FOUND: 5 findings, complete up to 3 faults");
        assertThat(runLdfi("fault-sets", output).out()).isEqualTo(readExpectedSets("example"));
        for (FindingRecord finding : readResult().findings()) {
            assertThat(finding.replay()).endsWith(" " + finding.id());
            assertThat(runLdfi("replay", output, finding.id())
                            .assertExitCode(ExitCode.OK)
                            .out())
                    .contains("REPRODUCED: violation");
            CommandResult sets =
                    runLdfi("fault-sets", output, "--finding", finding.id(), "--request-index", finding.requestIndex());
            assertThat(sets.out().lines())
                    .hasSize((int) finding.faultSetCount())
                    .contains(finding.faults().toString());
        }
        assertThat(output.toFile().list()).contains("report.html", "junit.xml", "summary.md");
    }

    @Test
    void cleanMeshPassesAndNamesItsScope() {
        CommandResult run = runLdfi("run", CLEAN_SMALL, "--max-faults", 1, "--exclude", "crash:cdn*", "-o", output);

        assertThat(run.assertExitCode(ExitCode.OK).out())
                .contains("PASS: no bug up to 1 fault", "except crash:cdn*", "not injected: outage");
        assertThat(readResult().verdict()).isEqualTo(Verdict.NO_BUG);
        assertThat(readResult().completeUpTo()).isEqualTo(1);
        assertThat(runLdfi("fault-sets", output).out()).isEmpty();
    }

    @Test
    void experimentsAreListedOnceEach() {
        runLdfi("run", EXAMPLE, "--output", output);

        List<JsonNode> lines = runLdfi("experiments", output)
                .out()
                .lines()
                .map(StoreJson.MAPPER::readTree)
                .toList();
        assertThat(lines).hasSize((int) readResult().experimentCount());
        assertThat(lines.stream()
                        .map(line -> List.of(
                                line.required("seed"),
                                line.required("request"),
                                line.required("faults"),
                                line.required("probe_id"))))
                .doesNotHaveDuplicates();
        assertThat(lines.stream().map(line -> line.required("outcome").asString()))
                .containsOnly("pass", "violation");
    }

    @Test
    void everySeedAndRequestAgreesWithTheOracle() {
        runLdfi("run", EXAMPLE, "--seed", 2, "--seed", -7, "--max-crashes", 1, "--output", output);

        for (int seed : List.of(2, -7)) {
            for (int index : List.of(0, 1)) {
                CommandResult oracle =
                        runLdfi("exhaustive", EXAMPLE, "--seed", seed, "--max-crashes", 1, "--request-index", index);
                assertThat(runLdfi("fault-sets", output, "--seed", seed, "--request-index", index)
                                .out())
                        .isEqualTo(oracle.assertExitCode(ExitCode.FINDINGS).out());
            }
        }
        runLdfi("fault-sets", output, "--seed", 1).assertRefused("--seed 1 is not one of the campaign's seeds");
        runLdfi("fault-sets", output, "--request-index", 2).assertRefused("expected 0 to 1");
    }

    @Test
    void spentBudgetIsIncompleteAndALargerOneContinues() {
        CommandResult first = runLdfi("run", EXAMPLE, "--max-experiments", 2, "--output", output);

        assertThat(first.assertExitCode(ExitCode.INCOMPLETE).out()).contains("INCOMPLETE (max-experiments)");
        assertThat(readResult().experimentCount()).isLessThanOrEqualTo(2);
        assertThat(runLdfi("fault-sets", output).err()).contains("INCOMPLETE");

        assertThat(runLdfi("run", EXAMPLE, "--output", output)
                        .assertExitCode(ExitCode.FINDINGS)
                        .err())
                .contains("Resuming");
        assertThat(runLdfi("fault-sets", output).out()).isEqualTo(readExpectedSets("example"));
    }

    @Test
    void timeBudgetEndsASlowCampaign() {
        runLdfi("run", EXAMPLE, "--experiment-delay", "1h", "--max-duration", "200ms", "--output", output)
                .assertExitCode(ExitCode.INCOMPLETE);

        assertThat(readResult().stopReason()).isEqualTo(StopReason.MAX_DURATION);
        assertThat(readResult().completeUpTo()).isNull();
    }

    @Test
    void repeatedCommandGivesTheSameResultAndAnotherCampaignChangesNothing() {
        runLdfi("run", EXAMPLE, "--workers", 2, "--output", output);
        CampaignResult first = readResult();

        runLdfi("run", EXAMPLE, "--workers", 3, "--output", output).assertExitCode(ExitCode.FINDINGS);
        runLdfi("run", EXAMPLE, "--max-faults", 2, "--output", output).assertRefused("which has --max-faults 3");
        runLdfi("run", CLEAN_SMALL, "--output", output).assertRefused("holds another campaign");
        assertThat(readResult()).isEqualTo(first);
    }

    @Test
    void completeResultIsKeptWithoutItsLog() throws IOException {
        runLdfi("run", EXAMPLE, "--output", output);
        CampaignResult first = readResult();
        SyncedFiles.deleteTree(output.resolve("state"));

        runLdfi("run", EXAMPLE, "--max-experiments", 1, "--output", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(readResult()).isEqualTo(first);
    }

    @Test
    void replayNeedsOnlyTheOutputDirectoryAndChecksAFix(@TempDir Path meshDirectory) throws IOException {
        Path mesh = meshDirectory.resolve("mesh.yaml");
        runLdfi("init", mesh).assertExitCode(ExitCode.OK);
        runLdfi("run", mesh, "--max-faults", 1, "--output", output).assertExitCode(ExitCode.FINDINGS);
        // The two fixes that the file's comments describe.
        Files.writeString(
                mesh,
                Files.readString(mesh)
                        .replace("{timeout: invalid", "{timeout: degraded")
                        .replace("{increment: charges}", "{increment: charges, when: {counter: charges, below: 1}}"));

        assertThat(readResult().findings()).hasSize(2).allSatisfy(finding -> {
            runLdfi("replay", output, finding.id()).assertExitCode(ExitCode.OK);
            assertThat(runLdfi("replay", output, finding.id(), mesh)
                            .assertExitCode(ExitCode.FINDINGS)
                            .out())
                    .contains("NOT REPRODUCED: pass");
        });
        runLdfi("run", mesh, "--max-faults", 1, "--output", meshDirectory.resolve("fixed"))
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void boundThatIsExceededByAnotherAmountStillReproducesTheFinding(@TempDir Path meshDirectory) throws IOException {
        String text = """
                version: 2
                entry: {call: shop.buy, timeout_ms: 5000}
                expect: {max_latency_ms: 100}
                services:
                  shop: {endpoints: {buy: {steps: [{call: ads.get, timeout_ms: %d, map: {timeout: ok, unavailable: ok}}]}}}
                  ads: {endpoints: {get: {}}}
                """;
        Path mesh = Files.writeString(meshDirectory.resolve("mesh.yaml"), text.formatted(300));
        runLdfi("run", mesh, "--max-faults", 1, "--output", output).assertExitCode(ExitCode.FINDINGS);
        String id = readResult().findings().stream()
                .filter(finding -> finding.reason().contains("latency"))
                .findFirst()
                .orElseThrow()
                .id();

        runLdfi("replay", output, id, Files.writeString(mesh, text.formatted(200)))
                .assertExitCode(ExitCode.OK);
        runLdfi("replay", output, id, Files.writeString(mesh, text.formatted(50)))
                .assertExitCode(ExitCode.FINDINGS);
    }

    @Test
    void changeThatIsNoFixStillReproducesTheFinding(@TempDir Path meshDirectory) throws IOException {
        String text = """
                version: 1
                entry: {call: shop.buy, timeout_ms: 5000}
                services:
                  shop: {endpoints: {buy: {steps: [{call: bank.pay, timeout_ms: 300}]}}}
                  bank: {endpoints: {pay: {}}}
                """;
        Path mesh = Files.writeString(meshDirectory.resolve("mesh.yaml"), text);
        runLdfi("run", mesh, "--include", "drop-request:*/bank*", "--output", output)
                .assertExitCode(ExitCode.FINDINGS);
        Files.writeString(mesh, text.replace("300", "600"));

        runLdfi("replay", output, readResult().findings().get(0).id(), mesh).assertExitCode(ExitCode.OK);
    }

    @Test
    void requestThatFailsWithNoFaultIsAFindingWithAnEmptySet(@TempDir Path meshDirectory) throws IOException {
        Path mesh = Files.writeString(meshDirectory.resolve("slow.yaml"), """
                version: 1
                entry: {call: slow.get, timeout_ms: 10}
                services: {slow: {endpoints: {get: {latency_ms: 20}}}}
                """);

        runLdfi("run", mesh, "--output", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(readResult().findings()).extracting(FindingRecord::faults).containsExactly(FaultSet.EMPTY);
        assertThat(runLdfi("fault-sets", output).out()).isEqualTo("(no faults)\n");
    }

    @Test
    void wholeRunSearchAnnouncesItsCost() {
        CommandResult run = runLdfi("run", EXAMPLE, "--search", "whole-run", "--output", output);

        assertThat(run.err()).startsWith("The whole-run search needs about 300 experiments");
        assertThat(readResult().scope().search()).isEqualTo("whole-run");
        assertThat(runLdfi("fault-sets", output).out()).isEqualTo(readExpectedSets("example"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"--max-faults=0", "--max-faults=2", "--max-experiments=20"})
    void resultMatchesItsSchemaWhichDescribesEveryKey(String option) throws IOException {
        runLdfi("run", EXAMPLE, option, "--output", output);

        JsonNode schemaTree = StoreJson.MAPPER.readTree(Path.of("schemas/result.schema.json"));
        // The published schema allows keys of later releases; this release must have none that it leaves out.
        Schema schema = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(
                        schemaTree.toString().replace("\"required\":", "\"additionalProperties\":false,\"required\":"));
        String json = Files.readString(output.resolve("result.json"));
        assertThat(schema.validate(json, InputFormat.JSON)).isEmpty();
        assertThat(schema.validate(json.replace("\"seeds\"", "\"seed\""), InputFormat.JSON))
                .isNotEmpty();
    }

    private CampaignResult readResult() {
        return CampaignDirectory.open(output).readResult();
    }
}
