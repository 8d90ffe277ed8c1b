package org.ldfi.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class IncidentExamplesTest {
    @TempDir
    Path directory;

    private static Path getExample(String name) {
        return Path.of(Examples.EXAMPLE.toString()).resolveSibling("incidents").resolve(name + ".yaml");
    }

    @ParameterizedTest
    @CsvSource({
        "quorum-in-two-zones, zone-outage:z1, zone z1 is down",
        "stacked-retries, service-error:provider, too many attempts to provider",
        "cache-stampede, crash:cache.0, too many attempts to db",
        "fallback-misses-errors, service-error:art, art answers every request with an error",
        "retry-storm, partition:b>db, max_latency_ms exceeded",
        "standby-on-same-replica, crash:db.0, db.0 is down",
        "shared-pool, service-delay:partner, bulkhead app-pool"
    })
    void oneFaultBreaksTheExampleButNotItsCorrection(String name, String faultId, String expectedText)
            throws IOException {
        Path output = directory.resolve("defect");
        assertThat(runLdfi("run", getExample(name), "--output", output)
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .containsIgnoringCase(expectedText);
        assertThat(runLdfi("fault-sets", output).out())
                .contains(faultId + "\n")
                .isEqualTo(runLdfi("exhaustive", getExample(name)).out());
        JsonNode result = JsonMapper.shared().readTree(Files.readString(output.resolve("result.json")));
        assertThat(runLdfi("replay", output, result.at("/findings/0/id").asString())
                        .out())
                .contains("REPRODUCED: violation");
        runLdfi("run", getExample(name + "-fixed"), "--output", directory.resolve("fixed"))
                .assertExitCode(ExitCode.OK);
    }

    /** Only the failures of the inner call exceed the bound too, so no problem of its caller has their result. */
    @Test
    void aFailureThatAlsoExceedsABoundIsReportedWhereItOccurs() throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 2
                entry: {call: web.page, attempts: 2, timeout_ms: 300}
                expect: {max_attempts: {idx: 5}}
                services:
                  web: {replicas: 2, endpoints: {page: {steps: [{call: search.q, attempts: 3, timeout_ms: 80}]}}}
                  search: {replicas: 3, endpoints: {q: {steps: [{call: idx.get, attempts: 2, timeout_ms: 20}]}}}
                  idx: {replicas: 2, endpoints: {get: {latency_ms: 3}}}
                """);

        assertThat(runLdfi("run", mesh, "--output", directory.resolve("output"))
                        .assertExitCode(ExitCode.FINDINGS)
                        .out())
                .contains("the call idx.get of search fails (max_attempts exceeded");
    }

    @Test
    void socketMeshGivesTheEvidenceOfTheEmulator() {
        Path mesh = getExample("quorum-in-two-zones");
        String expected = runLdfi(
                        "inject",
                        mesh,
                        "--fault",
                        "zone-outage:z2",
                        "--fault",
                        "service-delay:a",
                        "--fault",
                        "service-error:b")
                .out();

        assertThat(runLdfi(
                                "inject",
                                mesh,
                                "--fault",
                                "zone-outage:z2",
                                "--fault",
                                "service-delay:a",
                                "--fault",
                                "service-error:b",
                                "--mesh-processes",
                                1)
                        .assertExitCode(ExitCode.OK)
                        .out())
                .isEqualTo(expected);
    }

    @Test
    void serviceDelayOptionReachesTheCampaign() {
        runLdfi("run", getExample("shared-pool"), "--service-delay", "20ms", "--output", directory)
                .assertExitCode(ExitCode.OK);
    }

    @Test
    void commandRunsOneFlowInOneScopeAndNamesTheOthers() throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 2
                zones: [a, b]
                flows:
                  read: {entry: {call: db.get, attempts: 2}}
                  peek: {entry: {call: db.get}}
                scopes:
                  instances: {max_faults: 1}
                  zone-loss: {given: 'zone-outage:*', fault_kinds: [crash], max_faults: 1}
                services:
                  db: {replicas: 2, endpoints: {get: {}}}
                """);
        Path output = directory.resolve("output");

        assertThat(runLdfi("exhaustive", mesh, "--flow", "read", "--scope", "zone-loss")
                        .out())
                .isEqualTo("crash:db.0 zone-outage:b\ncrash:db.1 zone-outage:a\n");
        assertThat(runLdfi("exhaustive", mesh, "--flow", "read", "--given", "host*")
                        .err())
                .contains("matches no fault");
        assertThat(runLdfi("exhaustive", mesh).err()).contains("select it with --flow");
        assertThat(runLdfi("exhaustive", mesh, "--flow", "read").err()).contains("select it with --scope");
        assertThat(runLdfi("run", mesh, "--flow", "read", "--scope", "instances", "--output", output)
                        .assertExitCode(ExitCode.OK)
                        .out())
                .contains("the flows peek", "the scopes zone-loss");
    }

    @Test
    void storedVerdictNamesUntestedFlowsAndScopesAndCriticalServices() throws IOException {
        Path mesh = Files.writeString(directory.resolve("mesh.yaml"), """
                version: 2
                flows:
                  read: {entry: {call: db.get, attempts: 2}}
                  peek: {entry: {call: db.get}}
                scopes:
                  instances: {max_faults: 1}
                  dependencies: {fault_kinds: [outage], max_faults: 1}
                services:
                  db: {replicas: 2, critical: true, endpoints: {get: {}}}
                """);
        Path output = directory.resolve("output");

        runLdfi("run", mesh, "--flow", "read", "--scope", "dependencies", "--output", output)
                .assertExitCode(ExitCode.OK);

        for (String fileName : List.of("result.json", "report.html", "junit.xml", "summary.md")) {
            assertThat(Files.readString(output.resolve(fileName)))
                    .as(fileName)
                    .contains("the flows peek", "the scopes instances", "the critical services db");
        }
    }
}
