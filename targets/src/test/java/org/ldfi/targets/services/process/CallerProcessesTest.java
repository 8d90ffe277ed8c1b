package org.ldfi.targets.services.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CallerProcessesTest {
    @Test
    void queryFindsTheSocketThatTheCallerHolds() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket server = new ServerSocket(0, 1, loopback);
                Socket caller = new Socket(loopback, server.getLocalPort())) {
            assertThat(SocketQuery.listSockets(server.getLocalPort()).orElseThrow())
                    .filteredOn(socket -> socket.localPort() == caller.getLocalPort())
                    .map(OutsideResources.TcpSocket::name)
                    .singleElement()
                    .isIn(OutsideResources.listDescriptorTargets(List.of(ProcessHandle.current())));
        }
    }

    /** The test's process stands for {@code orders.0}. No process listens on port 0. */
    @Test
    void instanceWithoutAStartCommandIsTheProcessThatListensOnItsPortAlone() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket server = new ServerSocket(0, 1, loopback);
                Socket caller = new Socket(loopback, server.getLocalPort())) {
            int port = server.getLocalPort();
            CallerProcesses separate = new CallerProcesses(Map.of("orders.0", port, "db.0", 0));
            CallerProcesses shared = new CallerProcesses(Map.of("orders.0", port, "db.0", port));

            assertThat(separate.isCaller("orders.0", caller.getLocalPort(), port, Map.of()))
                    .isTrue();
            assertThat(separate.isCaller("db.0", caller.getLocalPort(), port, Map.of()))
                    .isFalse();
            assertThat(new CallerProcesses(Map.of("db.0", 0)).isCaller("db.0", caller.getLocalPort(), port, Map.of()))
                    .isNull();
            assertThat(shared.isCaller("orders.0", caller.getLocalPort(), port, Map.of()))
                    .isNull();
            assertThat(separate.findCaller(caller.getLocalPort(), port, Map.of()))
                    .isEqualTo("orders.0");
            assertThat(shared.findCaller(caller.getLocalPort(), port, Map.of())).isEmpty();
        }
    }
}
