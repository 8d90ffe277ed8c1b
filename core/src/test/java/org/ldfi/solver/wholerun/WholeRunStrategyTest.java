package org.ldfi.solver.wholerun;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.differential.ExampleFiles;
import org.ldfi.differential.Opacity;
import org.ldfi.differential.OptionsBuilder;
import org.ldfi.differential.OracleAnswers;
import org.ldfi.differential.ParallelCampaign;
import org.ldfi.differential.SimulatedCampaign;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Request;
import org.ldfi.model.Target;
import org.ldfi.solver.FailingSet;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;

class WholeRunStrategyTest {
    private static final List<Request> REQUESTS = List.of(
            new Request(Map.of("device", "tv", "session", "a")),
            new Request(Map.of("device", "phone", "session", "b")),
            new Request(Map.of("device", "tv", "session", "c")),
            new Request(Map.of("device", "tv", "session", "a")));
    private static final Target FALLBACK_TARGET = createTarget("""
            version: 1
            entry:
              call: primary.get
              fallback: {call: standby.get, when: {attribute: device, in: [phone]}}
            services:
              primary: {endpoints: {get: {}}}
              standby: {endpoints: {get: {}}}
            """);

    @Test
    void aTestOnAFallbackPathSplitsTheClassWhenItIsFirstSeen() {
        assertThat(runSearch(FALLBACK_TARGET, createOptions(0)).getRequestClasses())
                .hasSize(1);

        Search search = runSearch(FALLBACK_TARGET, createOptions(2));

        assertThat(search.getRequestClasses()).extracting(Object::toString).containsExactly("[0, 2, 3]", "[1]");
        assertThat(search.getPromises()).contains("attributes_traced");
        assertThat(search.streamFailingSets(1, 1)).hasSize(9);
        assertThat(search.streamFailingSets(1, 2)).isEmpty();
    }

    @Test
    void onlyIdenticalRequestsShareRunsWithoutTracedAttributes() {
        Search search = runSearch(Opacity.ATTRIBUTES_UNTRACED.wrapTarget(FALLBACK_TARGET, 0), createOptions(2));

        assertThat(search.getRequestClasses()).extracting(Object::toString).containsExactly("[0, 3]", "[1]", "[2]");
        assertThat(search.getPromises()).containsExactly("determinism");
    }

    @Test
    void declaredAttributesGroupRequestsWithoutTracedAttributes() {
        Search search = runSearch(
                Opacity.ATTRIBUTES_UNTRACED.wrapTarget(FALLBACK_TARGET, 0),
                createOptions(2).setClassBy(List.of("device")));

        assertThat(search.getRequestClasses()).extracting(Object::toString).containsExactly("[0, 2, 3]", "[1]");
        assertThat(search.getPromises()).contains("class_by");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void classesBeyondTheWindowAreSplitByLaterRuns(boolean tracesAttributes) {
        int flagCount = 13;
        String steps = IntStream.range(0, flagCount)
                .mapToObj("{name: s%1$d, call: store.get, when: {attribute: f%1$d, in: ['1']}}"::formatted)
                .collect(Collectors.joining(", "));
        Target traced = createTarget("""
                version: 1
                entry: {call: front.get}
                services:
                  front: {endpoints: {get: {steps: [%s]}}}
                  store: {endpoints: {get: {}}}
                """.formatted(steps));
        Target target = tracesAttributes ? traced : Opacity.ATTRIBUTES_UNTRACED.wrapTarget(traced, 0);
        List<Request> requests = IntStream.range(0, 6000)
                .mapToObj(bits -> new Request(IntStream.range(0, flagCount)
                        .boxed()
                        .collect(Collectors.toMap(flag -> "f" + flag, flag -> String.valueOf(bits >> flag & 1)))))
                .toList();
        Search search = new Search(
                new OptionsBuilder(requests, 0)
                        .setMode(SearchOptions.Mode.WHOLE_RUN)
                        .setWorkerCount(4)
                        .build(),
                Search.UNLIMITED_EXPERIMENTS);

        new SimulatedCampaign(search, () -> target, 1)
                .runToEnd(unused -> assertThat((long) search.getOpenTasks().size())
                        .isLessThan(4100 + 64 * search.getExperimentCount()));

        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        assertThat(search.getRequestClasses()).hasSameSizeAs(requests);
        assertThat(search.getExperimentCount()).isEqualTo(requests.size());
    }

    @Test
    void keepsABoundedWindowAndSmallObservationsOverManyCandidates() throws InterruptedException {
        Mesh mesh = ExampleFiles.readMesh("playback-small");
        Emulator emulator = new Emulator(mesh);
        SearchOptions options = new OptionsBuilder(mesh.requests().subList(0, 1), 2)
                .setMode(SearchOptions.Mode.WHOLE_RUN)
                .setWorkerCount(4)
                .build();
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);

        ParallelCampaign.Statistics statistics = new ParallelCampaign(search, () -> emulator, 0)
                .runToEnd(
                        ParallelCampaign.Schedule.FREE_RUNNING,
                        4,
                        unused -> assertThat(search.getOpenTasks().size()).isLessThan(5000));

        assertThat(search.streamFailingSets(1, 0).map(FailingSet::faults).toList())
                .isEqualTo(ExampleFiles.readExpectedSets("playback-small", 2));
        assertThat(search.getExperimentCount()).isGreaterThan(30_000);
        assertThat(statistics.resultBytes()).isLessThan(10 * search.getExperimentCount());
    }

    private static OptionsBuilder createOptions(int maxFaults) {
        return new OptionsBuilder(REQUESTS, maxFaults).setMode(SearchOptions.Mode.WHOLE_RUN);
    }

    private static Search runSearch(Target target, OptionsBuilder options) {
        Search search = new Search(options.build(), Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(search, () -> target, 1).runToEnd(unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        new OracleAnswers(target, search.getOptions()).assertEqualSets(search);
        return search;
    }

    private static Target createTarget(String yaml) {
        return new Emulator(MeshFile.parse(yaml, "test mesh"));
    }
}
