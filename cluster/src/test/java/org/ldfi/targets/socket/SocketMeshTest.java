package org.ldfi.targets.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.MeshHostRegistry;
import org.ldfi.cluster.tls.CertificateAuthority;
import org.ldfi.cluster.tls.Role;
import org.ldfi.differential.Version2MeshGenerator;
import org.ldfi.mesh.Mesh;
import org.ldfi.mesh.MeshRun;
import org.ldfi.mesh.emulator.Emulator;
import org.ldfi.mesh.generator.HostileMeshGenerator;
import org.ldfi.meshfile.MeshFile;
import org.ldfi.model.Experiment;
import org.ldfi.model.FaultKind;
import org.ldfi.model.FaultSet;
import org.ldfi.model.SpanKind;
import org.ldfi.model.Target;
import org.ldfi.model.TargetException;
import org.ldfi.targets.TargetFactory;
import org.ldfi.targets.TargetSpec;

/** The hosts run in this process, on loopback sockets with TLS. */
class SocketMeshTest {
    private static final int HOST_COUNT = 3;
    private static final Path EXAMPLE_FILE = Path.of("examples/example.yaml");
    private static final Mesh EXAMPLE = MeshFile.read(EXAMPLE_FILE);
    private static final Experiment FAULT_FREE =
            new Experiment(1, EXAMPLE.requests().get(0), FaultSet.EMPTY);

    private final List<MeshHost> hosts = new ArrayList<>();
    private ClusterDirectory directory;
    private SSLContext tls;

    private static ClusterDirectory createCertificates(Path root) throws IOException {
        ClusterDirectory created = new ClusterDirectory(root);
        CertificateAuthority.create(created.getTlsDirectory());
        CertificateAuthority.issueRoleCertificates(created.getTlsDirectory(), List.of());
        return created;
    }

    @BeforeEach
    void startHosts(@TempDir Path root) throws IOException {
        directory = createCertificates(root);
        tls = new MeshHostRegistry(directory).loadTlsContext();
        while (hosts.size() < HOST_COUNT) {
            MeshHost host = openHost();
            hosts.add(host);
            new Thread(() -> {
                        try {
                            host.serveConnections();
                        } catch (IOException exception) {
                            throw new UncheckedIOException(exception);
                        }
                    })
                    .start();
        }
    }

    private MeshHost openHost() throws IOException {
        return new MeshHost(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls);
    }

    @AfterEach
    void stopHosts() throws IOException {
        for (MeshHost host : hosts) {
            host.close();
        }
    }

    private static String getAddress(MeshHost host) {
        return HostAddresses.formatAddress(InetAddress.getLoopbackAddress().getHostAddress(), host.getPort());
    }

    private static Target openTarget(Mesh mesh, List<MeshHost> targetHosts, SSLContext context, Duration timeout) {
        List<InetSocketAddress> addresses = targetHosts.stream()
                .map(host -> HostAddresses.parseAddress(getAddress(host)))
                .toList();
        return new SocketMeshFactory(mesh, new HostPool.Fixed(addresses, context), timeout).openTarget();
    }

    private Target openTarget(Mesh mesh) {
        return openTarget(mesh, hosts, tls, SocketMeshFactory.DEFAULT_REPLY_TIMEOUT);
    }

