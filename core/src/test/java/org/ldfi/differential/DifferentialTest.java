package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.solver.SearchOptions;

class DifferentialTest {
    private static final int CASE_COUNT = 2000;
    private static final int EXTENDED_CASE_COUNT = 400;

    @Test
    void searchEqualsTheOracleOnHostileMeshes() {
        List<DifferentialCase.Summary> summaries = LongStream.range(0, CASE_COUNT)
                .parallel()
                .mapToObj(seed -> DifferentialCase.generateCase(seed).checkAndDescribe(DifferentialCase::checkCase))
                .toList();

        assertThat(summaries.stream()
                        .filter(summary -> summary.failingSetCount() > 0)
                        .count())
                .as("cases with a failing set")
                .isGreaterThan(CASE_COUNT / 2);
    }

    @Test
    void searchEqualsTheOracleWithManyCounters() {
        checkTransparentCases(DifferentialCase::generateCounterCase);
    }

    @Test
    void searchEqualsTheOracleWithIdempotentWrites() {
        checkTransparentCases(DifferentialCase::generateWriteCase);
    }

    @Test
    void searchEqualsTheOracleWithManyRequestClasses() {
        checkTransparentCases(DifferentialCase::generateManyClassCase);
    }

    @Test
    void searchEqualsTheOracleWhenTheClassesFillWholeWords() {
        for (long seed : new long[] {110_381, 119_167, 124_791}) {
            DifferentialCase generated = DifferentialCase.generateManyClassCase(seed);
            generated.checkAndDescribe(each -> each.checkCase(JobLimits.pickLimits(seed, each.options())));
        }
    }

    @Test
    void searchEqualsTheOracleWhenADropStartsAnUnobservedBranchOfARace() {
        DifferentialCase.generateWriteCase(5183)
                .checkAndDescribe(each -> each.checkCase(JobLimits.pickLimits(5183, each.options())));
    }

    @Test
    void searchEqualsTheOracleWithManyFailingSets() {
        checkTransparentCases(DifferentialCase::generateManySetCase);
    }

    private static void checkTransparentCases(LongFunction<DifferentialCase> generator) {
        List<DifferentialCase.Summary> summaries = LongStream.range(0, CASE_COUNT / 20)
                .parallel()
                .mapToObj(generator)
                .map(each -> each.withOpacity(Opacity.TRANSPARENT)
                        .checkAndDescribe(
                                checked -> checked.checkCase(JobLimits.pickLimits(each.seed(), each.options()))))
                .toList();

        assertThat(summaries).anyMatch(summary -> summary.failingSetCount() > 0);
    }

    @Test
    void searchEqualsTheOracleWithRacesAndEveryFaultKind() {
        LongStream.range(0, EXTENDED_CASE_COUNT)
                .parallel()
                .forEach(seed ->
                        DifferentialCase.generateExtendedCase(seed).checkAndDescribe(DifferentialCase::checkCase));
    }

    @Test
    void midRunCrashThatHidesAChildOfAnOpaqueSpanWaitsForItsSubsets() {
        DifferentialCase.generateExtendedCase(117_049).checkAndDescribe(DifferentialCase::checkCase);
    }

    @Test
    void searchThatInheritsExperimentsEqualsTheOracle() {
        LongStream.range(0, 200)
                .parallel()
                .forEach(seed ->
                        DifferentialCase.generateCase(seed).checkAndDescribe(DifferentialCase::checkInheritance));
    }

    @ParameterizedTest
    @ValueSource(longs = {2267, 3912, 10178, 13364})
    void searchEqualsTheOracleOnCasesThatOnceFailed(long seed) {
        DifferentialCase.generateCase(seed).checkAndDescribe(DifferentialCase::checkCase);
    }

    /** A fault on the disk fails the export for one device only, and the span of that test is lost with the export. */
    @ParameterizedTest
    @EnumSource(
            value = SearchOptions.Mode.class,
            names = {"GUARDED", "WHOLE_RUN"})
    void aRunThatLosesItsAttributeTestStandsForNoOtherRequest(SearchOptions.Mode mode) {
        Mesh mesh = MeshFile.parse("""
                version: 1
                requests: [{device: tv}, {device: phone}]
                entry: {call: gateway.get}
                telemetry:
                  exports:
                    - services: [collector]
                      step: {name: export, call: collector.put}
                services:
                  gateway: {endpoints: {get: {}}}
                  standby: {endpoints: {put: {}}}
                  disk: {endpoints: {put: {}}}
                  collector:
                    endpoints:
                      put:
                        steps:
                          - call: disk.put
                            timeout_ms: 10
                            fallback: {call: standby.put, when: {attribute: device, in: [tv]}, map: {ok: error}}
                """, "test mesh");
        SearchOptions options = new OptionsBuilder(mesh.requests(), 1)
                .setMode(mode)
                .setAuditCount(0)
                .build();

        new DifferentialCase(1, mesh, options, Opacity.TRANSPARENT).checkCase();
    }
}
