package org.ldfi.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshDigests;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.InputException;
import org.ldfi.model.Promises;
import org.ldfi.model.Request;
import org.ldfi.model.RulePromises;
import org.ldfi.model.Target;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.solver.Purpose;
import org.ldfi.solver.Search;
import org.ldfi.solver.SearchOptions;
import org.ldfi.solver.guarded.GuardedStrategy;

/** A campaign that reuses its baseline's lineage where the digests are unchanged has the answer of a cold one. */
class LineageReuseTest {
    private static final int CHAIN_COUNT = Integer.getInteger("ldfi.reuse.count", 30);
    private static final int CHANGES_PER_CHAIN = 2;
    private static final int CALLER_COUNT = 16;

    /** Stops the whole-run search that follows a violation. */
    private static final int MAX_AUDITED_EXPERIMENTS = 100;

    /** A number of the mesh file, such as a timeout, a number of replicas or the limit of a counter. */
    private static final Pattern NUMBER = Pattern.compile("(?<!\"version\":)(?<=\":)[0-9]+");

    private static final Mesh EXAMPLE = ExampleFiles.readMesh("playback-clean-small");

    @Test
    void chainsOfRandomChangesKeepTheAnswerExact() {
        long reuseCount = LongStream.range(0, CHAIN_COUNT)
                .parallel()
                .map(LineageReuseTest::checkChain)
                .sum();

        assertThat(reuseCount).isGreaterThan(CHAIN_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 200})
    void unchangedTargetRunsOnlyItsFirstRoundAndItsAudit(int workerCount) {
        Target target = new Emulator(EXAMPLE, MeshDigests.computeDigests(EXAMPLE))::run;
        Search cold = runSearch(
                createOptions(EXAMPLE)
                        .setWorkerCount(workerCount)
                        .setAuditCount(10)
                        .build(),
                target,
                1);

        Search warm = runSearch(BaselineCampaigns.createWarmOptions(cold), target, 1);
        Search nextWarm = runSearch(BaselineCampaigns.createWarmOptions(warm), target, 1);

        assertThat(List.of(warm, nextWarm)).allSatisfy(search -> {
            assertThat(search.streamFailingSets())
                    .containsExactlyElementsOf(cold.streamFailingSets().toList());
            assertThat(search.streamExperiments(0).filter(run -> run.round() == 1))
                    .hasSizeBetween(1, workerCount);
            assertThat(search.getExperimentCount()).isBetween(11L, cold.getExperimentCount() / 3);
            assertThat(search.streamExperiments(0)
                            .filter(run -> run.round() > 1)
                            .map(CountedExperiment::purpose))
                    .containsExactlyElementsOf(Collections.nCopies(11, Purpose.AUDIT));
        });
    }

    @Test
    void changeUnderAnUnchangedDigestIsAViolation() {
        Map<String, String> digests = MeshDigests.computeDigests(EXAMPLE);
        SearchOptions options = new OptionsBuilder(EXAMPLE.requests().subList(0, 1), 1).build();
        Search cold = runSearch(options, new Emulator(EXAMPLE, digests), 1);
        Mesh changed = MeshFile.parse(MeshFile.formatJson(EXAMPLE).replaceFirst("\"timeout_ms\":", "$01"), "mesh");

        Search warm = runSearch(BaselineCampaigns.createWarmOptions(cold), new Emulator(changed, digests), 1);

        assertThat(warm.getNotices()).singleElement().asString().contains("the baseline's digest");
        OracleAnswers.ofMesh(changed, options).assertEqualSets(warm);
    }

    @Test
    void changedLatencyOfACalleeIsNoViolation() {
        SearchOptions options = new OptionsBuilder(List.of(Request.EMPTY), 2).build();
        Search cold = runSearch(options, createTargetWithLatency(1), 1);

        Search warm = runSearch(BaselineCampaigns.createWarmOptions(cold), createTargetWithLatency(2), 1);

        assertThat(warm.getNotices()).isEmpty();
        assertThat(warm.getPromises()).anyMatch(promise -> promise.startsWith(GuardedStrategy.DIGESTS_PROMISE));
        new OracleAnswers(createTargetWithLatency(2), options).assertEqualSets(warm);
    }

    /** Only the digest of the callee covers the latency of its attempts. */
    private static Target createTargetWithLatency(int latencyMs) {
        Mesh mesh = MeshFile.parse("""
                version: 1
                network_latency_ms: %d
                entry: {call: bank.pay, attempts: 2}
                services:
                  bank: {replicas: 2, endpoints: {pay: {}}}
                """.formatted(latencyMs), "mesh");
        return new Emulator(mesh, Map.of(Promises.CLIENT, "unchanged", "bank", "latency " + latencyMs))::run;
    }

