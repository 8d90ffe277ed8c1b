package org.ldfi.mesh.emulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Invocation;
import org.ldfi.model.Probe;
import org.ldfi.model.Request;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Stub;
import org.ldfi.model.TargetException;

class ProbeTest {
    private static final String MESH = """
            version: 1
            entry: {call: shop.buy, name: buy}
            expect: {counters: {payments: {min: 1, max: 1}}}
            services:
              shop:
                endpoints:
                  buy:
                    steps:
                      - {call: bank.pay, name: pay, attempts: 2, timeout_ms: 20, retry_budget: {counter: retries, limit: 1}}
              bank: {endpoints: {pay: {steps: [{increment: payments}]}}}
            """;
    private static final Invocation.Callee SHOP = new Invocation.Callee("buy@1", "shop.0", "");
    private static final Stub OK = new Stub(Stub.Action.RESPOND, "ok", 0);

    private final Emulator emulator = new Emulator(MeshFile.parse(MESH, "mesh"));
    private final PlainEmulator plain = new PlainEmulator(MeshFile.parse(MESH, "mesh"), 0);

    @Test
    void stubsAnswerInPlaceOfTheCallee() throws TargetException {
        Stub late = new Stub(Stub.Action.RESPOND, "degraded", 5);
        assertThat(runSession(invokeShop(Map.of("pay@1", Stub.DROP, "pay@2", late))))
                .containsExactly("handler 0-28 degraded, pay@1 1-21 timeout, pay@2 21-28 degraded");
        assertThat(runSession(invokeShop(Map.of("pay@1", new Stub(Stub.Action.REFUSE, null, 0)))))
                .containsExactly("handler 0-5 ok, pay@1 1-3 unavailable, pay@2 3-5 ok");
    }

    @Test
    void forwardedAttemptRunsItsHandlerAndIsDelayed() throws TargetException {
        assertThat(runSession(invokeShop(Map.of("pay@1", new Stub(Stub.Action.FORWARD, null, 7)))))
                .containsExactly("handler 0-12 ok, pay@1 1-12 ok, handler 2-4 ok");
    }

    @Test
    void sessionsShareNoState() throws TargetException {
        Invocation retrying = invokeShop(Map.of("pay@1", Stub.DROP));
        Experiment experiment = new Experiment(1, Request.EMPTY, FaultSet.parse(List.of("drop-request:buy@1/pay@1")));
        Evidence before = emulator.run(experiment);
        assertThat(runSession(retrying, retrying)).hasSize(2).allMatch(spans -> spans.contains("pay@2"));
        assertThat(emulator.run(experiment)).isEqualTo(before);
    }

    @Test
    void sessionForcesItsCounterTests() throws TargetException {
        Probe.Session session =
                new Probe.Session(invokeShop(Map.of("pay@1", Stub.DROP)), Set.of("pay/(attempt-1)/(budget-2)"));
        Evidence evidence = emulator.runSession(1, session);
        assertThat(evidence.spans().get(0).result()).isEqualTo("error");
    }

    @Test
    void onlyAWholeRunChecksTheFinalState() throws TargetException {
        Invocation client = new Invocation(
                Request.EMPTY, null, Map.of("buy@1/pay@1", OK), Map.of(), FaultSet.EMPTY, Invocation.Mode.TRACED);
        assertThat(runSession(client)).containsExactly("run 0-5 pass, buy@1 0-5 ok, handler 1-4 ok, pay@1 2-4 ok");
        assertThat(runSession(client.withMode(Invocation.Mode.WHOLE_RUN)).get(0))
                .startsWith("run 0-5 counter ");
    }

    private static Invocation invokeShop(Map<String, Stub> stubs) {
        return new Invocation(Request.EMPTY, SHOP, stubs, Map.of("pay", OK), FaultSet.EMPTY, Invocation.Mode.TRACED);
    }

    private List<String> runSession(Invocation... invocations) throws TargetException {
        Probe probe = new Probe(
                1,
                Stream.of(invocations)
                        .map(invocation -> new Probe.Session(invocation, null))
                        .toList());
        return plain.runProbe(probe).orElseThrow().stream()
                .map(ProbeTest::formatSpans)
                .toList();
    }

    private static String formatSpans(Evidence evidence) {
        long originMs = evidence.spans().get(0).startMs();
        return String.join(
                ", ",
                evidence.spans().stream()
                        .filter(span -> span.kind() instanceof SpanKind.Rpc || span.kind() instanceof SpanKind.Internal)
                        .map(span -> span.name() + " " + (span.startMs() - originMs) + "-" + (span.endMs() - originMs)
                                + " " + span.result())
                        .toList());
    }
}
