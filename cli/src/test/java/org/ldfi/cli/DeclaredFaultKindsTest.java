package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class DeclaredFaultKindsTest {
    private static final String KINDS = "outage,hang,error,service-error,service-delay,zone-outage,host-outage";

    @TempDir
    Path directory;

    private static String formatCommand(String mode) {
        return "env PYTHONPATH='" + Examples.findFile("targets") + "' python3 -B '"
                + Path.of("cli/src/test/resources/targets/zoned_target.py").toAbsolutePath() + "' " + mode;
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "structured"})
    void commandHasTheFailingSetsOfTheEqualMesh(String mode) throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 2
                zones: [a, b]
                service_delay_ms: 500
                entry: {call: db.get, attempts: 2, timeout_ms: 100}
                services:
                  db: {replicas: 2, hosts: [n1], endpoints: {get: {}}}
                """);
        Path output = directory.resolve("output");

        runLdfi(
                        "run",
                        "--target-command",
                        formatCommand(mode),
                        "--fault-kinds",
                        KINDS,
                        "--max-faults",
                        2,
                        "--workers",
                        1,
                        "--output",
                        output)
                .assertExitCode(ExitCode.FINDINGS);

        assertThat(runLdfi("fault-sets", output).out())
                .contains("host-outage:n1\n", "service-delay:db\n", "hang:db.0 zone-outage:b\n")
                .isEqualTo(runLdfi("exhaustive", mesh, "--fault-kinds", KINDS, "--max-faults", 2, "--seed", 0)
                        .out());
        for (JsonNode finding : JsonMapper.shared()
                .readTree(Files.readString(output.resolve("result.json")))
                .get("findings")) {
            assertThat(finding.get("kind").asString()).isEqualTo("violation");
            runLdfi("replay", output, finding.get("id").asString()).assertExitCode(ExitCode.OK);
        }
    }

    /** Such a target has no point of a zone, so its campaign would pass without testing one. */
    @Test
    void kindThatTheCommandDoesNotDeclareIsRefused() {
        String command = formatCommand("undeclared");
        for (Object[] arguments : new Object[][] {
            {
                "run",
                "--target-command",
                command,
                "--fault-kinds",
                "crash,zone-outage",
                "--max-faults",
                1,
                "--output",
                directory
            },
            {"exhaustive", "--target-command", command, "--fault-kinds", "crash,zone-outage", "--max-faults", 1},
            {"inject", "--target-command", command, "--fault", "zone-outage:a"}
        }) {
            assertThat(runLdfi(arguments).assertExitCode(ExitCode.BAD_INPUT).err())
                    .contains("cannot inject 'zone-outage' faults");
        }
    }
}
