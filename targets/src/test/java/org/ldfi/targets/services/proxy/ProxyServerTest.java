package org.ldfi.targets.services.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.ldfi.targets.services.proxy.Sockets.expectEnd;
import static org.ldfi.targets.services.proxy.Sockets.expectText;
import static org.ldfi.targets.services.proxy.Sockets.passText;
import static org.ldfi.targets.services.proxy.Sockets.readHead;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.model.FaultSet;
import org.ldfi.targets.time.SystemTime;

/** The bytes on both sides of one proxy. The test is the caller and the instance. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProxyServerTest {
    private static final String OK = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";

    private final RunRegistry registry = new RunRegistry(SystemTime.INSTANCE);
    private final ProxyServer proxies = new ProxyServer(registry);
    private ServerSocket instance;
    private Socket caller;

    @BeforeEach
    void connectCaller() throws IOException {
        instance = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        InetSocketAddress address = proxies.startProxy(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new Route(new TargetNaming("a"), "a.0", (InetSocketAddress) instance.getLocalSocketAddress()));
        caller = new Socket(address.getAddress(), address.getPort());
    }

    @AfterEach
    void closeSockets() throws IOException {
        caller.close();
        instance.close();
        proxies.close();
    }

    @Test
    void aStartThatOutlastsTheProxiesHasNoEffect() {
        proxies.close();

        proxies.setListening("a.0", true);

        assertThatIOException()
                .isThrownBy(() -> proxies.getClientAddress("a.0"))
                .withMessageContaining("a.0 is closed");
    }

    @Test
    void outsideTrafficIsUnchangedWhileASharedRunCrashesItsInstance() throws IOException {
        registry.beginRun(new RunPlan(FaultSet.parse(List.of("crash:a.0")), false));
        String first = "POST /a%2Fb/../c?x=1&x=2 HTTP/1.1\r\nhOsT: h\r\nX-A: 1\r\nX-B: é\r\nX-A: 2\r\n"
                + "traceparent: 00-0123456789abcdef0123456789abcdef-fedcba9876543210-01\r\ntracestate: v=1\r\n"
                + "Content-Length: 3\r\n\r\nabc";
        String second = "HEAD / HTTP/1.1\r\nHost: h\r\n\r\n";
        String third = "GET /last HTTP/1.0\r\n\r\n";
        writeText(caller, first + second + third);
        try (Socket upstream = instance.accept()) {
            expectText(upstream, first);
            passText(
                    upstream,
                    caller,
                    "HTTP/1.1 418 Odd Phrase\r\nSet-Cookie: a\r\nSet-Cookie: b\r\nContent-Length: 1\r\n\r\nx");
            expectText(upstream, second);
            passText(upstream, caller, "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\n");
            expectText(upstream, third);
            passText(upstream, caller, "HTTP/1.0 200 OK\r\n\r\nuntil the end of the connection");
        }
        assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachChunkIsForwardedBeforeTheNextIsSent(boolean isInRun) throws IOException {
        writeText(
                caller,
                "PUT / HTTP/1.1\r\n" + formatContext(isInRun)
                        + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            passText(upstream, caller, "HTTP/1.1 100 Continue\r\n\r\n");
            passText(caller, upstream, "3\r\nabc\r\n");
            writeText(upstream, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
            expectText(caller, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
            passText(upstream, caller, "2\r\nde\r\n");
            passText(caller, upstream, "0\r\nX-Sum: 1\r\n\r\n");
            passText(upstream, caller, "0\r\nX-Sum: 2\r\n\r\n");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bodiesOf256MebibytesPassUnchanged(boolean isInRun) throws Exception {
        String length = "Content-Length: " + (256 << 20) + "\r\n\r\n";
        writeText(caller, "POST / HTTP/1.1\r\n" + formatContext(isInRun) + length);
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            passRandomBytes(caller, upstream, 256);
            writeText(upstream, "HTTP/1.1 200 OK\r\n" + length);
            readHead(caller);
            passRandomBytes(upstream, caller, 256);
        }
    }

    @Test
    void truncatedResponseStaysTruncated() throws IOException {
        writeText(caller, "GET / HTTP/1.1\r\n\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            passText(upstream, caller, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n");
        }
        assertThat(caller.getInputStream().readAllBytes()).isEmpty();
    }

    @Test
    void resetInABodyWithoutALengthStaysAReset() throws IOException {
        writeText(caller, "GET / HTTP/1.0\r\n\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            passText(upstream, caller, "HTTP/1.0 200 OK\r\n\r\nthe first half");
            upstream.setSoLinger(true, 0);
        }
        assertThatThrownBy(() -> caller.getInputStream().read()).isInstanceOf(SocketException.class);
    }

    @Test
    void unescapedUtf8InTheRequestTargetIsUnchanged() throws IOException {
        String request = new String("GET /café?q=東京 HTTP/1.1\r\n\r\n".getBytes(UTF_8), ISO_8859_1);
        writeText(caller, request);
        try (Socket upstream = instance.accept()) {
            expectText(upstream, request);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "HTTP/1.1 200 OK\nContent-Length: 2\n\nok",
                "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nContent-Length: 2\r\n\r\nok",
                "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n"
            })
    void responseThatClientsTolerateIsForwardedWithOneFraming(String response) throws IOException {
        writeText(caller, "GET / HTTP/1.1\r\nConnection: close\r\n\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            writeText(upstream, response);
            assertThat(readHead(caller).lines()).startsWith("HTTP/1.1 200 OK").hasSize(3);
            upstream.shutdownOutput();
            assertThat(new String(caller.getInputStream().readAllBytes(), ISO_8859_1))
                    .contains("ok");
        }
    }

    @Test
    void webSocketUpgradeBecomesATunnel() throws IOException {
        String upgrade = "Connection: Upgrade\r\nUpgrade: websocket\r\n\r\n";
        writeText(caller, "GET / HTTP/1.1\r\n" + upgrade);
        try (Socket upstream = instance.accept()) {
            expectText(upstream, "GET / HTTP/1.1\r\n" + upgrade);
            passText(
                    upstream,
                    caller,
                    "HTTP/1.1 101 Switching Protocols\r\nSec-WebSocket-Accept: a2V5\r\n" + upgrade + "\1early frame");
            passText(caller, upstream, "\2not HTTP\r\n\r\n");
            passText(upstream, caller, "\3reply");
        }
        assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void connectionStaysOpenUntilTheInstanceClosesIt(boolean isInRun) throws IOException {
        try (Socket upstream = instance.accept()) {
            for (int index = 0; index < 3; index++) {
                writeText(caller, "GET / HTTP/1.1\r\n" + formatContext(isInRun) + "\r\n");
                readHead(upstream);
                passText(upstream, caller, OK);
            }
        }
        expectEnd(caller);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void halfClosedCallerGetsItsResponse(boolean isInRun) throws IOException {
        writeText(caller, "GET / HTTP/1.1\r\n" + formatContext(isInRun) + "\r\n");
        caller.shutdownOutput();
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            expectEnd(upstream);
            passText(upstream, caller, OK);
        }
        expectEnd(caller);
    }

    @Test
    void resetOfTheCallerReachesTheHandler() throws IOException {
        writeText(caller, "GET / HTTP/1.1\r\n" + formatContext(true) + "\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            caller.setSoLinger(true, 0);
            caller.close();
            assertThatThrownBy(() -> upstream.getInputStream().read()).isInstanceOf(SocketException.class);
        }
    }

    @Test
    void responseThatPrecedesTheEndOfItsRequestIsDelivered() throws IOException {
        writeText(caller, "POST / HTTP/1.1\r\nContent-Length: 100\r\n\r\n");
        try (Socket upstream = instance.accept()) {
            readHead(upstream);
            passText(upstream, caller, "HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\n\r\n");
        }
        expectEnd(caller);
    }

    @ParameterizedTest
    @CsvSource({
        "*1 PING, true, protocol: tcp",
        "get key, true, protocol: tcp",
        "GET key, true, protocol: tcp",
        "J.. 8.0.36, false, protocol: tcp"
    })
    void unknownProtocolIsAProblemOfTheSetUp(String text, boolean isFromCaller, String remedy) throws IOException {
        Run run = registry.beginRun(new RunPlan(FaultSet.EMPTY, true));
        try (Socket upstream = instance.accept()) {
            writeText(isFromCaller ? caller : upstream, text + "\r\n");
            await().until(() -> !registry.getProblems().isEmpty());
        }
        assertThat(registry.getProblems().get(0).remedy()).contains(remedy);
        assertThat(run.getRecord().getUntracedCalls()).isEmpty();
    }

    /** In a run, the request is a call between services, which has the run's trace id and a span id of its own. */
    private String formatContext(boolean isInRun) {
        return isInRun
                ? "traceparent: 00-"
                        + registry.beginRun(new RunPlan(FaultSet.EMPTY, false)).getTraceId() + "-" + "1".repeat(16)
                        + "-01\r\n"
                : "";
    }

    private static void passRandomBytes(Socket source, Socket destination, int mebibyteCount) throws Exception {
        byte[] block = new byte[1 << 20];
        new Random(1).nextBytes(block);
        OutputStream output = source.getOutputStream();
        FutureTask<Void> writer = new FutureTask<>(() -> {
            for (int index = 0; index < mebibyteCount; index++) {
                output.write(index);
                output.write(block, 1, block.length - 1);
            }
            return null;
        });
        new Thread(writer).start();
        byte[] expected = block.clone();
        for (int index = 0; index < mebibyteCount; index++) {
            expected[0] = (byte) index;
            assertThat(Arrays.mismatch(destination.getInputStream().readNBytes(block.length), expected))
                    .isEqualTo(-1);
        }
        writer.get();
    }
}
