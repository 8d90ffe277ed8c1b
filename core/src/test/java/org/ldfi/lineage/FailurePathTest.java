package org.ldfi.lineage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.lineage.EvidenceCheckerTest.createRpc;
import static org.ldfi.lineage.EvidenceCheckerTest.createSpan;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.differential.ExampleFiles;
import org.ldfi.differential.SearchAssertions;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Cause;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Outcome;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;
import org.ldfi.model.TraceNode;

class FailurePathTest {
    private static final SpanKind INTERNAL = SpanKind.Internal.PLAIN;

    @Test
    void playbackHasOneCauseForEachDefect() {
        assertThat(countSetsByCause("playback", 3))
                .isEqualTo(Map.of(
                        new Cause(Outcome.MISSING_EVIDENCE, "", "export-0", "no attempt succeeded"),
                        9L,
                        createViolation("", "slots", "final count at least 2"),
                        27L,
                        createViolation("cdn-picker", "cold-read", "no attempt succeeded")
                                .refineEndpoint("cdn-picker.get"),
                        74L,
                        createViolation("cdn-picker", "stale-map", "returned invalid")
                                .refineEndpoint("cdn-picker.get"),
                        27L,
                        createViolation("drm", "drm-vault.get", "no attempt succeeded")
                                .refineEndpoint("drm.get"),
                        1L,
                        createViolation("drm", "tv-cert", "no attempt succeeded")
                                .refineEndpoint("drm.get"),
                        1L,
                        createViolation("gate", "gate-retries", "counter limit reached"),
                        326L,
                        createViolation("gateway", "hints", "returned invalid").refineEndpoint("gateway.get"),
                        25L,
                        createViolation("steering-agg", "history-store-fallback", "returned invalid")
                                .refineEndpoint("steering-agg.get"),
                        113L));
    }

    @Test
    void everyDelayBehindOneDeadlineHasOneCauseInMeshesOfDifferentSize() {
        Cause deadline = createViolation("", "play", "deadline exceeded");

        assertThat(countSetsByCause("playback-tight", 2)).containsOnlyKeys(deadline);
        assertThat(countSetsByCause("playback-tight-small", 3)).containsOnlyKeys(deadline);
    }

    @Test
    void pathLeadsFromTheRootThroughTheFirstFailedHandler() throws TargetException {
        Mesh mesh = ExampleFiles.readMesh("example");
        FaultSet faults = FaultSet.parse(List.of(
                "drop-request:gateway.play@1/billing.charge@1",
                "drop-request:gateway.play@1/billing.charge@2",
                "crash:gateway.1"));
        Experiment experiment = new Experiment(1, mesh.requests().get(0), faults);

        FailurePath path =
                FailurePath.traceFailure(EvidenceChecker.checkEvidence(experiment, new Emulator(mesh).run(experiment))
                        .root());

        assertThat(path.nodes())
                .extracting(TraceNode::getName)
                .containsExactly(
                        "run", "gateway.play", "gateway.play@1", "handler", "billing.charge", "billing.charge@2");
    }

    @Test
    void aCompensationThatWorkedIsNotTheCauseButIsItsFormerId() {
        Emulator emulator = new Emulator(MeshFile.parse("""
                version: 1
                entry: {call: saga.run}
                services:
                  saga: {endpoints: {run: {steps: [{call: hotel.book, fallback: {call: hotel.cancel, map: {ok: error}}}]}}}
                  hotel: {endpoints: {book: {steps: [{call: rooms.get}]}, cancel: {}}}
                  rooms: {endpoints: {get: {}}}
                """, "saga.yaml"));
        Function<String, Cause> findCause = faultId -> SearchAssertions.judgeExperiment(
                        emulator, new Experiment(1, Request.EMPTY, FaultSet.parse(List.of(faultId))))
                .cause();

        assertThat(findCause.apply("crash:rooms.0"))
                .isEqualTo(createViolation("hotel", "rooms.get", "no attempt succeeded")
                        .withFormerId(createViolation("saga", "hotel.cancel", "returned error")
                                .computeId())
                        .refineEndpoint("hotel.book"));
        assertThat(findCause.apply("crash:hotel.0"))
                .isEqualTo(createViolation("saga", "hotel.cancel", "no attempt succeeded")
                        .refineEndpoint("saga.run"));
    }

