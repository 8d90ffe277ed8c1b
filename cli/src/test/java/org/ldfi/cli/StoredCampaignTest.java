package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.readExpectedSets;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.report.store.CampaignDirectory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** An output directory of each format version, which every later release must read. See scripts/write-fixtures. */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4, 5, 6, 7})
class StoredCampaignTest {
    private final Path stored;

    StoredCampaignTest(int formatVersion) {
        stored = Path.of("cli/src/test/resources/org/ldfi/cli/campaign-v" + formatVersion);
    }

    @Test
    void directoryGivesItsSetsAndExperiments() {
        CampaignDirectory directory = CampaignDirectory.open(stored);

        assertThat(runLdfi("fault-sets", stored)
                        .assertExitCode(ExitCode.OK)
                        .out()
                        .lines())
                .containsExactlyElementsOf(readExpectedSets("example")
                        .lines()
                        .filter(line -> line.split(" ").length <= 2)
                        .toList());
        assertThat(runLdfi("experiments", stored).out().lines())
                .hasSize((int) directory.readResult().experimentCount());
        assertThat(directory.readLineageDeltas()).isNotEmpty();
    }

    @Test
    void logAloneKeepsItsExperimentsAndGivesTheSameSets(@TempDir Path output) throws IOException {
        Files.createDirectory(output.resolve("state"));
        for (String name : List.of("campaign.json", "state/log")) {
            Files.copy(stored.resolve(name), output.resolve(name));
        }

        runLdfi("run", Examples.EXAMPLE, "--max-faults", 2, "--output", output).assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("fault-sets", output).out())
                .isEqualTo(runLdfi("fault-sets", stored).out());
        assertThat(listExperimentKeys(output)).doesNotHaveDuplicates().containsAll(listExperimentKeys(stored));
        // The audit may run a set of two faults, and explain then names only that experiment.
        assertThat(runLdfi(
                                "explain",
                                output,
                                "--fault",
                                "crash:ratings.0",
                                "--fault",
                                "crash:cdn.0",
                                "--fault",
                                "crash:gateway.1")
                        .assertExitCode(ExitCode.OK)
                        .out())
                .containsPattern("after ratings.get@1 = unavailable: .*\\R +shown by experiment \\d+: ");
        assertThat(CampaignDirectory.open(output).readResult().startedAt())
                .isEqualTo(CampaignDirectory.open(stored).readResult().startedAt());
    }

    @Test
    void lineageAndDiagnosesStillExplain() {
        String findingId =
                CampaignDirectory.open(stored).readResult().findings().get(0).id();

        assertThat(runLdfi("formula", stored).assertExitCode(ExitCode.OK).out()).contains("crash:billing.0", "p cnf");
        assertThat(runLdfi("show", stored, findingId)
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("billing.charge");
    }

    @Test
    void findingsStillFailOnThePinnedMesh() {
        assertThat(CampaignDirectory.open(stored).readResult().findings())
                .hasSize(4)
                .allSatisfy(finding -> assertThat(
                                runLdfi("replay", stored, finding.id()).out())
                        .contains("violation (" + finding.reason() + ")")
                        .doesNotContain("The campaign saw"));
    }

    @Test
    void findingsMatchThoseOfANewCampaignAsItsBaselineAndAsAcceptedIds(@TempDir Path directory) throws IOException {
        String entries = CampaignDirectory.open(stored).readResult().findings().stream()
                .map(finding -> "{id: '" + finding.id() + "', reason: Known., owner: team, expires: 2999-01-01}")
                .collect(Collectors.joining(", "));
        Path accepted =
                Files.writeString(directory.resolve("accepted.yaml"), "{version: 1, accepted: [" + entries + "]}");

        CommandResult run = runLdfi(
                "run",
                Examples.EXAMPLE,
                "--max-faults=2",
                "--baseline=" + stored,
                "--accepted=" + accepted,
                "--output=" + directory.resolve("output"));

        assertThat(run.assertExitCode(ExitCode.OK).out()).contains("0 new, 4 ongoing");
    }

    private static List<JsonNode> listExperimentKeys(Path directory) {
        return runLdfi("experiments", directory)
                .out()
                .lines()
                .<JsonNode>map(line -> ((ObjectNode) JsonMapper.shared().readTree(line))
                        .retain("seed", "request", "faults", "outcome", "probe_id"))
                .toList();
    }
}
