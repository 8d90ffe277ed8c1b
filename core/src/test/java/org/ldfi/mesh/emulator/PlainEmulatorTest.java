package org.ldfi.mesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.InjectionPoints;
import org.ldfi.lineage.SpanNames;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.Fault;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Span;
import org.ldfi.model.SpanKind;
import org.ldfi.model.TargetException;

class PlainEmulatorTest {
    @Test
    void theCauseOfAFailedFinalCheckIsTheCounterThatIsOutOfBounds() throws TargetException {
        Mesh mesh = MeshFile.parse("""
                version: 1
                entry: {call: bank.pay, attempts: 2}
                expect: {counters: {fees: {max: 1}, holds: {min: 1}}}
                services:
                  bank: {endpoints: {pay: {steps: [{increment: fees}, {increment: holds}]}}}
                """, "test mesh");
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.of(Fault.parse("drop-response:bank.pay@1")));

        Evidence evidence = new PlainEmulator(mesh, 0).run(experiment);

        assertThat(EvidenceChecker.checkEvidence(experiment, evidence)
                        .judgement()
                        .cause()
                        .subject())
                .isEqualTo("fees");
    }

    @Test
    void plainEvidenceHasTheSameOutcomeAndNothingButAttemptsHandlersAndDeclaredCounters() throws TargetException {
        for (long seed = 0; seed < 300; seed++) {
            Mesh mesh = HostileMeshGenerator.generateMesh(seed, true);
            PlainEmulator plain = new PlainEmulator(mesh, seed % 2 == 0 ? 0 : 20);
            Random random = new Random(seed);
            FaultSet faults = FaultSet.EMPTY;
            for (int size = 0; size < 5; size++) {
                Experiment experiment = new Experiment(1, mesh.requests().get(0), faults);
                Evidence evidence = plain.run(experiment);
                CheckedEvidence checked = EvidenceChecker.checkEvidence(
                        experiment, plain.getEmulator().run(experiment));
                assertThat(EvidenceChecker.checkEvidence(experiment, evidence)
                                .judgement()
                                .outcome())
                        .isEqualTo(checked.judgement().outcome());
                assertThat(plain.run(experiment)).isEqualTo(evidence);
                assertPlain(evidence);
                if (evidence.reason() != null) {
                    assertThat(evidence.reason())
                            .isEqualTo(Objects.requireNonNull(checked.root()).getResult());
                }
                List<Fault> points = new ArrayList<>(InjectionPoints.collectPoints(
                        Objects.requireNonNull(checked.root()), FaultKind.DEFAULTS, point -> true));
                faults = points.isEmpty() ? faults : faults.with(points.get(random.nextInt(points.size())));
            }
        }
    }

    @Test
    void meshesThatDifferOnlyInWhatTheRunDoesNotShowGiveEqualEvidence() throws TargetException {
        String template = """
                version: 1
                entry: {call: front.get}
                services:
                  front: {endpoints: {get: {steps: [{name: %s, parallel: [%s]}]}}}
                  store: {endpoints: {get: {}}}
                """;
        String first = template.formatted("one", "{call: store.get, name: a}, {call: store.get, name: b}");
        String second = template.formatted(
                "two",
                "{call: store.get, name: b, timeout_ms: 9, attempts: 3, deadline_ms: 50},"
                        + " {call: store.get, name: a, map: {error: degraded}}");
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.EMPTY);
        assertThat(new PlainEmulator(MeshFile.parse(first, "first"), 0).run(experiment))
                .isEqualTo(new PlainEmulator(MeshFile.parse(second, "second"), 0).run(experiment));
    }

    private static void assertPlain(Evidence evidence) {
        assertThat(evidence.structured() || evidence.attributesTraced()).isFalse();
        String result = evidence.spans().get(0).result();
        if (result.contains("counter")) {
            assertThat(evidence.promises().checkKeys())
                    .contains(result.substring(result.indexOf("counter ") + "counter ".length()));
        }
        for (Span span : evidence.spans()) {
            assertThat(span.stage()).isZero();
            assertThat(span.group()).isNull();
            if (span.kind() instanceof SpanKind.Rpc rpc) {
                assertThat(rpc.withEndpoint(null)).isEqualTo(SpanKind.Rpc.ofPlain(rpc.instance(), rpc.input()));
                assertThat(rpc.endpoint()).matches(SpanNames.getServiceName(rpc.instance()) + "\\.[\\w-]+");
                assertThat(rpc.input()).matches("[0-9a-f-]+");
            } else if (span.kind() instanceof SpanKind.CounterAdd addition) {
                assertThat(evidence.promises().stateKeys()).contains(addition.key());
            } else if (span.kind() instanceof SpanKind.CounterTest test) {
                assertThat(
                                test.isFinal()
                                        ? evidence.promises().checkKeys()
                                        : evidence.promises().stateKeys())
                        .contains(test.key());
            } else {
                assertThat(span.kind()).isEqualTo(SpanKind.Internal.PLAIN);
                assertThat(span.name()).isEqualTo(span.parent() == Span.NO_PARENT ? "run" : "handler");
            }
        }
    }
}
