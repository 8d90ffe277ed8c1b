package org.ldfi.cli;

import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbedScopeTest {
    private static final String MESH = """
            version: 1
            entry: {call: front.get, attempts: 2}
            services:
              front: {replicas: 2, endpoints: {get: {}}}
            """;

    @Test
    void aCorrectMeshPassesAlthoughNoExperimentNeedsAFault(@TempDir Path directory) throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), MESH);

        runLdfi("run", mesh, "--max-faults", 1, "--workers", 1, "--audit", 0, "--output", directory.resolve("output"))
                .assertExitCode(ExitCode.OK);
    }
}