    @Test
    void smallAuditFindsAChangedRetryOfOneCallerUnderAnUnchangedDigest() {
        Mesh mesh = createFanOut(-1);
        Map<String, String> digests = MeshDigests.computeDigests(mesh);
        Emulator emulator = new Emulator(mesh, digests);
        Search cold = runSearch(createOptions(mesh).setAuditCount(40).build(), emulator::run, 1);

        for (int index = 0; index < CALLER_COUNT; index += 4) {
            Search warm = new Search(BaselineCampaigns.createWarmOptions(cold), MAX_AUDITED_EXPERIMENTS);
            Emulator changedEmulator = new Emulator(createFanOut(index), digests);
            // The emulator's spans show the change in every run, and those of a real service only where it matters.
            Target changed = experiment -> {
                Evidence evidence = changedEmulator.run(experiment);
                return Boolean.TRUE.equals(evidence.passed()) ? emulator.run(experiment) : evidence;
            };
            new SimulatedCampaign(warm, () -> changed, 1).runToEnd(unused -> {});

            assertThat(warm.getNotices())
                    .as("caller%d", index)
                    .singleElement()
                    .asString()
                    .contains("in two ways");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void firstRoundOfAWarmStartIsNoLargerThanThatOfAColdOne(boolean hasDigests) {
        Target target = new Emulator(EXAMPLE, hasDigests ? MeshDigests.computeDigests(EXAMPLE) : Map.of())::run;
        SearchOptions options = createOptions(EXAMPLE).setWorkerCount(200).build();
        Search cold = runSearch(options, target, 1);

        Search warm = new Search(BaselineCampaigns.createWarmOptions(cold), Search.UNLIMITED_EXPERIMENTS);

        assertThat(warm.getOpenTasks())
                .hasSizeLessThanOrEqualTo(new Search(options, Search.UNLIMITED_EXPERIMENTS)
                        .getOpenTasks()
                        .size());
    }

    /** Each caller makes three attempts on one store, apart from that with {@code changedIndex}, which makes two. */
    private static Mesh createFanOut(int changedIndex) {
        StringBuilder steps = new StringBuilder();
        StringBuilder callers = new StringBuilder();
        for (int index = 0; index < CALLER_COUNT; index++) {
            steps.append("{call: caller%d.get, attempts: 3, timeout_ms: 500}, ".formatted(index));
            callers.append(
                    "  caller%d: {replicas: 3, endpoints: {get: {steps: [{call: store.get, attempts: %d, timeout_ms: 50, map: {timeout: error, unavailable: error}}]}}}\n"
                            .formatted(index, index == changedIndex ? 2 : 3));
        }
        return MeshFile.parse("""
                version: 1
                entry: {call: front.get, attempts: 3, timeout_ms: 50000}
                services:
                  front: {replicas: 3, endpoints: {get: {steps: [%s]}}}
                  store: {replicas: 3, endpoints: {get: {steps: []}}}
                %s""".formatted(steps, callers), "mesh");
    }

    /** Returns the number of campaigns of the chain that reused a lineage. */
    private static long checkChain(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RulePromises promises = seed % 3 == 0 ? RulePromises.NONE : RulePromises.ALL;
        Mesh mesh = HostileMeshGenerator.generateMesh(seed, false);
        Search search = runSearch(createOptions(mesh).setAuditCount(0).build(), createTarget(mesh, promises), seed);
        long reuseCount = 0;
        for (int night = 1; night <= CHANGES_PER_CHAIN; night++) {
            mesh = changeNumber(mesh, random);
            search = runSearch(BaselineCampaigns.createWarmOptions(search), createTarget(mesh, promises), seed + night);

            assertThat(search.getMode())
                    .as("seed %d: %s", seed, search.getNotices())
                    .isEqualTo(SearchOptions.Mode.GUARDED);
            OracleAnswers.ofMesh(mesh, search.getOptions()).assertEqualSets(search);
            reuseCount += search.getPromises().stream()
                    .filter(promise -> promise.startsWith(GuardedStrategy.DIGESTS_PROMISE))
                    .count();
        }
        return reuseCount;
    }

    private static Mesh changeNumber(Mesh mesh, SplittableRandom random) {
        String json = MeshFile.formatJson(mesh);
        List<MatchResult> numbers = NUMBER.matcher(json).results().toList();
        MatchResult number = numbers.get(random.nextInt(numbers.size()));
        int value = Integer.parseInt(number.group());
        int changedValue = random.nextBoolean() ? value + 1 : value / 2;
        try {
            return MeshFile.parse(
                    json.substring(0, number.start()) + changedValue + json.substring(number.end()), "mesh");
        } catch (InputException invalidMesh) {
            return changeNumber(mesh, random);
        }
    }

    private static Target createTarget(Mesh mesh, RulePromises promises) {
        Emulator emulator = new Emulator(mesh);
        Promises declared = Promises.ofRules(promises).withServiceDigests(MeshDigests.computeDigests(mesh));
        return (Experiment experiment) -> emulator.run(experiment).withPromises(declared);
    }

    private static OptionsBuilder createOptions(Mesh mesh) {
        return new OptionsBuilder(mesh.requests(), 2);
    }

    private static Search runSearch(SearchOptions options, Target target, long scheduleSeed) {
        Search search = new Search(options, Search.UNLIMITED_EXPERIMENTS);
        new SimulatedCampaign(search, () -> target, scheduleSeed).runToEnd(unused -> {});
        assertThat(search.getStatus()).isEqualTo(Search.Status.COMPLETE);
        return search;
    }
}