    private static void assertInfrastructureFailure(Target target, String expectedMessage) {
        assertThatThrownBy(() -> target.run(FAULT_FREE))
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        TargetException.class,
                        failure -> assertThat(failure.isInfrastructureFailure()).isTrue());
    }

    @Test
    void bulkheadsAndTheFaultsOfVersion2GiveTheEmulatorsEvidence() {
        long rejectionCount = LongStream.range(0, Integer.getInteger("socket.cases", 100))
                .parallel()
                .map(seed -> {
                    Mesh mesh = Version2MeshGenerator.generateMesh(seed);
                    Emulator emulator = new Emulator(mesh);
                    SplittableRandom random = new SplittableRandom(seed);
                    long count = 0;
                    try (Target target = openTarget(mesh)) {
                        for (List<FaultKind> kinds : List.of(
                                mesh.getOfferedKinds().kinds(),
                                List.of(FaultKind.CRASH_DURING, FaultKind.CRASH_BEFORE, FaultKind.DROP_REQUEST))) {
                            for (MeshRun run : MeshRun.runRandomChain(
                                    target, mesh.requests().get(0), kinds, 4, random)) {
                                Experiment experiment = run.experiment();
                                assertThat(run.evidence())
                                        .as("seed %d, %s", seed, experiment)
                                        .isEqualTo(
                                                MeshRun.runTarget(emulator, experiment.request(), experiment.faults())
                                                        .evidence());
                                count += run.evidence().spans().stream()
                                        .filter(span ->
                                                span.kind() instanceof SpanKind.Bulkhead && span.childCount() == 0)
                                        .count();
                            }
                        }
                    }
                    return count;
                })
                .sum();

        assertThat(rejectionCount).isGreaterThan(50);
    }

    @Test
    void concurrentExperimentsOnSharedHostsGiveTheEmulatorsEvidence() {
        LongStream.range(0, 100).parallel().forEach(seed -> {
            Mesh mesh = seed == 0
                    ? MeshFile.read(Path.of("examples/playback-small.yaml"))
                    : HostileMeshGenerator.generateMesh(seed, seed % 2 == 1);
            Emulator emulator = new Emulator(mesh);
            SplittableRandom random = new SplittableRandom(seed);
            try (Target target = openTarget(mesh)) {
                for (int chain = 0; chain < 5; chain++) {
                    for (MeshRun run : MeshRun.runRandomChain(
                            target,
                            mesh.requests().get(chain % mesh.requests().size()),
                            FaultKind.EMULATED,
                            4,
                            random)) {
                        Experiment experiment = run.experiment();
                        assertThat(run.evidence())
                                .as("seed %d, %s", seed, experiment)
                                .isEqualTo(MeshRun.runTarget(emulator, experiment.request(), experiment.faults())
                                        .evidence());
                    }
                }
            }
        });
    }

    @Test
    void runGoesOnWithoutADeadHostAndFailsWithNoHostLeft() throws Exception {
        try (Target target = openTarget(EXAMPLE)) {
            target.run(FAULT_FREE);

            hosts.get(0).close();
            assertThat(target.run(FAULT_FREE)).isEqualTo(new Emulator(EXAMPLE).run(FAULT_FREE));

            stopHosts();
            assertInfrastructureFailure(target, "no mesh host is reachable");
        }
    }

    @Test
    void silentHostTimesOut() throws IOException {
        try (MeshHost silentHost = openHost();
                Target target = openTarget(EXAMPLE, List.of(silentHost), tls, Duration.ofMillis(50))) {
            assertInfrastructureFailure(target, "timed out");
        }
    }

    @Test
    void hostRefusesAnotherRoleAndAnotherAuthority(@TempDir Path otherRoot) throws IOException {
        List<SSLContext> contexts = List.of(
                directory.loadCredentials(Role.CLIENT).createSslContext(Set.of(Role.WORKER)),
                new MeshHostRegistry(createCertificates(otherRoot)).loadTlsContext());
        for (SSLContext context : contexts) {
            try (Target target = openTarget(EXAMPLE, hosts, context, SocketMeshFactory.DEFAULT_REPLY_TIMEOUT)) {
                assertInfrastructureFailure(target, "no mesh host is reachable");
            }
        }
    }

    @Test
    void workersUseHostsOnlyWhileTheyAreRegistered() throws Exception {
        MeshHostRegistry registry = new MeshHostRegistry(directory);
        TargetSpec spec = TargetSpec.MeshText.read(EXAMPLE_FILE);

        registry.registerHosts(hosts.stream().map(SocketMeshTest::getAddress).toList());
        try (TargetFactory factory = registry.createFactory(spec);
                Target target = factory.openTarget()) {
            assertThat(target).isInstanceOf(SocketTarget.class);
            assertThat(target.run(FAULT_FREE).passed()).isTrue();
        }

        registry.registerHosts(List.of());
        assertThat(registry.createFactory(spec).openTarget()).isInstanceOf(Emulator.class);
    }
}
