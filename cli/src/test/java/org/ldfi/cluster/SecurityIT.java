package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.ldfi.cluster.TestCluster.TIMEOUT;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.campaign.Definitions;
import org.ldfi.campaign.proto.ListRequest;
import org.ldfi.campaign.proto.MembershipRequest;
import org.ldfi.campaign.proto.PollRequest;
import org.ldfi.cluster.client.RemoteCluster;
import org.ldfi.cluster.config.CoordinatorAddress;
import org.ldfi.cluster.launch.Addresses;
import org.ldfi.cluster.launch.Backups;
import org.ldfi.cluster.tls.Role;
import org.ldfi.model.InputException;
import org.ldfi.model.Request;
import org.ldfi.solver.SearchOptions;
import org.ldfi.targets.TargetSpec;

class SecurityIT {
    private static final String HTTP1_REQUEST = "GET /health HTTP/1.1\r\nHost: ldfi\r\nConnection: close\r\n\r\n";
    private static final String HTTP2_PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";

    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static CoordinatorAddress coordinator;
    private static int workerPort;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.startAll("--coordinators", 1, "--workers", 0);
        coordinator = cluster.getDirectory().readConfig().coordinators().get(0);
        workerPort = Addresses.chooseLocal(1, 0).get(0).port();
        cluster.startNode("worker", "extra", "--metrics-port", Integer.toString(workerPort));
        cluster.awaitReport(report -> Integer.valueOf(1).equals(report.liveWorkerCount()));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void everyPortAnswersOnlyACertificateOfThisCluster() throws Exception {
        TestCluster other = new TestCluster(directory.resolve("other"));
        other.runClusterCommand("init").assertExitCode(0);
        KeyManager foreignKey =
                other.getDirectory().loadCredentials(Role.COORDINATOR).getKeyManager();

        for (int port : List.of(coordinator.port(), coordinator.raftPort(), coordinator.metricsPort(), workerPort)) {
            assertThat(isAnswered(port, loadKey(Role.COORDINATOR)))
                    .as("valid on %d", port)
                    .isTrue();
            assertThat(isAnswered(port)).as("no certificate on %d", port).isFalse();
            assertThat(isAnswered(port, new PresentedKey(foreignKey)))
                    .as("foreign on %d", port)
                    .isFalse();
            assertThat(readPlaintextAnswer(port)).as("plaintext on %d", port).doesNotContain("HTTP");
        }
    }

    @Test
    void theRaftPortAnswersOnlyCoordinators() throws Exception {
        assertThat(isAnswered(coordinator.raftPort(), loadKey(Role.WORKER))).isFalse();
        assertThat(isAnswered(coordinator.raftPort(), loadKey(Role.CLIENT))).isFalse();
    }

    @Test
    void aRoleCannotCallTheServicesOfAnother() {
        try (RemoteCluster client = RemoteCluster.connect(cluster.getDirectory(), Role.CLIENT);
                RemoteCluster worker = RemoteCluster.connect(cluster.getDirectory(), Role.WORKER)) {
            await().atMost(TIMEOUT).untilAsserted(() -> {
                assertThatThrownBy(() -> client.getWorkerService()
                                .pollLeader(PollRequest.getDefaultInstance())
                                .join())
                        .hasMessageContaining("a client certificate does not permit");
                assertThatThrownBy(() -> worker.getClient()
                                .listCampaigns(ListRequest.getDefaultInstance())
                                .join())
                        .hasMessageContaining("a worker certificate does not permit");
            });
            assertThatThrownBy(() -> client.getClient()
                            .changeMembership(MembershipRequest.getDefaultInstance())
                            .join())
                    .hasMessageContaining("does not permit");
            assertThatThrownBy(() -> Backups.writeBackup(
                            client.getChannels(), cluster.getDirectory().readConfig(), directory.resolve("backup")))
                    .hasMessageContaining("does not permit");
        }
    }

    @Test
    void aCampaignCannotCarryACommand() {
        var definition = Definitions.createDefinition("key", 1, List.of(Request.EMPTY), SearchOptions.Mode.GUARDED);
        definition
                .getTargetBuilder()
                .setSpecification(
                        TargetSpec.Command.of("true", Duration.ofSeconds(1)).toJson());
        try (RemoteCluster remote = RemoteCluster.connect(cluster.getRoot())) {
            assertThatThrownBy(() -> new CampaignClient(remote.getClient()).submitCampaign(definition.build()))
                    .isInstanceOf(InputException.class)
                    .hasMessageContaining("register-target");
        }
    }

    @Test
    void nodesServeMetricsAndHealth() {
        HttpClient http = HttpClient.newBuilder()
                .sslContext(
                        cluster.getDirectory().loadCredentials(Role.CLIENT).createSslContext(EnumSet.allOf(Role.class)))
                .build();
        Map.of(coordinator.metricsPort(), "ldfi_cluster_live_workers 1.0", workerPort, "ldfi_worker_connected 1.0")
                .forEach((port, expectedLine) -> {
                    // The node may still be starting. Once its port is open, no request may fail.
                    await().atMost(TIMEOUT)
                            .ignoreException(ConnectException.class)
                            .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), port).close());
                    await().atMost(TIMEOUT).untilAsserted(() -> {
                        assertThat(fetchPage(http, port, "/metrics").body())
                                .contains(expectedLine, "jvm_memory_used_bytes");
                        assertThat(fetchPage(http, port, "/health").statusCode())
                                .isEqualTo(200);
                    });
                });
    }

    private static HttpResponse<String> fetchPage(HttpClient http, int port, String path) throws Exception {
        URI uri = URI.create("https://127.0.0.1:" + port + path);
        return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }

    private static KeyManager loadKey(Role role) {
        return cluster.getDirectory().loadCredentials(role).getKeyManager();
    }

    /** Returns whether the server sends application data. In TLS 1.3 a refusal comes after the client's handshake. */
    private static boolean isAnswered(int port, KeyManager... keys) throws GeneralSecurityException, IOException {
        TrustManager trust =
                cluster.getDirectory().loadCredentials(Role.CLIENT).createTrustManager(EnumSet.allOf(Role.class));
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys, new TrustManager[] {trust}, null);
        boolean isGrpc = port == coordinator.port() || port == coordinator.raftPort();
        try (SSLSocket socket = (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", port)) {
            SSLParameters parameters = socket.getSSLParameters();
            parameters.setApplicationProtocols(isGrpc ? new String[] {"h2"} : new String[0]);
            socket.setSSLParameters(parameters);
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            try {
                socket.getOutputStream()
                        .write((isGrpc ? HTTP2_PREFACE : HTTP1_REQUEST).getBytes(StandardCharsets.US_ASCII));
                return socket.getInputStream().read() >= 0;
            } catch (SSLException | SocketException e) {
                return false;
            }
        }
    }

    private static String readPlaintextAnswer(int port) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", port)) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream().write(HTTP1_REQUEST.getBytes(StandardCharsets.US_ASCII));
            try {
                return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            } catch (SocketException e) {
                return "";
            }
        }
    }
}
