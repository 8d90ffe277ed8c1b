package org.ldfi.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.ldfi.report.problem.Problem;

/** The change that a problem names fits its cause. */
class ProblemChangeTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            stacked-retries        | To limit the calls to provider, retry in only one of app and sdk
            cache-stampede         | To limit the calls to db, let concurrent callers share one call
            quorum-in-two-zones    | Spread the replicas over more zones
            fallback-misses-errors | art.get that also applies to an error response
            """)
    void incidentGetsTheChangeThatPreventsIt(String name, String expected) {
        assertThat(new Campaigns(root)
                        .run("out", "examples/incidents/" + name + ".yaml")
                        .readProblems())
                .extracting(Problem::change)
                .singleElement()
                .asString()
                .contains(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 | crash         | {parallel: [{name: a, call: app.read}, {name: b, call: app.read}, {name: c, call: app.read}]} | To limit the runs of the step that adds to loads in db, let concurrent callers
            2 | crash         | {call: app.load, attempts: 3}                  | To limit the runs of the step that adds to loads in db, make fewer attempts in web
            0 | crash         | {call: app.read}                               | Keep the request from reaching the step that adds to loads in db
            1 | crash         | {call: app.load, attempts: 2}                  | idempotent
            1 | drop-response | {call: db.load, fallback: {name: b, call: db.load}} | idempotent
            2 | drop-response | {call: db.load, name: a}, {call: db.load, attempts: 2} | idempotent
            """)
    void counterAboveItsMaximumNeedsIdempotenceOnlyIfWorkIsRepeated(
            int maximum, String kind, String steps, String expected) {
        String mesh = """
                version: 1
                entry: {call: web.get, timeout_ms: 9000}
                expect: {results: [ok, error, timeout, unavailable], counters: {loads: {max: %d}}}
                services:
                  web: {endpoints: {get: {steps: [%s]}}}
                  app:
                    endpoints:
                      read: {steps: [{call: cache.get, fallback: {call: db.load}}]}
                      load: {steps: [{call: db.load}, {call: cache.get}]}
                  cache: {endpoints: {get: {}}}
                  db: {endpoints: {load: {steps: [{increment: loads}]}}}
                """.formatted(maximum, steps);

        assertThat(new Campaigns(root)
                        .runMesh("out", mesh, "--max-faults=1", "--fault-kinds", kind)
                        .readProblems())
                .extracting(Problem::change)
                .singleElement()
                .asString()
                .contains(expected);
    }
}
