package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.ProxyFixture.formatRequest;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message that may come from a crashed instance with an unknown process is a coverage gap. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnknownSenderTest {
    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    private Socket caller;
    private Socket handler;

    @Test
    void heartbeatOpensAGap() throws IOException {
        fixture.startInstance("orders.0", Protocol.HTTP);
        openConnection(Protocol.HTTP);
        fixture.beginRun("crash:orders.0");

        Sockets.passText(caller, handler, formatRequest("/renew", Map.of()));

        assertGapIsOpen();
    }

    /** The request was still waiting for its lookup when its connection closed. */
    @ParameterizedTest
    @CsvSource({"orders.0, false", "store.0, true"})
    void requestOnAClosedConnectionVoidsThreeRunsAndThenOpensAGapUnlessItsCalleeHasCrashed(
            String callee, boolean hasGap) throws Exception {
        fixture.startInstance("orders.0", Protocol.HTTP);
        fixture.startInstance("store.0", Protocol.HTTP);
        for (int runCount = 1; runCount <= 4; runCount++) {
            fixture.beginRun("crash:orders.0");
            sendOnClosedConnection(callee);
            sendOnClosedConnection(callee);
            fixture.endRun();

            assertThat(fixture.traffic.countVoidRuns()).isEqualTo(hasGap ? Math.min(runCount, 3) : 0);
            assertThat(fixture.traffic.listGaps(List.of())).hasSize(hasGap && runCount == 4 ? 1 : 0);
        }
    }

    private void sendOnClosedConnection(String callee) {
        Route route = fixture.registry.getInstances().stream()
                .map(proxy -> proxy.route)
                .filter(other -> other.instance().equals(callee))
                .findFirst()
                .orElseThrow();
        Channel closedCaller = new NioSocketChannel();
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        try {
            eventLoops.register(closedCaller).syncUninterruptibly();
            closedCaller.close().syncUninterruptibly();

            fixture.registry.decideRequest(
                    route,
                    closedCaller,
                    new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/poll"),
                    new byte[0]);
        } finally {
            eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    @Test
    void commandOpensAGap() throws IOException {
        openConnection(Protocol.TCP);
        CrashedCallerTest.crashInstance(fixture);

        Sockets.passText(caller, handler, CommandNamesTest.formatResp("SET", "k", "v"));

        assertGapIsOpen();
    }

    @Test
    void rejectedCallOfAPossibleConsumerOpensAGap() throws IOException {
        fixture.startInstance("queue.0", Protocol.TCP);
        openConnection(Protocol.HTTP);

        Sockets.writeText(caller, formatRequest("/charge", CrashedCallerTest.crashInstance(fixture)));

        assertThat(handler.getInputStream().read()).isNegative();
        assertGapIsOpen();
    }

    private void assertGapIsOpen() {
        assertThat(fixture.traffic.listGaps(List.of()))
                .singleElement()
                .asString()
                .contains("could not enforce the crash");
    }

    private void openConnection(Protocol protocol) throws IOException {
        ProxyFixture.Instance store = fixture.startInstance("store.0", protocol);
        caller = store.connectCaller();
        handler = store.acceptCaller();
    }
}
