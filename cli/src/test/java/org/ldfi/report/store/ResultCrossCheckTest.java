package org.ldfi.report.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.cli.CommandResult;
import org.ldfi.cluster.TestCluster;

class ResultCrossCheckTest {
    @ParameterizedTest
    @CsvSource({
        "((max_faults|complete_up_to)\":) 2, $1 3",
        "(\"request_count\":) 2, $1 3",
        "(?m)^(  \"complete_up_to\":) 2, $1 0",
        "(?m)^(  \"experiment_count\":) 1, $1 3",
        "bugs-found, no-bug",
        "584d9ee767e5, 584d9ee767e4",
        "final count, final mount",
        "charges is 2, charges is 3",
        "crash:billing.1, crash:billing.3",
        "(\"evidence_digest\": \")0, $11"
    })
    void changedValueInAResultOfAnEarlierFormatIsRefused(String regex, String replacement, @TempDir Path root)
            throws IOException {
        for (int formatVersion = 1; formatVersion <= 3; formatVersion++) {
            Path output = root.resolve("v" + formatVersion);
            TestCluster.copyTree(Path.of("cli/src/test/resources/org/ldfi/cli/campaign-v" + formatVersion), output);
            Path result = output.resolve("result.json");
            Files.writeString(result, Files.readString(result).replaceAll(regex, replacement));

            CommandResult.runLdfi("report", output).assertRefused("damaged");
        }
    }
}
