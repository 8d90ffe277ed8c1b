package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;
import static org.ldfi.cli.Examples.readExpectedSets;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.ldfi.report.store.CampaignDirectory;

/** An output directory of format version 1, which every later release must read. Never regenerate it after a release. */
class StoredCampaignTest {
    private static final Path STORED = Path.of("src/test/resources/org/ldfi/cli/campaign-v1");

    @Test
    void versionOneDirectoryGivesItsSetsAndExperiments() {
        CampaignDirectory directory = CampaignDirectory.open(STORED);

        assertThat(runLdfi("fault-sets", STORED)
                        .assertExitCode(ExitCode.OK)
                        .out()
                        .lines())
                .containsExactlyElementsOf(readExpectedSets("example")
                        .lines()
                        .filter(line -> line.split(" ").length <= 2)
                        .toList());
        assertThat(runLdfi("experiments", STORED).out().lines())
                .hasSize((int) directory.readResult().experimentCount());
        assertThat(directory.readLineageDeltas()).isNotEmpty();
    }

    @Test
    void versionOneFindingsStillFailOnThePinnedMesh() {
        assertThat(CampaignDirectory.open(STORED).readResult().findings())
                .hasSize(4)
                .allSatisfy(finding -> assertThat(
                                runLdfi("replay", STORED, finding.id()).out())
                        .contains("violation (" + finding.reason() + ")")
                        .doesNotContain("The campaign saw"));
    }
}
