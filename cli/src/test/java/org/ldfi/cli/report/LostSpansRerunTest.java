package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.cli.report.Campaigns.Run;

/** The inferred search knows the cause of a run that has lost its spans. A single rerun does not. */
class LostSpansRerunTest {
    private static final String MESH = """
            version: 1
            entry: {call: front.get}
            telemetry:
              exports:
                - services: [front]
                  step: {name: spans, call: collector.put, circuit_breaker: {counter: failures, threshold: 1}}
            services:
              front:
                endpoints:
                  get:
                    steps:
                      - call: offers.get
                        timeout_ms: 10
                        circuit_breaker: {counter: failures, threshold: 1}
                        map: {timeout: ok, unavailable: ok}
              offers: {endpoints: {get: {}}}
              collector: {endpoints: {put: {}}}
            """;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void findingStaysOngoingInARerunOrAWholeRunSearchUntilItIsFixed(int maxFaults, @TempDir Path root) {
        Campaigns campaigns = new Campaigns(root);
        Run first = campaigns.runMesh(
                "first", MESH, "--evidence=plain", "--search=inferred", "--include=crash:offers*", "--max-faults=1");

        Object[] options = {
            "--evidence=plain",
            "--search=whole-run",
            "--include=crash:offers*",
            "--max-faults=" + maxFaults,
            "--baseline",
            first.path()
        };
        Run second = campaigns.runMesh("second", MESH, options);
        Run fixed = campaigns.runMesh("fixed", MESH.replace("threshold: 1", "threshold: 9"), options);

        assertThat(first.readResult().scope().search()).isEqualTo("inferred");
        assertThat(second.invocation().out()).contains("0 new, 1 ongoing, 0 unknown, 0 resolved");
        assertThat(fixed.invocation().out()).contains("0 new, 0 ongoing, 0 unknown, 1 resolved");
    }
}
