package org.ldfi.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.ldfi.cli.CommandResult.runLdfi;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.interfaces.ECPrivateKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import javax.net.ssl.X509KeyManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.ldfi.campaign.CampaignClient;
import org.ldfi.cli.ExitCode;
import org.ldfi.cluster.config.ClusterDirectory;
import org.ldfi.cluster.config.ConfigFiles;
import org.ldfi.cluster.config.MeshHostRegistry;
import org.ldfi.cluster.config.TargetRegistry;
import org.ldfi.cluster.embedded.EmbeddedCluster;
import org.ldfi.cluster.store.LogStore;
import org.ldfi.cluster.tls.Role;
import org.ldfi.model.InputException;
import org.ldfi.solver.CountedExperiment;
import org.ldfi.targets.TargetSpec;

/** Flips bits in the stored files that have no peer to copy from. Each flip is refused or changes nothing. */
class DamagedFilesTest {
    @TempDir
    Path directory;

    private record MeshHosts(int formatVersion, List<String> hosts) {}

    @ParameterizedTest
    @ValueSource(strings = {"cluster.json", "targets/checkout.json", "mesh-hosts.json"})
    void aConfigurationFile(String name) throws Exception {
        ClusterDirectory cluster = createCluster();
        TargetRegistry registry = new TargetRegistry(cluster);
        registry.registerTarget("checkout", TargetSpec.Command.of("true", Duration.ofSeconds(1)));
        new MeshHostRegistry(cluster).registerHosts(List.of("127.0.0.1:7500"));

        assertRefusedOrUnchanged(
                cluster.root().resolve(name),
                200,
                () -> List.of(
                        cluster.readConfig(),
                        registry.findSpec("checkout"),
                        ConfigFiles.read(cluster.root().resolve("mesh-hosts.json"), MeshHosts.class)));
    }

    @ParameterizedTest
    @EnumSource(Role.class)
    void theCertificatesAndTheKeyOfARole(Role role) throws Exception {
        ClusterDirectory cluster = createCluster();
        for (String name : List.of("ca.crt", role.getId() + ".crt", role.getId() + ".key")) {
            assertRefusedOrUnchanged(cluster.getTlsDirectory().resolve(name), 20, () -> {
                var keys = (X509KeyManager) cluster.loadCredentials(role).getKeyManager();
                var certificate = keys.getCertificateChain(role.getId())[0];
                return List.of(
                        ByteString.copyFrom(certificate.getTBSCertificate()),
                        ((ECPrivateKey) keys.getPrivateKey(role.getId())).getS());
            });
        }
    }

    @Test
    void aBackup() throws Exception {
        ClusterDirectory cluster = createCluster();
        TestCluster source = new TestCluster(cluster.root());
        Path backup = directory.resolve("backup");
        try (InProcessNodes nodes = new InProcessNodes(cluster)) {
            nodes.startNode("coordinator-0");
            Submissions.submitAll(source, "key", 1);
            source.runClusterCommand("backup", backup).assertExitCode(0);
        }
        byte[] content = Files.readAllBytes(backup);
        for (int seed : BitFlips.listSeeds(20)) {
            Files.write(backup, content);
            BitFlips.flipBit(backup, new SplittableRandom(seed));

            source.runClusterCommand("restore", backup).assertRefused("damaged");
        }
        assertThat(LogStore.hasPendingRestore(cluster.getDataDirectory("coordinator-0"), cluster.readConfig()))
                .isFalse();
    }

    @Test
    void theLogOfAnEmbeddedRun() throws Exception {
        Path output = directory.resolve("output");
        runLdfi("run", "examples/example.yaml", "--max-faults", 1, "--workers", 1, "--output", output);
        Path log;
        try (Stream<Path> paths = Files.walk(output)) {
            log = paths.filter(path -> path.endsWith("log")).findFirst().orElseThrow();
        }

        assertRefusedOrUnchanged(log, 20, () -> {
            try (EmbeddedCluster cluster = EmbeddedCluster.open(log.getParent(), 1, target -> {
                throw new AssertionError("an ended campaign loads no target");
            })) {
                List<CountedExperiment> experiments = new ArrayList<>();
                new CampaignClient(cluster.getClient()).exportExperiments(1, experiments::add);
                return experiments;
            }
        });
    }

    @Test
    void aFullDiskIsReportedWithoutAStackTrace() throws IOException, InterruptedException {
        // With a file size limit of 0, every write to a regular file fails.
        Process process = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -f 0; exec \"$0\" -XX:-UsePerfData -cp \"$1\" org.ldfi.cli.Main cluster init --dir \"$2\"",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        System.getProperty("java.class.path"),
                        directory.toString())
                .start();

        assertThat(process.getErrorStream())
                .asString(StandardCharsets.UTF_8)
                .startsWith("ldfi: I/O error: ")
                .hasLineCount(1);
        assertThat(process.waitFor()).isEqualTo(ExitCode.INTERNAL_ERROR);
    }

    private ClusterDirectory createCluster() {
        TestCluster cluster = new TestCluster(directory.resolve("cluster"));
        cluster.runClusterCommand("init", "--coordinators", 1).assertExitCode(0);
        return cluster.getDirectory();
    }

    private static void assertRefusedOrUnchanged(Path file, int caseCount, Callable<Object> reader) throws Exception {
        byte[] content = Files.readAllBytes(file);
        Object expected = reader.call();
        int refusalCount = 0;
        for (int seed : BitFlips.listSeeds(caseCount)) {
            BitFlips.flipBit(file, new SplittableRandom(seed));
            try {
                assertThat(reader.call()).as("seed %d in %s", seed, file).isEqualTo(expected);
            } catch (InputException e) {
                assertThat(e).hasMessageContaining(file.getFileName().toString());
                refusalCount++;
            }
            Files.write(file, content);
        }
        assertThat(refusalCount).isPositive();
    }
}
