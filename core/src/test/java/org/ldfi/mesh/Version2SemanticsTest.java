package org.ldfi.mesh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.TargetException;

class Version2SemanticsTest {
    private static final String POOL = "bulkhead: {name: pool, max_concurrent_calls: 1}";

    /** One call to {@code db.get} takes 3 ms, and the entry adds 3 ms to the time of the steps. */
    private static Evidence runSteps(String topLevel, String steps, String faultIds) throws TargetException {
        Mesh mesh = MeshFile.parseInput("""
                version: 2
                entry: {call: app.get, timeout_ms: 60000}
                %s
                services:
                  app: {endpoints: {get: {steps: [%s]}}}
                  db: {replicas: 3, zones: [a, a, b], hosts: [n1, n2], endpoints: {get: {}}}
                """.formatted(topLevel, steps.replace("POOL", POOL)), "mesh");
        Experiment experiment = new Experiment(
                0, Request.EMPTY, FaultSet.parse(faultIds.isEmpty() ? List.of() : List.of(faultIds.split(" ", -1))));
        Evidence evidence = new Emulator(mesh).run(experiment);
        assertThat(EvidenceChecker.checkEvidence(experiment, evidence)
                        .judgement()
                        .outcome())
                .isNotEqualTo(Outcome.MISSING_EVIDENCE);
        return evidence;
    }

    private static String describeSpan(Evidence evidence, String name) {
        Span span = evidence.spans().stream()
                .filter(candidate -> candidate.name().equals(name))
                .findFirst()
                .orElseThrow();
        return span.result() + " " + (span.endMs() - span.startMs());
    }

    @ParameterizedTest
    @CsvSource({
        "zone-outage:a, unavailable 2",
        "zone-outage:b, ok 3",
        "host-outage:n1, unavailable 2",
        "hang:db.0, timeout 50",
        "hang:db.0 crash:db.0, timeout 50",
        "service-error:db, error 2",
        "error:app.get@1/db.get@1, error 2",
        "service-error:db crash:db.0, unavailable 2",
        "service-error:db drop-response:app.get@1/db.get@1, timeout 50",
        "service-delay:db, ok 50",
        "service-delay:db service-error:db, error 2"
    })
    void faultsCombineOnOneAttempt(String faultIds, String expected) throws TargetException {
        assertThat(describeSpan(
                        runSteps("service_delay_ms: 47", "{call: db.get, timeout_ms: 50}", faultIds), "db.get@1"))
                .isEqualTo(expected);
    }

    @Test
    void backoffGrowsExactlyAndIsRoundedDownAndCapped() throws TargetException {
        Evidence evidence = runSteps(
                "",
                "{call: db.get, attempts: 5, backoff_ms: 5, backoff_multiplier: 1.5, max_backoff_ms: 15}",
                "outage:db");
        assertThat(describeSpan(evidence, "db.get")).isEqualTo("unavailable " + (5 * 2 + 5 + 7 + 11 + 15));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{parallel: [{name: x, call: db.get, POOL}, {name: y, call: db.get, POOL}]} | ok 3",
                "{parallel: [{name: x, call: db.get, POOL}, {name: w, call: db.get, POOL}]} | unavailable 0",
                "{name: y, call: db.get, POOL}, {name: x, call: db.get, POOL} | ok 3",
                "{name: y, call: db.get, POOL, deadline_ms: 0, map: {timeout: ok}}, {name: x, call: db.get, POOL} | unavailable 0",
                "{parallel: [{name: x, call: db.get, POOL, deadline_ms: 0}, {name: w, call: db.get, POOL}]} | unavailable 0"
            })
    void bulkheadAdmitsInPathOrderAfterReleasesAndBeforeEnclosingDeadlines(String steps, String expected)
            throws TargetException {
        assertThat(describeSpan(runSteps("", steps, ""), "x")).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "critical: [db] | outage:db | pass",
                "critical: [db] | service-delay:db | pass",
                "critical: [db] | zone-outage:a | entry error",
                "critical: [db] | outage:db crash:app.0 | entry unavailable",
                "expect: {max_attempts: {db: 2}} | hang:db.0 | pass",
                "expect: {max_attempts: {db: 1}} | hang:db.0 | bound exceeded",
                "critical: [db];expect: {max_attempts: {db: 1}} | outage:db | bound exceeded",
                "expect: {max_latency_ms: 56} | hang:db.0 | pass",
                "expect: {max_latency_ms: 55} | hang:db.0 | bound exceeded",
                "expect: {results: [error], max_latency_ms: 1} | outage:db | pass"
            })
    void boundsAndCriticalServicesDecideTheOutcome(String topLevel, String faultIds, String expected)
            throws TargetException {
        Evidence evidence =
                runSteps(topLevel.replace(';', '\n'), "{call: db.get, attempts: 2, timeout_ms: 50}", faultIds);
        assertThat(evidence.spans().get(0).result()).isEqualTo(expected);
    }

    @Test
    void version1RefusesTheKeysOfVersion2() {
        assertThatThrownBy(() -> MeshFile.parse(
                        "{version: 1, zones: [a], entry: {call: a.b}, services: {a: {endpoints: {b: {}}}}}", "mesh"))
                .hasMessageContaining("key 'zones' needs 'version: 2'");
    }
}
