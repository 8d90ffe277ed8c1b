package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.ProxyFixture.OK;
import static org.ldfi.targets.services.proxy.ProxyFixture.describeCalls;
import static org.ldfi.targets.services.proxy.Sockets.readHead;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.ldfi.lineage.CheckedEvidence;
import org.ldfi.lineage.EvidenceChecker;
import org.ldfi.lineage.SpanNames;
import org.ldfi.model.Evidence;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultSet;
import org.ldfi.model.Request;
import org.ldfi.model.Results;
import org.ldfi.targets.time.SystemTime;

/** A run whose entry handler on {@code front.0} is in progress. The test makes that handler's calls. */
final class ProxyFixture implements AfterEachCallback {
    static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final RunRegistry registry = new RunRegistry(SystemTime.INSTANCE);
    final ProxyServer proxies = new ProxyServer(registry);
    final TrafficProfile traffic = new TrafficProfile(callName -> {});
    Run run;

    /** The headers that the entry handler has received. */
    final Map<String, String> context = new TreeMap<>();

    private final List<AutoCloseable> resources = new ArrayList<>();
    private Instance front;
    private Socket client;
    private Socket frontHandler;
    private FaultSet faults;

    /** An instance whose handlers the test plays, and the address of its proxy. */
    final class Instance {
        final ServerSocket server = register(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
        final InetSocketAddress address;

        private Instance(String name, Protocol protocol) throws IOException {
            address = startProxy(name, server.getLocalPort(), protocol, null);
        }

        Socket connectCaller() throws IOException {
            return register(new Socket(address.getAddress(), address.getPort()));
        }

        Socket acceptCaller() throws IOException {
            return register(server.accept());
        }
    }

    Instance startInstance(String name, Protocol protocol) throws IOException {
        return new Instance(name, protocol);
    }

    InetSocketAddress startProxy(String name, int port, Protocol protocol, TlsIdentity tls) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        CallNaming naming = new TargetNaming(SpanNames.getServiceName(name), traffic);
        return proxies.startProxy(
                new InetSocketAddress(loopback, 0),
                new Route(naming, name, new InetSocketAddress(loopback, port), protocol, tls));
    }

    void beginRun(String... faultIds) throws IOException {
        beginRun(new RunPlan(FaultSet.parse(List.of(faultIds)), true));
    }

    void beginRun(RunPlan plan) throws IOException {
        if (front == null) {
            front = startInstance("front.0", Protocol.HTTP);
            client = front.connectCaller();
            frontHandler = front.acceptCaller();
        }
        faults = plan.faults();
        run = registry.beginRun(plan);
        beginStep();
    }

    void beginStep() throws IOException {
        writeText(client, formatRequest("/", run.beginStep()));
        context.putAll(readContext(frontHandler));
    }

    void endStep() throws IOException {
        writeText(frontHandler, OK);
        Sockets.expectText(client, OK.replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n"));
    }

    /** Ends the entry handler, waits for the run, checks its evidence and returns its record. */
    RunRecord endRun() throws IOException, InterruptedException {
        endStep();
        assertThat(run.awaitIdle(Duration.ZERO, TIMEOUT)).isTrue();
        RunRecord record = run.getRecord();
        assertThat(checkEvidence(record).judgement().reason()).isEmpty();
        assertThat(record.getUnexplainedTimeoutPath()).isNull();
        assertThat(registry.getProblems()).isEmpty();
        registry.removeRun(run);
        return record;
    }

    CheckedEvidence checkEvidence(RunRecord record) {
        Evidence evidence =
                new Evidence(true, null, null, false, false, SpanBuilder.buildSpans(record.getCalls(), Results.PASS));
        return EvidenceChecker.checkEvidence(new Experiment(1, Request.EMPTY, faults), evidence);
    }

    /** Returns a call of the entry handler. */
    String formatCall(String target) {
        return formatRequest(target, context);
    }

    static String formatRequest(String target, Map<String, String> headers) {
        return headers.entrySet().stream()
                .map(header -> header.getKey() + ": " + header.getValue() + "\r\n")
                .collect(Collectors.joining("", "GET " + target + " HTTP/1.1\r\n", "\r\n"));
    }

    /** Reads the head of a request, and returns its headers. */
    static Map<String, String> readContext(Socket handler) throws IOException {
        return readHead(handler)
                .lines()
                .filter(line -> line.contains(": "))
                .map(line -> line.split(": ", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    }

    /** Returns {@code PATH=RESULT/HANDLER_RESULT} for each attempt, in depth-first order. */
    static List<String> describeCalls(List<CallRecord> calls) {
        return calls.stream()
                .flatMap(call -> Stream.concat(
                        Stream.of(call.path() + "=" + call.result() + "/" + call.handlerResult()),
                        describeCalls(call.children()).stream()))
                .toList();
    }

    <T extends AutoCloseable> T register(T resource) {
        resources.add(resource);
        return resource;
    }

    @Override
    public void afterEach(ExtensionContext extensionContext) throws Exception {
        proxies.close();
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }
}
