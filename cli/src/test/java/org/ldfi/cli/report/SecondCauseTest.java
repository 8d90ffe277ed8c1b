package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cli.ExitCode;
import org.ldfi.cli.report.Campaigns.Run;
import org.ldfi.report.store.FindingRecord;

/** The profile service is a single point of failure. It may also wait longer for an optional call than its caller waits. */
class SecondCauseTest {
    private static final String MESH = """
            version: 1
            entry: {call: profile.get, attempts: 1, timeout_ms: 100}
            services:
              profile:
                replicas: 1
                endpoints:
                  get: {steps: [{call: telemetry.put, attempts: 1, timeout_ms: 20, map: {timeout: ok, unavailable: ok}}]}
              telemetry: {replicas: 1, endpoints: {put: {}}}
            """;
    private static final String INVERTED_MESH = MESH.replace("timeout_ms: 20", "timeout_ms: 200");

    private Campaigns campaigns;
    private Run baseline;
    private Path acceptedFile;

    @BeforeEach
    void acceptKnownFinding(@TempDir Path root) {
        campaigns = new Campaigns(root);
        baseline = campaigns.runMesh("before", MESH, "--max-faults=1");
        assertThat(baseline.readResult().findings()).hasSize(1);
        acceptedFile = campaigns.writeFile(
                "accepted.yaml",
                "version: 1\naccepted: [{id: '%s', reason: known, owner: a, expires: 2999-01-01}]"
                        .formatted(baseline.readResult().findings().get(0).id()));
    }

    @Test
    void anInvertedTimeoutIsNewAndIsNotCoveredByTheAcceptedFinding() {
        Run run = campaigns.runMesh(
                "after", INVERTED_MESH, "--max-faults=1", "--baseline", baseline.path(), "--accepted", acceptedFile);

        run.invocation().assertExitCode(ExitCode.FINDINGS);
        assertThat(run.invocation().out()).contains("1 new, 1 ongoing", "telemetry.put");
    }

    @Test
    void anInvertedTimeoutIsNotCoveredEvenIfTheAcceptedFindingIsAbsent() {
        Run run = campaigns.runMesh(
                "after", INVERTED_MESH, "--max-faults=1", "--include=*telemetry*", "--accepted", acceptedFile);

        run.invocation().assertExitCode(ExitCode.FINDINGS);
        assertThat(run.invocation().out())
                .contains("renew the entry "
                        + baseline.readResult().findings().get(0).id())
                .doesNotContain("not among the findings");
        assertThat(run.readResult().findings())
                .map(FindingRecord::id)
                .hasSize(1)
                .doesNotContain(baseline.readResult().findings().get(0).id());
    }
}