    @Test
    void skipsARecoveredCallInAFlatTraceWithStatusCodes() {
        Cause cause = findCause(
                "status 502",
                "crash:db.0",
                createSpan(0, Span.NO_PARENT, "run", "fail", 1, INTERNAL),
                createSpan(1, 0, "front@1", "502", 1, createRpc("front.0")),
                createSpan(2, 1, "handler", "502", 3, INTERNAL),
                createSpan(3, 2, "cache@1", "503", 1, createRpc("cache.0")),
                createSpan(4, 3, "handler", "503", 0, INTERNAL),
                createSpan(5, 2, "cache@2", "200", 1, createRpc("cache.1")),
                createSpan(6, 5, "handler", "200", 0, INTERNAL),
                createSpan(7, 2, "db@1", "unavailable", 0, createRpc("db.0")));

        assertThat(cause)
                .isEqualTo(createViolation("front", "db", "no attempt succeeded")
                        .refineEndpoint("front")
                        .refineResult("status _"));
    }

    @Test
    void anInvertedTimeoutIsNotTheCauseOfALostCallButRemembersItsId() {
        Span root = createSpan(0, Span.NO_PARENT, "run", "fail", 1, INTERNAL);
        Cause lost = findCause(
                "",
                "drop-request:profile@1",
                root,
                createSpan(1, 0, "profile@1", "timeout", 0, createRpc("profile.0")));

        Cause inverted = findCause(
                "",
                "drop-request:profile@1/telemetry@1",
                root,
                createSpan(1, 0, "profile@1", "timeout", 1, createRpc("profile.0")),
                createSpan(2, 1, "handler", "200", 1, INTERNAL),
                createSpan(3, 2, "telemetry@1", "timeout", 0, createRpc("telemetry.0")));

        assertThat(inverted.mechanism()).isEqualTo(FailurePath.WAITED_FOR + "telemetry");
        assertThat(inverted.computeId()).isNotEqualTo(lost.computeId());
        assertThat(inverted.formerId()).isEqualTo(lost.computeId());
    }

    @Test
    void callsThatDifferOnlyInAnIdHaveOneCause() {
        Stream<String> subjects = Stream.of(
                        "v1.items.7",
                        "v1.items.812",
                        "v1.items.sku-1042",
                        "v1.items.7.-header-range=1a2b3c4d",
                        "v2.items.7")
                .map(name -> findCause(
                                "",
                                "crash:store.0",
                                createSpan(0, Span.NO_PARENT, "run", "fail", 1, INTERNAL),
                                createSpan(1, 0, "store.get." + name + "@1", "unavailable", 0, createRpc("store.0")))
                        .subject());

        assertThat(subjects.distinct()).containsExactly("store.get.v1.items._", "store.get.v2.items._");
    }

    @Test
    void groupsUnexplainedFailuresByTheirReasonWithoutItsNumbers() {
        Span root = createSpan(0, Span.NO_PARENT, "run", "fail", 0, INTERNAL);

        assertThat(findCause("charged 2 times", "crash:a.0", root))
                .isEqualTo(findCause("charged 3 times", "crash:b.0", root))
                .isNotEqualTo(findCause("no receipt", "crash:a.0", root));
    }

    private static Cause findCause(String reason, String faultId, Span... spans) {
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of(faultId)));
        Evidence evidence = new Evidence(false, reason, null, false, false, List.of(spans));
        return EvidenceChecker.checkEvidence(experiment, evidence).judgement().cause();
    }

    private static Map<Cause, Long> countSetsByCause(String name, int maxFaults) {
        Mesh mesh = ExampleFiles.readMesh(name);
        Emulator emulator = new Emulator(mesh);
        return ExampleFiles.readExpectedSets(name, maxFaults).parallelStream()
                .map(faults -> new Experiment(1, mesh.requests().get(0), faults))
                .collect(Collectors.groupingBy(
                        experiment -> SearchAssertions.judgeExperiment(emulator, experiment)
                                .cause(),
                        Collectors.counting()));
    }

    private static Cause createViolation(String service, String subject, String mechanism) {
        return new Cause(Outcome.VIOLATION, service, subject, mechanism);
    }
}
