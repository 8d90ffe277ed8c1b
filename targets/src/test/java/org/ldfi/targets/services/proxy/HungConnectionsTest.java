package org.ldfi.targets.services.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.targets.services.proxy.Sockets.passText;
import static org.ldfi.targets.services.proxy.Sockets.writeText;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connections on which a caller awaits a dropped message when its run is removed. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HungConnectionsTest {
    /** The removal of a run awaits the closes, so this is no wait for an event. */
    private static final int OPEN_TIMEOUT_MS = 50;

    @RegisterExtension
    final ProxyFixture fixture = new ProxyFixture();

    @ParameterizedTest
    @CsvSource({"drop-request:store.item@1, true", "hang:store.0, false"})
    void onlyADroppedCallStaysOpen(String faultId, boolean isKept) throws Exception {
        Socket caller = fixture.startInstance("store.0", Protocol.HTTP).connectCaller();
        fixture.beginRun(faultId);
        fixture.run.keepHungConnections(true);
        writeText(caller, fixture.formatCall("/item"));

        removeWaitingRun();

        assertThat(isClosed(caller, isKept ? OPEN_TIMEOUT_MS : 0)).isNotEqualTo(isKept);
        fixture.run.closeHungConnections();
        assertThat(isClosed(caller, 0)).isTrue();
    }

    @Test
    void theNextCommandResetsAKeptConnectionToADatabase() throws Exception {
        String command = "*2\r\n$4\r\nINCR\r\n$1\r\nk\r\n";
        ProxyFixture.Instance cache = fixture.startInstance("cache.0", Protocol.TCP);
        Socket caller = cache.connectCaller();
        Socket handler = cache.acceptCaller();
        fixture.beginRun("drop-response:cache.0.tcp.incr@1");
        fixture.run.keepHungConnections(true);
        passText(caller, handler, command);

        removeWaitingRun();

        assertThat(isClosed(caller, OPEN_TIMEOUT_MS)).isFalse();
        writeText(caller, command);
        assertThat(isClosed(caller, 0)).isTrue();
    }

    private void removeWaitingRun() throws IOException {
        while (fixture.run.getRecord().getWaitingPaths().isEmpty()) {
            Thread.yield();
        }
        fixture.endStep();
        fixture.registry.removeRun(fixture.run);
    }

    /** A {@code timeoutMs} of 0 waits for the close. */
    private static boolean isClosed(Socket caller, int timeoutMs) throws IOException {
        caller.setSoTimeout(timeoutMs);
        try {
            return caller.getInputStream().read() < 0;
        } catch (SocketTimeoutException e) {
            return false;
        } catch (SocketException e) {
            return true;
        }
    }
}
